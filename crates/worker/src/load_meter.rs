//! How much of its worker's thread a shard takes, by which the leader decides what to migrate.
//!
//! It is counted and not timed, because a time would also measure the machine's other tenants, and
//! shards would be moved for their sake (journal 830).

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::Turns;

/// Loads are averaged over about this long, so that a passing burst moves nothing.
const LOAD_SPAN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LoadMeter {
    /// Since `since`. A unit is about a cache miss.
    units: u64,
    since: Option<Time>,
    observed: Duration,
    per_s: f64,
}

impl LoadMeter {
    const OF_A_REQUEST: u64 = 3;
    const BYTES_A_UNIT: usize = 256;

    /// Counts a request that waited for `prefetches` and moved `bytes`.
    #[inline]
    pub fn add(&mut self, prefetches: u8, bytes: usize) {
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
        if let Some(span) = since.map(|since| now - since).filter(|span| !span.is_zero()) {
            self.observed = (self.observed + span).min(LOAD_SPAN).max(span);
            self.per_s += (units - self.per_s * span.as_secs_f64()) / self.observed.as_secs_f64();
        }
    }

    pub fn per_s(&self) -> Option<u64> {
        (self.observed >= LOAD_SPAN / 2).then_some(self.per_s as u64)
    }
}

/// How long a worker's turns are. Being busy shows little, since a worker with time to spare spends it on
/// smaller batches. But as it fills, its turns grow without bound.
#[derive(Default)]
pub(super) struct TurnMeter {
    since: Time,
    long_for: Duration,
    behind_for: Duration,
    /// Of its time, over about [`LOAD_SPAN`].
    long_share: f64,
    turns: Turns,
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
            self.long_for += span;
        }
        if has_left_some || span >= Self::BEHIND_TURN {
            self.behind_for += span;
        }
    }

    pub fn review(&mut self, now: Time) -> Turns {
        if now - self.since >= LOAD_SPAN / 4 {
            let span = now - std::mem::replace(&mut self.since, now);
            let share = |part: &mut Duration| std::mem::take(part).div_duration_f64(span);
            let weight = span.div_duration_f64(LOAD_SPAN).min(1.0);
            self.long_share += (share(&mut self.long_for) - self.long_share) * weight;
            self.turns = match share(&mut self.behind_for) > Self::MIN_BEHIND_SHARE {
                true => Turns::Saturated,
                false if self.long_share > Self::MIN_LONG_SHARE => Turns::Long,
                false => Turns::Short,
            };
        }
        self.turns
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
            meter.review(now)
        };
        assert_eq!(after_a_second_of(900, 1_000, false), Turns::Saturated);
        assert_eq!(after_a_second_of(10_000, 100, false), Turns::Short);
        assert_eq!(after_a_second_of(3_000, 300, false), Turns::Long);
        assert_eq!(after_a_second_of(9_000, 100, true), Turns::Saturated);
        assert_eq!(after_a_second_of(1, 200_000, true), Turns::Short);
    }
}
