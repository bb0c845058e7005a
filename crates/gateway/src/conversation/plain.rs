//! Starting *plain* commands: data commands on the fast and durable ports, which belong to no session.

use tidemark_command::{Command, CrossSlot};

use super::Conversation;
use super::cluster::admission::Applicant;
use super::dispatch::Step;
use crate::command::{NotStarted, Refusal, Start, Wait, encode, runs_scripts, slot_for_clients};
use crate::queue::{Split, Sweep};
use crate::thread::Turn;

impl Conversation {
    #[inline]
    pub fn start_plain(&mut self, turn: &mut Turn, args: &[&[u8]]) -> Start<Step> {
        self.client.apply_timeout_policy(turn);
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
    ) -> Start<Step> {
        Wait::ForEarlier.when(self.calls.hold_up_data())?;
        turn.allow_tokenless(false).map_err(|it| {
            let is_write = encode(scratch, self.database, args).is_ok_and(Command::is_write);
            it.doubted_if(is_write && self.client.may_resend())
        })?;
        let due = turn.deadline;
        let mut command = encode(scratch, self.database, args)?;
        if runs_scripts(command) {
            command = self.annex(turn.sources, scratch)?;
        }
        let (is_write, route) = (command.is_write(), command.route());
        if self.cluster_client.is_some() {
            let slot = slot_for_clients(command, self.database, route?);
            self.admit(turn, Applicant { slot, has_token: false })?;
            self.correct_random_pick(turn, command, route?, args)?;
            self.await_oldest(turn, command)?;
            if command.spec().name == "pubsub" && self.answer_pubsub_as_other_master(turn, args)? {
                return Ok(Step::Taken);
            }
        }
        if is_write {
            self.allow_attempt(turn, true, true)?;
            Wait::ForEarlier.when(self.must_write_wait(turn))?;
        }
        self.client.note_write_if(is_write);
        let split = match route.map(|route| turn.shard_for(route)) {
            Ok(Some(shard)) if self.queue.timeouts.rules_out(shard, turn.overdue_at()) => {
                return Err(self.of_attempt(Refusal::NotRun, is_write).into());
            }
            Ok(Some(shard)) => {
                self.queue.push_command(shard, command, due, self.protocol);
                return Ok(Step::Taken);
            }
            Ok(None) if self.queue.has_plain() => return Err(NotStarted::Waits(Wait::ForEarlier)),
            Ok(None) => {
                let sweep = Sweep::plan(turn, command.as_bytes(), args)?;
                if let Some(reply) = sweep.reply_without_shards() {
                    self.relay(&reply, 1);
                    return Ok(Step::Taken);
                }
                Split::cluster_wide(sweep)?
            }
            Err(CrossSlot) => Split::by_key(command, turn.view().settings.shards)?,
        };
        if self.queue.timeouts.rules_out_any(turn, split.parts.iter().map(|part| part.0)) {
            return Err(self.of_attempt(Refusal::NotRun, is_write).into());
        }
        self.queue.push_split(split, is_write, due, self.protocol);
        Ok(Step::Taken)
    }

    /// A transaction is one plain command.
    pub fn exec_plain(&mut self, turn: &mut Turn) -> Start<Step> {
        self.client.apply_timeout_policy(turn);
        let has_write = self.transaction.as_ref().is_some_and(|it| it.has_write);
        Wait::ForEarlier.when(self.calls.hold_up_data())?;
        self.allow_attempt(turn, true, has_write)?;
        Wait::ForEarlier
            .when(!self.settle_watches() || (has_write && self.must_write_wait(turn)))?;
        let mut scratch = std::mem::take(turn.scratch);
        scratch.clear();
        let mut transaction = self.transaction.take().expect("the caller checked");
        let slot = self.cluster_client.as_ref().and_then(|_| transaction.slots().next());
        transaction.watcher = slot.and_then(|slot| self.as_watcher(turn, slot));
        let mut command = transaction.encode(&mut scratch, self.database)?;
        if runs_scripts(command) {
            command = self.annex(turn.sources, &mut scratch)?;
        }
        let shard = turn.shard_for(command.route()?).expect("checked as each was queued");
        self.client.note_write_if(command.is_write());
        self.queue.push_command(shard, command, turn.deadline, self.protocol);
        *turn.scratch = scratch;
        self.end_watch_round();
        Ok(Step::Taken)
    }

    #[inline]
    fn must_write_wait(&self, turn: &Turn) -> bool {
        self.client.must_first_write_wait(turn) && self.queue.has_plain()
    }
}
