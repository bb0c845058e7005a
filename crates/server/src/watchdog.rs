//! How a supervisor learns that a worker's event loop has stopped turning.
//!
//! The worker's standard output is an eventfd that its supervisor also holds. The loop adds to the
//! counter as it turns, and the supervisor empties it at each check. Neither call can block.
//!
//! A worker adds far more while it has a shard that no disk holds. Killing it would then lose that
//! shard for good, whereas a pause may end.

use std::io;
use std::os::fd::OwnedFd;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, eventfd};
use tidemark_dpr::Time;

const CHECK_EVERY: Duration = Duration::from_millis(250);
const FEED_EVERY: Duration = Duration::from_millis(100);
/// What a worker adds in place of 1 while it must not be killed.
const ONLY_COPY: u64 = 1 << 32;

/// The supervisor's end.
pub(crate) struct Watchdog {
    counter: OwnedFd,
    check_at: Instant,
    /// Checks are counted, not time, so a pause of the whole machine is held against nobody.
    missed_checks: u32,
    has_only_copy: bool,
}

impl Watchdog {
    /// Also returns the worker's standard output.
    pub fn new() -> io::Result<(Watchdog, Stdio)> {
        let counter = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let stdout = counter.try_clone()?.into();
        Ok((
            Watchdog { counter, check_at: Instant::now(), missed_checks: 0, has_only_copy: false },
            stdout,
        ))
    }

    pub fn next_deadline(&self) -> Instant {
        self.check_at
    }

    pub fn tick(&mut self, now: Instant) {
        if now >= self.check_at {
            let mut sum = [0; 8];
            let was_fed = rustix::io::read(&self.counter, &mut sum).is_ok();
            if was_fed {
                self.has_only_copy = u64::from_ne_bytes(sum) >= ONLY_COPY;
            }
            self.missed_checks = if was_fed { 0 } else { self.missed_checks.saturating_add(1) };
            self.check_at = now + CHECK_EVERY;
        }
    }

    /// Whether, when it last spoke, the worker had a shard that no disk holds.
    pub fn has_only_copy(&self) -> bool {
        self.has_only_copy
    }

    /// For at least how long the event loop has stood still.
    pub fn silent_for(&self) -> Duration {
        CHECK_EVERY * self.missed_checks
    }
}

/// The worker's end.
#[derive(Default)]
pub(crate) struct WatchdogFeeder {
    feed_at: Time,
}

impl WatchdogFeeder {
    #[inline]
    pub fn tick(&mut self, now: Time, has_only_copy: impl FnOnce() -> bool) {
        if now >= self.feed_at {
            self.feed_at = now + FEED_EVERY;
            let amount = if has_only_copy() { ONLY_COPY } else { 1 };
            // It fails only if the counter is full, which shows life as well.
            let _ = rustix::io::write(io::stdout(), &amount.to_ne_bytes());
        }
    }
}
