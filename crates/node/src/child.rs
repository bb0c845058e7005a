//! How a supervisor starts a process, and what that process then does.
//!
//! A child is the supervisor's own binary. It reads all that it needs from a file in memory on its
//! standard input, so no secret is in its arguments, and starting it waits for no disk.

use std::error::Error;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::process::{CommandExt, parent_id};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::fs::{MemfdFlags, Mode, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Signal, set_parent_process_death_signal, umask};
use serde::{Deserialize, Serialize};
use tidemark_coordinator::{CoordinatorConfig, Site};
use tidemark_dpr::{Incarnation, NodeId};
use tidemark_membership::LARGE_CLUSTER_WORKERS;
use tidemark_proto::WorkerId;
use tidemark_runtime::WriteLimit;
use tidemark_worker::Tuning;

use super::{Cluster, Role, membership};
use crate::drivers::coordinator::{self, CoordinatorOptions};
use crate::drivers::gateway::{self, GatewayOptions};
use crate::drivers::worker::{self, WorkerOptions, node_memory};
use crate::forwarder::{self, Forwarder};
use crate::stores;

const MAX_DEFAULT_GATEWAY_THREADS: usize = 16;
/// In cores.
const LARGE_SHARE: usize = 16;

type Failure = Box<dyn Error + Send + Sync>;

#[derive(Serialize, Deserialize)]
pub(super) struct Orders {
    pub supervisor: u32,
    pub node: NodeId,
    pub role: Role,
    pub incarnation: Incarnation,
    pub dead: Vec<Incarnation>,
}

/// The files that a worker's process is left open: its tail, and its node's `NodeMemory`.
pub(super) type Inherited<F> = [Option<F>; 2];

pub(super) fn spawn(
    cluster: &Cluster,
    orders: &Orders,
    files: Inherited<&File>,
    stdout: Stdio,
    stderr: impl Into<Stdio>,
) -> io::Result<Child> {
    let mut stdin = File::from(memfd_create("tidemark-orders", MemfdFlags::CLOEXEC)?);
    let descriptors = files.map(|file| file.map(File::as_raw_fd));
    stdin.write_all(&serde_json::to_vec(&(cluster, orders, descriptors))?)?;
    stdin.rewind()?;
    // Only this thread starts processes, so no other child inherits them meanwhile.
    files.iter().flatten().try_for_each(|file| fcntl_setfd(file, FdFlags::empty()))?;
    // This names the running binary even after an upgrade has replaced its file.
    let child = Command::new("/proc/self/exe")
        .arg0(std::env::args_os().next().unwrap_or("tidemark".into()))
        .args(["serve", &format!("node-{}/{}", orders.node, orders.role)])
        .stdin(stdin)
        .stdout(stdout)
        .stderr(stderr)
        // Ctrl-C must reach only the supervisor, which stops the others in order.
        .process_group(0)
        .spawn();
    for file in files.iter().flatten() {
        fcntl_setfd(file, FdFlags::CLOEXEC).expect("the file is open");
    }
    child
}

/// Starts node 0's coordinator with no supervisor, to be measured. It dies with the calling thread.
pub fn spawn_coordinator(cluster: &Cluster) -> io::Result<Child> {
    let orders = Orders {
        supervisor: std::process::id(),
        node: NodeId(0),
        role: Role::Coordinator,
        incarnation: Incarnation(rand::random()),
        dead: Vec::new(),
    };
    spawn(cluster, &orders, [None; 2], Stdio::null(), Stdio::inherit())
}

/// The whole life of a process that a supervisor started. Call it on the main thread.
pub fn serve() -> Result<(), Failure> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    rustix::thread::set_name(c"tidemark")?;
    // Whatever it writes is the cluster's data, or says something about it.
    umask(Mode::RWXG | Mode::RWXO);
    let (cluster, orders, descriptors): (Cluster, Orders, Inherited<RawFd>) =
        serde_json::from_reader(io::stdin().lock())
            .map_err(|_| "only `tidemark up` and `tidemark node` may run this command")?;
    if parent_id() != orders.supervisor {
        return Err("its supervisor has died".into());
    }
    // SAFETY: the supervisor left these open for this process, and nothing else here owns them.
    let files = descriptors.map(|it| it.map(|fd| unsafe { File::from_raw_fd(fd) }));
    match orders.role {
        Role::Worker(index) => serve_shards(&cluster, orders, index, files),
        Role::Coordinator => coordinate(&cluster, orders.node),
        Role::Gateway => serve_redis(&cluster, orders.node),
        Role::Supervisor => unreachable!("a supervisor starts no other"),
    }
}

