//! A chain's operations on one shard: its beginning, a step, and its closing.

use tidemark_command::chain::{Chain, Course, Role, Step, require_simple};
use tidemark_command::reply::{Item, Reader};
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{
    Attempt, Caller, ChainNumber, ChainRecord, Claim, Edge, Now, StepId, StepVerdict, Time,
    Verdict, Version, WallTime,
};
use tidemark_proto::{ChainCounts, ONE_CHAIN_CLAIM, Outcome, Request};
use tidemark_store::{Execution, Limits, MAX_WORK, StepRunner, Trial};

use super::Shard;
use super::refusals::RunRefusal;
use crate::budget::Budget;
use crate::copies::Allowance;
use crate::run::Run;

/// A shard's open chains may take this much, and then one more.
const MAX_RECORD_BYTES: usize = 32 << 20;

/// A simple step's work is bounded by its arguments, and a held one's by its check. Any other is from an
/// earlier release, as in a restore, and once passed a check within [`MAX_WORK`].
fn work_allowed(step: Step, is_held: bool) -> usize {
    if is_held || require_simple(step.command).is_ok() { Limits::NONE.work } else { 2 * MAX_WORK }
}

/// What running a step takes from the worker.
pub(crate) struct StepContext<'a> {
    pub now: Now,
    pub budget: &'a mut Budget,
    pub runner: &'a mut StepRunner,
    /// Whether it has waited for so long that it passes the worker's throttle.
    pub is_spared: bool,
}

impl Shard {
    /// Answers an attempt at a chain that must not begin, since it has begun or been refused before,
    /// or may have. One that is still open is answered with its number.
    pub fn answer_known_chain(
        &mut self,
        now: Time,
        (request, claim): (&Request, &Claim),
        out: &mut Vec<u8>,
    ) -> Option<Outcome> {
        let after = request.after.map_or(Version(0), |after| after.version);
        self.advance_to(after.max(claim.stamp.version()), now);
        let outcome = match self.receipts.check(claim, self.versions.open()) {
            Verdict::New => return self.doubts_chain(request, claim).then_some(Outcome::Doubted),
            Verdict::Stale => return Some(Outcome::Stale),
            Verdict::Repeat { version, replies } => {
                let is_open = ChainNumber::in_receipt(replies).is_some();
                if let Some(refusal) = RunRefusal::in_place_of(replies) {
                    refusal.answer(out)
                } else if !is_open && replies.len() > request.reply_limit.bytes() {
                    Outcome::TooLong(replies.len() as u32)
                } else {
                    out.extend_from_slice(replies);
                    Outcome::Ran(version)
                }
            }
        };
        // The receipt has been pinned, and that must be logged.
        self.versions.record(request.after, now);
        if let Some(tail) = &mut self.tail {
            self.receipts.note_pin(claim, &mut tail.receipts);
        }
        Some(outcome)
    }

    /// A chain with no receipt is judged as a token's write is. But one that has no token has only one
    /// sender, so no attempt at it outlives a rollback, and no refusal of it closes a stamp.
    fn doubts_chain(&self, request: &Request, claim: &Claim) -> bool {
        let Caller::Session(name) = claim.caller else { unreachable!("a chain has a session") };
        claim.attempt != Attempt::Retry
            && match request.token.filter(|it| it.number != ONE_CHAIN_CLAIM) {
                Some(token) => self.may_be_late(token, claim.stamp),
                None => self.receipts.may_have_forgotten(name, claim.stamp),
            }
    }

    /// A chain's record and receipt take memory here, wherever its commands run.
    pub fn lacks_memory_for_chain(&self, budget: &Budget, run: &Run) -> bool {
        budget.is_out_of_memory() && (run.may_grow || self.has_too_many_receipts())
    }

    /// Whether one more chain may begin. One that waits for a dead shard holds the floor, and so every
    /// later chain's receipts. So there may be only `window` of them from the floor on.
    pub fn admits_chain(&mut self, now: Time, versions_waited: u8, window: u64) -> bool {
        let chains = self.receipts.chains();
        let window_share = (chains.next().0 - chains.floor().0) * MAX_RECORD_BYTES as u64 / window;
        let limit = self.chain_bound.limit_for(now, versions_waited, MAX_RECORD_BYTES);
        let has_room = chains.record_bytes().max(window_share as usize) < limit;
        if !has_room {
            reached("chains: a shard has too many unsettled");
            self.chain_bound.note_refusal(versions_waited);
        }
        has_room
    }

