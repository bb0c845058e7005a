//! A loaded shard: its data, and the versions, receipts and log that make the data recoverable.

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{
    Attempt, Caller, Checkpoint, Claim, ClientId, Edge, Epoch, Losses, NodeId, Now, Position,
    Receipts, ReceiptsUndo, ShardId, Stamp, Sweep, Time, Verdict, Version, Versions, WallTime,
    WorldLine, long_turn,
};
use tidemark_log::{Footprint, RunningHash, Writer};
use tidemark_proto::{CopyState, Outcome, Request, Revision, ShardState, Stage, TokenClaim};
use tidemark_store::command::Keys;
use tidemark_store::{Changes, Execution, Refusal, Reply, Store, Trial, Undo};
use xxhash_rust::xxh3::xxh3_64;

use super::adoption::Adoption;
use super::budget::{Budget, MAX_REPLY_BYTES};
use super::copies::Allowance;
use super::disk::Recovered;
use super::import::{Import, Piece};
use super::load_meter::LoadMeter;
use super::payload::pack;
use super::requests::Run;
use super::reserve::Reserve;
use super::tail::{Base, SavedVersion, ShardTail};
use super::taps::Tap;

const RUN_TOO_LARGE: &str =
    "ERR too much for one request, so none of it ran; send fewer commands at once";
const OUT_OF_MEMORY: &str = "OOM command not allowed when used memory > 'maxmemory'.";
/// About what a receipt of that takes. It is spent as work, so that a turn of them is weighed.
const REFUSAL_RECEIPT_BYTES: usize = 256;
/// However little data a shard has, its receipts may take this much while memory is short.
const MIN_RECEIPT_ROOM_BYTES: usize = 1 << 20;
/// Behind a large write, short ones may add this fraction of the bound on uncommitted bytes.
const SHORT_SHARE_DIVISOR: usize = 8;
/// About the most work that a walk over a worker's shards does for each.
const VISIT_WORK: usize = 200;
/// A refusal seals the open version if that holds this fraction of the bound. So a few versions at
/// most are sealed early for each commit, and every shard in the cluster has to follow each.
const EARLY_SEAL_DIVISOR: usize = 8;
/// A shorter wait for disk space is taken to be for a compaction, and is not reported.
const NOTABLE_WAIT_FOR_ROOM: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Duty {
    /// In memory, but too few copies are ready for anything new to be persisted.
    AwaitingCopies,
    /// Waiting for the coordinator to record that it is in service.
    Loaded,
    Serving,
    /// Taking no requests, until the next owner holds everything and it is all committed.
    Leaving {
        to: NodeId,
    },
    /// Leaving for another worker of this node, and waiting for the disk to close the files. It
    /// asked under the view of this revision.
    Vacating(Revision),
    /// Its owner has died, and it has only the versions that were not committed, until they are.
    Adopted,
    /// It will never run another operation in this epoch.
    Released,
    /// Released, and this process will not touch its files again in this epoch.
    Vacated,
}

/// A copy that has stopped counting, and the last position that it may have vouched for.
#[derive(Clone, Copy)]
pub(super) struct Retiring {
    pub node: NodeId,
    pub vouched: Position,
}

/// How to take one sealed version back, and how many operations would go with it.
#[derive(Default)]
pub(super) struct VersionUndo {
    store: Undo,
    receipts: ReceiptsUndo,
    operations: u64,
    final_reads: u64,
}

pub(super) type OpenVersion<'a> = (Version, &'a [u8]);

