//! When large writes wait for a copy that has been left behind.
//!
//! Commits go at the pace of the fastest copies. Under a load that saturates those, an equally fast
//! copy could never make up for its refill. So large writes wait for it, but only for a bounded time,
//! and never for a slower disk.

use std::time::Duration;

use tidemark_dpr::Time;

use super::copy::{FORGIVE_AFTER, Follower};
use super::{Limits, Writer};

/// A copy is waited for only if it has this share of the speed at which the others commit.
const LEAST_SPEED_SHARE: f64 = 0.75;
/// And only until that has left their disks idle for this long in all.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A write is large if this many would fill a copy's window. By default that is 1 KiB.
const LARGE_WRITES_A_WINDOW: u64 = 8192;

/// It lasts from when a copy is left behind until that has kept up by itself for [`FORGIVE_AFTER`].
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

    fn waits_for(&self, copy: &Follower) -> bool {
        let is_faster =
            |it: &Follower| LEAST_SPEED_SHARE * it.speed.bytes_per_s() > copy.speed.bytes_per_s();
        copy.catch_up.is_some_and(|it| it.waited < MAX_WAIT)
            && copy.is_outrun(self.tip(), &self.limits, self.now)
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
