//! When to forget the cut that ended a world-line.
//!
//! A session that sleeps through a rollback needs that cut to learn what it kept. A wall clock that
//! is ahead would forget it too soon, and one that was ahead when it was recorded would keep it for
//! too long. So leaders wait out the whole retention on their monotonic clocks. Each stores how far
//! it has got, and the next goes on from there.

use std::time::Duration;

use tidemark_dpr::{Frontier, Time, WorldLine};

use crate::record::Watched;

/// With more cuts than this, even an idle leader stores its time, so that they cannot pile up.
const MANY_CUTS: usize = 256;
const SAVE_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Retention {
    /// As of `counted_to`.
    watched: Watched,
    counted_to: Time,
    saved_at: Time,
}

impl Retention {
    pub fn new(watched: Watched, now: Time) -> Retention {
        Retention { watched, counted_to: now, saved_at: now }
    }

    /// The oldest world-line whose cut is kept, if it ended more than `keep` ago.
    pub fn next_to_forget(
        &mut self,
        of: &Frontier,
        keep: Duration,
        now: Time,
    ) -> Option<WorldLine> {
        let ended = self.count(of, now)?;
        (self.watched.span > keep).then_some(ended)
    }

    /// Whether the store should be written for this alone.
    pub fn needs_write(&self, of: &Frontier, now: Time) -> bool {
        of.recoveries.len() > MANY_CUTS && now - self.saved_at >= SAVE_EVERY
    }

    /// What to store along with `of`. A swap that adds a cut always has it, however new the leader is.
    pub fn poll_save(&mut self, of: &Frontier, adds_cut: bool, now: Time) -> Option<Watched> {
        self.count(of, now).filter(|_| adds_cut || now - self.saved_at >= SAVE_EVERY)?;
        self.saved_at = now;
        Some(self.watched)
    }

    /// Counts the time up to `now`, and returns the oldest world-line whose cut is kept.
    fn count(&mut self, of: &Frontier, now: Time) -> Option<WorldLine> {
        let &ended = of.recoveries.keys().next()?;
        self.watched.span += now - self.counted_to;
        self.counted_to = self.counted_to.max(now);
        if ended >= self.watched.below {
            self.watched = Watched { below: of.worldline, span: Duration::ZERO };
        }
        Some(ended)
    }
}
