//! The faults, and the seeded order in which they come.
//!
//! Each kind comes once before any comes again. Many have a second crash during them or just
//! after, since recovery is where the bugs are. Those that must cost no rollback, and those that
//! ruin a disk, begin from a healthy cluster and are given time to show their whole effect.

mod disks;
mod machines;
mod mistakes;
mod network;
mod processes;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use tidemark_dpr::Time;
use tidemark_node::OnCrash;

use super::cluster::{Cluster, Process};
use super::host;
use super::load::Load;
use crate::history::Fault;

/// Longer than a lease, so that a cluster which is healthy for this long has no failure pending.
const STEADY: Duration = Duration::from_millis(1000);
const STALL_MS: Range<u64> = 3000..3001;
const LONG_STALL_MS: Range<u64> = 4000..7000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// kill -9 a worker, or with `--on-crash recover` several
    KillWorker,
    /// kill -9 every process of a node
    KillNode,
    /// kill -9 every process, and start again
    KillAll,
    /// SIGTERM `up`, and start it again
    StopAll,
    /// SIGSTOP a worker, which may wake to find its shards gone
    PauseWorker,
    /// SIGSTOP every process of a node
    PauseNode,
    /// Hold up a worker's event loop for seconds, but not its other threads. No rollback
    Hold,
    /// Kill or pause a gateway. No rollback
    Gateway,
    /// Kill or pause the leading coordinator. No rollback
    Leader,
    /// Kill or pause an etcd member. No rollback
    Etcd,
    /// Pause two etcd members, so that nothing can be decided
    Quorum,
    /// SIGTERM a worker. No rollback
    Restart,
    /// Drop packets to or from a node, one way or both
    Cut,
    /// Reset a node's connections. No rollback
    Reset,
    /// Stall a node's connections to the leader, and its relays', one at a time. No rollback
    StallLink,
    /// Drop some of a node's packets
    Flaky,
    /// Freeze a disk for 3 s. No rollback with two copies
    Stall,
    /// Freeze a disk until its shards are evicted
    LongStall,
    /// Leave a disk no room
    DiskFull,
    /// A node loses what it had not synced
    PowerLoss,
    /// Every node and etcd member does
    Blackout,
    /// A node's disk fails every call while its processes run on, and then it reboots
    DiskError,
    /// A node stays dead until the others own its shards
    LoseMachine,
    /// A zone loses power or is cut off, until the others serve every shard. One rollback at most
    LoseZone,
    /// A node keeps pausing until it is named and has lost its shards. Two rollbacks at most. Only with zones
    SickMachine,
    /// A node comes back with an empty disk
    Wipe,
    /// Every node does, each as soon as the cluster says that it is healthy
    WipeInTurn,
    /// A node comes back with an old disk
    Stale,
    /// A node comes back with files corrupted, cut short or missing
    Damage,
    /// Two nodes' disks change places under them for a while
    SwapDisks,
    /// Start a copy of the cluster's directory on other ports, and empty it. No rollback
    Clone,
    /// Drain a node. No rollback
    Drain,
    /// Drain a node, and crash while shards move
    CrashInDrain,
    /// Do nothing for longer than any fault can be blamed
    Calm,
}

impl FaultKind {
    pub fn is_possible(self, cluster: &Cluster) -> bool {
        use FaultKind::*;
        let shape = &cluster.shape;
        match self {
            Cut | Reset | StallLink | Flaky => cluster.firewall.is_some(),
            Stall | LongStall | DiskFull | PowerLoss | Blackout | DiskError => {
                !cluster.disks.is_empty()
            }
            LoseMachine | Wipe | WipeInTurn | Stale | Damage => shape.copies > 1,
            Drain | CrashInDrain => shape.nodes > shape.copies,
            LoseZone => shape.copies > 1 && shape.zones >= Some(3) && cluster.firewall.is_some(),
            SickMachine => shape.copies > 1 && shape.zones.is_some(),
            SwapDisks => shape.nodes > 1,
            Etcd | Quorum => shape.etcd,
            _ => true,
        }
    }
}

