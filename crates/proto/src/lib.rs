//! What Tidemark's processes say to each other, and how it is framed.
//!
//! Requests and replies have a fixed layout that is read in place. Everything else is a
//! [`Message`], encoded with postcard. State machines write to [`Links`] and are handed [`Event`]s,
//! so the same code runs over real sockets and in the simulator.

mod backup;
mod blocking;
mod bundle;
mod chains;
pub mod copy;
mod format;
pub mod forwarding;
mod frame;
mod links;
mod listening;
mod mark;
mod message;
mod parts;
mod readings;
mod status;
mod timing;
mod token;
pub mod trunk;
mod usage;
mod view;

pub use backup::{BackupAsk, BackupPart, RestoreStep};
pub use blocking::{BlockingHead, WaiterId};
pub use bundle::{Bundle, RelayChannel, RelayChannels};
pub use chains::{
    ChainClosed, ChainCounts, ONE_CHAIN_CLAIM, StepRequest, StepResult, StepResults, Steps,
    put_step, take_step,
};
pub use copy::{Ack, CopyState, CopyStatus, Job};
pub use format::Format;
pub use frame::{
    Encoded, Frame, FrameError, Frames, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, Message, Outcome,
    Reply, Request, RequestFrame, TokenClaim, count_requests, whole_frames,
};
pub use links::{Action, Event, Link, Links, Trust};
pub use listening::{Delivery, Listen, Published};
pub use mark::{Mark, Show, Verdict};
pub use message::{
    ClientToWorker, CoordinatorToCoordinator, CoordinatorToNode, CoordinatorToOperator,
    NodeToCoordinator, OperatorToCoordinator, WorkerToClient, WorkerToWorker,
};
pub use parts::{
    Deletions, DiskOrigin, Join, ProgressReport, Release, RenewalRequest, RoundTrips, ShardReport,
    ShardState, Stage,
};
pub use readings::{Latencies, Readings};
pub use status::{ClusterStatus, NodeStatus, RollbackStatus, ShardStatus, WorkerStatus};
pub use timing::{InvalidTiming, Timing};
pub use token::{BadToken, Token, TokenBuffer, TokenKey};
pub use usage::{KeyCount, SlowCommand, Usage};
pub use view::{
    Change, Copies, Feed, Layout, Member, MigrationTarget, Node, Outline, Phase, Placement,
    Restore, RestoreId, Revision, Settings, Step, View, WorkerId, Zone, even_share,
};
