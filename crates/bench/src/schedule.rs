//! When things fall due: a Poisson process that knows nothing of the cluster.
//!
//! The schedule is only ever read. A generator that falls behind finds due times in the past, so
//! its backlog takes no memory, is never dropped, and counts in full towards reply times.

use tidemark_dpr::Time;

use crate::random::Rng;
use crate::workload::Burst;

pub const NEVER: Time = Time(u64::MAX);

#[derive(Clone, Debug)]
pub struct Schedule {
    rng: Rng,
    /// Events a nanosecond, outside bursts.
    per_ns: f64,
    burst: Burst,
    at_ns: f64,
    is_bursting: bool,
    /// When the current burst or lull ends.
    until_ns: f64,
    end_ns: f64,
}

impl Schedule {
    /// Events from time zero to `end`. A burst begins at `first_burst`, and every period from it.
    pub fn new(rng: Rng, per_s: f64, burst: Burst, first_burst: Time, end: Time) -> Schedule {
        let (mut is_bursting, mut until_ns) = (false, f64::INFINITY);
        if burst.every_s > 0.0 && burst.for_s > 0.0 {
            let phase_s = (-(first_burst.0 as f64) / 1e9).rem_euclid(burst.every_s);
            is_bursting = phase_s < burst.for_s;
            until_ns = (if is_bursting { burst.for_s } else { burst.every_s } - phase_s) * 1e9;
        }
        let (per_ns, end_ns) = (per_s / 1e9, end.0 as f64);
        Schedule { rng, per_ns, burst, at_ns: 0.0, is_bursting, until_ns, end_ns }
    }

    pub fn set_rate(&mut self, per_s: f64) {
        self.per_ns = per_s / 1e9;
    }

    /// The next event's time, or [`NEVER`] once past the end.
    #[inline]
    pub fn next(&mut self) -> Time {
        let gap = self.rng.exponential();
        self.skip(gap)
    }

    /// Moves on by the time in which `events` are expected.
    #[inline]
    pub fn skip(&mut self, mut events: f64) -> Time {
        while self.at_ns < self.end_ns {
            let per_ns = self.per_ns * if self.is_bursting { self.burst.times } else { 1.0 };
            let at_ns = self.at_ns + events / per_ns;
            if at_ns < self.until_ns {
                self.at_ns = at_ns;
                return if at_ns < self.end_ns { Time(at_ns as u64) } else { NEVER };
            }
            events -= (self.until_ns - self.at_ns) * per_ns;
            self.at_ns = self.until_ns;
            self.is_bursting = !self.is_bursting;
            let Burst { every_s, for_s, .. } = self.burst;
            self.until_ns += 1e9 * if self.is_bursting { for_s } else { every_s - for_s };
        }
        NEVER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;

    fn times(per_s: f64, burst: Burst, seconds: u64) -> Vec<u64> {
        let mut schedule =
            Schedule::new(Rng(7), per_s, burst, Time(SECOND), Time(seconds * SECOND));
        std::iter::repeat_with(|| schedule.next().0).take_while(|&at| at != NEVER.0).collect()
    }

    #[test]
    fn gaps_are_exponential_at_the_offered_rate() {
        let times = times(100_000.0, Burst::default(), 4);
        assert!(times.len().abs_diff(400_000) < 2_500, "{}", times.len());
        let long = times.windows(2).filter(|pair| pair[1] - pair[0] > 20_000).count();
        assert!((long as f64 / times.len() as f64 - (-2f64).exp()).abs() < 0.003);
    }

    #[test]
    fn a_burst_multiplies_the_rate_for_its_share_of_each_period() {
        for (factor, expected) in [(3.0, [1, 3, 1, 1, 3, 1]), (0.0, [1, 0, 1, 1, 0, 1])] {
            let times = times(10_000.0, Burst { every_s: 3.0, for_s: 1.0, times: factor }, 6);
            let count = |second| times.iter().filter(|&&at| at / SECOND == second).count();
            assert_eq!([0, 1, 2, 3, 4, 5].map(|second| (count(second) + 500) / 10_000), expected);
        }
    }

    #[test]
    fn nothing_falls_due_at_a_rate_of_zero() {
        assert!(times(0.0, Burst::default(), 1).is_empty());
    }
}
