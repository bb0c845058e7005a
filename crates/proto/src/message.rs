//! Every message but requests and replies, in one enum for each pair of roles.
//! New variants and fields go at the end.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_command::SubscriptionId;
use tidemark_dpr::{
    ClientId, ClusterId, Epoch, Incarnation, NodeId, Position, SessionId, ShardId, Time, Version,
    WorldLine,
};

use crate::{
    Ack, BackupAsk, BackupPart, Census, ChainClosed, ClusterStatus, Deletions, Detour, Dispute,
    Feed, Figures, FromMirror, FunctionsHeld, FunctionsOffer, GatewayReport, Grant, Job, Join,
    KeptOffer, LastReports, Lateness, Listen, LogCheck, LogFault, Lost, Message, NewStream,
    Outline, Point, Probe, ProgressReport, Published, Purpose, Readings, RenewalRequest, RestoreId,
    RestoreStep, Revision, Risk, RollAnswer, RollCall, SavedReports, Show, StepResults, Steps,
    StopMirror, Survey, Term, ToMirror, Verdict, WaiterId, WorkerId,
};

macro_rules! kinds {
    ($($message:ty = $kind:literal,)*) => {$(
        impl Message for $message {
            const KIND: u8 = $kind;
        }
    )*};
}

// The archive's messages have 30 and 31.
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
    Probe = 19,
    ToMirror = 20,
    FromMirror = 21,
    NamedQuestion = 25,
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
    /// To the shard's owner, and the worker that feeds it: a session waits for this version to commit.
    /// It is only a hint, and may be lost.
    Awaited(WorldLine, Version),
    /// A gateway to the worker that feeds it: its links to this process keep breaking, with nothing
    /// answered. Only a peer is believed. The address is that of a worker of its own node.
    Unreachable(Incarnation, SocketAddr),
    /// To the worker that feeds it: what it was answered in this world-line, and has lost.
    Lost(WorldLine, Lost),
    /// The answer to a chain that has no token has arrived, so its receipt need not be kept.
    ChainReceived(ShardId, SessionId),
    /// Before `Subscribe`, from a gateway that has had no view, and so knows no cluster's id. A worker
    /// whose config has another name closes the link.
    OnlyIfNamed(NameDigest),
    /// Among the requests. It is answered by `Clock`.
    ReadClock,
}

/// Stands for a config's `name`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameDigest([u8; 32]);

impl NameDigest {
    pub fn of(name: &str) -> NameDigest {
        NameDigest(blake3::hash(name.as_bytes()).into())
    }
}

/// How many workers a client reaches through one of them. It is a power of two, so that the groups of
/// one size lie within those of the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSize(u8);

impl GroupSize {
    pub fn at_least(workers: usize) -> GroupSize {
        GroupSize(workers.next_power_of_two().ilog2() as u8)
    }

    pub fn workers(self) -> usize {
        1 << self.0.min(16)
    }
}

