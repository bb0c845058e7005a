//! When each command of a connection must be answered.
//!
//! A stock client that hears nothing for its own timeout sends its whole pipeline again, even the
//! writes that ran. So there is one rule:
//!
//! > A command is *due* one timeout after it arrived. Each of its steps ends then, or a quarter of a
//! > timeout after that step began if that is later, but never past the connection's *last moment*.
//!
//! [`Conversation::step_end`] applies it. A command that is asked to wait, such as `SESSION WAIT`,
//! sets its own limit, and takes the lesser of that and [`Conversation::last_moment`].
//! A write's first step begins with its wait for a hang-up, if there has been a [gap](crate::gaps).
//! A command that waits for data is held to the rule in each of its [looks](super::blocking).
//!
//! One note is kept for each millisecond in which input arrived, and none for each command.
//!
//! The rule has two exceptions. An overdue command gets no quarter if its shard has just let
//! another of the connection's commands time out. And one that the gateway itself held back, behind
//! large writes or large or unread replies, has its whole time again from when the reply before it could be read.
//!
//! go-redis repeats a pipeline in more cases than other clients. So a connection that names it gets
//! `TRYAGAIN:` with a colon, and has one and a half timeouts for all the replies of a pipeline that writes.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::Time;

use super::conversation::Conversation;
use super::turn::Turn;

const GRAIN_NS: u64 = 1_000_000;
/// What an empty queue of notes keeps allocated.
const KEPT_NOTES: usize = 16;

/// A command that has waited for those ahead of it is still given a quarter of the timeout, or a
/// long pipeline would fail with no fault at all.
#[inline]
pub fn with_grace(due: Time, now: Time, op_timeout: Duration) -> Time {
    due.max(now + op_timeout / 4)
}

impl Conversation {
    /// When a step that starts now must end, if its command is `due` then.
    #[inline]
    pub fn step_end(&self, turn: &Turn, due: Time, is_first: bool) -> Time {
        with_grace(due, turn.now.time, turn.config.op_timeout).min(self.last_moment(turn, is_first))
    }

    /// When whatever the connection waits for must end, so that a withheld reply can leave, or so
    /// that its client does not send a write again. With neither at stake, that is never.
    /// `is_first` says that no other token's reply is owed before this command's.
    #[inline]
    pub fn last_moment(&self, turn: &Turn, is_first: bool) -> Time {
        let limits = [self.withheld.latest(turn), self.resend_limit(turn, is_first)];
        limits.into_iter().flatten().min().unwrap_or(Time(u64::MAX))
    }
}

#[derive(Default)]
pub struct Deadlines {
    /// Each is a position in the stream of input, and when all that comes before it is due.
    notes: VecDeque<(u64, Time)>,
    /// The position of the next command.
    taken: u64,
}

impl Deadlines {
    /// The input now holds `unread` bytes. Any that are new arrived at `now`.
    #[inline]
    pub fn note(&mut self, unread: usize, now: Time, op_timeout: Duration) {
        let end = self.taken + unread as u64;
        if self.notes.back().map_or(self.taken, |&(noted, _)| noted) >= end {
            return;
        }
        let due = Time((now + op_timeout).0.next_multiple_of(GRAIN_NS));
        match self.notes.back_mut() {
            Some(last) if last.1 == due => last.0 = end,
            _ => self.notes.push_back((end, due)),
        }
        while self.notes.get(1).is_some_and(|&(_, second)| second <= now) {
            self.notes.pop_front();
        }
    }

    /// When the next command is due, if any of it has arrived.
    #[inline]
    pub fn next(&self) -> Option<Time> {
        self.notes.front().map(|&(_, due)| due)
    }

    #[inline]
    pub fn take(&mut self, bytes: usize) {
        self.taken += bytes as u64;
        while self.notes.front().is_some_and(|&(end, _)| end <= self.taken) {
            self.notes.pop_front();
        }
    }

    /// The client itself has held things up, so the input counts as arriving at the next note.
    #[inline]
    pub fn restart(&mut self) {
        self.notes.clear();
        self.notes.shrink_to(KEPT_NOTES);
    }

    /// The same for all but the first `bytes` of the input.
    pub fn restart_past(&mut self, bytes: usize) {
        let end = self.taken + bytes as u64;
        let last = self.notes.partition_point(|&(noted, _)| noted < end);
        self.notes.truncate(last + 1);
        if let Some((noted, _)) = self.notes.get_mut(last) {
            *noted = end;
        }
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.notes.capacity() * size_of::<(u64, Time)>()
    }
}
