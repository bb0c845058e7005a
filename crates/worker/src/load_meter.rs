//! How much of its worker's thread a shard takes, by which the leader decides what to migrate.
//!
//! It is counted and not timed, because a time would also measure the machine's other tenants, and
//! shards would be moved for their sake.

use std::time::Duration;

use tidemark_dpr::Time;

/// Loads are averaged over about this long, so that a passing burst moves nothing.
const LOAD_SPAN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LoadMeter {
    /// Since `since`. A unit is about a cache miss.
    units: u64,
    /// Likewise, of the requests that ran.
    bytes: u64,
    since: Option<Time>,
    observed: Duration,
    per_s: f64,
    bytes_per_s: f64,
}

impl LoadMeter {
    const OF_A_REQUEST: u64 = 3;
    const BYTES_A_UNIT: usize = 256;

    /// Counts a request that waited for `prefetches` and moved `bytes`.
    #[inline]
    pub fn add(&mut self, prefetches: u8, bytes: usize, has_run: bool) {
        self.bytes += bytes as u64 * u64::from(has_run);
        // The later stages are of sorted sets, which also have more to do once they run.
        let waits = u64::from(prefetches) * 3 / 2;
        self.units += Self::OF_A_REQUEST + waits + (bytes / Self::BYTES_A_UNIT) as u64;
    }

    /// Counts what a gateway on the worker's thread did for a request, its share of the sockets included.
    #[inline]
    pub fn add_hosted(&mut self, has_token: bool) {
        self.units += if has_token { 3 * Self::OF_A_REQUEST } else { Self::OF_A_REQUEST / 2 };
    }

    /// Counts the later commands of a request, which have to wait for their own misses.
    #[inline]
    pub fn add_unprefetched(&mut self, commands: u32) {
        self.units += 2 * Self::OF_A_REQUEST * u64::from(commands);
    }

    /// Brings the average up to date. Time out of service does not count.
    pub fn review(&mut self, now: Time, is_serving: bool) {
        let since = std::mem::replace(&mut self.since, is_serving.then_some(now));
        let units = std::mem::take(&mut self.units) as f64;
        let bytes = std::mem::take(&mut self.bytes) as f64;
        if let Some(span) = since.map(|since| now - since).filter(|span| !span.is_zero()) {
            self.observed = (self.observed + span).min(LOAD_SPAN).max(span);
            for (rate, sum) in [(&mut self.per_s, units), (&mut self.bytes_per_s, bytes)] {
                *rate += (sum - *rate * span.as_secs_f64()) / self.observed.as_secs_f64();
            }
        }
    }

    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s as u64
    }

    pub fn per_s(&self) -> Option<u64> {
        (self.observed >= LOAD_SPAN / 2).then_some(self.per_s as u64)
    }
}

/// Whether requests queue at a worker. Being busy does not show that, since a worker with time to spare
/// spends it on smaller batches. Long turns do.
#[derive(Default)]
pub(super) struct Saturation {
    since: Time,
    behind_for: Duration,
    is_saturated: bool,
}

impl Saturation {
    const LONG_TURN: Duration = Duration::from_micros(500);
    const MIN_SHARE: f64 = 0.6;

    #[inline]
    pub fn note_turn(&mut self, span: Duration, has_left_some: bool) {
        if has_left_some || span >= Self::LONG_TURN {
            self.behind_for += span;
        }
    }

    pub fn review(&mut self, now: Time) -> bool {
        if now - self.since >= LOAD_SPAN / 4 {
            let span = now - std::mem::replace(&mut self.since, now);
            self.is_saturated =
                std::mem::take(&mut self.behind_for) > span.mul_f64(Self::MIN_SHARE);
        }
        self.is_saturated
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_is_saturated_by_a_queue_and_not_by_short_turns_or_a_passing_stall() {
        let (mut saturation, mut now) = (Saturation::default(), Time(0));
        let mut after_a_second_of = |turns: u32, us, has_left_some| {
            (0..turns).for_each(|_| saturation.note_turn(Duration::from_micros(us), has_left_some));
            now = now + Duration::from_secs(1);
            saturation.review(now)
        };
        assert!(after_a_second_of(900, 1_000, false));
        assert!(!after_a_second_of(10_000, 100, false));
        assert!(after_a_second_of(9_000, 100, true));
        assert!(!after_a_second_of(1, 200_000, true));
    }
}
