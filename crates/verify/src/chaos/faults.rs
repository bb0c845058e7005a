//! The faults, and the seeded order in which they come.
//!
//! Each kind comes once before any comes again. Many have a second crash during them or just
//! after, since recovery is where the bugs are. Those that must cost no rollback, and those that
//! ruin a disk, begin from a healthy cluster and are given time to show their whole effect.

use std::fs;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;
use tidemark_dpr::Time;

use super::cluster::{CLIENTS, Cluster, ETCD_MEMBERS, HEAL_TIMEOUT, Process, etcd_ip, node_ip};
use super::host::{self, Daemon, Disk};
use super::load::Load;
use crate::history::Fault;

/// Longer than a lease, so that a cluster which is healthy for this long has no failure pending.
const STEADY: Duration = Duration::from_millis(1000);
const STALL_MS: Range<u64> = 3000..3001;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// kill -9 a worker
    KillWorker,
    /// kill -9 every process of a node
    KillNode,
    /// kill -9 every process, and start again
    KillAll,
    /// SIGSTOP a worker, which may wake to find its shards gone
    PauseWorker,
    /// SIGSTOP every process of a node
    PauseNode,
    /// Kill or pause a gateway. No rollback
    Gateway,
    /// Kill or pause the leading coordinator. No rollback
    Leader,
    /// Kill or pause an etcd member. No rollback
    Etcd,
    /// SIGTERM a worker. No rollback
    Restart,
    /// Drop packets to or from a node, one way or both
    Cut,
    /// Freeze a disk for 3 s
    Stall,
    /// A node loses what it had not synced
    PowerLoss,
    /// Every node and etcd member does
    Blackout,
    /// A node's disk fails every call while its processes run on, and then it reboots
    DiskError,
    /// A node stays dead until the others own its shards
    LoseMachine,
    /// A node comes back with an empty disk
    Wipe,
    /// A node comes back with an old disk
    Stale,
    /// A node comes back with files corrupted, cut short or missing
    Damage,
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
            Cut => cluster.firewall.is_some(),
            Stall | PowerLoss | Blackout | DiskError => !cluster.disks.is_empty(),
            LoseMachine | Wipe | Stale | Damage => shape.copies > 1,
            Drain | CrashInDrain => shape.nodes > shape.copies,
            Etcd => shape.etcd,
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
        match kind {
            FaultKind::KillWorker => self.kill("worker", true)?,
            FaultKind::KillNode => self.fault(format!("kill node {node}"), true, |this| {
                host::halt(&this.cluster.pids_on(node), Signal::KILL)
            })?,
            FaultKind::KillAll => self.restart_everything("kill everything", false)?,
            FaultKind::Blackout => self.restart_everything("power loss everywhere", true)?,
            FaultKind::PauseWorker => {
                let worker = self.any_process("worker")?;
                self.pause(&name(&worker), &[worker], true)?;
            }
            FaultKind::PauseNode => {
                let mut processes = self.cluster.processes();
                processes.retain(|process| process.node == node);
                self.pause(&format!("node {node}"), &processes, true)?;
            }
            FaultKind::Cut => self.cut(node)?,
            FaultKind::Stall if self.cluster.shape.copies > 1 => {
                return self.without_rollback(|this| this.stall(node, false));
            }
            FaultKind::Stall => self.stall(node, true)?,
            FaultKind::PowerLoss => self.lose_power(node)?,
            FaultKind::DiskError => self.fail_disk(node)?,
            FaultKind::Gateway => return self.without_rollback(|this| this.disturb("gateway")),
            FaultKind::Leader => return self.without_rollback(|this| this.disturb("leader")),
            FaultKind::Etcd => return self.without_rollback(Self::disturb_etcd),
            FaultKind::Restart => return self.without_rollback(Self::terminate_worker),
            FaultKind::Drain => return self.without_rollback(|this| this.drain(node, false)),
            FaultKind::CrashInDrain => return self.drain(node, true),
            FaultKind::LoseMachine => return self.lose_machine(),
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

    fn kill(&mut self, role: &str, may_roll_back: bool) -> Result<()> {
        let process = self.any_process(role)?;
        self.fault(format!("kill {}", name(&process)), may_roll_back, |_| {
            host::signal(&[process.pid()], Signal::KILL);
            Ok(())
        })
    }

    fn pause(&mut self, whom: &str, processes: &[Process], may_roll_back: bool) -> Result<()> {
        let pids: Vec<_> = processes.iter().map(Process::pid).collect();
        self.fault(format!("pause {whom}"), may_roll_back, |this| {
            host::signal(&pids, Signal::STOP);
            this.sleep(200..1500);
            if may_roll_back && this.rng.random_bool(0.3) {
                this.kill("worker", true)?;
            }
            this.sleep(0..2000);
            // One that was killed meanwhile has given up its pid.
            let mut paused = this.cluster.processes();
            paused.retain(|process| processes.contains(process));
            host::signal(&paused.iter().map(Process::pid).collect::<Vec<_>>(), Signal::CONT);
            Ok(())
        })
    }

    fn disturb(&mut self, role: &str) -> Result<()> {
        if self.rng.random_bool(0.5) {
            return self.kill(role, false);
        }
        let process = self.any_process(role)?;
        self.pause(&name(&process), &[process], false)
    }

    fn disturb_etcd(&mut self) -> Result<()> {
        let (member, is_kill) = (self.rng.random_range(0..ETCD_MEMBERS), self.rng.random_bool(0.5));
        let what = format!("{} etcd member {member}", if is_kill { "kill" } else { "pause" });
        self.fault(what, false, |this| {
            host::signal(&this.cluster.etcd_member(member), Signal::STOP);
            if is_kill {
                this.cluster.kill_etcd_member(member);
            }
            this.sleep(1000..4000);
            host::signal(&this.cluster.etcd_member(member), Signal::CONT);
            this.cluster.start_everything()
        })
    }

    fn terminate_worker(&mut self) -> Result<()> {
        let worker = self.any_process("worker")?;
        self.fault(format!("stop {}", name(&worker)), false, |_| {
            host::halt(&[worker.pid()], Signal::TERM)
        })
    }

    fn restart_everything(&mut self, what: &str, loses_power: bool) -> Result<()> {
        self.fault(what.into(), true, |this| {
            let each_disk = |cluster: &Cluster, action: fn(&Disk) -> Result<()>| {
                cluster.disks.iter().filter(|_| loses_power).try_for_each(action)
            };
            this.cluster.kill_everything(|cluster| each_disk(cluster, Disk::fail))?;
            each_disk(this.cluster, Disk::remount)?;
            this.sleep(0..1000);
            this.cluster.start_everything()?;
            // Until it has a supervisor with children, there is nothing for a fault to hit.
            this.any_process("gateway").map(drop)
        })
    }

    fn cut(&mut self, node: usize) -> Result<()> {
        let (nodes, has_etcd) = (self.cluster.shape.nodes, self.cluster.shape.etcd);
        let other = (node + self.rng.random_range(1..nodes.max(2))) % nodes;
        let (whom, others) = match self.rng.random_range(0..6) {
            _ if nodes == 1 => ("clients".into(), vec![CLIENTS]),
            0 => ("clients".into(), vec![CLIENTS]),
            1 => (format!("node {other}"), vec![node_ip(other)]),
            2 => ("everyone".into(), self.everyone_but(node)),
            3 if has_etcd => ("etcd".into(), (0..ETCD_MEMBERS).map(etcd_ip).collect()),
            // Clients still reach it, so it may go on answering for shards that it has lost.
            _ => ("the cluster".into(), self.everyone_but(node)[1..].to_vec()),
        };
        let ways = [("to", true, false), ("from", false, true), ("to and from", true, true)];
        let (way, is_outward, is_inward) = ways[self.rng.random_range(0..4).min(2)];
        self.fault(format!("cut node {node} {way} {whom}"), true, |this| {
            let firewall = this.cluster.firewall.as_ref().context("there is no firewall")?;
            if is_outward {
                firewall.cut("partition", &[node_ip(node)], &others)?;
            }
            if is_inward {
                firewall.cut("partition", &others, &[node_ip(node)])?;
            }
            this.sleep(300..1500);
            this.maybe_crash(0.3, 0..500)?;
            this.sleep(0..2000);
            this.cluster.firewall.iter().try_for_each(|firewall| firewall.heal("partition"))
        })
    }

    /// The clients come first.
    fn everyone_but(&self, node: usize) -> Vec<Ipv4Addr> {
        let nodes = (0..self.cluster.shape.nodes).filter(|&other| other != node).map(node_ip);
        [CLIENTS].into_iter().chain(nodes).chain((0..ETCD_MEMBERS).map(etcd_ip)).collect()
    }

    fn stall(&mut self, node: usize, may_roll_back: bool) -> Result<()> {
        let (disk, whose) = match self.rng.random_bool(0.25) {
            true => (self.cluster.shape.nodes, "the coordinator's store".into()),
            false => (node, format!("the disk of node {node}")),
        };
        self.fault(format!("stall {whose}"), may_roll_back, |this| {
            let _frozen = this.cluster.disks[disk].freeze()?;
            this.sleep(STALL_MS);
            // Dying at the end of a stall is what puts the most at risk.
            if may_roll_back && this.rng.random_bool(0.5) {
                this.kill("worker", true)?;
            }
            Ok(())
        })
    }

    fn lose_power(&mut self, node: usize) -> Result<()> {
        self.fault(format!("power loss on node {node}"), true, |this| {
            this.reboot(node, |this| {
                this.sleep(0..1500);
                Ok(())
            })
        })
    }

    fn fail_disk(&mut self, node: usize) -> Result<()> {
        self.fault(format!("disk errors on node {node}"), true, |this| {
            this.cluster.disks[node].fail()?;
            this.sleep(200..2000);
            this.reboot(node, |_| Ok(()))
        })
    }

    /// Cuts a node's power, and keeps it dark during `meanwhile`. It says no goodbyes, and loses
    /// what it had not synced. Without root, its processes are only killed.
    fn reboot(
        &mut self,
        node: usize,
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (cluster, ip, others) = (&*self.cluster, [node_ip(node)], self.everyone_but(node));
        host::halt(&cluster.supervisor(), Signal::STOP)?;
        let pids = cluster.pids_on(node);
        host::halt(&pids, Signal::STOP)?;
        cluster.disks_of(node).try_for_each(Disk::fail)?;
        if let Some(firewall) = &cluster.firewall {
            firewall.cut("dark", &ip, &others)?;
            firewall.cut("dark", &others, &ip)?;
        }
        host::halt(&pids, Signal::KILL)?;
        cluster.disks_of(node).try_for_each(Disk::remount)?;
        let result = meanwhile(self);
        self.cluster.firewall.iter().try_for_each(|firewall| firewall.heal("dark"))?;
        host::signal(&self.cluster.supervisor(), Signal::CONT);
        result
    }

    fn lose_machine(&mut self) -> Result<()> {
        // Without etcd, node 0 has the only coordinator.
        let node =
            self.rng.random_range(usize::from(!self.cluster.shape.etcd)..self.cluster.shape.nodes);
        let is_replaced = self.rng.random_bool(0.5);
        self.cluster.wait_until_healthy(STEADY)?;
        let what = format!("lose node {node}{}", if is_replaced { ", and replace it" } else { "" });
        self.fault(what, true, |this| {
            this.reboot(node, |this| {
                host::persist(HEAL_TIMEOUT, || {
                    let shards = this.cluster.status()?.shards;
                    let have_moved =
                        !shards.is_empty() && shards.iter().all(|shard| shard.node != node);
                    ensure!(have_moved, "the shards of dead node {node} did not move");
                    Ok(())
                })?;
                this.sleep(1000..3000);
                if is_replaced { empty(&this.cluster.node_dir(node)) } else { Ok(()) }
            })
        })?;
        self.cluster.wait_until_healthy(STEADY).map(drop)
    }

    fn ruin_disk(&mut self, node: usize, kind: FaultKind) -> Result<()> {
        let (dir, backup) = (self.cluster.node_dir(node), self.cluster.backup_dir(node));
        let copy =
            |from: &Path, to: &Path| host::run(Command::new("cp").arg("-aT").args([from, to]));
        if kind == FaultKind::Stale && (self.rng.random_bool(0.5) || !backup.exists()) {
            fs::create_dir_all(&backup)?;
            empty(&backup)?;
            // Files may be deleted under it, as under any backup of a live disk.
            let _ = copy(&dir, &backup);
        }
        self.cluster.wait_until_healthy(STEADY)?;
        let what = format!("{kind:?} disk on node {node}").to_lowercase();
        self.fault(what, true, |this| {
            this.reboot(node, |this| {
                match kind {
                    FaultKind::Damage => damage(&dir, &mut this.rng)?,
                    FaultKind::Stale => empty(&dir).and_then(|()| copy(&backup, &dir))?,
                    _ => empty(&dir)?,
                }
                Ok(rustix::fs::syncfs(fs::File::open(&dir)?)?)
            })
        })?;
        self.maybe_crash(0.5, 50..1000)?;
        self.cluster.wait_until_healthy(STEADY).map(drop)
    }

    fn drain(&mut self, node: usize, with_crash: bool) -> Result<()> {
        self.cluster.wait_until_healthy(Duration::ZERO)?;
        self.fault(format!("drain node {node}"), false, |this| {
            let (mut command, log) =
                (this.cluster.tidemark("drain")?, this.cluster.log_path("drain"));
            let _drain = Daemon::start(command.arg(node.to_string()), &log)?;
            this.maybe_crash(f64::from(with_crash), 30..400)?;
            host::persist(HEAL_TIMEOUT, || {
                // The crash may have come before the order was recorded.
                let mut drain = Daemon::start(&mut command, &log)?;
                host::persist(HEAL_TIMEOUT, || {
                    drain.has_exited().then_some(()).context("the drain is stuck")
                })?;
                let status = this.cluster.status()?;
                let is_empty = status.shards.iter().all(|shard| shard.node != node);
                ensure!(status.healthy && is_empty, "node {node} was not drained");
                Ok(())
            })?;
            host::persist(HEAL_TIMEOUT, || {
                host::run(this.cluster.tidemark("drain")?.args([&node.to_string(), "--undo"]))
            })?;
            this.maybe_crash(f64::from(with_crash), 30..400)
        })
    }

    fn any_node(&mut self) -> usize {
        self.rng.random_range(0..self.cluster.shape.nodes)
    }

    /// `role` may also be `leader`.
    fn any_process(&mut self, role: &str) -> Result<Process> {
        let leader = if role == "leader" { self.cluster.status()?.leader } else { None };
        let fits = |process: &Process| match leader {
            Some(node) => process.role == "coordinator" && process.node == node,
            None => process.role.starts_with(role),
        };
        let candidates = host::persist(HEAL_TIMEOUT, || {
            let candidates: Vec<_> = self.cluster.processes().into_iter().filter(fits).collect();
            ensure!(!candidates.is_empty(), "no {role} is running");
            Ok(candidates)
        })?;
        Ok(candidates.choose(&mut self.rng).expect("there is one").clone())
    }

    fn sleep(&mut self, ms: Range<u64>) {
        std::thread::sleep(Duration::from_millis(self.rng.random_range(ms)));
    }
}

fn name(process: &Process) -> String {
    format!("{} of node {}", process.role, process.node)
}

fn files_under(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(files_under(&path)?) } else { files.push(path) }
    }
    files.sort();
    Ok(files)
}

/// The directory itself stays, since it may be a mount point.
fn empty(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    Ok(())
}

/// Harms about half the files.
fn damage(dir: &Path, rng: &mut SmallRng) -> Result<()> {
    for path in files_under(dir)? {
        let file = fs::File::options().read(true).write(true).open(&path)?;
        let (at, mut byte) = (rng.random_range(0..file.metadata()?.len().max(1)), [0]);
        match rng.random_range(0..8) {
            0 => fs::remove_file(path)?,
            1 => file.set_len(at)?,
            2 => file.write_all_at(&[0; 512], at)?,
            3 if file.read_at(&mut byte, at)? == 1 => file.write_all_at(&[byte[0] ^ 0x10], at)?,
            _ => {}
        }
    }
    Ok(())
}
