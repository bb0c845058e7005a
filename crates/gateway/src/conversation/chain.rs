//! A chain that has no token. The cluster drives it, and the gateway only waits.
//!
//! `CHAIN` is one command, so no client can scatter its steps or send some of them again. `MULTI CHAIN`
//! needs `SESSION BEGIN`, by which a client says that it does neither.
//!
//! On the session port it is the next operation of the connection's session. On the other two it has
//! a session of its own. Either way it runs alone on its connection.
//!
//! `CHAIN ONCE` is safe to send again, so any library may use it. Before `SESSION BEGIN` it has a session
//! of its own on every port, waits for no other command, holds none up, and halts nothing.
//!
//! Its client may have sent it elsewhere without hanging up, and that attempt's outcome will expire. So it
//! is not begun once it may be half as old as its name's seconds. The other half is for its client's repeats.

use tidemark_client_core::{Answer, Failure, Mode};
use tidemark_dpr::{Session, ShardId};

use super::Conversation;
use super::dispatch::Step;
use super::pending::{Dispatch, Pending};
use crate::command::{Port, Refusal, Start, Transaction, Wait, read_whole};
use crate::thread::Turn;

impl Conversation {
    /// A command that must wait is offered again, so nothing of it is kept meanwhile.
    pub fn start_chain(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        self.transaction = Some(Box::new(read_whole(turn.now.time, self.database, args)?));
        let outcome = self.admit_transaction(turn).and_then(|()| self.exec_chain(turn));
        self.transaction = None;
        outcome
    }

    pub fn exec_chain(&mut self, turn: &mut Turn) -> Start<Step> {
        if self.client.may_resend() && self.transaction().is_some_and(Transaction::is_order) {
            return self.start_lone_chain(turn);
        }
        self.require_session_if(true)?;
        if self.port == Port::Session {
            self.hold_data(turn, true)?;
        } else {
            Wait::ForEarlier.when(!self.is_idle())?;
            self.allow_attempt(turn, true, true)?;
        }
        let chain = self.transaction.take().expect("the caller checked");
        let slot = chain.encode_chain(turn.scratch, self.database)?;
        self.client.note_write_if(true);
        if self.port != Port::Session && self.is_ruled_out(turn, &chain) {
            return Err(self.of_attempt(Refusal::NotRun, true).into());
        }
        let (session, bytes) = (self.take_session(), turn.scratch.len());
        let mode = if self.port == Port::Session { Mode::Native } else { Mode::Plain };
        let to = Dispatch {
            shard: turn.shard_of(slot),
            operations: 1,
            mode,
            deadline: turn.deadline,
            origin: turn.origin_of_chain(true),
        };
        let pending = Pending::Chain { shard: to.shard, bytes };
        self.submit(turn, session, to, pending);
        Ok(Step::Taken)
    }

    fn start_lone_chain(&mut self, turn: &mut Turn) -> Start<Step> {
        self.allow_attempt(turn, true, true)?;
        let chain = self.transaction.take().expect("the caller checked");
        let slot = chain.encode_chain(turn.scratch, self.database)?;
        let (shard, bytes) = (turn.shard_of(slot), turn.scratch.len());
        if self.queue.timeouts.rules_out(shard, turn.overdue_at())
            || self.is_ruled_out(turn, &chain)
        {
            return Err(Refusal::InDoubt.into());
        }
        let to = Dispatch {
            shard,
            operations: 1,
            mode: Mode::Plain,
            deadline: turn.deadline,
            origin: turn.origin_of_chain(true),
        };
        let session = turn.core.new_session();
        self.submit(turn, session, to, Pending::LoneChain { shard, bytes });
        Ok(Step::Taken)
    }

    fn is_ruled_out(&self, turn: &Turn, chain: &Transaction) -> bool {
        self.queue.timeouts.rules_out_any(turn, chain.slots().map(|slot| turn.shard_of(slot)))
    }

    /// Whatever became of this attempt, another may have run.
    pub fn finish_lone_chain(
        &mut self,
        turn: &Turn,
        shard: ShardId,
        result: Result<Answer, Failure>,
    ) {
        match result {
            Ok(answer) => self.relay(&answer.replies, 1),
            Err(failure @ (Failure::OutOfMemory | Failure::Invalid(_))) => {
                self.reply().error(Refusal::of_connection(failure));
            }
            Err(_) => {
                self.queue.timeouts.note(turn, Some(shard));
                self.reply().error(Refusal::InDoubt);
            }
        }
    }

    pub fn finish_chain(
        &mut self,
        turn: &mut Turn,
        shard: ShardId,
        session: Session,
        result: Result<Answer, Failure>,
    ) {
        let is_own = self.port == Port::Session;
        self.session = Some(if is_own { session } else { turn.core.new_session() });
        self.has_finished_chain = result.is_ok();
        let failure = match result {
            Ok(answer) => return self.relay(&answer.replies, 1),
            // It has run, and there was no room for its reply.
            Err(Failure::TooLong(_)) => Failure::InDoubt,
            Err(failure) => failure,
        };
        if matches!(failure, Failure::NotRun | Failure::InDoubt) {
            self.queue.timeouts.note(turn, Some(shard));
        }
        // Bad input halts nothing, just as when it is found while the chain is queued.
        if is_own && !matches!(failure, Failure::Invalid(_)) {
            self.withhold(turn, 1, turn.now.time);
            self.fail_data(failure, 1, true);
        } else {
            let refusal = self.of_attempt(Refusal::of_connection(failure), true);
            self.reply().error(refusal);
        }
    }
}
