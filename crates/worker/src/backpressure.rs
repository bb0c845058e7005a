//! Backpressure: when a worker's disks fall behind, it first pauses snapshots, and then defers
//! large writes.
//!
//! Once anything has been uncommitted for `--max-loss-ms`, every request is held, however small.
//! Memory takes writes many times faster than a disk does, so by the time that a disk is seen to be
//! late it may have been given seconds of work. Large writes therefore always keep to a *window*,
//! as TCP's segments do: the log that is not yet persisted may hold what the disks have lately
//! taken in a fraction of that time, and a little more. The rest are `Deferred`.
//!
//! The window follows what was written, and never a guess at what could be. So the windows of all
//! the workers that share a disk add up to no more than that disk can take.
//!
//! The writes that have waited longest go first. Newer ones may fill only half the window meanwhile,
//! which still keeps the disks busy.
//!
//! A burst may still be more than a slow disk takes within a timeout. So writes that are about to time
//! out pass the window, for as long as the disks make progress. A burst then only commits late. Each
//! spell of deferrals has one allowance of bytes for that, so a lasting overload cannot keep the small
//! writes waiting.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;
use tidemark_proto::Request;

use crate::shard::Shards;

/// Snapshots pause once a sealed version has waited this long for the disks, which is most of the
/// time until the next one.
const SNAPSHOTS_YIELD_AFTER: Duration = Duration::from_millis(40);
/// They stay paused until the next version has had its turn. If they filled the short gap before it,
/// the disk would have none left in which to catch up, or to sync a commit.
const SNAPSHOTS_YIELD_FOR: Duration = Duration::from_millis(60);
/// Two fractions of `--max-loss-ms`: the length of the window, and the wait for the disks beyond
/// which it shrinks in proportion. The rest is slack, for a disk that slows down.
const WINDOW_SHARE: f64 = 0.3;
const LATE_SHARE: f64 = 0.2;
/// The extra bytes are too much for a disk that has lately kept a version waiting for longer than this
/// fraction of `--max-loss-ms`, so they then shrink by the square of the wait.
const EXTRA_LATE_SHARE: f64 = 0.1;
/// The disks' speed is averaged, and their longest wait forgotten, over about this long.
const AVERAGED_S: f64 = 1.0;
/// This fraction of the window is kept for writes that have been deferred before, so that new ones
/// cannot starve them.
const RESERVED_SHARE_DIVISOR: u64 = 8;
/// A deferred write keeps its place for this long, in which its client sends it again.
const PLACE_KEPT_FOR: Duration = Duration::from_millis(50);
/// A window holds at least this many of the smallest large writes. A disk syncs that much as soon as
/// it does one, so less would only starve the writers where every sync is slow.
const MIN_WINDOW_WRITES: u64 = 64;
/// The writes that pass the window for their deadlines' sake may take this many times the extra bytes.
const REPRIEVE_TIMES: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub struct WindowLimits {
    /// A write request is large if it has this many bytes for each of its commands.
    pub large_write_bytes: usize,
    /// What the workers that share a disk may add to their windows, between them. It lets a burst
    /// begin from rest, and a window grow.
    pub extra_bytes: u64,
}

impl Default for WindowLimits {
    fn default() -> WindowLimits {
        WindowLimits { large_write_bytes: 1 << 10, extra_bytes: 32 << 20 }
    }
}

/// The state of a worker's logs, summed over its shards.
#[derive(Clone, Copy)]
pub(super) struct Logs {
    pub persisted_bytes: u64,
    /// Includes the open version's bytes.
    pub unpersisted_bytes: u64,
    /// When the oldest version that is not persisted was sealed.
    pub waiting_since: Option<Time>,
}

