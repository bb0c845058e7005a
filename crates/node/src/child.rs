//! How a supervisor starts a process, and what that process then does.
//!
//! A child is the supervisor's own binary. It reads all that it needs from a file in memory on its
//! standard input, so no secret is in its arguments, and starting it waits for no disk.

use std::error::Error;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, parent_id};
use std::panic::{set_hook, take_hook};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

use rustix::fs::{MemfdFlags, Mode, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Signal, set_parent_process_death_signal, umask};
use serde::{Deserialize, Serialize};
use tidemark_client::Options;
use tidemark_coordinator::{CoordinatorConfig, CoordinatorStore, Site};
use tidemark_dpr::{Incarnation, NodeId};
use tidemark_gateway::{GatewayConfig, Home};
use tidemark_membership::{LARGE_CLUSTER_WORKERS, Relay};
use tidemark_proto::{NameDigest, WorkerId};
use tidemark_worker::{MarkFile, Tuning};

use super::{Cluster, Machine, Role};
use crate::access::{Credentials, Subscription, subscribe};
use crate::addresses::Addresses;
use crate::drivers::archive::archiver::{self, ArchiverOptions};
use crate::drivers::archive::indexing::IndexingOptions;
use crate::drivers::archive::unarchived;
use crate::drivers::coordinator::{self, CoordinatorOptions};
use crate::drivers::gateway::hosted::HostedOptions;
use crate::drivers::gateway::{self, GatewayOptions};
use crate::drivers::worker::{self, WorkerOptions};
use crate::membership::spawn_relay;
use crate::stores::embedded::{EmbeddedError, EmbeddedStore};
use crate::stores::etcd::{EtcdOptions, EtcdStore};

const MAX_DEFAULT_GATEWAY_THREADS: usize = 16;
/// In cores.
const LARGE_SHARE: usize = 16;

type Failure = Box<dyn Error + Send + Sync>;
type OpenEmbedded = fn(&Path) -> Result<EmbeddedStore, EmbeddedError>;

/// What a worker's processes hand on: their tail, and their suspects.
type WorkerMemory<F> = [Option<F>; 2];

#[derive(Serialize, Deserialize)]
pub(super) struct Orders {
    pub supervisor: u32,
    pub node: NodeId,
    pub role: Role,
    pub incarnation: Incarnation,
    pub dead: Vec<Incarnation>,
    pub was_turned_away: bool,
}

pub(super) fn spawn(
    cluster: &Cluster,
    orders: &Orders,
    memory: WorkerMemory<&File>,
    access: Option<Subscription>,
    stdout: Stdio,
    stderr: impl Into<Stdio>,
) -> io::Result<Child> {
    let mut stdin = File::from(memfd_create("tidemark-orders", MemfdFlags::CLOEXEC)?);
    let named = access.as_ref().map(|it| (&it.first, it.socket.as_raw_fd()));
    let fds = memory.map(|file| file.map(File::as_raw_fd));
    stdin.write_all(&serde_json::to_vec(&(cluster, orders, fds, named))?)?;
    stdin.rewind()?;
    // Only this thread starts processes, so no other child inherits these meanwhile.
    access.as_ref().map(|it| fcntl_setfd(&it.socket, FdFlags::empty())).transpose()?;
    memory.iter().flatten().try_for_each(|file| fcntl_setfd(file, FdFlags::empty()))?;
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
    memory
        .iter()
        .flatten()
        .for_each(|file| fcntl_setfd(file, FdFlags::CLOEXEC).expect("the file is open"));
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
        was_turned_away: false,
    };
    spawn(cluster, &orders, [None; 2], None, Stdio::null(), Stdio::inherit())
}

