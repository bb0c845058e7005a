//! The end of the index, as a leader knows it, and the time and period of what follows.

use std::time::Duration;

use tidemark_dpr::WallTime;

use crate::{Body, Entry};

const PERIODS_PER_KEEP: u64 = 4;
const MAX_PERIOD_S: u64 = 60;
/// Leaders' clocks differ a little, so times wait for a clock that is behind by no more than this.
/// Beyond it one of them was wrong, and nothing shows which. So each cut keeps its own leader's time.
const MAX_SKEW_MS: u64 = 10_000;

#[derive(Default)]
pub struct Tip {
    pub number: u64,
    pub time: WallTime,
    /// For new objects. It never goes back, and goes on even after a clock that was far ahead.
    pub period: u32,
    /// The number and time of its last cut.
    pub cut: Option<(u64, WallTime)>,
    /// How far the cluster had got at that cut.
    pub progress: u64,
    pub is_promoted: bool,
}

pub fn period_length(keep: Duration) -> Duration {
    Duration::from_secs((keep.as_secs() / PERIODS_PER_KEEP).clamp(1, MAX_PERIOD_S))
}

impl Tip {
    pub fn is_cut(&self) -> bool {
        self.cut.is_some_and(|(number, _)| number == self.number)
    }

    /// For the next entry, if it is made at `time`.
    pub fn time_for(&self, time: WallTime) -> WallTime {
        match self.time.0.checked_sub(time.0) {
            Some(..=MAX_SKEW_MS) => WallTime(self.time.0 + 1),
            _ => time,
        }
    }

    pub fn set_time(&mut self, time: WallTime, keep: Duration) {
        let length = period_length(keep).as_secs();
        let by_clock = (time.0 / 1000 / length * length) as u32;
        let is_due = by_clock < self.period && self.number.is_multiple_of(length);
        (self.time, self.period) = (time, by_clock.max(self.period + u32::from(is_due)));
    }

    pub fn follow(&mut self, entry: &Entry, keep: Duration) {
        self.number = entry.number;
        self.set_time(entry.time, keep);
        match &entry.body {
            Body::Cut(cut) => {
                (self.cut, self.progress) =
                    (Some((entry.number, entry.time)), cut.resume.point.progress);
                self.period = self.period.max(cut.resume.oldest_period);
            }
            Body::Gap { .. } => {}
            Body::Promoted { .. } => self.is_promoted = true,
        }
    }
}
