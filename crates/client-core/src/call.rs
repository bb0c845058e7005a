//! What is asked of a [`Core`](super::Core), and what comes back.

use std::num::NonZeroU32;

use smallvec::SmallVec;
use tidemark_dpr::{RanAt, Rollback, Session, ShardId, Stamp, Time, WorldLine};
use tidemark_proto::{BadToken, Moment, Point};

/// A session, and the furthest point that it has seen under other views than this core's.
///
/// A view that lags includes any point of its own era, but may go on to join a snapshot that lacks
/// it. So the point is checked whenever the session is sent or judged.
#[derive(Clone, Debug)]
pub struct Lent {
    pub session: Session,
    pub seen: Option<Point>,
}

/// For a session that has known no other view.
impl From<Session> for Lent {
    #[inline]
    fn from(session: Session) -> Lent {
        Lent { session, seen: None }
    }
}

/// A run of operations for one shard, executed together or not at all.
#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    pub shard: ShardId,
    /// One or more encoded commands.
    pub commands: &'a [u8],
    /// How many of the session's operation numbers they take.
    pub operations: u32,
    pub mode: Mode,
    // A deadline bounds the wait. No gain was measured. With none, no call is left in doubt by a
    // timeout, which would end a native session (journal/88-futures-that-do-their-own-io.md). Give
    // one if the caller cannot wait out an outage.
    /// When to give up. Like every deadline here, it is rounded up to a whole millisecond.
    pub deadline: Option<Time>,
}

/// Under whose name the shard keeps a write's receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// This client's. Nobody else can repeat the request.
    Native,
    /// As `Native`, for a request that is no operation of a caller's session. `OutOfMemory` then says
    /// only that no attempt survives, and not that nobody saw one.
    Plain,
    /// Nobody's: the commands only read, and the session does not count them. The answer names the
    /// version that last changed what they saw, or none if that is known to be committed.
    Read,
    /// The session's, so that any gateway can repeat it. The stamp is the token's, and so is the
    /// world-line, from before the session caught up with any view.
    Token { stamp: Stamp, made_in: WorldLine },
    /// As `Token`, for a request that someone may have sent before. It completes only once it is
    /// committed.
    Retry { stamp: Stamp },
}

/// What becomes of a request that its shard has *deferred*: the shard serves others, but cannot run
/// this one yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnDeferral {
    /// It is offered again until its deadline.
    Wait,
    /// The same, but it then fails with [`Failure::Deferred`] in place of [`Failure::NotRun`].
    WaitAndTell,
    /// It fails with [`Failure::Deferred`] at once.
    Fail,
}

#[derive(Debug)]
pub struct Completion<T> {
    pub session: Session,
    pub tag: T,
    pub result: Result<Answer, Failure>,
}

/// A copy, since sharing the read buffer would cost two atomic operations, and those wait for every
/// cache miss before them.
pub type Replies = SmallVec<[u8; 24]>;

/// Empty for a wait or a confirmation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    /// Where the operations ran.
    pub at: Option<RanAt>,
    /// One encoded reply for each command.
    pub replies: Replies,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The session lost operations, and must acknowledge that. This request has no effect.
    #[error(transparent)]
    Lost(Rollback),
    /// The session slept through a rollback that the cluster has since forgotten.
    #[error("the session has been idle for too long to know what it kept; start a new one")]
    Expired,
    /// The cluster lacks what the session has seen. This attempt did not run.
    #[error("{}", BadToken::OtherHistory)]
    OtherHistory,
    /// The deadline passed. The request never ran and never will, or the wait was not over.
    #[error("the cluster could not serve it in time; it did not run")]
    NotRun,
    /// Only if its [`OnDeferral`] asks for this. It never ran and never will.
    #[error("the shard could not take it yet; it did not run")]
    Deferred,
    /// The deadline passed or the shard cannot tell, and the request may have run or may yet. A token
    /// session can go on by way of [`Mode::Retry`]. A native one must not be used again.
    #[error("the cluster did not answer in time; it may or may not have run")]
    InDoubt,
    #[error("the shard is at its memory limit; it did not run")]
    OutOfMemory,
    /// This attempt did not run. For a token, it says nothing of any other.
    #[error("the session has moved past this request, or its token is too old")]
    Stale,
    /// Only for a request with a limit on its replies. For a token, it says nothing of other attempts.
    #[error("the replies would pass their limit; it did not run")]
    TooLong(Box<Returned>),
    /// Only for a blocking request. Unless it is empty, this is a [`Pinned`](tidemark_proto::Pinned).
    #[error("there was nothing to take; it did not run")]
    Blocked(Box<[u8]>),
    #[error("{0}")]
    Invalid(String),
}

/// A request whose replies were too long, to give to [`resubmit`](super::Core::resubmit).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Returned {
    pub(super) shard: ShardId,
    pub(super) commands: Vec<u8>,
    pub(super) operations: u32,
    pub(super) mode: Mode,
    pub(super) deadline: Option<Time>,
    /// As it was for the request, if an attempt at it may still run.
    pub(super) unanswered_in: Option<WorldLine>,
    pub(super) chain: Option<NonZeroU32>,
    pub(super) seen: Option<Point>,
    pub(super) origin: super::Origin,
    pub(super) begin_by: Moment,
    pub(super) reply_bytes: usize,
}

impl Returned {
    /// About the least that its replies take. It is more than the limit that it had.
    pub fn reply_bytes(&self) -> usize {
        self.reply_bytes
    }

    pub fn commands(&self) -> &[u8] {
        &self.commands
    }

    pub fn command_bytes(&self) -> usize {
        self.commands.len()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.deadline
    }
}
