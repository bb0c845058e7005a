//! Problems that the leader puts in the status, and that an operator's command looks for there.

use tidemark_dpr::{NodeId, ShardId};

use crate::ClusterStatus;

const CHECK_THE_MOUNTS: &str =
    "If this cluster has run before, check the mounts of every node's disks";

/// No fault, so it keeps no node from being restarted.
pub const CLOSED_AS_STANDBY: &str = "closed to clients, as a standby; keep `tidemark restore --follow` running, and open it with `tidemark promote`";

/// What a coordinator says while it waits to be asked to found a cluster.
pub fn all_blank() -> String {
    format!(
        "the coordinator's store and every node's disk are blank. {CHECK_THE_MOUNTS}, and restart the \
         nodes. To begin a new, empty cluster, run `tidemark init`"
    )
}

/// What it says instead while `node` might still have the data of an earlier cluster.
pub fn blank_without(node: NodeId) -> String {
    format!(
        "the coordinator's store is blank, and it waits for node {node} to join. {CHECK_THE_MOUNTS}. \
         To begin a new, empty cluster, start every node, and run `tidemark init`"
    )
}

/// What a coordinator says while another leads, or is about to.
pub const IS_A_STANDBY: &str = "this coordinator is a standby";

/// The problem that the status shows while a node that has been drained must keep running.
pub fn still_a_witness(node: NodeId) -> String {
    format!(
        "node {node} has been drained, but must run until another node can replace it as a witness \
         of the store"
    )
}

const MAY_NOT_BE_THE_ONLY_WITNESS: &str = "may not be the only witness";

/// What the status adds to that if only an operator can end the wait.
pub fn no_only_witness(node: NodeId, shard: ShardId) -> String {
    format!(
        "node {node} {MAY_NOT_BE_THE_ONLY_WITNESS}, since shard {shard} does not load from its disk, \
         which may be the wrong one. Restore that shard's files, or add another node"
    )
}

pub fn why_no_only_witness(status: &ClusterStatus) -> Option<&str> {
    let problems = status.shards.iter().flat_map(|shard| &shard.problem);
    problems.flat_map(|it| it.split("; ")).find(|it| it.contains(MAY_NOT_BE_THE_ONLY_WITNESS))
}

const TAKES_NO_SHARDS: &str = "takes no shards";

/// The problem that the status shows while every node that a drain could use may have the wrong disk.
pub fn no_taker(node: NodeId, shard: ShardId) -> String {
    format!(
        "node {node} {TAKES_NO_SHARDS}, since shard {shard} does not load from its disk, which may \
         be the wrong one. Restore that shard's files, or add another node"
    )
}

pub fn why_no_taker(status: &ClusterStatus) -> Option<&str> {
    let problems = status.shards.iter().flat_map(|shard| &shard.problem);
    problems.flat_map(|it| it.split("; ")).find(|it| it.contains(TAKES_NO_SHARDS))
}

/// What an operator is told of a node among the status's `last_witnesses`.
pub fn last_witness(status: &ClusterStatus, node: NodeId) -> String {
    let mut nodes = status.workers.iter().map(|it| it.worker.node);
    let last = nodes.find(|it| !status.draining.contains(it)).unwrap_or(status.leader);
    format!(
        "node {node} holds no shard, but nothing commits while it is stopped, since one machine \
         confirms nothing alone. Add another node first. Or, to go on with one machine, delete every \
         other node from the config, restart node {last}, and stop node {node} once the cluster is \
         healthy"
    )
}
