//! The owner's side: a state machine that streams one shard's log to its copies, and knows which
//! positions they could recover.
//!
//! Each copy goes at its own pace behind its own window, so a stalled one delays nothing. A block
//! stays in memory until it is committed and every copy has synced it; past a bound, only until it
//! is committed. A copy that then cannot continue is refilled with a fresh snapshot.
//!
//! With two copies the owner streams to three nodes, its own among them, and a position is
//! persisted once any two can recover it. Every copy, busy or idle, is asked each second to list
//! its files, and must find the names, sizes, inodes and times that it left.

mod catch_up;
mod copy;
mod retained;
mod snapshots;
mod speed;
mod stream;

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Epoch, NodeId, Position, Time};
use tidemark_proto::copy::{Ack, Job, StreamId};
use tidemark_proto::{CopyQuorum, CopyStatus};

use self::copy::{Follower, Question};
use self::retained::Retained;
use self::snapshots::Compaction;
pub use self::snapshots::{Recipient, SnapshotPhase};
use self::stream::Stream;
use crate::format::{Footprint, chain, padded};
use crate::hashed::{Hashed, Recent};

/// A copy is late with a block once that has been committed for between one and two of these.
const LATE_AFTER: Duration = Duration::from_secs(1);

/// The bounds on a writer's queues. A window may be overshot by one block or chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Committed blocks kept for copies that lag. One that is catching up may have several times as much.
    pub retained_bytes: u64,
    /// Unacknowledged blocks, for each copy.
    pub log_window_bytes: u64,
    /// Unacknowledged chunks, for each copy. A block may have to wait behind this much.
    pub snapshot_window_bytes: u64,
    /// The most that one job carries. A larger block or chunk goes in pieces, a log window at a time.
    pub piece_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            retained_bytes: 32 << 20,
            log_window_bytes: 8 << 20,
            snapshot_window_bytes: 2 << 20,
            piece_bytes: 4 << 20,
        }
    }
}

/// One owner's end of a shard's log, for one epoch.
pub struct Writer {
    quorum: CopyQuorum,
    limits: Limits,
    retained: Retained,
    copies: Vec<Follower>,
    last_stream: StreamId,
    footprint: Footprint,
    /// The snapshot for all that is being produced. At least one stream takes it.
    producing: Option<Compaction>,
    /// The last such snapshot and its end, until that is committed.
    finishing: Option<(Position, Compaction)>,
    /// The offset at which the footprint's snapshot began, if this writer produced it.
    compacted_to: u64,
    /// The committed offset as noted the time before last, and last, and when that was.
    was_committed: (u64, u64, Time),
    /// Whether a disk held the committed position when this writer began.
    began_on_disk: bool,
    /// The most that any attempt at the present repair has produced, and when that last grew.
    repair: (u64, Time),
    /// The latest time given.
    now: Time,
}

impl Writer {
    /// Continues the log from `committed`, which was loaded with this `footprint`. A position is
    /// persisted once `needed` copies hold it.
    pub fn new(epoch: Epoch, committed: Position, footprint: Footprint, needed: usize) -> Self {
        assert!(needed > 0, "a position that no copy holds is not persisted");
        Self {
            quorum: CopyQuorum::any(needed),
            limits: Limits::default(),
            retained: Retained::new(committed),
            copies: Vec::new(),
            last_stream: StreamId { epoch, number: 0 },
            footprint,
            producing: None,
            finishing: None,
            compacted_to: 0,
            was_committed: (committed.offset, committed.offset, Time::default()),
            began_on_disk: true,
            repair: Default::default(),
            now: Time::default(),
        }
    }

    #[must_use]
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    /// Starts with the blocks before the committed position in hand, just as if this writer had
    /// made and committed them. A copy that lacks only some of these then needs no refill.
    #[must_use]
    pub fn with_recent(mut self, recent: Recent) -> Self {
        let mut retained = Retained::new(recent.base);
        recent.blocks.into_iter().for_each(|block| retained.push(block.into()));
        if retained.tip() == self.committed() {
            retained.commit(retained.tip());
            self.retained = retained;
        }
        self
    }

    /// For the process that carries on an epoch after `generation` others, with their blocks but
    /// without their data. Its streams replace theirs.
    #[must_use]
    pub fn with_generation(mut self, generation: u32) -> Self {
        self.last_stream.number = u64::from(generation) << 32;
        self
    }

    /// For a shard that is carried over from a writer that was [only in memory](Self::is_only_in_memory).
    #[must_use]
    pub fn with_nothing_on_disk(self) -> Self {
        Self { began_on_disk: false, ..self }
    }

