//! What Tidemark's processes say to each other, and how it is framed.
//!
//! Requests and replies have a fixed layout that is read in place. Everything else is a
//! [`Message`], encoded with postcard. State machines write to [`Links`] and are handed [`Event`]s,
//! so the same code runs over real sockets and in the simulator.

mod backup;
mod blocking;
mod census;
mod chains;
pub mod channels;
pub mod copy;
mod copy_quorum;
mod eras;
mod frame;
mod functions;
mod grant;
mod health;
mod inspection;
mod join;
mod leb128;
mod links;
mod listening;
mod loopback;
mod mark;
mod masters;
mod message;
mod mirror;
mod old_record;
mod postings;
pub mod problems;
mod progress;
mod questions;
mod readings;
mod risk;
mod stamp;
mod start_by;
mod status;
mod ticket;
mod token;
mod tunnels;
mod uptime;
mod view;
mod zones;

pub use backup::{BackupAsk, BackupPart, RestoreStep};
pub use blocking::{BlockingHead, Intent, Pinned, WaiterId};
pub use census::{Census, Figures, KeyCount, Memory};
pub use chains::{
    ChainClosed, ChainCounts, ChainRequest, CheckRequest, CheckRound, HoldId, HoldRelease,
    ONE_CHAIN_CLAIM, StepRequest, StepResult, StepResults, Steps, put_step, take_step,
};
pub use copy::{Ack, CopyState, CopyStatus, Job};
pub use copy_quorum::CopyQuorum;
pub use eras::{EraId, Eras, Point};
pub use frame::{
    Encoded, Frame, FrameError, Frames, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, Message, Outcome,
    Pieces, Reply, ReplyLimit, Request, RequestFrame, TokenClaim, count_replies, whole_frames,
};
pub use functions::{FunctionsHeld, FunctionsOffer};
pub use grant::{Busy, Grant};
pub use health::{GatewayReport, Lateness, PathProbe, Probe};
pub use inspection::{HotKey, Inspection, LastCommit};
pub use join::{DiskOrigin, Join};
pub use links::{Action, Class, Event, Link, Links, Trust, entry};
pub use listening::{Delivery, Listen, Published};
pub use loopback::{Endpoint, Loopback};
pub use mark::{
    Announced, Answer, Ask, DisputeNote, Edition, Holder, Kept, Mark, Run, Show, Term, Verdict,
};
pub use masters::Masters;
pub use message::{
    ClientToWorker, CoordinatorToCoordinator, CoordinatorToNode, CoordinatorToOperator, GroupSize,
    NameDigest, NamedQuestion, NodeToCoordinator, OperatorToCoordinator, Release, RestartId,
    TrustedToWorker, WorkerToClient, WorkerToWorker,
};
pub use mirror::{
    FromMirror, Hold, Keep, KeptOffer, Mirrored, NewStream, Parts, StopMirror, ToMirror,
};
pub use postings::{Post, Posting, PostingId, Postings};
pub use progress::{
    Detour, Followed, Following, LastReports, Mirroring, ProgressReport, Purpose, RenewalRequest,
    SavedReports, ShardReport, ShardState, Stage, Turns, WorkerMemory,
};
pub use questions::{Deletions, LogCheck, LogFault, RollAnswer, RollCall, Survey};
pub use readings::{Latencies, Lost, LostCounts, Readings};
pub use risk::{Dispute, Risk};
pub use stamp::{DiskState, Stamp};
pub use start_by::{Moment, StartBy, SteadyClock};
pub use status::{
    ArchiveStatus, CloseCall, ClusterStatus, NodeSet, RollbackStatus, ShardStatus, WorkerStatus,
};
pub use ticket::seeds_ticket;
pub use token::{BadToken, Basis, Token, TokenKey};
pub use tunnels::Tunnels;
pub use uptime::{Date, Made, Uptime};
pub use view::{
    ArchiveId, Change, Copies, Feed, Layout, Member, MigrationTarget, Node, Outline, Phase,
    Placement, Restore, RestoreId, Revision, Settings, Step, View, WorkerId, even_share,
};
pub use zones::{Zone, Zones};
