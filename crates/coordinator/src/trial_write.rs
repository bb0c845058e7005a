//! A standby's check that it could write the store, while the leader's own write hangs.
//!
//! The leader cannot tell a broken path from a store that is slow for all, and its request takes seconds to fail. Reads
//! would show nothing, since a store may answer those and take no writes.

use std::time::Duration;

use tidemark_dpr::Time;

use crate::StoreReply;

/// A leader would be late with any write that took longer.
const QUICK: Duration = Duration::from_millis(300);
const TRY_EVERY: Duration = Duration::from_millis(200);
/// The leader asks several times in this long.
const LASTS: Duration = Duration::from_millis(600);
/// A write that hangs keeps the standby from watching the store, so it then rests for this many times as long.
const REST_TIMES: u32 = 2;

#[derive(Default)]
pub(super) struct TrialWrite {
    wanted_until: Time,
    try_at: Time,
    sent_at: Option<Time>,
    quick_until: Time,
}

impl TrialWrite {
    pub fn ask(&mut self, now: Time) {
        self.wanted_until = now + LASTS;
    }

    /// Whether to send one now.
    pub fn poll(&mut self, now: Time) -> bool {
        let is_due = (self.try_at..self.wanted_until).contains(&now);
        self.sent_at = is_due.then_some(now);
        is_due
    }

    /// Says whether the reply was to one.
    pub fn handle_reply(&mut self, now: Time, reply: &StoreReply) -> bool {
        let Some(took) = self.sent_at.take().map(|at| now - at) else { return false };
        let is_quick = took < QUICK && !matches!(reply, StoreReply::Failed(_));
        self.quick_until = if is_quick { now + LASTS } else { now };
        self.try_at = now + TRY_EVERY.max(took * REST_TIMES);
        true
    }

    pub fn was_quick(&self, now: Time) -> bool {
        now < self.quick_until
    }
}
