//! The hot path: from the bytes that arrived to the replies that leave.
//!
//! Requests are checked and gathered into a [`Batch`], and then each is [admitted](admit) and given to its
//! shard.

pub(crate) mod admit;
mod batch;
mod blocking;
mod durable_reads;
mod gather;
mod in_order;
mod late;
mod waiters;

use std::collections::BTreeMap;

use tidemark_command::reply::{Item, Reader};
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Caller, Now, ShardId, Sweep, Time, Version};
use tidemark_proto::{Busy, Link, Outcome, Release, SteadyClock, View};
use tidemark_store::{Hint, MAX_BATCH};

use self::admit::{Applicant, Conditions, Cost, NOT_SERVING, admit};
pub(super) use self::batch::Batch;
use self::durable_reads::DurableReads;
use self::late::LateRequests;
use self::waiters::Waiters;
use super::Tuning;
use super::backpressure::Logs;
use super::budget::Budget;
use super::context::{CHORES_EVERY, Context, Timer};
use super::memory::{Usage, trim_watches};
use super::mirrors;
use super::run::Pending;
use super::shard::Shard;

/// A link's requests are `Busy` while this much of its replies waits to be sent.
pub(super) const MAX_UNSENT_BYTES: usize = 64 << 20;
/// The channels of a trunk share that bound. Smaller replies than this are not added up for it:
/// one read cannot ask for enough of them to matter.
const LARGE_REPLY_BYTES: usize = 4 << 10;
/// No honest session is this far ahead: at the default interval it is half a day of versions.
pub(super) const MAX_JUMP: u64 = 1 << 20;
/// How many keys a shard may expire between two batches of requests.
const EXPIRY_STEP: usize = 128;
/// How many shards may take such a step. Thousands of them would hold the loop for seconds.
const MAX_EXPIRING_SHARDS: usize = 128;

#[derive(Default)]
pub(super) struct Requests {
    pub budget: Budget,
    pub waiters: Waiters,
    pub durable_reads: DurableReads,
    /// Says whether an attempt is late.
    pub clock: SteadyClock,
    pub late: LateRequests,
    /// How many have been given to shards.
    pub count: u64,
    /// The bytes of large replies that each connection has been given in this turn.
    large_replies: BTreeMap<u32, usize>,
    /// Those of all turns.
    pub large_reply_bytes: u64,
    /// The place among the shards at which the last step of expiry was cut short, or else 0.
    expire_from: usize,
    /// The link of a gateway on this thread.
    in_order: Option<Link>,
    /// When that gateway's latest turn began.
    in_order_at: Option<Time>,
}

impl Requests {
    pub fn new(tuning: &Tuning) -> Requests {
        let mut requests = Requests::default();
        requests.budget.disks.limits = tuning.window;
        requests
    }

    pub fn begin_turn(&mut self, cx: &mut Context, now: Time) {
        self.large_replies.clear();
        self.budget.begin_turn(now);
        // Memory is measured afresh, so that a write is never refused for memory that has since been freed.
        self.weigh(cx, now);
    }

    pub fn weigh(&mut self, cx: &mut Context, now: Time) {
        if self.budget.needs_backlog() {
            let bound = cx.config.tuning.max_uncommitted_bytes;
            let (mut bytes, mut is_any_raised) = (0, false);
            for shard in cx.shards.iter_mut() {
                bytes += shard.uncommitted_bytes();
                is_any_raised |= shard.bound.review(shard.uncommitted_bytes(), bound);
            }
            self.budget.note_backlog(bytes, bound, is_any_raised);
        }
        if self.budget.needs_weighing() {
            trim_watches(cx);
        }
        let tuning = &cx.config.tuning;
        self.budget.weigh(tuning.max_memory_bytes, tuning.refusal_reserve_bytes, || Usage::of(cx));
        let uncommitted = || cx.shards.iter().map(Shard::uncommitted_bytes).sum::<usize>();
        let allowance = self.budget.uncommitted_allowance(tuning.max_uncommitted_bytes);
        let passed = allowance.filter(|&most| uncommitted() > most);
        self.budget.shard_share_bytes = passed.and_then(|most| self.throttle(cx, now, most));
    }

