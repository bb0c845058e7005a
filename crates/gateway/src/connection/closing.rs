//! Ending a connection [safely](crate::stopping), because its gateway stops or has been drained.

use tidemark_client_core::{CLIENTS_SHARD, Core};
use tidemark_dpr::Time;

use super::Connection;
use crate::conversation::Conversation;
use crate::pause::Input;
use crate::stopping::{ANSWER_TIMEOUT, Repeats, Stopping};
use crate::{Port, Shared, Tag};

impl Connection {
    pub fn stop(&mut self, now: Time) {
        let conversation = &mut self.conversation;
        let was_patient = conversation.is_patient();
        conversation.patience.note_stop();
        if let Some(client) = &mut conversation.cluster_client {
            client.watches.outlast_connection = true;
        }
        if conversation.has_written_without_token || conversation.transaction.is_some() {
            conversation.stopping = Some(Box::new(Stopping::new(now, was_patient)));
            if !was_patient {
                conversation.stop_cutoff = now + ANSWER_TIMEOUT;
            }
        } else {
            conversation.is_over = true;
        }
    }

    #[cold]
    pub(super) fn begin_stopping_turn(&mut self, now: Time) {
        let input = self.input_state();
        let Some(stopping) = &mut self.conversation.stopping else { return };
        stopping.begin_turn(now, input);
        if !stopping.refuses_commands(now) {
            return;
        }
        if stopping.was_patient && self.repeats() == Repeats::Unanswered {
            // Nothing starts while the session has a request in flight, which may yet halt it.
            self.conversation.is_over |= self.conversation.session.is_some();
        } else {
            self.shed_all();
        }
    }

    #[cold]
    pub(super) fn end_stopping_turn(&mut self, now: Time) {
        let input = self.input_state();
        // A reply that is still owed may halt the session, and a new session would know nothing of that.
        let may_halt = self.conversation.port == Port::Session && !self.conversation.is_idle();
        let repeats = match self.repeats() {
            Repeats::Unanswered if may_halt => Repeats::Unknown,
            repeats => repeats,
        };
        let may_go_on = self.conversation.may_resend && self.pieces.may_go_on(now);
        let Conversation { stopping, is_over, .. } = &mut self.conversation;
        *is_over = stopping
            .take_if(|it| *is_over || it.end_turn(now, input, may_go_on, repeats))
            .is_some();
    }

    /// In a stop: whether commands are running, or more are expected at any moment.
    pub fn is_at_work(&self) -> bool {
        let Conversation { stopping, blocked, leftovers, .. } = &self.conversation;
        let is_running = !self.conversation.is_idle() || blocked.is_some() || !leftovers.is_empty();
        is_running || stopping.as_ref().is_some_and(|it| !it.has_paused())
    }

    fn repeats(&self) -> Repeats {
        let Conversation { library, stopping, transaction, watched, refused_setups, halt, .. } =
            &self.conversation;
        // On another connection, the next commands would run without these.
        let is_guarded = transaction.is_some()
            || watched.is_some()
            || halt.is_some()
            || !refused_setups.is_empty();
        let was_patient = stopping.as_ref().is_some_and(|it| it.was_patient);
        if (library.keeps_replies || was_patient) && !is_guarded {
            Repeats::Unanswered
        } else if library.times_whole_write {
            Repeats::Pipeline
        } else {
            Repeats::Unknown
        }
    }

    pub(super) fn input_state(&self) -> Input {
        let is_in_command = !self.input.bytes().is_empty() || self.parser.is_skipping();
        if !self.is_starved {
            Input::Waiting
        } else if is_in_command || self.conversation.transaction.is_some() {
            Input::Midway
        } else {
            Input::AllStarted
        }
    }

    /// A drained worker stops a connection only between transactions. A client would otherwise send
    /// its `EXEC` on another, which watches nothing.
    #[cold]
    pub(super) fn retire(&mut self, now: Time) {
        let conversation = &mut self.conversation;
        if conversation.watched.is_some() || conversation.transaction.is_some() {
            (conversation.stopping, conversation.stop_cutoff) = (None, Time(u64::MAX));
        } else if self.has_spoken
            && conversation.stopping.is_none()
            && !conversation.is_over
            && !conversation.plain.is_probing_senior()
        {
            self.stop(now);
        }
    }

    /// Takes back what others have been told of it.
    pub fn unlist(&self, core: &mut Core<Tag>, shared: &Shared) {
        let Conversation { client_id, listing, .. } = &self.conversation;
        shared.clients.get().remove(client_id);
        listing.posting.into_iter().for_each(|id| core.retract(CLIENTS_SHARD, id));
    }

    pub fn closes_once_it_has_read(&self) -> bool {
        self.conversation.has_written_without_token && self.conversation.library.keeps_replies
    }

    /// One that has not is about to, and a drained worker lets it. Some clients never retry a handshake.
    pub fn has_spoken(&self) -> bool {
        self.has_spoken
    }
}
