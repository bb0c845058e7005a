//! Where a connection ends when its gateway stops.
//!
//! A client whose connection closes sends again what was unanswered, and many send the whole pipeline.
//! So a connection is closed only once it has every reply to what was started. If it has written
//! without a token, the pipeline that it is sending runs to its end first. So does any transaction,
//! from its `WATCH` on, since a library may go on without that on its next connection.
//!
//! The last bytes of its replies are held back until a [`Pause`] shows that end.
//! But a library may also pause between two long [`Pieces`] of one pipeline. So behind such a piece
//! it gets those bytes, and its connection stays open for as long as the gateway can wait. It is closed
//! sooner only if it keeps silent through ever longer pauses, and goes on each time that it gets them.
//! A client that goes on sending without them has no pipelines, and repeats only unanswered commands.
//!
//! Some libraries are known to repeat no more than that, and may never pause. They are let go before
//! anything is refused, or they would send again the command behind a refused one.
//! If they have a backlog, it is refused all the same, since they drop the rest of a pipeline that is cut.
//! Such a client, or an unknown one, that never pauses is let go when the gateway can wait no longer.
//!
//! A command that waits for data has its connection closed. If its pipeline has written, it first gets an error.
//!
//! A client with no token may still run writes twice: if it leaves its replies unread until the gateway
//! exits, pauses within a pipeline until then, or writes one in pieces of under 1 KiB.

use std::time::Duration;

use tidemark_dpr::Time;

use super::pause::{Input, Pause};
use super::silence::MIN_PIECE_BYTES;

/// A stopping gateway exits after this long, whatever it still owes.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// Some clients act on a reply before its line ends have come, and an empty string has two of those.
pub const HELD_BYTES: usize = 4;
/// What is left of a pipeline after this long is refused, so that all of it is answered in time.
pub const RUN_TIMEOUT: Duration = Duration::from_secs(5);
/// Commands that were started, but still wait for their turn after this long, fail.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// After this long, a client that [repeats only what is unanswered](Repeats::Unanswered) need not pause.
const STREAM_TIMEOUT: Duration = Duration::from_secs(4);
/// The packets of one long pipeline hardly ever end between commands so many times in a row.
const STREAM_PIECES: u32 = 8;
/// How long the last bytes are held back, at each try. The first outlasts the resending of a lost
/// packet, and the last is well within a library's timeout.
const PAUSES: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_millis(750), Duration::from_millis(1500)];
/// The same within a command or a transaction, which then never runs.
const PAUSE_MIDWAY: Duration = Duration::from_secs(5);
/// This many short pieces of input in a row were sent singly, and are no pipeline.
const SEPARATE_PIECES: u32 = 8;
/// Nothing cuts a pipeline behind this many short pieces.
const FINAL_PIECES: u32 = 2;
/// How long a connection stays open for the rest of a pipeline. It leaves time to deliver the replies.
const OPEN_TIMEOUT: Duration = Duration::from_secs(9);

/// The sizes in which a connection's input has lately come.
#[derive(Default)]
pub struct Pieces {
    short_in_a_row: u32,
    has_new_long: bool,
    long_at: Option<Time>,
}

impl Pieces {
    #[inline]
    pub fn note_input(&mut self, bytes: usize) {
        let is_long = bytes >= MIN_PIECE_BYTES;
        self.short_in_a_row = if is_long { 0 } else { self.short_in_a_row.saturating_add(1) };
        self.has_new_long |= is_long;
    }

    #[inline]
    pub fn begin_turn(&mut self, now: Time) {
        if std::mem::take(&mut self.has_new_long) {
            self.long_at = Some(now);
        }
    }

    /// Whether the client may be between two pieces of a pipeline.
    pub fn may_go_on(&self, now: Time) -> bool {
        self.short_in_a_row < FINAL_PIECES && self.long_at.is_some_and(|at| now < at + STOP_TIMEOUT)
    }
}

/// What a client may send again if its connection closes now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Repeats {
    Unanswered,
    Unknown,
    /// It is known to wait for each pipeline's replies, so it will pause.
    Pipeline,
}

