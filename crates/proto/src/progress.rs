//! What a worker tells the leader as it works.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{
    Epoch, Incarnation, NodeId, Position, Report, ShardId, Time, Version, WorldLine,
};

use crate::{
    ChainCounts, CopyStatus, GatewayReport, KeyCount, LostCounts, Readings, Revision, View,
    WorkerId,
};

/// A request for a lease, which the grant repeats. The lease runs from `sent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewalRequest {
    pub number: u64,
    pub sent: Time,
    /// A client is waiting for the grant, to have its view confirmed.
    pub is_urgent: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgressReport {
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
    /// Sent with `states`: the shards that are out of service and still in its memory, each at its position.
    pub kept: Option<Vec<(ShardId, Position)>>,
    /// Sent with `states`.
    pub followed: Option<Followed>,
    /// Sent with `states`: a number that changes while its loads and followers read files.
    pub work_done: Option<u64>,
    /// The sum of what its clients have sent since it last gave one.
    pub readings: Option<Box<Readings>>,
    /// Sent with `states`: all that this process has counted for each recent world-line.
    pub lost: Vec<(WorldLine, LostCounts)>,
    /// The highest version that one of its clients has waited for.
    pub awaited: Version,
    /// How busy it was during the last version, in small requests a second.
    pub load_per_s: u64,
    /// A copy that commits do not wait for is falling behind the others.
    pub is_copy_behind: bool,
    /// For some time it has had no lease, and its round trips to the leader have been too long for one.
    pub is_link_slow: bool,
    /// The processes that the gateways which it feeds have failed to reach since it last said, each
    /// with that gateway's node.
    pub unreachable: Vec<(NodeId, Incarnation)>,
    /// The same, for those that they reach only through a third node.
    pub tunnelled: Vec<(NodeId, Incarnation)>,
    /// Its link is slow, but that may be a relay's fault, and it has others left to try.
    pub is_rerouting: bool,
    /// Every grant has lately come after the lease that it gave was over.
    pub lacks_lease: bool,
    /// The shortest lease that would not have lapsed before the grants that it has had since its last report.
    pub renewal_took: Duration,
    /// It is slowing its clients, since its network seems to be full.
    pub is_throttling: bool,
    /// Sent with `states`: the replica hosts to which a link has broken, and that have answered no probe since.
    pub unreached_hosts: Option<Vec<WorkerId>>,
    /// Sent with `states`: the last report of each gateway that it has lately fed, with its age.
    pub gateways: Vec<(GatewayReport, Duration)>,
    /// Its own disk has had a block of one of its shards for a while, and has made no progress.
    pub is_disk_stalled: bool,
    /// Sent with `states`: how long a trial write to its disk has hung or failed, with no other progress.
    pub disk_failing_for: Option<Duration>,
    /// Sent with `states`.
    pub memory: Option<WorkerMemory>,
}

/// A worker's memory, as `max_memory` counts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerMemory {
    pub used_bytes: u64,
    /// Its share of its node's `max_memory`.
    pub limit_bytes: Option<u64>,
    /// It refuses writes for want of memory, or has lately done so and has little more room now.
    pub is_full: bool,
    /// What its followers take. They give way to `used_bytes`, and are no part of it.
    pub followed_bytes: u64,
    /// All that its process has in memory, which also has buffers, and what the heap cannot give back.
    pub resident_bytes: Option<u64>,
}

/// Why the leader wants a worker to follow a shard's log in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The owner may fail. This takes only memory that is spare.
    Failover,
    /// The shard is about to move there.
    Move,
}

/// How far a follower has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Following {
    /// It is reading the files from the start.
    Reading,
    /// It has the shard in memory, but is [far](Self::is_far) from what it knows to be committed.
    Behind,
    Warm(Position),
    /// It has no room for the shard, or cannot read the files.
    GivenUp,
}

impl Following {
    /// Whether it would take more than some tens of milliseconds to replay the log between the two.
    pub fn is_far(from: Position, to: Position) -> bool {
        to.offset.saturating_sub(from.offset) > 2 << 20
    }
}

/// A worker's followers. The lists are in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Followed {
    /// What a leader last asked for.
    pub asked: Vec<(ShardId, Purpose)>,
    /// Those that have begun, with any that are for a migration.
    pub shards: Vec<(ShardId, Following)>,
    /// Those that keep failing to read their node's copy.
    pub unreadable: Vec<ShardId>,
    /// How much more memory they could take.
    pub free_bytes: u64,
}

/// The part of a [`ProgressReport`] that commits wait for. It may come late, twice or out of order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detour {
    pub worker: WorkerId,
    pub incarnation: Incarnation,
    pub worldline: WorldLine,
    pub highest: Version,
    pub reports: Vec<ShardReport>,
}

/// What a leader needs to commit all that a worker ran, once that worker has gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastReports {
    /// With every report above the cut.
    pub detour: Detour,
    /// Its epochs, each with its last version that holds an operation.
    pub ends: Vec<(ShardId, Epoch, Version)>,
    /// By its own clock.
    pub made_at: Time,
}

/// A worker's reports, as they are kept on disks through a stop that no leader sees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedReports {
    pub last: LastReports,
    /// The worker was stopping. Otherwise it may since have run more, and its `ends` show nothing.
    pub is_final: bool,
}

impl SavedReports {
    /// Whether their process is on record, and their world-line has not ended.
    pub fn applies_to(&self, view: &View) -> bool {
        let Detour { worker, incarnation, worldline, .. } = self.last.detour;
        worldline == view.frontier.worldline
            && view.layout.member(worker).is_some_and(|it| it.incarnation == incarnation)
    }

    /// Of two that one process has made.
    pub fn is_later_than(&self, other: &SavedReports) -> bool {
        (self.is_final, self.last.made_at) > (other.is_final, other.last.made_at)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub report: Report,
}

/// A shard as its owner sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Its disks have only their reserve left, so it takes no write that may add data.
    pub is_disk_full: bool,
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
    pub worker_turns: Turns,
    /// A backup is reading it, and would have to start again if any shard changed hands.
    pub is_tapped: bool,
    /// A sealed version is waiting for the disks.
    pub is_persisting: bool,
    pub chains: ChainCounts,
    pub mirroring: Mirroring,
    /// `keys`, by database.
    pub databases: Vec<KeyCount>,
}

/// How long the turns of a worker's event loop are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Turns {
    #[default]
    Short,
    /// They slow its replies.
    Long,
    /// Requests queue, so that its load is what the worker can do, and not what is asked of it.
    Saturated,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mirroring {
    /// Its owner wants no mirror, or the shard does not serve.
    #[default]
    Off,
    /// Losing its owner's machine would roll back all that depends on it.
    Lacking,
    By(NodeId),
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