/// From a client that has the peer secret: a gateway, a backup or a restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TrustedToWorker {
    Release(Vec<Release>),
    /// From a restore, after `Hello`: run its requests only while the view names it.
    Restoring(RestoreId),
    /// To a shard's owner. One that cannot go on says `Refused`.
    BackupAsk(BackupAsk),
    /// This blocked command is over. It is only a hint, and may be lost.
    StopWaiting(WaiterId),
    /// On a link for messages. It is answered by `Pong`.
    Ping,
    /// It is answered by `Listening`.
    Listen(Listen),
    Post(crate::Post),
    /// From an operator's command, and needs no `Hello`. It is answered by `Identity`.
    Identify,
    /// From a supervisor, for its web page. It needs no `Hello` either.
    Inspect,
    /// To the worker that feeds it.
    GatewayReport(GatewayReport),
    /// A gateway of this node, to the worker that feeds it: only a tunnel reaches this process.
    Tunnelled(NodeId, Incarnation),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerToClient {
    /// Answers every `Confirm` up to this number.
    Confirmed(u64),
    BackupPart(ShardId, BackupPart),
    Feed(Feed),
    /// Why this client will not be served, or why its backup cannot go on.
    Refused(String),
    ChainClosed(ChainClosed),
    /// This blocked command should be sent again.
    Wake(WaiterId),
    Pong,
    /// With the subscriptions that the worker has no room for.
    Listening(Vec<SubscriptionId>),
    Published(Vec<Published>),
    /// The lines that other processes have posted.
    Clients(u64, String),
    /// The `name` in the worker's config, and its cluster's id once it has a view.
    Identity(String, Option<ClusterId>),
    Inspection(crate::Inspection),
    /// How long ago a cluster client listed the slots.
    ListingAge(u64, Duration),
    /// On a peer's feed: the whole cluster's, from a [`Census`] that has just come.
    Figures(Figures),
    /// Among the replies: come in two hops, through an entry to a group of this size. Or else directly.
    Hops(Option<GroupSize>),
    Grant(Grant),
    /// What a request's [`StartBy`](crate::StartBy) goes by.
    Clock(crate::Moment),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerToWorker {
    /// An owner to the replica host of a copy, first on the link: the jobs that follow are for this
    /// process of this cluster. Another may have its address by now.
    JobsFor(ClusterId, Incarnation),
    /// The revision is that of the view in which the owner saw that the replica host has a copy.
    /// The position ends the last whole version that the owner knows to be committed.
    Job(ShardId, Revision, Position, Job),
    Ack(ShardId, Ack),
    /// From a worker that drives chains, after `JobsFor`, to one that runs their steps.
    Steps(Steps),
    StepResults(StepResults),
    /// After `JobsFor`.
    FunctionsOffer(FunctionsOffer),
    FunctionsHeld(FunctionsHeld),
    /// Among the jobs. The replica host sends this time straight back, in an `Echo`.
    Ping(Time),
    Echo(Time),
}

/// From a worker, unless it says otherwise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToCoordinator {
    /// First on every link, but for `SavedReports`. A standby keeps it until it leads.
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
    LogChecked(LogCheck, Result<(), LogFault>),
    /// A worker's heartbeat to every coordinator: its process runs, though its event loop may not.
    /// Or a [supervisor's](WorkerId::supervisor): its machine runs, and it will replace what dies.
    Alive(WorkerId),
    /// A supervisor's heartbeat to every coordinator: this worker has died, and the kernel has made
    /// progress in freeing its memory lately. A successor will start once that is done.
    Freeing(WorkerId),
    /// A worker's heartbeat to every coordinator: some of its answers have lately been late.
    Late(WorkerId, Lateness),
    /// A worker to a relay, first on the link: carry the rest to this coordinator.
    Via(SocketAddr),
    /// The coordinator sends this time straight back, in an `Echo`.
    Ping(Time),
    /// A worker passes on the leader's `Survey` to the standbys.
    Survey(Survey),
    /// A worker passes on a standby's `HearsMore` to the leader.
    HearsMore(NodeId),
    /// These two are passed on likewise.
    RollCall(RollCall),
    RollAnswer(RollAnswer),
    /// A worker to every coordinator, again and again, once it has had no leader for some seconds.
    Leaderless,
    /// A worker to a standby that asks for its report: it asked so long ago for the last lease that it was granted.
    Granted(Duration),
    /// An owner to the leader, until the view shows them.
    RecordStreams(Vec<NewStream>),
    /// A mirror to the leader, after `StopMirror`.
    Offers(Vec<KeptOffer>),
    /// A worker's heartbeat to one coordinator, with each sign: that one echoes, but answers no [`Probe`].
    ProbeLost(WorkerId),
    /// Before a `Join`, those that the worker keeps. Or its own, after `AskForReports`.
    SavedReports(SavedReports),
    /// A relay, every few seconds: how long this coordinator's echoes have taken on average.
    RoundTrip(Duration),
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
    /// The leader to a replica host, until it reports the same: follow these shards, and no others.
    Follow(Vec<(ShardId, Purpose)>),
    /// The part of an `AskToDelete` that is proved to be safe.
    MayDelete(Deletions),
    /// The leader to a worker, each second while it matters: one of its disks must keep room for a
    /// snapshot of this size, which is of another worker's shard.
    KeepRoomFor(u64),
    /// The leader to a worker, each second while it matters: the other workers that write to one of
    /// its disks could log this much at once, if each copied its largest shard there.
    OthersMayLog(u64),
    /// The leader to a worker that is stopping: a shard needs it, and the disks are still at work or a dead
    /// worker is being freed. A standby says it too in that last case, and if it may soon do without its store.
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
    Feed(Feed),
    /// Why this process may not join.
    Refused(String),
    /// Answers a `Ping`, and gives the lease by which the coordinator would judge silence.
    Echo(Time, Duration),
    /// A leader that hears too few nodes for every shard to commit, by way of workers to the standbys.
    Survey(Survey),
    /// The standby on this node hears more of them. It goes back the same way.
    HearsMore(NodeId),
    /// These two go the same ways.
    RollCall(RollCall),
    RollAnswer(RollAnswer),
    /// To a shard's owner: a follower cannot read the copy on this node, so have all of it read back now.
    Scrub(ShardId, NodeId),
    StopMirror(StopMirror),
    /// After this long, a worker that hears of a waiter for this version may end it by itself.
    MayEnd(WorldLine, Version, Duration),
    /// A relay to the heartbeats that use it: this coordinator echoes, but answers no [`Probe`].
    ProbeLost(SocketAddr),
    Census(Census),
    /// Any coordinator, while it gets `LastReports`: if no leader is at work, open this version and
    /// send `SavedReports`.
    AskForReports(WorldLine, Version),
    /// Any coordinator to a worker of its own node: keep these, and leave them on the disk at a stop.
    SaveReports(SavedReports),
    /// The leader to a worker: the relay of this link is much slower than most, so try another.
    LeaveRelay,
    /// The leader to the worker that answers for a witness, each second: use no relay.
    GoDirect,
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
    /// To a coordinator that has refused, since the asker's config may not name the leader.
    GetColleagues,
    /// From `tidemark init`, over and over until a leader answers.
    Found,
    /// What would `tidemark accept lost-commits` give up? A standby that has no answer refuses.
    GetDispute,
    /// Give up these commits, which a `Dispute` named. It may be repeated, since it covers no others.
    GiveUp(Vec<Point>),
    /// Asks for the turn to restart this node, or renews it. It is refused while another has the turn.
    TakeRestartTurn(RestartId, NodeId),
    EndRestartTurn(RestartId),
}

