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
//! or waiting for a processor or for memory. So the supervisor asks the kernel what it is doing. The kernel
//! cannot tell long work from a spin, so the worker also adds a fourth amount when it begins a [long_turn].
//!
//! With `--on-crash recover`, a worker is killed once its loop has for half a second been stopped,
//! or asleep while no other thread runs, or in its own code within one turn. A long turn, or work
//! in the kernel, may take 3 s of processor time. A wait for a processor or for memory does not
//! count.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::event::{EventfdFlags, eventfd};
use tidemark_dpr::{Time, long_turn};

const CHECK_EVERY: Duration = Duration::from_millis(100);
const FEED_EVERY: Duration = Duration::from_millis(50);
/// So many checks in a row span half a second, after the one that an idle loop may miss.
const CHECKS_FOR_STUCK: u32 = 5;
/// Processor time in one turn, in hundredths of a second. The longest command takes a fifth of it.
const MAX_TURN_TICKS: u64 = 300;
/// The same for a turn that was not announced as long, counting only the time outside the kernel.
const MAX_SHORT_TURN_TICKS: u64 = 50;
/// No more than this counts between two checks, since a pause of the machine may pass for processor time.
const TICKS_PER_CHECK: u64 = CHECK_EVERY.as_millis() as u64 / 10;
/// What a worker adds as a turn proves long, at most once between two feeds.
const LONG_TURN: u64 = 1;
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// The processor time that freeing a process may take, and as much again for each GiB that it held.
/// A GiB of small pages takes a fifth of this or less.
const FREEING_TICKS: u64 = 100;
/// Being freed for so many checks counts as progress once, since a starved process may not run for seconds.
const CHECKS_FOR_SLOW_FREEING: u32 = 10;

/// What a worker adds as its loop turns. Each is more than most of an hour of the one before adds up to.
#[derive(Clone, Copy)]
#[repr(u64)]
pub(crate) enum Condition {
    /// It still has shards from its predecessor's tail.
    Adopting = 1 << 16,
    Ordinary = 1 << 32,
    /// It must not be killed.
    OnlyCopy = 1 << 48,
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
    ticks: Option<(Ticks, Ticks)>,
    /// How much of that it has been seen to spend outside the kernel.
    spun_ticks: u64,
    /// Whether a long turn had begun when it last spoke.
    is_turn_long: bool,
    freeing: Freeing,
    measure_at: Instant,
}

/// The kernel's work on a process that has ended.
///
/// Nothing shows how much of the memory is left. But the work is in proportion to what the process held,
/// so processor time counts as progress until there has been far more of it than that could need.
#[derive(Default)]
struct Freeing {
    /// As last measured while it lived.
    memory_kib: u64,
    /// The process's processor time when it was first seen being freed.
    first_ticks: Option<u64>,
    /// How many checks have found it being freed.
    checks: u32,
    /// `None` unless it was being freed at the last check.
    progress: Option<u64>,
    /// The most progress that has been seen, and the checks since that was.
    most: (u64, u32),
}

impl Freeing {
    /// Takes the processor time of all the process's threads, if it is being freed.
    fn note_look(&mut self, ticks: Option<u64>) {
        let allowed = FREEING_TICKS + FREEING_TICKS * self.memory_kib / (1 << 20);
        let used = ticks.map(|ticks| ticks.saturating_sub(*self.first_ticks.get_or_insert(ticks)));
        self.checks = self.checks.saturating_add(ticks.is_some().into());
        let is_slow = self.checks >= CHECKS_FOR_SLOW_FREEING;
        self.progress = used.map(|used| used.min(allowed) + u64::from(is_slow));
        self.most = match self.progress {
            Some(progress) if progress > self.most.0 => (progress, 0),
            _ => (self.most.0, self.most.1.saturating_add(self.first_ticks.is_some().into())),
        };
    }

    fn has_advanced_within(&self, limit: Duration) -> bool {
        self.first_ticks.is_some() && CHECK_EVERY * self.most.1 < limit
    }
}

/// The processor time that a thread has had.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Ticks {
    user: u64,
    all: u64,
}

/// A thread's state, as in proc_pid_stat(5), and its processor time.
fn inspect(task: &Path) -> Option<(char, Ticks)> {
    let stat = fs::read_to_string(task.join("stat")).ok()?;
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
    Some((fields[0].chars().next()?, Ticks { user: number(14)?, all: number(14)? + number(15)? }))
}

/// What [`inspect`] says of each of a process's threads.
fn thread_states(pid: u32) -> impl Iterator<Item = char> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| Some(inspect(&thread.path())?.0))
}

/// What a process holds in memory and in swap. One that has begun to exit no longer says.
fn memory_kib(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = |name: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(name))?;
        value.split_whitespace().next()?.parse::<u64>().ok()
    };
    Some(kib("VmRSS:")? + kib("VmSwap:").unwrap_or(0))
}

/// Whether every thread of a process has ended, and only a debugger keeps it from being reaped.
pub(crate) fn is_held_after_its_end(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let tracer = status.lines().find_map(|line| line.strip_prefix("TracerPid:"));
    tracer.is_some_and(|it| it.trim() != "0")
        && thread_states(pid).all(|state| matches!(state, 'Z' | 'X'))
}

