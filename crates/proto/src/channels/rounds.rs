//! When gathered trunks are written: all together, in *rounds*.
//!
//! A write costs 5 µs on one network and ten times as much on another, so no fixed interval suits
//! both. The gap after a round is a multiple of the time that rounds take to write.
//!
//! That time leaves out what a packet costs beyond the process, as in a virtual network's tunnels. So a worker
//! whose network is late also spaces its packets as it asks its clients to.
//!
//! A client may have few trunks, and so cheap rounds, while its entries read from many like it. So it also
//! writes no more often than they say that they do.

use std::time::Duration;

use tidemark_dpr::Time;

use crate::Link;

const MIN_GAP: Duration = Duration::from_millis(1);
const MAX_GAP: Duration = Duration::from_millis(20);
/// The gap follows about this many rounds, so that one interruption moves it little.
const SMOOTHING: u32 = 16;

pub(super) struct Rounds {
    /// The trunks that have gathered something.
    pub waiting: Vec<Link>,
    /// Writing takes about one part in so many of the loop's time.
    parts: u32,
    gap: Duration,
    /// What the network allows. For a client it is the mean of the gaps that its entries have lately given.
    least_gap: Duration,
    due: Time,
}

impl Rounds {
    pub fn new(parts: u32) -> Rounds {
        Rounds { waiting: Vec::new(), parts, gap: MIN_GAP, least_gap: MIN_GAP, due: Time(0) }
    }

    #[inline]
    pub fn next_deadline(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.due)
    }

    /// `write_time` is that of the last round, if the driver has measured it.
    pub fn begin(&mut self, now: Time, write_time: Option<Duration>) {
        if let Some(time) = write_time {
            let wanted = (time * self.parts).clamp(MIN_GAP, MAX_GAP);
            self.gap = (self.gap * (SMOOTHING - 1) + wanted) / SMOOTHING;
        }
        self.due = now + self.gap();
    }

    pub fn gap(&self) -> Duration {
        self.gap.max(self.least_gap)
    }

    pub fn follow(&mut self, allowed_gap: Duration) {
        self.least_gap = (self.least_gap * 3 + allowed_gap.min(MAX_GAP)) / 4;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cheap_rounds_keep_to_what_the_network_allows_and_quicken_when_it_recovers() {
        let mut rounds = Rounds::new(8);
        let mut settle_at = |allowed_ms| {
            for _ in 0..40 {
                rounds.follow(Duration::from_millis(allowed_ms));
                rounds.begin(Time(0), Some(Duration::from_micros(10)));
            }
            (rounds.due - Time(0)).as_secs_f64() * 1e3
        };
        assert_eq!([12, 500, 0].map(|it| settle_at(it).round()), [12.0, 20.0, 1.0]);
    }
}
