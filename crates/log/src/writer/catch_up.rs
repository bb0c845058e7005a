//! How a copy is helped to catch up, if it is new, has been away, or has been left behind.
//!
//! Commits go at the pace of the fastest copies. Under a load that saturates those, an equally fast
//! copy could never make up for what it lacks. So large writes wait for it, but only for a bounded time,
//! and never for a slower disk.
//!
//! The log still grows meanwhile, by small writes, chains' steps and writes near their deadlines. So more
//! blocks are kept for that copy too. Dropping one that it lacks would start its refill again.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::planted;

use super::copy::{FORGIVE_AFTER, Follower};
use super::{Limits, Writer};

/// A copy is waited for only if it has this share of the speed at which the others commit.
const LEAST_SPEED_SHARE: f64 = 0.75;
/// And only until that has left their disks idle for this long in all.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A write is large if this many would fill a copy's window. By default that is 1 KiB.
const LARGE_WRITES_A_WINDOW: u64 = 8192;
/// So many times the usual blocks are kept for such a copy. Its worker's own budget may allow fewer.
const RETAINED_FACTOR: u64 = 8;

/// It begins when a copy is left behind, or opens a stream without all that is committed. It lasts
/// until that copy has kept up by itself for [`FORGIVE_AFTER`].
#[derive(Clone, Copy)]
pub(super) struct CatchUp {
    waited: Duration,
    lagged_at: Time,
    reviewed_at: Time,
}

impl CatchUp {
    pub fn new(now: Time) -> Self {
        Self { waited: Duration::ZERO, lagged_at: now, reviewed_at: now }
    }
}

impl Limits {
    pub fn large_write_bytes(&self) -> usize {
        (self.log_window_bytes / LARGE_WRITES_A_WINDOW) as usize
    }
}

impl Writer {
    /// The size from which writes should wait, or a copy that they have outrun might never catch up.
    pub fn deferred_write_bytes(&self) -> Option<usize> {
        let is_waiting = self.copies.iter().any(|copy| self.waits_for(copy));
        is_waiting.then_some(self.limits.large_write_bytes())
    }

    /// The bound on the committed blocks that are kept for copies that lag.
    pub(super) fn max_retained_bytes(&self) -> u64 {
        let needs_them = |copy: &Follower| {
            let progress = copy.stream().and_then(|stream| stream.progress);
            progress.is_some_and(|at| at.sent < self.committed()) && self.can_catch_up(copy)
        };
        let is_raised =
            self.copies.iter().any(needs_them) && !planted("keep no more for a catch-up");
        self.limits.retained_bytes.saturating_mul(if is_raised { RETAINED_FACTOR } else { 1 })
    }

    fn waits_for(&self, copy: &Follower) -> bool {
        copy.is_outrun(self.tip(), &self.limits, self.now) && self.can_catch_up(copy)
    }

    /// Whether it is catching up, works about as fast as the others, and has time left.
    fn can_catch_up(&self, copy: &Follower) -> bool {
        let is_faster =
            |it: &Follower| LEAST_SPEED_SHARE * it.speed.bytes_per_s() > copy.speed.bytes_per_s();
        copy.catch_up.is_some_and(|it| it.waited < MAX_WAIT)
            && copy.is_responsive(self.now)
            && !self.are_enough(is_faster)
    }

    pub(super) fn review_catch_ups(&mut self) {
        let now = self.now;
        for index in 0..self.copies.len() {
            let copy = &self.copies[index];
            let Some(mut catch_up) = copy.catch_up else { continue };
            let elapsed = now - std::mem::replace(&mut catch_up.reviewed_at, now);
            if self.waits_for(copy) && self.is_persisted(self.tip()) {
                catch_up.waited += elapsed;
            }
            if !copy.takes_blocks() || copy.is_outrun(self.tip(), &self.limits, now) {
                catch_up.lagged_at = now;
            }
            self.copies[index].catch_up =
                (now - catch_up.lagged_at < FORGIVE_AFTER).then_some(catch_up);
        }
    }
}
