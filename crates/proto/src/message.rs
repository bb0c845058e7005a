//! Every message but requests and replies, in one enum for each pair of roles.
//! New variants and fields go at the end.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_dpr::{
    ClientId, ClusterId, Epoch, Incarnation, NodeId, Position, Report, SessionId, ShardId, Time,
    Version, WorldLine,
};

use crate::{
    Ack, Bundle, CopyStatus, DiskState, Edition, Feed, Job, Lost, LostCounts, Member, Message,
    Outline, Phase, Placement, Readings, RestoreId, Revision, Settings, Show, Term, Verdict,
    WorkerId,
};

macro_rules! kinds {
    ($($message:ty = $kind:literal,)*) => {$(
        impl Message for $message {
            const KIND: u8 = $kind;
        }
    )*};
}

kinds! {
    ClientToWorker = 1,
    TrustedToWorker = 2,
    WorkerToClient = 3,
    WorkerToWorker = 4,
    NodeToCoordinator = 5,
    CoordinatorToNode = 6,
    OperatorToCoordinator = 7,
    CoordinatorToOperator = 8,
    CoordinatorToCoordinator = 9,
}

/// Any client may send these, so each has a fixed size. Gateways, backups and restores are clients too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientToWorker {
    /// First on every link. `client` is random, and names the client's slots.
    Hello { client: ClientId, cluster: Option<ClusterId> },
    /// After `Hello`: the requests that follow are for this process, which the client's view names.
    /// A copy of the cluster may have that address by now, with the same id.
    RequestsFor(Incarnation),
    /// Asks for the feed, and a `Confirmed` several times a second while the feed is live.
    Subscribe,
    /// Asks for word that the feed has everything announced to anyone before this was sent.
    /// The numbers on one link grow, from 1.
    Confirm(u64),
    /// The large reply to this client's request has arrived, so its slot need not keep it.
    Received { shard: ShardId, slot: u16, serial: u64 },
    /// To the worker that feeds it.
    Readings(Box<Readings>),
    /// To the worker that feeds it: a session waits for this version to commit. It is only
    /// a hint, and may be lost.
    Awaited(WorldLine, Version),
    /// To the worker that feeds it: its links to this process keep breaking, with nothing
    /// answered. Only a peer is believed. The address is its first seed, which for a gateway is a worker
    /// of its own node.
    Unreachable(Incarnation, SocketAddr),
    /// To the worker that feeds it: what it was answered in this world-line, and has lost.
    Lost(WorldLine, Lost),
}

