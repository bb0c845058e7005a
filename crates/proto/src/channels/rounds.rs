//! When gathered trunks are written: all together, in *rounds*.
//!
//! A write costs 5 µs on one network and ten times as much on another, so no fixed interval suits
//! both. The gap after a round is a multiple of the time that rounds take to write.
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
    /// The mean of the gaps that entries have lately given.
    entries_gap: Duration,
    due: Time,
}

impl Rounds {
    pub fn new(parts: u32) -> Rounds {
        Rounds { waiting: Vec::new(), parts, gap: MIN_GAP, entries_gap: MIN_GAP, due: Time(0) }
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
        self.due = now + self.gap.max(self.entries_gap);
    }

    pub fn gap(&self) -> Duration {
        self.gap
    }

    pub fn follow(&mut self, entrys_gap: Duration) {
        self.entries_gap = (self.entries_gap * 3 + entrys_gap.min(MAX_GAP)) / 4;
    }
}
