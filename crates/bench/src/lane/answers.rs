//! What a lane does when a session comes back: check, time, and go on with the action.

use std::time::Duration;

use anyhow::{Result, bail};
use tidemark_client::{Answer, Failure};
use tidemark_dpr::{Rollback, Time};

use super::fate::Answered;
use super::{Job, Lane, Step};
use crate::model::{self, show};
use crate::operation::Operation;
use crate::target::{Completion, Link, PlayerSession};

/// The clock is read again after this many, so time spent on a long queue is charged to it.
const ANSWERS_PER_CLOCK_READ: usize = 32;
/// What answers will touch is fetched for this many at a time, while as many others are checked.
const BATCH: usize = 16;
/// Without the cut, commits are timed by having a session wait this often, while few are waiting.
const SAMPLE_EVERY: Duration = Duration::from_millis(2);
const ACTORS_PER_SAMPLE: usize = 16;

impl<L: Link<Job>> Lane<'_, '_, L> {
    /// Handles every completion, and says if there was any.
    pub(super) fn collect(&mut self, mut now: Time) -> Result<bool> {
        let _t = tidemark_dpr::trace::span(tidemark_dpr::trace::P::check); tidemark_dpr::trace::late(0); let mut count = 0usize;
        self.prefetch(0);
        while let Some(Completion { mut session, tag: job, result }) = self.link.poll_completion() {
            if count.is_multiple_of(BATCH) {
                self.prefetch(BATCH - 1);
            }
            count += 1;
            if count.is_multiple_of(ANSWERS_PER_CLOCK_READ) {
                now = self.meter.now();
            }
            match job.step {
                Step::Send(..) => self.in_flight -= 1,
                Step::AwaitCommit { .. } => self.awaiting_commit -= 1,
            }
            let next = match (result, job.step) {
                (Ok(answer), Step::Send(operation, _)) => {
                    self.answered(&mut session, &job, operation, &answer, now)?
                }
                (Ok(_), Step::AwaitCommit { is_purchase }) => {
                    if job.actor.is_some() && self.model.has_debit {
                        self.time_wait(&job, is_purchase, now);
                    }
                    None
                }
                (Err(Failure::Lost(rollback)), _) => {
                    self.roll_back(&mut session, &job, rollback)?
                }
                (Err(failure), _) => self.refuse(&job, failure).map(|()| None)?,
            };
            let step = match (next, job.actor) {
                (Some(step), _) => step,
                (None, Some(actor)) => {
                    self.actors.put(actor, job.player, session);
                    continue;
                }
                (None, None) if !session.is_committed() => Step::AwaitCommit { is_purchase: false },
                (None, None) => {
                    self.actors.log_out(job.player);
                    self.log_in(now);
                    continue;
                }
            };
            self.send(session, Job { due: now, step, ..job });
        }
        Ok(count > 0)
    }

    fn time_wait(&mut self, job: &Job, is_purchase: bool, now: Time) {
        if is_purchase {
            self.meter.purchase(job.due, now);
        }
        if self.link.frontier().is_none() {
            self.meter.commit(job.due, now, self.model.world.players.realm_of(job.player), 1);
        }
    }

    #[inline(never)]
    fn prefetch(&mut self, first: usize) {
        for ahead in first..first + BATCH {
            match self.link.peek_tag(ahead) {
                Some(&Job {
                    player, actor: Some(actor), step: Step::Send(operation, _), ..
                }) => {
                    self.actors.prefetch(actor);
                    self.model.prefetch_to_check(player, operation);
                }
                Some(_) => {}
                None => return,
            }
        }
    }