impl Logs {
    /// A shard whose disks have stalled for `max_loss` takes no request, and is left out. It must not
    /// keep large writes from the shards whose disks work.
    pub fn of(shards: &Shards, now: Time, max_loss: Duration) -> Logs {
        let mut logs = Logs { persisted_bytes: 0, unpersisted_bytes: 0, waiting_since: None };
        for shard in shards.iter().filter(|shard| shard.is_serving()) {
            logs.persisted_bytes +=
                shard.counts.logged_bytes.saturating_sub(shard.unpersisted_bytes());
            let since = shard.versions.oldest_unpersisted();
            if since.is_none_or(|since| now - since < max_loss) {
                logs.unpersisted_bytes += shard.unwritten_bytes();
                logs.waiting_since = logs.waiting_since.into_iter().chain(since).min();
            }
        }
        logs
    }
}

#[derive(Default)]
pub(super) struct Backpressure {
    pub limits: WindowLimits,
    reviewed_at: Time,
    persisted_bytes: u64,
    /// When that last grew.
    progressed_at: Time,
    persisted_per_s: f64,
    longest_wait_s: f64,
    /// Whether the disks had no sealed version to write.
    is_idle: bool,
    snapshots_from: Time,
    /// There is none before the first review.
    window_bytes: Option<u64>,
    /// As of the last review, plus the large writes since.
    unpersisted_bytes: u64,
    has_large_writes: bool,
    /// As of the review before it.
    admitted_at: Time,
    /// Whether no large write has run for so long that one may pass the window.
    is_one_due: bool,
    deferred_at: Time,
    /// The most versions that a deferred write had waited, and until when it keeps its place.
    oldest: Option<(u8, Time)>,
    /// When the first write passed the window for its deadline's sake, in this spell of deferrals.
    reprieved_at: Option<Time>,
    /// How much more may pass so.
    reprieve_bytes: u64,
    /// Whether the disks have since taken nothing for `max_loss`.
    is_stalled: bool,
}

impl Backpressure {
    /// `sharers` is about how many workers send their logs to each of this one's disks.
    pub fn review(&mut self, now: Time, logs: Logs, max_loss: Duration, sharers: usize) {
        let elapsed_s = (now - std::mem::replace(&mut self.reviewed_at, now)).as_secs_f64();
        let before = std::mem::replace(&mut self.persisted_bytes, logs.persisted_bytes);
        let new_bytes = logs.persisted_bytes.saturating_sub(before) as f64;
        self.persisted_per_s =
            (self.persisted_per_s * AVERAGED_S + new_bytes) / (AVERAGED_S + elapsed_s);
        self.is_idle = logs.waiting_since.is_none();
        let waited = logs.waiting_since.map_or(Duration::ZERO, |since| now - since);
        if waited > SNAPSHOTS_YIELD_AFTER {
            self.snapshots_from = now + SNAPSHOTS_YIELD_FOR;
        }
        let (waited_s, max_loss_s) = (waited.as_secs_f64(), max_loss.as_secs_f64());
        self.longest_wait_s =
            waited_s.max(self.longest_wait_s * AVERAGED_S / (AVERAGED_S + elapsed_s));
        let lateness = |wait_s: f64, share: f64| (wait_s / (share * max_loss_s)).max(1.0);
        let usual =
            self.persisted_per_s * max_loss_s * WINDOW_SHARE / lateness(waited_s, LATE_SHARE);
        let extra = self.limits.extra_bytes as f64
            / lateness(self.longest_wait_s, EXTRA_LATE_SHARE).powi(2);
        let least = MIN_WINDOW_WRITES * self.limits.large_write_bytes as u64;
        self.window_bytes = Some(least.max((usual + extra / sharers.max(1) as f64) as u64));
        self.is_one_due = now - self.admitted_at >= max_loss.mul_f64(WINDOW_SHARE);
        self.reprieved_at.take_if(|at| self.is_idle && now - self.deferred_at.max(*at) >= max_loss);
        if self.reprieved_at.is_none() {
            self.reprieve_bytes = REPRIEVE_TIMES * self.limits.extra_bytes / sharers.max(1) as u64;
        }
        if new_bytes > 0.0 {
            self.progressed_at = now;
        }
        self.is_stalled =
            self.reprieved_at.is_some_and(|at| now - at.max(self.progressed_at) >= max_loss);
        (self.unpersisted_bytes, self.has_large_writes) = (logs.unpersisted_bytes, false);
    }

