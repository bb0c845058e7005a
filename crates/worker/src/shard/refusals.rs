//! Refusing a request so that no other attempt at it can run later, or be told something else.
//!
//! A refusal is made final in one of two ways. While the worker is only a little past its memory
//! limit, a token's `OOM` gets a receipt like any reply. Beyond that there is no room for receipts,
//! so the shard *closes* the request's stamp, and refuses every new write whose token is no newer.
//!
//! A run of several commands shares one bound on work. If it passes that, none of it has run, and
//! its slot records the refusal. A gateway then sends the commands again one by one.

use tidemark_command::Reply;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Attempt, Caller, Claim, Time};
use tidemark_proto::{Moment, ONE_CHAIN_CLAIM, Outcome, Request, StartBy};
use tidemark_store::Refusal;

use super::Shard;
use crate::budget::{Budget, MAX_REPLY_BYTES};
use crate::run::{Pending, Run};

const RUN_TOO_LARGE: &str =
    "ERR too much for one request, so none of it ran; send fewer commands at once";
const OUT_OF_MEMORY: &str = "OOM command not allowed when used memory > 'maxmemory'.";
/// About what a receipt of a refusal takes. It is spent as work, so that a turn of them is weighed.
const REFUSAL_RECEIPT_BYTES: usize = 256;
/// However little data a shard has, its receipts may take this much while memory is short.
const MIN_RECEIPT_ROOM_BYTES: usize = 1 << 20;

/// Why the store has undone a request's commands.
pub(super) struct Undone {
    pub refusal: Refusal,
    /// The least that the replies would take, if they were too long.
    pub reply_bytes: usize,
    /// Whether it had all the time that any request can have.
    pub is_final: bool,
    pub lacks_disk: bool,
    /// It waits for room as a whole: it turned out to add data, or the room has yet to be measured.
    pub awaits_disk: bool,
    /// Whether its slot has no room even for the receipt of a refusal.
    pub cannot_record: bool,
}

impl Shard {
    /// With no outcome, the refusal is each command's own error, and takes a number.
    #[cold]
    pub(super) fn refuse_undone(
        &mut self,
        now: Time,
        claim: Option<Claim>,
        Pending { frame, run, .. }: &Pending,
        Undone { refusal, reply_bytes, is_final, lacks_disk, awaits_disk, cannot_record }: Undone,
        out: &mut Vec<u8>,
    ) -> Option<Outcome> {
        let request = frame.decode();
        let room_bytes = request.reply_limit.bytes();
        Some(match refusal {
            _ if lacks_disk && (cannot_record || !run.is_write) => Outcome::Deferred,
            // One at a time they may fit, and a deletion need not wait for its neighbour.
            _ if lacks_disk && !awaits_disk && run.count > 1 && request.token.is_none() => {
                self.refuse_run(now, claim, RunRefusal::TooLarge, out)
            }
            _ if lacks_disk => self.not_run(now, claim, Outcome::Deferred),
            Refusal::Promised | Refusal::Held if cannot_record => Outcome::Deferred,
            // The commands of a longer run are sent singly, so that only this one waits.
            Refusal::Held if run.count == 1 || request.token.is_some() => {
                self.not_run(now, claim, Outcome::Deferred)
            }
            // The element may have come with the same run, whose commands must then be sent singly.
            Refusal::Promised if run.count == 1 => self.not_run(now, claim, Outcome::Deferred),
            Refusal::Work | Refusal::Reply if cannot_record && !is_final => Outcome::Deferred,
            _ if cannot_record => Outcome::OutOfMemory,
            Refusal::Reply if (room_bytes + 1..=MAX_REPLY_BYTES).contains(&reply_bytes) => {
                self.refuse_long(now, claim, reply_bytes, out)
            }
            Refusal::Work | Refusal::Reply if !is_final => {
                self.not_run(now, claim, Outcome::Deferred)
            }
            Refusal::Memory if request.token.is_none() => {
                self.refuse_run(now, claim, RunRefusal::OutOfMemory, out)
            }
            _ if run.count > 1 && request.token.is_none() => {
                self.refuse_run(now, claim, RunRefusal::TooLarge, out)
            }
            _ => {
                fail_each(run, &refusal.to_string(), out);
                return None;
            }
        })
    }

    /// Whether a new write must be refused while memory is short. One that cannot grow the data
    /// still leaves a receipt, and tokens could leave those without end. A gateway reuses its slots,
    /// so a connection's session can always delete. [`Budget::allows_receipt`] bounds other slots.
    #[cold]
    pub(super) fn needs_memory(&self, request: &Request, run: &Run) -> bool {
        run.may_grow || (run.is_write && request.token.is_some() && self.has_too_many_receipts())
    }

    pub(super) fn has_too_many_receipts(&self) -> bool {
        self.receipts.memory_bytes() > self.store.memory_bytes().max(MIN_RECEIPT_ROOM_BYTES)
    }

    /// Refuses a new write while the worker is past its memory limit. Any attempt with a token may be
    /// a repeat, so there the refusal is the command's own error, which every attempt gets.
    #[cold]
    pub(super) fn refuse_at_limit(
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
        self.fail_with_receipt(now, (request, &claim), run, budget, out)
    }