    /// Refuses a new chain. If that is for want of memory, no other attempt at it may begin later.
    pub fn refuse_chain(
        &mut self,
        StepContext { now, budget, .. }: &mut StepContext,
        (request, claim): (&Request, &Claim),
        (chain, run): (Chain, &Run),
        outcome: Outcome,
        out: &mut Vec<u8>,
    ) -> Outcome {
        let lacks_room = budget.is_out_of_memory() && self.has_too_many_receipts();
        if outcome != Outcome::OutOfMemory {
            self.not_run(now.time, Some(*claim), outcome)
        } else if planted("chains: an OOM leaves no receipt") {
            Outcome::Refused
        } else if claim.number != ONE_CHAIN_CLAIM && chain.name().is_some() {
            self.refuse_order(now.time, (request, claim), run, budget, out)
        } else if claim.number != ONE_CHAIN_CLAIM {
            self.refuse_at_limit(now.time, Some(*claim), request, run, budget, out)
        } else if budget.has_reserve() && !lacks_room {
            self.refuse_run(now.time, Some(*claim), RunRefusal::OutOfMemory, out)
        } else {
            outcome
        }
    }

    /// Refuses a token's chain, since another attempt at it may have been answered with no receipt.
    pub fn refuse_closed_chain(
        &mut self,
        StepContext { now, budget, .. }: &mut StepContext,
        (request, claim): (&Request, &Claim),
        (chain, run): (Chain, &Run),
        out: &mut Vec<u8>,
    ) -> Outcome {
        match chain.name() {
            Some(_) => self.refuse_order(now.time, (request, claim), run, budget, out),
            None => self.close(now.time, claim, request, run, out),
        }
    }

    /// Records a new chain, none of whose steps has run.
    pub fn open_chain(
        &mut self,
        now: Now,
        (chain, claim): (Chain, &Claim),
        after: Option<Edge>,
    ) -> (ChainNumber, ChainRecord) {
        let Caller::Session(caller) = claim.caller else { unreachable!("a chain has a session") };
        let after = after.filter(|_| !planted("chains: the first step has no dependency"));
        let version = self.depend_on(after, now.time);
        let record = ChainRecord { caller, opened_at: now.wall, commands: chain.as_bytes().into() };
        let notes = self.tail.as_mut().map(|tail| &mut tail.receipts);
        let number = self.receipts.open_chain(claim, record.clone(), version, notes);
        chain.name().inspect(|&name| self.store.holds().names.insert(name, number));
        (number, record)
    }

    /// Call it within an operation that depends on all the chain's checks.
    pub fn record_beginning(&mut self, number: ChainNumber) {
        if !planted("chains: the home logs no beginning") {
            let notes = self.tail.as_mut().map(|tail| &mut tail.receipts);
            self.receipts.record_beginning((self.id, number), notes);
        }
    }

    /// Records an operation that follows `after`, and returns its version.
    pub fn depend_on(&mut self, after: Option<Edge>, now: Time) -> Version {
        after.into_iter().for_each(|after| self.advance_to(after.version, now));
        self.record_operation(after, now);
        self.versions.open()
    }

    /// Runs a step unless it has run before, and appends its result. Returns a version that holds it
    /// or follows it, or else why this attempt did not run.
    pub fn run_step(
        &mut self,
        with: &mut StepContext,
        (id, open_after): (StepId, Version),
        step: Step,
        after: Option<Edge>,
        out: &mut Vec<u8>,
    ) -> Result<Version, Outcome> {
        let (now, start) = (with.now.time, out.len());
        after.into_iter().for_each(|after| self.advance_to(after.version, now));
        match self.receipts.chains().check(id) {
            StepVerdict::Stale => return Err(Outcome::Stale),
            StepVerdict::Repeat(result) => {
                reached("chains: a step's receipt answers");
                out.extend_from_slice(result);
                with.budget.spend(result.len());
            }
            StepVerdict::New if self.receipts.chains().may_have_forgotten(open_after) => {
                reached("chains: a step is older than a forgotten home");
                return Err(Outcome::Stale);
            }
            StepVerdict::New => {
                let bytes = self.store.memory_bytes();
                self.execute_step(with, id, step, out)?;
                self.reservations.note_growth(id, self.store.memory_bytes().saturating_sub(bytes));
                let is_error = || matches!(Reader::new(&out[start..]).next(), Ok(Item::Error(_)));
                if !(planted("chains: a failure leaves no receipt") && is_error()
                    || planted("chains: a pay-back leaves no receipt")
                        && matches!(step.role, Role::PayBack(_)))
                {
                    let notes = self.tail.as_mut().map(|tail| &mut tail.receipts);
                    self.receipts.record_step(id, &out[start..], notes);
                }
            }
        }
        self.record_operation(after, now);
        Ok(self.versions.open())
    }

