//! Running one request on a shard: its dependency, its receipt, and its commands.

use tidemark_command::Keys;
use tidemark_command::Reply;
use tidemark_command::reply::{Item, Reader};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Attempt, Caller, Claim, ClientId, Edge, Now, Time, Verdict, Version};
use tidemark_proto::{Outcome, Request};
use tidemark_store::{Changes, Execution, Hint, MAX_WORK, Refusal, StepRunner};
use xxhash_rust::xxh3::xxh3_64;

use super::{Shard, VersionUndo};
use crate::backpressure::LARGE_WRITE_BYTES;
use crate::budget::Budget;
use crate::import::{Piece, decode_step};
use crate::run::{Blocking, Pending, Run};
use crate::slow_log::SlowLog;

const RUN_TOO_LARGE: &str =
    "ERR too much for one request, so none of it ran; send fewer commands at once";
const GROUP_GONE: &str =
    "NOGROUP the stream or the consumer group that this client was blocked on no longer exists";
/// However little data a shard has, its receipts may take this much while memory is short.
const MIN_RECEIPT_ROOM_BYTES: usize = 1 << 20;

impl Shard {
    /// Runs a request in the open version, unless it has run before, and appends the replies.
    #[inline(always)]
    pub fn execute(
        &mut self,
        now: Now,
        pending: &Pending,
        hint: &Hint,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Outcome {
        // The request is decoded anew where it is needed, which costs less than to keep its fields.
        let (Pending { client, frame, run, .. }, request) = (pending, pending.frame.decode());
        let floor = request.after.map_or(Version(0), |after| after.version);
        if floor > self.versions.open() {
            self.advance_to(floor, now.time);
        }
        let open = self.versions.open();
        let claim = || run.is_write.then(|| claim_of(*client, &frame.decode()));
        let verdict = match run.is_write {
            true => self.receipts.check(&claim_of(*client, &request), open),
            false => Verdict::New,
        };
        match verdict {
            Verdict::New => {
                if budget.is_out_of_memory() && self.needs_memory(&frame.decode(), run) {
                    return self.not_run(now.time, claim(), Outcome::OutOfMemory);
                }
                let bytes = request.commands.len();
                let is_large = bytes >= LARGE_WRITE_BYTES * run.count as usize && run.is_write;
                if is_large && !self.admits_large(budget, bytes, request.versions_waited > 0) {
                    return self.not_run(now.time, claim(), Outcome::Deferred);
                }
            }
            Verdict::Stale => return Outcome::Stale,
            Verdict::Repeat { replies: [], .. } if run.blocking.is_some() => {
                return Outcome::Blocked { was_first: false };
            }
            Verdict::Repeat { version, replies } => {
                out.extend_from_slice(replies);
                budget.spend(replies.len());
                // The receipt has been pinned, and that must be logged.
                self.versions.record(request.after, now.time);
                if let Some((tail, claim)) = self.tail.as_mut().zip(claim()) {
                    self.receipts.note_pin(&claim, &mut tail.receipts);
                }
                return Outcome::Ran(version);
            }
        }
        let start = out.len();
        if run.is_import {
            self.import(now, &frame.decode(), out);
        } else if run.blocking.is_none_or(|blocking| blocking.has_turn) {
            let is_backlogged = budget.is_backlogged() || self.bound.is_raised();
            let is_final = budget.allows_long() && !(is_backlogged && run.is_write);
            self.changes.publisher = client.process();
            let limits = budget.limits(is_final, || self.store.memory_bytes());
            let Execution { work, refusal } = self.store.execute_within(
                (run.first, run.others()),
                hint,
                now.wall,
                &mut self.changes,
                out,
                limits,
            );
            budget.spend(work);
            if SlowLog::is_slow(work) {
                budget.slow_log.note(now.wall, self.id, work, run.first);
            }
            if let Some(outcome) =
                refusal.and_then(|it| refuse(it, is_final, &frame.decode(), run, out))
            {
                return self.not_run(now.time, claim(), outcome);
            }
        }
        if let Some(blocking) = run.blocking
            && let Some(outcome) = self.block_if_empty(now, pending, blocking, out, start)
        {
            return outcome;
        }
        self.versions.record(frame.decode().after, now.time);
        self.counts.operations += u64::from(run.count);
        self.load.add_unprefetched(run.count - 1);
        let is_failure = || matches!(Reply::decode(&out[start..]), Ok((Reply::Error(_), _)));
        if run.is_write && !(planted("keep no receipt of a failure") && is_failure()) {
            self.keep_receipt(&claim_of(*client, &frame.decode()), &out[start..]);
        }
        Outcome::Ran(open)
    }

    /// Whether both this shard and the disks have room for a large write. If so, it is counted.
    #[inline(never)]
    fn admits_large(&mut self, budget: &mut Budget, bytes: usize, has_waited: bool) -> bool {
        let is_admitted =
            self.bound.has_room_for_large(self.uncommitted_bytes(), has_waited, budget.shard_bound)
                && budget.admit_large_write(bytes, has_waited);
        self.bound.has_run_large |= is_admitted;
        is_admitted
    }

    #[inline(always)]
    fn keep_receipt(&mut self, claim: &Claim, replies: &[u8]) {
        self.receipts.record(claim, self.versions.open(), replies);
        if let Some(tail) = self.tail.as_mut().filter(|_| !planted("save no receipts")) {
            self.receipts.note_record(claim, replies, &mut tail.receipts);
        }
        self.receipt_bytes += replies.len();
        self.hash.follow(self.changes.redo());
    }

    /// Gives the outcome of a blocking command that must wait. Its reply so far is from `start` on.
    #[cold]
    fn block_if_empty(
        &mut self,
        now: Now,
        Pending { client, frame, run, .. }: &Pending,
        blocking: Blocking,
        out: &mut Vec<u8>,
        start: usize,
    ) -> Option<Outcome> {
        match Reader::new(&out[start..]).next() {
            Ok(Item::Nil | Item::NilArray) | Err(_) => {}
            Ok(Item::Error(error))
                if blocking.has_waited
                    && run.first.spec().name == "xreadgroup"
                    && !error.starts_with("ERR") =>
            {
                out.truncate(start);
                Item::Error(GROUP_GONE).encode(out);
                return None;
            }
            Ok(_) => return None,
        }
        out.truncate(start);
        if blocking.has_timed_out {
            Item::NilArray.encode(out);
            return None;
        }
        let request = frame.decode();
        let claim = run.is_write.then(|| claim_of(*client, &request));
        // The client will now give up this slot. An empty receipt keeps an earlier attempt, which may
        // still be on its way, from taking something that nobody would ask for.
        let was_first = request.attempt == Attempt::First;
        let is_doubtful = !was_first && request.token.is_none();
        if let Some(claim) = claim.filter(|_| is_doubtful && !planted("block without a receipt")) {
            self.keep_receipt(&claim, &[]);
        }
        self.store.pin(run.first, now.wall, out);
        Some(self.not_run(now.time, claim, Outcome::Blocked { was_first }))
    }

    /// Handles a request that was not run. It still releases its session's previous receipt.
    #[cold]
    pub fn not_run(&mut self, now: Time, claim: Option<Claim>, outcome: Outcome) -> Outcome {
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
    fn import(&mut self, now: Now, request: &Request, out: &mut Vec<u8>) {
        if let Some(step) = decode_step(request.commands) {
            let (store, changes) = (&mut self.store, &mut self.changes);
            let execution =
                StepRunner::default().run(step, store, changes, (now.wall, MAX_WORK), out);
            return execution
                .refusal
                .into_iter()
                .for_each(|it| Reply::Error(it.to_string()).encode(out));
        }
        let piece = Piece::decode(request.commands).expect("it has been checked");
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

    /// Whether a new write must be refused while memory is short. One that cannot grow the data
    /// still leaves a receipt, and tokens could leave those without end. A slot is reused, so a
    /// session without a token can always delete.
    #[cold]
    fn needs_memory(&self, request: &Request, run: &Run) -> bool {
        run.may_grow || (run.is_write && request.token.is_some() && self.has_too_many_receipts())
    }

    pub fn has_too_many_receipts(&self) -> bool {
        self.receipts.memory_bytes() > self.store.memory_bytes().max(MIN_RECEIPT_ROOM_BYTES)
    }
}

/// Answers a request that the store has undone. `is_final` says that it had all the time that any
/// request can have. With no outcome, the refusal is each command's own error: it takes a number
/// and leaves a receipt, so that every other attempt at the request gets the same answer.
#[cold]
fn refuse(
    refusal: Refusal,
    is_final: bool,
    request: &Request,
    run: &Run,
    out: &mut Vec<u8>,
) -> Option<Outcome> {
    let is_only_attempt = request.attempt == Attempt::First || !run.is_write;
    match refusal {
        Refusal::Work | Refusal::Reply if !is_final => return Some(Outcome::Deferred),
        // A retry is owed a result, and might otherwise wait for ever for room.
        Refusal::Memory if request.attempt != Attempt::Retry => return Some(Outcome::OutOfMemory),
        // Each of them may be fine alone.
        _ if run.count > 1 && is_only_attempt => {
            out.extend_from_slice(RUN_TOO_LARGE.as_bytes());
            return Some(Outcome::Invalid);
        }
        _ => {}
    }
    let error =
        Reply::Error(if run.count > 1 { RUN_TOO_LARGE.into() } else { refusal.to_string() });
    (0..run.count).for_each(|_| error.encode(out));
    None
}

#[inline(always)]
fn claim_of(client: ClientId, request: &Request) -> Claim {
    let Request { stamp, attempt, .. } = *request;
    let (caller, number, fingerprint) = match request.token {
        None => (Caller::ReceiptSlot(client, request.slot), request.serial, 0),
        Some(token) => {
            (Caller::Session(token.session), token.number, xxh3_64(request.commands) as u32)
        }
    };
    Claim { caller, number, fingerprint, stamp, attempt }
}
