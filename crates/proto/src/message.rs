//! Every message but requests and replies, in one enum for each pair of roles. The rules for adding
//! to them are in [`Format`](crate::Format)'s module.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClientId, ClusterId, NodeId, Position, ShardId, Time, Version, WorldLine};

use crate::{
    Ack, BackupAsk, BackupPart, Bundle, ChainClosed, ClusterStatus, Deletions, Feed, Job, Join,
    Listen, Message, Outline, ProgressReport, Published, Readings, Release, RenewalRequest,
    RestoreId, RestoreStep, Revision, Show, StepResults, Steps, Verdict, WaiterId, forwarding,
};

macro_rules! kinds {
    ($($message:ty = $kind:literal,)*) => {$(
        impl Message for $message {
            const KIND: u8 = $kind;
        }
    )*};
}

kinds! {
    ClientToWorker = 16,
    WorkerToClient = 17,
    WorkerToWorker = 18,
    NodeToCoordinator = 19,
    CoordinatorToNode = 20,
    OperatorToCoordinator = 21,
    CoordinatorToOperator = 22,
    CoordinatorToCoordinator = 23,
    forwarding::Control = 24,
}

/// Gateways, backups and restores are clients too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientToWorker {
    /// First on every link. `client` is random, and names the client's receipt slots.
    Hello {
        client: ClientId,
        cluster: Option<ClusterId>,
    },
    /// Asks for the feed, and a `Confirmed` several times a second while the feed is live.
    Subscribe,
    /// Asks for word that the feed has everything announced to anyone before this was sent.
    /// The numbers on one link grow, from 1.
    Confirm(u64),
    Release(Vec<Release>),
    /// The large reply to this request has arrived, so its receipt slot need not keep it.
    Received {
        shard: ShardId,
        slot: u16,
        serial: u64,
    },
    /// Only to the worker that feeds it.
    Readings(Box<Readings>),
    /// Only to the worker that feeds it: a session waits for this version to commit. It is a hint,
    /// and may be lost.
    Awaited(WorldLine, Version),
    /// From a restore, after `Hello`: run its requests only while the view names it.
    Restoring(RestoreId),
    BackupAsk(BackupAsk),
    /// From a forwarder, to open a channel.
    Forwarded,
    /// The client has given up this blocked request.
    StopWaiting(WaiterId),
    /// On a link for messages, to learn whether it works. It gets `Pong`.
    Ping,
    /// From a gateway. It gets `Listening`.
    Listen(Listen),
}

impl WorkerToClient {
    /// How the refusal of a `Hello` that names another cluster ends, in every release.
    pub const OF_ANOTHER_CLUSTER: &str = "belongs to another cluster";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerToClient {
    Feed(Feed),
    /// Answers every `Confirm` up to this number.
    Confirmed(u64),
    /// Why this client will not be served, or why its backup cannot go on.
    Refused(String),
    BackupPart(ShardId, BackupPart),
    /// This blocked request is worth sending again.
    Wake(WaiterId),
    ChainClosed(ChainClosed),
    Pong,
    /// The oldest `Listen` that had no answer has taken effect.
    Listening,
    Published(Vec<Published>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerToWorker {
    /// From a shard's owner to a replica host. The revision is that of the view in which the owner
    /// saw that the host has a copy.
    Job(ShardId, Revision, Job),
    Ack(ShardId, Ack),
    /// From a replica host that is stopping, to the owners of the shards whose copies it holds.
    Stopping,
    /// To a worker on another node, to time the round trip.
    Ping(Time),
    /// The answer, with how much of the wait its own work explains.
    Pong(Time, Duration),
    /// From a worker that drives chains, after `Hello`, to one that runs their steps.
    Steps(Steps),
    StepResults(StepResults),
}

/// From a worker, unless it says otherwise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeToCoordinator {
    /// From a worker or a relay, to learn whether the link works.
    Probe,
    /// A supervisor's probe: its machine is there, and these of its workers are worth waiting for.
    Heartbeat(NodeId, Vec<u16>),
    /// First on every link that has answered a probe. A standby keeps it until it leads.
    Join(Join),
    ProgressReport(ProgressReport),
    /// The worker could not rebuild the view from the outline, and asks for the whole view.
    GetView,
    /// A witness's answer to `Show`.
    Verdict(Show, Verdict),
    /// The worker asks permission to delete these files.
    AskToDelete(Deletions),
    /// First on a link to a relay. It tells the relay to carry the rest of the link to this
    /// coordinator.
    Via(SocketAddr),
    /// From a relay.
    Bundle(Bundle),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorToNode {
    /// Answers a `Probe` or a `Heartbeat` on this link.
    Echo,
    /// Why this process may not join.
    Refused(String),
    /// The sender has led since this revision. An `Outline` follows.
    Lead(Revision),
    /// Starts the feed, for a worker that can rebuild the view from the outline and its own copy.
    Outline(Outline),
    Feed(Feed),
    /// Renews a lease. The coordinator still led after this request arrived, and has already sent
    /// the worker everything that it knew then.
    Grant(RenewalRequest),
    /// Some shard has opened this version, or a session waits for the one before. All should open it.
    Highest(WorldLine, Version),
    /// This world-line is about to end. The worker must stop running requests and persist
    /// everything, so that as much as possible survives the rollback.
    Flush(WorldLine),
    /// The leader will probably give up on someone soon, and end this world-line. The receiver would
    /// then be given these shards, at about these positions.
    Suspicion(WorldLine, Vec<(ShardId, Position)>),
    /// To a worker of a witness.
    Show(Show),
    /// The part of an `AskToDelete` that is proved to be safe.
    MayDelete(Deletions),
    /// To a relay.
    Bundle(Bundle),
    /// These shards' workers are out of memory. They are in order.
    FullShards(Vec<ShardId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OperatorToCoordinator {
    GetStatus,
    /// From a supervisor. Its status has only this node's workers and the few shards that are worst
    /// off, which is enough to judge health by.
    GetHealth(NodeId),
    SetDraining(NodeId, bool),
    /// The view shows the outcome.
    Restore(RestoreId, RestoreStep),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorToOperator {
    Status(Box<ClusterStatus>),
    Refused(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorToCoordinator {
    /// From a leader that is stopping: this revision was its last, so the standbys need not wait.
    Resigned(Revision),
}
