//! Ending a halt before `SESSION BEGIN`, by making the client's library take a new connection.
//!
//! The gateway cannot tell a new command from the late end of the pipeline that failed, so it may
//! run neither. If it closed the connection, redis-py would send that whole pipeline again. But a
//! library that reads invalid RESP fails what it has sent, repeats nothing, and hangs up by itself.

use tidemark_dpr::{Session, Time};

use super::{Conversation, Life};
use crate::client::{Dismissal, Input};
use crate::command::Port;

/// A pool that finds the spare error drops the connection unseen. Any other reader comes to the
/// second line, which begins with no type of RESP's. That one may be raised for a whole pipeline.
const INVALID_REPLY: &[u8] =
    b"-HALTED not executed, because an earlier command failed; reconnect\r\n\
      HALTED by an earlier failure; if this was a pipeline, its start may have run\r\n";

impl Conversation {
    #[inline]
    pub fn is_halted(&self) -> bool {
        self.port == Port::Session && self.halt.is_some()
    }

    /// Call it after each turn of a halted connection.
    #[cold]
    pub fn dismiss_if_safe(&mut self, now: Time, input: Input) {
        match self.client.library().dismissal.filter(|&way| self.may_dismiss(way, now, input)) {
            None => {}
            Some(Dismissal::Disconnect) => self.end_if(true),
            Some(Dismissal::InvalidReply) => {
                self.queue.out_of_turn().extend_from_slice(INVALID_REPLY);
                self.life = Life::Dismissed;
            }
        }
    }

    fn may_dismiss(&self, way: Dismissal, now: Time, input: Input) -> bool {
        let is_ending = !self.takes_input() || self.stopping.is_some();
        let is_all_answered =
            input == Input::AllStarted && self.is_idle() && self.blocked.is_none();
        // On another connection, the next commands would run without these.
        let is_guarded = match way {
            // These libraries raise the error of a `WATCH`, and then never send `UNWATCH`. After the
            // error of an `EXEC` they do send it, and would raise its error in place of that one.
            Dismissal::InvalidReply => {
                let committed = self.session.as_ref().map_or(0, Session::committed);
                self.watched.as_ref().is_some_and(|it| it.is_confirmed(committed))
                    || self.is_at_watched_exec
                    || self.refused_setups.has_any_but_watch()
            }
            Dismissal::Disconnect => self.watched.is_some() || !self.refused_setups.is_empty(),
        };
        // A library that resends has written only if it gave its name late. node-redis holds back
        // the end of a long pipeline, and would send that on its next connection.
        let may_send_rest = match self.client.library().resends_unanswered {
            true => self.client.has_written_without_token(),
            false => way == Dismissal::Disconnect && self.client.may_go_on(now),
        };
        self.client.may_resend() && is_all_answered && !(is_ending || is_guarded || may_send_rest)
    }
}
