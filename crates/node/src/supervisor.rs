//! Starts processes, starts them again when they die or hang, and stops them in order.
//!
//! A signal wakes it, so it hears of a death as soon as the kernel does. It tells each
//! new worker which earlier ones it saw exit, and the coordinator need not wait out their leases.
//! With `--on-crash recover` it holds each worker's tail from one process to the next, tells the
//! coordinators that its machine lives, and is quick to kill a worker that is stuck.
//! Its thread touches no disk and writes to no pipe.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{
    SIGABRT, SIGBUS, SIGCHLD, SIGFPE, SIGHUP, SIGILL, SIGINT, SIGKILL, SIGSEGV, SIGSYS, SIGTERM,
    SIGTRAP, SIGXCPU, SIGXFSZ,
};
use signal_hook::iterator::Signals;
use tidemark_coordinator::ALREADY_RUNNING;
use tidemark_dpr::{Incarnation, NodeId};
use tidemark_gateway::STOP_TIMEOUT;
use tidemark_log::SharedMemory;
use tidemark_membership::{BeingFreed, Heartbeats};
use tidemark_proto::WorkerId;
use tidemark_runtime::cores::{Loops, Pinner};

use super::addresses::Addresses;
use super::{
    Cluster, LogForwarder, NodeError, OnCrash, Process, ProcessList, Role, State, announce, child,
    monitor,
};
use crate::access::{self, Publisher};
use crate::membership::spawn_heartbeats;
use crate::restart_orders::{Relauncher, RestartOrders};
use crate::suspects;
use crate::watchdog::{Watchdog, is_held_after_its_end};

const MAX_QUEUED_SIGNALS: usize = 16;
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
/// A worker whose event loop stands still for this many graces is killed. The coordinator has given
/// up on it by then, so this costs no rollback of its own. One that has the only copy of a shard is only resumed.
const GRACES_FOR_A_HUNG_WORKER: u32 = 17;
/// A stop waits this many graces for progress in freeing a dead worker, as the leader does.
const GRACES_FOR_FREEING: u32 = 15;
/// Once this many successors in a row may have died of a tail, the next gets an empty one.
const FAILURES_FOR_A_BAD_TAIL: u32 = 3;
/// A successor that is killed while it reads a tail this large may have been killed for its memory.
const LARGE_TAIL_BYTES: u64 = 16 << 20;

/// Gateways go first, since the replies that they owe need workers; coordinators last, since the
/// workers' last versions need one to commit. Each kind has this long before it is killed, and a second
/// signal counts only after that. A gateway is spared for its own timeout. A worker or a coordinator
/// may be waiting for disks that are at work, so it is spared while its event loop turns. A dead
/// worker that is owed a last successor is waited for while freeing it makes progress.
const STOP_ORDER: [(&str, Duration); 3] = [
    ("gateway", Duration::from_secs(2)),
    ("worker", Duration::from_secs(6)),
    ("coordinator", Duration::from_secs(4)),
];
/// A process that is inside a frozen filesystem outlives even SIGKILL.
const KILL_TIMEOUT: Duration = Duration::from_secs(2);

struct Running {
    child: Child,
    since: Instant,
    last_words: JoinHandle<String>,
    /// Gateways and archivers have none.
    watchdog: Option<Watchdog>,
    was_killed_as_hung: bool,
}

/// A worker that dies during a clean stop gets one successor, which commits its tail.
#[derive(Default, PartialEq, Eq)]
enum LastSuccessor {
    #[default]
    None,
    Allowed,
    /// It is told to stop once its event loop turns. Any sooner, the signal might kill it.
    Starting,
}

/// One role on one node, and whichever process fills it.
struct Post {
    node: NodeId,
    process: Process,
    running: Option<Running>,
    /// `None` once it is being stopped for good.
    start_at: Option<Instant>,
    /// How many times in a row it has ended by itself.
    failures: u32,
    dead: VecDeque<Incarnation>,
    /// The memory that a worker's processes hand on. Each starts only once the last has ended.
    tail: Option<File>,
    /// How many successors in a row may have died of it.
    tail_failures: u32,
    /// Where they note the commands that they may have died of.
    suspects: Option<File>,
    /// Whether the last one to be killed as hung had only been paused.
    was_paused: bool,
    last_successor: LastSuccessor,
    /// Workers that have ended while a debugger held them.
    unreaped: Vec<Child>,
}

