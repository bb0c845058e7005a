//! A span of time that a jump of the clock does not lengthen, so that a lease may be counted from it.

use std::time::Duration;

use tidemark_dpr::Time;

use crate::timers::IDLE_CHORES_EVERY;

/// Adds up the steps between its ticks, but for the longest. None counts for more than a worker sleeps.
#[derive(Default)]
pub(super) struct Stopwatch {
    ticked_at: Option<Time>,
    total: Duration,
    longest: Duration,
}

impl Stopwatch {
    pub fn tick(&mut self, now: Time) {
        let step = (now - self.ticked_at.replace(now).unwrap_or(now)).min(IDLE_CHORES_EVERY);
        (self.total, self.longest) = (self.total + step, self.longest.max(step));
    }

    pub fn at_least(&self) -> Duration {
        self.total - self.longest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_of_the_clock_adds_nothing() {
        for jump_ms in [0, 1, 90, 86_400_000] {
            let mut stopwatch = Stopwatch::default();
            for ms in [0, 5, 10, 15 + jump_ms, 20 + jump_ms] {
                stopwatch.tick(Time::default() + Duration::from_millis(ms));
            }
            assert_eq!(stopwatch.at_least(), Duration::from_millis(15));
        }
    }
}