/// Drawn at random by each run of `tidemark restart`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartId(pub u64);

impl RestartId {
    /// How long a turn lasts unless it is renewed. That outlasts a gateway's stop, during which its node
    /// still seems ready.
    pub const TURN: Duration = Duration::from_secs(20);
}

/// A coordinator whose config has another name closes the link, since it may only have taken the address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedQuestion(pub NameDigest, pub OperatorToCoordinator);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorToOperator {
    Status(Box<ClusterStatus>),
    Refused(String),
    /// The other coordinators that have introduced themselves lately.
    Colleagues(Vec<SocketAddr>),
    Dispute(Dispute),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorToCoordinator {
    /// A coordinator to the others that it knows, each second: it listens at this address.
    /// It `is_alone` if its config has no other node.
    Colleague { cluster: ClusterId, address: SocketAddr, is_alone: bool },
    /// The leader's heartbeat to the other coordinators, which says how long its leases are. It `is_working` if
    /// a swap has succeeded since the last, which their store may not show. If `is_store_waived`, it announces
    /// changes that its store lacks.
    Leading { cluster: ClusterId, lease: Duration, is_working: bool, is_store_waived: bool },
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

/// A token session's next request has shown that the reply to this write arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub worldline: WorldLine,
    pub shard: ShardId,
    pub session: SessionId,
    pub number: u64,
}