    /// What the next writer of the same shard should [start with](Self::with_recent).
    pub fn into_recent(self, bytes: u64) -> Recent {
        self.retained.into_recent(bytes)
    }

    /// Sets the nodes that keep a copy. Those that already did are not disturbed.
    pub fn set_copies(&mut self, nodes: &[NodeId], now: Time) {
        self.now = now;
        self.copies.retain(|copy| nodes.contains(&copy.node));
        for &node in nodes {
            if self.copy(node).is_none() {
                self.copies.push(Follower::new(node, &self.retained, now));
            }
        }
        self.settle();
    }

    /// Sets which copies are enough for a position to be persisted.
    pub fn set_quorum(&mut self, quorum: CopyQuorum) {
        self.quorum = quorum;
    }

    fn are_enough(&self, is_so: impl Fn(&Follower) -> bool) -> bool {
        self.quorum.is_met_by(self.copies.iter().filter(|it| is_so(it)).map(|it| it.node))
    }

    /// Adds a block and returns its end. An empty payload adds nothing.
    pub fn append(&mut self, payload: Hashed) -> Position {
        if !payload.bytes.is_empty() {
            let bytes = padded(payload.bytes.len() as u64);
            self.footprint.log_bytes += bytes;
            self.next_footprints().for_each(|next| next.log_bytes += bytes);
            self.retained.push(payload);
        }
        self.tip()
    }

    /// Adds to [`Footprint::omitted_bytes`], for the block that is about to be appended.
    pub fn note_omitted(&mut self, bytes: u64) {
        self.footprint.omitted_bytes += bytes;
        self.next_footprints().for_each(|next| next.omitted_bytes += bytes);
    }

    fn next_footprints(&mut self) -> impl Iterator<Item = &mut Footprint> {
        let finishing = self.finishing.as_mut().map(|(_, compaction)| compaction);
        self.producing.iter_mut().chain(finishing).map(|compaction| &mut compaction.footprint)
    }

    /// What [`append`](Self::append) would return.
    pub fn end_with(&self, payload: &Hashed) -> Position {
        match payload.bytes.len() {
            0 => self.tip(),
            len => chain(self.tip(), len as u64, payload.hash),
        }
    }

    pub fn tip(&self) -> Position {
        self.retained.tip()
    }

    pub fn committed(&self) -> Position {
        self.retained.committed()
    }

    /// Where the blocks that it still has begin.
    pub fn retained_from(&self) -> Position {
        self.retained.base()
    }

    /// The memory that the committed ones among them take.
    pub fn retained_bytes(&self) -> u64 {
        self.retained.committed_memory()
    }

    /// Drops the oldest of those until they take at most `bytes`.
    pub fn trim_to(&mut self, bytes: u64) {
        self.trim(bytes);
        self.settle();
    }

    /// The whole copies that have yet to sync `position`, and that have made progress `within` this long.
    pub fn catching_up(
        &self,
        position: Position,
        within: Duration,
    ) -> impl Iterator<Item = NodeId> {
        let is_behind = move |stream: &Stream| {
            stream.floor.and(stream.progress).is_some_and(|at| at.synced.offset < position.offset)
        };
        let works =
            move |copy: &&Follower| !copy.is_unwritable() && copy.silent_for(self.now) < within;
        let behind = self.copies.iter().filter(move |copy| copy.stream().is_some_and(is_behind));
        behind.filter(works).map(|copy| copy.node)
    }

    /// Whether enough copies can each recover exactly `position`.
    ///
    /// A refilled copy holds nothing before its snapshot's end, so this may be true of a position
    /// and false of an earlier one. It also turns false again while copies reopen, and for
    /// positions before the committed one.
    pub fn is_persisted(&self, position: Position) -> bool {
        let holds = |copy: &Follower| copy.stream().is_some_and(|stream| stream.holds(position));
        (self.are_enough(holds)
            || (planted("count one copy as enough") && self.copies.iter().any(holds)))
            && self.retained.contains(position)
    }

    /// Whether `position` may be reported: it is persisted, or it confirms no write. So reads commit
    /// while a shard is being repaired from memory.
    pub fn may_commit(&self, position: Position) -> bool {
        self.is_persisted(position) || (position == self.committed() && self.is_only_in_memory())
    }

    /// When the repair of a shard that is only in memory last got further than ever before. One that
    /// fails and starts again makes no progress.
    pub fn repair_advanced_at(&self) -> Time {
        self.repair.1
    }