/// From a client that has the peer secret: a gateway, a backup or a restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TrustedToWorker {
    Release(Vec<Release>),
    /// From a restore, after `Hello`: run its requests only while the view names it.
    Restoring(RestoreId),
    /// To a shard's owner. One that cannot go on says `Refused`.
    BackupAsk(BackupAsk),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerToClient {
    /// Answers every `Confirm` up to this number.
    Confirmed(u64),
    BackupPart(ShardId, BackupPart),
    Feed(Feed),
    /// Why this client will not be served, or why its backup cannot go on.
    Refused(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerToWorker {
    /// An owner to the replica host of a copy, first on the link: the jobs that follow are for this
    /// process of this cluster. Another may have its address by now.
    JobsFor(ClusterId, Incarnation),
    /// The revision is that of the view in which the owner saw that the replica host has a copy.
    Job(ShardId, Revision, Job),
    Ack(ShardId, Ack),
}

/// From a worker, unless it says otherwise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToCoordinator {
    /// First on every link. A standby keeps it until it leads.
    Join(Join),
    /// The worker could not fill in the outline. Its feed will start with the whole view.
    GetView,
    ProgressReport(ProgressReport),
    /// A worker whose leader does not answer, to the other coordinators.
    Detour(Detour),
    /// A worker that stops with no leader at work, to every coordinator.
    LastReports(LastReports),
    /// A witness's answer to `Show`.
    Verdict(Verdict),
    /// A worker to the leader: it would like to delete these files.
    AskToDelete(Deletions),
    LogChecked(LogCheck, Result<(), String>),
    /// A worker's heartbeat to every coordinator: its process runs, though its event loop may not.
    /// Or a [supervisor's](WorkerId::supervisor): its machine runs, and it will replace what dies.
    Alive(WorkerId),
    /// A supervisor's heartbeat to every coordinator: this worker has died, and the kernel has made
    /// progress in freeing its memory lately. A successor will start once that is done.
    Freeing(WorkerId),
    /// A worker to a relay, first on the link: carry the rest to this coordinator.
    Via(SocketAddr),
    /// From a relay.
    Bundle(Bundle),
    /// The coordinator sends this time straight back, in an `Echo`.
    Ping(Time),
    /// A worker passes on the leader's `Survey` to the standbys.
    Survey(Survey),
    /// A worker passes on a standby's `HearsMore` to the leader.
    HearsMore(NodeId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorToNode {
    /// The sender has led since this revision. An `Outline` follows.
    Lead(Revision),
    /// The feed starts here, for a worker that can fill it in.
    Outline(Outline),
    /// The coordinator still led after this renewal arrived, and has sent everything that it knew.
    Grant(RenewalRequest),
    /// The leader to a worker: a renewal has arrived, but its grant will be late or will not come.
    /// A relay to a heartbeat: a coordinator has had its sign.
    Noted,
    /// Some shard has opened this version, or a session waits for the one before. All should open it.
    Highest(WorldLine, Version),
    /// This world-line is about to end. Stop, and persist everything, so that it can be spared.
    Flush(WorldLine),
    /// The leader to their owner: clean stops are about to leave these shards unable to commit.
    /// Take no more requests for them, and release each once it is committed.
    ReleaseShards(Vec<(ShardId, Epoch)>),
    /// The leader, over and over, to the replica host to which a shard is about to move: load your copy
    /// ahead of time. This position is committed.
    RemotePreload(ShardId, Position),
    /// The part of an `AskToDelete` that is proved to be safe.
    MayDelete(Deletions),
    /// The leader to a worker, each second while it matters: one of its disks must keep room for a
    /// snapshot of this size, which is of another worker's shard.
    KeepRoomFor(u64),
    /// The leader to a worker, each second while it matters: the other workers that write to one of
    /// its disks could log this much at once, if each copied its largest shard there.
    OthersMayLog(u64),
    /// The leader to a worker that is stopping: a shard needs it, and the disks are still at work or a dead
    /// worker is being freed. A standby says it too in that last case.
    StillNeeded,
    /// No shard in service needs it to commit, and none that does will be put in service.
    MayExit,
    /// A coordinator to a worker of a witness.
    Show(Show),
    /// A coordinator whose store has been rewound to a worker.
    CheckLog(LogCheck),
    /// A coordinator to a worker that is of another cluster, which is no fault of the worker's if
    /// this coordinator has only taken an old address.
    Foreign(String),
    /// A coordinator to a worker, a heartbeat or a relay, whose config may lack some of these.
    Coordinators(ClusterId, Vec<SocketAddr>),
    /// A relay's answer to `Via`: it will, as soon as that coordinator answers it.
    Relaying,
    /// To a relay.
    Bundle(Bundle),
    Feed(Feed),
    /// Why this process may not join.
    Refused(String),
    /// Answers a `Ping`.
    Echo(Time),
    /// A leader that hears too few nodes for every shard to commit, by way of workers to the standbys.
    Survey(Survey),
    /// The standby on this node hears more of them. It goes back the same way.
    HearsMore(NodeId),
}

/// Each gets one [`CoordinatorToOperator`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OperatorToCoordinator {
    GetStatus,
    /// From a supervisor. Its status has only this node's workers and the few shards that are worst
    /// off, which is enough to judge health by.
    GetHealth(NodeId),
    SetDraining(NodeId, bool),
    /// From a restore. The view shows the outcome.
    Restore(RestoreId, RestoreStep),
    Accept(Risk),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorToOperator {
    Status(Box<ClusterStatus>),
    Refused(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorToCoordinator {
    /// A coordinator to the others that it knows, each second: it listens at this address.
    Colleague(ClusterId, SocketAddr),
    /// The leader to the other coordinators, whose store may not show it: a swap has just succeeded.
    Leading(ClusterId),
    /// A standby on this node to the others, over and over: it has known no leader for a while.
    Leaderless(ClusterId, NodeId),
    /// A coordinator to the others, over and over: its claim of this term waits for the witnesses'
    /// disks, and it hears this many nodes.
    Claiming(ClusterId, Term, usize),
    /// A leader that is stopping to the other coordinators, over and over: who could follow it?
    Resigning(ClusterId),
    /// The standby on this node could.
    MayFollow(ClusterId, NodeId),
    /// A leader that is stopping, to the standbys: this revision was its last, so they need not wait.
    Resigned(Revision),
    /// A standby passes on a worker's `Detour`.
    Detoured(Detour),
}

/// Asks whether a standby hears more than `heard` of these nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub cluster: ClusterId,
    pub nodes: Vec<NodeId>,
    pub heard: usize,
}

/// Asks whether a node could load a shard at this position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogCheck {
    pub cluster: ClusterId,
    pub shard: ShardId,
    pub position: Position,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Serve this restore and nobody else, not even an earlier restore.
    Close,
    /// The cluster has no keys but a restore's, so the next restore may delete them.
    Fill,
    /// Serve everyone again.
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupAsk {
    /// Asks for a `Block` for each version sealed from now on, while the epoch lasts. If the worker
    /// is in another world-line, it says `RolledBack` first.
    Begin(ShardId, WorldLine, Epoch),
    /// Asks for the next `Chunk`, of this many steps of the snapshot.
    Next(ShardId, u8),
    /// Asks for a `Finished`. The blocks go on until the link is closed.
    Finish(ShardId),
    /// This many more bytes of effects have arrived on the link.
    Received(usize),
}

/// The chunks, and then the blocks up to any version at or after the end, give that version's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupPart {
    /// It shows no write of a version after this.
    Chunk(Version, Bytes),
    Block(Version, Bytes),
    /// The front of the next chunk or block on the link, which is too long to send at once.
    Piece(Bytes),
    /// There are no more chunks, and they show no write of a version after this.
    Ended(Version),
    /// Every version sealed between `Begin` and `Finish` has been sent.
    Finished,
    /// The shard has begun this world-line. Its chunks, blocks and end of any version after this are
    /// void, and the snapshot goes on from the last chunk that stands.
    RolledBack(WorldLine, Version),
}

impl BackupPart {
    /// The receiver must acknowledge these bytes.
    pub fn effects_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            BackupPart::Chunk(_, bytes)
            | BackupPart::Block(_, bytes)
            | BackupPart::Piece(bytes) => Some(bytes),
            BackupPart::Ended(_) | BackupPart::Finished | BackupPart::RolledBack(..) => None,
        }
    }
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
pub struct Join {
    pub worker: WorkerId,
    pub member: Member,
    /// How many workers its node runs.
    pub node_workers: u16,
    /// The same for every worker that one supervisor starts. It tells two machines with one id apart,
    /// though both give the same address.
    pub supervisor: Incarnation,
    /// Earlier processes that its supervisor saw exit, whose leases need not be waited out.
    pub dead: Vec<Incarnation>,
    /// Whether its node's disk held no shard when it started.
    pub is_blank: bool,
    pub disk: DiskOrigin,
    /// The cluster that it has heard from, and the newest revision that it heard.
    pub seen: Option<(ClusterId, Revision)>,
    /// The newest record that it knows its node to have accepted.
    /// Unlike `seen`, this outlives the process.
    pub mark: Option<Edition>,
    /// The epochs of its dead predecessor whose uncommitted versions it has, every one.
    pub tails: Vec<(ClusterId, ShardId, Epoch)>,
}

/// Where a node's disk comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskOrigin {
    /// The cluster that its label or its files name.
    pub cluster: Option<ClusterId>,
    /// It is a copy of the disk of a node that ran at another address, and may still.
    pub is_copy: bool,
    /// As the worker last found it.
    pub state: DiskState,
    /// Its shards, if it has no label. They are then the only sign of whose disk it is.
    pub unlabelled: Vec<ShardId>,
    /// The last process to join with it was told that another machine has its node's id.
    pub was_turned_away: bool,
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
    /// Sent with `states`: the preloads that are over, with what each loaded unless it failed.
    /// A shard that is out of service and still in this worker's memory counts as preloaded.
    pub preloaded: Option<Vec<(ShardId, Option<Position>)>>,
    /// Sent with `states`: a number that changes while its loads and preloads make progress.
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
    /// Its link is slow, but that may be a relay's fault, and it has others left to try.
    pub is_rerouting: bool,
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
    /// The epochs that will run nothing more, each with its last version that holds an operation.
    pub ends: Vec<(ShardId, Epoch, Version)>,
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
    /// A backup is reading it, and would have to start again if any shard changed hands.
    pub is_tapped: bool,
    /// A sealed version is waiting for the disks.
    pub is_persisting: bool,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Every shard serves and has its full number of copies.
    pub healthy: bool,
    pub worldline: WorldLine,
    pub settings: Settings,
    /// The node of the coordinator that leads.
    pub leader: NodeId,
    pub draining: Vec<NodeId>,
    /// Drained nodes that must keep running, since only the store's machine is left beside them.
    pub last_witnesses: Vec<NodeId>,
    pub workers: Vec<WorkerStatus>,
    pub shards: Vec<ShardStatus>,
    /// Since this coordinator began to lead.
    pub readings: Readings,
    /// Answered, and then lost in a rollback, under any leader.
    pub lost_operations: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub worker: WorkerId,
    pub member: Member,
    pub is_up: bool,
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
    /// Whether the coordinator and the shard's owner agree that it is in service.
    pub fn serves(&self) -> bool {
        let is_serving = self.placement.phase == Phase::Serving
            && self.state.as_ref().is_some_and(|state| state.stage == Stage::Serving);
        is_serving || self.is_migrating
    }
}

/// Something that the cluster waits for rather than guess, and that an operator may do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Risk {
    /// Every witness has restarted, and etcd, which may have a later record, does not answer.
    NoEtcd,
    /// With one copy, the machine with the store is the only witness that takes changes.
    OneWitness,
    /// With one copy, this node's disk is older than the one that it last ran on, or may be.
    OldDisk(NodeId),
}

impl Risk {
    /// What a coordinator says while it waits. `tidemark accept` acts only if it finds these words.
    pub fn advice(self) -> String {
        match self {
            Risk::NoEtcd => {
                "Every witness has restarted, so the cluster waits for etcd, which alone can show \
                 that their disks have not gone back to a snapshot. Start or reconnect etcd. If it is \
                 gone for good, or you know that the disks are the newest, run `tidemark accept no-etcd`".to_owned()
            }
            Risk::OneWitness => {
                "To go on meanwhile with only the machine that has the store, run `tidemark accept \
                 one-witness`".to_owned()
            }
            Risk::OldDisk(node) => format!("run `tidemark accept disk {node}`"),
        }
    }
}
