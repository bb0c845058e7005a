//! The one source of chance in a run.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub struct Dice(StdRng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(StdRng::seed_from_u64(seed))
    }

    pub fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub fn wide_bits(&mut self) -> u128 {
        self.0.random()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn within(&mut self, range: Range<usize>) -> usize {
        self.0.random_range(range)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())]
    }

    pub fn any<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.within(0..choices.len())))
    }

    /// A span in which every doubling is about as likely as any other, so that short ones, which
    /// make races, are not drowned by long ones. Integers only, so every machine agrees.
    pub fn micros(&mut self, range: Range<u64>) -> Duration {
        let doublings = (range.end / range.start).ilog2();
        let low = range.start << self.0.random_range(0..doublings.max(1));
        let high = if low * 4 > range.end { range.end } else { low * 2 };
        Duration::from_micros(self.0.random_range(low..high))
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        self.micros(range.start * 1000..range.end * 1000)
    }
}