    /// Refuses a token's `CHAIN ONCE` for want of memory. Another client may then give its name an outcome, which
    /// would answer a retry. So it gets `OOM` only with a receipt, and stays in doubt while there is no room for one.
    #[cold]
    pub(super) fn refuse_order(
        &mut self,
        now: Time,
        (request, claim): (&Request, &Claim),
        run: &Run,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Outcome {
        match budget.is_out_of_memory() && (!budget.has_reserve() || self.has_too_many_receipts()) {
            false => self.fail_with_receipt(now, (request, claim), run, budget, out),
            true if planted("chains: an order's OOM leaves no receipt") => {
                self.close(now, claim, request, run, out)
            }
            true => Outcome::Doubted,
        }
    }

    fn fail_with_receipt(
        &mut self,
        now: Time,
        (request, claim): (&Request, &Claim),
        run: &Run,
        budget: &mut Budget,
        out: &mut Vec<u8>,
    ) -> Outcome {
        let start = out.len();
        fail_each(run, OUT_OF_MEMORY, out);
        budget.spend(REFUSAL_RECEIPT_BYTES);
        self.record_operation(request.after, now);
        self.counts.operations += u64::from(run.count);
        if !planted("keep no receipt of a token's OOM") {
            self.keep_receipt(claim, &out[start..]);
        }
        self.ran()
    }

    /// Refuses a token's write with no receipt, and with it every like write whose token is no newer.
    #[cold]
    pub(crate) fn close(
        &mut self,
        now: Time,
        claim: &Claim,
        request: &Request,
        run: &Run,
        out: &mut Vec<u8>,
    ) -> Outcome {
        reached("worker: refuses a token's write by its stamp");
        self.close_stamp(claim, run.may_grow);
        fail_each(run, OUT_OF_MEMORY, out);
        self.record_operation(request.after, now);
        self.counts.operations += u64::from(run.count);
        self.ran()
    }

    pub(super) fn close_stamp(&mut self, claim: &Claim, may_grow: bool) {
        self.receipts.release_before(claim);
        self.receipts.close(claim.stamp, may_grow);
        self.tail.iter_mut().for_each(|tail| self.receipts.note_closed(&mut tail.receipts));
    }

    /// Refuses a request in a slot, which then takes no number. A first attempt that finds no memory
    /// leaves no trace, since its sender knows whether it has sent another.
    #[cold]
    pub(super) fn refuse_run(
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
    pub(super) fn refuse_long(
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

    /// Refuses an attempt that came too late. That says nothing of any other.
    #[cold]
    pub(super) fn refuse_late(&mut self, now: Time, moment: Moment, claim: Claim) -> Outcome {
        reached("worker: refuses a late attempt");
        self.not_run(now, Some(claim), Outcome::Late { now: moment, is_kept: false })
    }

    /// The same, unless its sender has cancelled it. A receipt then binds every attempt, whatever the clocks say.
    #[cold]
    pub fn refuse_late_chain(
        &mut self,
        now: Time,
        moment: Moment,
        (request, claim): (&Request, &Claim),
        out: &mut Vec<u8>,
    ) -> Outcome {
        if request.start_by == StartBy::CANCELLED && claim.number == ONE_CHAIN_CLAIM {
            return self.refuse_run(now, Some(*claim), RunRefusal::Cancelled, out);
        }
        self.refuse_late(now, moment, *claim)
    }

    /// A request that is refused still lets its session's last receipt go.
    #[cold]
    pub(super) fn not_run(&mut self, now: Time, claim: Option<Claim>, outcome: Outcome) -> Outcome {
        claim.inspect(|claim| self.receipts.release_before(claim));
        self.note_changes(now);
        outcome
    }
}

/// Why a request as a whole did not run. A slot keeps this in place of replies, so that every other
/// attempt at the request is refused alike. No reply starts with any of these bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum RunRefusal {
    /// It is a chain that its sender no longer wants begun.
    Cancelled = 0xFB,
    /// Its command must wait for data.
    Blocked = 0xFC,
    /// Its replies would pass the limit that its sender gave.
    TooLong = 0xFD,
    OutOfMemory = 0xFE,
    /// Its commands are too much together, and each of them may be fine alone.
    TooLarge = 0xFF,
}

impl RunRefusal {
    #[inline]
    pub fn in_place_of(replies: &[u8]) -> Option<RunRefusal> {
        use RunRefusal::{Blocked, Cancelled, OutOfMemory, TooLarge, TooLong};
        [Cancelled, Blocked, TooLong, OutOfMemory, TooLarge]
            .into_iter()
            .find(|&it| replies == [it as u8])
    }

    #[cold]
    pub fn answer(self, out: &mut Vec<u8>) -> Outcome {
        match self {
            RunRefusal::Cancelled => Outcome::Cancelled,
            RunRefusal::Blocked => Outcome::Blocked { was_first: false },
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
pub(super) fn fail_each(run: &Run, error: &str, out: &mut Vec<u8>) {
    let error = Reply::Error(error.into());
    (0..run.count).for_each(|_| error.encode(out));
}
