//! How much of its worker's thread a shard takes, by which the leader decides what to migrate.
//!
//! A shard's load is counted, since timing each request would cost too much. But a unit of it takes
//! half as long again on some workers as on others, because of their keys or their core. So a worker
//! also times all its shards together, and the leader is told both.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::{Load, Turns};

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

    /// Brings the average up to date. Time out of service does not count. Returns the units since the
    /// last review.
    pub fn review(&mut self, now: Time, is_serving: bool) -> u64 {
        let since = std::mem::replace(&mut self.since, is_serving.then_some(now));
        let units = std::mem::take(&mut self.units);
        let bytes = std::mem::take(&mut self.bytes) as f64;
        if let Some(span) = since.map(|since| now - since).filter(|span| !span.is_zero()) {
            self.observed = (self.observed + span).min(LOAD_SPAN).max(span);
            for (rate, sum) in [(&mut self.per_s, units as f64), (&mut self.bytes_per_s, bytes)] {
                *rate += (sum - *rate * span.as_secs_f64()) / self.observed.as_secs_f64();
            }
        }
        units
    }

    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s as u64
    }

    pub fn load(&self, worker: &TurnMeter) -> Option<Load> {
        (self.observed >= LOAD_SPAN / 2).then(|| Load {
            units_per_s: self.per_s as u64,
            us_per_s: (self.per_s * worker.us_a_unit()) as u64,
        })
    }
}

/// How long a worker's turns are, and what a unit of load costs it. Being busy shows little, since a
/// worker with time to spare spends it on smaller batches. But as it fills, its turns grow without bound.
#[derive(Default)]
pub(super) struct TurnMeter {
    since: Time,
    /// Since then.
    sums: Sums,
    /// Each second, over about [`LOAD_SPAN`].
    rates: Sums,
    is_saturated: bool,
}

#[derive(Clone, Copy, Default)]
struct Sums {
    long_s: f64,
    behind_s: f64,
    work_s: f64,
    units: f64,
}

impl TurnMeter {
    /// A reply takes about four turns, so these endanger a limit of a millisecond.
    const LONG_TURN: Duration = Duration::from_micros(200);
    const MIN_LONG_SHARE: f64 = 0.25;
    /// In one this long the worker is behind, as it is if it leaves requests unread.
    const BEHIND_TURN: Duration = Duration::from_micros(500);
    const MIN_BEHIND_SHARE: f64 = 0.6;

    #[inline]
    pub fn note_turn(&mut self, span: Duration, has_left_some: bool) {
        if has_left_some || span >= Self::LONG_TURN {
            self.sums.long_s += span.as_secs_f64();
        }
        if has_left_some || span >= Self::BEHIND_TURN {
            self.sums.behind_s += span.as_secs_f64();
        }
    }

    #[inline]
    pub fn note_work(&mut self, span: Duration) {
        self.sums.work_s += span.as_secs_f64();
    }

    /// `units` are those of all its shards since the last review.
    pub fn review(&mut self, now: Time, units: u64) -> Turns {
        self.sums.units += units as f64;
        if now - self.since >= LOAD_SPAN / 4 {
            let span_s = (now - std::mem::replace(&mut self.since, now)).as_secs_f64();
            let sums = std::mem::take(&mut self.sums);
            self.is_saturated = sums.behind_s > span_s * Self::MIN_BEHIND_SHARE;
            let weight = (span_s / LOAD_SPAN.as_secs_f64()).min(1.0);
            let Sums { long_s, work_s, units, .. } = &mut self.rates;
            for (rate, sum) in [(long_s, sums.long_s), (work_s, sums.work_s), (units, sums.units)] {
                *rate += (sum / span_s - *rate) * weight;
            }
        }
        match (self.is_saturated, self.rates.long_s > Self::MIN_LONG_SHARE) {
            (true, _) => Turns::Saturated,
            (false, true) => Turns::Long,
            (false, false) => Turns::Short,
        }
    }

    fn us_a_unit(&self) -> f64 {
        1e6 * self.rates.work_s / self.rates.units.max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_are_long_or_saturated_by_a_queue_and_not_by_being_busy_or_a_passing_stall() {
        let (mut meter, mut now) = (TurnMeter::default(), Time(0));
        let mut after_a_second_of = |turns: u32, us, has_left_some| {
            (0..turns).for_each(|_| meter.note_turn(Duration::from_micros(us), has_left_some));
            now = now + Duration::from_secs(1);
            meter.review(now, 0)
        };
        assert_eq!(after_a_second_of(900, 1_000, false), Turns::Saturated);
        assert_eq!(after_a_second_of(10_000, 100, false), Turns::Short);
        assert_eq!(after_a_second_of(3_000, 300, false), Turns::Long);
        assert_eq!(after_a_second_of(9_000, 100, true), Turns::Saturated);
        assert_eq!(after_a_second_of(1, 200_000, true), Turns::Short);
    }

    #[test]
    fn a_workers_time_is_divided_among_its_shards_by_their_units() {
        let (mut worker, mut shards) =
            (TurnMeter::default(), [(); 2].map(|()| LoadMeter::default()));
        for (shard, requests) in shards.iter_mut().zip([100, 300]) {
            shard.review(Time(0), true);
            (0..requests).for_each(|_| shard.add(0, 0, true));
        }
        worker.note_work(Duration::from_millis(500));
        let now = Time(0) + Duration::from_secs(1);
        worker.review(now, shards.iter_mut().map(|shard| shard.review(now, true)).sum());
        let ms = shards.map(|shard| (shard.load(&worker).unwrap().us_per_s + 1) / 1000);
        assert_eq!(ms, [125, 375]);
    }
}
