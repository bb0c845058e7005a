//! Telling a cluster's own past from that of a copy that went further.
//!
//! A cluster that is started from a snapshot of its disks uses versions and world-lines again that
//! the original had used for other writes. Nothing on those disks shows it. So each coordinator that
//! takes the lead begins an *era*, with a random id, and notes how far the one before had got. A
//! token names the [`Point`] that it has seen. One from the lost history names an era that the copy
//! never had, or a point past the end of one that it did have.
//!
//! A token may also have work that no view showed as committed yet. A copy rolls that back, but only if
//! some shard was in service. So a leader begins another era when the first shard enters service.

use serde::{Deserialize, Serialize};
use tidemark_dpr::Frontier;

/// So many are remembered however old they are, and any more for as long as their tokens may live.
const MIN_ENDED: usize = 1024;
/// A worker may have missed the eras of a few leaders that did not last.
const NEWEST_ENDED: usize = 3;

/// The default is the era in which a cluster is founded, or that of a release that had none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EraId(#[serde(with = "postcard::fixint::le")] pub u32);

/// A place in a cluster's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub era: EraId,
    /// The world-line plus the cut's progress. Every commit and every rollback raises it.
    pub progress: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eras {
    current: EraId,
    /// Where each ended, oldest first.
    ended: Vec<Point>,
}

impl Eras {
    /// A history that shares no point with any other.
    pub fn only(current: EraId) -> Eras {
        Eras { current, ended: Vec::new() }
    }

    /// Ends the current era at `frontier`.
    pub fn begin(&mut self, next: EraId, frontier: &Frontier) {
        self.extend(&[self.point(frontier)], next);
    }

    /// Ends the era of `end` there, unless it has ended already.
    pub(crate) fn begin_after(&mut self, end: Point, next: EraId) {
        if self.current == end.era {
            self.extend(&[end], next);
        }
    }

    fn extend(&mut self, ended: &[Point], current: EraId) {
        self.ended.extend(ended);
        self.current = current;
    }

    pub fn ids(&self) -> impl Iterator<Item = EraId> {
        self.ended.iter().map(|end| end.era).chain([self.current])
    }

    /// Whether there are more than it always remembers.
    pub fn are_many(&self) -> bool {
        self.ended.len() > MIN_ENDED
    }

    /// Forgets those before `era`, but for the ones that it always remembers.
    pub fn forget_before(&mut self, era: EraId) {
        let before = self.ended.iter().position(|end| end.era == era).unwrap_or(0);
        self.ended.drain(..before.min(self.ended.len().saturating_sub(MIN_ENDED)));
    }

    /// It changes only when some are forgotten.
    pub(crate) fn oldest(&self) -> EraId {
        self.ended.first().map_or(self.current, |end| end.era)
    }

    /// Only the last few, for someone who has the rest.
    pub(crate) fn newest(&self) -> Eras {
        let ended = self.ended[self.ended.len().saturating_sub(NEWEST_ENDED)..].to_vec();
        Eras { current: self.current, ended }
    }

    /// Takes another's [`newest`](Self::newest). Gives `None` if they do not follow on from these.
    pub(crate) fn follow(&mut self, newest: &Eras) -> Option<()> {
        if self.current != newest.current {
            let own = newest.ended.iter().position(|end| end.era == self.current)?;
            self.extend(&newest.ended[own..], newest.current);
        }
        Some(())
    }

    /// It adds up every shard's version, so it is not for each request.
    pub fn point(&self, frontier: &Frontier) -> Point {
        let progress = frontier.cut.progress().saturating_add(frontier.worldline.0.into());
        Point { era: self.current, progress }
    }

    /// How far `era` got, if it is one of these, and they have got to `frontier`.
    pub fn end_of(&self, era: EraId, frontier: &Frontier) -> Option<Point> {
        self.ended.iter().copied().chain([self.point(frontier)]).rfind(|end| end.era == era)
    }

    /// Where the last commit or rollback was made, if these eras have got to `frontier`.
    pub fn last_progress(&self, frontier: &Frontier) -> Point {
        let now = self.point(frontier);
        self.ended.iter().copied().find(|end| end.progress == now.progress).unwrap_or(now)
    }

    /// Whether these eras, which have got to `frontier`, made progress in one that `other` never had.
    /// A claim that came to nothing leaves an era too, but one with no progress.
    pub fn have_parted_from(&self, frontier: &Frontier, other: &Eras) -> bool {
        let ends: Vec<_> = self.ended.iter().copied().chain([self.point(frontier)]).collect();
        let Some(&[_, last]) = ends.windows(2).rfind(|it| it[1].progress > it[0].progress) else {
            return false;
        };
        !other.may_have_forgotten(last) && !other.include(Point { progress: 0, ..last })
    }

    fn may_have_forgotten(&self, point: Point) -> bool {
        self.ended.len() >= MIN_ENDED && self.ended[0].progress >= point.progress
    }

    /// Whether `point` is not in this history, and is not so old that its era may be forgotten.
    #[inline]
    pub fn lack(&self, point: Point) -> bool {
        !self.include(point) && !self.may_have_forgotten(point)
    }

    /// Whether `point` is in this history. If these eras are stale, it may be in a later one.
    #[inline]
    pub fn include(&self, point: Point) -> bool {
        let covers = |end: &Point| end.era == point.era && point.progress <= end.progress;
        point.era == self.current || self.ended.iter().rev().any(covers)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{ShardId, Version};

    use super::*;

    #[test]
    fn a_copy_shares_the_originals_history_only_up_to_its_snapshot() {
        let (mut original, mut frontier) = (Eras::default(), Frontier::new(2));
        frontier.cut[ShardId(0)] = Version(9);
        let (mut copy, shared) = (original.clone(), original.point(&frontier));
        copy.begin(EraId(1), &frontier);

        // The highest version stays as it was.
        frontier.cut[ShardId(1)] = Version(1);
        let later = original.point(&frontier);
        original.begin(EraId(2), &frontier);
        let points = [shared, later, original.point(&frontier)];
        assert_eq!(points.map(|it| original.include(it)), [true; 3]);
        assert_eq!(points.map(|it| copy.include(it)), [true, false, false]);
    }

    #[test]
    fn histories_part_only_by_progress_in_an_era_that_the_other_would_remember() {
        let (mut one, mut frontier) = (Eras::default(), Frontier::new(1));
        let mut other = one.clone();
        one.begin(EraId(1), &frontier);
        other.begin(EraId(2), &frontier);
        assert!(!one.have_parted_from(&frontier, &other));
        frontier.cut[ShardId(0)] = Version(1);
        one.begin(EraId(3), &frontier);
        assert!(one.have_parted_from(&frontier, &other));

        let mut later = one.clone();
        for era in 4..2 * MIN_ENDED as u32 {
            later.begin(EraId(era), &frontier);
            later.forget_before(EraId(era - 1));
            assert!(!one.have_parted_from(&frontier, &later));
        }
    }
}