struct Supervisor {
    cluster: Arc<Cluster>,
    addresses: Addresses,
    access: Publisher,
    me: Process,
    posts: Vec<Post>,
    list: ProcessList,
    log_forwarder: LogForwarder,
    signals: Receiver<i32>,
    is_told_to_stop: bool,
    /// The workers that each node's heartbeat speaks for, since their memory is still being freed. No
    /// successor can have the port until then, and that takes seconds for tens of gigabytes.
    being_freed: BTreeMap<NodeId, Workers>,
}

#[derive(PartialEq, Eq)]
enum Ending {
    Stop,
    Restart,
}

type Workers = Arc<Mutex<BeingFreed>>;

/// Call it on the main thread: a child is killed when the *thread* that started it ends.
pub fn supervise(
    cluster: Cluster,
    nodes: &[NodeId],
    list: ProcessList,
    log_forwarder: LogForwarder,
) -> Result<(), NodeError> {
    let (cluster, (waker, signals)) = (Arc::new(cluster), listen_for_signals()?);
    let relauncher = Relauncher::new(stop_signals())?;
    let orders = Arc::new(RestartOrders::new(move || _ = waker.try_send(SIGCHLD)));
    let access = access::follow_files(&cluster)?;
    let address = cluster.machines[&nodes[0]].address(Role::Supervisor);
    let mut me = Process::new(Role::Supervisor, (!cluster.is_local).then_some(nodes[0]), address);
    me.runs_as(std::process::id());
    let mut posts = Vec::new();
    for (&node, machine) in nodes.iter().map(|node| (node, &cluster.machines[node])) {
        posts.extend(machine.roles().map(|role| Post::new(node, role, machine.address(role))));
    }
    let mut being_freed = BTreeMap::new();
    for &node in nodes.iter().filter(|_| cluster.config.tuning.on_crash == OnCrash::Recover) {
        being_freed.insert(node, vouch_for(&cluster, node)?);
    }
    monitor::start(&cluster, nodes, &list, &orders)?;
    let _pinner = pin_event_loops(list.clone())?;
    let is_ready = announce::when_ready(cluster.clone(), nodes.into(), list.clone())?;
    let mut supervisor = Supervisor {
        addresses: Addresses::follow(cluster.clone(), nodes, drop)?,
        access,
        cluster,
        me,
        posts,
        list,
        log_forwarder,
        signals,
        is_told_to_stop: false,
        being_freed,
    };
    let outcome = supervisor.run(&is_ready, &orders, &relauncher);
    supervisor.stop(|_| true, outcome.is_ok());
    let list = supervisor.list.clone();
    // This writes out the children's last lines.
    drop(supervisor);
    if outcome? == Ending::Restart { relauncher.relaunch(&list) } else { Ok(()) }
}

fn pin_event_loops(list: ProcessList) -> std::io::Result<Pinner> {
    let loops_of = |process: &Process| match process.role {
        _ if process.state != State::Running => None,
        Role::Worker(_) => Some((process.pid, Loops::MainThread)),
        Role::Gateway => Some((process.pid, Loops::Named(&["gateway-", "io-"]))),
        Role::Coordinator | Role::Archiver => Some((process.pid, Loops::Named(&[]))),
        _ => None,
    };
    Pinner::start(move || list.published().iter().filter_map(loops_of).collect())
}

/// Tells the coordinators that the machine lives, so that they wait for a worker to be replaced.
fn vouch_for(cluster: &Cluster, node: NodeId) -> std::io::Result<Workers> {
    let others = Workers::default();
    let (me, lease) = (WorkerId::supervisor(node), cluster.config.settings().lease);
    let heartbeats = Heartbeats::new(me, &cluster.coordinators(), &cluster.relays_for(me), lease)
        .speaking_for(others.clone());
    spawn_heartbeats(heartbeats, cluster.machines[&node].source_ip(), &cluster.security())?;
    Ok(others)
}

fn stop_signals() -> impl Iterator<Item = i32> {
    [SIGINT, SIGTERM].into_iter().chain((!is_ignored(SIGHUP)).then_some(SIGHUP))
}

fn listen_for_signals() -> std::io::Result<(SyncSender<i32>, Receiver<i32>)> {
    let mut signals = Signals::new(stop_signals().chain([SIGCHLD]))?;
    let (sender, receiver) = sync_channel(MAX_QUEUED_SIGNALS);
    let waker = sender.clone();
    let forward = move || signals.forever().try_for_each(|signal| sender.send(signal));
    thread::Builder::new().name("signals".into()).spawn(forward)?;
    Ok((waker, receiver))
}

/// Whether this process was started with the signal ignored, as `nohup` does with SIGHUP.
fn is_ignored(signal: i32) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|hex| u64::from_str_radix(hex.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (signal - 1) & 1 == 1)
}

