//! Adds up the shards' keys and the workers' memory, and sends the sums to every worker for `INFO`.
//!
//! A shard that is out of service still has its keys, so it counts with what it last reported.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{
    Census, CoordinatorToNode, Figures, KeyCount, Links, Memory, ShardState, Stage, WorkerId,
};

use super::context::Context;

const SEND_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct CensusTaker {
    /// It lacks the shards that have not been loaded under this leader, and those that cannot be.
    keys: BTreeMap<ShardId, Vec<KeyCount>>,
    send_at: Time,
}

impl CensusTaker {
    pub fn note_state(&mut self, cx: &Context, state: &ShardState) {
        let placement = cx.view.layout.shards.get(state.shard.index());
        match state.stage {
            _ if placement.is_none_or(|it| it.epoch != state.epoch) => {}
            Stage::Loaded | Stage::Serving => {
                self.keys.entry(state.shard).or_default().clone_from(&state.databases)
            }
            Stage::Unloadable(_) => _ = self.keys.remove(&state.shard),
            _ => {}
        }
    }

    /// In all shards and databases, if that is known.
    pub fn total_keys(&self, cx: &Context) -> Option<u64> {
        let is_known = self.keys.len() == cx.view.layout.shards.len();
        is_known.then(|| self.keys.values().flatten().map(|count| count.keys).sum())
    }

    pub fn review(&mut self, cx: &Context, now: Time, links: &mut Links) {
        if now < self.send_at {
            return;
        }
        self.send_at = now + SEND_EVERY;
        let (cluster, workers) = self.count(cx, now);
        for (id, worker) in workers {
            if let Some(link) = cx.roster.workers.get(&id).and_then(|presence| presence.link) {
                let census = Census { cluster: cluster.clone(), worker };
                links.send(link, &CoordinatorToNode::Census(census));
            }
        }
    }

    /// The cluster's figures, and those of each worker that owns a shard or is up.
    fn count(&self, cx: &Context, now: Time) -> (Figures, BTreeMap<WorkerId, Figures>) {
        let layout = &cx.announced.layout;
        let up = layout.members().filter(|&(id, _)| cx.roster.is_up(now, layout, id));
        let mut workers: BTreeMap<_, _> = up.map(|(id, _)| (id, Figures::EMPTY)).collect();
        for shard in ShardId::all(layout.shards.len()) {
            let owner = workers.entry(layout.owner(shard)).or_insert(Figures::EMPTY);
            owner.add_keys(self.keys.get(&shard).map(Vec::as_slice));
        }
        let mut cluster = Figures::EMPTY;
        for (&id, worker) in &mut workers {
            worker.memory = cx.memory_of(now, id).map(|it| Memory {
                used_bytes: it.used_bytes,
                limit_bytes: it.limit_bytes,
                resident_bytes: it.resident_bytes,
            });
            cluster.add_keys(worker.keys.as_deref());
            cluster.add_memory(worker.memory);
        }
        (cluster, workers)
    }
}
