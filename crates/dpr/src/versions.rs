//! One shard's versions: the open one, and the sealed ones that are not yet committed.
//!
//! Only versions that hold operations are kept. The numbers between them are empty, need no disk
//! write, and ride along in the reports of their neighbours.

use std::collections::VecDeque;
use std::time::Duration;

use crate::deps::DepBits;
use crate::probe::planted;
use crate::{Deps, Edge, Position, Report, ShardId, Time, Version};

/// A shard that is further behind its schedule than this has been idle, and begins a new one.
const MAX_VERSIONS_BEHIND: u32 = 3;

/// The log position, size and undo of a sealed version, as the shard's owner supplied them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Checkpoint<U> {
    /// Where the log ends with this version in it.
    pub position: Position,
    /// The memory that it holds until it is committed.
    pub bytes: usize,
    /// What takes the version back.
    pub undo: U,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Sealed<U> {
    version: Version,
    deps: Deps,
    first_used: Time,
    sealed_at: Time,
    checkpoint: Checkpoint<U>,
}

/// A version, and where the log ends with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Point {
    version: Version,
    position: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Versions<U> {
    shard: ShardId,
    open: Version,
    deps: DepBits,
    /// When the open version took its first operation.
    first_used: Option<Time>,
    opened_at: Time,
    /// The last version that was [put on schedule](Self::keep_schedule), and when that opened.
    scheduled: (Version, Time),
    sealed: VecDeque<Sealed<U>>,
    sealed_bytes: usize,
    reported: Point,
    committed: Point,
}

impl<U> Versions<U> {
    /// A shard that stands at its committed version and log position.
    pub fn new(shard: ShardId, shards: usize, version: Version, position: Position) -> Self {
        let committed = Point { version, position };
        Versions {
            shard,
            open: version.next(),
            deps: DepBits::new(shards),
            first_used: None,
            opened_at: Time::default(),
            scheduled: Default::default(),
            sealed: VecDeque::new(),
            sealed_bytes: 0,
            reported: committed,
            committed,
        }
    }

    #[inline]
    pub fn open(&self) -> Version {
        self.open
    }

    pub fn committed(&self) -> (Version, Position) {
        (self.committed.version, self.committed.position)
    }

    /// No later version holds an operation.
    pub fn newest_used(&self) -> Version {
        let sealed = self.sealed.back().map_or(self.committed.version, |newest| newest.version);
        if self.is_used() { self.open } else { sealed }
    }

    pub fn committed_position(&self) -> Position {
        self.committed.position
    }

    /// The first version, committed or sealed, with which the log ends at `position`.
    pub fn version_at(&self, position: Position) -> Option<Version> {
        let sealed = self.sealed.iter().map(|it| (it.version, it.checkpoint.position));
        let mut all = [(self.committed.version, self.committed.position)].into_iter().chain(sealed);
        all.find_map(|(version, end)| (end == position).then_some(version))
    }

    #[inline]
    pub fn sealed_bytes(&self) -> usize {
        self.sealed_bytes
    }

    /// Whether the open version holds an operation, and so needs a checkpoint when it ends.
    #[inline]
    pub fn is_used(&self) -> bool {
        self.first_used.is_some()
    }

    /// When the oldest uncommitted operation ran.
    #[inline]
    pub fn oldest_uncommitted(&self) -> Option<Time> {
        self.sealed.front().map(|oldest| oldest.first_used).or(self.first_used)
    }

    /// Since when the oldest version that is not yet persisted has waited for the disk.
    pub fn oldest_unpersisted(&self) -> Option<Time> {
        self.unreported().next().map(|oldest| oldest.sealed_at)
    }

    /// When the timer ends the open version. An idle shard has no timer, and only follows others.
    pub fn seal_due(&self, interval: Duration) -> Option<Time> {
        self.first_used.map(|_| self.opened_at + interval)
    }

    /// Dates the open version from when it was due, if it opened later. A machine that was held up, or heard late,
    /// would otherwise end the next one late too, and every commit waits for the last machine.
    pub fn keep_schedule(&mut self, interval: Duration) {
        let (last, last_at) = self.scheduled;
        let versions = self.open.0.wrapping_sub(last.0);
        if (1..=u64::from(MAX_VERSIONS_BEHIND)).contains(&versions) && last != Version(0) {
            let due = last_at + interval * versions as u32;
            if self.opened_at - due < interval * MAX_VERSIONS_BEHIND
                && !planted("a late version delays the next")
            {
                self.opened_at = self.opened_at.min(due);
            }
        }
        self.scheduled = (self.open, self.opened_at);
    }

