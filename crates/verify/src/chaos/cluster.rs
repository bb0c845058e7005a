//! The cluster under test: `tidemark up`, its etcd and its disks, seen as an operator sees them.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rustix::process::{Pid, Signal};
use serde::Deserialize;
use tidemark_runtime::Security;

use super::host::{self, Daemon, Disk, Firewall};
use super::load::Target;
use super::load::resp::{CLUSTER_DURABLE, CLUSTER_FAST};
use super::{Shape, skip};

pub const ETCD_MEMBERS: usize = 3;
/// Where the load's packets come from.
pub const CLIENTS: Ipv4Addr = Ipv4Addr::LOCALHOST;
/// How long the cluster has to heal itself once a fault has ended.
pub const HEAL_TIMEOUT: Duration = Duration::from_secs(60);
/// The contract's default for `--op-timeout-ms`.
const OP_TIMEOUT: Duration = Duration::from_secs(3);
/// How far they are above the session port.
const FIRST_WORKERS_CLUSTER_PORTS: [u16; 2] = [340, 670];

pub fn node_ip(node: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 0, 10 + node as u8)
}

pub fn etcd_ip(member: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 0, 2 + member as u8)
}

/// The part of `tidemark status --json` that the runner needs.
#[derive(Debug, Deserialize)]
pub struct Status {
    pub healthy: bool,
    pub worldline: u32,
    pub leader: Option<usize>,
    #[serde(default)]
    pub problems: Vec<String>,
    pub shards: Vec<ShardStatus>,
    pub zones: BTreeMap<String, Vec<usize>>,
    pub slow: Vec<usize>,
    pub unspread_shards: Vec<usize>,
}

impl Status {
    pub fn is_served_without(&self, nodes: &[usize]) -> bool {
        !self.shards.is_empty()
            && self.shards.iter().all(|it| it.serving && !nodes.contains(&it.node))
    }
}

#[derive(Debug, Deserialize)]
pub struct ShardStatus {
    pub id: usize,
    pub node: usize,
    pub committed: u64,
    pub serving: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pub node: usize,
    /// `worker-3`, `gateway` or `coordinator`.
    pub role: String,
    pub pid: i32,
}

impl Process {
    pub fn pid(&self) -> Pid {
        Pid::from_raw(self.pid).expect("it came from a pid")
    }
}

/// The fields drop in order: processes first, and then their disks.
pub struct Cluster {
    up: Option<Daemon>,
    etcd: [Option<Daemon>; ETCD_MEMBERS],
    /// One for each node, and last the one for the coordinator's store. None without root.
    pub disks: Vec<Disk>,
    pub firewall: Option<Firewall>,
    pub shape: Shape,
    dir: PathBuf,
    /// The highest that `status` has shown for each shard.
    committed: Vec<u64>,
    /// What the runner saw that must not happen, though no client might.
    pub objections: Vec<String>,
}

impl Cluster {
    pub fn start(dir: &Path, shape: Shape) -> Result<Cluster> {
        let mut cluster = Cluster {
            up: None,
            etcd: Default::default(),
            disks: Vec::new(),
            firewall: None,
            committed: vec![0; shape.shards],
            shape,
            dir: dir.into(),
            objections: Vec::new(),
        };
        let store =
            if cluster.shape.etcd { dir.join("etcd") } else { dir.join("cluster/coordinator") };
        let nodes = (0..cluster.shape.nodes).map(|node| cluster.node_dir(node));
        let mount_points: Vec<_> = nodes.chain([store]).collect();
        mount_points.iter().try_for_each(fs::create_dir_all)?;
        match host::enter_namespaces() {
            Ok(()) => {
                host::furnish_namespaces()?;
                cluster.firewall = skipping("firewall cuts", Firewall::new())?;
                let disk = |(n, at)| Disk::new(dir.join(format!("disk-{n}.img")), at);
                let disks = mount_points.into_iter().enumerate().map(disk).collect();
                cluster.disks = skipping("disk stalls and power loss", disks)?.unwrap_or_default();
            }
            Err(why) => skip(format!("firewall cuts, disk stalls and power loss: {why:#}"))?,
        }
        cluster.start_everything()?;
        cluster.wait_until_healthy(Duration::ZERO)?;
        Ok(cluster)
    }

    pub fn target(&self) -> Result<Target> {
        let gateway = |node| SocketAddr::from((node_ip(node), self.shape.port));
        let seeds = tidemark_client::seeds_in(&self.dir.join("cluster"))?;
        Ok(Target {
            gateways: (0..self.shape.nodes).map(gateway).collect(),
            seeds,
            security: Security::default(),
            has_plain_ports: true,
            op_timeout: OP_TIMEOUT,
        })
    }

