//! Counts of times, in buckets a sixty-fourth of their value wide. Percentiles round up.

use serde::{Deserialize, Serialize};

const PRECISION_BITS: u32 = 6;

#[derive(Clone, Debug, Default)]
pub struct Recorder {
    counts: Vec<u64>,
    max: u64,
}

impl Recorder {
    #[inline]
    pub fn record(&mut self, value: u64, count: u64) {
        let shift = (value >> PRECISION_BITS | 1).ilog2();
        let bucket = ((u64::from(shift) << PRECISION_BITS) + (value >> shift)) as usize;
        if bucket >= self.counts.len() {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += count;
        self.max = self.max.max(value);
    }

    /// What has been recorded since the last call.
    pub fn take(&mut self) -> Histogram {
        let used = (0..).zip(self.counts.drain(..)).filter(|&(_, count)| count > 0);
        Histogram { buckets: used.collect(), max: std::mem::take(&mut self.max) }
    }
}

/// Sparse, so that one can be kept for every tick of a run and sent between machines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// `(bucket, count)`, in order.
    buckets: Vec<(u16, u64)>,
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
        reached.map_or(self.max, |&(bucket, _)| {
            let shift = (bucket >> PRECISION_BITS).saturating_sub(1);
            let top = u64::from(bucket - (shift << PRECISION_BITS));
            (top << shift | ((1 << shift) - 1)).min(self.max)
        })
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