    /// Returns each shard's share, if writes must wait for more than `allowance` to be committed.
    #[cold]
    fn throttle(&mut self, cx: &mut Context, now: Time, allowance: usize) -> Option<usize> {
        let max_age = cx.view.as_ref()?.settings.max_loss;
        let (mut bytes, mut stalled_bytes, mut unsealed_bytes, mut shards) = (0, 0, 0, 0);
        let mut overdue_work = 0;
        for shard in cx.shards.iter() {
            (bytes, shards) = (bytes + shard.uncommitted_bytes(), shards + 1);
            if shard.versions.oldest_uncommitted().is_some_and(|oldest| now >= oldest + max_age) {
                stalled_bytes = stalled_bytes.max(shard.uncommitted_bytes());
            } else {
                overdue_work += shard.throttle.overdue_work();
            }
            if shard.versions.is_used() && shard.versions.open() == cx.highest {
                unsealed_bytes += shard.unsealed_bytes();
            }
        }
        // One shard that cannot commit must not keep long writes from all the others.
        if bytes - stalled_bytes <= allowance {
            return None;
        }
        if unsealed_bytes > allowance / 2 {
            cx.highest = cx.highest.next();
            cx.timers.set_by(Timer::Tend, now);
        }
        if self.budget.shard_share_bytes.is_none() {
            cx.shards.for_each_untouched(Shard::note_throttled);
        }
        self.budget.has_overdue_room = overdue_work < allowance;
        Some(allowance.div_ceil(2 * shards))
    }

    #[inline(never)]
    pub fn execute(&mut self, cx: &mut Context, now: Now, batch: &mut Batch) {
        if batch.len() == 0 {
            return;
        }
        batch.prefetch(&cx.shards);
        let is_open = cx.may_answer(now);
        self.clock.watch(now);
        self.count += batch.len() as u64;
        batch.drain(
            #[inline(always)]
            |pending, hint| self.answer(cx, now, is_open, pending, hint),
        );
    }