impl Supervisor {
    fn run(
        &mut self,
        is_ready: &AtomicBool,
        orders: &RestartOrders,
        relauncher: &Relauncher,
    ) -> Result<Ending, NodeError> {
        while !self.is_told_to_stop {
            if let Some(node) = orders.take() {
                tracing::info!("node {node} restarts, as `tidemark restart` has asked");
                if !self.cluster.is_local {
                    return Ok(Ending::Restart);
                }
                self.restart_processes(node);
                self.is_told_to_stop = relauncher.has_had_signal();
                continue;
            }
            self.tend();
            // A real node keeps its workers going for other coordinators. Here there are none.
            if self.cluster.is_local
                && !is_ready.load(Ordering::Relaxed)
                && let Some(post) = self.posts.iter().find(|post| post.is_failed_coordinator())
            {
                return Err(NodeError::Refused(post.process.last_exit.clone().unwrap_or_default()));
            }
            self.sleep(Instant::now() + Duration::from_secs(3600));
        }
        Ok(Ending::Stop)
    }

    /// For a node that shares its supervisor with others.
    fn restart_processes(&mut self, node: NodeId) {
        self.stop(|post| post.node == node, true);
        for post in self.posts.iter_mut().filter(|post| post.node == node) {
            (post.start_at, post.last_successor) = (Some(Instant::now()), LastSuccessor::None);
        }
    }

    /// Buries the dead, and starts whatever is due.
    fn tend(&mut self) {
        let hung_after = self.cluster.config.settings().grace() * GRACES_FOR_A_HUNG_WORKER;
        for post in &mut self.posts {
            post.kill_if_hung(hung_after);
            post.reap();
            post.stop_last_successor();
            if post.due().is_some_and(|due| due <= Instant::now()) {
                post.start(&self.addresses.cluster(), &self.access, &self.log_forwarder);
            }
        }
        for (&node, workers) in &self.being_freed {
            let posts = self.posts.iter().filter(|post| post.node == node);
            let found = posts.filter_map(Post::worker_being_freed).collect();
            *workers.lock().expect("nobody panics with it") = found;
        }
        let children = self.posts.iter().map(|post| post.process.clone());
        self.list.publish([self.me.clone()].into_iter().chain(children).collect());
    }

    fn sleep(&mut self, until: Instant) {
        let checks = self.posts.iter().filter_map(Post::watchdog).map(Watchdog::next_deadline);
        let until = self.posts.iter().filter_map(Post::due).chain(checks).fold(until, Instant::min);
        let signal = self.signals.recv_timeout(until.saturating_duration_since(Instant::now()));
        // A terminal that closes may send SIGHUP twice, so it never counts as the signal to kill.
        let is_running = self.posts.iter().all(|post| post.start_at.is_some());
        self.is_told_to_stop |=
            matches!(signal, Ok(SIGINT | SIGTERM)) || (is_running && signal == Ok(SIGHUP));
    }

    fn stop(&mut self, which: impl Fn(&Post) -> bool + Copy, is_orderly: bool) {
        if is_orderly {
            tracing::info!("stopping: committing what has been answered");
            self.posts.iter().filter(|post| which(post)).for_each(|post| post.signal(Signal::CONT));
            for (kind, timeout) in STOP_ORDER {
                let is_of_kind = |post: &Post| which(post) && post.process.role.name() == kind;
                if !self.end(is_of_kind, Signal::TERM, timeout) {
                    tracing::warn!("a {kind} did not stop within {timeout:?}, and is killed");
                    self.end(is_of_kind, Signal::KILL, Duration::ZERO);
                }
            }
        }
        if !self.end(which, Signal::KILL, KILL_TIMEOUT) {
            tracing::warn!("a process is stuck in a disk; it will die when that disk responds");
        }
    }

    /// Returns whether they all ended in time. The others are looked after meanwhile.
    fn end(&mut self, which: impl Fn(&Post) -> bool, signal: Signal, timeout: Duration) -> bool {
        for post in self.posts.iter_mut().filter(|post| which(post)) {
            post.stop(signal);
            if signal == Signal::TERM && post.tail.is_some() {
                post.last_successor = LastSuccessor::Allowed;
            }
        }
        let (mut deadline, mut has_warned) = (Instant::now() + timeout, false);
        let gateways_deadline = deadline + STOP_TIMEOUT;
        loop {
            self.tend();
            let left = || self.posts.iter().filter(|post| which(post) && post.running.is_some());
            if left().next().is_none() {
                return true;
            }
            if Instant::now() >= deadline {
                let grace = self.cluster.config.settings().grace();
                let is_forced = signal == Signal::KILL || (has_warned && self.is_told_to_stop);
                let is_delivering = Instant::now() < gateways_deadline
                    && left().any(|post| post.process.role == Role::Gateway);
                let is_at_work =
                    is_delivering || left().any(|post| post.is_at_work(timeout, grace));
                if is_forced || !is_at_work {
                    return false;
                }
                if !std::mem::replace(&mut has_warned, true) {
                    let what = match is_delivering {
                        true => "a gateway is still answering its clients",
                        false => "a worker is still saving shards",
                    };
                    tracing::warn!("{what}; signal again to kill it");
                    self.is_told_to_stop = false;
                }
                deadline = Instant::now() + Duration::from_secs(1);
            }
            self.sleep(deadline);
        }
    }
}