    /// Whether, by their last answers, no copy has what is committed. A copy that is merely out of
    /// reach is taken to have what it had.
    pub fn is_only_in_memory(&self) -> bool {
        let has_said = |word| self.copies.iter().any(|copy| copy.is_whole == Some(word));
        !has_said(true) && (has_said(false) || !self.began_on_disk)
    }

    /// Asks every copy whether its files are still there, since its last answer may be a second
    /// old.
    pub fn probe(&mut self, now: Time) {
        self.now = now;
        self.copies.iter_mut().for_each(|copy| copy.probe(now));
    }

    /// Whether no copy has said since the last [`probe`](Self::probe) that it has what is committed,
    /// and one that is within reach has yet to answer. It may take as long as its disk does.
    pub fn is_probing(&self) -> bool {
        let is_whole =
            |copy: &Follower| copy.question == Question::Answered && copy.is_whole == Some(true);
        self.copies.iter().any(|copy| copy.question == Question::Asked)
            && !self.copies.iter().any(is_whole)
    }

    /// False while no disk could recover a new block. Also while a disk is known to take no writes,
    /// and too few others could persist one.
    pub fn is_writable(&self) -> bool {
        !self.is_only_in_memory()
            && (!self.copies.iter().any(Follower::is_unwritable)
                || self.are_enough(Follower::takes_blocks))
    }

    /// A number that changes while sound copies read their files or take what they are sent.
    pub fn work_done(&self) -> u64 {
        self.copies.iter().map(|copy| copy.work_done).sum()
    }

    /// When all the copies that are still needed to persist something past `position` had last made
    /// progress. They may be reading their files, or writing what was ahead of it, for any shard.
    pub fn worked_at(&self, position: Position) -> Time {
        let is_past = |copy: &Follower| {
            let whole = copy.stream().filter(|stream| stream.floor.is_some());
            whole.and_then(|it| it.progress).is_some_and(|at| at.synced.offset > position.offset)
        };
        if self.are_enough(is_past) {
            return Time::default();
        }
        let have_enough = |&at: &Time| self.are_enough(|it| is_past(it) || it.worked_at() >= at);
        self.copies.iter().map(Follower::worked_at).filter(have_enough).max().unwrap_or_default()
    }

    /// When the copy on `node` last made progress on jobs that it had yet to answer.
    pub fn copy_worked_at(&self, node: NodeId) -> Time {
        self.copy(node).map(Follower::worked_at).unwrap_or_default()
    }

    /// For how long the copy on `node` has had jobs, and has neither answered one nor made progress.
    pub fn silent_for(&self, node: NodeId) -> Duration {
        self.copy(node).map_or(Duration::ZERO, |copy| copy.silent_for(self.now))
    }

    /// Whether commits can go on without any refill: enough copies have what is committed, and have
    /// answered `within` this long.
    pub fn can_spare_refills(&self, within: Duration) -> bool {
        let holds = |it: &Follower| it.stream().is_some_and(|it| it.holds(self.committed()));
        self.are_enough(|it| holds(it) && !it.is_unwritable() && it.silent_for(self.now) <= within)
    }

    /// Whether `node` is known to be able to recover exactly `position`.
    pub fn holds(&self, node: NodeId, position: Position) -> bool {
        self.copy(node).and_then(Follower::stream).is_some_and(|stream| stream.holds(position))
            && self.retained.contains(position)
    }

    /// Records that no recovery will ever go back before `position`. Old news is ignored.
    ///
    /// # Panics
    /// If `position` is news but is not in this log.
    pub fn commit(&mut self, position: Position) {
        if position.offset >= self.committed().offset && position != self.committed() {
            self.retained.commit(position);
            self.settle();
        }
    }

    /// Commits `position`, undoes the blocks after it, and aborts the snapshots being produced.
    ///
    /// # Panics
    /// If that would undo a committed block, or `position` is not in this log.
    pub fn roll_back(&mut self, position: Position) {
        self.commit(position);
        assert_eq!(position, self.committed(), "a rollback may not undo committed blocks");
        self.retained.drop_uncommitted();
        self.finishing = None;
        // A stream is one unbroken chain, so one that has heard of an undone position ends here.
        for copy in &mut self.copies {
            if copy.stream().is_some_and(|stream| stream.outruns(position)) {
                copy.close(self.now);
            }
        }
        self.settle();
    }

    pub fn handle_ack(&mut self, node: NodeId, ack: Ack, now: Time) {
        self.now = now;
        if let Some(copy) = self.copies.iter_mut().find(|copy| copy.node == node) {
            copy.handle_ack(ack, &self.retained, now);
            self.settle();
        }
    }