    /// Its check has reserved the memory for it. It may have to wait for time, or for room on the disks.
    fn execute_step(
        &mut self,
        StepContext { now, budget, runner, is_spared }: &mut StepContext,
        id: StepId,
        step: Step,
        out: &mut Vec<u8>,
    ) -> Result<(), Outcome> {
        let (may_grow, bytes) = (step.command.may_grow(), step.command.as_bytes().len());
        let is_throttled = may_grow && budget.shard_share_bytes.is_some() && !*is_spared;
        let is_final = budget.allows_long()
            && !(budget.is_backlogged() || self.bound.is_raised() || is_throttled);
        let mut limits = Limits { memory_bytes: usize::MAX, ..budget.limits(is_final, || 0) };
        let chain = (id.home, id.chain);
        if is_final {
            limits.work = work_allowed(step, self.reservations.hold_of(chain).is_some());
        }
        let (spent, memory_bytes, mut lacks_disk) =
            (budget.excess_bytes, self.memory_bytes(), false);
        let allowance = self.files.allowance.filter(|it| it.is_tight(spent));
        allowance.inspect(|it| limits.log_bytes = it.sure_bytes(spent) as usize);
        let accepts = |trial: Trial| {
            let excess = Allowance::excess_bytes(trial.written_bytes, trial.reply_bytes, bytes);
            lacks_disk = allowance.is_some_and(|it| {
                !it.takes((excess, spent), trial, memory_bytes) && !it.spares((excess, spent))
            });
            !lacks_disk
        };
        let time = self.reservations.time_of(chain, &[step.command], now.wall);
        let redo_start = self.changes.redo_len();
        let Execution { work, reply_bytes, padded_bytes, refusal, .. } =
            runner.run(step, (&mut self.store, &mut self.changes), (time, limits), accepts, out);
        budget.spend(work);
        if let Some(refusal) = refusal {
            self.note_changes(now.time);
            budget.has_lacked_disk |= lacks_disk;
            if lacks_disk || !is_final {
                return Err(Outcome::Deferred);
            }
            step.role.write_result(Item::Error(&refusal.to_string()), out);
        } else {
            let logged_bytes = self.changes.redo_len() - redo_start;
            budget.excess_bytes +=
                Allowance::excess_bytes(logged_bytes + padded_bytes, reply_bytes, bytes);
            budget.removals.logged_bytes += if may_grow { 0 } else { logged_bytes as u64 };
            self.files.padded_bytes += padded_bytes as u64;
        }
        if *is_spared {
            self.throttle.note_overdue(work, self.versions.open());
        }
        self.counts.operations += 1;
        self.load_meter.add_unprefetched(1);
        self.hash.follow(self.changes.redo());
        Ok(())
    }

    /// Runs a step for a restore, which keeps the receipt as it does for any of its writes.
    pub(super) fn import_step(&mut self, at: WallTime, step: Step, out: &mut Vec<u8>) {
        let limits = (at, Limits { work: work_allowed(step, false), ..Limits::NONE });
        let on = (&mut self.store, &mut self.changes);
        if let Some(refusal) = StepRunner::default().run(step, on, limits, |_| true, out).refusal {
            step.role.write_result(Item::Error(&refusal.to_string()), out);
        }
    }

    /// Removes the record of a chain that is over, stores its reply, and writes any outcome to its name's
    /// key. `after` is its last step. It does none of that if the store refuses the write.
    pub fn close_chain(
        &mut self,
        with: &mut StepContext,
        number: ChainNumber,
        (course, reply): (&Course, &[u8]),
        after: Option<Edge>,
    ) -> Option<Version> {
        let now = with.now.time;
        after.into_iter().for_each(|after| self.advance_to(after.version, now));
        if course.name().is_some_and(|name| !self.close_name(with, name, reply)) {
            return None;
        }
        let (open, failure) = (self.versions.open(), course.describe_failure());
        let notes = self.tail.as_mut().map(|tail| &mut tail.receipts);
        self.receipts.close_chain(number, (reply, failure.as_deref()), open, notes);
        self.receipt_bytes += reply.len();
        self.record_operation(after, now);
        Some(open)
    }

    pub fn chain_counts(&self) -> ChainCounts {
        let chains = self.receipts.chains();
        ChainCounts {
            begun: chains.next().0,
            failed: chains.failed(),
            unfinished: chains.records().len() as u64,
            oldest: chains.records().next().map(|(_, record)| record.opened_at),
            step_receipts: chains.step_receipts() as u64,
        }
    }
}