    /// `is_open` says whether the worker may answer at all.
    #[inline(always)]
    fn answer(
        &mut self,
        cx: &mut Context,
        now: Now,
        is_open: bool,
        pending: &Pending,
        hint: &Hint,
    ) {
        let (Pending { link, frame, run, .. }, request) = (pending, pending.frame.decode());
        if self.budget.needs_weighing() {
            self.weigh(cx, now.time);
        }
        let has_large_replies = !self.large_replies.is_empty() && self.has_reply_backlog(cx, *link);
        let view = cx.view.as_ref().expect("a shard is loaded only under a view");
        // A library has brought this token to the worker, where its application has no subscribers.
        let is_routed = request.token.is_some() && cx.links.is_looped(*link);
        let publisher = (!is_routed).then(|| pending.client.process());
        let is_followed =
            !(request.is_plain || request.asks_last_change) && self.in_order != Some(*link);
        let is_held = is_followed && mirrors::is_worth_holding(cx, *link, &request);
        let out = if is_held { &mut cx.holds.frames } else { cx.links.out(*link) };
        let (tuning, mut named) = (&cx.config.tuning, None);
        let applicant = Applicant {
            worldline: request.worldline,
            versions_waited: request.versions_waited,
            cost: Cost::Request(run, request.commands.len()),
            has_reply_backlog: has_large_replies
                || (!is_held && out.len() >= MAX_UNSENT_BYTES)
                || (request.asks_last_change && !self.durable_reads.has_room()),
        };
        let max_uncommitted_bytes = tuning.max_uncommitted_bytes;
        let conditions = Conditions { now: now.time, is_open, view, max_uncommitted_bytes };
        let shard = cx.shards.get_mut(request.shard).ok_or(NOT_SERVING).and_then(|shard| {
            let verdict = admit(shard, &mut self.budget, conditions, applicant);
            if verdict == Err(Outcome::Busy(Busy::Uncommitted))
                && shard.versions.open() > cx.highest
            {
                cx.highest = shard.versions.open();
                cx.timers.set_by(Timer::Tend, now.time);
            }
            verdict.map(|()| shard)
        });
        let (unsent_bytes, mut is_durable_read) = (out.len(), false);
        let is_admitted = shard.is_ok();
        frame.reply(
            out,
            #[inline(always)]
            |out| {
                let request = frame.decode();
                let shard = match shard {
                    Ok(shard) => shard,
                    Err(refusal) => return refusal,
                };
                if request.after.is_some_and(|after| {
                    after.shard.index() >= view.settings.shards
                        || after.version.0 > cx.highest.0 + MAX_JUMP
                }) {
                    out.extend_from_slice(b"the request depends on a version that cannot exist");
                    return Outcome::Invalid;
                }
                // A receipt whose stamp is ahead of the cut would not expire until the cut got there.
                if run.is_write && request.stamp.version() > shard.versions.open() {
                    if request.stamp.version().0 > cx.highest.0 + MAX_JUMP {
                        out.extend_from_slice(
                            b"the request's stamp names a version that cannot exist",
                        );
                        return Outcome::Invalid;
                    }
                    shard.advance_to(request.stamp.version(), now.time);
                }
                let (start, was_used) = (out.len(), shard.versions.is_used());
                let open = shard.versions.open();
                let aside =
                    (!shard.is_writable).then(|| shard.begin_unlogged(now.time, request.after));
                shard.set_publisher(publisher);
                let clocks = (now, self.clock.at(now.time));
                let mut outcome = shard.execute(clocks, pending, hint, &mut self.budget, out);
                if let Outcome::Late { is_kept, .. } = &mut outcome {
                    *is_kept = run.blocking.is_none() && self.late.keep(now.time, *link, &request);
                }
                if aside.is_some_and(|earlier| !shard.end_unlogged(*earlier)) {
                    out.truncate(start);
                    outcome = Outcome::Deferred;
                }
                // Only now, since the open version's changes may have been set aside.
                if frame.decode().asks_last_change
                    && !run.is_write
                    && let Outcome::Ran(version) | Outcome::Streamed(version) = &mut outcome
                {
                    is_durable_read = !planted("a durable read trusts the lease");
                    shard.counts.final_reads += u64::from(run.count);
                    let is_spared = planted("overlook a deletion")
                        && matches!(Reader::new(&out[start..]).next(), Ok(Item::Nil));
                    *version = if is_spared { Version(0) } else { shard.last_change(run) };
                }
                if let Outcome::Streamed(version) = outcome {
                    let owed_to = (is_followed && !is_held).then_some(*link);
                    named = Some((request.worldline, shard.append_parts(version, owed_to, out)));
                }
                shard.load_meter.add(hint.stages(), frame.commands.len() + out.len() - start);
                if shard.versions.open() > cx.highest {
                    cx.highest = shard.versions.open();
                    cx.timers.set_by(Timer::Tend, now.time);
                } else if (!was_used || shard.versions.open() > open)
                    && let Some(due) = shard.versions.seal_due(tuning.checkpoint)
                {
                    cx.timers.set_by(Timer::Tend, due);
                }
                outcome
            },
        );
        let reply_bytes = out.len() - unsent_bytes;
        if is_admitted {
            cx.grants.note_work(*link, frame.commands.len(), reply_bytes);
        }
        if is_durable_read {
            let reply = out.split_off(unsent_bytes);
            frame.reply(out, |_| Outcome::Held);
            self.durable_reads.hold(cx.uplink.request_renewal(), *link, frame, reply);
            cx.tend_by(now.time);
        } else if is_held {
            cx.holds.add(&mut cx.links, *link, unsent_bytes, named);
        }
        if reply_bytes > LARGE_REPLY_BYTES {
            self.large_reply_bytes += reply_bytes as u64;
            *self.large_replies.entry(cx.links.connection_of(*link)).or_default() += reply_bytes;
        }
    }