pub(super) struct Shard {
    pub id: ShardId,
    pub epoch: Epoch,
    pub duty: Duty,
    /// Whether the leader has asked for its release. It then takes no requests.
    pub is_paused: bool,
    pub store: Store,
    pub receipts: Receipts,
    pub losses: Losses,
    pub versions: Versions<VersionUndo>,
    pub writer: Writer,
    /// False while its disks take no writes. It then serves only reads.
    pub is_writable: bool,
    /// How much more it takes of requests that may add data, until its disks are next looked at.
    pub room_bytes: u64,
    /// The same for what requests write beyond their own size, once its disks have been looked at.
    pub allowance: Option<Allowance>,
    /// The zeros that strings have been padded with, and that no snapshot has written out yet.
    pub padded_bytes: u64,
    /// Since when its disks have had only their reserve left.
    pub full_since: Option<Time>,
    /// Since when its log has been due for compaction.
    pub due_since: Option<Time>,
    /// When its files are next scrubbed, counted in passes over all the worker's files.
    pub scrub_turn: f64,
    /// The end of the log as last reported, and when it last moved or its disks made progress.
    pub reported: (Position, Time),
    pub retiring: Option<Retiring>,
    pub tap: Option<Tap>,
    pub import: Option<Import>,
    pub load_meter: LoadMeter,
    reserve: Reserve,
    /// Set if the worker keeps a tail.
    pub tail: Option<ShardTail>,
    /// Set if it comes from a dead worker's tail. Its store and receipts are then empty.
    pub adoption: Option<Adoption>,
    /// What the open version has done to the store.
    changes: Changes,
    hash: RunningHash,
    /// Set while one large write has taken it far past its bound on uncommitted bytes. Short
    /// requests may go on up to this, or a client of large writes would keep them out for ever.
    raised_bound: Option<usize>,
    /// What it had uncommitted when its worker was last throttled, less what it has committed since.
    bytes_before_throttle: usize,
    /// The work of the overdue writes that have passed the throttle, until `overdue_until` commits.
    pub overdue_work: usize,
    overdue_until: Version,
    /// The replies that the open version has put in receipts, which are logged too.
    receipt_bytes: usize,
    /// All that has been logged in this epoch.
    logged_effects: u64,
    pub logged_bytes: u64,
    operations: u64,
    sealed_operations: u64,
    /// Of the open version's operations, the reads that no rollback can take back.
    pub final_reads: u64,
    undone_operations: u64,
}

impl Shard {
    pub fn new(
        id: ShardId,
        epoch: Epoch,
        (store, receipts): (Store, Receipts),
        versions: Versions<VersionUndo>,
        writer: Writer,
    ) -> Shard {
        let (duty, changes) = (Duty::AwaitingCopies, Changes::default());
        Shard {
            id,
            epoch,
            duty,
            is_paused: false,
            store,
            receipts,
            losses: Losses::default(),
            versions,
            is_writable: true,
            room_bytes: u64::MAX,
            allowance: None,
            padded_bytes: 0,
            full_since: None,
            due_since: None,
            scrub_turn: 0.0,
            reported: (writer.committed(), Time::default()),
            writer,
            retiring: None,
            tap: None,
            import: None,
            load_meter: LoadMeter::default(),
            reserve: Reserve::default(),
            tail: None,
            adoption: None,
            changes,
            hash: RunningHash::default(),
            raised_bound: None,
            bytes_before_throttle: 0,
            overdue_work: 0,
            overdue_until: Version(0),
            receipt_bytes: 0,
            logged_effects: 0,
            logged_bytes: 0,
            operations: 0,
            sealed_operations: 0,
            final_reads: 0,
            undone_operations: 0,
        }
    }

    /// A shard with a dead process's versions and no data, unless its blocks are not the ones that
    /// were sealed. `cluster` is the number of shards and of copies.
    ///
    /// A tail holds no dependencies, so each version is taken to depend on every shard.
    pub fn adopt(
        base: Base,
        saved: Vec<SavedVersion>,
        tail: ShardTail,
        (shards, copies): (usize, usize),
        generation: u32,
        now: Time,
    ) -> Option<Shard> {
        let mut versions = Versions::new(base.shard, shards, base.version, base.position);
        let mut writer = Writer::new(base.epoch, base.position, Footprint::default(), copies)
            .with_generation(generation);
        for SavedVersion { version, block, end } in saved {
            let (bytes, position) = (block.len(), writer.append(block.into()));
            end.is_none_or(|end| end == position).then_some(())?;
            versions.advance_to(version, now, || unreachable!("the version before it is sealed"));
            versions.record(None, now);
            for shard in ShardId::all(shards).filter(|_| !planted("adopt no dependencies")) {
                versions.record(Some(Edge { shard, version }), now);
            }
            let undo = VersionUndo::default();
            versions.advance_to(version.next(), now, || Checkpoint { position, bytes, undo });
        }
        let adoption = Some(Adoption { has_blocks: writer.tip() != base.position, copies });
        let empty = (Store::new(0), Receipts::default());
        let shard = Shard::new(base.shard, base.epoch, empty, versions, writer);
        Some(Shard { duty: Duty::Adopted, tail: Some(tail), adoption, ..shard })
    }

    /// With its part of the tail, the open version and its effects so far, if it holds an operation.
    #[inline]
    pub fn tail_and_open_version(&mut self) -> Option<(&mut ShardTail, Option<OpenVersion<'_>>)> {
        let open = self.versions.is_used().then(|| (self.versions.open(), self.changes.redo()));
        Some((self.tail.as_mut()?, open))
    }

