//! *Plain* commands: data commands on the fast and durable ports, which belong to no session.
//!
//! A connection's unanswered commands stand in one [`queue`], in the order that they came. Each
//! also joins the [lane](lanes) for its shard. A lane has one request in flight at a time, which
//! keeps a slot's commands in order, and lanes do not wait for each other. The [`pipeline`] answers
//! from the front of the queue: on the fast port when a reply has come, and on the durable port
//! when the cut covers it too. That is all the difference between them.
//!
//! A reply counts for nothing until the client is given it. If a rollback takes it before then, the
//! command goes back to its lane with all that followed it there, and they run again in order.
//!
//! A command for several shards is [`split`] into a part for each.

mod lanes;
mod pipeline;
mod queue;
mod split;

pub use lanes::{BatchId, session_after};
pub use pipeline::Pipeline;
pub use queue::EntryId;
use split::Split;
use tidemark_command::{Command, CrossSlot};

use super::cluster::{Applicant, slot_for_clients};
use super::conversation::Conversation;
use super::data::{encode, shard_for};
use super::refusal::Refusal;
use super::scripts::runs_scripts;
use super::sweep::Sweep;
use super::turn::{Step, Turn};

impl Conversation {
    #[inline]
    pub fn start_plain(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        self.apply_patience(turn);
        let mut scratch = std::mem::take(turn.scratch);
        scratch.clear();
        let outcome = self.start_plain_in(turn, &mut scratch, args);
        *turn.scratch = scratch;
        outcome
    }

    #[inline]
    fn start_plain_in(
        &mut self,
        turn: &mut Turn,
        scratch: &mut Vec<u8>,
        args: &[&[u8]],
    ) -> Result<Step, Refusal> {
        if let Some(outcome) = self.hold_plain(turn, false, Refusal::NotRun) {
            return outcome.map_err(|refusal| {
                let command = encode(scratch, self.database, args);
                self.of_attempt(refusal, command.is_ok_and(Command::is_write))
            });
        }
        let due = turn.deadline;
        let (overdue_at, must_write_wait) = (turn.overdue_at(), self.must_first_write_wait(turn));
        let mut command = encode(scratch, self.database, args)?;
        if runs_scripts(command) {
            command = self.annex(turn.sources, scratch)?;
        }
        let (is_write, route) = (command.is_write(), command.route());
        if self.cluster_client.is_some() {
            let slot = slot_for_clients(command, self.database, route?);
            if let Some(outcome) = self.admit(turn, Applicant { slot, has_token: false }) {
                return outcome;
            }
            if let Some(outcome) = self.correct_random_pick(turn, command, route?, args) {
                return outcome;
            }
            if let Some(outcome) = self.await_senior(turn, command) {
                return outcome;
            }
            if command.spec().name == "pubsub" && self.answer_pubsub_as_junior(turn, args)? {
                return Ok(Step::Taken);
            }
        }
        if is_write && let Some(outcome) = turn.hold(true, Refusal::NotRun) {
            return outcome.map_err(|refusal| self.of_attempt(refusal, true));
        }
        if is_write && must_write_wait {
            return Ok(Step::Later);
        }
        self.note_write_if(is_write);
        let view = turn.core.view().expect("it was not held");
        let split = match route.map(|route| shard_for(route, view)) {
            Ok(Some(shard)) if self.plain.timeouts.rules_out(shard, overdue_at) => {
                return Err(self.of_attempt(Refusal::NotRun, is_write));
            }
            Ok(Some(shard)) => {
                self.plain.push_command(shard, command, due, self.protocol);
                return Ok(Step::Taken);
            }
            Ok(None) if !self.plain.is_empty() => return Ok(Step::Later),
            Ok(None) => {
                let sweep = Sweep::plan(turn, command.as_bytes(), args)?;
                if let Some(reply) = sweep.reply_without_shards() {
                    self.relay(&reply, 1);
                    return Ok(Step::Taken);
                }
                Split::cluster_wide(sweep)?
            }
            Err(CrossSlot) => Split::by_key(command, view.settings.shards)?,
        };
        self.plain.push_split(split, is_write, due, self.protocol);
        Ok(Step::Taken)
    }

    /// A transaction is one plain command.
    pub fn exec_plain(&mut self, turn: &mut Turn) -> Result<Step, Refusal> {
        self.apply_patience(turn);
        let has_write = self.transaction.as_ref().is_some_and(|it| it.has_write);
        if let Some(outcome) = self.hold_plain(turn, true, Refusal::NotRun) {
            return outcome.map_err(|refusal| self.of_attempt(refusal, has_write));
        }
        if !self.settle_watches() {
            return Ok(Step::Later);
        }
        if has_write && self.must_first_write_wait(turn) {
            return Ok(Step::Later);
        }
        turn.scratch.clear();
        let mut transaction = self.transaction.take().expect("the caller checked");
        let slot = self.cluster_client.as_ref().and_then(|_| transaction.slots().next());
        transaction.watcher = slot.and_then(|slot| self.as_watcher(turn, slot));
        let mut command = transaction.encode(turn.scratch, self.database)?;
        if runs_scripts(command) {
            command = self.annex(turn.sources, turn.scratch)?;
        }
        let view = turn.core.view().expect("it was not held");
        let shard = shard_for(command.route()?, view).expect("checked as each was queued");
        self.note_write_if(command.is_write());
        self.plain.push_command(shard, command, turn.deadline, self.protocol);
        self.end_watch_round();
        Ok(Step::Taken)
    }

    /// What becomes of a command that may not join the pipeline now. It never overtakes a token's.
    #[inline]
    fn hold_plain(
        &self,
        turn: &Turn,
        may_write: bool,
        too_late: Refusal,
    ) -> Option<Result<Step, Refusal>> {
        if self.outbox.is_empty() { turn.hold(may_write, too_late) } else { Some(Ok(Step::Later)) }
    }
}
