//! What a worker's disks have lately done, and how large a window follows from that.
//!
//! A commit waits for all that was logged before it, so the window is the queue that large writes put
//! in front of everybody's commits. It holds what the disks could take in [`QUEUE_S`]:
//!
//! - Disks that were busy half the time could take twice what they did.
//! - The time that a sync takes by itself is no queue, and is added.
//! - Only large writes are held to that. Small ones are never deferred, and their share is added too.

use std::time::Duration;

use tidemark_dpr::Time;

use super::Logs;

/// A version is open for 50 ms by default, and the one before it is written meanwhile. This leaves a
/// commit's own syncs, and a disk that slows down, some room within 150 ms.
const QUEUE_S: f64 = 0.08;
/// A version that waits longer than this for the disks, besides a sync's own time, is *late*.
const LATE_S: f64 = 0.03;
/// Rates are averaged, and the longest wait forgotten, over about this long.
const AVERAGED_S: f64 = 1.0;
/// A wait with no more than this to write shows how long a sync takes by itself.
const BARE_SYNC_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct Throughput {
    noted_at: Time,
    last: Logs,
    persisted_per_s: f64,
    large_per_s: f64,
    /// The share of the time in which a sealed version was waiting.
    busy_share: f64,
    longest_wait_s: f64,
    sync_s: f64,
}

impl Throughput {
    /// `large_bytes` have been admitted since the last call. Returns whether more has been persisted.
    pub fn note(&mut self, now: Time, logs: Logs, large_bytes: u64) -> bool {
        let elapsed_s = (now - std::mem::replace(&mut self.noted_at, now)).as_secs_f64();
        let last = std::mem::replace(&mut self.last, logs);
        let average =
            |rate: &mut f64, more| *rate = (*rate * AVERAGED_S + more) / (AVERAGED_S + elapsed_s);
        let new_bytes = logs.persisted_bytes.saturating_sub(last.persisted_bytes);
        average(&mut self.persisted_per_s, new_bytes as f64);
        average(&mut self.large_per_s, large_bytes as f64);
        average(&mut self.busy_share, if last.waiting_since.is_some() { elapsed_s } else { 0.0 });
        average(&mut self.longest_wait_s, 0.0);
        self.longest_wait_s = self.longest_wait_s.max(logs.waited(now).as_secs_f64());
        if new_bytes > 0 && last.waiting_since.is_some_and(|it| Some(it) != logs.waiting_since) {
            let wait_s = last.waited(now).as_secs_f64();
            let is_bare = last.unpersisted_bytes <= BARE_SYNC_BYTES;
            self.sync_s = if is_bare { wait_s } else { wait_s.min(self.sync_s) };
        }
        new_bytes > 0
    }

    /// The window, which holds no more than the disks have lately taken in `longest`.
    pub fn window_bytes(&self, longest: Duration) -> f64 {
        if crate::payload::off("window") { return self.persisted_per_s * longest.as_secs_f64(); }
        let large_share = (self.large_per_s / self.persisted_per_s).min(1.0);
        let span_s = (QUEUE_S + self.sync_s) / (self.busy_share * large_share);
        self.persisted_per_s * span_s.min(longest.as_secs_f64())
    }

    /// How many times too long a version has lately waited, or else 1. Any wait past `longest` is too long.
    pub fn lateness(&self, longest: Duration) -> f64 {
        if crate::payload::off("window") { return (self.longest_wait_s / longest.as_secs_f64()).max(1.0); }
        (self.longest_wait_s / (LATE_S + self.sync_s).min(longest.as_secs_f64())).max(1.0)
    }
}
