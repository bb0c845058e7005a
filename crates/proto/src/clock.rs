//! The cluster's clock, by which tokens expire. No machine's wall clock can move it.
//!
//! A leader starts one, and every worker and client keeps it running on its own monotonic clock. A
//! worker whose clock has run for longer gives it to the leader. So one clock lasts for as long as the
//! leader or any worker lives. It is not stored, since nothing runs it while the whole cluster is stopped.
//!
//! If two copies come to differ widely, one has stood still or the other has jumped, and nobody knows
//! which. The leader then replaces the clock, so older tokens are judged as after a stop.
//!
//! Such a token goes by the middle one of the nodes' wall clocks, which one wrong clock cannot move.
//! With two there is no middle one, so a token on which they disagree is neither served nor refused.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{NodeId, Now, Time, WallTime};

/// What the cluster's clock showed at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterTime {
    /// The wall time at which it showed zero, by the leader that started it. It tells one clock from another.
    pub began: WallTime,
    pub elapsed_ms: u64,
    /// How far the middle one of the nodes' wall clocks is ahead of `began` plus `elapsed_ms`.
    /// If two are in the middle, this is the later.
    pub ahead_ms: i64,
    /// How far the earlier of those two is behind it. `None` until the leader has heard enough nodes.
    pub spread_ms: Option<u64>,
}

impl ClusterTime {
    /// Wall clocks that differ by less than this agree.
    pub(crate) const WALL_TOLERANCE_MS: u64 = 1000;
    /// Copies of one clock may differ by this much, since messages take time.
    const MAX_LAG_MS: u64 = 200;
    /// A clock whose copies differ by more than this is replaced.
    pub(crate) const MAX_GAP_MS: u64 = 5000;
    /// Its replacement starts this far ahead of them, so that none outranks it.
    const HEAD_START_MS: u64 = 60_000;

    /// What the middle wall clock would show.
    pub(crate) fn wall_ms(self) -> u64 {
        self.began.0.saturating_add(self.elapsed_ms).saturating_add_signed(self.ahead_ms)
    }

    /// Until the nodes have been heard, its wall time is only the leader's, which may be behind.
    /// So a token is then dated by any later one, lest it be ended early.
    #[inline]
    pub(crate) fn guessing(self, wall_ms: u64) -> ClusterTime {
        if self.spread_ms.is_some() {
            return self;
        }
        let more_ms = wall_ms.saturating_sub(self.wall_ms());
        ClusterTime { ahead_ms: self.ahead_ms.saturating_add_unsigned(more_ms), ..self }
    }

    /// What a node whose wall clock shows `wall` at this time tells the leader.
    pub fn compare(self, wall: WallTime) -> WallReading {
        let ahead_ms = wall.0.wrapping_sub(ClusterTime { ahead_ms: 0, ..self }.wall_ms()) as i64;
        WallReading { began: self.began, ahead_ms }
    }

    /// What the leader's time becomes when a worker answers it, if that changes it.
    pub fn corrected_by(self, theirs: ClusterTime) -> Option<ClusterTime> {
        if self.contradicts(theirs) {
            return Some(self.replacement(theirs));
        }
        if theirs.began == self.began {
            return theirs.outranks(self).then_some(theirs.with_walls_of(self));
        }
        // It may have stood still since it was last compared with wall clocks.
        let is_borne_out = theirs.wall_ms().abs_diff(self.wall_ms()) <= Self::MAX_GAP_MS;
        let spread_ms = theirs.spread_ms.filter(|_| is_borne_out);
        theirs.outranks(self).then_some(ClusterTime { spread_ms, ..theirs })
    }

    /// This reading, with what another copy of the same clock knows of the wall clocks.
    pub fn with_walls_of(self, other: ClusterTime) -> ClusterTime {
        ClusterTime { elapsed_ms: self.elapsed_ms, ..other }
    }

    /// Whether a worker gives this clock up for the leader's, though it seems to outrank that. A leader
    /// takes no clock that is older only by a message's delay, and so would never complete this one.
    pub fn yields_to(self, leaders: ClusterTime) -> bool {
        self.spread_ms.is_none()
            && self.began != leaders.began
            && self.elapsed_ms <= leaders.elapsed_ms.saturating_add(Self::MAX_GAP_MS)
    }

    /// Whether these are copies of one clock, and too far apart for both to be right.
    pub fn contradicts(self, other: ClusterTime) -> bool {
        self.began == other.began && self.elapsed_ms.abs_diff(other.elapsed_ms) > Self::MAX_GAP_MS
    }

    /// How far this is ahead of another copy of the same clock, if messages' delay does not explain it.
    pub fn lead_ms(self, other: ClusterTime) -> Option<u64> {
        (self.began == other.began && self.outranks(other))
            .then(|| self.elapsed_ms - other.elapsed_ms)
    }

    /// Its wall time is the slower copy's. That one may have stood still, so the nodes are heard anew.
    fn replacement(self, other: ClusterTime) -> ClusterTime {
        let elapsed_ms = self.elapsed_ms.max(other.elapsed_ms).saturating_add(Self::HEAD_START_MS);
        let step_ms = elapsed_ms - self.elapsed_ms.min(other.elapsed_ms);
        let began = WallTime(self.began.0.checked_sub(step_ms).unwrap_or(self.began.0 ^ 1));
        ClusterTime { began, elapsed_ms, spread_ms: None, ..self }
    }

    /// Whether this has run for longer than `other`, which is another clock, or a copy of the same
    /// that has fallen behind. A copy stands still while its virtual machine is suspended.
    pub fn outranks(self, other: ClusterTime) -> bool {
        let margin_ms = if self.began == other.began { Self::MAX_LAG_MS } else { 0 };
        self.elapsed_ms > other.elapsed_ms.saturating_add(margin_ms)
    }
}