    /// Where a process with this role serves cluster clients.
    pub fn cluster_ports(&self, node: usize, role: &str) -> Vec<SocketAddr> {
        let offsets = match role.strip_prefix("worker-").and_then(|it| it.parse::<u16>().ok()) {
            Some(index) => FIRST_WORKERS_CLUSTER_PORTS.map(|first| first + index),
            None if role == "gateway" => [CLUSTER_FAST, CLUSTER_DURABLE],
            None => return Vec::new(),
        };
        offsets.map(|offset| (node_ip(node), self.shape.port + offset).into()).into()
    }

    pub fn firewall(&self) -> Result<&Firewall> {
        self.firewall.as_ref().context("there is no firewall")
    }

    pub fn node_dir(&self, node: usize) -> PathBuf {
        self.dir.join(format!("cluster/node-{node}"))
    }

    /// A path in the run's directory.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    /// Where an old copy of a node's files is kept.
    pub fn backup_dir(&self, node: usize) -> PathBuf {
        self.dir.join(format!("backup-{node}"))
    }

    /// The embedded store is on node 0, and loses power with it.
    pub fn disks_of(&self, node: usize) -> impl Iterator<Item = &Disk> {
        let store = self.disks.last().filter(|_| node == 0 && !self.shape.etcd);
        self.disks.get(node).into_iter().chain(store)
    }