    pub fn should_snapshots_yield(&self) -> bool {
        self.reviewed_at < self.snapshots_from
    }

    /// Whether large writes have filled half the window while the disks stand idle. The open version
    /// should then be sealed at once, so that nothing is deferred only to wait for a timer.
    pub fn wants_seal(&self) -> bool {
        self.has_large_writes
            && self.is_idle
            && self.window_bytes.is_some_and(|window| 2 * self.unpersisted_bytes >= window)
    }

    /// Whether a new large write must wait.
    pub fn defers(&mut self, request: &Request) -> bool {
        let bytes = request.commands.len();
        let is_admitted = self.admit(bytes, request.versions_waited);
        !(is_admitted || (request.is_near_deadline && self.reprieve(bytes)))
    }

    /// Whether a write that is about to time out may pass the window. If so, it is counted.
    fn reprieve(&mut self, bytes: usize) -> bool {
        let has_room = self.reprieve_bytes > 0 && !self.is_stalled;
        if has_room {
            self.reprieve_bytes = self.reprieve_bytes.saturating_sub(bytes as u64);
            self.reprieved_at.get_or_insert(self.reviewed_at);
            self.unpersisted_bytes += bytes as u64;
        }
        has_room
    }

    /// Whether a large write may run now. If so, it is counted. The last may overshoot the window.
    /// Small writes alone may keep the window full, so now and then one runs in spite of it.
    fn admit(&mut self, bytes: usize, versions_waited: u8) -> bool {
        let Some(window_bytes) = self.window_bytes else { return true };
        self.oldest.take_if(|(_, until)| *until <= self.reviewed_at);
        let is_oldest = self.oldest.is_none_or(|(most, _)| versions_waited >= most);
        let reserved_bytes = match (is_oldest, versions_waited) {
            (false, _) => window_bytes / 2,
            (true, 0) => window_bytes / RESERVED_SHARE_DIVISOR,
            (true, _) => 0,
        };
        let is_admitted = self.unpersisted_bytes + reserved_bytes <= window_bytes
            || (is_oldest && versions_waited > 0 && self.is_one_due);
        if is_admitted {
            self.unpersisted_bytes += bytes as u64;
            (self.admitted_at, self.is_one_due) = (self.reviewed_at, false);
        } else {
            self.deferred_at = self.reviewed_at;
            if is_oldest {
                self.oldest = Some((versions_waited, self.reviewed_at + PLACE_KEPT_FOR));
            }
            reached("worker: defers a large write");
        }
        self.has_large_writes = true;
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const WRITE_BYTES: u64 = 4000;
    /// One worker's share.
    const DISK_BYTES_PER_MS: u64 = 15 * WRITE_BYTES;
    const WORKERS: usize = 16;
    const MAX_LOSS: Duration = Duration::from_secs(1);

    /// Offers this many writes a millisecond for five seconds, to a disk that takes fifteen, and that
    /// stops for `stall_ms` after three. Returns how many ran, and the longest wait for the disk.
    fn offer(per_ms: u64, stall_ms: u64) -> (u64, Duration) {
        let (mut pressure, mut sealed) = (Backpressure::default(), VecDeque::new());
        let (mut logged, mut persisted, mut longest) = (0, 0, Duration::ZERO);
        for ms in 0..5000 {
            let now = Time(0) + Duration::from_millis(ms);
            sealed.extend((ms % 50 == 0 || pressure.wants_seal()).then_some((now, logged)));
            if !(3000..3000 + stall_ms).contains(&ms) {
                let end = sealed.back().map_or(persisted, |&(_, end)| end);
                persisted = end.min(persisted + DISK_BYTES_PER_MS);
            }
            sealed.retain(|&(_, end)| end > persisted);
            let waiting_since = sealed.front().map(|&(at, _)| at);
            let unpersisted_bytes = logged - persisted;
            let logs = Logs { persisted_bytes: persisted, unpersisted_bytes, waiting_since };
            pressure.review(now, logs, MAX_LOSS, WORKERS);
            longest = longest.max(now - waiting_since.unwrap_or(now));
            let admitted = (0..per_ms).filter(|_| pressure.admit(WRITE_BYTES as usize, 1));
            logged += admitted.count() as u64 * WRITE_BYTES;
        }
        (logged / WRITE_BYTES, longest)
    }

    #[test]
    fn nothing_is_deferred_that_the_disk_can_take_even_if_it_pauses() {
        assert_eq!(offer(14, 0).0, 14 * 5000);
        assert_eq!(offer(8, 150).0, 8 * 5000);
    }

    #[test]
    fn an_overload_keeps_the_disk_busy_and_the_backlog_short_of_holding_every_request() {
        for per_ms in [18, 30, 40, 150, 1000] {
            let (ran, longest) = offer(per_ms, 0);
            assert!(ran >= 15 * 4800 && longest.as_millis() < 400, "{per_ms}: {ran}, {longest:?}");
        }
    }

    #[test]
    fn small_writes_that_fill_the_window_do_not_keep_a_large_one_out_for_ever() {
        let mut pressure = Backpressure::default();
        let runs = |&ms: &u64| {
            let at = |ms| Time(0) + Duration::from_millis(ms);
            let (persisted_bytes, waiting_since) = (ms * DISK_BYTES_PER_MS, Some(at(ms)));
            let logs =
                Logs { persisted_bytes, unpersisted_bytes: 900 * DISK_BYTES_PER_MS, waiting_since };
            pressure.review(at(ms + 900), logs, MAX_LOSS, WORKERS);
            pressure.admit(WRITE_BYTES as usize, 1)
        };
        assert_eq!((0..3000).filter(runs).count(), 10);
    }

    #[test]
    fn room_in_the_window_goes_to_the_write_that_has_waited_longest_unless_that_has_left() {
        let mut pressure = Backpressure::default();
        let mut runs = |ms, unpersisted_mib: u64, versions_waited| {
            let unpersisted_bytes = unpersisted_mib << 20;
            let logs = Logs { persisted_bytes: 0, unpersisted_bytes, waiting_since: None };
            pressure.review(Time(0) + Duration::from_millis(ms), logs, MAX_LOSS, 1);
            pressure.admit(1 << 20, versions_waited)
        };
        assert!(!runs(0, 33, 5));
        assert!(!runs(10, 20, 0) && !runs(10, 20, 4) && runs(10, 20, 5));
        assert!(runs(10, 15, 0), "the disks are kept busy");
        assert!(runs(50, 20, 0));
    }

    /// How many of 60 large writes still wait after `timeout_ms`. Each is for a shard of its own, so no
    /// shard's own limits hold any back. `near_ms` gives when each says that its deadline is near.
    fn left_of_a_burst(timeout_ms: u64, near_ms: impl Fn(usize) -> u64) -> usize {
        let (write_bytes, disk_bytes_per_ms, writes) = (1_000_000, 12_000, 60);
        let (mut pressure, mut ran_at) = (Backpressure::default(), Vec::new());
        let commands = vec![0; write_bytes as usize];
        for ms in 0..timeout_ms {
            let now = Time(0) + Duration::from_millis(ms);
            let written = ran_at.len().min((ms * disk_bytes_per_ms / write_bytes) as usize);
            let counted = ran_at[written..].iter().copied().filter(|&at| now - at < MAX_LOSS);
            let logs = Logs {
                persisted_bytes: written as u64 * write_bytes,
                unpersisted_bytes: counted.clone().count() as u64 * write_bytes,
                waiting_since: counted.min(),
            };
            pressure.review(now, logs, MAX_LOSS, 1);
            let request = |index| Request {
                worldline: Default::default(),
                shard: tidemark_dpr::ShardId(0),
                slot: 0,
                serial: 1,
                after: None,
                stamp: Default::default(),
                attempt: tidemark_dpr::Attempt::First,
                start_by: tidemark_proto::StartBy::JUDGED,
                asks_last_change: false,
                is_plain: false,
                versions_waited: 1,
                is_near_deadline: ms > near_ms(index),
                reply_limit: tidemark_proto::ReplyLimit::at_least(0),
                token: None,
                commands: &commands,
            };
            while ran_at.len() < writes && !pressure.defers(&request(ran_at.len())) {
                ran_at.push(now);
            }
        }
        writes - ran_at.len()
    }

    /// With the default timeout of three seconds, a client says that a deadline is near after 2.1.
    #[test]
    fn no_write_of_one_burst_is_deferred_until_it_times_out() {
        assert_eq!(left_of_a_burst(3000, |_| 2100), 0, "some still wait after three seconds");
    }

    /// A gateway reads the end of a long pipeline late, so that part has a later deadline.
    #[test]
    fn nor_is_one_at_the_end_of_a_long_pipeline() {
        let left = left_of_a_burst(4500, |index| if index < 43 { 2100 } else { 3600 });
        assert_eq!(left, 0, "some time out");
    }

    #[test]
    fn writes_near_their_deadlines_pass_only_once_until_the_disks_have_caught_up() {
        let mut pressure = Backpressure::default();
        let mut passes = |second: u64, is_overloaded: bool| {
            let at = |ms| Time(0) + Duration::from_millis(second * 1000 + ms);
            let count = (0..1000).step_by(100).filter(|&ms| {
                let (unpersisted_bytes, waiting_since) = (1 << 30, is_overloaded.then_some(at(0)));
                let logs = Logs { persisted_bytes: 0, unpersisted_bytes, waiting_since };
                pressure.review(at(ms), logs, MAX_LOSS, WORKERS);
                is_overloaded && !pressure.admit(1 << 20, 0) && pressure.reprieve(1 << 20)
            });
            count.count()
        };
        let seconds = [true, true, true, false, false, true, true].into_iter().zip(0..);
        let passed: Vec<_> = seconds.map(|(is_so, second)| passes(second, is_so)).collect();
        assert_eq!(passed, [10, 0, 0, 0, 0, 10, 0]);
    }

    #[test]
    fn a_flood_of_writes_with_short_timeouts_passes_only_in_part() {
        let mut pressure = Backpressure::default();
        let logs =
            Logs { persisted_bytes: 0, unpersisted_bytes: 1 << 30, waiting_since: Some(Time(0)) };
        pressure.review(Time(0), logs, MAX_LOSS, WORKERS);
        assert_eq!((0..1000).filter(|_| pressure.reprieve(1 << 20)).count(), 256 / WORKERS);
    }

    #[test]
    fn slow_syncs_do_not_shrink_the_window_to_a_single_write() {
        let mut pressure = Backpressure::default();
        let logs = Logs { persisted_bytes: 0, unpersisted_bytes: 0, waiting_since: Some(Time(0)) };
        pressure.review(Time(0) + Duration::from_millis(900), logs, MAX_LOSS, 128);
        assert!((0..16).all(|_| pressure.admit(WRITE_BYTES as usize, 1)));
    }

    #[test]
    fn snapshots_leave_the_gaps_between_versions_that_nearly_fill_the_disk() {
        for (writing_ms, share_of_time) in [(25, 1000..=1000), (47, 0..=50)] {
            let mut pressure = Backpressure::default();
            let may_run = |&ms: &u64| {
                let at = |ms| Time(0) + Duration::from_millis(ms);
                let waiting_since = (ms % 50 < writing_ms).then(|| at(ms - ms % 50));
                let logs = Logs { persisted_bytes: 0, unpersisted_bytes: 0, waiting_since };
                pressure.review(at(ms), logs, MAX_LOSS, WORKERS);
                !pressure.should_snapshots_yield()
            };
            assert!(share_of_time.contains(&(0..1000).filter(may_run).count()), "{writing_ms}");
        }
    }
}
