//! Commands that may wait for data. The client does the waiting, so they take the usual paths.
//!
//! One starts only when its connection has nothing else unanswered, and nothing starts behind it.

use tidemark_client_core::Blocking;
use tidemark_command::{Database, Timeout};
use tidemark_proto::WaiterId;

use super::conversation::Conversation;
use super::refusal::Refusal;
use super::request::encode;
use super::turn::Turn;

impl Conversation {
    /// Returns whether the command may start now. If it is one that may block, the next request is
    /// submitted as a blocking one.
    #[cold]
    pub fn prepare_to_block(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<bool, Refusal> {
        turn.scratch.clear();
        let until = match encode(turn.scratch, Database::SHARDED, args)?.timeout() {
            None => return Ok(true),
            Some(_) if !self.is_idle() => return Ok(false),
            Some(Timeout::After(limit)) => Some(turn.now.time + limit),
            Some(Timeout::Never) => None,
        };
        *turn.waiters += 1;
        let (waiter, attempt_timeout) = (WaiterId(*turn.waiters), turn.config.op_timeout);
        self.blocking = Some(Blocking { waiter, until, attempt_timeout });
        turn.blocking = self.blocking;
        self.listing.note_waiter(Some(waiter));
        Ok(true)
    }

    /// Returns whether a blocking command is still unanswered. One that was refused is not.
    #[inline]
    pub fn is_blocked(&mut self, turn: &mut Turn) -> bool {
        if self.blocking.is_some() && self.is_idle() {
            self.stop_blocking(turn);
        }
        self.blocking.is_some()
    }

    #[cold]
    pub fn stop_blocking(&mut self, turn: &mut Turn) {
        (self.blocking, turn.blocking) = (None, None);
        self.listing.note_waiter(None);
    }
}
