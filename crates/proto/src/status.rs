//! The cluster's status, as the leader gives it to operators and supervisors.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{Incarnation, NodeId, ShardId, Version, WallTime, WorldLine};

use crate::{
    Member, Mirroring, Phase, Placement, Readings, Settings, ShardState, Stage, WorkerId,
    WorkerMemory, Zone,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Every shard serves and has its full number of copies. This leaves out the next two fields.
    pub healthy: bool,
    /// Why writes would fail at some gateways, even if the shards are healthy. It has the first few.
    pub gateway_problems: Vec<(NodeId, String)>,
    /// The first few workers that are at their memory limits.
    pub full_workers: Vec<(WorkerId, WorkerMemory)>,
    pub worldline: WorldLine,
    pub settings: Settings,
    /// The node of the coordinator that leads.
    pub leader: NodeId,
    pub draining: Vec<NodeId>,
    /// Drained nodes that must keep running, since only one machine is left beside them.
    pub last_witnesses: Vec<NodeId>,
    /// During a drain, the other nodes that may lack a record that names the present witnesses.
    pub uninformed: Vec<NodeId>,
    pub workers: Vec<WorkerStatus>,
    pub shards: Vec<ShardStatus>,
    /// Since this coordinator began to lead.
    pub readings: Readings,
    /// Answered, and then lost in a rollback, under any leader.
    pub lost_operations: u64,
    /// The latest few, oldest first.
    pub rollbacks: Vec<RollbackStatus>,
    /// The nodes whose every worker is up.
    pub nodes_up: NodeSet,
    /// Those of them that serve their shards, have current copies, and have their vote if they are witnesses.
    pub nodes_ready: NodeSet,
    /// A shard that is out of service counts as it last did. `None` if some shard's are unknown.
    pub keys: Option<u64>,
    /// `None` if the leader's config has no archive.
    pub archive: Option<ArchiveStatus>,
    /// To clients, as a standby is.
    pub is_closed: bool,
    /// For a standby, how long its follower has shown this leader no work. That is under five seconds while it keeps up.
    pub standby_stall: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// The number and time of its newest cut.
    pub cut: Option<(u64, WallTime)>,
    /// The age of that, or else of this leadership.
    pub lag: Duration,
    /// Why it is further behind than usual, or soon will be.
    pub problem: Option<String>,
}

/// Kept as runs of ids, so nearly all of a large cluster's nodes take a few bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSet(Vec<(NodeId, NodeId)>);

impl NodeSet {
    pub fn new(nodes: &BTreeSet<NodeId>) -> NodeSet {
        let nodes = Vec::from_iter(nodes.iter().copied());
        let runs = nodes.chunk_by(|a, b| a.0 + 1 == b.0);
        NodeSet(runs.map(|run| (run[0], run[run.len() - 1])).collect())
    }

    pub fn contains(&self, node: NodeId) -> bool {
        let run = self.0.get(self.0.partition_point(|&(_, last)| last < node));
        run.is_some_and(|&(first, _)| first <= node)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollbackStatus {
    /// The one that it began.
    pub worldline: WorldLine,
    pub at: WallTime,
    /// Unknown if an earlier leader decided it.
    pub cause: Option<String>,
    pub failed_shards: usize,
    /// Answered operations that it took, at least. Unknown once many later rollbacks have followed.
    pub lost_operations: Option<u64>,
    /// Sessions that were told of a loss while it was the latest. Unknown if its cause is.
    pub sessions: Option<u64>,
}

impl ClusterStatus {
    pub fn close_calls(&self) -> BTreeMap<NodeId, CloseCall> {
        self.workers.iter().map(|it| (it.worker.node, it.close_call)).collect()
    }

    /// The workers that want a mirror, and have a shard with none.
    pub fn unmirrored_workers(&self) -> BTreeSet<WorkerId> {
        let lacking = self.shards.iter().filter(|it| it.mirroring() == Mirroring::Lacking);
        lacking.map(|shard| shard.worker).collect()
    }

    /// How many sessions have been told of a loss in the last rollback, under this leader.
    pub fn last_rollback_sessions(&self) -> u64 {
        let (worldline, sessions) = self.readings.last_rollback;
        if worldline == self.worldline { sessions } else { 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub worker: WorkerId,
    pub member: Member,
    pub is_up: bool,
    /// A process that has joined, and waits to take the member's place.
    pub successor: Option<Incarnation>,
    pub zone: Option<Zone>,
    /// If its machine is slow or keeps pausing, how long that must now be well before it has shards again.
    pub out_for: Option<Duration>,
    /// Unknown while it is down, and until it has reported.
    pub memory: Option<WorkerMemory>,
    /// Its machine's worst, in the last minute or two under this leader.
    pub close_call: CloseCall,
}

/// How near a machine has come to losing its lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseCall {
    /// For how long the leader heard none of its processes. Beyond a lease, it is given up on.
    pub silence: Duration,
    /// From a worker's asking for one lease to the grant of the next. Beyond a lease, its shards pause.
    pub renewal: Duration,
}

impl CloseCall {
    pub fn worst(self, other: CloseCall) -> CloseCall {
        CloseCall {
            silence: self.silence.max(other.silence),
            renewal: self.renewal.max(other.renewal),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub worker: WorkerId,
    pub placement: Placement,
    pub version: Version,
    pub persisted: Version,
    pub committed: Version,
    /// The owner's last word, if it has spoken in this epoch.
    pub state: Option<ShardState>,
    /// What is wrong, in words, if anything is.
    pub problem: Option<String>,
    /// Whether a sound shard is passing to another worker of its node, which only delays requests.
    pub is_migrating: bool,
}

impl ShardStatus {
    pub fn mirroring(&self) -> Mirroring {
        self.state.as_ref().map_or(Mirroring::Off, |state| state.mirroring)
    }

    /// Whether the coordinator and the shard's owner agree that it is in service.
    pub fn serves(&self) -> bool {
        let is_serving = self.placement.phase == Phase::Serving
            && self.state.as_ref().is_some_and(|state| state.stage == Stage::Serving);
        is_serving || self.is_migrating
    }
}
