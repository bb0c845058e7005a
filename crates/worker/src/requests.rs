//! The hot path: from the bytes that arrived to the replies that leave.
//!
//! Nearly every request misses the cache twice, on a table slot and on the entry behind it. So
//! requests from all links are gathered into small batches, and each batch is walked three times:
//! to prefetch the slots, to prefetch the entries, and to execute.

use smallvec::SmallVec;
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Caller, ClientId, Now, SessionId, ShardId, Sweep, Time, Version, long_turn};
use tidemark_proto::{Event, Frame, Frames, Link, Outcome, Release, Request, Trust};
use tidemark_store::reply::{Item, Reader};
use tidemark_store::{Command, CommandError, Hint, Route, shard_of};

use super::budget::Budget;
use super::import::{Piece, memory_limit};
use super::shard::Shard;
use super::{CHORES_EVERY, Visitor, Worker};

/// About as many cache misses as a core can have outstanding.
const BATCH: usize = 24;
/// A link's requests are `Busy` while this much of its replies waits to be sent.
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// The channels of a trunk share that bound. Smaller replies than this are not added up for it:
/// one read cannot ask for enough of them to matter.
const LARGE_REPLY_BYTES: usize = 4 << 10;
/// Every command gets a reply, if only an error, and one frame must hold them all.
const MAX_RUN_COMMANDS: usize = 1 << 20;
/// No honest session is this far ahead: at the default interval it is half a day of versions.
const MAX_JUMP: u64 = 1 << 20;
/// How many keys a shard may expire between two batches of requests.
const EXPIRY_STEP: usize = 128;
/// How many shards may take such a step. Thousands of them would hold the loop for seconds.
const MAX_EXPIRING_SHARDS: usize = 128;

/// A request's commands, all checked, so that it can be run whole or not at all.
pub(super) struct Run<'a> {
    pub first: Command<'a>,
    rest: &'a [u8],
    pub is_write: bool,
    pub may_grow: bool,
    pub count: u32,
    /// The request holds a [`Piece`] of a restore instead of commands.
    pub is_import: bool,
    /// It is a native client's write, and memory is limited, so its receipt needs room too.
    pub needs_slot_room: bool,
}

impl<'a> Run<'a> {
    #[inline]
    fn parse(commands: &'a [u8]) -> Result<Run<'a>, CommandError> {
        let (first, rest) = Command::parse(commands)?;
        let (is_write, may_grow) = (first.is_write(), first.may_grow());
        let (mut run, mut unread) = (
            Run {
                first,
                rest,
                is_write,
                may_grow,
                count: 1,
                is_import: false,
                needs_slot_room: false,
            },
            rest,
        );
        while !unread.is_empty() {
            run.count += 1;
            if run.count as usize > MAX_RUN_COMMANDS {
                return Err(CommandError::TooMany(MAX_RUN_COMMANDS));
            }
            let (command, after) = Command::parse(unread)?;
            run.is_write |= command.is_write();
            run.may_grow |= command.may_grow();
            unread = after;
        }
        Ok(run)
    }

    /// It is admitted as any write is, and held to the memory limit if `may_grow`. Its one command
    /// is never run.
    #[cold]
    fn import(may_grow: bool) -> Run<'a> {
        let run = Run::parse(b"\x01\x04ping").expect("that is a command");
        Run { is_write: true, may_grow, is_import: true, ..run }
    }

    /// Whether a key is another shard's, where nobody else would look for it. Keys in several slots
    /// are not checked: only a gateway sends those, once it has divided them by shard.
    #[inline]
    fn is_misrouted(&self, shard: ShardId, shards: usize) -> bool {
        self.commands().any(|command| {
            matches!(command.route(), Ok(Route::Slot(slot)) if shard_of(slot, shards) != shard)
        })
    }

    #[inline]
    pub fn commands(&self) -> impl Iterator<Item = Command<'a>> {
        let mut rest = self.rest;
        std::iter::once(self.first).chain(std::iter::from_fn(move || {
            let unread = Some(rest).filter(|bytes| !bytes.is_empty())?;
            let (command, after) = Command::parse(unread).expect("the whole run has been checked");
            rest = after;
            Some(command)
        }))
    }
}

