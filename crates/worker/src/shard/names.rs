//! The names of `CHAIN ONCE`, on their home.
//!
//! While a chain is open its record has the name, and repeats wait, as does any command on its key. The closing writes the outcome to the
//! name's key, which answers them from then on. Both change in one operation, so any cut has one or the other.

use tidemark_command::chain::Name;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Attempt, Claim};
use tidemark_proto::{ONE_CHAIN_CLAIM, Outcome, Request};
use tidemark_store::Limits;

use super::{Shard, StepContext};

impl Shard {
    pub(super) fn restore_names(&mut self) {
        let records = self.receipts.chains().records();
        for (number, record) in records.filter(|_| !planted("chains: restore no name")) {
            if let Ok((Some(name), _)) = Name::split(&record.commands) {
                self.store.holds().names.insert(name, number);
            }
        }
    }

    /// Answers a request that has no receipt, unless its name is free.
    pub fn answer_by_name(
        &mut self,
        StepContext { now, budget, runner, .. }: &mut StepContext,
        (request, claim): (&Request, &Claim),
        name: Name,
        out: &mut Vec<u8>,
    ) -> Option<Outcome> {
        if let Some(open) = self.store.holds().names.chain_with(name) {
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

    /// Frees a chain's name, and writes its reply to the key if that is an outcome. Its check has reserved
    /// the memory, and holds the key. Returns false, and does neither, if the store refuses the write.
    pub(super) fn close_name(&mut self, with: &mut StepContext, name: Name, reply: &[u8]) -> bool {
        let mut command = Vec::with_capacity(160);
        if let Some(write) =
            name.closing(reply, self.store.uptime().unwrap_or_default(), &mut command)
        {
            let on = (&mut self.store, &mut self.changes);
            let limits = (with.now.wall, Limits::NONE);
            let execution = with.runner.run(write, on, limits, |_| true, &mut Vec::new());
            with.budget.spend(execution.work + name.digested_bytes());
            if execution.refusal.is_some() {
                return false;
            }
            self.counts.operations += 1;
            self.load_meter.add_unprefetched(1);
            self.hash.follow(self.changes.redo());
        }
        self.store.holds().names.remove(name);
        true
    }
}