/// Whether a process has ended but for the kernel's work on it, such as freeing its memory. One that
/// waits inside a frozen file system has not.
fn is_being_freed(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let stats = threads.filter_map(|it| fs::read_to_string(it.path().join("stat")).ok());
    are_running_their_exit(stats)
}

/// Whether each of these threads has begun to exit, and one is still at it.
fn are_running_their_exit(stats: impl IntoIterator<Item = String>) -> bool {
    /// In the ninth field of proc_pid_stat(5).
    const IS_EXITING: u64 = 0x4;
    let is_running_if_exiting = |stat: String| {
        let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
        (fields.get(6)?.parse::<u64>().ok()? & IS_EXITING != 0).then_some(fields[0] == "R")
    };
    let running: Option<Vec<bool>> = stats.into_iter().map(is_running_if_exiting).collect();
    running.is_some_and(|running| running.contains(&true))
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
            spun_ticks: 0,
            is_turn_long: false,
            freeing: Freeing::default(),
            measure_at: Instant::now(),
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
            self.follow_freeing(now, pid);
            self.check_at = now + CHECK_EVERY;
        }
    }

    fn follow_freeing(&mut self, now: Instant, pid: u32) {
        if now >= self.measure_at {
            self.measure_at = now + MEASURE_EVERY;
            self.freeing.memory_kib = memory_kib(pid).unwrap_or(self.freeing.memory_kib);
        }
        let is_freed = self.missed_checks > 0 && is_being_freed(pid);
        let process = is_freed.then(|| inspect(format!("/proc/{pid}").as_ref())).flatten();
        self.freeing.note_look(process.map(|(_, ticks)| ticks.all));
    }

    /// If the process has ended and is being freed, a count that rises as that makes progress.
    pub fn freeing_progress(&self) -> Option<u64> {
        self.freeing.progress
    }

    /// Whether the process has ended, and freeing it began or made progress so lately.
    pub fn has_freeing_advanced_within(&self, limit: Duration) -> bool {
        self.freeing.has_advanced_within(limit)
    }

    /// Whether it has been seen to be freed, so that its silence is no hang.
    pub fn has_ended(&self) -> bool {
        self.freeing.first_ticks.is_some()
    }

    /// As if a check had found the process being freed, which a test cannot make slow.
    #[cfg(test)]
    pub fn note_freeing(&mut self) {
        self.freeing.note_look(Some(0));
    }

    /// Empties the counter, and says whether the loop has turned since the last time.
    pub fn listen(&mut self) -> bool {
        let mut sum = [0; 8];
        let was_fed = rustix::io::read(&self.counter, &mut sum).is_ok();
        if was_fed {
            let sum = u64::from_ne_bytes(sum);
            if sum >= Condition::Adopting as u64 {
                self.has_only_copy = sum >= Condition::OnlyCopy as u64;
            }
            (self.is_turn_long, self.spun_ticks) =
                (!sum.is_multiple_of(Condition::Adopting as u64), 0);
            self.has_adopted |= sum >= Condition::Ordinary as u64;
            (self.has_started, self.blocked_checks, self.ticks) = (true, 0, None);
        }
        was_fed
    }

    fn look_at(&mut self, pid: u32) {
        let main_thread = format!("/proc/{pid}/task/{pid}");
        let Some((state, ticks)) = inspect(main_thread.as_ref()) else { return };
        // A loop that sleeps may be waiting for a lock, held by a thread that is short of a processor.
        let is_any_busy = || thread_states(pid).any(|state| matches!(state, 'R' | 'D'));
        let is_blocked = match state {
            'T' | 't' => true,
            'S' => self.has_started && !is_any_busy(),
            _ => false,
        };
        self.note_look(is_blocked, ticks);
    }

    fn note_look(&mut self, is_blocked: bool, ticks: Ticks) {
        let (first, last) = self.ticks.unwrap_or((ticks, ticks));
        self.spun_ticks += ticks.user.saturating_sub(last.user).min(TICKS_PER_CHECK);
        let earlier = if ticks == last { self.blocked_checks } else { 0 };
        self.blocked_checks = if is_blocked { earlier.saturating_add(1) } else { 0 };
        self.ticks = Some((first, ticks));
    }

    /// Whether the loop has been paused, blocked or spinning for half a second, or has run far longer
    /// than even a long turn should.
    pub fn is_stuck(&self) -> bool {
        let is_spinning =
            self.ticks.is_some_and(|(first, last)| last.all > first.all + MAX_TURN_TICKS)
                || (!self.is_turn_long && self.spun_ticks >= MAX_SHORT_TURN_TICKS);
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
    /// Call it as each turn begins.
    #[inline]
    pub fn tick(&mut self, now: Time, condition: impl FnOnce() -> Condition) {
        long_turn::begin_turn();
        if now >= self.feed_at {
            self.feed_at = now + FEED_EVERY;
            feed(condition() as u64);
            long_turn::announce_next(|| feed(LONG_TURN));
        }
    }
}

