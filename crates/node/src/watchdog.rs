//! How a supervisor learns that a worker's event loop has stopped turning.
//!
//! The worker's standard output is an eventfd that its supervisor also holds. The loop adds to the
//! counter as it turns, and the supervisor empties it at each check. Neither call can block.
//!
//! Silence alone does not show that a loop is stuck, so the supervisor asks the kernel what it is
//! doing. One that waits for a processor is not stuck. One that runs is not either, as long as its
//! reported work explains its processor time: the counter also carries the work that the store
//! charges for a long command, before it is done, and what a rollback would have to undo.
//!
//! A worker also signals whenever it has a shard that no disk holds. Killing it would then lose
//! that shard for good, whereas a pause may end.

use std::cell::Cell;
use std::os::fd::OwnedFd;
use std::process::Stdio;
use std::time::Duration;
use std::{fs, io};

use rustix::event::{EventfdFlags, eventfd};
use rustix::time::{ClockId, Timespec, clock_gettime};
use tidemark_dpr::Time;

pub const CHECK_EVERY: Duration = Duration::from_millis(50);
const FEED_EVERY: Duration = Duration::from_millis(50);
/// An idle loop sleeps through this many checks.
const CHECKS_WHILE_IDLE: u32 = 2;
/// With those, so many looks in a row make half a second.
const LOOKS_FOR_STUCK: u32 = 9;
/// The kernel counts processor time in ticks of 10 ms. A unit of work takes about a nanosecond, so
/// this allows for a machine that is ten times slower.
const WORK_PER_TICK: usize = 1 << 20;
/// Beyond its work, a turn may take this long after the first look, which again makes half a second.
const SPARE_USER_TICKS: u64 = 35;
/// Time in the kernel is mostly spent finding memory, which is no fault of the loop's.
const SPARE_KERNEL_TICKS: u64 = 300;

/// The counter's three fields: turns, ticks' worth of work, and whether it must not be killed.
const TURN: u64 = 1;
const WORK: u64 = 1 << 20;
const ONLY_COPY: u64 = 1 << 44;

/// What an event loop was doing at the last check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// It has never turned.
    Starting,
    /// It turns, has work in hand, or waits for a processor.
    Working,
    /// It is paused, blocked, or running with no work to show for it.
    Stalled,
    /// A debugger holds it.
    Traced,
    /// Its thread has ended, though the process has not been reaped.
    Ended,
}

/// From proc_pid_stat(5).
#[derive(Clone, Copy, Default)]
struct Sample {
    state: char,
    user_ticks: u64,
    kernel_ticks: u64,
    page_faults: u64,
}

impl Sample {
    fn of(task: &str) -> Option<Sample> {
        let stat = fs::read_to_string(format!("{task}/stat")).ok()?;
        let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
        let (state, page_faults) = (fields[0].chars().next()?, number(10)? + number(12)?);
        Some(Sample { state, user_ticks: number(14)?, kernel_ticks: number(15)?, page_faults })
    }

    fn usage(self) -> [u64; 3] {
        [self.user_ticks, self.kernel_ticks, self.page_faults]
    }
}

fn thread_states(pid: u32) -> impl Iterator<Item = char> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| Some(Sample::of(thread.path().to_str()?)?.state))
}

/// Whether every thread of a process has ended, and only a debugger keeps it from being reaped.
pub fn is_held_after_its_end(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let tracer = status.lines().find_map(|line| line.strip_prefix("TracerPid:"));
    tracer.is_some_and(|it| it.trim() != "0")
        && thread_states(pid).all(|state| matches!(state, 'Z' | 'X'))
}

/// What has been seen since the loop last turned.
#[derive(Default)]
struct Silence {
    /// Checks are counted, not time, so a pause of the whole machine is held against nobody.
    checks: u32,
    work_ticks: u64,
    /// The first and the last look at its thread.
    looks: Option<(Sample, Sample)>,
    /// The looks in a row that found it paused or blocked, and not having run.
    blocked_looks: u32,
}

impl Silence {
    /// `is_any_in` says whether any thread of the process is in one of some states.
    fn note_look(&mut self, sample: Sample, is_any_in: impl Fn(&[char]) -> bool) {
        let (first, last) = self.looks.unwrap_or((sample, sample));
        // A loop that sleeps may be waiting for a lock, whose holder is short of a processor or of memory.
        let is_blocked = match sample.state {
            'T' | 't' => true,
            'S' => !is_any_in(&['R', 'D']),
            'D' => !is_any_in(&['R']),
            _ => false,
        };
        let earlier = if sample.usage() == last.usage() { self.blocked_looks } else { 0 };
        self.blocked_looks = if is_blocked { earlier.saturating_add(1) } else { 0 };
        self.looks = Some((first, sample));
    }

    fn state(&self) -> Option<char> {
        self.looks.map(|(_, last)| last.state)
    }

    /// Whether it has run for longer than its work explains, by more than `user_ticks`.
    fn has_overrun(&self, user_ticks: u64) -> bool {
        self.looks.is_some_and(|(first, last)| {
            last.user_ticks > first.user_ticks + self.work_ticks + user_ticks
                || last.kernel_ticks > first.kernel_ticks + self.work_ticks + SPARE_KERNEL_TICKS
        })
    }

    fn is_stuck(&self) -> bool {
        self.blocked_looks >= LOOKS_FOR_STUCK || self.has_overrun(SPARE_USER_TICKS)
    }
}

/// The supervisor's end.
pub struct Watchdog {
    counter: OwnedFd,
    has_only_copy: bool,
    has_started: bool,
    silence: Silence,
}

