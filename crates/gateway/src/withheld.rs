//! Replies that wait for their commit, on the session port.
//!
//! A session ends with its connection, and most libraries replace a broken connection without a
//! word. The application would then credit on a new session what it debited on one that was rolled
//! back. So a connection is given a reply only once that is committed, until it sends `SESSION BEGIN`
//! to say that it will notice its own end.
//!
//! It is a session in every other way. Its commands go on running while their replies wait, so a
//! pipeline shares its commits, and what survives is a prefix. It never loses an answered operation,
//! so it is never told of a rollback. Commands whose commit does not come get `INDOUBT`, and halt it.

use std::collections::VecDeque;

use tidemark_client_core::{Answer, Failure};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Session, Time};

use super::conversation::{Conversation, Pending};
use super::deadlines::with_grace;
use super::limits::KEPT_DEPTH;
use super::refusal::{Halt, Refusal};
use super::resp::Writer;
use super::turn::Turn;

#[derive(Default)]
pub struct Withheld {
    /// Oldest first. The first is always for data commands.
    entries: VecDeque<Entry>,
    bytes: usize,
}

struct Entry {
    replies: Vec<u8>,
    /// How many data commands they answer. The gateway's own replies only keep their place in line.
    commands: u32,
    /// They may be sent once this many of the session's operations are committed.
    operations: u64,
    due: Time,
}

impl Withheld {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// When any request in flight must have ended, so that the oldest reply can leave. Later commands and
    /// the wait for its commit share one quarter of the timeout past when it is due.
    #[inline]
    pub fn latest(&self, turn: &Turn) -> Option<Time> {
        self.entries.front().map(|oldest| with_grace(Time(0), oldest.due, turn.config.op_timeout))
    }

    /// Takes the replies that [`Conversation::withhold`] announced, or else one of the gateway's own.
    pub fn push(&mut self, replies: Vec<u8>) {
        self.bytes += replies.capacity();
        match self.entries.back_mut() {
            Some(announced) if announced.replies.is_empty() => announced.replies = replies,
            _ => {
                self.entries.push_back(Entry { replies, commands: 0, operations: 0, due: Time(0) })
            }
        }
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>() + self.bytes
    }

    fn pop_if(&mut self, is_ready: impl Fn(&Entry) -> bool) -> Option<Entry> {
        self.entries.front().filter(|entry| is_ready(entry))?;
        let entry = self.entries.pop_front()?;
        self.bytes -= entry.replies.capacity();
        if self.entries.is_empty() {
            self.entries.shrink_to(KEPT_DEPTH);
        }
        Some(entry)
    }
}

impl Conversation {
    /// Call it before writing the replies, or the errors, to this many data commands.
    #[inline]
    pub fn withhold(&mut self, turn: &Turn, commands: u32, due: Time) {
        if self.may_resend && !planted("answer from memory before SESSION BEGIN") {
            let operations = self.session.as_ref().expect("its request has come back").issued();
            let due = with_grace(due, turn.now.time, turn.config.op_timeout);
            self.withheld.entries.push_back(Entry {
                replies: Vec::new(),
                commands,
                operations,
                due,
            });
        }
    }

    /// Whether the current command could keep the oldest reply from leaving for well past its time, as
    /// none leaves while a request is in flight.
    #[inline]
    pub fn would_delay_withheld(&self, turn: &Turn) -> bool {
        let latest = self.withheld.latest(turn);
        latest.is_some_and(|latest| turn.deadline > latest.min(self.silence_limit(turn)))
    }

    /// Whether the withheld replies must be settled before another command starts.
    #[inline]
    pub fn must_await_commit(&self, turn: &Turn) -> bool {
        let Withheld { entries, bytes } = &self.withheld;
        entries.front().is_some_and(|oldest| {
            let is_full = entries.len() >= turn.room.commands || *bytes >= turn.room.bytes;
            is_full || oldest.due <= turn.now.time || self.halt.is_some()
        })
    }

    /// Sends the replies that are now committed, and returns whether there were any.
    #[inline]
    pub fn release_committed(&mut self, turn: &Turn) -> bool {
        let waiting = self.withheld.entries.len();
        let Some(session) = self.session.as_mut().filter(|_| waiting > 0) else { return false };
        session.catch_up(&turn.view().frontier);
        let committed = session.committed();
        while let Some(entry) = self.withheld.pop_if(|entry| entry.operations <= committed) {
            self.output.tail().extend_from_slice(&entry.replies);
        }
        self.withheld.entries.len() < waiting
    }

    /// Call it when no further command can start.
    #[inline]
    pub fn await_commit(&mut self, turn: &mut Turn) {
        let Some(oldest) = self.withheld.entries.front() else { return };
        let Some(session) = self.session.take() else { return };
        let until = self.step_end(turn, oldest.due, true);
        let tag = self.suspend(turn, &session, Pending::Commit);
        turn.core.wait_committed(turn.now, session, Some(until), tag);
    }

    /// A wait that failed after some were committed is tried again for the rest, which have their
    /// own time.
    pub fn finish_commit(
        &mut self,
        turn: &Turn,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        self.session = Some(session);
        if !self.release_committed(turn) && result.is_err() {
            self.doubt_withheld(turn);
        }
    }

    /// The session forgets the operations that were never answered, or it could be told that it
    /// has lost them. It is halted, so their numbers are not used again.
    #[cold]
    fn doubt_withheld(&mut self, turn: &Turn) {
        while let Some(Entry { replies, commands, .. }) = self.withheld.pop_if(|_| true) {
            if commands == 0 {
                self.output.tail().extend_from_slice(&replies);
            }
            for _ in 0..commands {
                Writer::new(self.output.tail(), self.protocol).error(Refusal::InDoubt);
            }
        }
        let old = self.take_session();
        let (id, worldline, now) = (old.id(), old.worldline(), turn.now.time);
        self.session = Some(Session::restore(id, worldline, old.committed(), [], now));
        self.halt = Some(Halt::after(&Refusal::InDoubt, self.ports));
    }
}
