//! Takes a connection's plain commands to their shards, and takes them back after a rollback.
//!
//! A lane is a list, linked through the queue, of the parts that wait to go to one shard. It sends
//! them in *batches*, one at a time, since a worker may reorder requests or refuse some of them.
//!
//! A shard defers a whole batch for one part, as for a write or an expired key on a full disk. If
//! that lasts until the timeout, each read that is due by then gets a *last try*, alone.

use std::ops::Range;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use slab::Slab;
use tidemark_client_core::{Answer, Call, Failure, Mode, OnDeferral, Replies};
use tidemark_command::reply::Reader;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Frontier, RanAt, Seq, Session, SessionId, ShardId, Time, WorldLine};

use super::entries::{Entries, EntryId, Part, State};
use crate::command::{Refusal, revoked};
use crate::thread::{
    BatchId, Demand, Forecast, Grant, MAX_SHARED_REPLY_BYTES, Purpose, Turn, with_grace,
};

/// Bounds a batch's commands. The size of its replies is not known beforehand, so batches start
/// short, and lengthen only while their replies stay under this too.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// A worker may defer writes of this size for as long as its disks are behind.
const LARGE_WRITE_BYTES: usize = 1 << 10;
const FIRST_BATCH_PARTS: u32 = 4;
const MAX_BATCH_PARTS: u32 = 256;
/// The parts of one read must all be held at once, so past this it fails.
const MAX_JOINED_BYTES: usize = 96 << 20;
/// A batch's parts time out together, when the last is due. So that the first is not answered much
/// too late, they are due within this fraction of the timeout.
const BATCH_SPREAD_DIVISOR: u32 = 16;

/// Which parts may be sent now.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// The parts before this one belong to the command at the front.
    pub front_end: EntryId,
    /// Whether that has several.
    pub is_joined: bool,
    /// Only parts before this one are sent.
    pub end: EntryId,
    pub extension: Extension,
    /// No part is sent or awaited past this, whenever it is due.
    pub cutoff: Time,
}

/// The time that parts are given beyond their own.
#[derive(Clone, Copy, Default)]
pub struct Extension {
    /// Being held back is no fault of the cluster's, so it gives parts their whole time again.
    pub earliest_due: Time,
    /// A timeout after the client last had a reply to read, or asked for one. It hears nothing until the
    /// front is answered, so the front is never given its whole time from any later moment.
    pub front_due: Time,
}

impl Bounds {
    /// The part is not due before this.
    #[inline]
    fn earliest_due(self, id: EntryId, grace_until: Time, op_timeout: Duration) -> Time {
        let Extension { earliest_due, front_due } = self.extension;
        if id >= self.front_end {
            return earliest_due.max(grace_until);
        }
        let last_grace = with_grace(Time(0), front_due, op_timeout);
        earliest_due.min(front_due).max(grace_until.min(last_grace))
    }
}

#[derive(Default)]
struct Lane {
    /// The first and last of the parts that wait.
    queued: Option<(EntryId, EntryId)>,
    is_in_flight: bool,
    /// The highest that its replies have named in this world-line.
    newest: Option<Seq>,
    /// Its shard has just answered, so nothing in it is due before this. Otherwise a pipeline that
    /// takes longer than the timeout would fail with no fault at all.
    grace_until: Time,
    /// When a batch last failed because its shard had deferred it.
    deferred_at: Time,
    /// Its large writes were deferred, and are held back until they are at the front. So a burst goes
    /// in order at the disks' pace, and none of it times out while the pipeline moves.
    awaits_front: bool,
}

struct Batch {
    shard: ShardId,
    first: EntryId,
    /// While it is in flight, all of its parts. Then, those that still refer to its replies.
    parts: u32,
    has_write: bool,
    /// When it was sent, if its shard may defer it while the disks are behind.
    large_write_at: Option<Time>,
    /// Whether a deferral makes its lane await the front.
    gives_way: bool,
    /// For its replies, while it is in flight.
    reserved_bytes: usize,
    /// What must be committed for its replies to be final, unless that is known to be so.
    needs: Option<(WorldLine, Seq)>,
    replies: Replies,
}

