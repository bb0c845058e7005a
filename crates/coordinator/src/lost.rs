//! How many answered operations rollbacks have taken, for the metrics.
//!
//! Shards count what they undo, and clients count what they were answered. A dead worker's share is
//! missing from the one count and a dead gateway's from the other, so the larger is believed. Workers
//! repeat their whole counts and the store keeps each, so a new leader neither misses one nor adds it twice.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{Incarnation, WorldLine};
use tidemark_proto::LostCounts;

type ByWorker = BTreeMap<Incarnation, LostCounts>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LostOperations {
    /// In the world-lines for which no more counts are taken.
    settled: u64,
    recent: BTreeMap<WorldLine, ByWorker>,
    #[serde(skip)]
    pub is_unsaved: bool,
}

impl LostOperations {
    /// Takes all that a worker has counted for the world-line that `ended`.
    pub fn note(
        &mut self,
        worker: Incarnation,
        ended: WorldLine,
        counts: LostCounts,
        current: WorldLine,
    ) {
        if ended >= current || !LostCounts::is_recent(ended, current) {
            return;
        }
        self.is_unsaved |=
            self.recent.entry(ended).or_default().insert(worker, counts) != Some(counts);
        while let Some(oldest) = self.recent.first_entry()
            && !LostCounts::is_recent(*oldest.key(), current)
        {
            self.settled = self.settled.saturating_add(estimate(&oldest.remove()));
        }
    }

    /// Those of the rollback that `ended` a world-line, unless its counts have been settled.
    pub fn of(&self, ended: WorldLine, current: WorldLine) -> Option<u64> {
        LostCounts::is_recent(ended, current).then(|| self.recent.get(&ended).map_or(0, estimate))
    }

    pub fn total(&self) -> u64 {
        self.recent.values().map(estimate).fold(self.settled, u64::saturating_add)
    }
}

fn estimate(workers: &ByWorker) -> u64 {
    let LostCounts { mut by_shards, mut by_clients } = LostCounts::default();
    for counts in workers.values() {
        by_shards.add(counts.by_shards);
        by_clients.add(counts.by_clients);
    }
    let on_sound = by_shards.on_sound.max(by_clients.on_sound);
    on_sound.saturating_add(by_shards.on_failed.max(by_clients.on_failed))
}

#[cfg(test)]
mod tests {
    use tidemark_proto::Lost;

    use super::*;

    #[test]
    fn each_operation_counts_once_however_many_tell_of_it_and_however_often() {
        let lost = |on_sound, on_failed| Lost { on_sound, on_failed };
        let workers = [
            LostCounts { by_shards: lost(5, 0), by_clients: lost(2, 30) },
            LostCounts { by_shards: lost(4, 10), by_clients: lost(1, 0) },
        ];
        let mut operations = LostOperations::default();
        for current in 2..=40 {
            for (worker, counts) in (0..).map(Incarnation).zip(workers) {
                for ended in 1..=current {
                    operations.note(worker, WorldLine(ended), counts, WorldLine(current));
                }
            }
            assert_eq!(operations.of(WorldLine(current - 1), WorldLine(current)), Some(39));
            assert_eq!(operations.total(), 39 * u64::from(current - 1));
        }
        assert_eq!(operations.recent.len(), 16);
    }
}
