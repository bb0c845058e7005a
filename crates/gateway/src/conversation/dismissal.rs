//! Ending a halt before `SESSION BEGIN`.
//!
//! A connection that may not write has no credit to hold back, so it just gets a new session.
//!
//! On any other, the gateway cannot tell a new command from the late end of the pipeline that failed, so it
//! may run neither. If it closed the connection, redis-py would send that whole pipeline again. But a
//! library that reads invalid RESP fails what it has sent, repeats nothing, and hangs up by itself.

use tidemark_command::Database;
use tidemark_dpr::Session;

use super::{Conversation, Life};
use crate::client::Input;
use crate::command::{Port, Verb};
use crate::thread::Turn;

/// A pool that finds this drops the connection unseen.
const SPARE_ERROR: &[u8] =
    b"-HALTED not executed, because an earlier command failed; reconnect\r\n";
/// Any other reader comes to this, which begins with no type of RESP's. It may be raised for a whole pipeline.
const INVALID_LINE: &[u8] =
    b"HALTED by an earlier failure; if this was a pipeline, its start may have run\r\n";

/// What a library sets up on each of its connections. It forgets what its program then changes by hand.
#[derive(Default)]
pub struct Handshake {
    has_selected: bool,
    /// Its database and user, once it is over.
    outcome: Option<(Database, Box<str>)>,
}

impl Handshake {
    #[inline]
    pub fn is_over(&self) -> bool {
        self.outcome.is_some()
    }
}

impl Conversation {
    /// Call it before each command, until the handshake is over.
    #[cold]
    pub(super) fn follow_handshake(&mut self, verb: Verb) {
        let belongs = match verb {
            Verb::Hello | Verb::Client | Verb::Ping => true,
            // A library logs in before it gives its name.
            Verb::Auth => !self.client.has_opened() || self.identity.is_stranger(),
            Verb::Select => !std::mem::replace(&mut self.handshake.has_selected, true),
            _ => false,
        };
        if !belongs {
            self.handshake.outcome = Some((self.database, self.user_name().into()));
        }
    }

    #[inline]
    pub fn is_halted(&self) -> bool {
        self.port == Port::Session && self.halt.is_some()
    }

    /// Call it after each turn of a halted connection.
    #[cold]
    pub fn end_halt_if_safe(&mut self, turn: &mut Turn, input: Input) {
        let is_ending = !self.takes_input() || self.stopping.is_some();
        let is_all_answered =
            input == Input::AllStarted && self.is_idle() && self.blocked.is_none();
        if is_ending || !is_all_answered || !self.client.may_resend() {
            return;
        }
        // It has written only if it gave its name late.
        if self.lacks_session() && !self.client.has_written_without_token() {
            (self.session, self.halt) = (Some(turn.core.new_session()), None);
        } else if self.client.library().leaves_on_invalid_reply && !self.needs_this_connection() {
            self.queue.out_of_turn().extend_from_slice(SPARE_ERROR);
            self.life = Life::Warned;
            // It may be waiting for the replies to an end that is late, and would then repeat these.
            if self.client.pipeline_writes() > 1 {
                self.dismiss();
            }
        }
    }

    /// Takes input that will not run. A subscriber would read the invalid line again and again, and has
    /// nothing to repeat if its connection closes.
    #[cold]
    pub fn note_discarded(&mut self, input: &[u8]) {
        let mut words = input.split(u8::is_ascii_whitespace);
        let verb =
            words.find(|it| it.first().is_some_and(u8::is_ascii_alphabetic)).map(Verb::named);
        match self.life {
            Life::Warned if matches!(verb, Some(Verb::Subscribe(_))) => self.end_if(true),
            Life::Warned => self.dismiss(),
            _ => {}
        }
    }

    fn dismiss(&mut self) {
        self.queue.out_of_turn().extend_from_slice(INVALID_LINE);
        self.life = Life::Dismissed;
    }

    /// Whether its next commands would mean something else on a new one.
    fn needs_this_connection(&self) -> bool {
        let committed = self.session.as_ref().map_or(0, Session::committed);
        let is_changed_by_hand =
            (self.handshake.outcome.as_ref()).is_some_and(|(database, user)| {
                (*database, &**user) != (self.database, self.user_name())
            });
        // These libraries raise the error of a `WATCH`, and then never send `UNWATCH`. After the
        // error of an `EXEC` they do send it, and would raise its error in place of that one.
        self.watched.as_ref().is_some_and(|it| it.is_confirmed(committed))
            || self.is_at_watched_exec
            || self.refused_setups.has_any_but_watch()
            || is_changed_by_hand
    }
}