struct Pending<'a> {
    link: Link,
    client: ClientId,
    request: Request<'a>,
    run: Run<'a>,
    /// The next stage of prefetching.
    hint: Hint,
    prefetches: u8,
}

type Batch<'a> = SmallVec<[Pending<'a>; BATCH]>;
/// Places in a batch.
type Places = SmallVec<[u8; BATCH]>;

impl Worker {
    /// Like [`handle_event`](Self::handle_event) for each, but faster.
    pub fn handle_events(&mut self, now: Now, events: &[Event]) {
        if events.is_empty() {
            return;
        }
        self.budget.begin_turn(now.time);
        // Weighed afresh, so that a write is never refused for memory that has since been freed.
        self.weigh(now.time);
        let mut batch = Batch::new();
        self.large_replies.clear();
        for event in events {
            match event {
                Event::Received(link, bytes) => self.handle_frames(now, *link, bytes, &mut batch),
                Event::Accepted(link, trust) if self.links.is_open(*link) => {
                    self.handle_accepted(*link, *trust);
                }
                Event::Accepted(..) => {}
                Event::Closed(link) => self.close(now.time, *link),
            }
        }
        self.execute(now, &mut batch);
        self.review_lease(now);
    }

    fn weigh(&mut self, now: Time) {
        if self.budget.needs_backlog() {
            let bound = self.config.tuning.max_uncommitted_bytes;
            let (mut bytes, mut is_any_raised) = (0, false);
            for shard in self.shards.iter_mut() {
                bytes += shard.uncommitted_bytes();
                is_any_raised |= shard.review_bound(bound);
            }
            self.budget.note_backlog(bytes, bound, is_any_raised);
        }
        let used = || self.shards.iter().map(|shard| shard.memory_bytes()).sum();
        let in_slots = || self.shards.iter().map(|shard| shard.receipts.slot_bytes()).sum();
        let tuning = &self.config.tuning;
        self.budget.weigh(tuning.max_memory_bytes, tuning.refusal_reserve_bytes, used, in_slots);
        let uncommitted = || self.shards.iter().map(Shard::uncommitted_bytes).sum::<usize>();
        let allowance = self.budget.uncommitted_allowance(tuning.max_uncommitted_bytes);
        let passed = allowance.filter(|&most| uncommitted() > most);
        self.budget.shard_share_bytes = passed.and_then(|most| self.throttle(now, most));
    }

    /// Returns each shard's share, if writes must wait for more than `allowance` to be committed.
    #[cold]
    fn throttle(&mut self, now: Time, allowance: usize) -> Option<usize> {
        let max_age = self.view.as_ref()?.settings.max_loss;
        let (mut bytes, mut stalled_bytes, mut unsealed_bytes, mut shards) = (0, 0, 0, 0);
        let mut overdue_work = 0;
        for shard in self.shards.iter() {
            (bytes, shards) = (bytes + shard.uncommitted_bytes(), shards + 1);
            if shard.versions.oldest_uncommitted().is_some_and(|oldest| now >= oldest + max_age) {
                stalled_bytes = stalled_bytes.max(shard.uncommitted_bytes());
            } else {
                overdue_work += shard.overdue_work;
            }
            if shard.versions.is_used() && shard.versions.open() == self.highest {
                unsealed_bytes += shard.unsealed_bytes();
            }
        }
        // One shard that cannot commit must not keep long writes from all the others.
        if bytes - stalled_bytes <= allowance {
            return None;
        }
        if unsealed_bytes > allowance / 2 {
            (self.highest, self.tend_at) = (self.highest.next(), now);
        }
        if self.budget.shard_share_bytes.is_none() {
            self.shards.for_each_untouched(Shard::note_throttled);
        }
        self.budget.has_overdue_room = overdue_work < allowance;
        Some(allowance.div_ceil(2 * shards))
    }

