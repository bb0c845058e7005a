//! How a supervisor learns that a worker's event loop has stopped turning.
//!
//! The worker's standard output is an eventfd that its supervisor also holds. The loop adds to the
//! counter as it turns, and the supervisor empties it at each check. Neither call can block.
//!
//! A worker adds far more while it has a shard that no disk holds. Killing it would then lose that
//! shard for good, whereas a pause may end. It adds a third amount once it is done with the tail that
//! it inherited, which can then not be the cause of its death.
//!
//! Silence alone does not show that a loop is stuck. It may be in a long command or a rollback's undo,
//! or waiting for a processor or for memory. So the supervisor asks the kernel what it is doing.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::event::{EventfdFlags, eventfd};
use tidemark_dpr::Time;

const CHECK_EVERY: Duration = Duration::from_millis(100);
const FEED_EVERY: Duration = Duration::from_millis(50);
/// So many checks in a row span half a second, after the one that an idle loop may miss.
const CHECKS_FOR_STUCK: u32 = 5;
/// Processor time in one turn, in hundredths of a second. The longest command takes a fifth of it.
const MAX_TURN_TICKS: u64 = 300;

/// What a worker adds as its loop turns. Each is more than hours of the one before add up to.
#[derive(Clone, Copy)]
#[repr(u64)]
pub(crate) enum Condition {
    /// It still has shards from its predecessor's tail.
    Adopting = 1,
    Ordinary = 1 << 20,
    /// It must not be killed.
    OnlyCopy = 1 << 40,
}

/// The supervisor's end.
pub(crate) struct Watchdog {
    counter: OwnedFd,
    check_at: Instant,
    /// Checks are counted, not time, so a pause of the whole machine is held against nobody.
    missed_checks: u32,
    has_only_copy: bool,
    has_started: bool,
    has_adopted: bool,
    /// The checks in a row that found the silent loop paused or asleep, and not having run.
    blocked_checks: u32,
    /// Its processor time at the first and the last look during this silence.
    ticks: Option<(u64, u64)>,
}

/// A thread's state, as in proc_pid_stat(5), and the processor time that it has had.
fn inspect(task: &Path) -> Option<(char, u64)> {
    let stat = fs::read_to_string(task.join("stat")).ok()?;
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
    Some((fields[0].chars().next()?, number(14)? + number(15)?))
}

/// What [`inspect`] says of each of a process's threads.
fn thread_states(pid: u32) -> impl Iterator<Item = char> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| Some(inspect(&thread.path())?.0))
}

/// Whether every thread of a process has ended, and only a debugger keeps it from being reaped.
pub(crate) fn is_held_after_its_end(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let tracer = status.lines().find_map(|line| line.strip_prefix("TracerPid:"));
    tracer.is_some_and(|it| it.trim() != "0")
        && thread_states(pid).all(|state| matches!(state, 'Z' | 'X'))
}

impl Watchdog {
    /// Also returns the worker's standard output.
    pub fn new() -> io::Result<(Watchdog, Stdio)> {
        let counter = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let stdout = counter.try_clone()?.into();
        let watchdog = Watchdog {
            counter,
            check_at: Instant::now(),
            missed_checks: 0,
            has_only_copy: false,
            has_started: false,
            has_adopted: false,
            blocked_checks: 0,
            ticks: None,
        };
        Ok((watchdog, stdout))
    }

    pub fn next_deadline(&self) -> Instant {
        self.check_at
    }

    pub fn tick(&mut self, now: Instant, pid: u32) {
        if now >= self.check_at {
            let was_fed = self.listen();
            self.missed_checks = if was_fed { 0 } else { self.missed_checks.saturating_add(1) };
            if self.missed_checks > 1 {
                self.look_at(pid);
            }
            self.check_at = now + CHECK_EVERY;
        }
    }

    /// Empties the counter, and says whether the loop has turned since the last time.
    pub fn listen(&mut self) -> bool {
        let mut sum = [0; 8];
        let was_fed = rustix::io::read(&self.counter, &mut sum).is_ok();
        if was_fed {
            let sum = u64::from_ne_bytes(sum);
            self.has_only_copy = sum >= Condition::OnlyCopy as u64;
            self.has_adopted |= sum >= Condition::Ordinary as u64;
            (self.has_started, self.blocked_checks, self.ticks) = (true, 0, None);
        }
        was_fed
    }

    fn look_at(&mut self, pid: u32) {
        let main_thread = format!("/proc/{pid}/task/{pid}");
        let Some((state, ticks)) = inspect(main_thread.as_ref()) else { return };
        let (first, last) = self.ticks.unwrap_or((ticks, ticks));
        // A loop that sleeps may be waiting for a lock, held by a thread that is short of a processor.
        let is_any_busy = || thread_states(pid).any(|state| matches!(state, 'R' | 'D'));
        let is_blocked = match state {
            'T' | 't' => true,
            'S' => self.has_started && !is_any_busy(),
            _ => false,
        };
        let earlier = if ticks == last { self.blocked_checks } else { 0 };
        self.blocked_checks = if is_blocked { earlier.saturating_add(1) } else { 0 };
        self.ticks = Some((first, ticks));
    }

    /// Whether the loop has been paused or blocked for half a second, or has run far longer than any
    /// one turn should.
    pub fn is_stuck(&self) -> bool {
        let is_spinning = self.ticks.is_some_and(|(first, last)| last > first + MAX_TURN_TICKS);
        self.blocked_checks >= CHECKS_FOR_STUCK || (self.has_started && is_spinning)
    }

    /// Whether the event loop has turned at all.
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// Whether the worker is done with its predecessor's tail.
    pub fn has_adopted(&self) -> bool {
        self.has_adopted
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
    pub fn tick(&mut self, now: Time, condition: impl FnOnce() -> Condition) {
        if now >= self.feed_at {
            self.feed_at = now + FEED_EVERY;
            let amount = condition() as u64;
            // It fails only if the counter is full, which shows life as well.
            let _ = rustix::io::write(io::stdout(), &amount.to_ne_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "open bug E17:")]
    fn a_loop_that_spins_is_stuck_as_soon_as_one_that_is_paused() {
        let is_stuck_after = |ticks| {
            let (watchdog, _) = Watchdog::new().unwrap();
            Watchdog { has_started: true, ticks: Some((0, ticks)), ..watchdog }.is_stuck()
        };
        assert!(is_stuck_after(1000));
        assert!(is_stuck_after(100), "open bug E17: a loop has spun for a second, and is spared");
    }
}
