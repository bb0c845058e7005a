//! Noticing that the link to the leader is too slow to bring a lease.
//!
//! Grants are late with a slow store too, and then nobody would do better. So a worker that has no
//! lease asks for echoes, which wait for no store, and judges the link by those.
//!
//! Through a relay, a slow echo may be the fault of that relay or of a busy leader. But a relay gives
//! up a connection to the leader that is slow, so an echo that takes twice as long has been held up on
//! the worker's side of it. The worker then tries other relays before it blames its own link.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::Settings;

/// A grant takes two round trips: the worker's own, and the leader's to its witnesses.
const SLOW_ECHO_SHARE_OF_LEASE: u32 = 3;
/// How many more links a worker tries after a slow one, if each takes another relay.
const MAX_REROUTES: u32 = 2;
/// A grant is in time if this part of its lease is left. The next is then due before that runs out.
const TIMELY_SHARE_OF_LEASE: u32 = 5;
/// For how many graces every echo must have been slow. Echoes that one stall held up arrive together.
const SLOW_FOR_GRACES: u32 = 2;
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;

/// What has happened since a grant last came in time.
#[derive(Default)]
pub(super) struct Lag {
    /// Links to the leader that were replaced, because nothing on them was answered.
    replaced: u32,
    /// When the first and the last of a run of slow echoes arrived.
    slow: Option<(Time, Time)>,
    /// Links that were replaced after such a run, since an echo last came in time.
    rerouted: u32,
    /// Whether a grant has come late.
    is_late: bool,
    /// When the first and the last of a run of grants arrived whose leases were over.
    useless: Option<(Time, Time)>,
}

impl Lag {
    /// How long a link may bring no answer. It grows, since the next link may be just as slow.
    pub fn timeout(&self, grace: Duration) -> Duration {
        grace / 2 * (1 << self.replaced.min(MAX_TIMEOUT_DOUBLINGS))
    }

    pub fn note_replaced(&mut self) {
        self.replaced = self.replaced.saturating_add(1);
    }

    /// The worker's own delay is not the link's.
    pub fn note_hold_up(&mut self) {
        self.slow = None;
    }

    pub fn handle_grant(&mut self, now: Time, took: Duration, lease: Duration) {
        self.useless = (took >= lease).then(|| (self.useless.map_or(now, |(first, _)| first), now));
        if took + lease / TIMELY_SHARE_OF_LEASE <= lease {
            *self = Lag::default();
        } else {
            self.is_late = true;
        }
    }

    pub fn lacks_lease(&self, grace: Duration) -> bool {
        self.useless.is_some_and(|(first, last)| last - first >= grace * SLOW_FOR_GRACES)
    }

    pub fn wants_echoes(&self) -> bool {
        self.is_late || self.replaced > 0
    }

    /// Returns whether the link should be replaced, so that the next relay is tried.
    pub fn handle_echo(
        &mut self,
        now: Time,
        sent: Time,
        lease: Duration,
        has_relays: bool,
    ) -> bool {
        let limit = lease / SLOW_ECHO_SHARE_OF_LEASE * if has_relays { 2 } else { 1 };
        if !self.wants_echoes() || now - sent <= limit {
            (self.slow, self.rerouted) = (None, 0);
            return false;
        }
        self.slow = Some((self.slow.map_or(now, |(first, _)| first), now));
        let reroutes = has_relays
            && self.is_run_long(Settings::grace_of(lease))
            && self.rerouted < MAX_REROUTES;
        if reroutes {
            (self.slow, self.rerouted) = (None, self.rerouted + 1);
        }
        reroutes
    }

    /// True from the first slow link on. If most workers say so, the fault is the leader's.
    pub fn is_slow(&self, grace: Duration) -> bool {
        self.rerouted > 0 || self.is_run_long(grace)
    }

    pub fn is_rerouting(&self, grace: Duration) -> bool {
        self.rerouted > 0 && !self.is_run_long(grace)
    }

    fn is_run_long(&self, grace: Duration) -> bool {
        self.slow.is_some_and(|(first, last)| last - first >= grace * SLOW_FOR_GRACES)
    }
}
