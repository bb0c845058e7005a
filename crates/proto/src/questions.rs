//! What workers and coordinators ask each other, apart from leases and the witnesses' work.

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, NodeId, Position, ShardId};

use crate::Revision;

/// Asks whether a standby hears more than `heard` of these nodes. One whose large packets are lost does not count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub cluster: ClusterId,
    pub nodes: Vec<NodeId>,
    pub heard: usize,
    /// The leader cannot read its store, so a standby that can need only hear as many.
    pub lacks_store: bool,
    /// The leader's write hangs, so the same goes for a standby whose own does not.
    pub awaits_write: bool,
}

/// Asks which of these nodes a standby hears. The leader hears none of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    pub cluster: ClusterId,
    pub nodes: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollAnswer {
    pub standby: NodeId,
    /// Each with whether it is heard.
    pub nodes: Vec<(NodeId, bool)>,
}

/// Asks whether a node could load a shard at this position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogCheck {
    pub cluster: ClusterId,
    pub shard: ShardId,
    pub position: Position,
}

/// Why it could not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogFault {
    pub reason: String,
    /// Whether the node has any of the shard's files.
    pub has_files: bool,
}

/// Files that a worker no longer needs. Each revision is that of its view when it first found so,
/// and only what a shard's owner has said since seeing that revision counts as proof.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletions {
    /// Copies that may go once their shard has its full number elsewhere.
    pub copies: Vec<(ShardId, Revision)>,
    /// Dead workers' shared logs, which may go once every shard has been loaded.
    pub shared_logs: Option<Revision>,
}