/// The whole life of a process that a supervisor started. Call it on the main thread.
pub fn serve() -> Result<(), Failure> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    rustix::thread::set_name(c"tidemark")?;
    // Whatever it writes is the cluster's data, or says something about it.
    umask(Mode::RWXG | Mode::RWXO);
    let (cluster, orders, memory, access): (
        Cluster,
        Orders,
        WorkerMemory<RawFd>,
        Option<(Credentials, RawFd)>,
    ) = serde_json::from_reader(io::stdin().lock())
        .map_err(|_| "only `tidemark up` and `tidemark node` may run this command")?;
    if parent_id() != orders.supervisor {
        return Err("its supervisor has died".into());
    }
    // SAFETY: the supervisor left these descriptors open for this process, and nothing else here owns them.
    let [tail, suspects] = memory.map(|fd| fd.map(|fd| unsafe { File::from_raw_fd(fd) }));
    suspects.iter().try_for_each(crate::suspects::inherit)?;
    if let Some((credentials, fd)) = access {
        // SAFETY: as for the tail.
        subscribe(&cluster, &credentials, unsafe { UnixStream::from_raw_fd(fd) })?;
    }
    crate::access::SHARED
        .process
        .note_start(std::process::id(), tidemark_runtime::Clock::new().now().time);
    match orders.role {
        Role::Worker(index) => serve_shards(&cluster, orders, index, tail),
        Role::Coordinator => coordinate(&cluster, orders.node),
        Role::Gateway => serve_redis(&cluster, orders.node),
        Role::Archiver => upload(cluster, orders.node),
        Role::Supervisor => unreachable!("a supervisor starts no other"),
    }
}

/// The default for `copies` counts only at the founding. If a founder has left the config since, so
/// that just two nodes are listed, only the node's record shows the number.
fn has_two_copies(cluster: &Cluster, node: NodeId) -> bool {
    let config = &cluster.config;
    if config.copies.is_some() || config.founders.is_some() || config.nodes.len() != 2 {
        return config.copies() > 1;
    }
    let kept = MarkFile::new(Arc::new(cluster.data_dir(node)), 0, Incarnation(0)).record();
    kept.and_then(|it| tidemark_coordinator::copies_on_record(&it)).is_some_and(|it| it > 1)
}

fn serve_shards(
    cluster: &Cluster,
    orders: Orders,
    index: u16,
    tail: Option<File>,
) -> Result<(), Failure> {
    let (machine, knobs) = (cluster.machine(orders.node)?, &cluster.config.tuning);
    let mut tuning = Tuning {
        mirrors: knobs.mirrors && has_two_copies(cluster, orders.node),
        checkpoint: Duration::from_millis(knobs.checkpoint_ms),
        max_memory_bytes: knobs.max_memory.map(|all| (all.0 / u64::from(machine.workers)) as usize),
        ..Tuning::default()
    };
    if let Some(bytes) = knobs.max_uncommitted_bytes {
        tuning.max_uncommitted_bytes = bytes.0 as usize;
    }
    let worker = WorkerId { node: orders.node, index };
    if let Some(listen) = cluster.relay_listener(orders.node, orders.role) {
        let relay = Relay::new(&cluster.coordinators(), cluster.config.settings().lease);
        spawn_relay(relay, listen, machine.ip, machine.source_ip(), &cluster.security())?;
    }
    let dir = cluster.data_dir(orders.node);
    if index == 0 {
        unarchived::watch(dir.clone())?;
    }
    let gateway = HostedOptions {
        home: Home::new(worker, machine.address(orders.role)),
        listen: machine.listen(orders.role),
        config: GatewayConfig {
            op_timeout: Duration::from_millis(knobs.op_timeout_ms),
            password: cluster.security().password,
            ports: machine.gateway_ports,
            first_client_id: gateway::first_client_id(),
        },
        client: Options {
            seeds: vec![machine.address(orders.role)],
            source_ip: machine.source_ip(),
            security: cluster.security(),
        },
    };
    Ok(worker::run(WorkerOptions {
        cluster_name: cluster.config.name.clone(),
        worker,
        node_workers: machine.workers,
        zone: machine.zone.clone(),
        supervisor: machine.lock.into(),
        incarnation: orders.incarnation,
        dead: orders.dead,
        was_turned_away: orders.was_turned_away,
        former_keys: cluster.sealing_key().wrap(&machine.former_sealing_keys),
        listen: machine.listen(orders.role),
        advertise: machine.address(orders.role),
        source_ip: machine.source_ip(),
        coordinators: cluster.coordinators(),
        relays: cluster.relays_for(worker),
        lease: cluster.config.settings().lease,
        dir,
        security: cluster.security(),
        tuning,
        tail,
        gateway,
    })?)
}