impl Watchdog {
    /// Also returns the worker's standard output.
    pub fn new() -> io::Result<(Watchdog, Stdio)> {
        let counter = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let (stdout, silence) = (counter.try_clone()?.into(), Silence::default());
        Ok((Watchdog { counter, has_only_copy: false, has_started: false, silence }, stdout))
    }

    /// Call it once in [`CHECK_EVERY`].
    pub fn check(&mut self, pid: u32) {
        let mut sum = [0; 8];
        // It fails only if nothing has been added.
        let _ = rustix::io::read(&self.counter, &mut sum);
        let sum = u64::from_ne_bytes(sum);
        if sum % WORK >= TURN {
            (self.has_started, self.has_only_copy) = (true, sum >= ONLY_COPY);
            self.silence = Silence::default();
        } else {
            self.silence.checks = self.silence.checks.saturating_add(1);
        }
        self.silence.work_ticks += sum % ONLY_COPY / WORK;
        if self.silence.checks > CHECKS_WHILE_IDLE
            && let Some(sample) = Sample::of(&format!("/proc/{pid}/task/{pid}"))
        {
            self.silence.note_look(sample, |any| thread_states(pid).any(|it| any.contains(&it)));
        }
    }

    pub fn activity(&self) -> Activity {
        match self.silence.state() {
            Some('Z' | 'X') => Activity::Ended,
            Some('t') => Activity::Traced,
            Some('T') => Activity::Stalled,
            _ if !self.has_started => Activity::Starting,
            _ if self.silence.blocked_looks > 0 || self.silence.has_overrun(0) => Activity::Stalled,
            _ => Activity::Working,
        }
    }

    /// Whether the loop has been paused, blocked or spinning for half a second.
    pub fn is_stuck(&self) -> bool {
        matches!(self.activity(), Activity::Stalled | Activity::Traced) && self.silence.is_stuck()
    }

    /// Whether the event loop has turned at all.
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// Whether, when it last spoke, the worker had a shard that no disk holds.
    pub fn has_only_copy(&self) -> bool {
        self.has_only_copy
    }

    /// For at least how long the event loop has stood still.
    pub fn silent_for(&self) -> Duration {
        CHECK_EVERY * self.silence.checks
    }
}

/// The worker's end. It must be made on the event loop's thread.
pub struct WatchdogFeeder {
    feed_at: Time,
}

impl WatchdogFeeder {
    pub fn new() -> WatchdogFeeder {
        tidemark_store::observe_long_work(note_work);
        tidemark_store::time_scripts_by(processor_time);
        WatchdogFeeder { feed_at: Time::default() }
    }

    /// `state` gives whether the worker has the only copy of a shard, and the work that it has in hand.
    #[inline]
    pub fn tick(&mut self, now: Time, state: impl FnOnce() -> (bool, usize)) {
        if now >= self.feed_at {
            self.feed_at = now + FEED_EVERY;
            let (has_only_copy, work) = state();
            add(TURN + (work / WORK_PER_TICK) as u64 * WORK + u64::from(has_only_copy) * ONLY_COPY);
        }
    }
}

fn note_work(work: usize) {
    thread_local!(static UNTOLD: Cell<usize> = const { Cell::new(0) });
    let untold = UNTOLD.get() + work;
    UNTOLD.set(untold % WORK_PER_TICK);
    if untold >= WORK_PER_TICK {
        add((untold / WORK_PER_TICK) as u64 * WORK);
    }
}

/// This thread's. Asking takes a system call, so that is done only once in each of the kernel's ticks.
fn processor_time() -> Duration {
    thread_local!(static LAST: Cell<(Timespec, Duration)> = Cell::default());
    let tick = clock_gettime(ClockId::MonotonicCoarse);
    if LAST.get().0 != tick {
        LAST.set((tick, clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()));
    }
    LAST.get().1
}

fn add(amount: u64) {
    // It fails only if the counter is full, which shows life as well.
    let _ = rustix::io::write(io::stdout(), &amount.to_ne_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long after its last turn a loop is found stuck, if it stays in `state` with this share of
    /// a processor, and its other threads in `others`.
    fn stuck_after_ms(state: char, share: f64, work: usize, others: char) -> Option<u128> {
        let work_ticks = (work / WORK_PER_TICK) as u64;
        let mut silence = Silence { work_ticks, ..Silence::default() };
        let is_stuck = |ms: &u128| {
            let sample =
                Sample { state, user_ticks: (*ms as f64 * share) as u64 / 10, ..Sample::default() };
            silence.note_look(sample, |any| any.contains(&others));
            silence.is_stuck()
        };
        (CHECKS_WHILE_IDLE + 1..200).map(|check| (CHECK_EVERY * check).as_millis()).find(is_stuck)
    }

    #[test]
    fn a_loop_that_is_paused_blocked_or_spinning_is_stuck_after_half_a_second() {
        for (state, share) in [('T', 0.0), ('S', 0.0), ('D', 0.0), ('R', 1.0)] {
            assert_eq!(stuck_after_ms(state, share, 0, 'S'), Some(550), "{state}");
        }
    }

    #[test]
    fn a_loop_that_is_starved_or_in_the_longest_command_is_not_stuck() {
        assert_eq!(stuck_after_ms('R', 0.02, 0, 'S'), None);
        assert_eq!(stuck_after_ms('S', 0.0, 0, 'R'), None);
        assert!(stuck_after_ms('R', 1.0, tidemark_store::MAX_WORK, 'S') > Some(3000));
    }
}
