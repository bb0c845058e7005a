//! One role on one node: starting its process, noticing that it has ended or hung, and choosing when the next starts.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ExitStatus, Stdio};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{
    SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGKILL, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ,
};
use tidemark_coordinator::ALREADY_RUNNING;
use tidemark_dpr::{Incarnation, NodeId};
use tidemark_log::SharedMemory;
use tidemark_proto::WorkerId;

use crate::access::Publisher;
use crate::watchdog::{Watchdog, is_held_after_its_end};
use crate::{Cluster, LogForwarder, OnCrash, Process, Role, State, child, suspects};

/// A worker may die again before the coordinator has heard of its predecessor.
const MAX_REMEMBERED_DEAD: usize = 16;

const MAX_EXIT_REASON_CHARS: usize = 500;
/// A process that fails by itself twice in a row waits this long, and then ever twice as long.
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(3);
/// The leader waits 3 s for a successor, so one that has a sound tail to save waits no longer than this.
const MAX_BACKOFF_WITH_A_TAIL: Duration = Duration::from_millis(500);
/// One that ran for this long starts with a clean record.
const STEADY_AFTER: Duration = Duration::from_secs(10);
/// A stop waits this many graces for progress in freeing a dead worker, as the leader does.
const GRACES_FOR_FREEING: u32 = 15;
/// Once this many successors in a row may have died of a tail, the next gets an empty one.
const FAILURES_FOR_A_BAD_TAIL: u32 = 3;
/// A successor that is killed while it reads a tail this large may have been killed for its memory.
const LARGE_TAIL_BYTES: u64 = 16 << 20;

pub struct Running {
    pub child: Child,
    since: Instant,
    last_words: JoinHandle<String>,
    /// Gateways and archivers have none.
    watchdog: Option<Watchdog>,
    was_killed_as_hung: bool,
}

/// A worker that dies during a clean stop gets one successor, which commits its tail.
#[derive(Default, PartialEq, Eq)]
pub enum LastSuccessor {
    #[default]
    None,
    Allowed,
    /// It is told to stop once its event loop turns. Any sooner, the signal might kill it.
    Starting,
}

/// One role on one node, and whichever process fills it.
pub struct Post {
    pub node: NodeId,
    pub process: Process,
    pub running: Option<Running>,
    /// `None` once it is being stopped for good.
    pub start_at: Option<Instant>,
    /// How many times in a row it has ended by itself.
    failures: u32,
    dead: VecDeque<Incarnation>,
    /// The memory that a worker's processes hand on. Each starts only once the last has ended.
    pub tail: Option<File>,
    /// How many successors in a row may have died of it.
    tail_failures: u32,
    /// Where they note the commands that they may have died of.
    suspects: Option<File>,
    /// Whether the last one to be killed as hung had only been paused.
    was_paused: bool,
    pub last_successor: LastSuccessor,
    /// Whether it ended with an error of its own after it was told to stop.
    pub has_failed_to_stop: bool,
    /// Workers that have ended while a debugger held them.
    unreaped: Vec<Child>,
}

impl Post {
    pub fn new(node: NodeId, role: Role, address: std::net::SocketAddr) -> Post {
        let process = Process::new(role, Some(node), address);
        let start_at = Some(Instant::now());
        let (running, failures, dead, tail, last_successor, unreaped) = Default::default();
        Post {
            node,
            process,
            running,
            start_at,
            failures,
            dead,
            tail,
            tail_failures: 0,
            suspects: None,
            was_paused: false,
            has_failed_to_stop: false,
            last_successor,
            unreaped,
        }
    }

    pub fn due(&self) -> Option<Instant> {
        self.start_at.filter(|_| self.running.is_none())
    }

    pub fn watchdog(&self) -> Option<&Watchdog> {
        self.running.as_ref()?.watchdog.as_ref()
    }

    pub fn worker_being_freed(&self) -> Option<(WorkerId, u64)> {
        let Role::Worker(index) = self.process.role else { return None };
        Some((WorkerId { node: self.node, index }, self.watchdog()?.freeing_progress()?))
    }

    /// Whether a stop that has run out of `timeout` should still wait for it.
    pub fn is_at_work(&self, timeout: Duration, grace: Duration) -> bool {
        let Some(watchdog) = self.watchdog() else { return false };
        let awaits_successor = self.last_successor == LastSuccessor::Allowed
            && watchdog.has_freeing_advanced_within(grace * GRACES_FOR_FREEING);
        watchdog.silent_for() < timeout / 2 || watchdog.has_only_copy() || awaits_successor
    }

    pub fn kill_if_hung(&mut self, hung_after: Duration) {
        let Some(Running { child, watchdog: Some(watchdog), was_killed_as_hung, .. }) =
            &mut self.running
        else {
            return;
        };
        watchdog.tick(Instant::now(), child.id());
        // A standby's event loop may sleep for any time, and a leader that hangs is deposed.
        if self.process.role == Role::Coordinator || watchdog.has_ended() {
            return;
        }
        // Killing it loses nothing, as long as a successor will be started.
        let is_replaceable = self.tail.is_some() && self.start_at.is_some();
        let is_hung =
            watchdog.silent_for() >= hung_after || (is_replaceable && watchdog.is_stuck());
        if is_hung && watchdog.has_only_copy() {
            self.signal(Signal::CONT);
        } else if is_hung {
            self.was_paused |= self.process.is_paused();
            *was_killed_as_hung = true;
            self.signal(Signal::KILL);
        }
    }

