//! What is known of the program at the other end of a connection, and so what it may do by itself.
//!
//! A client that has not sent `SESSION BEGIN` may replace a broken connection unseen, and send commands
//! again. So it is not left in [`silence`] until it does, nor told that a fault kept its write from running.
//! A clean stop leaves it no reason to either ([`stopping`]). A few rules go by the name of its library
//! ([`libraries`]), and an application that cannot survive an error waits out any outage ([`timeout_policy`]).

mod libraries;
mod pause;
mod silence;
mod stopping;
mod timeout_policy;

use tidemark_client_core::NO_DEADLINE_YET;
use tidemark_dpr::Time;

use self::libraries::Library;
pub use self::pause::Input;
use self::silence::Silence;
use self::stopping::Pieces;
pub use self::stopping::{
    ANSWER_TIMEOUT, HELD_BYTES, RUN_TIMEOUT, Repeats, STOP_TIMEOUT, Stopping,
};
pub use self::timeout_policy::TimeoutPolicy;
use self::timeout_policy::needs_untimed;
use crate::command::{Verb, Words};
use crate::thread::Turn;

/// A loader whose connection's name begins so is only slowed, whatever its library does by default.
const NO_RESEND: &str = "no-resend";

/// What a connection knows of its client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    There,
    /// There is no room to read all that it has sent, so its close would not be seen.
    Unknown,
    Gone,
}

#[derive(Default)]
pub struct Client {
    library: Library,
    /// It has named a library, or has sent more than the commands that set up a connection.
    has_opened: bool,
    has_begun_session: bool,
    /// Its `CLIENT SETNAME` says that it never gives up a write to drop it or send it again.
    is_named_no_resend: bool,
    has_spoken: bool,
    has_written_without_token: bool,
    has_written_with_token: bool,
    silence: Silence,
    pieces: Pieces,
    timeout_policy: TimeoutPolicy,
}

impl Client {
    #[inline]
    pub fn library(&self) -> Library {
        self.library
    }

    /// No later name makes a library safe that has shown that it leaves gaps.
    pub fn note_library(&mut self, name: &[u8]) {
        let leaves_gaps = self.library.leaves_gaps;
        (self.library, self.has_opened) = (Library::named(name), true);
        self.library.leaves_gaps |= leaves_gaps;
    }

    #[inline]
    pub fn has_opened(&self) -> bool {
        self.has_opened
    }

    /// iovalkey, and ioredis before 5.8, give no name. They are known by a bare `INFO` that follows
    /// nothing but the commands which set up a connection.
    pub fn note_command(&mut self, Words { verb, args }: Words) {
        self.library.leaves_gaps |= !self.has_opened && verb == Verb::Info && args.len() == 1;
        self.has_opened |= !matches!(verb, Verb::Auth | Verb::Hello | Verb::Select | Verb::Client);
    }

    pub fn note_name(&mut self, name: Option<&str>) {
        self.is_named_no_resend = name.is_some_and(|it| it.starts_with(NO_RESEND));
    }

    /// Whether harm comes of keeping it from writing for long. It would send a whole pipeline again, or
    /// leave a gap in its session. A refusal does neither.
    #[inline]
    pub fn gives_up_slow_writes(&self) -> bool {
        let Library { times_whole_write, drops_slow_calls, .. } = self.library;
        let does = if self.has_begun_session { drops_slow_calls } else { times_whole_write };
        does && !self.is_named_no_resend
    }

    /// It denies that it [`may_resend`](Self::may_resend).
    pub fn begin_session(&mut self) {
        self.has_begun_session = true;
    }

    #[inline]
    pub fn may_resend(&self) -> bool {
        !self.has_begun_session
    }

    /// One that has not is about to, and a drained worker lets it. Some clients never retry a handshake.
    pub fn has_spoken(&self) -> bool {
        self.has_spoken
    }

    /// It is then never dropped for room. A reply may be the only copy of what was popped, and even
    /// if that has left, a stock client would run its whole pipeline again.
    #[inline]
    pub fn has_written_without_token(&self) -> bool {
        self.has_written_without_token
    }

    /// A write to every shard has started. It limits no silence until it has ended.
    pub fn note_sweeping_write(&mut self) {
        self.has_written_without_token = true;
    }

    #[inline]
    pub fn note_token_write_if(&mut self, is_write: bool) {
        self.has_written_with_token |= is_write;
    }

    /// It was answered from memory, so a wait without a token is then refused.
    pub fn has_written_with_token(&self) -> bool {
        self.has_written_with_token
    }

    #[inline]
    pub fn begin_turn(&mut self, now: Time) {
        self.pieces.begin_turn(now);
    }

    /// Whether it may be between two pieces of a pipeline.
    pub fn may_go_on(&self, now: Time) -> bool {
        self.pieces.may_go_on(now)
    }

    #[inline]
    pub fn timeout_policy(&self) -> TimeoutPolicy {
        self.timeout_policy
    }

    #[inline]
    pub fn is_untimed(&self) -> bool {
        self.timeout_policy == TimeoutPolicy::Untimed
    }

    pub fn set_timeout_policy(&mut self, timeout_policy: TimeoutPolicy) {
        self.timeout_policy = timeout_policy;
    }

    /// A library that may give up, and send its writes again, is never untimed.
    pub fn note_application(&mut self, args: &[&[u8]]) {
        if self.timeout_policy == TimeoutPolicy::Unknown
            && self.library.waits_without_limit
            && needs_untimed(args)
        {
            self.timeout_policy = TimeoutPolicy::Untimed;
        }
    }

    /// Takes away the current command's deadline, if the client is untimed.
    #[inline]
    pub fn apply_timeout_policy(&self, turn: &mut Turn) {
        if self.is_untimed() {
            (turn.deadline, turn.is_overdue) = (NO_DEADLINE_YET, false);
        }
    }
}
