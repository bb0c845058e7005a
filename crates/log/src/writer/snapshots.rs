//! A writer's snapshots, which cut its copies' logs and refill those that cannot continue.
//!
//! A snapshot goes at the pace of the slowest copy that takes it. So a copy that holds the others up
//! is *detached*, and takes the rest by itself. One that needs a refill, or has missed a compaction,
//! gets a snapshot of its own from the start. Each copy takes one at a time.

use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, Position, Time};
use tidemark_proto::copy::Payload;

use super::Writer;
use super::copy::Follower;
use super::stream::Stream;
use crate::format::{Footprint, padded};
use crate::hashed::Hashed;

/// A snapshot gives up a copy whose disk has made no progress for this long.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Whom a snapshot is for. That tells it from the writer's other snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// Every copy that can take it. Only such a snapshot shrinks the [footprint](Writer::footprint).
    All,
    One(NodeId),
}

/// What the writer wants of whoever produces a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotPhase {
    /// One may begin. If one was being produced, it has been aborted.
    Idle,
    /// Give the next chunk, or end the snapshot.
    WantsChunk,
    /// A copy's window is full.
    Blocked,
    /// The last one for all has ended, and its end is not yet committed.
    Finishing,
}

/// A snapshot for all copies.
#[derive(Clone, Copy)]
pub(super) struct Compaction {
    begin: Position,
    /// What the footprint will be once its end is committed.
    pub footprint: Footprint,
}

impl Writer {
    /// For a snapshot that has yet to replace older files: its size so far, and theirs.
    pub fn pending_snapshot_bytes(&self) -> Option<(u64, u64)> {
        let next = self.producing.or(self.finishing.map(|(_, it)| it))?.footprint;
        let files = self.footprint.snapshot_bytes + self.footprint.log_bytes;
        Some((next.snapshot_bytes, files.saturating_sub(next.log_bytes)))
    }

    /// How much more log `node` keeps than the footprint says, because it has missed compactions.
    /// `None` if there is none, or if it cannot begin a snapshot now.
    pub fn uncompacted_bytes(&self, node: NodeId) -> Option<u64> {
        let is_ready = |stream: &Stream| stream.is_at_rest() && !stream.is_on_hold;
        let copy = self.copy(node).filter(|copy| copy.stream().is_some_and(is_ready))?;
        self.compacted_to.checked_sub(copy.compacted_to).filter(|&bytes| bytes > 0)
    }

    /// Whether a copy is waiting for a refill to begin.
    pub fn needs_refill(&self) -> bool {
        self.streams().any(Stream::awaits_refill)
    }

    /// The refills that could begin. Copies share one only if none of them has anything.
    pub fn wanted_refills(&self) -> impl Iterator<Item = Recipient> {
        let is_for_all = self.streams().all(Stream::awaits_refill);
        let waiting =
            self.copies.iter().filter(|it| it.stream().is_some_and(Stream::awaits_refill));
        waiting.map(move |copy| if is_for_all { Recipient::All } else { Recipient::One(copy.node) })
    }

    pub fn snapshot_phase(&self, to: Recipient) -> SnapshotPhase {
        if self.takers(to).any(|(_, stream)| stream.blocks_snapshot(&self.limits)) {
            SnapshotPhase::Blocked
        } else if self.takers(to).next().is_some() {
            SnapshotPhase::WantsChunk
        } else if to == Recipient::All && self.finishing.is_some() {
            SnapshotPhase::Finishing
        } else {
            SnapshotPhase::Idle
        }
    }

    pub fn takes_snapshot(&self, to: Recipient, node: NodeId) -> bool {
        self.takers(to).any(|(taker, _)| taker == node)
    }

    /// Lets a snapshot have this much unacknowledged, if that is more than its usual window.
    pub fn widen_snapshot_window(&mut self, to: Recipient, bytes: u64) {
        self.takers_mut(to).for_each(|stream| stream.wide_window_bytes = bytes);
    }

    /// Begins a snapshot at the tip. If no copy can take it, the phase stays `Idle`.
    ///
    /// # Panics
    /// If one is being produced for the same recipient.
    pub fn begin_snapshot(&mut self, to: Recipient, now: Time) {
        self.begin_snapshot_within(to, |_| true, now);
    }

    /// The same, but a whole copy that has no room for the snapshot is left out. One that needs a
    /// refill has its old files deleted first, if enough others hold all that those could be wanted for.
    pub fn begin_snapshot_within(
        &mut self,
        to: Recipient,
        has_room: impl Fn(NodeId) -> bool,
        now: Time,
    ) {
        assert!(self.takers(to).next().is_none(), "a recipient takes one snapshot at a time");
        self.now = now;
        let (begin, committed) = (self.tip(), self.committed());
        let is_held = self.is_persisted(committed);
        let is_refill = self.wanted_refills().any(|wanted| wanted == to);
        if is_refill && to != Recipient::All {
            reached("log: a copy is refilled");
        }
        let is_meant =
            |copy: &&mut Follower| [Recipient::All, Recipient::One(copy.node)].contains(&to);
        for copy in self.copies.iter_mut().filter(is_meant) {
            let has_room = has_room(copy.node) && !copy.is_stuck(now);
            if is_refill && !has_room && is_held {
                copy.clear_for_refill(committed);
            }
            let Some(stream) = copy.stream_mut() else { continue };
            let can_compact = has_room && !stream.needs_refill && !stream.is_on_hold;
            if stream.snapshot.is_none() && (is_refill || can_compact) {
                stream.begin_snapshot(to, begin);
            }
        }
        if to == Recipient::All {
            let footprint = Footprint { snapshot_bytes: padded(0), ..Footprint::default() };
            self.producing = Some(Compaction { begin, footprint });
        }
        self.settle();
    }