    pub fn stop(&mut self, signal: Signal) {
        (self.start_at, self.last_successor) = (None, LastSuccessor::None);
        self.signal(signal);
    }

    pub fn stop_last_successor(&mut self) {
        if self.last_successor == LastSuccessor::Starting
            && self.watchdog().is_some_and(Watchdog::has_started)
        {
            self.stop(Signal::TERM);
        }
    }

    pub fn is_failed_coordinator(&self) -> bool {
        self.process.role == Role::Coordinator && self.failures > 0
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(running) = &self.running {
            // The pid is ours until it is reaped, so this cannot miss or hit another.
            let _ = kill_process(Pid::from_child(&running.child), signal);
        }
    }

    pub fn start(&mut self, cluster: &Cluster, access: &Publisher, log_forwarder: &LogForwarder) {
        (self.process.incarnation, self.has_failed_to_stop) = (Incarnation(rand::random()), false);
        let last_exit = self.process.last_exit.as_deref().unwrap_or_default();
        let orders = child::Orders {
            supervisor: std::process::id(),
            node: self.node,
            role: self.process.role,
            incarnation: self.process.incarnation,
            dead: self.dead.iter().copied().collect(),
            was_turned_away: last_exit.contains(ALREADY_RUNNING),
        };
        let is_worker = matches!(orders.role, Role::Worker(_));
        if is_worker
            && cluster.config.tuning.on_crash == OnCrash::Recover
            && (self.tail.is_none() || self.tail_failures >= FAILURES_FOR_A_BAD_TAIL)
        {
            let name = self.process.name();
            let warn = |error: &_| tracing::warn!("{name}'s death would cost a rollback: {error}");
            self.tail = SharedMemory::create_file().inspect_err(warn).ok();
            self.tail_failures = 0;
        }
        let started = std::io::pipe().and_then(|(output, stderr)| {
            if is_worker && self.suspects.is_none() {
                self.suspects = Some(suspects::create_file()?);
            }
            let last_words = log_forwarder.follow(self.process.name(), output)?;
            let is_watched = !matches!(orders.role, Role::Gateway | Role::Archiver);
            let (watchdog, stdout) = is_watched.then(Watchdog::new).transpose()?.unzip();
            let child = child::spawn(
                cluster,
                &orders,
                [self.tail.as_ref(), self.suspects.as_ref()],
                Some(access.subscribe(!matches!(orders.role, Role::Coordinator | Role::Archiver))?),
                stdout.unwrap_or(Stdio::null()),
                stderr,
            )?;
            let since = Instant::now();
            Ok(Running { child, since, last_words, watchdog, was_killed_as_hung: false })
        });
        match started {
            Ok(running) => {
                self.process.runs_as(running.child.id());
                self.running = Some(running);
            }
            Err(error) => {
                self.start_again(format!("it could not be started: {error}"), Some(MAX_BACKOFF))
            }
        }
    }

    pub fn reap(&mut self) {
        self.unreaped.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        let Some(Running { child, watchdog, .. }) = &mut self.running else { return };
        let reaped = child.try_wait().ok().flatten();
        let is_held = || {
            watchdog
                .as_ref()
                .is_some_and(|it| !it.silent_for().is_zero() && is_held_after_its_end(child.id()))
        };
        let Some(status) = reaped.or_else(|| is_held().then(|| ExitStatus::from_raw(SIGKILL)))
        else {
            return;
        };
        let Running { child, since, last_words, mut watchdog, was_killed_as_hung } =
            self.running.take().expect("it was running");
        self.unreaped.extend(reaped.is_none().then_some(child));
        self.process.state = State::Gone;
        if std::mem::take(&mut self.was_paused)
            || (was_ended_from_outside(status) && !was_killed_as_hung)
        {
            self.suspects.iter().for_each(suspects::excuse);
        }
        self.dead.push_front(self.process.incarnation);
        self.dead.truncate(MAX_REMEMBERED_DEAD);
        if since.elapsed() > STEADY_AFTER {
            self.failures = 0;
        }
        if self.last_successor == LastSuccessor::Allowed && !status.success() {
            self.last_successor = LastSuccessor::Starting;
        } else if self.start_at.is_none() {
            self.has_failed_to_stop = status.code().is_some_and(|code| code != 0);
            return;
        }
        watchdog.iter_mut().for_each(|watchdog| _ = watchdog.listen());
        let has_adopted = watchdog.as_ref().is_some_and(Watchdog::has_adopted);
        let has_started = watchdog.as_ref().is_some_and(Watchdog::has_started);
        let is_blamed =
            self.tail.as_ref().is_some_and(|it| may_have_died_of(it, status, has_started));
        self.tail_failures =
            if has_adopted { 0 } else { self.tail_failures + u32::from(is_blamed) };
        if was_killed_as_hung {
            return self.start_again("it hung or stayed paused, and was killed".into(), None);
        }
        if was_ended_from_outside(status) {
            return self.start_again(format!("it was ended ({status})"), None);
        }
        let last_words = last_words.join().unwrap_or_default();
        let why = last_words.strip_prefix("error: ").map(str::to_owned);
        // One that exits with an error, as when it is refused, would only do so again.
        let has_crashed_with_a_tail =
            has_adopted && self.tail.is_some() && status.signal().is_some();
        let max_backoff =
            if has_crashed_with_a_tail { MAX_BACKOFF_WITH_A_TAIL } else { MAX_BACKOFF };
        self.start_again(
            why.unwrap_or(format!("it failed ({status}) {last_words}")),
            Some(max_backoff),
        );
    }

