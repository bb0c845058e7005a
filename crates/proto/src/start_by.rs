//! The last moment at which an attempt at a write may start, by the clock of the worker that gets it.
//!
//! A write that is held up, in a paused process or a cut link, must not run long after its client has given
//! up and written something else. So every request says when it is too late, and the shard checks that just
//! after it has looked for a receipt. A late attempt is only refused, so running once depends on no clock.
//!
//! Clocks need not agree. A sender takes a reading of the worker's clock and adds the time that has passed
//! since that arrived, which can only give an early estimate.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::Now;

/// A smaller gain may come from rounding, or from reading the clocks a moment apart.
const MIN_GAIN_MS: i64 = 10;

/// Milliseconds by one process's [`SteadyClock`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    pub const LONG_AGO: Moment = Moment(0);
    pub const NEVER: Moment = Moment(u64::MAX);

    #[inline]
    pub fn earlier_by(self, time: Duration) -> Moment {
        Moment(self.0.saturating_sub(millis(time)))
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;

    #[inline]
    fn add(self, time: Duration) -> Moment {
        Moment(self.0.saturating_add(millis(time)))
    }
}

/// Zero if the other is later.
impl Sub for Moment {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Moment) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

#[inline]
fn millis(time: Duration) -> u64 {
    time.as_secs().saturating_mul(1000).saturating_add(time.subsec_millis().into())
}

/// The monotonic clock, plus all that the wall clock has gained on it.
///
/// Such a gain is the only sign that a virtual machine was suspended. A wall clock that is set forward looks
/// the same, and only makes the attempts that are then under way late.
#[derive(Clone, Copy, Default)]
pub struct SteadyClock {
    /// How far the wall clock was ahead, and when that was first seen.
    lead: Option<(i64, Moment)>,
    gained_ms: u64,
}

impl SteadyClock {
    /// So that no moment is within any margin of [`Moment::LONG_AGO`].
    const START_MS: u64 = 1 << 32;

    #[inline]
    pub fn watch(&mut self, now: Now) -> Moment {
        let monotonic = Moment(now.time.0 / 1_000_000);
        let lead = now.wall.0.wrapping_sub(monotonic.0).cast_signed();
        let (before, since) = *self.lead.get_or_insert((lead, monotonic));
        let gain = lead.saturating_sub(before);
        if gain.saturating_abs() >= MIN_GAIN_MS && monotonic >= since {
            self.gained_ms = self.gained_ms.saturating_add(gain.max(0).cast_unsigned());
            self.lead = Some((lead, monotonic));
        }
        self.at(now.time)
    }

    /// For a time that has been watched, or follows one closely.
    #[inline]
    pub fn at(&self, time: tidemark_dpr::Time) -> Moment {
        Moment((Self::START_MS + time.0 / 1_000_000).saturating_add(self.gained_ms))
    }
}

/// A [`Moment`] of the receiving worker's, in six bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StartBy(u64);

impl StartBy {
    /// For a chain with no token: unless it has begun, the shard is to record that no attempt at it ever will.
    pub const CANCELLED: StartBy = StartBy(0);
    /// It is answered only if it has run before.
    pub const PASSED: StartBy = StartBy(1);
    /// For a sender on the worker's own thread, which has judged the request by the same reading of the clock.
    pub const JUDGED: StartBy = StartBy((1 << 48) - 1);

    #[inline]
    pub fn at(moment: Moment) -> StartBy {
        StartBy(moment.0.clamp(Self::PASSED.0, Self::JUDGED.0))
    }

    #[inline]
    pub fn has_passed(self, now: Moment) -> bool {
        self.0 < now.0.min(Self::JUDGED.0)
    }

    #[inline(always)]
    pub(crate) fn to_bytes(self) -> [u8; 6] {
        let [bytes @ .., _, _] = self.0.to_le_bytes();
        bytes
    }

    #[inline(always)]
    pub(crate) fn from_bytes([a, b, c, d, e, f]: [u8; 6]) -> StartBy {
        StartBy(u64::from_le_bytes([a, b, c, d, e, f, 0, 0]))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{Time, WallTime};

    use super::*;

    #[test]
    fn a_steady_clock_counts_a_suspension_and_never_goes_back() {
        let mut clock = SteadyClock::default();
        let mut read =
            |ms: u64, wall| clock.watch(Now { time: Time(ms * 1_000_000), wall: WallTime(wall) });
        let start = read(10, 50_000);
        let readings = [(20, 50_013), (30, 55_020), (25, 50_015), (40, 1_000), (50, 3_010)];
        let passed = readings.map(|(ms, wall)| (read(ms, wall) - start).as_millis());
        assert_eq!(passed, [10, 5020, 5015, 5030, 7040]);
    }
}