    #[inline(always)]
    fn answered(
        &mut self,
        session: &mut L::Session,
        &Job { due, player, .. }: &Job,
        operation: Operation,
        Answer { at, replies }: &Answer,
        now: Time,
    ) -> Result<Option<Step>> {
        self.meter.reply(due, now);
        if self.model.world.workload.world.has_large_states() && !operation.writes_state() {
            self.meter.small_reply(due, now);
        }
        let worldline = session.worldline();
        let answer = model::Answer { bytes: replies, due, now, worldline };
        let verdict = self.model.check(player, operation, &answer);
        let tally = &mut self.meter.tally;
        tally.answers_checked += 1;
        if let Some(rule) = verdict.broken {
            if operation.sees_others() && self.link.may_have_run_after(worldline)? {
                tally.answers_checked -= 1;
            } else {
                tally.wrong(move || {
                    format!("player {player}: {operation:?} got {}; {rule}", show(replies))
                });
            }
        }
        if let Operation::Debit { .. } = operation {
            tally.debits += 1;
            tally.debits_worked += u64::from(verdict.next.is_some());
        }
        if let Operation::Sale { .. } | Operation::Order { .. } = operation {
            tally.debits += 1;
            tally.debits_worked += u64::from(!model::is_error(replies));
        }
        if let (Some(at), Some((_, frontier))) = (*at, self.link.frontier()) {
            let (realm, number) = (self.model.world.players.realm_of(player), session.issued());
            let answered =
                Answered { worldline, at, player, realm, number, effect: verdict.effect };
            self.fates.record(answered, frontier, now, &mut self.meter);
        }
        let mut is_sampled = false;
        if let Some(history) = session.history() {
            let safe_before = Time(due.0.saturating_sub(self.max_loss.as_nanos() as u64));
            history.record(verdict.effect, now, safe_before);
            is_sampled = now >= self.sample_at
                && verdict.next.is_none()
                && self.awaiting_commit <= self.actors.len() as usize / ACTORS_PER_SAMPLE;
        }
        Ok(match operation {
            Operation::Loot { is_purchase: true, .. } => {
                Some(Step::AwaitCommit { is_purchase: true })
            }
            _ if is_sampled => {
                self.sample_at = now + SAMPLE_EVERY;
                Some(Step::AwaitCommit { is_purchase: false })
            }
            _ => verdict.next.map(|operation| Step::Send(operation, None)),
        })
    }

    /// Undoes what the session lost. If that begins in the middle of a trade, gives the rest of it.
    #[cold]
    fn roll_back(
        &mut self,
        session: &mut L::Session,
        job: &Job,
        told: Rollback,
    ) -> Result<Option<Step>> {
        let (player, tally) = (job.player, &mut self.meter.tally);
        let doomed = self.fates.take_doomed(player);
        let is_told = |number| told.kept < number && number <= told.issued;
        if !is_told(session.issued()) || !doomed.iter().all(|entry| is_told(entry.number)) {
            tally.wrong(|| format!("player {player}: {told} does not agree with the cut"));
        }
        let lost = match session.history() {
            Some(history) => {
                self.fates.note_told(told.worldline);
                history.roll_back(told)
            }
            None => doomed.iter().map(|entry| entry.effect).collect(),
        };
        lost.iter().rev().for_each(|&effect| self.model.undo(player, effect));
        self.link.acknowledge(session, told)?;
        let realm = self.model.world.players.realm_of(player);
        tally.realms[realm as usize].lost_ops += told.issued.saturating_sub(told.kept);
        tally.sessions_rolled_back += 1;
        if let Step::Send(_, Some(action)) = job.step {
            self.refused.push_back((job.due, action));
        }
        let repair = lost.first().and_then(|effect| effect.repair());
        tally.trades_finished += u64::from(repair.is_some());
        Ok(repair.map(|operation| Step::Send(operation, None)))
    }

    /// An operation that did not run ends its action. One whose fate is unknown ends the run.
    #[cold]
    fn refuse(&mut self, job: &Job, failure: Failure) -> Result<()> {
        let describe = || format!("player {}: {:?} failed: {failure:?}", job.player, job.step);
        match (&failure, job.step) {
            (Failure::OutOfMemory | Failure::NotRun | Failure::Invalid(_), Step::Send(..)) => {
                self.meter.tally.error(describe);
                Ok(())
            }
            _ => bail!("{}; the answers that follow could not be checked", describe()),
        }
    }
}
