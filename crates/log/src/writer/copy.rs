//! A [`Follower`] is the owner's view of one copy, across the streams that it opens to it.
//!
//! ```text
//!            due               answered
//! Closed ──────────► Opening ────────────► Open
//!    ▲                  │                   │
//!    └──────────────────┴───────────────────┘
//!      link down, failure, rollback, left behind
//! ```

use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{Epoch, NodeId, Position, Time};
use tidemark_proto::copy::{Ack, CopyState, CopyStatus, Job, Reach, Reply, StreamId, Work};

use super::Limits;
use super::catch_up::CatchUp;
use super::retained::Retained;
use super::speed::Speed;
use super::stream::{Progress, Stream};
use crate::replica::{MIN_FREE_BYTES, room_for};

/// The first wait after a failure. It doubles with each failure that follows.
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A failure this long after the last starts again from `MIN_BACKOFF`.
pub(super) const FORGIVE_AFTER: Duration = Duration::from_secs(30);
/// A copy that waits for a refill is no longer blamed for a failure this old. That happens only once
/// until it works, so that a disk which fails every refill stays failed.
const PARDON_AFTER: Duration = Duration::from_secs(3);
/// The wait after a lost link, so that a driver that cannot connect does not spin.
const RECONNECT_AFTER: Duration = Duration::from_millis(10);
/// An unanswered `Open` is repeated after as long as it has waited already, within these bounds.
const MIN_REPEAT: Duration = Duration::from_millis(100);
const MAX_REPEAT: Duration = Duration::from_secs(1);
/// How often a copy is asked to check its files. Busy copies are asked too, since a write that
/// succeeds says nothing about older files.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A copy that has work, and for this long neither acknowledges any nor makes progress, is reported as failed.
const FROZEN_AFTER: Duration = Duration::from_secs(3);
/// Nobody is slowed down for a copy that has been silent for this long.
const WAITED_FOR: Duration = Duration::from_millis(500);
/// A disk that has had no room for this long is not waiting for a snapshot to end.
const STUCK_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Follower {
    pub node: NodeId,
    link: Link,
    /// Where it had got to when its last stream closed. A guess, which never counts.
    last_seen: Option<Progress>,
    /// Whether it had its part of what is committed when it last spoke. `None` if it has not.
    pub is_whole: Option<bool>,
    pub question: Question,
    /// The offset at which the last snapshot began that it took whole from this writer.
    pub compacted_to: u64,
    /// When it last told its disk's free space, and what that was.
    pub free: Option<(Time, u64)>,
    /// Since when it has said that its disk has no room for the blocks that it lacks.
    full_since: Option<Time>,
    /// Why it last said that its disk takes no new blocks.
    unwritable: Option<String>,
    /// Its last interim answer, and when one last showed that it had read more.
    bytes_read: Option<u64>,
    read_at: Option<Time>,
    /// When its disk last made progress while it had jobs to answer.
    worked_at: Time,
    /// Grows while it reads its files or takes what it is sent, unless it has been failing.
    pub work_done: u64,
    pub speed: Speed,
    trouble: Option<String>,
    may_be_pardoned: bool,
    /// The later epoch for which it has refused this owner.
    fence: Option<Epoch>,
    backoff: Duration,
    failed_at: Time,
    left_behind_at: Option<Time>,
    pub catch_up: Option<CatchUp>,
}

/// What has come of the last call to [`Follower::probe`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Question {
    Asked,
    /// It has looked at its files since then.
    Answered,
    /// It is out of reach, or cannot open a stream, or was never asked.
    Unanswerable,
}

enum Link {
    Closed { until: Time },
    Opening { id: StreamId, since: Time, repeat_at: Time },
    Open { id: StreamId, stream: Box<Stream>, probe_after: Time },
}

impl Follower {
    pub fn new(node: NodeId, retained: &Retained, now: Time) -> Self {
        Self {
            node,
            link: Link::Closed { until: now },
            last_seen: Some(Progress::at(retained.base())),
            is_whole: None,
            question: Question::Unanswerable,
            compacted_to: 0,
            free: None,
            full_since: None,
            unwritable: None,
            bytes_read: None,
            read_at: None,
            worked_at: Time::default(),
            work_done: 0,
            speed: Speed::default(),
            trouble: None,
            may_be_pardoned: true,
            fence: None,
            backoff: Duration::ZERO,
            failed_at: now,
            left_behind_at: None,
            catch_up: None,
        }
    }

