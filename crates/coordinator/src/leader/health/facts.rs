//! What the leader has heard, before any of it is judged.

use std::time::Duration;

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{CopyStatus, Placement, View, WorkerId};

use crate::leader::heard::Heard;
use crate::leader::roster::Roster;

#[derive(Clone, Copy)]
pub(in crate::leader) struct Facts<'a> {
    pub now: Time,
    pub view: &'a View,
    pub roster: &'a Roster,
    /// By shard.
    pub heard: &'a [Heard],
}

impl<'a> Facts<'a> {
    pub fn grace(&self) -> Duration {
        self.view.settings.grace()
    }

    pub fn is_up(&self, worker: WorkerId) -> bool {
        self.roster.is_up(self.now, &self.view.layout, worker)
    }

    /// Whether the worker that keeps the node's copy of the shard is.
    pub fn is_host_up(&self, shard: ShardId, node: NodeId) -> bool {
        self.is_up(self.view.layout.worker_on(node, shard))
    }

    pub fn is_draining(&self, node: NodeId) -> bool {
        self.view.layout.nodes.get(&node).is_none_or(|it| it.is_draining)
    }

    pub fn placement(&self, shard: ShardId) -> &'a Placement {
        &self.view.layout.shards[shard.index()]
    }

    /// As the shard's owner last gave it.
    pub fn copy_status(&self, shard: ShardId, node: NodeId) -> Option<&'a CopyStatus> {
        self.heard[shard.index()].state.as_ref()?.copies.iter().find(|it| it.node == node)
    }

    /// How long a trial write has hung or failed, by the node's own word. Its first worker makes those.
    pub fn disk_failing_for(&self, node: NodeId) -> Duration {
        let first = WorkerId { node, index: 0 };
        let failing_for = self.roster.workers.get(&first).map(|it| it.disk_failing_for);
        failing_for.filter(|it| !it.is_zero() && self.is_up(first)).unwrap_or_default()
    }
}
