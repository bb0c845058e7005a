//! Takes the data commands of the fast and durable ports into their connection's pipeline.

use tidemark_command::{Command, CrossSlot};

use super::conversation::{Conversation, Step};
use super::plain::{Split, Wait};
use super::refusal::Refusal;
use super::request::{encode, shard_for};
use super::sweep::Sweep;
use super::turn::Turn;

impl Conversation {
    #[inline]
    pub fn start_plain(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Result<Step, Refusal> {
        if let Some(outcome) = self.hold_plain(turn, Refusal::NotRun) {
            return outcome;
        }
        let (view, due) = (turn.core.view().expect("it was not held"), turn.deadline);
        turn.scratch.clear();
        let command = encode(turn.scratch, self.database, args)?;
        let is_write = command.is_write();
        let split = match command.route().map(|route| shard_for(route, view)) {
            Ok(Some(shard)) => {
                self.plain.push_command(shard, command, due, self.protocol);
                return Ok(Step::Taken);
            }
            Ok(None) if !self.plain.is_empty() => return Ok(Step::Later),
            Ok(None) => Split::cluster_wide(Sweep::plan(turn, args)?)?,
            Err(CrossSlot) => Split::by_key(command, view.settings.shards)?,
        };
        self.plain.push_split(split, is_write, due, self.protocol);
        Ok(Step::Taken)
    }

    /// A transaction is one plain command.
    pub fn exec_plain(&mut self, turn: &mut Turn) -> Result<Step, Refusal> {
        if let Some(outcome) = self.hold_plain(turn, Refusal::NotRun) {
            self.transaction.take_if(|_| outcome.is_err());
            return outcome;
        }
        turn.scratch.clear();
        let transaction = self.transaction.take().expect("the caller checked");
        let command: Command = transaction.encode(turn.scratch, self.database)?;
        let view = turn.core.view().expect("it was not held");
        let shard = shard_for(command.route()?, view).expect("checked as each was queued");
        self.plain.push_command(shard, command, turn.deadline, self.protocol);
        Ok(Step::Taken)
    }

    pub fn start_wait(&mut self, turn: &Turn, wait: Wait) -> Result<Step, Refusal> {
        self.hold_plain(turn, Refusal::CannotKnow).unwrap_or_else(|| {
            self.plain.push_wait(wait, self.protocol);
            Ok(Step::Taken)
        })
    }

    /// What becomes of a command that may not join the pipeline now. It never overtakes a token's.
    #[inline]
    fn hold_plain(&self, turn: &Turn, too_late: Refusal) -> Option<Result<Step, Refusal>> {
        if self.outbox.is_empty() {
            Step::without_view(turn, too_late)
        } else {
            Some(Ok(Step::Later))
        }
    }
}