    pub fn stream(&self) -> Option<&Stream> {
        if let Link::Open { stream, .. } = &self.link { Some(stream) } else { None }
    }

    pub fn stream_mut(&mut self) -> Option<&mut Stream> {
        if let Link::Open { stream, .. } = &mut self.link { Some(stream) } else { None }
    }

    pub fn progress(&self) -> Option<Progress> {
        self.stream().map_or(self.last_seen, |stream| stream.progress)
    }

    /// Notes how an open stream stands, so that it is remembered when the stream has closed.
    pub fn review(&mut self, committed: Position) {
        let Link::Open { stream, .. } = &mut self.link else { return };
        self.compacted_to = stream.compacted_to.unwrap_or(self.compacted_to);
        self.is_whole = Some(stream.floor.is_some_and(|floor| floor <= committed));
    }

    /// Has it look at its files now. Any stream that opens from here on is an answer too.
    pub fn probe(&mut self, now: Time) {
        self.question = Question::Asked;
        match self.stream_mut() {
            Some(stream) if stream.floor.is_some() => stream.check(),
            Some(_) => self.question = Question::Answered,
            None => self.close(now),
        }
    }

    /// Has it measure its free space now, and not when that is next due.
    pub fn measure_room(&mut self) {
        if let Link::Open { probe_after, stream, .. } = &mut self.link
            && !stream.is_waiting()
        {
            *probe_after = Time::default();
        }
    }

    /// Has it delete files that lead nowhere, unless a report that is yet to be committed may have
    /// counted on them. Enough other copies must hold what is `committed`.
    pub fn clear_for_refill(&mut self, committed: Position) {
        if self.last_seen.is_none_or(|last| last.synced.offset <= committed.offset) {
            self.stream_mut().into_iter().for_each(Stream::clear);
        }
    }

    /// A stream stays on hold while its disk takes no writes and the other copies are enough. A full
    /// disk may have room for a refill once its old files are gone.
    pub fn review_hold(&mut self, is_spare: bool, is_held_by_others: bool, committed: Position) {
        let stays = is_spare && self.is_unwritable();
        let Some(stream) = self.stream_mut() else { return };
        stream.is_on_hold &= stays;
        if stream.is_on_hold && is_held_by_others && self.full_since.is_some() {
            self.clear_for_refill(committed);
        }
    }

    pub fn takes_blocks(&self) -> bool {
        !self.is_unwritable() && self.stream().is_some_and(|stream| stream.floor.is_some())
    }

    /// Whether it is doing its jobs.
    pub fn is_responsive(&self, now: Time) -> bool {
        !self.is_unwritable() && self.silent_for(now) < WAITED_FOR
    }

    /// Whether it is doing its jobs, and has not lately failed or been left behind.
    pub fn is_working(&self, now: Time) -> bool {
        self.trouble.is_none() && self.is_responsive(now)
    }

    /// Whether it is working, and has more blocks to take than its window holds.
    pub fn is_outrun(&self, tip: Position, limits: &Limits, now: Time) -> bool {
        self.stream().is_some_and(|stream| stream.holds_back_blocks(tip, limits))
            && self.is_responsive(now)
    }

    /// Whether its host answers an `Open`, but its disk has long made no progress with it.
    fn is_hung_in_opening(&self, now: Time) -> bool {
        let Link::Opening { since, .. } = self.link else { return false };
        let progressed_at = self.read_at.unwrap_or(since).max(self.worked_at);
        self.bytes_read.is_some() && now - progressed_at > FROZEN_AFTER
    }

    fn end_question(&mut self, outcome: Question) {
        if self.question == Question::Asked {
            self.question = outcome;
        }
    }

    pub fn is_unwritable(&self) -> bool {
        self.unwritable.is_some()
    }

    /// When it last came closer to taking new blocks. One that fails or needs a refill never does.
    pub fn worked_at(&self) -> Time {
        let is_sound = self.trouble.is_none()
            && !self.is_unwritable()
            && self.stream().is_none_or(|stream| stream.floor.is_some());
        if is_sound && !planted("time a disk") { self.worked_at } else { Time::default() }
    }

    /// For how long it has had jobs, and has neither answered one nor made progress.
    pub fn silent_for(&self, now: Time) -> Duration {
        let waiting = self.stream().filter(|stream| stream.is_waiting());
        now - waiting.map_or(now, |stream| stream.heard_at.max(self.worked_at))
    }

