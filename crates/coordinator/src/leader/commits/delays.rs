//! Says in the log who made commits late. Every commit waits for every worker and for the store, and
//! among a thousand machines a delay of 200 ms is over before anyone can look.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::{Time, Version, WorldLine};
use tidemark_proto::WorkerId;

const NOTABLE: Duration = Duration::from_millis(100);
const SAY_EVERY: Duration = Duration::from_millis(500);
const MAX_VERSIONS: usize = 64;

#[derive(Default)]
pub(super) struct Delays {
    /// When each recent version was first reported, oldest first.
    firsts: VecDeque<((WorldLine, Version), Time)>,
    say_at: Time,
}

impl Delays {
    pub fn note_report(&mut self, now: Time, worker: WorkerId, of: (WorldLine, Version)) {
        let delay = self.behind_first(now, of);
        if self.is_worth_saying(now, delay) {
            let late_ms = delay.as_millis();
            tracing::info!(late_ms, "{worker} reported version {} long after the first", of.1);
        }
    }

    pub fn note_swap(&mut self, now: Time, took: Duration) {
        if self.is_worth_saying(now, took) {
            tracing::info!(late_ms = took.as_millis(), "the store was slow to write");
        }
    }

    fn behind_first(&mut self, now: Time, of: (WorldLine, Version)) -> Duration {
        if self.firsts.back().is_none_or(|&(newest, _)| newest < of) {
            if self.firsts.len() == MAX_VERSIONS {
                self.firsts.pop_front();
            }
            self.firsts.push_back((of, now));
        }
        now - self.firsts[self.firsts.partition_point(|&(version, _)| version < of)].1
    }

    fn is_worth_saying(&mut self, now: Time, delay: Duration) -> bool {
        let is_worth_it = delay > NOTABLE && now >= self.say_at;
        if is_worth_it {
            self.say_at = now + SAY_EVERY;
        }
        is_worth_it
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_is_late_by_the_time_since_anyone_first_reached_its_version() {
        let mut delays = Delays::default();
        let mut late_ms = |ms: u64, worldline, version| {
            let of = (WorldLine(worldline), Version(version));
            delays.behind_first(Time(ms * 1_000_000), of).as_millis()
        };
        assert_eq!([late_ms(0, 1, 5), late_ms(50, 1, 7)], [0, 0]);
        assert_eq!([late_ms(300, 1, 5), late_ms(300, 1, 6)], [300, 250]);
        assert_eq!(late_ms(400, 2, 5), 0, "a rollback gives the numbers out again");
    }
}
