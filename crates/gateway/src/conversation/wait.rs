//! `WAITAOF`, and `SESSION WAIT` with no token, on the ports where a connection is not a session.
//!
//! A client may send a wait on another connection than its writes, and nothing shows that it has. So
//! such a wait succeeds only on the durable ports, where every plain result, on any connection, was
//! committed before it was given. There it has nothing to wait for but the replies ahead of its own.

use super::Conversation;
use super::dispatch::Step;
use crate::command::{Port, Refusal, Start, integer};
use crate::thread::Turn;

impl Conversation {
    pub fn wait_without_token(&mut self, timeout_ms: &[u8]) -> Start<Step> {
        self.check_wait(timeout_ms)?;
        self.reply().int(1);
        Ok(Step::Taken)
    }

    pub fn waitaof(
        &mut self,
        turn: &Turn,
        [local, replicas, timeout_ms]: [&[u8]; 3],
    ) -> Start<Step> {
        if integer::<u64>(local)? > 1 {
            return Err(Refusal::other("numlocal must be 0 or 1").into());
        }
        integer::<u64>(replicas)?;
        self.check_wait(timeout_ms)?;
        turn.need_view(|| Refusal::CannotKnow)?;
        let copies = turn.view().settings.copies;
        self.reply().array(2).int(1).int(copies - 1);
        Ok(Step::Taken)
    }

    fn check_wait(&self, timeout_ms: &[u8]) -> Result<(), Refusal> {
        integer::<u64>(timeout_ms)?;
        if self.port != Port::Durable {
            Err(Refusal::WaitOnFastPort(self.ports))
        } else if self.client.has_written_with_token() {
            Err(Refusal::WaitAfterToken)
        } else {
            Ok(())
        }
    }
}