pub struct Injector<'a> {
    pub cluster: &'a mut Cluster,
    pub load: &'a Load,
    pub rng: SmallRng,
    pub is_interrupted: &'a AtomicBool,
    pub faults: Vec<Fault>,
    pub outages: Vec<(Time, Time)>,
    pub ports_hit: Vec<(SocketAddr, usize)>,
}

impl Injector<'_> {
    /// An error is the runner's own, or says that the cluster did not heal.
    pub fn run(&mut self, kinds: &[FaultKind], duration: Duration) -> Result<()> {
        let (deadline, mut deck) = (Instant::now() + duration, Vec::new());
        while Instant::now() < deadline && !self.is_interrupted.load(Ordering::Relaxed) {
            if deck.is_empty() {
                deck.extend(kinds);
                deck.shuffle(&mut self.rng);
            }
            self.sleep(300..1500);
            self.inject(deck.pop().context("none of these faults is possible here")?)?;
            if self.rng.random_bool(0.6) {
                self.cluster.wait_until_healthy(Duration::ZERO)?;
            }
        }
        self.cluster.wait_until_healthy(STEADY).map(drop)
    }

    fn inject(&mut self, kind: FaultKind) -> Result<()> {
        let node = self.any_node();
        let recovers = self.cluster.shape.on_crash == OnCrash::Recover;
        match kind {
            FaultKind::KillWorker if recovers => self.without_rollback(Self::kill_workers)?,
            FaultKind::PauseWorker if recovers => {
                self.without_rollback(|this| this.pause_any("worker", false))?;
            }
            FaultKind::KillWorker => self.kill("worker", true)?,
            FaultKind::KillNode => {
                self.on_nodes([node]).fault(format!("kill node {node}"), true, |this| {
                    this.outage(true, |this| host::halt(&this.cluster.pids_on(node), Signal::KILL))
                })?
            }
            FaultKind::KillAll => self.restart_everything("kill everything", false)?,
            FaultKind::StopAll => self.outage(true, Self::stop_everything)?,
            FaultKind::Quorum => self.pause_quorum()?,
            FaultKind::Blackout => self.restart_everything("power loss everywhere", true)?,
            FaultKind::PauseWorker => self.pause_any("worker", true)?,
            FaultKind::PauseNode => {
                let mut processes = self.cluster.processes();
                processes.retain(|process| process.node == node);
                self.pause(&format!("node {node}"), &processes, true)?;
            }
            FaultKind::Cut => self.cut(node)?,
            FaultKind::Stall if self.cluster.shape.copies > 1 => {
                return self.without_rollback(|this| this.stall(node, STALL_MS, false));
            }
            FaultKind::Stall => self.stall(node, STALL_MS, true)?,
            FaultKind::LongStall => self.stall(node, LONG_STALL_MS, true)?,
            FaultKind::DiskFull => self.fill_disk(node)?,
            FaultKind::Flaky => self.outage(true, |this| this.lose_packets(node))?,
            FaultKind::Reset => {
                return self
                    .without_rollback(|this| this.outage(true, |this| this.reset_links(node)));
            }
            FaultKind::StallLink => return self.without_rollback(|this| this.stall_links(node)),
            FaultKind::Hold => return self.without_rollback(Self::hold_event_loop),
            FaultKind::WipeInTurn => return self.wipe_in_turn(),
            FaultKind::SwapDisks => self.swap_disks(node)?,
            FaultKind::Clone => return self.without_rollback(Self::run_clone),
            FaultKind::PowerLoss => self.lose_power(node)?,
            FaultKind::DiskError => self.fail_disk(node)?,
            FaultKind::Gateway => return self.without_rollback(|this| this.disturb("gateway")),
            FaultKind::Leader => return self.without_rollback(|this| this.disturb("leader")),
            FaultKind::Etcd => return self.without_rollback(Self::disturb_etcd),
            FaultKind::Restart => return self.without_rollback(Self::terminate_worker),
            FaultKind::Drain => return self.without_rollback(|this| this.drain(node, false)),
            FaultKind::CrashInDrain => return self.drain(node, true),
            FaultKind::LoseMachine => return self.lose_machine(),
            FaultKind::LoseZone => return self.lose_zone(),
            FaultKind::SickMachine => return self.keep_pausing(),
            FaultKind::Wipe | FaultKind::Stale | FaultKind::Damage => {
                return self.ruin_disk(node, kind);
            }
            FaultKind::Calm => {
                self.sleep(7000..9000);
                return Ok(());
            }
        }
        self.maybe_crash(0.4, 0..800)
    }

    /// Records a fault that lasts as long as `body` runs.
    pub fn fault(
        &mut self,
        what: String,
        may_roll_back: bool,
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (began, index) = (self.load.now(), self.faults.len());
        println!("{:8.3} s  {what}", (began - Time(0)).as_secs_f64());
        self.faults.push(Fault { what, began, ended: began, may_roll_back });
        let result = body(self);
        self.faults[index].ended = self.load.now();
        result
    }

    /// Says that the next fault hits these processes, so it may end connections to their cluster ports.
    fn on_processes(&mut self, processes: &[Process]) -> &mut Self {
        for Process { node, role, .. } in processes {
            self.hit(*node, role);
        }
        self
    }

    /// The same for every process of these nodes, even one that is just being restarted.
    fn on_nodes(&mut self, nodes: impl IntoIterator<Item = usize>) -> &mut Self {
        for node in nodes {
            self.hit(node, "gateway");
            (0..self.cluster.shape.workers).for_each(|it| self.hit(node, &format!("worker-{it}")));
        }
        self
    }

    fn on_every_node(&mut self) -> &mut Self {
        self.on_nodes(0..self.cluster.shape.nodes)
    }

    fn hit(&mut self, node: usize, role: &str) {
        let ports = self.cluster.cluster_ports(node, role).into_iter();
        self.ports_hit.extend(ports.map(|port| (port, self.faults.len())));
    }

    /// Runs part of a fault, and records it if it `is_outage`: if it stops a gateway, or comes
    /// between one and the clients. Nothing else may cost a stock client its connection.
    fn outage(
        &mut self,
        is_outage: bool,
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let began = self.load.now();
        let result = body(self);
        self.outages.extend(is_outage.then(|| (began, self.load.now())));
        result
    }

    fn without_rollback(&mut self, body: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let before = self.cluster.wait_until_healthy(STEADY)?.worldline;
        let index = self.faults.len();
        body(self)?;
        if self.cluster.wait_until_healthy(STEADY)?.worldline != before {
            let Fault { what, began, .. } = &self.faults[index];
            let objection = format!("`{what}` at {:?} caused a rollback", *began - Time(0));
            self.cluster.objections.push(objection);
        }
        Ok(())
    }

    /// A second failure, after a while.
    fn maybe_crash(&mut self, chance: f64, after_ms: Range<u64>) -> Result<()> {
        if !self.rng.random_bool(chance) {
            return Ok(());
        }
        self.sleep(after_ms);
        let node = self.any_node();
        match self.rng.random_range(0..4) {
            0 => self.kill("coordinator", true),
            1 if !self.cluster.disks.is_empty() => self.lose_power(node),
            _ => self.kill("worker", true),
        }
    }

    fn any_node(&mut self) -> usize {
        self.rng.random_range(0..self.cluster.shape.nodes)
    }

    fn sleep(&mut self, ms: Range<u64>) {
        std::thread::sleep(Duration::from_millis(self.rng.random_range(ms)));
    }
}