fn serve_shards(
    cluster: &Cluster,
    orders: Orders,
    index: u16,
    [tail, node_memory]: Inherited<File>,
) -> Result<(), Failure> {
    let (machine, knobs) = (cluster.machine(orders.node)?, &cluster.config.tuning);
    let mut tuning = Tuning {
        checkpoint: Duration::from_millis(knobs.checkpoint_ms),
        publishes_early: knobs.publish_early,
        ..Tuning::default()
    };
    if let Some(bytes) = knobs.max_memory {
        tuning = tuning.with_memory_limit(bytes.0 as usize, machine.workers);
    }
    if let Some(bytes) = knobs.max_uncommitted_bytes {
        tuning.max_uncommitted_bytes = bytes.0 as usize;
    }
    let worker = WorkerId { node: orders.node, index };
    if let Some(listen) = cluster.relay_listener(orders.node, orders.role) {
        membership::spawn_relay(cluster, orders.node, listen)?;
    }
    if let Some(listen) = cluster.forwarder_listener(orders.node, orders.role) {
        let forwarder = Forwarder::new(cluster.seeds(orders.node));
        let limit = WriteLimit::per_second(knobs.forwarder_writes_per_s);
        forwarder::spawn(forwarder, limit, listen, machine.source_ip(), &cluster.security())?;
    }
    Ok(worker::run(WorkerOptions {
        worker,
        node_workers: machine.workers,
        zone: cluster.config.zone_of(orders.node).cloned(),
        incarnation: orders.incarnation,
        dead: orders.dead,
        listen: machine.listen(orders.role),
        shares_memory: !knobs.no_shared_memory,
        advertise: machine.address(orders.role),
        source_ip: machine.source_ip(),
        routes: cluster.topology(orders.node).routes_from(worker),
        timing: cluster.config.timing(),
        dir: cluster.data_dir(orders.node),
        security: cluster.security(),
        tuning,
        tail,
        node_memory: node_memory.map(|file| node_memory::map(&file, index)).transpose()?,
    })?)
}

fn coordinate(cluster: &Cluster, node: NodeId) -> Result<(), Failure> {
    let (machine, config) = (cluster.machine(node)?, &cluster.config);
    let store = stores::open(cluster, machine)?;
    let workers_on = |id: usize| {
        let node = config.nodes.iter().find(|node| usize::from(node.id.0) == id);
        node.and_then(|node| node.workers).unwrap_or(config.workers)
    };
    let evict_stalled_after = Duration::from_millis(config.tuning.evict_stalled_ms);
    let config = CoordinatorConfig {
        node,
        rank: cluster.machines.range(..node).filter(|(_, other)| other.runs_coordinator).count(),
        colleagues: cluster
            .coordinators()
            .into_iter()
            .filter(|&at| at != machine.address(Role::Coordinator))
            .collect(),
        site: Site {
            nodes: cluster
                .machines
                .iter()
                .map(|(&id, it)| (id, it.address(Role::Worker(0))))
                .collect(),
            is_copy: machine.is_copy,
        },
        settings: config.settings(),
        founders: (0..config.founders()).map(workers_on).collect(),
        latecomers: (config.nodes.iter().map(|node| node.id))
            .filter(|id| usize::from(id.0) >= config.founders())
            .collect(),
        is_store_shared: !config.etcd.is_empty(),
        balance_above: Some(config.tuning.balance_above).filter(|&load| load > 0),
        slow_above: Some(Duration::from_millis(config.tuning.slow_above_ms))
            .filter(|it| !it.is_zero()),
        evict_stalled_after: Some(evict_stalled_after).filter(|after| !after.is_zero()),
        min_checkpoint: Duration::from_millis(config.tuning.min_checkpoint_ms),
        large_above: config.tuning.relay_above.min(LARGE_CLUSTER_WORKERS),
        entropy: rand::random(),
    };
    let (listen, security) = (machine.listen(Role::Coordinator), cluster.security());
    Ok(coordinator::run(
        CoordinatorOptions { config, listen, source_ip: machine.source_ip(), security },
        store,
    )?)
}

fn serve_redis(cluster: &Cluster, node: NodeId) -> Result<(), Failure> {
    let knobs = &cluster.config.tuning;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let share = cores / if cluster.is_local { cluster.machines.len() } else { 1 };
    // On a large machine that also runs the clients, a thread too many costs more than it serves.
    let usual = if cluster.is_local && share >= LARGE_SHARE { share * 7 / 16 } else { share / 2 };
    let machine = cluster.machine(node)?;
    let workers = (0..machine.workers).filter(|_| !knobs.no_shared_memory).map(Role::Worker);
    let options = GatewayOptions {
        listen: cluster.gateway_ips(node),
        ports: machine.gateway_ports,
        seeds: cluster.seeds(node),
        local_workers: workers.map(|role| (machine.address(role), machine.listen(role))).collect(),
        source_ip: machine.source_ip(),
        threads: knobs.gateway_threads.unwrap_or(usual.clamp(1, MAX_DEFAULT_GATEWAY_THREADS)),
        op_timeout: Duration::from_millis(knobs.op_timeout_ms),
        security: cluster.security(),
    };
    Ok(gateway::run(options, gateway::shared(cluster, node)?)?)
}