    /// A copy for which the snapshot for all is waiting, while another could take more.
    pub fn slowest_in_snapshot(&self) -> Option<NodeId> {
        let blocks = |(_, stream): &(NodeId, &Stream)| stream.blocks_snapshot(&self.limits);
        let (node, _) = self.takers(Recipient::All).find(blocks)?;
        self.takers(Recipient::All).any(|other| !blocks(&other)).then_some(node)
    }

    /// Takes `node` out of the snapshot for all. The rest of its chunks must be given to it alone.
    pub fn detach_from_snapshot(&mut self, node: NodeId) {
        reached("log: a slow copy is detached from a snapshot");
        let copy = self.copies.iter_mut().find(|copy| copy.node == node);
        if let Some(to) = copy.and_then(|copy| copy.stream_mut()?.snapshot.as_mut()) {
            *to = Recipient::One(node);
        }
        self.settle();
    }

    /// Adds a chunk, unless the snapshot has been aborted.
    pub fn snapshot_chunk(&mut self, to: Recipient, chunk: Hashed, now: Time) {
        self.now = now;
        let chunk = Payload::from(chunk);
        self.takers_mut(to).for_each(|stream| stream.snapshot_chunk(chunk.clone()));
        if let Some(compaction) = self.producing.as_mut().filter(|_| to == Recipient::All) {
            compaction.footprint.snapshot_bytes += padded(chunk.len());
        }
        let produced = self.takers(to).next().map_or(0, |(_, stream)| stream.produced_bytes);
        if produced > self.repair.0 && self.is_only_in_memory() {
            self.repair = (produced, now);
        }
    }

    /// Ends the snapshot at the tip, unless it has been aborted. Every write that its chunks
    /// reflect must have been appended first.
    pub fn end_snapshot(&mut self, to: Recipient, now: Time) {
        self.end_snapshot_at(to, self.tip(), now);
    }

    /// `end` is the tip, or for a snapshot that is only compacting, any tip since its last chunk.
    pub fn end_snapshot_at(&mut self, to: Recipient, end: Position, now: Time) {
        self.now = now;
        self.takers_mut(to).for_each(|stream| stream.end_snapshot(end));
        if let Some(compaction) = self.producing.take_if(|_| to == Recipient::All) {
            self.finishing = Some((end, compaction));
        }
        self.settle();
    }

    /// Whether the snapshot only shortens the log. Every copy can then do without it, so it may be
    /// [abandoned](Self::abandon_snapshot) or [ended later](Self::end_snapshot_at).
    pub fn is_only_compacting(&self, to: Recipient) -> bool {
        self.takers(to).next().is_some() && self.takers(to).all(|(_, it)| it.floor.is_some())
    }

    /// Has the copies delete what they have of the snapshot.
    pub fn abandon_snapshot(&mut self, to: Recipient, now: Time) {
        self.now = now;
        let is_in = |copy: &&mut Follower| copy.stream().is_some_and(|it| it.snapshot == Some(to));
        self.copies.iter_mut().filter(is_in).for_each(|copy| copy.close(now));
        self.settle();
    }

    pub(super) fn time_out_snapshots(&mut self) {
        for copy in &mut self.copies {
            let blocks = copy.stream().is_some_and(|it| it.blocks_snapshot(&self.limits));
            if blocks && copy.silent_for(self.now) > TIMEOUT {
                reached("log: a stalled copy is left out of a snapshot");
                copy.leave_behind(self.now);
                return self.settle();
            }
        }
    }

    /// Notes which snapshots have been aborted, and has the files pruned that others have replaced.
    pub(super) fn settle_snapshots(&mut self) {
        if self.takers(Recipient::All).next().is_none() {
            self.producing = None;
        }
        let committed = self.committed();
        if let Some((_, done)) = self.finishing.take_if(|(end, _)| *end <= committed) {
            (self.footprint, self.compacted_to) = (done.footprint, done.begin.offset);
        }
        for stream in self.copies.iter_mut().filter_map(Follower::stream_mut) {
            stream.prune(committed);
        }
    }

    fn takers(&self, to: Recipient) -> impl Iterator<Item = (NodeId, &Stream)> {
        let open = self.copies.iter().filter_map(|copy| Some((copy.node, copy.stream()?)));
        open.filter(move |(_, stream)| stream.snapshot == Some(to))
    }

    fn takers_mut(&mut self, to: Recipient) -> impl Iterator<Item = &mut Stream> {
        let open = self.copies.iter_mut().filter_map(Follower::stream_mut);
        open.filter(move |stream| stream.snapshot == Some(to))
    }
}