    pub fn is_serving(&self) -> bool {
        self.duty == Duty::Serving
    }

    /// Whether it may make changes of its own accord, such as deleting keys that have expired.
    pub fn may_log(&self) -> bool {
        self.is_serving() && self.is_writable && !self.is_paused
    }

    /// Whether the cut waits for this shard's reports.
    pub fn is_in_service(&self) -> bool {
        matches!(
            self.duty,
            Duty::Serving | Duty::Leaving { .. } | Duty::Vacating(_) | Duty::Adopted
        )
    }

    pub fn may_use_files(&self) -> bool {
        !matches!(self.duty, Duty::Vacating(_) | Duty::Vacated)
    }

    /// Whether it has data, and waits to hear that a disk still has that too.
    pub fn is_probing(&self) -> bool {
        self.adoption.is_none() && self.may_use_files() && self.writer.is_probing()
    }

    pub fn is_loaded_only(&self) -> bool {
        matches!(self.duty, Duty::AwaitingCopies | Duty::Loaded)
    }

    /// Whether it can be left alone for a while.
    pub fn is_quiet(&self, now: WallTime, span: Duration) -> bool {
        self.is_serving()
            && self.versions.oldest_uncommitted().is_none()
            && self.store.next_expiry().is_none_or(|at| at.0 > now.0 + span.as_millis() as u64)
            && self.writer.copies().all(|copy| copy.state == CopyState::Current)
    }

    /// Whether its disks would take what a request may log. Deletions can use their reserve.
    #[inline]
    pub fn can_log(&mut self, run: &Run, request_bytes: usize) -> bool {
        if run.may_grow || run.is_import {
            let Some(left) = self.room_bytes.checked_sub(request_bytes as u64) else {
                return false;
            };
            self.room_bytes = left;
        }
        self.is_writable || !run.is_write
    }

    /// Like `has_room`, but with regard to the requests that have waited longer than this one.
    /// Only a commit makes room, so a refusal does not leave the open version to its timer.
    #[inline]
    pub fn admits(&mut self, now: Time, waited: u8, max_age: Duration, max_bytes: usize) -> bool {
        let limit = self.reserve.limit_for(now, waited, max_bytes);
        let has_room = self.has_room(now, max_age, limit);
        if !has_room {
            self.reserve.note_refusal(waited);
            if self.unsealed_bytes() >= max_bytes / EARLY_SEAL_DIVISOR {
                self.seal(now);
            }
        }
        has_room
    }

    /// Whether more may be put at risk. At a bound, requests wait for the cut to advance.
    #[inline]
    pub fn has_room(&self, now: Time, max_age: Duration, max_bytes: usize) -> bool {
        self.versions.oldest_uncommitted().is_none_or(|oldest| now < oldest + max_age)
            && self.uncommitted_bytes() < self.raised_bound.unwrap_or(max_bytes)
    }

    pub fn note_throttled(&mut self) {
        self.bytes_before_throttle = self.uncommitted_bytes();
    }

    /// Whether it takes a request while its worker is throttled. A restore has a limit of its own.
    #[cold]
    pub fn has_share_for(&self, run: &Run, share_bytes: usize) -> bool {
        !run.is_write
            || run.is_import
            || self.uncommitted_bytes() < self.bytes_before_throttle + share_bytes
    }

    /// Raises the bound or puts it back, and returns whether it is raised.
    pub fn review_bound(&mut self, max_bytes: usize) -> bool {
        let bytes = self.uncommitted_bytes();
        self.raised_bound.take_if(|_| bytes < max_bytes);
        if Budget::is_long_to_read(bytes.saturating_sub(max_bytes)) {
            self.raised_bound.get_or_insert(bytes + max_bytes / SHORT_SHARE_DIVISOR);
        }
        self.raised_bound.is_some()
    }

    pub fn unpersisted_bytes(&self) -> u64 {
        self.writer.tip().offset.saturating_sub(self.reported.0.offset)
    }

    /// What it has logged that its disks may not have taken yet.
    pub fn unwritten_bytes(&self) -> u64 {
        let uncommitted_bytes = self.writer.tip().offset - self.writer.committed().offset;
        self.unpersisted_bytes().min(uncommitted_bytes) + self.changes.redo_len() as u64
    }

    #[inline]
    pub fn uncommitted_bytes(&self) -> usize {
        self.versions.sealed_bytes() + self.unsealed_bytes()
    }