    /// `max_backoff` is `None` if the process was not at fault.
    fn start_again(&mut self, why: String, max_backoff: Option<Duration>) {
        self.failures = if max_backoff.is_some() { self.failures + 1 } else { 0 };
        let backoff = backoff(self.failures).min(max_backoff.unwrap_or_default());
        let when = if backoff.is_zero() { "at once".into() } else { format!("in {backoff:?}") };
        tracing::warn!("{} is gone, and starts again {when}: {why}", self.process.name());
        self.start_at = Some(Instant::now() + backoff);
        self.process.restarts += 1;
        self.process.last_exit = Some(why.chars().take(MAX_EXIT_REASON_CHARS).collect());
    }
}

/// Whether its tail may be why a worker ended before it had saved it.
fn may_have_died_of(tail: &File, status: ExitStatus, has_started: bool) -> bool {
    let is_large = tail.metadata().is_ok_and(|it| it.blocks() * 512 > LARGE_TAIL_BYTES);
    !was_ended_from_outside(status) || (is_large && !has_started)
}

/// A child exits with success only when it is told to stop.
fn was_ended_from_outside(status: ExitStatus) -> bool {
    const FAULTS: [i32; 9] =
        [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ];
    status.success() || status.signal().is_some_and(|signal| !FAULTS.contains(&signal))
}

fn backoff(failures: u32) -> Duration {
    let doubled = |times| FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(times));
    failures.checked_sub(2).map_or(Duration::ZERO, doubled)
}

#[cfg(test)]
pub mod tests {
    use std::io::Read;
    use std::os::unix::fs::FileExt;
    use std::process::Command;
    use std::thread;

    use super::*;

    /// Has a process that never feeds its watchdog fill the post, and kills it.
    fn kill_a_successor(post: &mut Post) {
        let (child, watchdog) = (Command::new("sleep").arg("60").spawn(), Watchdog::new());
        post.running = Some(Running {
            child: child.unwrap(),
            since: Instant::now(),
            last_words: thread::spawn(String::new),
            watchdog: Some(watchdog.unwrap().0),
            was_killed_as_hung: false,
        });
        post.signal(Signal::KILL);
        while post.running.is_some() {
            thread::sleep(Duration::from_millis(1));
            post.reap();
        }
    }

    /// A worker with a tail, which ignores SIGTERM, says nothing, and ends when its input does.
    pub fn silent_worker(is_being_freed: bool) -> Post {
        let mut command = Command::new("sh");
        command.args(["-c", "trap '' TERM; echo; exec cat"]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let mut watchdog = Watchdog::new().unwrap().0;
        if is_being_freed {
            watchdog.note_freeing();
        }
        let mut post = Post::new(NodeId(0), Role::Worker(0), ([127, 0, 0, 1], 1).into());
        post.tail = Some(SharedMemory::create_file().unwrap());
        post.running = Some(Running {
            child,
            since: Instant::now(),
            last_words: thread::spawn(String::new),
            watchdog: Some(watchdog),
            was_killed_as_hung: false,
        });
        post
    }

    #[test]
    fn a_worker_that_is_being_freed_is_not_taken_for_hung() {
        let is_taken_for_hung = |is_being_freed| {
            let mut post = silent_worker(is_being_freed);
            post.kill_if_hung(Duration::ZERO);
            post.running.unwrap().was_killed_as_hung
        };
        assert_eq!([false, true].map(is_taken_for_hung), [true, false]);
    }

    #[test]
    fn successors_that_are_killed_while_they_read_a_large_tail_end_with_an_empty_one() {
        let is_given_up = |bytes: usize| {
            let mut post = Post::new(NodeId(0), Role::Worker(0), ([127, 0, 0, 1], 1).into());
            let tail = post.tail.insert(SharedMemory::create_file().unwrap());
            tail.write_all_at(&vec![1; bytes], 0).unwrap();
            (0..3).for_each(|_| kill_a_successor(&mut post));
            post.tail_failures >= FAILURES_FOR_A_BAD_TAIL
        };
        assert_eq!([1 << 20, 20 << 20].map(is_given_up), [false, true]);
    }
}
