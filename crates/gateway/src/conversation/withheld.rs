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

use tidemark_client_core::{Answer, Failure};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Session, Time};

use super::Conversation;
use super::pending::Pending;
use crate::command::{Halt, Refusal};
use crate::queue::Withheld;
use crate::thread::{Turn, with_grace};

impl Conversation {
    /// Call it before writing the replies, or the errors, to this many data commands.
    #[inline]
    pub fn withhold(&mut self, turn: &Turn, commands: u32, due: Time) {
        if self.client.may_resend() && !planted("answer from memory before SESSION BEGIN") {
            let operations = self.session.as_ref().expect("its request has come back").issued();
            self.queue.withhold(Withheld { commands, operations, due: turn.with_grace(due) });
        }
    }

    /// When any request in flight must have ended, so that the oldest reply can leave. Later commands and
    /// the wait for its commit share one quarter of the timeout past when it is due.
    #[inline]
    pub fn withheld_limit(&self, turn: &Turn) -> Option<Time> {
        self.queue.withheld().map(|oldest| with_grace(Time(0), oldest.due, turn.config.op_timeout))
    }

    /// Whether the current command could keep the oldest reply from leaving for well past its time, as
    /// none leaves while a request is in flight.
    #[inline]
    pub fn would_delay_withheld(&self, turn: &Turn) -> bool {
        self.withheld_limit(turn)
            .is_some_and(|latest| turn.deadline > latest.min(self.silence_limit(turn)))
    }

    /// Whether the withheld replies must be settled before another command starts.
    #[inline]
    pub fn must_await_commit(&self, turn: &Turn) -> bool {
        self.queue
            .withheld()
            .is_some_and(|oldest| oldest.due <= turn.now.time || self.halt.is_some())
    }

    /// Sends the replies that are now committed, and returns whether there were any.
    #[inline]
    pub fn release_committed(&mut self, turn: &mut Turn) -> bool {
        let Some(session) = self.queue.withheld().and(self.session.as_mut()) else { return false };
        session.catch_up(&turn.view().frontier);
        self.queue.release_committed(turn, session.committed())
    }

    /// Call it when no further command can start.
    #[inline]
    pub fn await_commit(&mut self, turn: &mut Turn) {
        let Some(oldest) = self.queue.withheld() else { return };
        let Some(session) = self.session.take() else { return };
        let until = self.step_end(turn, oldest.due, true);
        let tag = self.suspend(turn, &session, Pending::Commit);
        turn.core.wait_committed(turn.now, session, Some(until), tag);
    }

    /// A wait that failed after some were committed is tried again for the rest, which have their own time.
    /// If none were, the session forgets the operations that were never answered, or it could be told that
    /// it has lost them. It is halted, so their numbers are not used again.
    pub fn finish_commit(
        &mut self,
        turn: &mut Turn,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        self.session = Some(session);
        if !self.release_committed(turn) && result.is_err() {
            self.queue.doubt_withheld(turn, self.protocol);
            let old = self.take_session();
            let (id, worldline, now) = (old.id(), old.worldline(), turn.now.time);
            self.session = Some(Session::restore(id, worldline, old.committed(), [], now));
            self.halt = Some(Halt::after(&Refusal::InDoubt, self.ports));
        }
    }
}
