//! Sharing a full shard's room fairly among clients.
//!
//! A worker queues nothing, so the room that a commit makes goes to whoever hears of it first. A
//! client that is a little further away could lose that race every time. So once a request has lost
//! it, half of the bound is kept, after the next commit, for the requests that have waited longest.

#[derive(Default)]
pub(super) struct Reserve {
    /// The most versions that a request refused since the last commit had waited.
    longest_refused: u8,
    /// The versions that a request must have waited to use the reserve. With 0 there is none.
    min_waited: u8,
}

impl Reserve {
    /// The part of a bound that a request may fill.
    #[inline]
    pub fn limit_for(&self, versions_waited: u8, max_bytes: usize) -> usize {
        if versions_waited < self.min_waited { max_bytes / 2 } else { max_bytes }
    }

    pub fn note_refusal(&mut self, versions_waited: u8) {
        self.longest_refused = self.longest_refused.max(versions_waited);
    }

    /// By now all that was refused has waited one version more. The older half of it qualifies.
    pub fn note_commit(&mut self) {
        let longest = std::mem::take(&mut self.longest_refused);
        self.min_waited = if longest == 0 { 0 } else { longest / 2 + 2 };
    }
}