    #[cold]
    fn has_reply_backlog(&self, cx: &Context, link: Link) -> bool {
        let bytes = self.large_replies.get(&cx.links.connection_of(link));
        bytes.is_some_and(|&bytes| bytes >= MAX_UNSENT_BYTES)
    }

    /// Holds large writes to what the disks can take.
    pub fn review_backpressure(&mut self, cx: &Context, now: Time) {
        let Some(View { settings, .. }) = &cx.view else { return };
        let logs = Logs::of(&cx.shards, now, settings.max_loss);
        let sharers = usize::from(cx.config.node_workers) * settings.full_copies();
        self.budget.disks.review(now, logs, settings.max_loss, sharers);
    }

    /// Returns whether more keys or receipts may be due.
    pub fn expire(&mut self, cx: &mut Context, now: Now) -> bool {
        self.late.expire(now.time);
        let Some(view) = cx.view.as_ref().filter(|_| cx.is_open_for_work()) else {
            return false;
        };
        let max_bytes = cx.config.tuning.max_uncommitted_bytes;
        let sweep = Sweep {
            now: now.time,
            cluster_uptime: if planted("age receipts by the worker's clock") {
                now.time
            } else {
                view.uptime.time()
            },
            stamp: view.frontier.stamp(),
            retention: view.settings.retention(),
            is_short_of_memory: self.budget.is_out_of_memory(),
            tombstones: cx.config.tuning.tombstones,
        };
        let first = std::mem::take(&mut self.expire_from);
        let (mut has_more, mut steps) = (first > 0, 0);
        for (place, shard) in cx.shards.iter_mut().enumerate().skip(first) {
            if steps == MAX_EXPIRING_SHARDS {
                self.expire_from = place;
                return true;
            }
            shard.import.take_if(|_| view.restore.is_none());
            // The backup's unfinished chains may need keys that have expired since.
            let is_being_restored =
                view.restore.as_ref().is_some_and(|it| !it.id.is_of_some_shards());
            if shard.may_log()
                && !is_being_restored
                && shard.has_room(now.time, view.settings.max_loss, max_bytes)
                && self.budget.removals.admits_expiry(shard, now)
            {
                let (bytes, unwritten_bytes) = (shard.unsealed_bytes(), shard.unwritten_bytes());
                let is_unfinished = shard.expire(now, sweep, EXPIRY_STEP);
                let logged_bytes = shard.unwritten_bytes() - unwritten_bytes;
                self.budget.removals.note_expiry(shard, logged_bytes, now.time);
                steps += usize::from(is_unfinished || shard.unsealed_bytes() > bytes);
                has_more |= is_unfinished;
            }
        }
        has_more
    }
}

/// A hint from before a rollback could name a request number that has since been reused.
pub(super) fn release_receipts(cx: &mut Context, now: Time, releases: &[Release]) {
    let worldline = cx.view.as_ref().map(|view| view.frontier.worldline);
    for batch in releases.chunks(MAX_BATCH) {
        let found =
            batch.iter().filter_map(|it| Some((&cx.shards.get(it.shard)?.receipts, it.session)));
        found.clone().for_each(|(receipts, id)| receipts.prefetch_places(id, None));
        found.for_each(|(receipts, id)| receipts.prefetch_entries(id, None));
        for hint in batch.iter().filter(|hint| Some(hint.worldline) == worldline) {
            release_receipt(cx, now, hint.shard, Caller::Session(hint.session), hint.number);
        }
    }
}

pub(super) fn release_receipt(
    cx: &mut Context,
    now: Time,
    id: ShardId,
    caller: Caller,
    number: u64,
) {
    let is_open = cx.is_open_for_work();
    if let Some(shard) = cx.shards.get_mut(id).filter(|it| is_open && it.may_log()) {
        shard.receipts.release(caller, number, shard.versions.open());
        shard.note_changes(now);
        cx.timers.set_by(Timer::Tend, now + CHORES_EVERY);
    }
}
