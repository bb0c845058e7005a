//! Running one request on a shard: its dependency, its receipt, and its commands.

use tidemark_command::Keys;
use tidemark_command::Reply;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{
    Attempt, Caller, Claim, ClientId, Now, SlotCost, Stamp, Time, Verdict, Version,
};
use tidemark_proto::{Outcome, Request, TokenClaim};
use tidemark_store::{Changes, Execution, Refusal, Trial};
use xxhash_rust::xxh3::xxh3_64;

use super::refusals::{RunRefusal, fail_each};
use super::{Shard, VersionUndo};
use crate::budget::{Budget, MAX_REPLY_BYTES};
use crate::copies::Allowance;
use crate::import::Piece;
use crate::run::{Pending, Run};

impl Shard {
    /// Runs a request in the open version, unless it has run before, and appends the replies.
    #[inline]
    pub fn execute(
        &mut self,
        now: Now,
        pending: &Pending,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Outcome {
        let &Pending { client, ref request, ref run, .. } = pending;
        if let Some(after) = request.after {
            self.advance_to(after.version, now.time);
        }
        let open = self.versions.open();
        let claim = run.is_write.then(|| claim_of(client, request));
        let cost = run.needs_slot_room.then(|| self.receipts.slot_cost(client, request.slot));
        match claim.map_or(Verdict::New, |claim| self.receipts.check(&claim, open)) {
            Verdict::New => {
                if let Some((token, claim)) = request.token.zip(claim) {
                    if request.attempt != Attempt::Retry && self.may_be_late(token, claim.stamp) {
                        reached("worker: doubts a token's write");
                        return Outcome::Doubted;
                    }
                    if self.receipts.is_closed(claim.stamp, run.may_grow) {
                        return self.close(now.time, &claim, request, run, out);
                    }
                }
                // It is spent as work, so that a turn of new clients is weighed.
                cost.inspect(|cost| budget.spend(cost.table_bytes));
                if budget.is_out_of_memory() && self.needs_memory(request, run) {
                    if cannot_record(budget, cost) {
                        return Outcome::OutOfMemory;
                    }
                    return self.refuse_at_limit(now.time, claim, request, run, budget, out);
                }
            }
            Verdict::Stale => return Outcome::Stale,
            Verdict::Repeat { version, replies } => {
                if let Some(refusal) = RunRefusal::in_place_of(replies) {
                    return refusal.answer(out);
                }
                // Every attempt in a slot has the same limit, but a token's need not.
                let outcome =
                    if request.token.is_some() && replies.len() > request.reply_limit.bytes() {
                        Outcome::TooLong(replies.len() as u32)
                    } else {
                        out.extend_from_slice(replies);
                        budget.spend(replies.len());
                        Outcome::Ran(version)
                    };
                // The receipt has been pinned, and that must be logged.
                self.versions.record(request.after, now.time);
                if let Some((tail, claim)) = self.tail.as_mut().zip(claim) {
                    self.receipts.note_pin(&claim, &mut tail.receipts);
                }
                return outcome;
            }
        }
        let start = out.len();
        if run.is_import {
            self.import(request, out);
        } else if let Some(refusal) = self.run_commands(now, pending, (claim, cost), budget, out) {
            return refusal;
        }
        self.versions.record(request.after, now.time);
        self.counts.operations += u64::from(run.count);
        self.load_meter.add_unprefetched(run.count - 1);
        let is_failure = || matches!(Reply::decode(&out[start..]), Ok((Reply::Error(_), _)));
        if let Some(claim) =
            claim.filter(|_| !(planted("keep no receipt of a failure") && is_failure()))
        {
            self.keep_receipt(&claim, &out[start..]);
            self.hash.follow(self.changes.redo());
        }
        Outcome::Ran(open)
    }

    /// Runs a new request's commands within the budget. Returns its outcome if it was refused as a
    /// whole. Otherwise each command has a reply in `out`, which may be an error.
    #[inline]
    fn run_commands(
        &mut self,
        now: Now,
        Pending { request, run, hint, .. }: &Pending,
        (claim, cost): (Option<Claim>, Option<SlotCost>),
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Option<Outcome> {
        let cannot_record = cannot_record(budget, cost);
        let is_spared = budget.spares(request.versions_waited) && run.is_write;
        let is_backlogged = budget.is_backlogged()
            || self.bound.is_raised()
            || (run.may_grow && budget.shard_share_bytes.is_some() && !is_spared);
        let is_final = budget.allows_long() && !(is_backlogged && run.is_write);
        let mut limits = budget.limits(is_final, || self.store.memory_bytes());
        let room_bytes = request.reply_limit.bytes();
        limits.reply_bytes = limits.reply_bytes.min(room_bytes);
        // A script is let in as a removal is, and is held to these limits once it adds.
        let room_left = self.files.room_bytes.checked_sub(request.commands.len() as u64);
        limits.allows_growth = run.may_grow || (room_left.is_some() && !budget.is_out_of_memory());
        let spent = budget.excess_bytes;
        let allowance = self.files.allowance.filter(|it| run.is_write && it.is_tight(spent));
        let (redo_start, mut lacks_disk) = (self.changes.redo_len(), false);
        let charged_bytes = Allowance::charged_bytes(run, request.commands.len());
        let excess = |written, reply| Allowance::excess_bytes(written, reply, charged_bytes);
        let read_limit = budget.removals.limit_on_reads(self, now.wall).filter(|_| !run.is_write);
        let execution = if let Some(limit) = read_limit {
            let accepts = |trial: Trial| {
                lacks_disk = !budget.removals.admits_read(limit, trial.written_bytes, now.time);
                !lacks_disk
            };
            self.store.execute_if(run.split(), now.wall, &mut self.changes, out, limits, accepts)
        } else if cost.is_none() && allowance.is_none() {
            self.store.execute_within(run.split(), hint, now.wall, &mut self.changes, out, limits)
        } else {
            allowance.inspect(|it| limits.log_bytes = it.sure_bytes(spent) as usize);
            let memory_bytes = self.memory_bytes();
            let mut is_removal = false;
            let accepts = |trial: Trial| {
                is_removal = !trial.may_grow && trial.freed_bytes > 0;
                let excess = excess(trial.written_bytes, trial.reply_bytes);
                let most = (allowance.filter(|it| !it.fits_alone(excess, trial, spent)))
                    .map(|it| it.most_bytes(trial.may_grow, trial, memory_bytes));
                lacks_disk = most.is_some_and(|most| excess > most.saturating_sub(spent));
                !lacks_disk && cost.is_none_or(|cost| budget.allows_receipt(cost, Some(trial)))
            };
            let (store, changes) = (&mut self.store, &mut self.changes);
            let execution = store.execute_if(run.split(), now.wall, changes, out, limits, accepts);
            budget.is_pressed_for_disk |=
                is_removal && allowance.is_some_and(|it| it.is_nearly_spent());
            execution
        };
        let Execution { work, reply_bytes, padded_bytes, may_grow, refusal } = execution;
        // It waits, as it would have if it had said that it adds.
        let awaits_disk = may_grow && !run.may_grow && room_left.is_none();
        lacks_disk |= awaits_disk;
        if may_grow && !run.may_grow {
            self.files.room_bytes = room_left.unwrap_or(self.files.room_bytes);
        }
        budget.spend(work);
        if refusal.is_none() && run.is_write {
            let written_bytes = self.changes.redo_len() - redo_start + padded_bytes;
            budget.excess_bytes += excess(written_bytes, reply_bytes);
            self.files.padded_bytes += padded_bytes as u64;
        }
        if refusal.is_none() && !may_grow {
            budget.removals.logged_bytes += (self.changes.redo_len() - redo_start) as u64;
        }
        // What a transaction had written is not counted once it has failed.
        let reply_bytes = reply_bytes.max(limits.reply_bytes + 1);
        match refusal {
            None if is_spared => self.throttle.note_overdue(work, self.versions.open()),
            None => {}
            Some(_) if lacks_disk && (cannot_record || !run.is_write) => {
                return Some(Outcome::Deferred);
            }
            // One at a time they may fit, and a deletion need not wait for its neighbour.
            Some(_) if lacks_disk && !awaits_disk && run.count > 1 && request.token.is_none() => {
                return Some(self.refuse_run(now.time, claim, RunRefusal::TooLarge, out));
            }
            Some(_) if lacks_disk => return Some(self.not_run(now.time, claim, Outcome::Deferred)),
            Some(Refusal::Work | Refusal::Reply) if cannot_record && !is_final => {
                return Some(Outcome::Deferred);
            }
            Some(_) if cannot_record => return Some(Outcome::OutOfMemory),
            Some(Refusal::Reply) if (room_bytes + 1..=MAX_REPLY_BYTES).contains(&reply_bytes) => {
                return Some(self.refuse_long(now.time, claim, reply_bytes, out));
            }
            Some(Refusal::Work | Refusal::Reply) if !is_final => {
                return Some(self.not_run(now.time, claim, Outcome::Deferred));
            }
            Some(Refusal::Memory) if request.token.is_none() => {
                return Some(self.refuse_run(now.time, claim, RunRefusal::OutOfMemory, out));
            }
            Some(_) if run.count > 1 && request.token.is_none() => {
                return Some(self.refuse_run(now.time, claim, RunRefusal::TooLarge, out));
            }
            Some(refusal) => fail_each(run, &refusal.to_string(), out),
        }
        None
    }

    #[inline]
    pub(super) fn keep_receipt(&mut self, claim: &Claim, replies: &[u8]) {
        self.receipts.record(claim, self.versions.open(), replies);
        if let Some(tail) = self.tail.as_mut().filter(|_| !planted("save no receipts")) {
            self.receipts.note_record(claim, replies, &mut tail.receipts);
        }
        self.receipt_bytes += replies.len();
    }

    /// Whether a token's write that has no receipt may have run before, or have been told lost.
    #[inline]
    fn may_be_late(&self, token: TokenClaim, stamp: Stamp) -> bool {
        self.receipts.may_have_forgotten(token.session, stamp)
            || self.losses.may_include(token.session, token.made_in)
    }

    /// The newest uncommitted version that changed a key of these commands, or else version 0.
    #[inline(never)]
    pub fn last_change(&mut self, run: &Run) -> Version {
        let mut newest = Version(0);
        for command in run.commands() {
            if matches!(command.spec().keys, Keys::Shard | Keys::Everything)
                || self.changes.has_changed(command)
            {
                return self.versions.open();
            }
            let mut sealed = self.versions.undos().filter(|_| !planted("overlook a sealed change"));
            let changed = |(version, undo): (Version, &mut VersionUndo)| {
                undo.store.has_changed(command).then_some(version)
            };
            newest = newest.max(sealed.find_map(changed).unwrap_or_default());
        }
        newest
    }

    #[cold]
    fn import(&mut self, request: &Request, out: &mut Vec<u8>) {
        let piece = Piece::decode(request.commands).expect("it has been checked");
        let import = self.import.get_or_insert_default();
        import.take(piece, &mut self.store, &mut self.changes).encode(out);
    }

    /// Prepares for a read on a shard that can log nothing. Give the result to `end_unlogged`.
    #[cold]
    pub fn begin_unlogged(&mut self, now: Time, request: &Request) -> Box<Changes> {
        // First, so that no version is sealed while its changes are set aside.
        request.after.into_iter().for_each(|after| self.advance_to(after.version, now));
        Box::new(std::mem::take(&mut self.changes))
    }

    /// Says whether the read changed nothing. One that did, as by finding a key past its deadline,
    /// is taken back, and must wait until the shard can log again.
    #[cold]
    pub fn end_unlogged(&mut self, earlier: Changes) -> bool {
        let (redo, undo) = std::mem::replace(&mut self.changes, earlier).seal();
        self.store.undo(undo);
        redo.is_empty()
    }
}

/// Whether a slot has no room for the receipt of a refusal. Without a receipt, the only true refusal
/// is one that says nothing of other attempts.
#[inline]
fn cannot_record(budget: &Budget, cost: Option<SlotCost>) -> bool {
    cost.is_some_and(|cost| !budget.allows_receipt(cost, None))
}

#[inline]
fn claim_of(client: ClientId, request: &Request) -> Claim {
    let Request { stamp, attempt, .. } = *request;
    let (caller, number, fingerprint) = match request.token {
        None => (Caller::Slot(client, request.slot), request.serial, 0),
        Some(token) => {
            (Caller::Session(token.session), token.number, xxh3_64(request.commands) as u32)
        }
    };
    Claim { caller, number, fingerprint, stamp, attempt }
}
