//! Noticing that the link to the leader is too slow to bring a lease.
//!
//! Grants are late with a slow store too, and then nobody would do better. So a worker that has no
//! lease asks for echoes, which wait for no store, and judges the link by those.

use std::time::Duration;

use tidemark_dpr::Time;

/// A grant takes two round trips: the worker's own, and the leader's to its witnesses.
const SLOW_ECHO_SHARE_OF_LEASE: u32 = 3;
/// A grant is in time if this part of its lease is left. The next is then due before that runs out.
const TIMELY_SHARE_OF_LEASE: u32 = 5;
/// For how many leases every echo must have been slow. Echoes that one stall held up arrive together.
const SLOW_FOR_LEASES: u32 = 2;
const MAX_PATIENCE_DOUBLINGS: u32 = 3;

/// What has happened since a grant last came in time.
#[derive(Default)]
pub(super) struct Lag {
    /// Links to the leader that were replaced, because nothing on them was answered.
    replaced: u32,
    /// When the first and the last of a run of slow echoes arrived.
    slow: Option<(Time, Time)>,
    /// Whether a grant has come late.
    is_late: bool,
}

impl Lag {
    /// How long a link may bring no answer. It grows, since the next link may be just as slow.
    pub fn patience(&self, lease: Duration) -> Duration {
        lease / 2 * (1 << self.replaced.min(MAX_PATIENCE_DOUBLINGS))
    }

    pub fn note_replaced(&mut self) {
        self.replaced = self.replaced.saturating_add(1);
    }

    /// The worker's own delay is not the link's.
    pub fn note_hold_up(&mut self) {
        self.slow = None;
    }

    pub fn handle_grant(&mut self, took: Duration, lease: Duration) {
        if took + lease / TIMELY_SHARE_OF_LEASE <= lease {
            *self = Lag::default();
        } else {
            self.is_late = true;
        }
    }

    pub fn wants_echoes(&self) -> bool {
        self.is_late || self.replaced > 0
    }

    pub fn handle_echo(&mut self, now: Time, sent: Time, lease: Duration) {
        let is_slow = self.wants_echoes() && now - sent > lease / SLOW_ECHO_SHARE_OF_LEASE;
        self.slow = is_slow.then(|| (self.slow.map_or(now, |(first, _)| first), now));
    }

    pub fn is_slow(&self, lease: Duration) -> bool {
        self.slow.is_some_and(|(first, last)| last - first >= lease * SLOW_FOR_LEASES)
    }
}
