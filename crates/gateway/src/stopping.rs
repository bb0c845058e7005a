//! Where a connection ends when its gateway stops.
//!
//! A client whose connection closes sends again what was unanswered, and many send the whole pipeline.
//! So a connection is closed only once it has every reply to what was started. If it has written
//! without a token, the pipeline that it is sending runs to its end first. So does any transaction.
//!
//! The last bytes of its replies are held back until a [`Pause`] shows that end.
//! A client that goes on sending without them has no pipelines, and repeats only unanswered commands.
//!
//! A command that waits for data has its connection closed. If its pipeline has written, it first gets an error.
//!
//! A client with no token may still run writes twice: if it leaves its replies unread until the gateway
//! exits, pauses for 250 ms within a pipeline, or writes one in pieces of under 1 KiB.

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
/// A pause this long ends a pipeline. It outlasts the resending of a lost packet.
const PAUSE: Duration = Duration::from_millis(250);
/// The same within a command or a transaction, which then never runs.
const PAUSE_MIDWAY: Duration = Duration::from_secs(5);
/// This many short pieces of input in a row were sent singly, and are no pipeline.
const SEPARATE_PIECES: u32 = 8;

pub struct Stopping {
    began_at: Time,
    pause: Pause,
    short_pieces: u32,
    /// When the connection ends unless more comes. It is `None` while commands wait to start.
    ends_at: Option<Time>,
}

impl Stopping {
    pub fn new(now: Time) -> Stopping {
        Stopping { began_at: now, pause: Pause::since(now), short_pieces: 0, ends_at: None }
    }

    pub fn note_input(&mut self, bytes: usize) {
        self.short_pieces = if bytes < MIN_PIECE_BYTES { self.short_pieces + 1 } else { 0 };
    }

    pub fn begin_turn(&mut self, now: Time, input: Input) {
        self.pause.begin_turn(now, input == Input::Waiting);
    }

    pub fn refuses_commands(&self, now: Time) -> bool {
        now >= self.began_at + RUN_TIMEOUT
    }

    /// Returns whether the connection should take no more commands.
    pub fn end_turn(&mut self, now: Time, input: Input) -> bool {
        self.ends_at = match input {
            Input::Waiting => None,
            Input::Midway => Some(self.pause.end(now, PAUSE_MIDWAY)),
            Input::AllStarted if self.short_pieces >= SEPARATE_PIECES => Some(now),
            Input::AllStarted => Some(self.pause.end(now, PAUSE)),
        };
        self.ends_at.is_some_and(|at| at <= now)
    }

    pub fn alarm(&self) -> Option<Time> {
        self.ends_at
    }
}
