//! Starts processes, starts them again when they die or hang, and stops them in order.
//!
//! A signal wakes it, so it hears of a death as soon as the kernel does. It tells each
//! new worker which earlier ones it saw exit, and the coordinator need not wait out their leases.
//! With `--on-crash recover` it holds each worker's tail from one process to the next, tells the
//! coordinators that its machine lives, and is quick to kill a worker that is stuck.
//! Its thread touches no disk and writes to no pipe.

mod post;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tidemark_dpr::NodeId;
use tidemark_gateway::STOP_TIMEOUT;
use tidemark_membership::{BeingFreed, Heartbeats};
use tidemark_proto::WorkerId;
use tidemark_runtime::cores::{Loops, Pinner};

use self::post::{LastSuccessor, Post};
use super::addresses::Addresses;
use super::{
    Cluster, LogForwarder, NodeError, OnCrash, Process, ProcessList, Role, State, announce, monitor,
};
use crate::access::Access;
use crate::drivers::archive::FINISH_WITHIN;
use crate::membership::spawn_heartbeats;
use crate::restart_orders::{Relauncher, RestartOrders};
use crate::watchdog::Watchdog;

const MAX_QUEUED_SIGNALS: usize = 16;
/// A worker whose event loop stands still for this many graces is killed. The coordinator has given
/// up on it by then, so this costs no rollback of its own. One that has the only copy of a shard is only resumed.
const GRACES_FOR_A_HUNG_WORKER: u32 = 17;

/// Gateways go first, since the replies that they owe need workers; coordinators next, since the
/// workers' last versions need one to commit; and archivers last, to upload those. Each kind has this long before it is killed, and a second
/// signal counts only after that. A gateway is spared for its own timeout. A worker or a coordinator
/// may be waiting for disks that are at work, so it is spared while its event loop turns. A dead
/// worker that is owed a last successor is waited for while freeing it makes progress.
const STOP_ORDER: [(&str, Duration); 4] = [
    ("gateway", Duration::from_secs(2)),
    ("worker", Duration::from_secs(6)),
    ("coordinator", Duration::from_secs(4)),
    ("archiver", FINISH_WITHIN.saturating_add(Duration::from_secs(1))),
];
/// A process that is inside a frozen filesystem outlives even SIGKILL.
const KILL_TIMEOUT: Duration = Duration::from_secs(2);

struct Supervisor {
    cluster: Arc<Cluster>,
    addresses: Addresses,
    access: Access,
    me: Process,
    posts: Vec<Post>,
    list: ProcessList,
    log_forwarder: LogForwarder,
    signals: Receiver<i32>,
    is_told_to_stop: bool,
    /// Set from an order to restart until a signal. That one only cancels the start, since it takes two to kill.
    is_restarting: bool,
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
    let wake = move || _ = waker.try_send(SIGCHLD);
    let orders = Arc::new(RestartOrders::new(wake.clone()));
    let access = Access::start(&cluster, nodes[0], wake)?;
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
    monitor::start(&cluster, nodes, &list, &orders, &access)?;
    access.catch_up();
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
        is_restarting: false,
        being_freed,
    };
    let outcome = supervisor.run(&is_ready, &orders, &relauncher);
    supervisor.stop(|_| true, outcome.is_ok());
    let list = supervisor.list.clone();
    let is_unarchived = supervisor
        .posts
        .iter()
        .any(|it| it.process.role == Role::Archiver && it.has_failed_to_stop);
    // This writes out the children's last lines.
    drop(supervisor);
    match outcome? {
        Ending::Restart => relauncher.relaunch(&list),
        Ending::Stop if is_unarchived => Err(NodeError::Unarchived),
        Ending::Stop => Ok(()),
    }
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
                self.is_restarting = true;
                if !self.cluster.is_local {
                    return Ok(Ending::Restart);
                }
                self.restart_processes(node);
                (self.is_restarting, self.is_told_to_stop) = (false, relauncher.has_had_signal());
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
                post.start(&self.addresses.cluster(), &self.access.publisher, &self.log_forwarder);
            }
        }
        for (&node, workers) in &self.being_freed {
            let posts = self.posts.iter().filter(|post| post.node == node);
            let found = posts.filter_map(Post::worker_being_freed).collect();
            *workers.lock().expect("nobody panics with it") = found;
        }
        self.me.access = Some(self.access.status());
        let children = self.posts.iter().map(|post| post.process.clone());
        self.list.publish([self.me.clone()].into_iter().chain(children).collect());
    }

    fn sleep(&mut self, until: Instant) {
        let checks = self.posts.iter().filter_map(Post::watchdog).map(Watchdog::next_deadline);
        let until = self.posts.iter().filter_map(Post::due).chain(checks).fold(until, Instant::min);
        let signal = self.signals.recv_timeout(until.saturating_duration_since(Instant::now()));
        // A terminal that closes may send SIGHUP twice, so it never counts as the signal to kill.
        let is_running = self.posts.iter().all(|post| post.start_at.is_some());
        let is_stop =
            matches!(signal, Ok(SIGINT | SIGTERM)) || (is_running && signal == Ok(SIGHUP));
        if is_stop && std::mem::take(&mut self.is_restarting) {
            tracing::warn!("it will stop and not start again; a second signal may kill it");
        } else {
            self.is_told_to_stop |= is_stop;
        }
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
                        false if left().all(|post| post.process.role == Role::Coordinator) => {
                            "a coordinator is still committing or archiving the last writes"
                        }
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

#[cfg(test)]
mod tests {
    use super::post::tests::silent_worker;
    use super::*;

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
                access: Access::default(),
                cluster,
                me: post.process.clone(),
                posts: vec![post],
                list: ProcessList::claim(dir.path(), "test").unwrap(),
                log_forwarder: LogForwarder::to_stderr(),
                signals,
                is_told_to_stop: true,
                is_restarting: false,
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
}
