//! The cluster's status, as the leader gives it to operators and supervisors.

use super::parts::{RoundTrips, ShardState, Stage};
use crate::format::extensible;
use crate::{Format, Member, Phase, Placement, Readings, Settings, Usage, WorkerId, Zone};
use serde::{Deserialize, Serialize};
use tidemark_dpr::{NodeId, ShardId, Version, WallTime, WorldLine};

extensible!(ClusterStatus, RollbackStatus, NodeStatus, WorkerStatus, ShardStatus);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ClusterStatus {
    /// Every shard serves and has its full number of copies.
    pub healthy: bool,
    pub worldline: WorldLine,
    pub settings: Settings,
    /// The node of the coordinator that leads.
    pub leader: NodeId,
    pub draining: Vec<NodeId>,
    pub nodes: Vec<NodeStatus>,
    /// The medians of the nodes' figures.
    pub usual_round_trips: RoundTrips,
    pub workers: Vec<WorkerStatus>,
    pub shards: Vec<ShardStatus>,
    /// Since this coordinator began to lead.
    pub readings: Readings,
    pub format: Format,
    /// Of every shard, even if `shards` has only some.
    pub usage: Usage,
    /// The latest few, oldest first.
    pub rollbacks: Vec<RollbackStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RollbackStatus {
    /// The one that it began.
    pub worldline: WorldLine,
    pub at: WallTime,
    /// Empty if an earlier leader decided it. The counts are then unknown too.
    pub cause: String,
    pub failed_shards: usize,
    /// As clients have reported them, between this rollback and the next.
    pub lost_operations: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct NodeStatus {
    pub node: NodeId,
    pub zone: Option<Zone>,
    pub is_slow: bool,
    /// If other nodes have measured them.
    pub round_trips: Option<RoundTrips>,
    /// The newest format that its build understands.
    pub format: Format,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct WorkerStatus {
    pub worker: WorkerId,
    pub member: Member,
    pub is_up: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ShardStatus {
    pub shard: ShardId,
    pub worker: WorkerId,
    pub placement: Placement,
    pub version: Version,
    pub persisted: Version,
    pub committed: Version,
    /// The owner's latest report of the shard's state, if it has sent one in this epoch.
    pub state: Option<ShardState>,
    /// What is wrong, in words, if anything is.
    pub problem: Option<String>,
    /// Whether a sound shard is passing to another worker of its node, which only delays requests.
    pub is_migrating: bool,
}

impl ShardStatus {
    /// Whether the coordinator and the shard's owner agree that it is in service.
    pub fn serves(&self) -> bool {
        let is_serving = self.placement.phase == Phase::Serving
            && self.state.as_ref().is_some_and(|state| state.stage == Stage::Serving);
        is_serving || self.is_migrating
    }
}