pub struct Stopping {
    began_at: Time,
    /// The connection was [untimed](crate::client::TimeoutPolicy), so its client takes any error for final.
    pub was_untimed: bool,
    pause: Pause,
    short_pieces: u32,
    /// How many pieces have come since one ended within a command.
    whole_pieces: u32,
    /// How many times in a row the client has gone on as soon as it had all its replies.
    waits_shown: usize,
    /// Since when no bytes have been held back.
    released_at: Option<Time>,
    has_paused: bool,
    /// When it next acts unless more comes. It is `None` while commands wait to start.
    alarm: Option<Time>,
}

impl Stopping {
    pub fn new(now: Time, was_untimed: bool) -> Stopping {
        Stopping {
            began_at: now,
            was_untimed,
            pause: Pause::since(now),
            short_pieces: 0,
            whole_pieces: 0,
            waits_shown: 0,
            released_at: None,
            has_paused: false,
            alarm: None,
        }
    }

    pub fn note_input(&mut self, bytes: usize) {
        self.short_pieces = if bytes < MIN_PIECE_BYTES { self.short_pieces + 1 } else { 0 };
        self.whole_pieces = self.whole_pieces.saturating_add(1);
    }

    pub fn begin_turn(&mut self, now: Time, input: Input) {
        self.pause.begin_turn(now, input == Input::Waiting);
        if let Some(at) = self.released_at.take_if(|_| input == Input::Waiting) {
            self.waits_shown = if now < at + PAUSES[0] { self.waits_shown + 1 } else { 0 };
        }
    }

    pub fn refuses_commands(&self, now: Time) -> bool {
        now >= self.began_at + RUN_TIMEOUT
    }

    pub fn holds_replies(&self) -> bool {
        self.released_at.is_none()
    }

    pub fn has_paused(&self) -> bool {
        self.has_paused
    }

    /// Returns whether there is still time to wait for the end of a watch.
    pub fn awaits_watch(&mut self, now: Time) -> bool {
        let closes_at = self.began_at + OPEN_TIMEOUT;
        (self.has_paused, self.alarm) = (false, Some(closes_at));
        now < closes_at
    }

    /// Returns whether the connection should take no more commands.
    pub fn end_turn(&mut self, now: Time, input: Input, may_go_on: bool, repeats: Repeats) -> bool {
        let has_ended = self.has_pipeline_ended(now, input, may_go_on);
        if input == Input::Midway {
            self.whole_pieces = 0;
        }
        let streams = self.whole_pieces >= STREAM_PIECES && !self.refuses_commands(now);
        let limit = match repeats {
            Repeats::Unanswered if self.was_untimed || streams => {
                Some(self.began_at + STREAM_TIMEOUT)
            }
            Repeats::Unanswered | Repeats::Unknown => Some(self.began_at + OPEN_TIMEOUT),
            Repeats::Pipeline => None,
        };
        let limit = limit.filter(|_| input == Input::AllStarted);
        self.alarm = self.alarm.into_iter().chain(limit).min();
        has_ended || limit.is_some_and(|at| now >= at)
    }

    fn has_pipeline_ended(&mut self, now: Time, input: Input, may_go_on: bool) -> bool {
        let pause = PAUSES[if may_go_on { self.waits_shown } else { 0 }];
        let closes_at = self.began_at + OPEN_TIMEOUT;
        self.alarm = match input {
            Input::Waiting => None,
            Input::Midway => Some(self.pause.end(now, PAUSE_MIDWAY)),
            Input::AllStarted if self.short_pieces >= SEPARATE_PIECES => Some(now),
            Input::AllStarted => Some(self.pause.end(now, pause)),
        };
        if self.alarm.is_none_or(|at| now < at) {
            return false;
        }
        if !may_go_on || self.waits_shown + 1 == PAUSES.len() || now >= closes_at {
            return true;
        }
        self.released_at.get_or_insert(now);
        (self.has_paused, self.alarm) = (true, Some(closes_at));
        false
    }

    pub fn alarm(&self) -> Option<Time> {
        self.alarm
    }
}
