//! What the leader needs from a worker to commit on demand: who waits, and how busy the worker is.
//! With the leader's permit, the worker ends an awaited version first and tells the leader after.

use std::time::Duration;

use tidemark_dpr::{Time, Version};

/// A client can have heard of a version before its feed's worker has, but not of many.
const MAX_VERSIONS_AHEAD: u64 = 2;
/// Logging this much is as much work as a small request.
const BYTES_A_REQUEST: u64 = 128;
/// A shorter version is too small a sample for a rate.
const MIN_SAMPLE: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Demand {
    pub awaited: Version,
    /// The leader should hear of `awaited` at once.
    pub is_news: bool,
    /// The version that this worker may end for a waiter, and from when.
    pub permit: Option<(Version, Time)>,
}

impl Demand {
    /// `highest` is the worker's. Anything below it is sealed already. A word that is not urgent
    /// goes with the next message.
    pub fn note(&mut self, version: Version, highest: Version, is_urgent: impl FnOnce() -> bool) {
        let version = version.min(Version(highest.0 + MAX_VERSIONS_AHEAD));
        if version >= highest && version > self.awaited {
            (self.awaited, self.is_news) = (version, is_urgent());
        }
    }

    pub fn may_end(&self, now: Time, highest: Version) -> bool {
        self.awaited >= highest
            && self.permit.is_some_and(|(version, from)| version == highest && from <= now)
    }
}

/// The rate of work during the last version. An average over longer would slow the first waits
/// after a burst.
#[derive(Default)]
pub(super) struct Load {
    open: Version,
    opened_at: Time,
    requests: u64,
    logged_bytes: u64,
    pub per_s: u64,
}

impl Load {
    /// `totals` gives the requests and the logged bytes so far.
    pub fn follow(&mut self, now: Time, open: Version, totals: impl FnOnce() -> (u64, u64)) {
        if open != self.open {
            let (requests, logged_bytes) = totals();
            let bytes = logged_bytes.saturating_sub(self.logged_bytes);
            let work = (requests - self.requests).max(bytes / BYTES_A_REQUEST);
            let per_s = (work as f64 / (now - self.opened_at).max(MIN_SAMPLE).as_secs_f64()) as u64;
            *self = Load { open, opened_at: now, requests, logged_bytes, per_s };
        }
    }
}
