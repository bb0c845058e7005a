//! Ending a connection [safely](crate::client::Stopping), because its gateway stops or has been drained.

use tidemark_dpr::Time;

use super::Conversation;
use crate::client::{ANSWER_TIMEOUT, HELD_BYTES, Input, Repeats, Stopping, TimeoutPolicy};
use crate::command::Port;

impl Conversation {
    pub fn stop(&mut self, now: Time) {
        let was_untimed = self.client.is_untimed();
        self.client.set_timeout_policy(if was_untimed {
            TimeoutPolicy::Ending
        } else {
            TimeoutPolicy::Timed
        });
        if let Some(client) = &mut self.cluster_client {
            client.watches.outlast_connection = true;
        }
        if self.client.has_written_without_token() || self.transaction.is_some() {
            self.stopping = Some(Box::new(Stopping::new(now, was_untimed)));
            if !was_untimed {
                self.stop_cutoff = Some(now + ANSWER_TIMEOUT);
            }
        } else {
            self.end_if(true);
        }
    }

    #[inline]
    pub fn is_stopping(&self) -> bool {
        self.stopping.is_some()
    }

    /// Returns whether the commands in the input must be shed.
    #[cold]
    pub fn begin_stopping_turn(&mut self, now: Time, input: Input) -> bool {
        let Some(stopping) = &mut self.stopping else { return false };
        stopping.begin_turn(now, input);
        if !stopping.refuses_commands(now) {
            return false;
        }
        let is_let_go = stopping.was_untimed && self.repeats() == Repeats::Unanswered;
        // Nothing starts while the session has a request in flight, which may yet halt it.
        self.end_if(is_let_go && !self.is_session_busy());
        !is_let_go
    }

    #[cold]
    pub fn end_stopping_turn(&mut self, now: Time, input: Input) {
        // A reply that is still owed may halt the session, and a new session would know nothing of that.
        let may_halt = self.port == Port::Session && !self.is_idle();
        let repeats = match self.repeats() {
            Repeats::Unanswered if may_halt => Repeats::Unknown,
            repeats => repeats,
        };
        let (is_over, may_go_on) =
            (self.is_over(), self.client.may_resend() && self.client.may_go_on(now));
        let ended =
            self.stopping.take_if(|it| is_over || it.end_turn(now, input, may_go_on, repeats));
        self.end_if(ended.is_some());
    }

    /// How much of the end of the output waits for the client to pause.
    #[inline]
    pub fn held_back_bytes(&self) -> usize {
        let is_stopping = self.stopping.as_ref().is_some_and(|it| it.holds_replies());
        if is_stopping && self.transaction.is_none() && self.is_idle() { HELD_BYTES } else { 0 }
    }

    /// In a stop: whether commands are running, or more are expected at any moment.
    pub fn is_at_work(&self) -> bool {
        self.is_running() || self.stopping.as_ref().is_some_and(|it| !it.has_paused())
    }

    fn repeats(&self) -> Repeats {
        // On another connection, the next commands would run without these.
        let is_guarded = self.transaction.is_some()
            || self.watched.is_some()
            || self.halt.is_some()
            || !self.refused_setups.is_empty();
        let was_untimed = self.stopping.as_ref().is_some_and(|it| it.was_untimed);
        if (self.client.library().keeps_replies || was_untimed) && !is_guarded {
            Repeats::Unanswered
        } else if self.client.library().times_whole_write {
            Repeats::Pipeline
        } else {
            Repeats::Unknown
        }
    }

    /// A drained worker stops a connection only between transactions. A client would otherwise send
    /// its `EXEC` on another, which watches nothing.
    #[cold]
    pub fn retire(&mut self, now: Time) {
        if self.watched.is_some() || self.transaction.is_some() {
            (self.stopping, self.stop_cutoff) = (None, None);
        } else if self.client.has_spoken()
            && !(self.is_stopping() || self.is_over() || self.queue.is_probing_oldest())
        {
            self.stop(now);
        }
    }
}
