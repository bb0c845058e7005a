//! Counts of times, to two significant digits. Percentiles round up.

use serde::{Deserialize, Serialize};

const SIGNIFICANT_DIGITS: u8 = 2;

#[derive(Clone, Debug)]
pub struct Recorder {
    counts: hdrhistogram::Histogram<u64>,
    max: u64,
}

impl Default for Recorder {
    fn default() -> Recorder {
        let counts = hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS);
        Recorder { counts: counts.expect("it allows five digits"), max: 0 }
    }
}

impl Recorder {
    #[inline]
    pub fn record(&mut self, value: u64, count: u64) {
        self.counts.record_n(value, count).expect("it grows to fit");
        self.max = self.max.max(value);
    }

    /// What has been recorded since the last call.
    pub fn take(&mut self) -> Histogram {
        let used = self.counts.iter_recorded();
        let buckets = used.map(|it| (it.value_iterated_to(), it.count_at_value())).collect();
        self.counts.reset();
        Histogram { buckets, max: std::mem::take(&mut self.max) }
    }
}

/// Sparse, so that one can be kept for every tick of a run and sent between machines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// Each bucket's highest value and its count, in order.
    buckets: Vec<(u64, u64)>,
    max: u64,
}

impl Histogram {
    pub fn merge(&mut self, other: &Histogram) {
        self.buckets.extend_from_slice(&other.buckets);
        self.buckets.sort_by_key(|&(bucket, _)| bucket);
        self.buckets.dedup_by(|next, kept| {
            kept.1 += if next.0 == kept.0 { next.1 } else { 0 };
            next.0 == kept.0
        });
        self.max = self.max.max(other.max);
    }

    pub fn count(&self) -> u64 {
        self.buckets.iter().map(|&(_, count)| count).sum()
    }

    /// A value that at least `share` of the counts do not exceed; 0 if there are none.
    pub fn quantile(&self, share: f64) -> u64 {
        let mut owed = (self.count() as f64 * share).ceil() as u64;
        let reached = self.buckets.iter().find(|&&(_, count)| {
            owed = owed.saturating_sub(count);
            owed == 0
        });
        reached.map_or(self.max, |&(highest, _)| highest.min(self.max))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_is_never_understated_and_at_most_a_sixty_fourth_over() {
        for value in (0..5_000).chain([999_999, 1 << 20, 123_456_789_012]) {
            let mut recorder = Recorder::default();
            recorder.record(value, 99);
            recorder.record(u64::MAX / 2, 1);
            let histogram = recorder.take();
            assert!((value..=value + value / 64).contains(&histogram.quantile(0.99)), "{value}");
            assert_eq!(histogram.quantile(0.999), u64::MAX / 2);
        }
    }

    #[test]
    fn merging_gives_what_one_recorder_would_have() {
        let [mut whole, mut threes, mut rest] = std::array::from_fn(|_| Recorder::default());
        for value in (0..10_000).map(|n| n * n) {
            whole.record(value, 2);
            if value % 3 == 0 { &mut threes } else { &mut rest }.record(value, 2);
        }
        let mut merged = threes.take();
        merged.merge(&rest.take());
        assert_eq!(merged, whole.take());
    }
}
