//! Which nodes are up, and which are *ready*: another node may be stopped without waiting for them.
//!
//! The leader hears from every node anyway. So a probe asks only the leader, however many there are.

use std::collections::BTreeSet;

use tidemark_dpr::NodeId;
use tidemark_proto::{CopyState, ShardStatus, WorkerStatus};

use super::health::Verdicts;

/// Those whose every worker is up.
pub(super) fn nodes_up(workers: &[WorkerStatus]) -> BTreeSet<NodeId> {
    let mut nodes: BTreeSet<_> = workers.iter().map(|it| it.worker.node).collect();
    workers.iter().filter(|it| !it.is_up).for_each(|it| _ = nodes.remove(&it.worker.node));
    nodes
}

/// Takes out each node whose disk takes no writes, the owner of each shard that does not serve, and the host of each
/// copy that is not current.
pub(super) fn keep_current(
    nodes: &mut BTreeSet<NodeId>,
    shards: &[ShardStatus],
    verdicts: Verdicts,
) {
    nodes.retain(|&node| !verdicts.is_disk_failing(node));
    for shard in shards {
        if !shard.serves() {
            nodes.remove(&shard.placement.owner);
        }
        // An owner that is loading has yet to open the copies, which is no fault of their hosts.
        let copies = shard.state.iter().filter(|_| shard.serves()).flat_map(|it| &it.copies);
        for copy in copies.filter(|copy| copy.state != CopyState::Current) {
            nodes.remove(&copy.node);
        }
    }
}
