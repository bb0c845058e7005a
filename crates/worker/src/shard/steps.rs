//! A chain's operations on one shard: its beginning, a step, and its closing.

use std::sync::Arc;

use tidemark_command::chain::{Chain, Course, Role, Step};
use tidemark_command::reply::{Item, Reader};
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{
    Caller, ChainNumber, ChainRecord, Claim, Edge, Now, StepId, StepVerdict, Time, Verdict, Version,
};
use tidemark_proto::{ChainCounts, Outcome};
use tidemark_store::{Execution, StepRunner};

use super::Shard;
use crate::budget::Budget;

/// What running a step takes from the worker.
pub(crate) struct StepContext<'a> {
    pub now: Now,
    pub budget: &'a mut Budget,
    pub runner: &'a mut StepRunner,
}

impl Shard {
    /// Answers an attempt at a chain that has already begun, with its reply or with its number.
    /// `None` if it is new.
    pub fn repeat_chain(
        &mut self,
        now: Time,
        claim: &Claim,
        after: Option<Edge>,
        out: &mut Vec<u8>,
    ) -> Option<Outcome> {
        after.into_iter().for_each(|after| self.advance_to(after.version, now));
        let version = match self.receipts.check(claim, self.versions.open()) {
            Verdict::New => return None,
            Verdict::Stale => return Some(Outcome::Stale),
            Verdict::Repeat { version, replies } => {
                out.extend_from_slice(replies);
                version
            }
        };
        // The receipt has been pinned, and that must be logged.
        self.versions.record(after, now);
        if let Some(tail) = &mut self.tail {
            self.receipts.note_pin(claim, &mut tail.receipts);
        }
        Some(Outcome::Ran(version))
    }

    /// Runs a new chain's first step and records the chain, in one operation, and appends the step's
    /// result. `None` if there is no time for it now.
    pub fn open_chain(
        &mut self,
        with: &mut StepContext,
        (chain, claim): (Chain, &Claim),
        after: Option<Edge>,
        out: &mut Vec<u8>,
    ) -> Option<(ChainNumber, Arc<[u8]>)> {
        let Caller::Session(caller) = claim.caller else { unreachable!("a chain has a session") };
        let id = StepId { home: self.id, chain: self.receipts.chains().next(), index: 0 };
        let after = after.filter(|_| !planted("chains: the first step has no dependency"));
        let version = self.run_step(with, id, chain.first(), after, out)?;
        let commands: Arc<[u8]> = chain.as_bytes().into();
        let record = ChainRecord { caller, opened_at: with.now.wall, commands: commands.clone() };
        let notes = self.tail.as_mut().map(|tail| &mut tail.receipts);
        Some((self.receipts.open_chain(claim, record, version, notes), commands))
    }

    /// Runs a step unless it has run before, and appends its result. Returns a version that holds it
    /// or follows it, or `None` if this attempt did not run.
    pub fn run_step(
        &mut self,
        with: &mut StepContext,
        id: StepId,
        step: Step,
        after: Option<Edge>,
        out: &mut Vec<u8>,
    ) -> Option<Version> {
        let (now, start) = (with.now.time, out.len());
        after.into_iter().for_each(|after| self.advance_to(after.version, now));
        match self.receipts.chains().check(id) {
            StepVerdict::Stale => return None,
            StepVerdict::Repeat(result) => {
                reached("chains: a step's receipt answers");
                out.extend_from_slice(result);
                with.budget.spend(result.len());
            }
            StepVerdict::New => {
                self.execute_step(with, step, out)?;
                let is_error = || matches!(Reader::new(&out[start..]).next(), Ok(Item::Error(_)));
                if !(planted("chains: a failure leaves no receipt") && is_error()
                    || planted("chains: a pay-back leaves no receipt")
                        && step.role != Role::Forward)
                {
                    let notes = self.tail.as_mut().map(|tail| &mut tail.receipts);
                    self.receipts.record_step(id, &out[start..], notes);
                }
            }
        }
        self.versions.record(after, now);
        Some(self.versions.open())
    }

    fn execute_step(
        &mut self,
        with: &mut StepContext,
        step: Step,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let StepContext { now, budget, runner } = with;
        let is_final = budget.allows_long() && !budget.is_backlogged() && !self.bound.is_raised();
        let limit = (now.wall, budget.limits(is_final, || 0).work);
        let Execution { work, refusal } =
            runner.run(step, &mut self.store, &mut self.changes, limit, out);
        budget.spend(work);
        match refusal {
            Some(_) if !is_final => {
                self.note_changes(now.time);
                return None;
            }
            Some(refusal) => Item::Error(&refusal.to_string()).encode(out),
            None => {}
        }
        self.counts.operations += 1;
        self.load.add_unprefetched(1);
        self.hash.follow(self.changes.redo());
        Some(())
    }

    /// Removes the record of a chain that is over, and stores its reply. `after` is its last step.
    pub fn close_chain(
        &mut self,
        now: Time,
        number: ChainNumber,
        (course, reply): (&Course, &[u8]),
        after: Option<Edge>,
    ) -> Version {
        after.into_iter().for_each(|after| self.advance_to(after.version, now));
        let (open, failure) = (self.versions.open(), course.describe_failure());
        let notes = self.tail.as_mut().map(|tail| &mut tail.receipts);
        self.receipts.close_chain(number, (reply, failure.as_deref()), open, notes);
        self.receipt_bytes += reply.len();
        self.versions.record(after, now);
        open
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
