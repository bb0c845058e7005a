//! Tells every worker which shards are out of memory, so that it begins no chain that touches one.
//!
//! A worker believes this for only a second, so the list is not stored, and a new leader need not
//! retract it.

use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{CoordinatorToNode, Format, Links, Timing};

use super::context::Context;

#[derive(Default)]
pub(super) struct FullShards {
    told: Vec<ShardId>,
    told_at: Time,
}

impl FullShards {
    pub fn review(&mut self, cx: &Context, links: &mut Links) {
        let is_full = |&shard: &ShardId| cx.state(shard).is_some_and(|it| it.is_out_of_memory);
        let full: Vec<_> = cx.shards().filter(is_full).collect();
        let is_due = full != self.told
            || (!full.is_empty() && cx.now - self.told_at >= Timing::FULL_SHARDS_INTERVAL);
        if is_due && cx.announced.format >= Format::CHAINS {
            *self = FullShards { told: full.clone(), told_at: cx.now };
            cx.broadcast(&CoordinatorToNode::FullShards(full), links);
        }
    }
}
