//! The timeouts of a change of leader, which follow the lease.
//!
//! A worker asks for its lease six times in one, so it has three quarters left when its leader dies. A standby must notice,
//! claim and grant within that, or shards stop answering that have lost nothing.
//!
//! | | Lease of 100 ms | 600 ms |
//! | --- | --- | --- |
//! | The leader tells the standbys that it lives, every | 8 ms | 50 ms |
//! | The standbys of rank 0, 1 and 2 claim after a silence of | 30, 40, 50 ms | 180, 240, 300 ms |
//! | A claim waits for a shared store that has been [waived](crate::fallback) | 12 ms | 75 ms |
//! | A swap waits for the store, before it is made in memory | 50 ms | 300 ms |
//! | A lease waits for it | 6 ms | 37 ms |
//! | The leader looks for failures, every | 5 ms | 25 ms |
//!
//! None of these bears on safety (`models/takeover.py`). Whatever judges a machine that is only slow counts in
//! [`Settings::grace`], which a short lease does not shorten.

use std::time::Duration;

use tidemark_proto::Settings;

const MAX_REVIEW_GAP: Duration = Duration::from_millis(25);
/// A leader sends nothing while it greets its workers, or tells them all of a change.
const SILENCE_PER_WORKER: Duration = Duration::from_micros(50);

/// How often a leader writes to a shared store just to show the standbys that it lives.
pub(crate) const WRITE_EVERY: Duration = Duration::from_millis(100);
/// How often a standby reads the store's revision.
pub(crate) const WATCH_EVERY: Duration = Duration::from_millis(50);
/// How long the store may show no write, for a standby that has not heard the leader itself. A rival's claim gets as long.
pub(crate) const QUIET_STORE: Duration = Duration::from_millis(450);
/// Each rank waits this much longer than the one before.
pub(crate) const QUIET_STORE_PER_RANK: Duration = Duration::from_millis(60);

#[derive(Clone, Copy)]
pub(crate) struct Timing {
    pub heartbeat_every: Duration,
    pub review_every: Duration,
    pub claim_awaits_store: Duration,
    pub swap_awaits_store: Duration,
    pub lease_awaits_store: Duration,
    silence: Duration,
    silence_per_rank: Duration,
    /// What the first [setback](crate::standby::Setbacks) adds to that.
    pub setback: Duration,
}

impl Timing {
    pub fn of(lease: Duration) -> Timing {
        let lease = lease.min(Settings::MAX_PACING_LEASE);
        Timing {
            heartbeat_every: lease / 12,
            review_every: (lease / 20).min(MAX_REVIEW_GAP),
            claim_awaits_store: lease / 8,
            swap_awaits_store: lease / 2,
            lease_awaits_store: lease / 16,
            silence: lease * 3 / 10,
            silence_per_rank: lease / 10,
            setback: lease * 3 / 2,
        }
    }

    /// How long a standby lets a leader of so many workers be silent. With no `rank`, it goes ahead of the rest.
    pub fn silence(&self, rank: Option<usize>, workers: usize) -> Duration {
        let own = match rank {
            Some(rank) => self.silence + self.silence_per_rank * rank as u32,
            None => self.silence - self.silence_per_rank,
        };
        own + SILENCE_PER_WORKER * workers as u32
    }
}
