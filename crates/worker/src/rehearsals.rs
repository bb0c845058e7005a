//! Loading a shard ahead of time. The heir to a shard that is being shifted reads its files while
//! the owner still serves it, so that only the end of the log is left to read at the handover.

use std::collections::BTreeMap;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Position, ShardId};
use tidemark_proto::Phase;

use super::Worker;
use super::disk::{DiskTask, Work};

/// The shards that this worker is heir to. What a rehearsal loads stays with the shard's disk.
#[derive(Default)]
pub(super) struct Rehearsals(BTreeMap<ShardId, Rehearsal>);

struct Rehearsal {
    position: Position,
    /// Whether it worked, once it is over.
    outcome: Option<bool>,
}

impl Rehearsals {
    pub fn is_loading(&self) -> bool {
        self.0.values().any(|rehearsal| rehearsal.outcome.is_none())
    }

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
        // The heir to a shard that is out of service already has it in memory.
        let placements = placements.filter(|(_, at)| !matches!(at.phase, Phase::Loading(_)));
        let heirs = placements.filter_map(|(shard, at)| Some((shard, at.owner, at.heir?)));
        let mine = heirs.filter(|(_, node, heir)| (*node, heir.index) == (me.node, me.index));
        let wanted: BTreeMap<_, _> = mine.map(|(shard, _, heir)| (shard, heir.position)).collect();
        let (cluster, key) = (view.cluster, view.token_key.clone());
        self.rehearsals.0.retain(|&shard, rehearsal| {
            let is_wanted = wanted.get(&shard) == Some(&rehearsal.position);
            if !is_wanted && !self.loads.is_given(shard) {
                reached("worker: drops a rehearsal");
                self.disk.push_back(DiskTask { cluster, shard, work: Work::Forget });
            }
            is_wanted
        });
        for (shard, position) in wanted {
            self.rehearsals.0.entry(shard).or_insert_with(|| {
                let work = Work::Rehearse { position, seed: key.hash_seed(shard) };
                self.disk.push_back(DiskTask { cluster, shard, work });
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
