//! What a worker tells the coordinators when it joins and as it works, and what releases a receipt.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{
    ClusterId, Epoch, Incarnation, NodeId, Position, Report, SessionId, ShardId, Time, Version,
    WorldLine,
};

use crate::format::extensible;
use crate::{
    ChainCounts, CopyStatus, Format, KeyCount, Mark, Member, Readings, Revision, SlowCommand,
    WorkerId, Zone,
};

extensible!(Join, ProgressReport, ShardState);

/// Files that a worker no longer needs. Each comes with the revision of the worker's view when it
/// first found the files unneeded. Only what a shard's owner has said since seeing that revision
/// counts as proof that they may be deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletions {
    /// Copies that may go once their shard has its full number elsewhere.
    pub copies: Vec<(ShardId, Revision)>,
    /// Dead workers' shared logs, which may go once every shard has been loaded.
    pub shared_logs: Option<Revision>,
}

/// A token session's next request has shown that the reply to this write arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub worldline: WorldLine,
    pub shard: ShardId,
    pub session: SessionId,
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Join {
    pub worker: WorkerId,
    pub member: Member,
    /// How many workers its node runs.
    pub node_workers: u16,
    pub zone: Option<Zone>,
    /// Earlier processes that its supervisor saw exit, whose leases need not be waited out.
    pub dead: Vec<Incarnation>,
    /// Whether its node's disk held no shard when it started.
    pub is_blank: bool,
    pub disk: DiskOrigin,
    /// The cluster that it has heard from, and the newest revision that it heard.
    pub seen: Option<(ClusterId, Revision)>,
    /// The newest mark that it knows its node to have. Unlike `seen`, this outlives the process.
    pub mark: Option<Mark>,
    /// The shards, with their epochs, for which its dead predecessor's tail holds every uncommitted
    /// version.
    pub tails: Vec<(ClusterId, ShardId, Epoch)>,
    /// The newest format that its build understands.
    pub format: Format,
}

/// Where a node's disk comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskOrigin {
    /// The cluster that its label or its files name.
    pub cluster: Option<ClusterId>,
    /// It is a copy of the disk of a node that ran at another address, and may still.
    pub is_copy: bool,
    /// Its shards, if it has no label. They are then the only sign of whose disk it is.
    pub unlabelled: Vec<ShardId>,
}

/// A request for a lease, which the grant repeats. The lease runs from `sent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewalRequest {
    pub number: u64,
    pub sent: Time,
    /// A client is waiting for the grant, to have its view confirmed.
    pub is_urgent: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ProgressReport {
    /// Counts one process's progress reports. Each is sent on all its links to the leader, which
    /// takes it once.
    pub number: u64,
    /// The worker has left every earlier world-line. The versions below belong to this one.
    pub worldline: WorldLine,
    /// The revision of its view.
    pub revision: Revision,
    pub renewal: Option<RenewalRequest>,
    /// The highest version that any of its shards has open.
    pub highest: Version,
    pub reports: Vec<ShardReport>,
    /// After a `Flush`: everything that it will ever run in this world-line has been reported.
    pub is_flushed: bool,
    /// It is shutting down, and wants no more shards.
    pub is_stopping: bool,
    /// Sent now and then, and whenever a shard's stage changes.
    pub states: Vec<ShardState>,
    /// Sent with `states`: the preloads that are over, with what each loaded unless it failed.
    /// A shard that is out of service and still in this worker's memory counts as preloaded.
    pub preloaded: Option<Vec<(ShardId, Option<Position>)>>,
    /// Sent with `states`: a number that changes while its loads and preloads make progress.
    pub work_done: Option<u64>,
    /// Sent with `states`.
    pub round_trips: Option<Vec<(WorkerId, RoundTrips)>>,
    /// The sum of what its clients have sent since it last gave one.
    pub readings: Option<Box<Readings>>,
    /// The highest version that one of its clients has waited for.
    pub awaited: Version,
    /// How busy it was during the last version, in small requests a second.
    pub load_per_s: u64,
    /// A copy that commits do not wait for is falling behind the others.
    pub is_copy_behind: bool,
    /// Sent with `states`: the slow commands since the last report of them.
    pub slow_commands: Vec<SlowCommand>,
}

/// How a worker has lately answered probes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTrips {
    pub median: Duration,
    /// How many took far longer than most, as they do when a packet is lost and sent again.
    pub late_percent: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub report: Report,
}

/// A shard as its owner sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ShardState {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub stage: Stage,
    pub version: Version,
    pub uncommitted_bytes: u64,
    /// How long a sealed version has waited for the disks, with nothing else persisted meanwhile.
    pub stalled_for: Duration,
    /// It refuses writes, since too few of its disks take any.
    pub is_read_only: bool,
    pub copies: Vec<CopyStatus>,
    /// The copies that can recover the committed position.
    pub holders: Vec<NodeId>,
    /// This retiring copy holds nothing that the others lack.
    pub retired: Option<NodeId>,
    pub keys: u64,
    pub memory_bytes: u64,
    /// The part of `memory_bytes` that receipts take.
    pub receipt_bytes: u64,
    pub disk_bytes: u64,
    /// Since this owner loaded it.
    pub operations: u64,
    /// How many of those a rollback has undone.
    pub undone_operations: u64,
    /// How much work it is, in units of about a cache miss, once it has served long enough to say.
    pub load_per_s: Option<u64>,
    /// A backup is reading it, and would have to start again if any shard changed hands.
    pub is_tapped: bool,
    /// Its worker refuses writes that may grow the data.
    pub is_out_of_memory: bool,
    pub chains: ChainCounts,
    /// The part of `keys` in each database that has any.
    pub databases: Vec<(u8, KeyCount)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Loading,
    /// Why this node cannot recover the committed position.
    Unloadable(String),
    /// Ready to serve, once the coordinator has recorded that it does.
    Loaded,
    Serving,
    /// It has stopped for good, and everything that it ran is committed.
    Released,
    /// Released, and its files are closed, so another worker of the node may have them.
    Vacated,
    /// Its owner has died. The successor is persisting what it had run, and will then release it.
    Adopted,
    /// That cannot be done in time, so there must be a rollback.
    Abandoned,
}
