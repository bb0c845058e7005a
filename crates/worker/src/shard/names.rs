//! The names of `CHAIN ONCE`, on their home.
//!
//! While a chain is open its record has the name, and repeats wait. The closing writes the outcome to the
//! name's key, which answers them from then on. Both change in one operation, so any cut has one or the other.

use std::collections::BTreeMap;

use tidemark_command::chain::{Name, Step};
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Attempt, ChainNumber, Chains, Claim};
use tidemark_proto::{ONE_CHAIN_CLAIM, Outcome, Request};
use tidemark_store::Limits;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Shard, StepContext};

/// Finds the open chain that has a name. Two names with one hash only wait for each other.
#[derive(Default)]
pub(super) struct Names(BTreeMap<u64, ChainNumber>);

impl Names {
    pub fn of(chains: &Chains) -> Names {
        let mut names = Names::default();
        for (number, record) in chains.records().filter(|_| !planted("chains: restore no name")) {
            if let Ok((Some(name), _)) = Name::split(&record.commands) {
                names.insert(name, number);
            }
        }
        names
    }

    pub fn insert(&mut self, name: Name, number: ChainNumber) {
        self.0.insert(hash_of(name), number);
    }

    pub fn remove(&mut self, name: Name) {
        self.0.remove(&hash_of(name));
    }
}

fn hash_of(name: Name) -> u64 {
    xxh3_64_with_seed(name.key(), name.as_step().command.database().number().into())
}

impl Shard {
    /// Answers a request that has no receipt, unless its name is free.
    pub fn answer_by_name(
        &mut self,
        StepContext { now, budget, runner, .. }: &mut StepContext,
        (request, claim): (&Request, &Claim),
        name: Name,
        out: &mut Vec<u8>,
    ) -> Option<Outcome> {
        if let Some(open) = self.names.0.get(&hash_of(name)) {
            reached("chains: a repeat waits for its name");
            out.extend_from_slice(&open.placeholder());
            return Some(self.not_run(now.time, Some(*claim), Outcome::Deferred));
        }
        let (limits, start) = (budget.limits(budget.allows_long(), || 0), out.len());
        let limits = (now.wall, Limits { memory_bytes: usize::MAX, ..limits });
        let read = runner.read_outcome(name, (&mut self.store, &mut self.changes), limits, out);
        budget.spend(read.work);
        // It may have found the key past its deadline, and deleted it.
        self.note_changes(now.time);
        let reply_bytes = out.len() - start;
        if read.refusal.is_some() {
            return Some(self.not_run(now.time, Some(*claim), Outcome::Deferred));
        } else if reply_bytes == 0 {
            return None;
        } else if reply_bytes > request.reply_limit.bytes() {
            out.truncate(start);
            return Some(self.refuse_long(now.time, Some(*claim), reply_bytes, out));
        }
        reached("chains: a name's key answers");
        self.record_operation(request.after, now.time);
        self.counts.operations += 1;
        // A late attempt at this same request must not run once the key has gone. With no token, the
        // first is the only one so far.
        let lacks_room =
            budget.is_out_of_memory() && (!budget.has_reserve() || self.has_too_many_receipts());
        if claim.number != ONE_CHAIN_CLAIM && lacks_room {
            self.close_stamp(claim, true);
        } else if claim.number != ONE_CHAIN_CLAIM || claim.attempt != Attempt::First {
            self.keep_receipt(claim, &out[start..]);
        }
        Some(Outcome::Ran(self.versions.open()))
    }

    /// Its chain's check has reserved the memory, and holds the key. Returns whether it ran.
    pub(super) fn write_outcome(&mut self, with: &mut StepContext, write: Step) -> bool {
        let (on, limits) = ((&mut self.store, &mut self.changes), (with.now.wall, Limits::NONE));
        let execution = with.runner.run(write, on, limits, |_| true, &mut Vec::new());
        with.budget.spend(execution.work);
        self.counts.operations += 1;
        self.load_meter.add_unprefetched(1);
        self.hash.follow(self.changes.redo());
        execution.refusal.is_none()
    }
}