    #[inline]
    fn handle_frames<'a>(&mut self, now: Now, link: Link, bytes: &'a [u8], batch: &mut Batch<'a>) {
        let is_client = self.visitor(link).is_some_and(|it| it.trust == Trust::Client);
        long_turn::expect_bytes(bytes.len());
        let mut frames = Frames(bytes);
        while let Some(frame) = if is_client { frames.next_from_client() } else { frames.next() } {
            if !self.links.is_open(link) {
                return;
            }
            match frame {
                Ok(Frame::Request(request)) if Budget::is_long_to_read(request.commands.len()) => {
                    self.handle_large(now, link, request, batch);
                }
                Ok(Frame::Request(request)) => {
                    self.gather(link, request, batch);
                    if batch.len() == BATCH {
                        self.execute(now, batch);
                    }
                }
                Ok(Frame::Message(message)) => {
                    self.execute(now, batch);
                    self.handle_message(now, link, *message);
                }
                Ok(Frame::Reply(_)) | Err(_) => {
                    tracing::warn!("closing a connection that sent a malformed frame");
                    self.close(now.time, link);
                }
            }
        }
    }

    /// Runs it alone, or refuses it without even reading it.
    #[cold]
    fn handle_large<'a>(
        &mut self,
        now: Now,
        link: Link,
        request: Request<'a>,
        batch: &mut Batch<'a>,
    ) {
        self.execute(now, batch);
        if !self.budget.allows_long() {
            return request.reply(self.links.out(link), |_| Outcome::Deferred);
        }
        self.gather(link, request, batch);
        self.execute(now, batch);
        self.budget.spend(request.commands.len());
    }

    #[inline]
    fn gather<'a>(&mut self, link: Link, request: Request<'a>, batch: &mut Batch<'a>) {
        let Some(Visitor { trust, client: Some(client), restore, is_misdirected, .. }) =
            self.visitor(link)
        else {
            return self.reject(link, &request, "this connection has not been welcomed");
        };
        if request.token.is_some() && trust != Trust::Peer {
            return self.reject(link, &request, "only a gateway may speak for a token");
        }
        // While a restore is unfinished only it is served, and it is served at no other time.
        let is_admitted = restore == self.view.as_ref().and_then(|view| Some(view.restore?.id));
        let Some(shard) = self.shards.get(request.shard).filter(|_| is_admitted && !is_misdirected)
        else {
            return request.reply(self.links.out(link), |_| Outcome::Busy);
        };
        let is_import = restore.is_some() && Piece::decode(request.commands).is_some();
        let run = match is_import {
            true => Ok(Run::import(self.is_too_full_to_import())),
            false => Run::parse(request.commands),
        };
        let shards = self.view.as_ref().map_or(1, |view| view.settings.shards);
        match run {
            Ok(run) if run.is_misrouted(request.shard, shards) => {
                self.reject(link, &request, "ERR the key belongs to another shard");
            }
            Ok(mut run) => {
                if run.is_write && request.token.is_none() {
                    run.needs_slot_room = trust == Trust::Client && self.budget.limits_slots();
                    shard.receipts.prefetch(client, request.slot);
                }
                let hint = shard.store.hint(run.first);
                batch.push(Pending { link, client, request, run, hint, prefetches: 0 });
            }
            Err(error) => self.reject(link, &request, &error.to_string()),
        }
    }

    #[cold]
    fn is_too_full_to_import(&self) -> bool {
        // So that an earlier release's full cluster still fits a like one.
        let excused = |shard: &Shard| shard.store.once_uncounted_bytes();
        let used: usize =
            self.shards.iter().map(|it| it.memory_bytes().saturating_sub(excused(it))).sum();
        self.config.tuning.max_memory_bytes.is_some_and(|limit| used > memory_limit(limit))
    }

    #[cold]
    fn reject(&mut self, link: Link, request: &Request, reason: &str) {
        request.reply(self.links.out(link), |out| {
            out.extend_from_slice(reason.as_bytes());
            Outcome::Invalid
        });
    }

    /// A sorted set takes several more stages of prefetching than a plain key, each waiting for the
    /// last. So the plain requests run in between, and the waits cost nothing. Every request is a
    /// different session's, so their order is free.
    fn execute(&mut self, now: Now, batch: &mut Batch) {
        let writes = batch.iter().filter(|it| it.request.token.is_some() && it.run.is_write);
        self.touch_receipts(
            writes.filter_map(|it| Some((it.request.shard, it.request.token?.session))),
        );
        let (mut ready, mut fetching) = (Places::new(), Places::new());
        for (place, pending) in batch.iter_mut().enumerate() {
            let places = if self.prefetch(pending) { &mut fetching } else { &mut ready };
            places.push(place as u8);
        }
        let mut answered = 0;
        while answered < batch.len() {
            if let Some(&place) = ready.get(answered) {
                self.answer(now, &batch[usize::from(place)]);
                answered += 1;
            }
            fetching.retain(|place| {
                let has_more = self.prefetch(&mut batch[usize::from(*place)]);
                ready.extend((!has_more).then_some(*place));
                has_more
            });
        }
        self.requests += batch.len() as u64;
        batch.clear();
    }

    /// Token sessions' receipts number in the millions, so nearly every one misses the cache.
    #[inline]
    fn touch_receipts(&self, sessions: impl Iterator<Item = (ShardId, SessionId)>) {
        let found =
            sessions.filter_map(|(shard, id)| Some((&self.shards.get(shard)?.receipts, id)));
        let found: SmallVec<[_; BATCH]> = found.collect();
        found.iter().for_each(|&(receipts, session)| receipts.touch(session));
        found.iter().for_each(|&(receipts, session)| receipts.touch_tombstones(session));
    }

    /// Starts the next stage, and says whether there is another.
    #[inline]
    fn prefetch(&self, pending: &mut Pending) -> bool {
        let shard = self.shards.get(pending.request.shard);
        pending.prefetches = pending.prefetches.saturating_add(1);
        shard.is_some_and(|shard| shard.store.prefetch(&mut pending.hint))
    }

    #[inline]
    fn answer(&mut self, now: Now, pending: &Pending) {
        let Pending { link, client, request, run, prefetches, .. } = pending;
        if self.budget.needs_weighing() {
            self.weigh(now.time);
        }
        let may_answer = self.is_open_for_work()
            && self.budget.allows_any()
            && self.uplink.has_lease(now)
            && (self.large_replies.is_empty() || !self.is_glutted(*link));
        let view = self.view.as_ref().expect("a shard is loaded only under a view");
        let (tuning, out) = (&self.config.tuning, self.links.out(*link));
        let is_welcome = may_answer
            && (request.worldline == view.frontier.worldline
                || planted("accept another world-line"))
            && out.len() < MAX_UNSENT_BYTES;
        let (max_age, max_bytes) = (view.settings.max_loss, tuning.max_uncommitted_bytes);
        let mut refusal = Outcome::Busy;
        let shard = self.shards.get_mut(request.shard).and_then(|shard| {
            let is_open = is_welcome && shard.is_serving() && !shard.is_paused;
            let (bytes, removals) = (request.commands.len(), &mut self.budget.removals);
            if is_open
                && !(shard.can_log(run, bytes) && removals.admits(shard, run, bytes, now.time))
            {
                // `Busy` would make the client hold back its reads and deletions too.
                refusal = Outcome::Deferred;
                return None;
            }
            let is_admitted = is_open
                && (self.budget.shard_share_bytes.is_none_or(|it| shard.has_share_for(run, it))
                    || self.budget.spares(request.versions_waited))
                && shard.admits(now.time, request.versions_waited, max_age, max_bytes);
            if is_open && !is_admitted && shard.versions.open() > self.highest {
                (self.highest, self.tend_at) = (shard.versions.open(), now.time);
            }
            is_admitted.then_some(shard)
        });
        let unsent_bytes = out.len();
        request.reply(out, |out| {
            let Some(shard) = shard else { return refusal };
            if request.after.is_some_and(|after| {
                after.shard.index() >= view.settings.shards
                    || after.version.0 > self.highest.0 + MAX_JUMP
            }) {
                out.extend_from_slice(b"the request depends on a version that cannot exist");
                return Outcome::Invalid;
            }
            // A receipt whose stamp is ahead of the cut would not expire until the cut got there.
            if run.is_write && request.stamp.version() > shard.versions.open() {
                if request.stamp.version().0 > self.highest.0 + MAX_JUMP {
                    out.extend_from_slice(b"the request's stamp names a version that cannot exist");
                    return Outcome::Invalid;
                }
                shard.advance_to(request.stamp.version(), now.time);
            }
            let start = out.len();
            let aside = (!shard.is_writable).then(|| shard.begin_unlogged(now.time, request));
            let mut outcome = shard.execute(now, *client, request, run, &mut self.budget, out);
            if aside.is_some_and(|earlier| !shard.end_unlogged(*earlier)) {
                out.truncate(start);
                outcome = Outcome::Deferred;
            }
            // Only now, since the open version's changes may have been set aside.
            if request.asks_last_change && !run.is_write && matches!(outcome, Outcome::Ran(_)) {
                shard.final_reads += u64::from(run.count);
                let is_spared = planted("overlook a deletion")
                    && matches!(Reader::new(&out[start..]).next(), Ok(Item::Nil));
                outcome = Outcome::Ran(if is_spared { Version(0) } else { shard.last_change(run) });
            }
            shard.load_meter.add(*prefetches, request.commands.len() + out.len() - start);
            if shard.versions.open() > self.highest {
                (self.highest, self.tend_at) = (shard.versions.open(), now.time);
            } else if let Some(due) = shard.versions.seal_due(tuning.checkpoint) {
                self.tend_at = self.tend_at.min(due);
            }
            outcome
        });
        let reply_bytes = out.len() - unsent_bytes;
        if reply_bytes > LARGE_REPLY_BYTES {
            *self.large_replies.entry(self.links.connection_of(*link)).or_default() += reply_bytes;
        }
    }

    #[cold]
    fn is_glutted(&self, link: Link) -> bool {
        let bytes = self.large_replies.get(&self.links.connection_of(link));
        bytes.is_some_and(|&bytes| bytes >= MAX_UNSENT_BYTES)
    }

    /// A hint from before a rollback could name a request number that has since been reused.
    pub(super) fn release_receipts(&mut self, now: Time, releases: &[Release]) {
        let worldline = self.view.as_ref().map(|view| view.frontier.worldline);
        for batch in releases.chunks(BATCH) {
            self.touch_receipts(batch.iter().map(|hint| (hint.shard, hint.session)));
            for hint in batch.iter().filter(|hint| Some(hint.worldline) == worldline) {
                self.release_receipt(now, hint.shard, Caller::Session(hint.session), hint.number);
            }
        }
    }

    pub(super) fn release_receipt(&mut self, now: Time, id: ShardId, caller: Caller, number: u64) {
        let is_open = self.is_open_for_work();
        if let Some(shard) = self.shards.get_mut(id).filter(|it| is_open && it.may_log()) {
            shard.receipts.release(caller, number, shard.versions.open());
            shard.note_changes(now);
            self.tend_at = self.tend_at.min(now + CHORES_EVERY);
        }
    }

    /// Returns whether more keys or receipts may be due.
    pub(super) fn expire(&mut self, now: Now) -> bool {
        let Some(view) = self.view.as_ref().filter(|_| self.is_open_for_work()) else {
            return false;
        };
        let max_bytes = self.config.tuning.max_uncommitted_bytes;
        let sweep = Sweep {
            now: now.time,
            stamp: view.frontier.stamp(),
            retention: view.settings.retention(),
            is_short_of_memory: self.budget.is_out_of_memory(),
            tombstones: self.config.tuning.tombstones,
        };
        let first = std::mem::take(&mut self.expire_from);
        let (mut has_more, mut steps) = (first > 0, 0);
        for (place, shard) in self.shards.iter_mut().enumerate().skip(first) {
            if steps == MAX_EXPIRING_SHARDS {
                self.expire_from = place;
                return true;
            }
            shard.import.take_if(|_| view.restore.is_none());
            if shard.may_log()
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