    pub fn tidemark(&self, subcommand: &str) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(subcommand).arg("--dir").arg(self.dir.join("cluster"));
        Ok(command)
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.log"))
    }

    /// Starts `up` and each etcd member, if it is not running.
    pub fn start_everything(&mut self) -> Result<()> {
        for member in (0..ETCD_MEMBERS).filter(|_| self.shape.etcd) {
            if self.etcd[member].is_none() {
                self.etcd[member] = Some(self.start_etcd(member)?);
            }
        }
        if self.up.is_none() {
            let Shape { shards, nodes, workers, copies, checkpoint_ms, port, .. } = self.shape;
            let flags = format!(
                "--shards {shards} --nodes {nodes} --workers {workers} --copies {copies} --port {port}"
            );
            let mut up = self.tidemark("up")?;
            up.args(flags.split(' ')).args(checkpoint_ms.map(|ms| format!("--checkpoint-ms={ms}")));
            up.args(checkpoint_ms.map(|ms| format!("--min-checkpoint-ms={ms}")));
            up.args(self.shape.lease_ms.map(|ms| format!("--lease-ms={ms}")));
            up.args(self.shape.zones.map(|zones| format!("--zones={zones}")));
            up.args(self.shape.balance_above.map(|load| format!("--balance-above={load}")));
            up.args(self.shape.relay_above.map(|workers| format!("--relay-above={workers}")));
            up.arg(format!("--mirrors={}", self.shape.mirrors));
            // Its data is small, and any real cluster has enough for followers.
            up.arg("--follow-above=0");
            let on_crash = self.shape.on_crash.to_possible_value().expect("no mode is hidden");
            up.args(["--on-crash", on_crash.get_name()]);
            if self.shape.restores > 0 {
                up.arg("--archive").arg(self.dir.join(super::restores::ARCHIVE_DIR));
            }
            if self.shape.etcd {
                let urls: Vec<_> =
                    (0..ETCD_MEMBERS).map(|member| self.etcd_url(member, 0)).collect();
                up.args(["--etcd", &urls.join(",")]);
            }
            self.up = Some(Daemon::start(&mut up, &self.log_path("up"))?);
        }
        Ok(())
    }

    /// Port 0 is for clients, and port 1 for peers.
    fn etcd_url(&self, member: usize, port: u16) -> String {
        format!("http://{}:{}", etcd_ip(member), self.shape.port + port)
    }

    fn start_etcd(&self, member: usize) -> Result<Daemon> {
        let peers: Vec<_> =
            (0..ETCD_MEMBERS).map(|n| format!("m{n}={}", self.etcd_url(n, 1))).collect();
        let (client, peer) = (self.etcd_url(member, 0), self.etcd_url(member, 1));
        let flags = format!(
            "--name m{member} --initial-cluster {} --listen-peer-urls {peer} \
             --initial-advertise-peer-urls {peer} --listen-client-urls {client} \
             --advertise-client-urls {client} --data-dir",
            peers.join(",")
        );
        let mut etcd = Command::new("etcd");
        etcd.args(flags.split(' ')).arg(self.dir.join(format!("etcd/m{member}")));
        Daemon::start(&mut etcd, &self.log_path(&format!("etcd-{member}")))
    }

    pub fn supervisor(&self) -> Vec<Pid> {
        self.up.iter().map(Daemon::pid).collect()
    }

    pub fn etcd_member(&self, member: usize) -> Vec<Pid> {
        self.etcd[member].iter().map(Daemon::pid).collect()
    }

    pub fn kill_etcd_member(&mut self, member: usize) {
        self.etcd[member] = None;
    }

    /// The supervisor's children, in an order that does not depend on their pids.
    pub fn processes(&self) -> Vec<Process> {
        let parse = |(pid, name): (Pid, String)| {
            let (node, role) = name.strip_prefix("node-")?.split_once('/')?;
            Some(Process {
                node: node.parse().ok()?,
                role: role.into(),
                pid: pid.as_raw_nonzero().get(),
            })
        };
        let mut all: Vec<_> = self.up.iter().flat_map(Daemon::children).filter_map(parse).collect();
        all.sort();
        all
    }

    pub fn pids_on(&self, node: usize) -> Vec<Pid> {
        self.processes().iter().filter(|process| process.node == node).map(Process::pid).collect()
    }

    pub fn stop_supervisor(&mut self) -> Result<()> {
        host::halt(&self.supervisor(), Signal::TERM)?;
        self.up = None;
        Ok(())
    }

    /// Stops every process in one instant, calls `meanwhile`, and kills them.
    pub fn kill_everything(&mut self, meanwhile: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        host::halt(&self.supervisor(), Signal::STOP)?;
        let etcd = self.etcd.iter().flatten().map(Daemon::pid);
        let pids: Vec<_> = self.processes().iter().map(Process::pid).chain(etcd).collect();
        host::halt(&pids, Signal::STOP)?;
        meanwhile(self)?;
        host::halt(&pids, Signal::KILL)?;
        (self.up, self.etcd) = Default::default();
        Ok(())
    }

    pub fn status(&mut self) -> Result<Status> {
        let output = self.tidemark("status")?.arg("--json").output()?;
        let said = || String::from_utf8_lossy(&output.stderr).trim().to_owned();
        let status: Status = serde_json::from_slice(&output.stdout).with_context(said)?;
        for &ShardStatus { id, committed, .. } in &status.shards {
            let before = std::mem::replace(&mut self.committed[id], committed);
            if committed < before {
                self.objections
                    .push(format!("shard {id}'s committed went from {before} to {committed}"));
            }
        }
        Ok(status)
    }

    /// Waits until it has been healthy, in one world-line, for as long as `steady`.
    pub fn wait_until_healthy(&mut self, steady: Duration) -> Result<Status> {
        let mut since: Option<(Instant, u32)> = None;
        let result = host::persist(HEAL_TIMEOUT, || {
            if self.up.as_mut().is_some_and(Daemon::has_exited) {
                return Ok(None);
            }
            let (before, status) = (since.take(), self.status()?);
            ensure!(status.healthy, "{}", status.problems.join("; "));
            let before = before.filter(|&(_, worldline)| worldline == status.worldline);
            let (began, _) = since.insert(before.unwrap_or((Instant::now(), status.worldline)));
            ensure!(began.elapsed() >= steady, "it keeps rolling back");
            Ok(Some(status))
        });
        let status = result
            .with_context(|| format!("the cluster was not healthy within {HEAL_TIMEOUT:?}"))?;
        status
            .with_context(|| format!("`tidemark up` exited; see {}", self.log_path("up").display()))
    }

    /// Ends the cluster, and returns the runner's objections. The logs stay.
    pub fn stop(mut self) -> Vec<String> {
        if let Err(error) = self.kill_everything(|_| Ok(())) {
            self.objections.push(format!("{error:#}"));
        }
        for log in fs::read_dir(self.dir.join("cluster/logs")).into_iter().flatten().flatten() {
            let text = fs::read_to_string(log.path()).unwrap_or_default();
            let panic = text.lines().find(|line| line.contains("panicked at"));
            self.objections.extend(panic.map(|line| format!("{}: {line}", log.path().display())));
        }
        (0..self.shape.nodes).for_each(|node| drop(fs::remove_dir_all(self.backup_dir(node))));
        self.objections
    }
}

fn skipping<T>(faults: &str, means: Result<T>) -> Result<Option<T>> {
    means.map(Some).or_else(|why| skip(format!("{faults}: {why:#}")).map(|()| None))
}
