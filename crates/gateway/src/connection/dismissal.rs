//! Ending a halt before `SESSION BEGIN`, by making the client's library take a new connection.
//!
//! The gateway cannot tell a new command from the late end of the pipeline that failed, so it may
//! run neither. If it closed the connection, redis-py would send that whole pipeline again. But a
//! library that reads invalid RESP fails what it has sent, repeats nothing, and hangs up by itself.

use tidemark_dpr::{Session, Time};

use super::Connection;
use crate::libraries::Dismissal;
use crate::pause::Input;

/// A pool that finds the spare error drops the connection unseen. Any other reader comes to the
/// second line, which begins with no type of RESP's. That one may be raised for a whole pipeline.
const INVALID_REPLY: &[u8] =
    b"-HALTED not executed, because an earlier command failed; reconnect\r\n\
      HALTED by an earlier failure; if this was a pipeline, its start may have run\r\n";

impl Connection {
    /// Call it after each turn of a halted connection.
    #[cold]
    pub(super) fn dismiss_if_safe(&mut self, now: Time) {
        match self.conversation.library.dismissal.filter(|&way| self.may_dismiss(way, now)) {
            None => {}
            Some(Dismissal::Disconnect) => self.conversation.is_over = true,
            Some(Dismissal::InvalidReply) => {
                self.conversation.output.tail().extend_from_slice(INVALID_REPLY);
                self.is_dismissed = true;
            }
        }
    }

    fn may_dismiss(&self, way: Dismissal, now: Time) -> bool {
        let conversation = &self.conversation;
        let is_ending =
            self.is_dismissed || conversation.is_over || conversation.stopping.is_some();
        let is_all_answered = self.input_state() == Input::AllStarted
            && conversation.is_idle()
            && conversation.blocked.is_none();
        // On another connection, the next commands would run without these.
        let is_guarded = match way {
            // These libraries raise the error of a `WATCH`, and then never send `UNWATCH`. After the
            // error of an `EXEC` they do send it, and would raise its error in place of that one.
            Dismissal::InvalidReply => {
                let committed = conversation.session.as_ref().map_or(0, Session::committed);
                conversation.watched.as_ref().is_some_and(|it| it.is_confirmed(committed))
                    || conversation.is_at_watched_exec
                    || conversation.refused_setups.has_any_but_watch()
            }
            Dismissal::Disconnect => {
                conversation.watched.is_some() || !conversation.refused_setups.is_empty()
            }
        };
        // A library that resends has written only if it gave its name late. node-redis holds back
        // the end of a long pipeline, and would send that on its next connection.
        let may_send_rest = match conversation.library.resends_unanswered {
            true => conversation.has_written_without_token,
            false => way == Dismissal::Disconnect && self.pieces.may_go_on(now),
        };
        conversation.may_resend && is_all_answered && !(is_ending || is_guarded || may_send_rest)
    }
}