#[derive(Default)]
pub struct Lanes {
    pub is_durable: bool,
    /// Unless it `needs_review`, every lane and reply is of this world-line or is committed.
    worldline: WorldLine,
    needs_review: bool,
    /// Whether a part has timed out since the pipeline was last empty. No lane then awaits the front.
    pub has_timed_out: bool,
    /// Set when a large write has run amid deferrals. The commands behind it, even those still in
    /// the connection's input, have waited for the disks too, and count as held back.
    pub has_run_large_write: bool,
    lanes: HashMap<ShardId, Lane>,
    /// The lanes that have parts waiting and nothing in flight.
    ready: Vec<ShardId>,
    batches: Slab<Batch>,
    in_flight: usize,
    /// How many parts have their replies.
    pub replied: usize,
    max_parts: u32,
    pub forecast: Forecast,
    /// Of the replies that are held, and those that have room reserved.
    reply_bytes: usize,
    /// The second of those.
    reserved_bytes: usize,
}

impl Lanes {
    pub fn new(is_durable: bool) -> Lanes {
        Lanes { is_durable, max_parts: FIRST_BATCH_PARTS, ..Lanes::default() }
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// How many parts from the front may be sent, if their replies are to stay within `bytes`.
    #[inline]
    pub fn window(&self, bytes: usize) -> usize {
        if self.reply_bytes < bytes { bytes / self.forecast.bytes().max(1) } else { 0 }
    }

    #[inline]
    pub fn push(&mut self, queue: &mut Entries, id: EntryId) {
        let shard = queue.part(id).shard;
        let lane = self.lanes.entry(shard).or_default();
        if let Some((first, last)) = &mut lane.queued {
            if planted("put a plain command ahead of others") {
                return queue.part(id).next = std::mem::replace(first, id);
            }
            queue.part(std::mem::replace(last, id)).next = id;
        } else {
            lane.queued = Some((id, id));
            self.ready.extend((!lane.is_in_flight).then_some(shard));
        }
    }

    /// A part that waits in its lane is not due before this.
    pub fn earliest_due(
        &self,
        id: EntryId,
        part: &Part,
        bounds: Bounds,
        timeout: Duration,
    ) -> Time {
        self.lanes[&part.shard].earliest_due(id, part, bounds, timeout)
    }

    /// Gives up on the first part that waits in a lane.
    #[cold]
    pub fn expire(&mut self, queue: &mut Entries, shard: ShardId, why: Refusal) {
        let lane = self.lanes.get_mut(&shard).expect("a part waits in it");
        let id = lane.pop(queue).expect("a part waits in it");
        queue.part(id).state = State::Failed(Box::new(why));
        if lane.queued.is_none() {
            self.ready.retain(|&other| other != shard);
        }
    }

    /// Sends a batch from every lane that can. Returns whether any lane was held back.
    #[inline]
    pub fn send(&mut self, turn: &mut Turn, queue: &mut Entries, bounds: Bounds) -> bool {
        let mut ready = std::mem::take(&mut self.ready);
        ready.retain(|&shard| !self.send_batch(turn, queue, shard, bounds));
        self.ready = ready;
        !self.ready.is_empty()
    }

    /// Returns false if the lane is held back.
    #[inline]
    fn send_batch(
        &mut self,
        turn: &mut Turn,
        queue: &mut Entries,
        shard: ShardId,
        bounds: Bounds,
    ) -> bool {
        let lane = self.lanes.get_mut(&shard).expect("it is ready");
        let Bounds { front_end, is_joined, end, .. } = bounds;
        let (first, earliest) = loop {
            let Some((id, _)) = lane.queued else { return true };
            lane.awaits_front &= id >= front_end && !self.has_timed_out;
            if id >= end || lane.awaits_front {
                return false;
            }
            let earliest = lane.earliest_due(id, queue.part(id), bounds, turn.config.op_timeout);
            let is_forbidden = queue.part(id).is_forbidden;
            if !is_forbidden && turn.now.time < queue.part(id).due.max(earliest).min(bounds.cutoff)
            {
                break (id, earliest);
            }
            lane.pop(queue);
            let why = if is_forbidden { revoked() } else { Refusal::NotRun };
            queue.part(id).state = State::Failed(Box::new(why));
        };
        let expected_bytes = self.forecast.bytes();
        let size_of_reply = |part: &Part| expected_bytes.max(part.reply_bytes as usize);
        let ahead_of_turn = (first >= front_end).then_some(self.reply_bytes);
        let known_bytes = queue.part(first).reply_bytes as usize;
        let Some(mut grant) =
            turn.grant(Demand { known_bytes, expected_bytes, ahead_of_turn, is_part: is_joined })
        else {
            return false;
        };
        lane.pop(queue);
        let leader = queue.part(first);
        // On the durable port a read is spared the wait for any write behind it.
        let is_read_only = self.is_durable && !leader.is_write;
        let is_last_try = !leader.is_write && leader.due <= lane.deferred_at;
        let max_parts = if leader.travels_alone || is_last_try { 1 } else { self.max_parts };
        let latest = leader.due.max(earliest) + turn.config.op_timeout / BATCH_SPREAD_DIVISOR;
        let (mut id, mut parts, mut has_write, mut reply_bytes) = (first, 0, false, 0);
        turn.scratch.clear();
        let deadline = loop {
            turn.scratch.extend_from_slice(queue.bytes_of(id));
            let part = queue.part(id);
            (part.state, part.due, parts) = (State::Sent, part.due.max(earliest), parts + 1);
            has_write |= part.is_write;
            reply_bytes += size_of_reply(part);
            let due = part.due;
            let joins = lane.queued.filter(|&(next, _)| next < end).is_some_and(|(next, _)| {
                let bytes = turn.scratch.len() + queue.bytes_of(next).len();
                let next = queue.part(next);
                let fits = parts < max_parts && bytes <= MAX_BATCH_BYTES && next.due <= latest;
                let stays_out = (is_read_only && next.is_write) || lane.rules_out(next);
                let belongs = fits && !next.travels_alone && !stays_out;
                let needed_bytes = reply_bytes + size_of_reply(next);
                belongs
                    && (needed_bytes <= grant.limit.bytes()
                        || widen(turn, &mut grant, needed_bytes, self.reply_bytes))
            });
            if !joins {
                break due.min(bounds.cutoff);
            }
            id = lane.pop(queue).expect("it joins");
        };

        // The client would send the batch again by itself after a rollback, and so ahead of any
        // earlier part that the rollback took. A session that holds the newest such part's version
        // is told of its loss instead.
        let newest = lane.newest.filter(|_| !planted("resend a batch ahead of its turn"));
        let after = newest.map(|seq| RanAt::new(shard, seq));
        let session = session_after(self.worldline, after, turn.now.time);
        (lane.is_in_flight, self.in_flight) = (true, self.in_flight + 1);
        let (reserved_bytes, replies) = (grant.reserved_bytes, Replies::new());
        turn.reserve(grant);
        self.reply_bytes += reserved_bytes;
        self.reserved_bytes += reserved_bytes;
        let is_large_write = has_write && turn.scratch.len() >= parts as usize * LARGE_WRITE_BYTES;
        let gives_way = is_large_write
            && first >= front_end
            && bounds.cutoff == Time(u64::MAX)
            && !(self.has_timed_out || is_last_try);
        let batch = Batch {
            shard,
            first,
            parts,
            has_write,
            large_write_at: is_large_write.then_some(turn.now.time),
            gives_way,
            reserved_bytes,
            needs: None,
            replies,
        };
        let tag = turn.tag(Purpose::Batch(BatchId(self.batches.insert(batch) as u32)));
        let mode = if is_read_only { Mode::Read } else { Mode::Plain };
        // The client counts operations to report how many answered ones a rollback lost.
        let operations = if self.is_durable { 0 } else { parts };
        let call =
            Call { shard, commands: turn.scratch, operations, mode, deadline: Some(deadline) };
        let on_deferral =
            if is_last_try || gives_way { OnDeferral::Fail } else { OnDeferral::WaitAndTell };
        let origin = turn.origin(has_write);
        turn.core.submit_batch(turn.now, session, call, (grant.limit, on_deferral), origin, tag);
        if self.is_durable {
            turn.core.note_withheld();
        }
        if self.is_durable && has_write && queue.ids().len() == parts as usize {
            turn.core.expect_wait(shard);
        }
        true
    }

    /// Only takes note. Nothing may be sent or answered before the next [`review`](Self::review).
    #[inline]
    pub fn complete(
        &mut self,
        turn: &Turn,
        queue: &mut Entries,
        id: BatchId,
        worldline: WorldLine,
        result: Result<Answer, Failure>,
        front: Range<EntryId>,
    ) {
        let batch = &mut self.batches[id.0 as usize];
        let lane = self.lanes.get_mut(&batch.shard).expect("a lane outlives its batch");
        (lane.is_in_flight, self.in_flight) = (false, self.in_flight - 1);
        self.ready.extend(lane.queued.map(|_| batch.shard));
        self.reply_bytes -= batch.reserved_bytes;
        self.reserved_bytes -= batch.reserved_bytes;
        if let Ok(_)
        | Err(
            Failure::OutOfMemory | Failure::Invalid(_) | Failure::TooLong(_) | Failure::Deferred,
        ) = result
        {
            lane.grace_until = turn.with_grace(Time(0));
        }
        if let Err(Failure::Deferred) = result {
            if batch.gives_way {
                reached("gateway: a large write waits for those ahead of it");
                lane.awaits_front = true;
                return self.put_back(queue, id, |_| State::Queued);
            }
            lane.deferred_at = turn.now.time;
        }
        let Answer { at, replies } = match result {
            Ok(answer) => answer,
            Err(failure) => return self.fail(queue, id, failure),
        };
        self.has_run_large_write |=
            batch.large_write_at.is_some_and(|at| turn.core.was_any_deferred_since(at))
                && !self.has_timed_out;
        self.forecast.note(replies.len(), batch.parts);
        let longer = MAX_BATCH_PARTS.min(self.max_parts.max(4 * batch.parts));
        self.max_parts = if replies.len() <= MAX_BATCH_BYTES { longer } else { 1 };
        let held_bytes = self.reply_bytes + replies.len();
        let is_joined = front.len() > 1 && front.contains(&batch.first) && batch.parts == 1;
        if is_joined && held_bytes - self.reserved_bytes > MAX_JOINED_BYTES && !batch.has_write {
            let why = "the reply is too large; ask for fewer keys at once";
            return self.put_back(queue, id, |_| State::Failed(Box::new(Refusal::other(why))));
        }
        let (mut reader, mut next) = (Reader::new(&replies), batch.first);
        for _ in 0..batch.parts {
            let start = replies.len() - reader.rest().len();
            // A malformed reply is noticed again when it is written.
            let end = start + reader.skip_value().map_or(0, <[u8]>::len);
            let part = queue.part(next);
            (part.state, next) = (State::Replied(id, start as u32..end as u32), part.next);
        }
        (self.reply_bytes, self.replied) = (held_bytes, self.replied + batch.parts as usize);
        let seq = at.map(RanAt::seq);
        (batch.needs, batch.replies) = (seq.map(|seq| (worldline, seq)), replies);
        lane.newest = lane.newest.max(seq);
        self.needs_review |= worldline != self.worldline;
    }

    #[cold]
    fn fail(&mut self, queue: &mut Entries, id: BatchId, failure: Failure) {
        let parts = self.batches[id.0 as usize].parts;
        let is_shared = parts > 1;
        if let Failure::TooLong(request) = &failure {
            self.forecast.note(request.reply_bytes(), parts);
        }
        let (mut next, mut is_withdrawn) = (self.batches[id.0 as usize].first, false);
        for _ in 0..parts {
            let part = queue.part(next);
            (is_withdrawn, next) = (is_withdrawn || part.is_forbidden, part.next);
        }
        self.put_back(queue, id, |part| match &failure {
            Failure::Lost(_) => State::Queued,
            // Its lane refuses the parts that are forbidden, and sends the others.
            Failure::NotRun if is_withdrawn => State::Queued,
            Failure::TooLong(request)
                if is_shared && request.reply_bytes() > MAX_SHARED_REPLY_BYTES =>
            {
                part.requeue_alone()
            }
            Failure::TooLong(request) => {
                part.reply_bytes = request.reply_bytes() as u32;
                State::Queued
            }
            // One part's error must not stop the others.
            Failure::OutOfMemory | Failure::Invalid(_) if is_shared => part.requeue_alone(),
            Failure::Deferred if is_shared && !part.is_write => part.requeue_alone(),
            Failure::InDoubt | Failure::Stale | Failure::Expired | Failure::OtherHistory => {
                part.in_doubt()
            }
            Failure::NotRun
            | Failure::Deferred
            | Failure::Blocked(_)
            | Failure::OutOfMemory
            | Failure::Invalid(_) => State::Failed(Box::new(Refusal::of_token(failure.clone()))),
        });
    }

    /// Ends a batch that has no replies to keep, and gives each of its parts a new state.
    #[cold]
    fn put_back(&mut self, queue: &mut Entries, id: BatchId, state: impl Fn(&mut Part) -> State) {
        let Batch { first: mut next, parts, .. } = self.batches.remove(id.0 as usize);
        for _ in 0..parts {
            let part = queue.part(next);
            (part.state, next) = (state(part), part.next);
            self.needs_review |= matches!(part.state, State::Queued);
        }
    }

    /// After a rollback or a refusal, puts back in its lane every part that must run again, and
    /// returns whether it looked. A reply is judged by the cut that ended its own world-line.
    #[inline]
    pub fn review(&mut self, queue: &mut Entries, frontier: &Frontier) -> bool {
        let is_due = self.needs_review || self.worldline != frontier.worldline;
        if is_due {
            (self.needs_review, self.worldline) = (false, frontier.worldline);
            self.rebuild(queue, frontier);
        }
        is_due
    }

    #[cold]
    fn rebuild(&mut self, queue: &mut Entries, frontier: &Frontier) {
        self.ready.clear();
        self.lanes.values_mut().for_each(|lane| (lane.queued, lane.newest) = (None, None));
        let mut interrupted = HashSet::new();
        for id in queue.ids() {
            let Some(part) = queue.part_at(id) else { continue };
            let shard = part.shard;
            if let State::Replied(batch, _) = part.state {
                let is_behind =
                    interrupted.contains(&shard) && !planted("rerun only what was lost");
                match self.judge(batch, frontier) {
                    Some(true) if !is_behind => continue,
                    Some(_) => {
                        reached("gateway: runs a plain command again after a rollback");
                        part.state = State::Queued;
                    }
                    None => part.state = part.in_doubt(),
                }
                self.release(batch);
            }
            if let State::Queued = part.state {
                interrupted.insert(shard);
                self.push(queue, id);
            }
        }
    }

    /// Whether a batch's replies have survived so far, unless the cluster has forgotten.
    fn judge(&mut self, id: BatchId, frontier: &Frontier) -> Option<bool> {
        let batch = &mut self.batches[id.0 as usize];
        let Some((worldline, seq)) = batch.needs else { return Some(true) };
        if worldline == frontier.worldline {
            let lane = self.lanes.get_mut(&batch.shard).expect("a lane outlives its batch");
            lane.newest = lane.newest.max(Some(seq));
            return Some(true);
        }
        let seq =
            if planted("judge a lane by whole versions") { Seq::whole(seq.version) } else { seq };
        let is_covered = frontier.cut_of(worldline)?.reaches(batch.shard, seq);
        let has_survived = (is_covered || planted("never rerun a plain command"))
            && !planted("rerun a plain command that survived");
        batch.needs.take_if(|_| has_survived);
        Some(has_survived)
    }

    /// What must be committed in this world-line for a batch's replies to be final.
    #[inline]
    pub fn needs(&self, id: BatchId) -> Option<RanAt> {
        let Batch { shard, needs, .. } = self.batches[id.0 as usize];
        needs.map(|(_, seq)| RanAt::new(shard, seq))
    }

    #[inline]
    pub fn reply(&self, id: BatchId, range: Range<u32>) -> &[u8] {
        &self.batches[id.0 as usize].replies[range.start as usize..range.end as usize]
    }

    /// One part has no more use for its reply.
    #[inline]
    pub fn release(&mut self, id: BatchId) {
        let batch = &mut self.batches[id.0 as usize];
        (batch.parts, self.replied) = (batch.parts - 1, self.replied - 1);
        if batch.parts == 0 {
            self.reply_bytes -= self.batches.remove(id.0 as usize).replies.len();
        }
    }

    /// The queue is empty.
    pub fn shrink(&mut self, kept_depth: usize) {
        self.lanes.clear();
        self.lanes.shrink_to(kept_depth);
        self.ready.shrink_to(kept_depth);
        if self.batches.capacity() > kept_depth {
            self.batches = Slab::with_capacity(kept_depth);
        }
    }

    #[inline]
    pub fn table_bytes(&self) -> usize {
        self.lanes.allocation_size() + self.batches.capacity() * size_of::<Batch>()
    }

    #[inline]
    pub fn reply_bytes(&self) -> usize {
        self.reply_bytes
    }
}

/// Raises a batch's grant so that another part can join it, and returns whether there was room.
fn widen(turn: &mut Turn, grant: &mut Grant, bytes: usize, held_bytes: usize) -> bool {
    let demand = Demand {
        known_bytes: bytes,
        expected_bytes: 0,
        ahead_of_turn: Some(held_bytes),
        is_part: false,
    };
    let wider = turn.grant(demand).filter(|_| bytes <= MAX_SHARED_REPLY_BYTES);
    wider.map(|wider| *grant = wider).is_some()
}

impl Lane {
    /// A write gets no last try, even if it was held back. Each would wait out a grace or a timeout
    /// of its own, or be left in doubt.
    #[inline]
    fn rules_out(&self, part: &Part) -> bool {
        part.is_write && part.due <= self.deferred_at
    }

    #[inline]
    fn earliest_due(&self, id: EntryId, part: &Part, bounds: Bounds, timeout: Duration) -> Time {
        if self.rules_out(part) {
            Time(0)
        } else {
            bounds.earliest_due(id, self.grace_until, timeout)
        }
    }

    #[inline]
    fn pop(&mut self, queue: &mut Entries) -> Option<EntryId> {
        let (first, last) = self.queued?;
        self.queued = (first != last).then(|| (queue.part(first).next, last));
        Some(first)
    }
}

/// A session of no name, whose only uncommitted operation ran at `after`.
#[inline]
pub fn session_after(worldline: WorldLine, after: Option<RanAt>, now: Time) -> Session {
    let span = after.map(|at| (1, at.edge(), Duration::ZERO));
    let mut session = Session::restore(SessionId::NONE, worldline, 1, span, now);
    after.inspect(|at| session.restore_last_part(at.part));
    session
}