    /// Jobs and acks in flight may be lost, and `node` may come back with any disk.
    pub fn handle_link_down(&mut self, node: NodeId, now: Time) {
        self.now = now;
        if let Some(copy) = self.copies.iter_mut().find(|copy| copy.node == node) {
            copy.handle_link_down(now);
            self.settle();
        }
    }

    /// Call this every few milliseconds, and then [`poll_job`](Self::poll_job).
    pub fn tick(&mut self, now: Time) {
        self.now = now;
        let (_, last, noted_at) = self.was_committed;
        if now - noted_at >= LATE_AFTER {
            self.was_committed = (last, self.committed().offset, now);
        }
        self.time_out_snapshots();
        self.review_catch_ups();
    }

    /// The next job to send. Any other call may make more.
    pub fn poll_job(&mut self) -> Option<(NodeId, Job)> {
        let Self { copies, last_stream, retained, limits, now, .. } = self;
        copies.iter_mut().find_map(|copy| {
            let job = copy.poll(last_stream, retained, limits, *now)?;
            Some((copy.node, job))
        })
    }

    pub fn copies(&self) -> impl Iterator<Item = CopyStatus> {
        self.copies.iter().map(|copy| copy.status(&self.retained, self.was_committed.0, self.now))
    }

    /// What a copy takes on disk, if each block is padded alone. It shrinks when the end of a
    /// snapshot that was not a refill is committed.
    pub fn footprint(&self) -> Footprint {
        self.footprint
    }

    /// The node of each copy, with when it last told its disk's free space and what that was.
    pub fn free_space(&self) -> impl Iterator<Item = (NodeId, Option<(Time, u64)>)> + Clone {
        self.copies.iter().map(|copy| (copy.node, copy.free))
    }

    /// Asks the copies for their free space.
    pub fn measure_room(&mut self) {
        self.copies.iter_mut().for_each(Follower::measure_room);
    }

    /// Asks each copy to verify about `bytes` more of its files. One that finds damage fails, stops
    /// counting, and then needs a refill.
    pub fn scrub(&mut self, bytes: u64) {
        self.copies.iter_mut().filter_map(Follower::stream_mut).for_each(|it| _ = it.scrub(bytes));
    }

    /// The same for one copy. Says whether it was free to be asked.
    pub fn scrub_copy(&mut self, node: NodeId, bytes: u64) -> bool {
        let copy = self.copies.iter_mut().find(|it| it.node == node);
        copy.and_then(Follower::stream_mut).is_some_and(|it| it.scrub(bytes))
    }

    /// Whether a copy that works has so many blocks to sync that more might leave it behind. Fewer and
    /// larger ones would help it.
    pub fn is_copy_behind(&self) -> bool {
        let working = self.copies.iter().filter(|copy| copy.is_working(self.now));
        let mut streams = working.filter_map(Follower::stream);
        streams.any(|it| 2 * it.unacked_blocks * padded(0) >= self.limits.log_window_bytes)
    }

    /// Updates the writer's state after any change in the copies or in what is committed.
    fn settle(&mut self) {
        self.trim(self.max_retained_bytes());
        self.settle_snapshots();
        let committed = self.committed();
        self.copies.iter_mut().for_each(|copy| copy.review(committed));
        if !self.is_only_in_memory() {
            self.repair.0 = 0;
        }
        if self.streams().any(|stream| stream.is_on_hold) {
            let is_spare = self.are_enough(Follower::takes_blocks);
            let is_held = self.is_persisted(committed);
            self.copies.iter_mut().for_each(|it| it.review_hold(is_spare, is_held, committed));
        }
    }

    /// Frees the blocks that no copy can use, and ends the streams that need blocks which are no
    /// longer kept.
    fn trim(&mut self, limit_bytes: u64) {
        let base = self.retained.base().offset;
        let following = self.copies.iter().filter(|copy| !copy.is_stuck(self.now));
        let within_reach = following.filter_map(Follower::progress);
        let wanted = within_reach.filter(|at| at.sent.offset >= base).map(|at| at.synced.offset);
        self.retained.trim(wanted.min().unwrap_or(u64::MAX), limit_bytes);

        for copy in &mut self.copies {
            let progress = copy.stream().and_then(|stream| stream.progress);
            if progress.is_some_and(|at| at.sent < self.retained.base()) {
                reached("log: a copy falls too far behind");
                copy.leave_behind(self.now);
            }
        }
    }

    fn copy(&self, node: NodeId) -> Option<&Follower> {
        self.copies.iter().find(|copy| copy.node == node)
    }

    fn streams(&self) -> impl Iterator<Item = &Stream> {
        self.copies.iter().filter_map(Follower::stream)
    }
}
