//! A shard's bound on uncommitted bytes, and how the room under it is shared fairly among clients.
//!
//! A worker queues nothing, so the room that a commit makes goes to whoever hears of it first. A
//! client that is a little further away could lose that race every time. So once a request has lost
//! it, most of the bound is kept for the requests that have waited longest, for a moment after the
//! next commit. What they leave then goes to anyone.
//!
//! A fair queue may still be many commits long, if the bound holds only a few requests. So those
//! that are overdue may pass the bound, by an amount that is too small to matter for memory.

use std::time::Duration;

use tidemark_dpr::Time;

use crate::budget::Budget;

/// Longer than a refused client pauses.
const KEPT_FOR: Duration = Duration::from_millis(25);
/// Newer requests may fill one part in this many, so a shard that is not overloaded refuses none.
const OPEN_SHARE_DIVISOR: usize = 4;
/// A request is overdue once it has waited this many versions.
const OVERDUE_VERSIONS: u8 = 3;
const OVERDUE_BYTES: usize = 64 << 10;
/// Behind a large write, short ones may add this fraction of the bound on uncommitted bytes.
const SHORT_SHARE_DIVISOR: usize = 8;

#[derive(Default)]
pub(crate) struct Bound {
    /// Set while one large write has taken the shard far past the bound. Short requests may go on up
    /// to this, or a client of large writes would keep them out for ever.
    raised: Option<usize>,
    /// The most versions that a request refused since the last commit had waited.
    longest_refused: u8,
    /// The versions that a request must have waited to use the reserve. With 0 there is none.
    min_waited: u8,
    /// Counted from the first newer request after the commit.
    until: Option<Time>,
}

impl Bound {
    /// Raises the bound or puts it back, and returns whether it is raised.
    pub fn review(&mut self, uncommitted_bytes: usize, max_bytes: usize) -> bool {
        self.raised.take_if(|_| uncommitted_bytes < max_bytes);
        if Budget::is_long_to_read(uncommitted_bytes.saturating_sub(max_bytes)) {
            self.raised.get_or_insert(uncommitted_bytes + max_bytes / SHORT_SHARE_DIVISOR);
        }
        self.is_raised()
    }

    #[inline]
    pub fn is_raised(&self) -> bool {
        self.raised.is_some()
    }

    #[inline]
    pub fn raised_or(&self, max_bytes: usize) -> usize {
        self.raised.unwrap_or(max_bytes)
    }

    /// How much may be uncommitted when this request runs.
    #[inline]
    pub fn limit_for(&mut self, now: Time, versions_waited: u8, max_bytes: usize) -> usize {
        let is_kept =
            versions_waited < self.min_waited && now < *self.until.get_or_insert(now + KEPT_FOR);
        let limit = if is_kept { max_bytes / OPEN_SHARE_DIVISOR } else { max_bytes };
        limit.saturating_add(if versions_waited >= OVERDUE_VERSIONS { OVERDUE_BYTES } else { 0 })
    }

    pub fn note_refusal(&mut self, versions_waited: u8) {
        self.longest_refused = self.longest_refused.max(versions_waited);
    }

    /// By now all that was refused has waited one version more. The older half of it qualifies.
    pub fn note_commit(&mut self) {
        let longest = std::mem::take(&mut self.longest_refused);
        self.until = None;
        self.min_waited = if longest == 0 { 0 } else { longest / 2 + 2 };
    }
}
