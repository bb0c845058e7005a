//! A worker's part in shifting shards: saying how much work each is, and loading one ahead of time.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Position, ShardId, Time};

use super::Worker;
use super::disk::{DiskTask, Work};

/// Efforts are averaged over about this long, so that a passing burst moves nothing.
const EFFORT_SPAN: Duration = Duration::from_secs(1);

/// How much of a thread a shard takes. It is counted and not timed, because a time would also
/// measure the machine's other tenants, and shards would be moved for their sake.
#[derive(Default)]
pub(super) struct Effort {
    /// Since `since`. A unit is about a cache miss.
    units: u64,
    since: Option<Time>,
    observed: Duration,
    per_s: f64,
}

impl Effort {
    const OF_A_REQUEST: u64 = 3;
    const BYTES_A_UNIT: usize = 256;

    /// Counts a request that waited for `prefetches` and moved `bytes`.
    #[inline]
    pub fn add(&mut self, prefetches: u8, bytes: usize) {
        self.units +=
            Self::OF_A_REQUEST + u64::from(prefetches) + (bytes / Self::BYTES_A_UNIT) as u64;
    }

    /// Counts a later command of a request, which has to wait for its own misses.
    #[inline]
    pub fn add_unprefetched(&mut self) {
        self.units += 2 * Self::OF_A_REQUEST;
    }

    /// Brings the average up to date. Time out of service does not count.
    pub fn review(&mut self, now: Time, is_serving: bool) {
        let since = std::mem::replace(&mut self.since, is_serving.then_some(now));
        let units = std::mem::take(&mut self.units) as f64;
        if let Some(span) = since.map(|since| now - since).filter(|span| !span.is_zero()) {
            self.observed = (self.observed + span).min(EFFORT_SPAN).max(span);
            self.per_s += (units - self.per_s * span.as_secs_f64()) / self.observed.as_secs_f64();
        }
    }

    pub fn per_s(&self) -> Option<u64> {
        (self.observed >= EFFORT_SPAN / 2).then_some(self.per_s as u64)
    }
}

/// The shards that this worker is heir to. What a rehearsal loads stays with the disk's thread.
#[derive(Default)]
pub(super) struct Rehearsals(BTreeMap<ShardId, Rehearsal>);

struct Rehearsal {
    position: Position,
    /// Whether it worked, once it is over.
    outcome: Option<bool>,
}

impl Rehearsals {
    /// Those that are over, each with the position that it loaded unless it failed.
    pub fn outcomes(&self) -> Vec<(ShardId, Option<Position>)> {
        let over = self.0.iter().filter_map(|(&shard, it)| Some((shard, it.outcome?, it.position)));
        over.map(|(shard, has_worked, position)| (shard, has_worked.then_some(position))).collect()
    }
}

impl Worker {
    /// After a change of layout, and of the loads that follow from it.
    pub(super) fn follow_heirs(&mut self) {
        let (Some(view), me) = (self.admitted_view(), self.config.worker) else { return };
        let placements = ShardId::all(view.settings.shards).zip(&view.layout.shards);
        let heirs = placements.filter_map(|(shard, at)| Some((shard, at.owner, at.heir?)));
        let mine = heirs.filter(|(_, node, heir)| (*node, heir.index) == (me.node, me.index));
        let wanted: BTreeMap<_, _> = mine.map(|(shard, _, heir)| (shard, heir.position)).collect();
        let cluster = view.cluster;
        self.rehearsals.0.retain(|&shard, rehearsal| {
            let is_wanted = wanted.get(&shard) == Some(&rehearsal.position);
            if !is_wanted && !self.loads.contains_key(&shard) {
                reached("worker: drops a rehearsal");
                self.disk.push_back((shard, DiskTask { cluster, shard, work: Work::Forget }));
            }
            is_wanted
        });
        for (shard, position) in wanted {
            self.rehearsals.0.entry(shard).or_insert_with(|| {
                let work = Work::Rehearse { position, seed: self.config.seed_for(shard) };
                self.disk.push_back((shard, DiskTask { cluster, shard, work }));
                Rehearsal { position, outcome: None }
            });
        }
    }

    pub(super) fn finish_rehearsal(
        &mut self,
        shard: ShardId,
        position: Position,
        has_worked: bool,
    ) {
        if let Some(it) = self.rehearsals.0.get_mut(&shard).filter(|it| it.position == position) {
            it.outcome = Some(has_worked);
            self.uplink.send_states_soon();
        }
    }
}
