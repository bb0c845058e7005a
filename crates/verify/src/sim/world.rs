//! The processes, and the loop that gives each its turn in order of true time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::fmt;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Incarnation, NodeId, Time};
use tidemark_node::OnCrash;
use tidemark_proto::{Trust, WorkerId};

use super::env::{Env, MAX_GATEWAYS};
use super::network::{Arrival, Host, KEEPALIVE_INTERVAL, Me, Pid, Socket};
use super::process::Program;
use super::servers::{
    CoordinatorProcess, GatewayProcess, RelayProcess, SupervisorProcess, WorkerProcess,
};
use super::{late_starts, trace};

/// No turn of an event loop is free, so one that always wants another cannot stop time.
const TURN: Duration = Duration::from_micros(20);
/// By when a supervisor kills a worker that is paused.
const STUCK_AFTER: Duration = Duration::from_millis(700);
const REAP_EVERY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Worker(u16),
    Coordinator,
    Gateway,
    Relay,
    Client,
    /// Only with `--on-crash recover`.
    Supervisor,
}

pub struct Process {
    pub me: Me,
    pub role: Role,
    pub incarnation: Incarnation,
    program: Box<dyn Program>,
    inbox: Vec<(Socket, Arrival)>,
    alarm: Option<Time>,
    paused_until: Time,
    /// How much of that pause its monotonic clock will not have counted.
    suspended_for: Duration,
    /// When its supervisor finds it still paused.
    stuck_at: Option<Time>,
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} on {}", self.role, self.me.host)
    }
}

pub struct World {
    pub env: Env,
    /// By pid.
    processes: Vec<Option<Box<Process>>>,
    alarms: BinaryHeap<Reverse<(Time, Pid)>>,
    /// When each server that has exited is started again.
    restarts: BTreeMap<(Host, Role), Time>,
    keepalives_at: Time,
    pub turns: u64,
}