/// How far one node's wall clock is ahead of the cluster's clock that `began` then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WallReading {
    began: WallTime,
    ahead_ms: i64,
}

impl WallReading {
    pub fn is_of(self, time: ClusterTime) -> bool {
        self.began == time.began
    }
}

/// The latest reading of each node, and when the leader heard it.
#[derive(Debug, Default)]
pub struct WallClocks(BTreeMap<NodeId, (WallReading, Time)>);

impl WallClocks {
    /// A node that has gone has no say after this long.
    const READING_LASTS: Duration = ClusterClock::TELL_EVERY.saturating_mul(3);

    pub fn note(&mut self, now: Time, node: NodeId, reading: WallReading) {
        self.0.insert(node, (reading, now));
    }

    /// What the leader's time becomes, if the readings change it. One reading is enough only if
    /// its node `is_alone`.
    pub fn correct(
        &self,
        now: Time,
        time: ClusterTime,
        is_alone: impl FnOnce() -> bool,
    ) -> Option<ClusterTime> {
        let readings =
            self.0.values().filter(|&&(it, at)| it.is_of(time) && now - at < Self::READING_LASTS);
        let mut all: Vec<i64> = readings.map(|(reading, _)| reading.ahead_ms).collect();
        if all.is_empty() || (all.len() == 1 && !is_alone()) {
            return None;
        }
        all.sort_unstable();
        let (earlier, later) = (all[(all.len() - 1) / 2], all[all.len() / 2]);
        let agree = |a: i64, b: i64| a.abs_diff(b) < ClusterTime::WALL_TOLERANCE_MS;
        let is_close = time.spread_ms.is_some_and(|spread_ms| {
            agree(later, time.ahead_ms)
                && agree(earlier, time.ahead_ms.saturating_sub_unsigned(spread_ms))
        });
        // Zero keeps tokens short.
        let ahead_ms = if agree(later, 0) && agree(earlier, 0) { 0 } else { later };
        let spread_ms = Some(if agree(earlier, ahead_ms) { 0 } else { ahead_ms.abs_diff(earlier) });
        (!is_close).then_some(ClusterTime { ahead_ms, spread_ms, ..time })
    }
}

/// One process's copy.
#[derive(Clone, Copy, Debug)]
pub struct ClusterClock {
    showed: ClusterTime,
    at: Time,
}

impl ClusterClock {
    /// How often the leader tells the time, so that no copy drifts.
    pub const TELL_EVERY: Duration = Duration::from_secs(10);
    /// A message may have waited for long, so it sets a copy back by no more than this.
    const MAX_STEP_BACK_MS: u64 = 10;
    /// After a shorter stop, the leader would see no gap in a worker's beats.
    const MAX_UNSEEN_STOP_MS: u64 = 400;

    /// Whether a copy may have stood still between two readings, as it does while its virtual machine
    /// is suspended. A wall clock that is set forward looks the same, so only another copy can tell.
    #[inline]
    pub fn may_have_stood_still(before: Now, now: Now) -> bool {
        let monotonic_ms = now.time.0.saturating_sub(before.time.0) / 1_000_000;
        now.wall.0.saturating_sub(before.wall.0) > monotonic_ms + Self::MAX_UNSEEN_STOP_MS
    }

    pub fn start(now: Now) -> ClusterClock {
        let zero = ClusterTime { began: now.wall, elapsed_ms: 0, ahead_ms: 0, spread_ms: None };
        ClusterClock::showing(zero, now.time)
    }

    pub fn showing(showed: ClusterTime, at: Time) -> ClusterClock {
        ClusterClock { showed, at }
    }

    #[inline]
    pub fn read(&self, now: Time) -> ClusterTime {
        let since_ms = now.0.saturating_sub(self.at.0) / 1_000_000;
        ClusterTime { elapsed_ms: self.showed.elapsed_ms.saturating_add(since_ms), ..self.showed }
    }

    pub fn set_back(&mut self, ms: u64) {
        self.showed.elapsed_ms = self.showed.elapsed_ms.saturating_sub(ms);
    }

    /// Whether it has missed being told the time, as it also seems to when its monotonic clock jumps.
    pub fn is_stale(&self, now: Time) -> bool {
        now > self.at + 3 * Self::TELL_EVERY
    }

    /// What becomes of `copy` when it is told the time.
    pub fn follow(copy: Option<ClusterClock>, told: ClusterTime, now: Time) -> ClusterClock {
        let told = copy.map_or(told, |it| told.guessing(it.read(now).wall_ms()));
        let own = copy.map(|it| it.read(now)).filter(|own| own.began == told.began);
        let least_ms = own.map_or(0, |own| own.elapsed_ms.saturating_sub(Self::MAX_STEP_BACK_MS));
        ClusterClock::showing(
            ClusterTime { elapsed_ms: told.elapsed_ms.max(least_ms), ..told },
            now,
        )
    }
}

/// The clocks that date a token.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    pub own: Now,
    /// `None` if this process has not been told it.
    pub cluster: Option<ClusterTime>,
}

impl From<Now> for Clocks {
    fn from(own: Now) -> Clocks {
        Clocks { own, cluster: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_waited_for_long_hardly_sets_a_copy_back() {
        let leaders = ClusterClock::start(Now::default());
        let late = Time(0) + Duration::from_secs(60);
        let copy = ClusterClock::follow(Some(leaders), leaders.read(Time(0)), late);
        assert_eq!(copy.read(late).elapsed_ms, 60_000 - ClusterClock::MAX_STEP_BACK_MS);
    }
}
