//! Ending a connection [safely](crate::client::Stopping), because its gateway stops or has been drained.

use tidemark_dpr::Time;

use super::Conversation;
use crate::client::{ANSWER_TIMEOUT, HELD_BYTES, Input, Repeats, Stopping, TimeoutPolicy};
use crate::command::Setup;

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
        if self.client.has_written_without_token()
            || self.transaction.is_some()
            || self.rests_on_watch()
        {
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
        self.end_if(is_let_go);
        !is_let_go
    }

    #[cold]
    pub fn end_stopping_turn(&mut self, now: Time, input: Input) {
        let repeats = self.repeats();
        let (is_over, may_go_on) =
            (self.is_over(), self.client.may_resend() && self.client.may_go_on(now));
        let is_watching = self.rests_on_watch();
        let ended = self.stopping.take_if(|it| match () {
            () if is_over => true,
            () if is_watching && it.awaits_watch(now) => false,
            () => it.end_turn(now, input, may_go_on, repeats),
        });
        self.end_if(ended.is_some());
    }

    /// Whether its next transaction would run unguarded on another connection. A watch that has a
    /// [record](super::cluster::recorded_watches) guards it there too.
    fn rests_on_watch(&self) -> bool {
        let is_recorded = self.cluster_client.as_ref().is_some_and(|it| it.watches.has_records());
        (self.open_watch().is_some() && !is_recorded) || self.refused_setups.has(Setup::Watch)
    }

    /// How much of the end of the output waits for the client to pause.
    #[inline]
    pub fn held_back_bytes(&self) -> usize {
        let is_stopping = self.stopping.as_ref().is_some_and(|it| it.holds_replies());
        let is_between_transactions = || self.transaction.is_none() && !self.rests_on_watch();
        if is_stopping && is_between_transactions() && self.is_idle() { HELD_BYTES } else { 0 }
    }

    /// In a stop: whether commands are running, or more are expected at any moment.
    pub fn is_at_work(&self) -> bool {
        self.is_running() || self.stopping.as_ref().is_some_and(|it| !it.has_paused())
    }

    fn repeats(&self) -> Repeats {
        // On another connection, the next commands would run without these.
        let is_guarded =
            self.transaction.is_some() || self.watched.is_some() || !self.refused_setups.is_empty();
        let was_untimed = self.stopping.as_ref().is_some_and(|it| it.was_untimed);
        if (self.client.library().keeps_replies || was_untimed) && !is_guarded {
            Repeats::Unanswered
        } else if self.client.library().times_whole_write {
            Repeats::Pipeline
        } else {
            Repeats::Unknown
        }
    }

    /// Its library would [scatter](super::cluster::random_picks) a batch once this connection had ended.
    /// It ends that itself when it has listed the slots.
    pub fn outlasts_drain(&self) -> bool {
        self.client.library().scatters_batches
            && self.watched.is_none()
            && self.transaction.is_none()
    }

    /// A drained worker stops a connection only between transactions. A client would otherwise send
    /// its `EXEC` on another, which watches nothing.
    #[cold]
    pub fn retire(&mut self, now: Time) {
        if self.watched.is_some() || self.transaction.is_some() {
            (self.stopping, self.stop_cutoff) = (None, None);
        } else if self.client.has_spoken()
            && !self.outlasts_drain()
            && !(self.is_stopping() || self.is_over() || self.queue.is_probing_oldest())
        {
            self.stop(now);
        }
    }
}