impl World {
    pub fn new(env: Env) -> World {
        World {
            env,
            processes: Vec::new(),
            alarms: BinaryHeap::new(),
            restarts: BTreeMap::new(),
            keepalives_at: Time(0),
            turns: 0,
        }
    }

    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        self.processes.iter().flatten().map(|process| &**process)
    }

    pub fn process(&self, pid: Pid) -> &Process {
        self.processes[pid.0].as_ref().expect("it is alive")
    }

    pub fn are_clients_done(&self) -> bool {
        let mut clients = self.processes().filter(|process| process.role == Role::Client);
        clients.all(|client| client.me.trust == Trust::Peer || client.program.is_done())
    }

    #[cfg(test)]
    pub fn is_done(&self, pid: Pid) -> bool {
        self.processes[pid.0].as_ref().is_none_or(|process| process.program.is_done())
    }

    /// Whether every server that should run does.
    pub fn is_all_started(&self) -> bool {
        self.restarts.is_empty()
    }

    pub fn spawn<P: Program + 'static>(
        &mut self,
        (host, role, trust): (Host, Role, Trust),
        make: impl FnOnce(&mut Env, Me, Incarnation) -> P,
    ) {
        let (env, pid) = (&mut self.env, Pid(self.processes.len()));
        let uptime_ns = env.dice.pick(&[0, 1 << 52]);
        let me = Me { pid, host, trust, clock_offset_ns: uptime_ns - env.now.0 as i64 };
        let incarnation = Incarnation(env.dice.bits());
        let program = Box::new(make(env, me, incarnation));
        let (inbox, alarm, paused_until) = (Vec::new(), None, Time(0));
        let process = Process {
            me,
            role,
            incarnation,
            program,
            inbox,
            alarm,
            paused_until,
            suspended_for: Duration::ZERO,
            stuck_at: None,
        };
        self.processes.push(Some(Box::new(process)));
        self.wake(pid, self.env.now);
    }

    /// Powers a node on. Its servers start a moment later, in any order.
    pub fn boot(&mut self, host: Host) {
        let env = &mut self.env;
        if env.lost == Some(host) {
            return;
        }
        env.network.powered_off.remove(&host);
        let workers = (0..env.machines[host].workers).map(Role::Worker);
        let coordinator = (host < env.shape.coordinators).then_some(Role::Coordinator);
        let relay = env.relays().contains(&host).then_some(Role::Relay);
        let gateway = (host < MAX_GATEWAYS).then_some(Role::Gateway);
        let supervisor = (env.shape.on_crash == OnCrash::Recover).then_some(Role::Supervisor);
        for role in workers.chain(coordinator).chain(gateway).chain(relay).chain(supervisor) {
            self.restarts.insert((host, role), env.now + env.dice.millis(1..40));
        }
    }

    pub fn power_off(&mut self, host: Host) {
        self.env.network.powered_off.insert(host);
        let on_host = self.processes().filter(|process| process.me.host == host);
        for pid in on_host.map(|process| process.me.pid).collect::<Vec<_>>() {
            self.kill_alone(pid, false, Duration::ZERO);
        }
        self.restarts.retain(|&(on, _), _| on != host);
        let machine = &mut self.env.machines[host];
        machine.power_losses += 1;
        machine.dead.clear();
        machine.tails.clear();
        machine.disk.power_loss(self.env.dice.bits());
    }

    /// `is_seen` is whether its supervisor can vouch that it is dead, and so still holds its tail.
    pub fn kill(&mut self, pid: Pid, is_seen: bool, restart_after: Duration) {
        for pid in self.with_threads(pid) {
            self.kill_alone(pid, is_seen, restart_after);
        }
    }

    /// A process, and the relay if that is really a thread of it.
    fn with_threads(&self, pid: Pid) -> Vec<Pid> {
        let Process { me, role, .. } = *self.process(pid);
        let is_its_relay = |it: &&Process| {
            role == Role::Worker(0) && (it.me.host, it.role) == (me.host, Role::Relay)
        };
        [pid].into_iter().chain(self.processes().filter(is_its_relay).map(|it| it.me.pid)).collect()
    }

    fn kill_alone(&mut self, pid: Pid, is_seen: bool, restart_after: Duration) {
        let mut process = self.processes[pid.0].take().expect("it is alive");
        let (env, Me { host, .. }) = (&mut self.env, process.me);
        process.program.die(env, process.me);
        env.network.end_process(pid, env.now, &mut env.dice);
        if let (Role::Worker(index), true) = (process.role, is_seen) {
            let worker = WorkerId { node: NodeId(host as u16), index };
            env.machines[host].dead.push((worker, process.incarnation));
        } else if let Role::Worker(index) = process.role {
            env.machines[host].tails.remove(&index);
        }
        self.restarts.insert((host, process.role), env.now + restart_after);
    }

    pub fn stop(&mut self, pid: Pid) {
        let process = self.processes[pid.0].as_mut().expect("it is alive");
        process.program.stop(&mut self.env, process.me);
        self.wake(pid, self.env.now);
    }

    /// Keeps the servers that have exited on a host from being started again, until it is booted.
    #[cfg(test)]
    pub fn cancel_restarts(&mut self, host: Host) {
        self.restarts.retain(|&(on, _), _| on != host);
    }

    pub fn pause(&mut self, pid: Pid, until: Time) {
        for pid in self.with_threads(pid) {
            let process = self.processes[pid.0].as_mut().expect("it is alive");
            process.paused_until = until.max(process.paused_until);
        }
        let (process, at) = (self.processes[pid.0].as_mut().unwrap(), self.env.now + STUCK_AFTER);
        let is_watched = matches!(process.role, Role::Worker(_));
        if is_watched && self.env.shape.on_crash == OnCrash::Recover && at < until {
            process.stuck_at.get_or_insert(at);
            self.wake(pid, self.env.now);
        }
    }

    /// A pause in which its monotonic clock stands still, as a virtual machine's does.
    pub fn suspend(&mut self, pid: Pid, until: Time) {
        for pid in self.with_threads(pid) {
            let process = self.processes[pid.0].as_mut().expect("it is alive");
            process.suspended_for += until - process.paused_until.max(self.env.now);
        }
        self.pause(pid, until);
    }

    /// Moves its monotonic clock ahead.
    pub fn jump_clock(&mut self, pid: Pid, span: Duration) {
        let process = self.processes[pid.0].as_mut().expect("it is alive");
        process.me.clock_offset_ns += span.as_nanos() as i64;
        let hosts_one =
            self.env.shape.has_cluster_clients && matches!(process.role, Role::Worker(_));
        if process.role == Role::Gateway || hosts_one {
            self.env.machines[process.me.host].gateway_jumped_at = Some(self.env.now);
        }
        self.wake(pid, self.env.now);
    }

    /// Kills a worker in the middle of a turn of its event loop, and soon starts another.
    pub fn kill_after_steps(&mut self, pid: Pid, steps: u64) {
        let process = self.processes[pid.0].as_mut().expect("it is alive");
        process.program.kill_after_steps(&mut self.env, steps);
        self.wake(pid, self.env.now);
    }

    fn is_supervised(&self, host: Host) -> bool {
        let mut awake = self.processes().filter(|it| it.paused_until <= self.env.now);
        awake.any(|it| (it.me.host, it.role) == (host, Role::Supervisor))
    }

    /// Holds up only its event loop, as a long command or a crowded processor would.
    pub fn hold(&mut self, pid: Pid, until: Time) {
        self.processes[pid.0].as_mut().expect("it is alive").program.hold(until);
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.env.now + span;
        // A worker may die at any moment, and its supervisor must notice soon.
        while self.env.shape.on_crash == OnCrash::Recover && self.env.now + REAP_EVERY < end {
            self.run_and_restart(self.env.now + REAP_EVERY);
        }
        self.run_and_restart(end);
    }

    fn run_and_restart(&mut self, end: Time) {
        while let Some((&(host, role), &at)) = self.restarts.iter().min_by_key(|(_, at)| **at)
            && at <= end
        {
            self.run_to(at);
            self.restarts.remove(&(host, role));
            self.start(host, role);
        }
        self.run_to(end);
    }

    pub(super) fn start(&mut self, host: Host, role: Role) {
        tracing::info!("{role:?} starts on {host}");
        match role {
            Role::Worker(index) => self.spawn((host, role, Trust::Peer), |env, me, incarnation| {
                let worker = WorkerId { node: NodeId(host as u16), index };
                WorkerProcess::new(env, me, worker, incarnation)
            }),
            Role::Coordinator => {
                self.spawn((host, role, Trust::Peer), |env, me, _| {
                    CoordinatorProcess::new(env, me)
                });
            }
            Role::Gateway => {
                self.spawn((host, role, Trust::Peer), |env, me, _| GatewayProcess::new(env, me));
            }
            Role::Relay => {
                self.spawn((host, role, Trust::Peer), |env, me, _| RelayProcess::new(env, me));
            }
            Role::Supervisor => {
                self.spawn((host, role, Trust::Peer), |env, me, _| SupervisorProcess::new(env, me));
            }
            Role::Client => unreachable!("clients are never killed"),
        }
    }

    fn run_to(&mut self, end: Time) {
        let never = Time(u64::MAX);
        loop {
            let alarm_at = self.alarms.peek().map_or(never, |Reverse((at, _))| *at);
            let packet_at = self.env.network.next_alarm().unwrap_or(never);
            let next = alarm_at.min(packet_at).min(self.keepalives_at);
            self.env.now = self.env.now.max(next.min(end));
            trace::set_time(self.env.now);
            if next > end {
                return;
            } else if next == packet_at {
                self.deliver();
            } else if next == alarm_at {
                let Reverse((at, pid)) = self.alarms.pop().expect("just seen");
                if self.processes[pid.0].as_ref().is_some_and(|it| it.alarm == Some(at)) {
                    self.give_turn(pid);
                }
            } else {
                self.env.network.send_keepalives(next, &mut self.env.dice);
                self.keepalives_at = next + KEEPALIVE_INTERVAL;
            }
        }
    }

    fn deliver(&mut self) {
        let Some((pid, socket, arrival)) = self.env.network.step(&mut self.env.dice) else {
            return;
        };
        let process = self.processes[pid.0].as_mut().expect("its sockets closed with it");
        late_starts::note_arrival(&mut self.env, (process.me.host, socket), &arrival);
        process.inbox.push((socket, arrival));
        // A process that is slow to wake finds several things waiting.
        if self.env.dice.chance(0.1) {
            let at = self.env.now + self.env.dice.micros(20..2000);
            self.wake(pid, at);
        } else {
            self.give_turn(pid);
        }
    }

    fn give_turn(&mut self, pid: Pid) {
        let process = self.processes[pid.0].as_mut().expect("it is alive");
        let (now, host) = (self.env.now, process.me.host);
        if process.stuck_at.take_if(|at| *at <= now).is_some() && self.is_supervised(host) {
            reached("supervisor: kills a paused worker");
            return self.kill(pid, true, Duration::from_millis(25));
        }
        let process = self.processes[pid.0].as_mut().expect("it is alive");
        process.alarm.take_if(|at| *at <= now);
        let next = if now < process.paused_until {
            process.stuck_at.or(Some(process.paused_until))
        } else {
            let _span = tracing::info_span!("", on = %process).entered();
            self.turns += 1;
            process.me.clock_offset_ns -=
                std::mem::take(&mut process.suspended_for).as_nanos() as i64;
            process.program.run(&mut self.env, process.me, process.inbox.drain(..))
        };
        if process.role != Role::Client && process.program.is_done() {
            tracing::info!("{process} has exited");
            let restart_after = self.env.dice.millis(1..500);
            self.kill(pid, true, restart_after);
        } else if let Some(at) = next {
            self.wake(pid, at.max(now + TURN));
        }
    }

    fn wake(&mut self, pid: Pid, at: Time) {
        let process = self.processes[pid.0].as_mut().expect("it is alive");
        if process.alarm.is_none_or(|alarm| at < alarm) {
            process.alarm = Some(at);
            self.alarms.push(Reverse((at, pid)));
        }
    }
}