    /// Whether its disk stays full. Only a refill could then shrink its files, since a snapshot comes
    /// after the blocks before it.
    pub fn is_stuck(&self, now: Time) -> bool {
        self.full_since.is_some_and(|since| now - since > STUCK_AFTER)
    }

    /// It is late with whatever it lacks before the offset `due`.
    pub fn status(&self, retained: &Retained, due: u64, now: Time) -> CopyStatus {
        let settled =
            |stream: &Stream| stream.floor.is_some_and(|floor| floor <= retained.committed());
        let state = match (self.stream(), self.unwritable.as_ref().or(self.trouble.as_ref())) {
            (_, Some(reason)) => CopyState::Failed(reason.clone()),
            (None, _) if self.read_at.is_some_and(|at| now - at <= FROZEN_AFTER) => {
                CopyState::Reading
            }
            (None, _) if self.is_hung_in_opening(now) => {
                CopyState::Failed("its disk has stopped answering; check the disk".to_owned())
            }
            (None, _) => CopyState::Opening,
            (Some(_), _) if self.silent_for(now) > FROZEN_AFTER => CopyState::Failed(
                "it has stopped acknowledging writes; check its disk and its link".to_owned(),
            ),
            (Some(stream), _) if settled(stream) => CopyState::Current,
            (Some(_), _) => CopyState::Refilling,
        };
        CopyStatus {
            node: self.node,
            state,
            lag_bytes: self.lag_bytes(retained),
            late_bytes: due.saturating_sub(self.synced_offset()),
            is_unwritable: self.is_unwritable() && self.fence.is_none(),
            fence: self.fence,
        }
    }

    fn lag_bytes(&self, retained: &Retained) -> u64 {
        retained.tip().offset.saturating_sub(self.synced_offset())
    }

    fn synced_offset(&self) -> u64 {
        self.progress().map_or(0, |progress| progress.synced.offset)
    }

    /// Ends the stream. Another opens at `until`, or when a backoff that is running ends.
    pub fn close(&mut self, until: Time) {
        if !matches!(self.link, Link::Closed { .. }) {
            self.last_seen = self.progress();
            (self.bytes_read, self.read_at) = (None, None);
            self.link = Link::Closed { until };
        }
    }

    /// Ends a stream that has not kept up. One such end may be a passing stall, but two in a row
    /// show that the copy is too slow.
    pub fn leave_behind(&mut self, now: Time) {
        if self.left_behind_at.replace(now).is_some_and(|last| now - last < FORGIVE_AFTER) {
            self.trouble = Some("its disk or link is slower than the shard's writes".to_owned());
            self.may_be_pardoned = false;
        }
        self.catch_up.get_or_insert(CatchUp::new(now));
        self.close(now);
    }

    pub fn handle_link_down(&mut self, now: Time) {
        self.end_question(Question::Unanswerable);
        self.close(now + RECONNECT_AFTER);
    }

    pub fn handle_ack(&mut self, ack: Ack, retained: &Retained, now: Time) {
        let (Link::Opening { id, .. } | Link::Open { id, .. }) = self.link else { return };
        if ack.stream != id {
            return;
        }
        match ack.reply {
            Reply::Done { sequence, found, unwritable, free_bytes } => {
                self.free = free_bytes.map(|bytes| (now, bytes)).or(self.free);
                (self.unwritable, self.fence) = (unwritable, None);
                self.handle_done(id, sequence, found, retained, now);
                let wanted = MIN_FREE_BYTES + room_for(self.lag_bytes(retained));
                let is_full = self.is_unwritable() && self.free.is_some_and(|it| it.1 < wanted);
                self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
                if self.stream().is_some_and(|stream| !stream.is_checking()) {
                    self.end_question(Question::Answered);
                }
            }
            Reply::Reading { bytes_read } => {
                let has_read =
                    self.bytes_read.replace(bytes_read).is_some_and(|it| it < bytes_read);
                if has_read && self.stream().is_none() {
                    self.read_at = Some(now);
                    self.work_done += u64::from(self.trouble.is_none());
                }
            }
            Reply::Working { ago } if self.stream().is_none_or(Stream::is_waiting) => {
                let ago_ns = u64::try_from(ago.as_nanos()).unwrap_or(u64::MAX);
                self.worked_at = self.worked_at.max(Time(now.0.saturating_sub(ago_ns)));
            }
            Reply::Working { .. } => {}
            Reply::Reopen => self.close(now),
            Reply::Changed => {
                self.is_whole = Some(false);
                self.close(now);
            }
            Reply::Failed(reason) => {
                self.unwritable = Some(reason.clone());
                self.fail(reason, now);
            }
            Reply::Fenced(later) => {
                let own = id.epoch;
                let reason =
                    format!("the owner of epoch {own} has been replaced by that of epoch {later}");
                (self.unwritable, self.fence) = (Some(reason.clone()), Some(later));
                self.fail(reason, now);
            }
            Reply::Damaged(reason) => {
                self.is_whole = Some(false);
                self.fail(reason, now);
            }
        }
    }