fn coordinate(cluster: &Cluster, node: NodeId) -> Result<(), Failure> {
    let (machine, config) = (cluster.machine(node)?, &cluster.config);
    // With two copies, damage to any one disk must not need an operator.
    let open = if has_two_copies(cluster, node) { open_or_set_aside } else { EmbeddedStore::open };
    let store = open_store(cluster, machine, open)?;
    let workers_on = |id: usize| {
        let node = config.nodes.iter().find(|node| usize::from(node.id.0) == id);
        node.and_then(|node| node.workers).unwrap_or(config.workers)
    };
    let evict_stalled_after = Duration::from_millis(config.tuning.evict_stalled_ms);
    let coordinators = Vec::from_iter(config.coordinators());
    let config = CoordinatorConfig {
        node,
        rank: coordinators.iter().filter(|&&other| other < node).count(),
        colleagues: cluster
            .coordinators()
            .into_iter()
            .filter(|&at| at != machine.address(Role::Coordinator))
            .collect(),
        site: Site {
            cluster_name: config.name.clone(),
            nodes: cluster
                .machines
                .iter()
                .map(|(&id, it)| (id, it.address(Role::Worker(0))))
                .collect(),
            coordinators,
            address: Some(machine.address(Role::Coordinator)),
            is_copy: machine.is_copy,
            zones: config.zones(),
        },
        settings: config.settings(),
        founders: (0..config.founders()).map(workers_on).collect(),
        sets_copies: config.copies.is_some(),
        founds_unasked: cluster.founds_unasked,
        nodes: config.nodes.iter().map(|node| node.id).collect(),
        is_store_shared: !config.etcd.is_empty(),
        // The witnesses of `up` share a disk, so only the store shows if that has gone back.
        fall_back_after: (!cluster.is_local).then_some(tidemark_coordinator::FALL_BACK_AFTER),
        waits_for_store: !config.tuning.pass_late_etcd,
        // A node's memory limit is shared evenly by its workers, so its shards must be too.
        balance_above: Some(config.tuning.balance_above.unwrap_or(u64::MAX))
            .filter(|&load| load > 0 && config.tuning.max_memory.is_none()),
        follow_above_bytes: config
            .tuning
            .follow_above
            .map_or(tidemark_coordinator::FOLLOW_ABOVE_BYTES, |it| it.0),
        max_memory_bytes: config.tuning.max_memory.map(|limit| limit.0),
        evict_stalled_after: Some(evict_stalled_after).filter(|after| !after.is_zero()),
        min_checkpoint: Duration::from_millis(config.tuning.min_checkpoint_ms),
        large_above: config.tuning.relay_above.min(LARGE_CLUSTER_WORKERS),
        max_witnesses: tidemark_coordinator::MAX_WITNESSES,
        store_bytes_per_swap: tidemark_coordinator::ETCD_BYTES_PER_SWAP,
        sealing_key: cluster.sealing_key(),
        former_sealing_keys: machine.former_sealing_keys.clone(),
        entropy: rand::random(),
    };
    let (listen, security) = (machine.listen(Role::Coordinator), cluster.security());
    let (keep, name) = (cluster.config.archive_keep, NameDigest::of(&cluster.config.name));
    let archive = cluster.config.archive.clone().map(|url| IndexingOptions { url, keep, name });
    let (found, new_colleagues) = channel();
    Addresses::follow(Arc::new(cluster.clone()), &[node], move |address| _ = found.send(address))?;
    Ok(coordinator::run(
        CoordinatorOptions {
            config,
            listen,
            advertised_ip: machine.ip,
            source_ip: machine.source_ip(),
            security,
            archive,
            dir: machine.data_dir.clone(),
        },
        store,
        new_colleagues,
    )?)
}

fn upload(cluster: Cluster, node: NodeId) -> Result<(), Failure> {
    let options = ArchiverOptions {
        url: cluster.config.archive.clone().expect("only a node with an archive has this role"),
        name: NameDigest::of(&cluster.config.name),
        node,
        dir: cluster.data_dir(node),
        source_ip: cluster.machine(node)?.source_ip(),
        security: cluster.security(),
    };
    let addresses = Addresses::follow(Arc::new(cluster), &[node], drop)?;
    Ok(archiver::run(options, || addresses.cluster().coordinators())?)
}

