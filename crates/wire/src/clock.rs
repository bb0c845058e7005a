//! The cluster's clock, by which tokens expire. No machine's wall clock can move it.
//!
//! A leader starts one, and every worker and client keeps it running on its own monotonic clock. A
//! worker whose clock has run for longer gives it to the leader. So one clock lasts for as long as the
//! leader or any worker lives. It is not stored, since nothing runs it while the whole cluster is stopped.
//!
//! If two copies come to differ widely, one has stood still or the other has jumped, and nobody knows
//! which. The leader then replaces the clock, so older tokens are judged as after a stop.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{Now, Time, WallTime};

/// What the cluster's clock showed at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterTime {
    /// The wall time at which it showed zero, by the leader that started it. It tells one clock from another.
    pub began: WallTime,
    pub elapsed_ms: u64,
    /// The most that any worker's wall clock has been seen to be ahead of that leader's.
    pub ahead_ms: u64,
}

impl ClusterTime {
    /// Smaller differences between wall clocks are not worth a message.
    const MIN_AHEAD_MS: u64 = 1000;
    /// Copies of one clock may differ by this much, since messages take time.
    const MAX_LAG_MS: u64 = 200;
    /// A clock whose copies differ by more than this is replaced.
    const MAX_GAP_MS: u64 = 5000;
    /// Its replacement starts this far ahead of them, so that none outranks it.
    const HEAD_START_MS: u64 = 60_000;

    /// What the cluster's latest wall clock would show, so that one that is behind does not count.
    pub(crate) fn wall_ms(self) -> u64 {
        self.began.0.saturating_add(self.elapsed_ms).saturating_add(self.ahead_ms)
    }

    /// This time with `wall` as the latest wall clock, if it is that.
    pub fn raised_to(self, wall: WallTime) -> Option<ClusterTime> {
        let more_ms = wall.0.checked_sub(self.wall_ms()).filter(|&ms| ms >= Self::MIN_AHEAD_MS)?;
        Some(ClusterTime { ahead_ms: self.ahead_ms + more_ms, ..self })
    }

    /// What the leader's time becomes when a worker answers it, if that changes it.
    pub fn corrected_by(self, theirs: ClusterTime) -> Option<ClusterTime> {
        if self.contradicts(theirs) {
            return Some(self.replacement(theirs));
        }
        if theirs.began != self.began || theirs.outranks(self) {
            return theirs.outranks(self).then_some(theirs);
        }
        self.raised_to(WallTime(ClusterTime { ahead_ms: theirs.ahead_ms, ..self }.wall_ms()))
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

    /// Its wall time is the slower copy's. If that one stood still, the workers' wall clocks raise it.
    fn replacement(self, other: ClusterTime) -> ClusterTime {
        let elapsed_ms = self.elapsed_ms.max(other.elapsed_ms).saturating_add(Self::HEAD_START_MS);
        let step_ms = elapsed_ms - self.elapsed_ms.min(other.elapsed_ms);
        let began = WallTime(self.began.0.checked_sub(step_ms).unwrap_or(self.began.0 ^ 1));
        ClusterTime { began, elapsed_ms, ..self }
    }

    /// Whether this has run for longer than `other`, which is another clock, or a copy of the same
    /// that has fallen behind. A copy stands still while its virtual machine is suspended.
    pub fn outranks(self, other: ClusterTime) -> bool {
        let margin_ms = if self.began == other.began { Self::MAX_LAG_MS } else { 0 };
        self.elapsed_ms > other.elapsed_ms.saturating_add(margin_ms)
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
        ClusterClock::showing(ClusterTime { began: now.wall, elapsed_ms: 0, ahead_ms: 0 }, now.time)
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
