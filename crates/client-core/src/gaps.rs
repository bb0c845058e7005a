//! For a caller whose own clients may give up on a request, and have it run by someone else.
//!
//! After a pause, the core may hear of a shard's new owner before its caller hears who has hung up.
//! So if it has been left unattended, it sends no request until the caller has caught up.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use tidemark_dpr::{Now, ShardId, Time};

use super::Core;
use super::table::Goal;

#[derive(Default)]
pub(super) struct Attendance {
    /// When the caller last attended, and for how long that holds.
    latest: Option<(Now, Duration)>,
    /// Set while requests are held: for how long the caller was away.
    pub absence: Option<Duration>,
    /// The chains that may begin only for so long after they were submitted.
    time_left: BTreeMap<NonZeroU32, (Now, Duration)>,
    /// The last moment of the caller's latest gap.
    gap_at: Option<Time>,
}

impl Attendance {
    #[cold]
    pub fn limit_chain(&mut self, now: Now, chain: NonZeroU32, time_left: Duration) {
        self.time_left.insert(chain, (now, time_left));
    }

    pub fn forget_chain(&mut self, chain: NonZeroU32) {
        self.time_left.remove(&chain);
    }

    /// A chain that only waits its turn, with no sign of a fault, is never too late.
    #[cold]
    pub fn is_too_late_for(&self, time: Time, chain: NonZeroU32, is_unanswered: bool) -> bool {
        self.time_left.get(&chain).is_some_and(|&(since, time_left)| {
            let wall = self.latest.map_or(since.wall, |(at, _)| at.wall);
            let has_met_fault =
                is_unanswered || time_left.is_zero() || self.gap_at >= Some(since.time);
            has_met_fault && elapsed(since, Now { time, wall }) >= time_left
        })
    }

    #[inline]
    pub fn watch(&mut self, now: Now) {
        if let Some((at, limit)) = self.latest
            && elapsed(at, now) > limit
        {
            self.absence = Some(elapsed(at, now));
        }
    }
}

/// Only the wall clock shows a suspension, so the greater gain counts.
#[inline]
pub(super) fn elapsed(since: Now, now: Now) -> Duration {
    Duration::from_millis(now.wall.0.saturating_sub(since.wall.0)).max(now.time - since.time)
}

impl<T> Core<T> {
    /// How far the view may be behind.
    #[inline]
    pub fn view_lag(&self, now: Now) -> Duration {
        self.subscription.lag(now)
    }

    /// For how long it was left unattended, if it holds requests for that reason.
    #[inline]
    pub fn absence(&mut self, now: Now) -> Option<Duration> {
        self.attendance.watch(now);
        self.attendance.absence
    }

    /// The caller has just been paused, or is out of touch.
    pub fn note_gap(&mut self, now: Time) {
        self.attendance.gap_at = Some(now);
    }

    /// Lets requests be sent for so long from now.
    #[inline]
    pub fn attend(&mut self, now: Now, limit: Duration) {
        self.attendance.latest = Some((now, limit));
        if self.attendance.absence.take().is_some() {
            ShardId::all(self.lanes.len()).for_each(|shard| self.pump(now.time, shard));
        }
    }

    /// Fails the unwanted requests that have no token, as if their time were up. It looks at every
    /// request that has a deadline.
    pub fn give_up(&mut self, now: Now, is_unwanted: impl Fn(&T) -> bool) {
        for key in self.deadlines.take_from(Time(0), |_| true) {
            let pending = &mut self.table[key];
            let has_no_token = matches!(&pending.goal, Goal::Run(run) if run.kind.is_ours());
            if has_no_token && is_unwanted(pending.tag()) {
                pending.deadline = Some(now.time);
                self.withdraw_fetch(key);
            }
            self.deadlines
                .insert(self.table[key].deadline.expect("it was among the deadlines"), key);
        }
        self.apply_withdrawals();
        self.tick(now);
    }
}