    fn fail(&mut self, reason: String, now: Time) {
        if self.stream().is_none() {
            self.end_question(Question::Unanswerable);
        }
        if now - self.failed_at > FORGIVE_AFTER {
            self.backoff = Duration::ZERO;
        }
        self.backoff = (self.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
        (self.trouble, self.failed_at) = (Some(reason), now);
        self.close(now + self.backoff);
    }

    fn handle_done(
        &mut self,
        id: StreamId,
        sequence: u64,
        found: Option<Reach>,
        retained: &Retained,
        now: Time,
    ) {
        let wrote = match &mut self.link {
            Link::Opening { .. } if found.is_none_or(|reach| retained.contains(reach.tip)) => {
                let mut stream = Box::new(Stream::new(found, retained.committed(), now));
                stream.is_on_hold = self.trouble.is_some() && self.is_unwritable();
                self.link = Link::Open { id, stream, probe_after: now + PROBE_EVERY };
                if self.synced_offset() < retained.committed().offset
                    && !planted("help only a copy that was left behind")
                {
                    self.catch_up.get_or_insert(CatchUp::new(now));
                }
                false
            }
            Link::Open { stream, .. } if stream.found == found => {
                let piece_bytes = stream.unacked_piece_bytes;
                let (bytes, since) = (stream.pending_bytes(), stream.heard_at);
                let wrote = stream.acknowledge(sequence, retained, now);
                self.speed.note(bytes - stream.pending_bytes(), stream.heard_at - since);
                // Blocks wait while a large payload crosses the link, and no disk works on it yet.
                if stream.unacked_piece_bytes < piece_bytes {
                    self.worked_at = now;
                }
                wrote
            }
            // The log moved on while it answered, or it has answered twice from different disks.
            _ => return self.close(now),
        };
        let works =
            |stream: &Stream| (wrote && stream.floor.is_some()) || stream.holds(retained.tip());
        let is_old =
            self.trouble.is_some() && !self.is_unwritable() && now - self.failed_at > PARDON_AFTER;
        if self.stream().is_some_and(works) {
            (self.trouble, self.may_be_pardoned) = (None, true);
        } else if is_old
            && self.may_be_pardoned
            && !planted("blame a copy until its refill ends")
            && self.stream().is_some_and(|it| it.floor.is_none())
        {
            (self.trouble, self.may_be_pardoned) = (None, false);
        }
    }

    /// The next job for this copy. `last_id` names the last stream opened to any copy.
    pub fn poll(
        &mut self,
        last_id: &mut StreamId,
        retained: &Retained,
        limits: &Limits,
        now: Time,
    ) -> Option<Job> {
        if matches!(self.link, Link::Closed { until } if until <= now) {
            last_id.number += 1;
            self.link = Link::Opening { id: *last_id, since: now, repeat_at: now };
        }
        match &mut self.link {
            // A repeat keeps its id, so that a slow answer to the first still counts.
            Link::Opening { id, since, repeat_at } if *repeat_at <= now => {
                *repeat_at = now + (now - *since).clamp(MIN_REPEAT, MAX_REPEAT);
                let last = self.last_seen.unwrap_or(Progress::at(retained.base()));
                let offers = retained.offers([last.synced, last.sent]);
                Some(Job::new(*id, 0, Work::Open { offers, committed: retained.committed() }))
            }
            Link::Open { id, stream, probe_after } => {
                let is_due = now > *probe_after
                    && !(now - stream.heard_at <= PROBE_EVERY && planted("probe only idle copies"));
                let work = if is_due {
                    *probe_after = now + PROBE_EVERY;
                    Work::Probe
                } else {
                    stream.poll(retained, limits, now)?
                };
                self.work_done += if self.trouble.is_none() { work.bytes() as u64 } else { 0 };
                Some(Job::new(*id, stream.sequence, work))
            }
            _ => None,
        }
    }
}
