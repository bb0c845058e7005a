//! A worker's lease, which holds only while both of its clocks are inside it.
//!
//! The monotonic clock stands still while a virtual machine is suspended, and the leader's runs on.
//! Only the wall clock shows that gap. One that is set forward looks the same, so it only ends the
//! lease early: the next renewal is measured from the new reading, and its grant gives a whole lease.
//!
//! A lease runs from when the worker asked for it, and is granted only after a round of the
//! witnesses that began later. So a deposed leader grants nothing, and all its leases are over one
//! lease after its successor's claim. A lapsed lease only stops a worker from answering, and costs
//! no rollback.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::{Now, Time, WallTime};
use tidemark_proto::RenewalRequest;

#[derive(Default)]
pub(super) struct Lease {
    /// By the monotonic clock.
    pub until: Time,
    /// The last millisecond, so that rounding never ends it early.
    through: WallTime,
    /// The number of each renewal that a grant could still answer in time, and when it was sent.
    asked: VecDeque<(u64, Now)>,
    /// When the newest renewal that has been granted was sent.
    pub granted: Option<Time>,
    /// The longest from that to the next grant, since this was last taken.
    pub renewal_took: Duration,
}

fn wall_after(wall: WallTime, length: Duration) -> WallTime {
    WallTime(wall.0.saturating_add(length.as_millis() as u64))
}

impl Lease {
    #[inline]
    pub fn holds(&self, now: Now) -> bool {
        now.time < self.until && now.wall <= self.through
    }

    /// Whether the wall clock alone has ended it, and no renewal that is under way would renew it.
    #[inline]
    pub fn needs_a_renewal(&self, now: Now, length: Duration) -> bool {
        now.wall > self.through
            && now.time < self.until
            && self.asked.back().is_none_or(|(_, sent)| now.wall > wall_after(sent.wall, length))
    }

    pub fn note_renewal(&mut self, now: Now, number: u64, length: Duration) {
        self.asked.retain(|(_, sent)| now.time < sent.time + length);
        self.asked.push_back((number, now));
    }

    pub fn handle_grant(&mut self, now: Time, renewal: RenewalRequest, length: Duration) {
        self.renewal_took = self.renewal_took.max(now - self.granted.unwrap_or(now));
        self.granted = self.granted.max(Some(renewal.sent));
        self.until = self.until.max(renewal.sent + length);
        while let Some(&(number, sent)) = self.asked.front()
            && number <= renewal.number
        {
            // Even if it is earlier, or a clock that was set back would hide every later suspension.
            self.through = wall_after(sent.wall, length);
            self.asked.pop_front();
        }
    }
}