/// The store as a coordinator on `machine` uses it.
pub(crate) fn open_store(
    cluster: &Cluster,
    machine: &Machine,
    open: OpenEmbedded,
) -> Result<Box<dyn CoordinatorStore>, Failure> {
    let config = &cluster.config;
    if config.etcd.is_empty() {
        return Ok(Box::new(open_embedded(&machine.store_dir(), open)?));
    }
    Ok(Box::new(EtcdStore::new(&EtcdOptions {
        urls: config.etcd.clone(),
        cluster_name: config.name.clone(),
        source_ip: machine.source_ip(),
        tls: config.etcd_tls.as_ref().map(Into::into).or(cluster.security().tls),
    })?))
}

/// redb panics on some damaged files, such as one cut short at the wrong page. A release build
/// cannot catch a panic, so a hook says what it means.
fn open_embedded(dir: &Path, open: OpenEmbedded) -> Result<EmbeddedStore, EmbeddedError> {
    let (usual_hook, named) = (take_hook(), dir.to_owned());
    set_hook(Box::new(move |panic| {
        let why = format!("redb panicked on reading it ({})", panic.to_string().replace('\n', " "));
        eprintln!("error: {}", EmbeddedError::Damaged { dir: named.clone(), why });
        std::process::exit(1);
    }));
    let store = open(dir);
    set_hook(usual_hook);
    store
}

/// The witnesses keep the record too, so a damaged store can make way for an empty one.
fn open_or_set_aside(dir: &Path) -> Result<EmbeddedStore, EmbeddedError> {
    let (refusing_hook, named) = (take_hook(), dir.to_owned());
    set_hook(Box::new(move |panic| {
        // The process cannot go on, so it starts again with the same orders.
        let mut arguments = std::env::args_os();
        if EmbeddedStore::set_aside(&named, &"redb panicked on reading it").is_ok()
            && rustix::fs::seek(io::stdin(), rustix::fs::SeekFrom::Start(0)).is_ok()
        {
            let name = arguments.next().unwrap_or_default();
            let _ = Command::new("/proc/self/exe").arg0(name).args(arguments).exec();
        }
        refusing_hook(panic);
    }));
    match EmbeddedStore::open(dir) {
        // It is only old. It stays for `rewind`, since an earlier release's witnesses have no record.
        Err(EmbeddedError::Behind { .. }) => EmbeddedStore::open_to_rewind(dir),
        Err(error) if error.is_damage() => {
            EmbeddedStore::set_aside(dir, &error).map_err(|_| error)?;
            EmbeddedStore::open(dir)
        }
        opened => opened,
    }
}

fn serve_redis(cluster: &Cluster, node: NodeId) -> Result<(), Failure> {
    let knobs = &cluster.config.tuning;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let share = cores / if cluster.is_local { cluster.machines.len() } else { 1 };
    // On a large machine that also runs the clients, a thread too many costs more than it serves.
    let usual = if cluster.is_local && share >= LARGE_SHARE { share * 7 / 16 } else { share / 2 };
    let machine = cluster.machine(node)?;
    // Workers that lack a core each need the larger batches that I/O threads gather.
    let shares_memory = !knobs.no_shared_memory && usize::from(machine.workers) <= cores;
    let workers = (0..machine.workers).filter(|_| shares_memory).map(Role::Worker);
    Ok(gateway::run(GatewayOptions {
        cluster_name: cluster.config.name.clone(),
        node,
        listen: cluster.gateway_ips(node),
        ports: machine.gateway_ports,
        seeds: cluster.seeds(node),
        local_workers: workers.map(|role| (machine.address(role), machine.listen(role))).collect(),
        source_ip: machine.source_ip(),
        threads: knobs.gateway_threads.unwrap_or(usual.clamp(1, MAX_DEFAULT_GATEWAY_THREADS)),
        op_timeout: Duration::from_millis(knobs.op_timeout_ms),
        security: cluster.security(),
    })?)
}