impl Post {
    fn new(node: NodeId, role: Role, address: std::net::SocketAddr) -> Post {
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
            last_successor,
            unreaped,
        }
    }

    fn due(&self) -> Option<Instant> {
        self.start_at.filter(|_| self.running.is_none())
    }

    fn watchdog(&self) -> Option<&Watchdog> {
        self.running.as_ref()?.watchdog.as_ref()
    }

    fn worker_being_freed(&self) -> Option<(WorkerId, u64)> {
        let Role::Worker(index) = self.process.role else { return None };
        Some((WorkerId { node: self.node, index }, self.watchdog()?.freeing_progress()?))
    }

    /// Whether a stop that has run out of `timeout` should still wait for it.
    fn is_at_work(&self, timeout: Duration, grace: Duration) -> bool {
        let Some(watchdog) = self.watchdog() else { return false };
        let awaits_successor = self.last_successor == LastSuccessor::Allowed
            && watchdog.has_freeing_advanced_within(grace * GRACES_FOR_FREEING);
        watchdog.silent_for() < timeout / 2 || watchdog.has_only_copy() || awaits_successor
    }

    fn kill_if_hung(&mut self, hung_after: Duration) {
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

    fn stop(&mut self, signal: Signal) {
        (self.start_at, self.last_successor) = (None, LastSuccessor::None);
        self.signal(signal);
    }

    fn stop_last_successor(&mut self) {
        if self.last_successor == LastSuccessor::Starting
            && self.watchdog().is_some_and(Watchdog::has_started)
        {
            self.stop(Signal::TERM);
        }
    }

    fn is_failed_coordinator(&self) -> bool {
        self.process.role == Role::Coordinator && self.failures > 0
    }

    fn signal(&self, signal: Signal) {
        if let Some(running) = &self.running {
            // The pid is ours until it is reaped, so this cannot miss or hit another.
            let _ = kill_process(Pid::from_child(&running.child), signal);
        }
    }

    fn start(&mut self, cluster: &Cluster, access: &Publisher, log_forwarder: &LogForwarder) {
        self.process.incarnation = Incarnation(rand::random());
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

    fn reap(&mut self) {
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
mod tests {
    use std::io::Read;
    use std::os::unix::fs::FileExt;
    use std::process::Command;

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
    fn silent_worker(is_being_freed: bool) -> Post {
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
    fn a_stop_outlasts_its_timeout_for_a_worker_that_is_being_freed_until_a_second_signal() {
        let is_waited_for = |is_being_freed, signal: Option<i32>| {
            let (dir, (sender, signals)) = (tempfile::tempdir().unwrap(), sync_channel(0));
            let config = "dir = 'data'\nshards = 1\n[[node]]\nid = 0\naddress = '127.0.0.1'";
            let mut config: crate::Config = toml::from_str(config).unwrap();
            config.tuning.lease_ms = 10_000;
            let mut post = silent_worker(is_being_freed);
            let input = post.running.as_mut().unwrap().child.stdin.take();
            let cluster = Arc::new(Cluster::new(config).unwrap());
            let mut supervisor = Supervisor {
                addresses: Addresses::follow(cluster.clone(), &[NodeId(0)], drop).unwrap(),
                access: Publisher::default(),
                cluster,
                me: post.process.clone(),
                posts: vec![post],
                list: ProcessList::claim(dir.path(), "test").unwrap(),
                log_forwarder: LogForwarder::to_stderr(),
                signals,
                is_told_to_stop: true,
                being_freed: BTreeMap::new(),
            };
            // A signal is taken only while the supervisor waits, so the worker outlives its timeout.
            thread::spawn(move || {
                while sender.send(signal.unwrap_or(SIGCHLD)).is_ok() && signal.is_some() {}
                drop(input);
            });
            supervisor.end(|_| true, Signal::TERM, Duration::ZERO)
        };
        assert!(!is_waited_for(false, None));
        assert!(is_waited_for(true, None));
        assert!(!is_waited_for(true, Some(SIGTERM)));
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