    #[inline]
    pub fn unsealed_bytes(&self) -> usize {
        self.changes.bytes() + self.receipt_bytes + self.receipts.undo_bytes()
    }

    pub fn memory_bytes(&self) -> usize {
        self.store.memory_bytes() + self.receipts.memory_bytes()
    }

    /// Whether a new write must be refused while memory is short. One that cannot grow the data
    /// still leaves a receipt, and tokens could leave those without end. A gateway reuses its slots,
    /// so a connection's session can always delete. [`Budget::allows_receipt`] bounds other slots.
    #[cold]
    fn needs_memory(&self, request: &Request, run: &Run) -> bool {
        run.may_grow || (run.is_write && request.token.is_some() && self.has_too_many_receipts())
    }

    fn has_too_many_receipts(&self) -> bool {
        self.receipts.memory_bytes() > self.store.memory_bytes().max(MIN_RECEIPT_ROOM_BYTES)
    }

    /// About how many effects a load would replay after the snapshot.
    pub fn effects_in_log(&self) -> f64 {
        let density = self.logged_effects as f64 / self.logged_bytes.max(1) as f64;
        self.writer.footprint().log_bytes as f64 * density
    }

    /// Runs a request in the open version, unless it has run before, and appends the replies.
    #[inline]
    pub fn execute(
        &mut self,
        now: Now,
        client: ClientId,
        request: &Request,
        run: &Run,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Outcome {
        if let Some(after) = request.after {
            self.advance_to(after.version, now.time);
        }
        let open = self.versions.open();
        let claim = run.is_write.then(|| claim_of(client, request));
        let cost = run.needs_slot_room.then(|| self.receipts.slot_cost(client, request.slot));
        // Without a receipt, the only true refusal is one that says nothing of other attempts.
        let cannot_record = cost.is_some_and(|cost| !budget.allows_receipt(cost, None));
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
                    if cannot_record {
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
        } else {
            let is_spared = budget.spares(request.versions_waited) && run.is_write;
            let is_backlogged = budget.is_backlogged()
                || self.raised_bound.is_some()
                || (run.may_grow && budget.shard_share_bytes.is_some() && !is_spared);
            let is_final = budget.allows_long() && !(is_backlogged && run.is_write);
            let mut limits = budget.limits(is_final, || self.store.memory_bytes());
            let room_bytes = request.reply_limit.bytes();
            limits.reply_bytes = limits.reply_bytes.min(room_bytes);
            let spent = budget.excess_bytes;
            let allowance = self.allowance.filter(|it| run.is_write && it.is_tight(spent));
            let (redo_start, mut lacks_disk) = (self.changes.redo_len(), false);
            let charged_bytes = Allowance::charged_bytes(run, request.commands.len());
            let excess = |written, reply| Allowance::excess_bytes(written, reply, charged_bytes);
            let read_limit =
                budget.removals.limit_on_reads(self, now.wall).filter(|_| !run.is_write);
            let execution = if let Some(limit) = read_limit {
                let accepts = |trial: Trial| {
                    lacks_disk = !budget.removals.admits_read(limit, trial.written_bytes, now.time);
                    !lacks_disk
                };
                self.store.execute_if(
                    run.commands(),
                    now.wall,
                    &mut self.changes,
                    out,
                    limits,
                    accepts,
                )
            } else if cost.is_none() && allowance.is_none() {
                self.store.execute_within(run.commands(), now.wall, &mut self.changes, out, limits)
            } else {
                allowance.inspect(|it| limits.log_bytes = it.sure_bytes(spent) as usize);
                let memory_bytes = self.memory_bytes();
                let mut is_removal = false;
                let accepts = |trial: Trial| {
                    is_removal = !run.may_grow && trial.freed_bytes > 0;
                    let excess = excess(trial.written_bytes, trial.reply_bytes);
                    let most = (allowance.filter(|it| !it.fits_alone(excess, trial, spent)))
                        .map(|it| it.most_bytes(run.may_grow, trial, memory_bytes));
                    lacks_disk = most.is_some_and(|most| excess > most.saturating_sub(spent));
                    !lacks_disk && cost.is_none_or(|cost| budget.allows_receipt(cost, Some(trial)))
                };
                let (store, changes) = (&mut self.store, &mut self.changes);
                let execution =
                    store.execute_if(run.commands(), now.wall, changes, out, limits, accepts);
                budget.is_pressed_for_disk |=
                    is_removal && allowance.is_some_and(|it| it.is_nearly_spent());
                execution
            };
            let Execution { work, reply_bytes, padded_bytes, refusal } = execution;
            budget.spend(work);
            if refusal.is_none() && run.is_write {
                let written_bytes = self.changes.redo_len() - redo_start + padded_bytes;
                budget.excess_bytes += excess(written_bytes, reply_bytes);
                self.padded_bytes += padded_bytes as u64;
            }
            if refusal.is_none() && !run.may_grow {
                budget.removals.logged_bytes += (self.changes.redo_len() - redo_start) as u64;
            }
            // What a transaction had written is not counted once it has failed.
            let reply_bytes = reply_bytes.max(limits.reply_bytes + 1);
            match refusal {
                None if is_spared => {
                    (self.overdue_work, self.overdue_until) = (self.overdue_work + work, open);
                }
                None => {}
                Some(_) if lacks_disk && (cannot_record || !run.is_write) => {
                    return Outcome::Deferred;
                }
                // One at a time they may fit, and a deletion need not wait for its neighbour.
                Some(_) if lacks_disk && run.count > 1 && request.token.is_none() => {
                    return self.refuse_run(now.time, claim, RunRefusal::TooLarge, out);
                }
                Some(_) if lacks_disk => return self.not_run(now.time, claim, Outcome::Deferred),
                Some(Refusal::Work | Refusal::Reply) if cannot_record && !is_final => {
                    return Outcome::Deferred;
                }
                Some(_) if cannot_record => return Outcome::OutOfMemory,
                Some(Refusal::Reply)
                    if (room_bytes + 1..=MAX_REPLY_BYTES).contains(&reply_bytes) =>
                {
                    return self.refuse_long(now.time, claim, reply_bytes, out);
                }
                Some(Refusal::Work | Refusal::Reply) if !is_final => {
                    return self.not_run(now.time, claim, Outcome::Deferred);
                }
                Some(Refusal::Memory) if request.token.is_none() => {
                    return self.refuse_run(now.time, claim, RunRefusal::OutOfMemory, out);
                }
                Some(_) if run.count > 1 && request.token.is_none() => {
                    return self.refuse_run(now.time, claim, RunRefusal::TooLarge, out);
                }
                Some(refusal) => fail_each(run, &refusal.to_string(), out),
            }
        }
        self.versions.record(request.after, now.time);
        self.operations += u64::from(run.count);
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

    #[inline]
    fn keep_receipt(&mut self, claim: &Claim, replies: &[u8]) {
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

    /// Refuses a new write while the worker is past its memory limit. Any attempt with a token may be
    /// a repeat, so there the refusal is the command's own error, which every attempt gets.
    #[cold]
    fn refuse_at_limit(
        &mut self,
        now: Time,
        claim: Option<Claim>,
        request: &Request,
        run: &Run,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Outcome {
        let Some(claim) = claim.filter(|_| request.token.is_some()) else {
            return self.refuse_run(now, claim, RunRefusal::OutOfMemory, out);
        };
        if !budget.has_reserve() || self.has_too_many_receipts() {
            return self.close(now, &claim, request, run, out);
        }
        let start = out.len();
        fail_each(run, OUT_OF_MEMORY, out);
        budget.spend(REFUSAL_RECEIPT_BYTES);
        self.versions.record(request.after, now);
        self.operations += u64::from(run.count);
        if !planted("keep no receipt of a token's OOM") {
            self.keep_receipt(&claim, &out[start..]);
        }
        Outcome::Ran(self.versions.open())
    }

    /// Refuses a token's write with no receipt, and with it every like write whose token is no newer.
    #[cold]
    fn close(
        &mut self,
        now: Time,
        claim: &Claim,
        request: &Request,
        run: &Run,
        out: &mut Vec<u8>,
    ) -> Outcome {
        reached("worker: refuses a token's write by its stamp");
        self.receipts.release_before(claim);
        self.receipts.close(claim.stamp, run.may_grow);
        self.tail.iter_mut().for_each(|tail| self.receipts.note_closed(&mut tail.receipts));
        fail_each(run, OUT_OF_MEMORY, out);
        self.versions.record(request.after, now);
        self.operations += u64::from(run.count);
        Outcome::Ran(self.versions.open())
    }

    /// Refuses a request in a slot, which then takes no number. A first attempt that finds no memory
    /// leaves no trace, since its sender knows whether it has sent another.
    #[cold]
    fn refuse_run(
        &mut self,
        now: Time,
        claim: Option<Claim>,
        refusal: RunRefusal,
        out: &mut Vec<u8>,
    ) -> Outcome {
        if let Some(claim) = claim.filter(|_| !planted("keep no receipt of a refused repeat")) {
            if claim.attempt == Attempt::First && refusal == RunRefusal::OutOfMemory {
                return Outcome::OutOfMemory;
            }
            reached("worker: records a refusal in a slot");
            self.versions.record(None, now);
            self.keep_receipt(&claim, &[refusal as u8]);
        }
        refusal.answer(out)
    }

    /// Refuses a request whose sender has no room for its replies. It will send the commands again,
    /// a token's under the same number, and a slot's as a new request.
    #[cold]
    fn refuse_long(
        &mut self,
        now: Time,
        claim: Option<Claim>,
        reply_bytes: usize,
        out: &mut Vec<u8>,
    ) -> Outcome {
        let in_slot = claim.filter(|claim| matches!(claim.caller, Caller::Slot(..)));
        self.refuse_run(now, in_slot, RunRefusal::TooLong, out);
        self.not_run(now, claim, Outcome::TooLong(reply_bytes as u32))
    }

    /// A request that is refused still lets its session's last receipt go.
    #[cold]
    fn not_run(&mut self, now: Time, claim: Option<Claim>, outcome: Outcome) -> Outcome {
        claim.inspect(|claim| self.receipts.release_before(claim));
        self.note_changes(now);
        outcome
    }

    /// The newest uncommitted version that changed a key of these commands, or else version 0.
    #[inline(never)]
    pub fn last_change(&mut self, run: &Run) -> Version {
        let mut newest = Version(0);
        for command in run.commands() {
            if command.spec().keys == Keys::Shard || self.changes.has_changed(command) {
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

    /// Deletes up to `count` expired keys and receipts, as logged writes. Says if more may be due.
    pub fn expire(&mut self, now: Now, sweep: Sweep, count: usize) -> bool {
        let has_more = self.store.expire(now.wall, &mut self.changes, count)
            | self.receipts.sweep(sweep, count);
        self.note_changes(now.time);
        has_more
    }

    /// Makes sure that changes made outside any request are sealed on time.
    pub fn note_changes(&mut self, now: Time) {
        if self.changes.redo_len() > 0 || self.receipts.is_changed() {
            self.versions.record(None, now);
        }
    }

    /// Seals the open version if `floor` is ahead of it. The block is only queued for the disks.
    #[inline]
    pub fn advance_to(&mut self, floor: Version, now: Time) {
        let Shard { versions, changes, receipts, writer, operations, sealed_operations, .. } = self;
        let open = versions.open();
        versions.advance_to(floor, now, || {
            long_turn::expect(changes.bytes() + self.receipt_bytes);
            self.logged_effects += changes.effects();
            let (effects, undo) = changes.seal();
            self.tap.iter_mut().for_each(|tap| tap.note_sealed(open, &effects));
            let (block, receipts_undo) = pack(effects, |out| receipts.seal(out));
            self.receipt_bytes = 0;
            self.logged_bytes += block.len() as u64;
            let bytes = block.len() + undo.bytes() + receipts_undo.bytes();
            let count = *operations - std::mem::replace(sealed_operations, *operations);
            let block = self.hash.finish(block);
            if let Some(tail) = &mut self.tail {
                tail.note_seal(self.id, open, writer.end_with(&block), block.bytes());
            }
            Checkpoint {
                position: writer.append(block),
                bytes,
                undo: VersionUndo {
                    store: undo,
                    receipts: receipts_undo,
                    operations: count,
                    final_reads: std::mem::take(&mut self.final_reads),
                },
            }
        });
    }

    /// Seals the open version now if it holds anything.
    pub fn seal(&mut self, now: Time) {
        if self.versions.is_used() {
            self.advance_to(self.versions.open().next(), now);
        }
    }

    pub fn commit(&mut self, version: Version, garbage: &mut Vec<Box<dyn Send>>) {
        let held_bytes = self.versions.sealed_bytes();
        self.versions.commit(version, |undo| {
            long_turn::expect(undo.store.bytes() + undo.receipts.bytes());
            if undo.store.is_heavy() {
                garbage.push(Box::new(undo.store));
            }
        });
        if version >= self.overdue_until {
            self.overdue_work = 0;
        }
        let freed_bytes = held_bytes - self.versions.sealed_bytes();
        if freed_bytes > 0 {
            self.reserve.note_commit();
            self.bytes_before_throttle = self.bytes_before_throttle.saturating_sub(freed_bytes);
            if !self.versions.is_used() {
                self.changes.shrink();
            }
        }
        self.writer.commit(self.versions.committed_position());
    }

    /// How many of its answers a rollback to `version` takes back.
    pub fn answered_after(&mut self, version: Version) -> u64 {
        let open = (self.operations - self.sealed_operations).saturating_sub(self.final_reads);
        let undone = self.versions.undos().take_while(|(sealed, _)| *sealed > version);
        open + undone.map(|(_, it)| it.operations.saturating_sub(it.final_reads)).sum::<u64>()
    }

    /// Returns to `version` as `worldline` begins, in time proportional to what is undone.
    pub fn roll_back(
        &mut self,
        version: Version,
        worldline: WorldLine,
        now: Time,
        garbage: &mut Vec<Box<dyn Send>>,
    ) {
        long_turn::expect(long_turn::LONG_WORK);
        self.seal(now);
        self.tap.iter_mut().for_each(|tap| tap.roll_back(worldline, version));
        self.commit(version, garbage);
        self.versions.roll_back(|undo| {
            self.undone_operations += undo.operations;
            self.store.undo(undo.store);
            self.losses.note(&undo.receipts, worldline);
            if !planted("keep receipts through a rollback") {
                self.receipts.undo(undo.receipts);
            }
        });
        (self.bytes_before_throttle, self.overdue_work) = (0, 0);
        let committed = self.versions.committed_position();
        // If nothing was undone, a snapshot that is under way can go on.
        if self.writer.tip() != committed {
            self.writer.roll_back(committed);
        }
        self.tail.iter_mut().for_each(|tail| *tail = ShardTail::default());
        if let Some(retiring) = &mut self.retiring {
            retiring.vouched = committed;
        }
    }

    /// Returns to `version`, which is committed, and gives what a load of it would.
    pub fn into_recovered(
        mut self,
        version: Version,
        recent_bytes: u64,
        now: Time,
        garbage: &mut Vec<Box<dyn Send>>,
    ) -> Box<Recovered> {
        // Its losses end with this epoch, so the world-line is of no account.
        self.roll_back(version, WorldLine::default(), now, garbage);
        let Shard { store, receipts, writer, .. } = self;
        let (footprint, is_only_in_memory) = (writer.footprint(), writer.is_only_in_memory());
        let recent = writer.into_recent(recent_bytes);
        Box::new(Recovered { store, receipts, footprint, recent, is_only_in_memory })
    }

    pub fn state(&self, now: Time, full_copies: usize) -> ShardState {
        let committed = self.versions.committed_position();
        let copies: Vec<_> = self.writer.copies().collect();
        // Nothing is to be moved or retired on the word of a shard that is about to be loaded again.
        let nodes = copies.iter().map(|copy| copy.node).filter(|_| self.adoption.is_none());
        let holders: Vec<_> = nodes.filter(|&node| self.writer.holds(node, committed)).collect();
        let is_covered = |copy: &Retiring| {
            copy.vouched.offset <= committed.offset && holders.len() >= full_copies
        };
        let footprint = self.writer.footprint();
        ShardState {
            shard: self.id,
            epoch: self.epoch,
            stage: match self.duty {
                Duty::AwaitingCopies => Stage::Loading,
                Duty::Loaded => Stage::Loaded,
                Duty::Serving | Duty::Leaving { .. } | Duty::Vacating(_) => Stage::Serving,
                Duty::Adopted => self.adoption.map_or(Stage::Adopted, |it| it.stage(self, now)),
                Duty::Vacated => Stage::Vacated,
                Duty::Released => Stage::Released,
            },
            version: self.versions.open(),
            uncommitted_bytes: self.uncommitted_bytes() as u64,
            stalled_for: now
                - self.versions.oldest_unpersisted().unwrap_or(now).max(self.reported.1),
            retired: self.retiring.filter(is_covered).map(|copy| copy.node),
            is_read_only: !self.is_writable,
            is_disk_full: self.full_since.is_some_and(|since| now - since > NOTABLE_WAIT_FOR_ROOM),
            copies,
            holders,
            keys: self.store.len() as u64,
            memory_bytes: self.memory_bytes() as u64,
            receipt_bytes: self.receipts.memory_bytes() as u64,
            disk_bytes: footprint.snapshot_bytes + footprint.log_bytes,
            operations: self.operations,
            undone_operations: self.undone_operations,
            load_per_s: self.load_meter.per_s(),
            is_tapped: self.tap.is_some(),
            is_persisting: self.versions.oldest_unpersisted().is_some(),
        }
    }
}

/// Why a request as a whole did not run. A slot keeps this in place of replies, so that every other
/// attempt at the request is refused alike. No reply starts with any of these bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
enum RunRefusal {
    /// Its replies would pass the limit that its sender gave.
    TooLong = 0xFD,
    OutOfMemory = 0xFE,
    /// Its commands are too much together, and each of them may be fine alone.
    TooLarge = 0xFF,
}

impl RunRefusal {
    #[inline]
    fn in_place_of(replies: &[u8]) -> Option<RunRefusal> {
        [RunRefusal::TooLong, RunRefusal::OutOfMemory, RunRefusal::TooLarge]
            .into_iter()
            .find(|&it| replies == [it as u8])
    }

    #[cold]
    fn answer(self, out: &mut Vec<u8>) -> Outcome {
        match self {
            RunRefusal::TooLong => Outcome::TooLong(0),
            RunRefusal::OutOfMemory => Outcome::Refused,
            RunRefusal::TooLarge => {
                out.extend_from_slice(RUN_TOO_LARGE.as_bytes());
                Outcome::Invalid
            }
        }
    }
}

/// Gives each command an error of its own, which takes a number.
#[cold]
fn fail_each(run: &Run, error: &str, out: &mut Vec<u8>) {
    let error = Reply::Error(error.into());
    (0..run.count).for_each(|_| error.encode(out));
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

/// This worker's loaded shards: quick to look up by id, and to walk however large the cluster is.
#[derive(Default)]
pub(super) struct Shards {
    loaded: Vec<Shard>,
    /// By shard id, its place in `loaded`.
    places: Vec<Option<u16>>,
    /// A bit for each place, modulo 64, that may have changed since the tail was last published.
    touched: u64,
    /// Whether, since then, shards have come, gone, or learned a cut.
    has_moved_on: bool,
}

impl Shards {
    #[inline]
    pub fn get(&self, id: ShardId) -> Option<&Shard> {
        Some(&self.loaded[self.place(id)?])
    }

    #[inline]
    pub fn get_mut(&mut self, id: ShardId) -> Option<&mut Shard> {
        let place = self.place(id)?;
        self.touched |= 1 << (place % 64);
        Some(&mut self.loaded[place])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Shard> + Clone {
        long_turn::expect(self.loaded.len() * VISIT_WORK);
        self.loaded.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        long_turn::expect(self.loaded.len() * VISIT_WORK);
        self.touched = u64::MAX;
        self.loaded.iter_mut()
    }

    pub fn note_moved_on(&mut self) {
        (self.has_moved_on, self.touched) = (true, u64::MAX);
    }

    pub fn take_has_moved_on(&mut self) -> bool {
        std::mem::take(&mut self.has_moved_on)
    }

    #[inline]
    pub fn is_touched(&self) -> bool {
        self.touched != 0
    }

    /// Visits every shard that may have changed since the last call.
    #[inline]
    pub fn take_touched<E>(
        &mut self,
        mut visit: impl FnMut(&mut Shard) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut bits = std::mem::take(&mut self.touched);
        while bits != 0 && (bits.trailing_zeros() as usize) < self.loaded.len() {
            let first = bits.trailing_zeros() as usize;
            self.loaded[first..].iter_mut().step_by(64).try_for_each(&mut visit)?;
            bits &= bits - 1;
        }
        Ok(())
    }

    /// For the tail's own bookkeeping, which is no change to be saved.
    pub fn for_each_untouched(&mut self, visit: impl FnMut(&mut Shard)) {
        self.loaded.iter_mut().for_each(visit);
    }

    pub fn insert(&mut self, shard: Shard) {
        assert!(self.place(shard.id).is_none(), "a shard is loaded once");
        self.places.resize(self.places.len().max(shard.id.index() + 1), None);
        self.places[shard.id.index()] = Some(self.loaded.len() as u16);
        self.loaded.push(shard);
        self.note_moved_on();
    }

    pub fn remove(&mut self, id: ShardId) -> Option<Shard> {
        let place = self.places.get_mut(id.index())?.take()?;
        let shard = self.loaded.swap_remove(place.into());
        self.note_moved_on();
        if let Some(moved) = self.loaded.get(usize::from(place)) {
            self.places[moved.id.index()] = Some(place);
        }
        Some(shard)
    }

    #[inline]
    fn place(&self, id: ShardId) -> Option<usize> {
        Some(usize::from((*self.places.get(id.index())?)?))
    }
}
