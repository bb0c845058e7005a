//! How long a worker's disks may take over a burst of writes before they count as stalled.
//!
//! Memory takes writes many times faster than a disk does, so one second of them can leave a sound
//! disk with ten seconds of work. Its last shard persists nothing for all that time, and would be
//! rolled back as if the disk had stopped. A disk's [progress](tidemark_log::DiskProgress) usually
//! shows that it has not. But none shows in a long sync, or while jobs queue on a link.

use std::time::Duration;

/// A backlog up to this size gets no extra time, so an ordinary load delays no eviction.
const USUAL_BYTES: u64 = 16 << 20;
/// What one worker can count on from a disk that also takes other workers' logs and copies.
const MIN_BYTES_PER_S: u64 = 2 << 20;
/// The disks have caught up once no shard has waited for longer than this.
const CAUGHT_UP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Backlog {
    /// The most that has waited since the disks last caught up.
    peak_bytes: u64,
}

impl Backlog {
    /// How much of each shard's wait is explained by the bytes that were ahead of it.
    pub fn allowance(&mut self, unpersisted_bytes: u64, longest_wait: Duration) -> Duration {
        let earlier = if longest_wait > CAUGHT_UP { self.peak_bytes } else { 0 };
        self.peak_bytes = earlier.max(unpersisted_bytes);
        Duration::from_millis(self.peak_bytes.saturating_sub(USUAL_BYTES) * 1000 / MIN_BYTES_PER_S)
    }
}