    /// Puts an operation in the open version. `after` is its session's previous operation.
    #[inline]
    pub fn record(&mut self, after: Option<Edge>, now: Time) {
        self.first_used.get_or_insert(now);
        if let Some(edge) = after {
            assert!(edge.version <= self.open, "a version must not depend on a higher one");
            if edge.shard != self.shard && !planted("drop a dependency") {
                self.deps.insert(edge.shard);
            }
        }
    }

    /// Seals the open version if `floor` is ahead of it, so that no version depends on a higher
    /// one. Touches only memory: a stalled disk must not stall replies.
    ///
    /// The jump restarts the checkpoint timer. Otherwise every shard's timer would end a version
    /// for the whole cluster, since all shards follow the highest version.
    pub fn advance_to(&mut self, floor: Version, now: Time, seal: impl FnOnce() -> Checkpoint<U>) {
        if floor <= self.open {
            return;
        }
        if let Some(first_used) = self.first_used.take() {
            let (version, deps, checkpoint) = (self.open, self.deps.take(), seal());
            self.sealed_bytes += checkpoint.bytes;
            self.sealed.push_back(Sealed { version, deps, first_used, sealed_at: now, checkpoint });
        }
        self.open = floor;
        self.opened_at = now;
    }

    /// The undo of each sealed version that is not committed, newest first.
    pub fn undos(&mut self) -> impl Iterator<Item = (Version, &mut U)> {
        self.sealed.iter_mut().rev().map(|sealed| (sealed.version, &mut sealed.checkpoint.undo))
    }

    /// The next report, if more is persisted than has been reported.
    ///
    /// A copy that was refilled from a snapshot can recover later positions but not earlier ones.
    /// Versions that cannot be recovered alone are then reported as one with the first that can.
    pub fn poll_report(&mut self, is_persisted: impl Fn(Position) -> bool) -> Option<Report> {
        let Point { version: after, mut position } = self.reported;
        let is_safe = |at: Position| at == self.reported.position || is_persisted(at);
        let first_safe = self.unreported().position(|sealed| is_safe(sealed.checkpoint.position));
        let (mut needs, mut deps) = (after, Deps::default());
        let mut unreported = self.unreported();
        for sealed in unreported.by_ref().take(first_safe.map_or(0, |index| index + 1)) {
            (needs, position) = (sealed.version, sealed.checkpoint.position);
            deps.extend(&sealed.deps);
        }
        let through = Version(unreported.next().map_or(self.open, |next| next.version).0 - 1);
        drop(unreported);
        (through > after).then(|| {
            self.reported = Point { version: through, position };
            Report { after, through, needs, deps, position }
        })
    }

    /// Starts the reports again from the cut, for a coordinator that may have missed some.
    pub fn report_again(&mut self) {
        self.reported = self.committed;
    }

    /// Reports of all that is persisted and not committed. It leaves `poll_report` where it was.
    pub fn all_reports(&mut self, is_persisted: impl Fn(Position) -> bool) -> Vec<Report> {
        let reported = std::mem::replace(&mut self.reported, self.committed);
        let reports = std::iter::from_fn(|| self.poll_report(&is_persisted)).collect();
        self.reported = reported;
        reports
    }

    /// Learns the cut, and hands back the undo that is no longer needed.
    pub fn commit(&mut self, version: Version, mut discard: impl FnMut(U)) {
        while self.sealed.front().is_some_and(|oldest| oldest.version <= version) {
            let Checkpoint { position, bytes, undo } = self.sealed.pop_front().unwrap().checkpoint;
            self.sealed_bytes -= bytes;
            self.committed.position = position;
            discard(undo);
        }
        self.committed.version = self.committed.version.max(version);
        if self.reported.version < self.committed.version {
            self.reported = self.committed;
        }
    }

    /// Takes back every uncommitted version, newest first. The open one must have been sealed.
    pub fn roll_back(&mut self, undo: impl FnMut(U)) {
        assert!(!self.is_used(), "the open version must be sealed before it can be undone");
        self.sealed.drain(..).rev().map(|sealed| sealed.checkpoint.undo).for_each(undo);
        self.sealed_bytes = 0;
        self.reported = self.committed;
        self.open = self.committed.version.next();
    }

    fn unreported(&self) -> impl Iterator<Item = &Sealed<U>> {
        let first = self.sealed.partition_point(|sealed| sealed.version <= self.reported.version);
        self.sealed.range(first..)
    }
}
