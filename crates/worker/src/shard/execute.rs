//! Running one request on a shard: its dependency, its receipt, and its commands.

use tidemark_command::{Keys, Reply, split_annex};
use tidemark_dpr::cache::prefetch_end;
use tidemark_dpr::probe::{Dependency, note_dependency, note_start, planted, reached};
use tidemark_dpr::{
    Attempt, Caller, Claim, Edge, Now, RanAt, Seq, SlotCost, Stamp, Time, Verdict, Version,
};
use tidemark_proto::{Moment, Outcome, Request, TokenClaim};
use tidemark_store::{Changes, Execution, Hint, Limits, Refusal, Trial};
use xxhash_rust::xxh3::xxh3_64;

use super::refusals::{RunRefusal, Undone};
use super::{Shard, VersionUndo};
use crate::budget::Budget;
use crate::copies::Allowance;
use crate::import::{Piece, call, decode_step};
use crate::run::{Pending, Run};

impl Shard {
    /// Runs a request in the open version, unless it has run before, and appends the replies.
    #[inline(always)]
    pub fn execute(
        &mut self,
        (now, moment): (Now, Moment),
        pending: &Pending,
        hint: &Hint,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Outcome {
        // The request is decoded anew where it is needed, which costs less than to keep its fields.
        let Pending { client, frame, run, .. } = pending;
        let floor = frame.decode().after.map_or(Version(0), |after| after.version);
        if floor > self.versions.open() {
            self.advance_to(floor, now.time);
        }
        let cost =
            run.needs_slot_room.then(|| self.receipts.slot_cost(*client, frame.decode().slot));
        if run.is_write
            && let Some(outcome) = self.check_write((now.time, moment), pending, cost, budget, out)
        {
            return outcome;
        }
        let start = out.len();
        if run.is_import {
            self.import(now, frame.commands, out);
        } else if let Some(blocking) = run.blocking {
            if let Some(outcome) = self.run_blocking(now, (pending, hint), blocking, budget, out) {
                return outcome;
            }
        } else if let Some(refusal) = self.run_commands(now, (pending, hint), cost, budget, out) {
            return refusal;
        }
        self.record_operation(frame.decode().after, now.time);
        self.counts.operations += u64::from(run.count);
        self.load_meter.add_unprefetched(run.count - 1);
        let is_failure = || matches!(Reply::decode(&out[start..]), Ok((Reply::Error(_), _)));
        if run.is_write && !(planted("keep no receipt of a failure") && is_failure()) {
            note_start(frame.commands);
            self.keep_receipt(&claim_of(pending), &out[start..]);
            self.hash.follow(self.changes.redo());
        }
        self.ran()
    }

    /// Puts an operation that has just run in the open version. `after` is the one before it.
    #[inline(always)]
    pub(super) fn record_operation(&mut self, after: Option<Edge>, now: Time) {
        self.versions.record(after, now);
        if let Some(stream) = &mut self.stream {
            stream.source.note_operation();
        }
        note_dependency(|| {
            let seq = self.newest_seq().unwrap_or(Seq::whole(self.versions.open()));
            Dependency { of: RanAt::new(self.id, seq), on: after }
        });
    }

    /// The outcome of a write that must not run: it has run before, or may have, or is late, or finds no room.
    #[inline(always)]
    fn check_write(
        &mut self,
        (now, moment): (Time, Moment),
        pending: &Pending,
        cost: Option<SlotCost>,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Option<Outcome> {
        let Pending { frame, run, .. } = pending;
        match self.receipts.check(&claim_of(pending), self.versions.open()) {
            Verdict::New => {}
            Verdict::Stale => return Some(Outcome::Stale),
            Verdict::Repeat { version, replies } => {
                if let Some(refusal) = RunRefusal::in_place_of(replies) {
                    return Some(refusal.answer(out));
                }
                let (request, start) = (frame.decode(), out.len());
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
                self.versions.record(request.after, now);
                if let Some(tail) = &mut self.tail {
                    self.receipts.note_pin(&claim_of(pending), &mut tail.receipts);
                }
                // A retry's answer waits for its whole version anyway.
                if request.attempt != Attempt::Retry && self.defers_repeat(version) {
                    out.truncate(start);
                    return Some(Outcome::Deferred);
                }
                return Some(outcome);
            }
        }
        if frame.decode().start_by.has_passed(moment) && !planted("run a late write") {
            return Some(self.refuse_late(now, moment, claim_of(pending)));
        }
        if let Request { token: Some(token), attempt, stamp, .. } = frame.decode() {
            if attempt != Attempt::Retry && self.may_be_late(token, stamp) {
                reached("worker: doubts a token's write");
                return Some(Outcome::Doubted);
            }
            if self.receipts.is_closed(stamp, run.may_grow) {
                return Some(self.close(now, &claim_of(pending), &frame.decode(), run, out));
            }
        }
        // It is spent as work, so that a turn of new clients is weighed.
        cost.inspect(|cost| budget.spend(cost.table_bytes));
        let claim = || Some(claim_of(pending));
        if budget.is_out_of_memory() && self.needs_memory(&frame.decode(), run) {
            return Some(match cannot_record(budget, cost) {
                true => Outcome::OutOfMemory,
                false => self.refuse_at_limit(now, claim(), &frame.decode(), run, budget, out),
            });
        }
        let is_deferred = self.files.defers_write(&frame.decode(), run.count, &mut budget.disks);
        is_deferred.then(|| self.not_run(now, claim(), Outcome::Deferred))
    }

    /// Says whose subscribers the next request or step counts, if it publishes.
    #[inline]
    pub fn set_publisher(&mut self, process: Option<u32>) {
        self.changes.publisher = process;
    }

    /// Runs a new request's commands within the budget. Returns its outcome if it was refused as a
    /// whole. Otherwise each command has a reply in `out`, which may be an error.
    #[inline(always)]
    pub(super) fn run_commands(
        &mut self,
        now: Now,
        (pending, hint): (&Pending, &Hint),
        cost: Option<SlotCost>,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Option<Outcome> {
        let Pending { frame, run, .. } = pending;
        let is_spared = budget.spares(frame.decode().versions_waited) && run.is_write;
        let is_backlogged = budget.is_backlogged()
            || self.bound.is_raised()
            || (run.may_grow && budget.shard_share_bytes.is_some() && !is_spared);
        let is_final = budget.allows_long() && !(is_backlogged && run.is_write);
        let mut limits = budget.limits(is_final, || self.store.memory_bytes());
        limits.reply_bytes = limits.reply_bytes.min(frame.decode().reply_limit.bytes());
        // A busy queue nearly always has a promise, so a write does not wait for those without end.
        limits.keeps_promises = run.is_write
            & (frame.decode().versions_waited < Request::MAX_VERSIONS_WAITED)
            & run.blocking.is_none_or(|blocking| !blocking.is_woken);
        // A script is let in as a removal is, and is held to these limits once it adds.
        let room_left = self.files.room_bytes.checked_sub(frame.commands.len() as u64);
        limits.allows_growth = run.may_grow || (room_left.is_some() && !budget.is_out_of_memory());
        limits.is_disk_full = room_left.is_none();
        let (redo_start, mut lacks_disk) = (self.changes.redo_len(), false);
        let is_on_trial = match (&self.files.allowance, run.is_write) {
            (Some(allowance), true) => allowance.is_tight(budget.excess_bytes),
            (Some(_), false) => budget.removals.limits_reads(self, now.wall),
            (None, _) => false,
        };
        let Execution { work, reply_bytes, padded_bytes, may_grow, refusal, .. } = if is_on_trial
            || cost.is_some()
        {
            let room = (cost, self.files.allowance.filter(|_| is_on_trial));
            let execution;
            (execution, lacks_disk) = self.run_on_trial(now, pending, limits, room, budget, out);
            execution
        } else {
            self.store.execute_within(run.split(), hint, now.wall, &mut self.changes, out, limits)
        };
        let awaits_disk = may_grow && !run.may_grow && room_left.is_none();
        lacks_disk |= awaits_disk;
        if may_grow && !run.may_grow {
            self.files.room_bytes = room_left.unwrap_or(self.files.room_bytes);
        }
        budget.spend(work);
        if let Some(refusal) = refusal {
            // What a transaction had written is not counted once it has failed.
            let reply_bytes = reply_bytes.max(limits.reply_bytes + 1);
            let cannot_record = cannot_record(budget, cost);
            budget.has_lacked_disk |= lacks_disk;
            budget.has_lacked_memory |= matches!(refusal, Refusal::Memory);
            let awaits_disk = awaits_disk
                || self.files.allowance.is_some_and(|it| it.is_stale || it.is_kept_for_deletions());
            let undone =
                Undone { refusal, reply_bytes, is_final, lacks_disk, awaits_disk, cannot_record };
            let claim = run.is_write.then(|| claim_of(pending));
            return self.refuse_undone(now.time, claim, pending, undone, out);
        }
        let logged_bytes = self.changes.redo_len() - redo_start;
        if run.is_write {
            let charged_bytes = Allowance::charged_bytes(run, frame.commands.len());
            budget.excess_bytes +=
                Allowance::excess_bytes(logged_bytes + padded_bytes, reply_bytes, charged_bytes);
            self.files.padded_bytes += padded_bytes as u64;
        }
        if !may_grow {
            budget.removals.logged_bytes += logged_bytes as u64;
        }
        if is_spared {
            self.throttle.note_overdue(work, self.versions.open());
        }
        None
    }

    /// Runs the commands, and undoes them unless their receipt fits in memory at this cost, and what
    /// they log fits in this allowance. Also returns whether it was the disk that lacked room.
    #[inline(never)]
    fn run_on_trial(
        &mut self,
        now: Now,
        Pending { frame, run, .. }: &Pending,
        mut limits: Limits,
        (cost, allowance): (Option<SlotCost>, Option<Allowance>),
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> (Execution, bool) {
        let (spent, mut lacks_disk) = (budget.excess_bytes, false);
        let execution = if let Some(limit) = allowance.filter(|_| !run.is_write) {
            let accepts = |trial: Trial| {
                lacks_disk = !budget.removals.admits_read(limit, trial.written_bytes, now.time);
                !lacks_disk
            };
            self.store.execute_if(run.split(), now.wall, &mut self.changes, out, limits, accepts)
        } else {
            let charged_bytes = Allowance::charged_bytes(run, frame.commands.len());
            allowance.inspect(|it| limits.log_bytes = it.sure_bytes(spent) as usize);
            let memory_bytes = self.memory_bytes();
            let mut is_removal = false;
            let accepts = |trial: Trial| {
                is_removal = !trial.may_grow && trial.freed_bytes > 0;
                let excess =
                    Allowance::excess_bytes(trial.written_bytes, trial.reply_bytes, charged_bytes);
                lacks_disk = allowance.is_some_and(|it| {
                    !(it.takes((excess, spent), trial, memory_bytes)
                        && it.leaves_way_out(run, trial))
                });
                !lacks_disk && cost.is_none_or(|cost| budget.allows_receipt(cost, Some(trial)))
            };
            let (store, changes) = (&mut self.store, &mut self.changes);
            let execution = store.execute_if(run.split(), now.wall, changes, out, limits, accepts);
            budget.is_pressed_for_disk |=
                is_removal && allowance.is_some_and(|it| it.is_nearly_spent());
            execution
        };
        (execution, lacks_disk)
    }

    #[inline(always)]
    pub(super) fn keep_receipt(&mut self, claim: &Claim, replies: &[u8]) {
        self.receipts.record(claim, self.versions.open(), replies);
        if let Some(tail) = self.tail.as_mut().filter(|_| !planted("save no receipts")) {
            prefetch_end(&tail.receipts);
            self.receipts.note_record(claim, replies, &mut tail.receipts);
        }
        self.receipt_bytes += replies.len();
    }

    /// Whether a token's write that has no receipt may have run before, or have been told lost.
    #[inline]
    pub(super) fn may_be_late(&self, token: TokenClaim, stamp: Stamp) -> bool {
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
    fn import(&mut self, now: Now, piece: &[u8], out: &mut Vec<u8>) {
        if let Some((step, opened_at, once)) = decode_step(piece) {
            let (at, start) = (opened_at.unwrap_or(now.wall), out.len());
            let Some(once) = once else { return self.import_step(at, step, out) };
            if !once.recall(|it| call(&mut self.store, &mut self.changes, at, it), out) {
                self.import_step(at, step, out);
                once.keep(|it| call(&mut self.store, &mut self.changes, at, it), out, start);
            }
            return;
        }
        let piece = Piece::decode(piece).expect("it has been checked");
        let import = self.import.get_or_insert_default();
        import.take(piece, &mut self.store, &mut self.changes).encode(out);
    }

    /// Prepares for a read on a shard that can log nothing. Give the result to `end_unlogged`.
    #[cold]
    pub fn begin_unlogged(&mut self, now: Time, after: Option<Edge>) -> Box<Changes> {
        // First, so that no version is sealed while its changes are set aside.
        after.into_iter().for_each(|after| self.advance_to(after.version, now));
        let empty = Changes::with_audience(self.changes.audience().clone());
        Box::new(std::mem::replace(&mut self.changes, empty))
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

#[inline(always)]
pub(super) fn claim_of(&Pending { client, frame, .. }: &Pending) -> Claim {
    let request @ Request { stamp, attempt, .. } = frame.decode();
    let (caller, number, fingerprint) = match request.token {
        None => (Caller::Slot(client, request.slot), request.serial, 0),
        Some(token) => {
            let (command, _) = split_annex(request.commands);
            (Caller::Session(token.session), token.number, xxh3_64(command) as u32)
        }
    };
    Claim { caller, number, fingerprint, stamp, attempt }
}
