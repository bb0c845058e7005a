//! `WAITAOF`, and `SESSION WAIT` with no token, on the ports where a connection is not a session.
//!
//! A client may send a wait on another connection than its writes, and nothing shows that it has. So
//! such a wait succeeds only on the durable ports, where every plain result, on any connection, was
//! committed before it was given. There it has nothing to wait for but the replies ahead of its own.

use super::conversation::Conversation;
use super::keyword::integer;
use super::port::Port;
use super::refusal::Refusal;
use super::turn::{Step, Turn};

impl Conversation {
    pub fn wait_without_token(&mut self, timeout_ms: &[u8]) -> Result<Step, Refusal> {
        self.check_wait(timeout_ms)?;
        self.reply().int(1);
        Ok(Step::Taken)
    }

    pub fn waitaof(
        &mut self,
        turn: &Turn,
        [local, replicas, timeout_ms]: [&[u8]; 3],
    ) -> Result<Step, Refusal> {
        if integer::<u64>(local)? > 1 {
            return Err(Refusal::other("numlocal must be 0 or 1"));
        }
        integer::<u64>(replicas)?;
        self.check_wait(timeout_ms)?;
        if let Some(outcome) = turn.without_view(Refusal::CannotKnow) {
            return outcome;
        }
        let copies = turn.view().settings.copies;
        self.reply().array(2).int(1).int(copies - 1);
        Ok(Step::Taken)
    }

    fn check_wait(&self, timeout_ms: &[u8]) -> Result<(), Refusal> {
        integer::<u64>(timeout_ms)?;
        if self.port != Port::Durable {
            Err(Refusal::WaitOnFastPort(self.ports))
        } else if self.has_written_with_token {
            Err(Refusal::WaitAfterToken)
        } else {
            Ok(())
        }
    }
}