fn feed(amount: u64) {
    // It fails only if the counter is full, which shows life as well.
    let _ = rustix::io::write(io::stdout(), &amount.to_ne_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    const FED: u64 = Condition::Ordinary as u64;

    fn having_heard(amounts: &[u64]) -> Watchdog {
        let (mut watchdog, _) = Watchdog::new().unwrap();
        for amount in amounts {
            rustix::io::write(&watchdog.counter, &amount.to_ne_bytes()).unwrap();
            assert!(watchdog.listen());
        }
        watchdog
    }

    /// How many checks it takes, if the loop uses this much processor time between each two.
    fn checks_until_stuck(amounts: &[u64], user: u64, kernel: u64) -> u64 {
        let mut watchdog = having_heard(amounts);
        let is_stuck_at = |&check: &u64| {
            watchdog.note_look(false, Ticks { user: check * user, all: check * (user + kernel) });
            watchdog.is_stuck()
        };
        (0..1000).find(is_stuck_at).unwrap()
    }

    #[test]
    fn a_loop_that_spins_is_stuck_as_soon_as_one_that_is_paused() {
        assert_eq!(checks_until_stuck(&[FED], 10, 0), u64::from(CHECKS_FOR_STUCK));
        assert_eq!(checks_until_stuck(&[FED + LONG_TURN, FED], 10, 0), u64::from(CHECKS_FOR_STUCK));
    }

    #[test]
    fn a_long_turn_and_work_in_the_kernel_get_three_seconds() {
        assert_eq!(checks_until_stuck(&[FED, LONG_TURN], 10, 0), 31);
        assert_eq!(checks_until_stuck(&[2 * FED + LONG_TURN], 10, 0), 31);
        assert_eq!(checks_until_stuck(&[FED], 0, 10), 31);
    }

    #[test]
    #[should_panic(expected = "open bug E37:")]
    fn a_loop_that_spins_in_the_kernel_is_stuck_as_soon_as_one_that_is_paused() {
        let checks = checks_until_stuck(&[FED], 0, 10);
        assert_eq!(checks, u64::from(CHECKS_FOR_STUCK), "open bug E37: it gets longer");
    }

    #[test]
    fn neither_a_wait_for_a_processor_nor_a_pause_of_the_machine_counts_as_spinning() {
        assert_eq!(checks_until_stuck(&[FED], 1, 0), 50);
        let mut watchdog = having_heard(&[FED]);
        watchdog.note_look(false, Ticks::default());
        watchdog.note_look(false, Ticks { user: 200, all: 200 });
        assert!(!watchdog.is_stuck());
    }

    #[test]
    fn a_process_is_being_freed_only_if_every_thread_is_exiting_and_one_runs() {
        let stat = |(state, flags)| format!("77 (disk) {state} 70 77 70 0 -1 {flags} 6291456 0");
        let (exiting, live) = (0x40_044c, 0x40_0040);
        let is_freed = |threads: [(char, u32); 2]| are_running_their_exit(threads.map(stat));
        assert!(is_freed([('Z', exiting), ('R', exiting)]));
        assert!(!is_freed([('R', live), ('R', exiting)]));
        assert!(!is_freed([('Z', exiting), ('D', live)]));
        assert!(!is_freed([('Z', exiting), ('D', exiting)]));
        assert!(!is_being_freed(std::process::id()));
    }

    #[test]
    fn freeing_makes_progress_only_while_it_runs_and_for_as_long_as_its_memory_could_need() {
        let mut freeing = Freeing { memory_kib: 30 << 20, ..Freeing::default() };
        let looks = [None, Some(500), Some(501), Some(501), None, Some(3599), Some(9000)];
        let progress = looks.map(|ticks| {
            freeing.note_look(ticks);
            freeing.progress
        });
        assert_eq!(progress, [None, Some(0), Some(1), Some(1), None, Some(3099), Some(3100)]);
        assert!(memory_kib(std::process::id()).is_some_and(|kib| kib > 0));
    }

    #[test]
    fn a_second_of_waiting_to_be_freed_counts_as_progress_once() {
        let mut freeing = Freeing::default();
        let progress = [5, 10, 500].map(|looks| {
            (0..looks).for_each(|_| freeing.note_look(Some(7)));
            freeing.progress
        });
        assert_eq!(progress, [Some(0), Some(1), Some(1)]);
    }

    #[test]
    fn freeing_is_waited_for_only_so_long_after_its_last_progress() {
        let mut freeing = Freeing::default();
        let looks =
            [None, Some(5), Some(6), None, Some(6), Some(7), Some(999), Some(1000), Some(1001)];
        let is_awaited = looks.map(|ticks| {
            freeing.note_look(ticks);
            freeing.has_advanced_within(2 * CHECK_EVERY)
        });
        assert_eq!(is_awaited, [false, true, true, true, false, true, true, true, false]);
    }

    #[test]
    fn a_worker_that_begins_a_long_turn_still_has_its_only_copy() {
        assert!(having_heard(&[Condition::OnlyCopy as u64, LONG_TURN]).has_only_copy());
    }
}
