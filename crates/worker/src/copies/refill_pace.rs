//! How fast a worker refills the copies that no commit is waiting for.
//!
//! A refill competes with the log for processors, links and disks, on several machines. Whichever of
//! those runs short, commits come late, and every worker can see that. So the pace halves while they are
//! late, and doubles while they are not.

use std::time::Duration;

use tidemark_dpr::Time;

use super::snapshot::URGENT_BYTES_PER_S;

/// A refill also reads a share of what is logged, so it ends however slow this is.
const MIN_BYTES_PER_S: f64 = (8 << 20) as f64;
const FIRST_BYTES_PER_S: f64 = (16 << 20) as f64;
const HALVED_EVERY: Duration = Duration::from_millis(10);
const DOUBLED_EVERY: Duration = Duration::from_millis(100);
/// Commits are late once an operation has waited this much longer than a version lasts.
const SLACK: Duration = Duration::from_millis(30);
/// After such a pause, the last pace says little of what is spare.
const FORGOTTEN_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RefillPace {
    bytes_per_s: f64,
    reviewed_at: Option<Time>,
}

impl RefillPace {
    /// The pace of all refills together. `waited` is the age of the worker's oldest uncommitted operation.
    pub fn review(&mut self, now: Time, waited: Duration, checkpoint: Duration) -> u64 {
        let last = self.reviewed_at.replace(now).filter(|&at| now - at < FORGOTTEN_AFTER);
        if last.is_none() {
            self.bytes_per_s = FIRST_BYTES_PER_S;
        }
        let elapsed = now - last.unwrap_or(now);
        let doublings = match waited > checkpoint + SLACK {
            true => -elapsed.div_duration_f64(HALVED_EVERY),
            false => elapsed.div_duration_f64(DOUBLED_EVERY),
        };
        self.bytes_per_s =
            (self.bytes_per_s * doublings.exp2()).clamp(MIN_BYTES_PER_S, URGENT_BYTES_PER_S as f64);
        self.bytes_per_s as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean pace over ten seconds, and the longest wait, if whatever exceeds `spare` queues before the log.
    fn share_a_link(spare_bytes_per_s: f64) -> (f64, Duration) {
        let (checkpoint, step) = (Duration::from_millis(50), Duration::from_millis(1));
        let (mut pace, mut queued_bytes) = (RefillPace::default(), 0.0_f64);
        let (mut sent_bytes, mut longest) = (0.0, Duration::ZERO);
        for ms in 0..10_000 {
            let waited =
                step * (ms % 50) + Duration::from_secs_f64(queued_bytes / spare_bytes_per_s);
            let bytes = pace.review(Time(0) + step * ms, waited, checkpoint) as f64 / 1e3;
            queued_bytes = (queued_bytes + bytes - spare_bytes_per_s / 1e3).max(0.0);
            (sent_bytes, longest) = (sent_bytes + bytes, longest.max(waited));
        }
        (sent_bytes / 10.0, longest)
    }

    #[test]
    fn a_refill_takes_most_of_what_is_spare_and_keeps_commits_inside_their_limit() {
        for spare_bytes_per_s in [50e6, 120e6, 400e6] {
            let (bytes_per_s, longest) = share_a_link(spare_bytes_per_s);
            assert!(bytes_per_s > 0.6 * spare_bytes_per_s, "{bytes_per_s} of {spare_bytes_per_s}");
            assert!(longest < Duration::from_millis(150), "{longest:?} at {spare_bytes_per_s}");
        }
    }
}
