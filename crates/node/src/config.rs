//! The one file that describes a whole cluster. `tidemark up` writes one too.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidemark_archive::Url;
use tidemark_dpr::{Cut, NodeId};
use tidemark_gateway::{Ports, WORKER_PORT_SHIFT};
use tidemark_membership::LARGE_CLUSTER_WORKERS;
use tidemark_proto::{Settings, Zone, Zones};
use tidemark_runtime::TlsFiles;

use super::NodeError;
use crate::stores::etcd;

pub const DEFAULT_PORT: u16 = 6379;
pub const DEFAULT_SHARDS: usize = 128;
pub const RELAY_PORT_OFFSET: u16 = 3;
/// A node's ports lie from its own to 999 above, and workers start at this one.
pub const FIRST_WORKER_PORT_OFFSET: u16 = 10;
const MAX_NODE_WORKERS: u16 = WORKER_PORT_SHIFT;
const DEFAULT_ARCHIVE_KEEP: Duration = Duration::from_secs(24 * 3600);
const MAX_ZONE_BYTES: usize = 64;

/// Relative paths start from the file's own directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// Keeps apart the clusters that share an etcd.
    pub name: String,
    pub shards: usize,
    /// Nodes `0..founders` must all be present for the cluster to begin. By default, all.
    pub founders: Option<usize>,
    // A second copy lets the cluster outlive a lost or stalled disk. With one disk frozen for 3 s,
    // reply p99 was 16 ms, against 1.9 s with one copy (one run each,
    // journal/38-a-stalled-disk.md). It is off below three founders because it needs three nodes.
    // Use it wherever there are three machines.
    /// By default 2 with three or more founders, and otherwise 1.
    pub copies: Option<usize>,
    /// Holds `node-N/`, `coordinator/` and `run/`.
    pub dir: PathBuf,
    /// The gateways' session port. Every other port is above it, unless it is given.
    pub port: u16,
    /// By default, 4 above a node's `port`.
    pub fast_port: Option<u16>,
    /// By default, 5 above it.
    pub durable_port: Option<u16>,
    /// On each node.
    pub workers: u16,
    // etcd allows standby coordinators. With the leader killed, the longest write and commit took
    // 486 to 523 ms, with no rollback (journal/25-coordinator-stores.md). It is off because you
    // must run an etcd first. Set it if the cluster must outlive its coordinator's machine.
    /// Without it, one coordinator keeps an embedded store.
    pub etcd: Vec<String>,
    // The peer secret keeps clients from acting as nodes or operators, and the password keeps
    // strangers from the data. Both are off because you must supply them, and loopback needs
    // neither. Set both to listen beyond loopback. Their effect was not measured
    // (journal/18-links-over-tcp.md, journal/50-adoption-gaps.md).
    pub peer_secret_file: Option<PathBuf>,
    pub password_file: Option<PathBuf>,
    // Named users limit what a client may do (journal/260-users.md). They are off because you must
    // list them. Set this when some client should not have every right.
    /// Named users for the Redis protocol, in the format of Redis's `aclfile`.
    pub acl_file: Option<PathBuf>,
    // TLS keeps others on the path from reading or taking over a link
    // (journal/18-links-over-tcp.md). That gain has no figure. It is off because it needs
    // certificates, and it cost speed: a peak of 6.9M operations a second against 9.8M on an early
    // build (journal/39-the-first-measurements.md). Set it on a network that you do not trust.
    pub tls: Option<TlsPaths>,
    // This gives the links to etcd certificates of their own. It is off because those of `tls`
    // serve otherwise. Set it for `https` URLs if there is no `tls`, or if etcd has another
    // authority. No gain was measured, and journal/93-the-guide-to-the-letter.md only lists its
    // tests.
    /// By default the same files as `tls`.
    pub etcd_tls: Option<EtcdTlsPaths>,
    // With an archive, any second can be restored, and the data outlives the cluster. It is off because
    // you must supply a store, which takes all that is logged (journal/970-writing-the-archive.md).
    // Set it wherever the data matters.
    /// A directory that all nodes share, or `s3://bucket/prefix`.
    pub archive: Option<Url>,
    #[serde(with = "humantime_serde", skip_serializing_if = "is_default_keep")]
    pub archive_keep: Duration,
    pub tuning: Knobs,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeConfig>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub id: NodeId,
    /// The host name or IP address by which others reach it.
    pub address: String,
    /// What it listens on and connects from, if not `address`.
    pub listen: Option<String>,
    pub port: Option<u16>,
    pub fast_port: Option<u16>,
    pub durable_port: Option<u16>,
    pub workers: Option<u16>,
    pub dir: Option<PathBuf>,
    /// Where its shards are kept, if not `dir/node-N`.
    pub data_dir: Option<PathBuf>,
    // A coordinator on another node can take over from the leader. It is off on the other nodes
    // because several need etcd; no reason is recorded for stopping at three. Set it to move a
    // coordinator (journal/62-moving-a-coordinator.md). The gain from more than three was not
    // measured.
    /// By default node 0 runs a coordinator, and with etcd so do nodes 1 and 2. If there are zones,
    /// those three are the first nodes of three zones.
    pub coordinator: Option<bool>,
    // With three zones, every shard serves again after any one is lost
    // (journal/211-zones-and-two-machines.md). It is off because only you know which machines share
    // a rack or a site. Set it wherever several can fail at once.
    /// A name or a number that it shares with the nodes that may fail together with it.
    #[serde(default, deserialize_with = "name_or_number")]
    pub zone: Option<Zone>,
}

fn name_or_number<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Zone>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "a zone is a name in quotes, or a number")]
    enum Written {
        Name(String),
        Number(u64),
    }
    Ok(Option::deserialize(deserializer)?.map(|written| match written {
        Written::Name(name) => Zone(name),
        Written::Number(number) => Zone(number.to_string()),
    }))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsPaths {
    pub ca: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl From<&TlsPaths> for TlsFiles {
    fn from(TlsPaths { ca, cert, key }: &TlsPaths) -> TlsFiles {
        TlsFiles { ca: ca.clone(), cert: cert.clone(), key: key.clone() }
    }
}

/// `cert` and `key` are for an etcd that asks its clients for a certificate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdTlsPaths {
    pub ca: PathBuf,
    // With these two, etcd can admit only this cluster's nodes. They are off because `ca` is enough
    // for any other etcd. Set them if it runs with `--client-cert-auth`. No gain was measured, and
    // journal/93-the-guide-to-the-letter.md only lists their tests.
    pub cert: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

impl From<&EtcdTlsPaths> for TlsFiles {
    fn from(paths: &EtcdTlsPaths) -> TlsFiles {
        match paths.clone() {
            EtcdTlsPaths { ca, cert: Some(cert), key: Some(key) } => TlsFiles { ca, cert, key },
            EtcdTlsPaths { ca, .. } => TlsFiles::trusting(ca),
        }
    }
}

/// What the death of a worker costs, while its machine and its supervisor live on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum OnCrash {
    /// Nothing is lost. Its successor saves what it had answered, from shared memory
    #[default]
    Recover,
    // This mode saves the shared memory (1.2 MB of a worker's 267 in one run), keeps memory in core
    // dumps, and leaves a paused worker alone for longer. It showed no clear gain in rate: peaks of
    // 10.0 to 11.0M a second, against 10.3 to 10.6M (journal 266c). It is off because one
    // kill at 6M a second lost about 350,000 answered operations
    // (journal/100-a-worker-that-dies.md). Choose it under a debugger, or to test rollbacks.
    /// The cluster rolls back, as it does for a lost machine
    Rollback,
}

/// Flags of `tidemark up`, and the `[tuning]` table of the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Tuning")]
pub struct Knobs {
    /// How often a busy shard seals a version and writes it, when nobody waits for a commit
    #[arg(long, value_name = "MS", default_value_t = Knobs::default().checkpoint_ms)]
    pub checkpoint_ms: u64,
    // Above 0 this can spare the disks. The setting itself was not measured, but in a trial at 6M
    // operations a second, timers alone made 787 flushes a second, and sealing on demand 1,461 to
    // 2,077. It is off because a quiet wait takes about 4 ms on demand, and 41 to 51 ms by the
    // timer (journal/107-commit-on-demand.md). Raise it where syncs or wear cost more than the
    // wait.
    /// How soon a session that waits for a commit can have a version sealed. Raise it to spare the
    /// disks' syncs. At checkpoint-ms, waiting hastens nothing
    #[arg(long, value_name = "MS", default_value_t = Knobs::default().min_checkpoint_ms)]
    pub min_checkpoint_ms: u64,
    /// The longest stretch of a session's work that one rollback may lose
    #[arg(long, value_name = "MS", default_value_t = Knobs::default().max_loss_ms)]
    pub max_loss_ms: u64,
    /// How long a gateway tries a command before it answers TRYAGAIN or INDOUBT. Keep it well
    /// below the clients' own timeouts, or they will send their commands again
    #[arg(long, value_name = "MS", default_value_t = Knobs::default().op_timeout_ms)]
    pub op_timeout_ms: u64,
    /// How long an idle token stays good: seconds, or a span such as 90m
    #[arg(long, value_name = "T", default_value = "1day", value_parser = parse_span)]
    #[serde(with = "humantime_serde")]
    pub session_ttl: Duration,
    /// How long a worker may be silent before its shards are taken from it
    #[arg(long, value_name = "MS", default_value_t = Knobs::default().lease_ms)]
    pub lease_ms: u64,
    // Holding for ever, with 0, loses nothing to a stall: in one of 30 s with one copy, the default
    // lost 0.60M operations. It is off because the other shards were then silent for 29 s, against
    // 3.4 s (journal/38-a-stalled-disk.md). Choose it if there is one copy and every session needs
    // every shard.
    /// How long a shard's disks may stall before it is rolled back; 0 holds for ever
    #[arg(long, value_name = "MS", default_value_t = Knobs::default().evict_stalled_ms)]
    pub evict_stalled_ms: u64,
    /// What the death of a worker costs, while its machine lives on
    #[arg(long, value_name = "MODE", value_enum, default_value_t)]
    pub on_crash: OnCrash,
    /// With two copies, have each worker stream its newest work to another machine, so that losing or
    /// pausing one machine costs the others' sessions nothing
    #[arg(long, value_name = "BOOL", default_value_t = Knobs::default().mirrors)]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    pub mirrors: bool,
    /// The data that a worker must hold before a second machine keeps its shards in spare memory too,
    /// so that a failover loads nothing [default: 16MiB]
    #[arg(long, value_name = "SIZE")]
    #[serde(serialize_with = "exact_bytes", skip_serializing_if = "Option::is_none")]
    pub follow_above: Option<ByteSize>,
    // A worker whose turns are long is relieved without this, and no gain beyond that was measured
    // (journal/830-relieving-a-worker-by-its-turns.md). It is off because each migration pauses a
    // shard. Set it to level the workers before any is slowed.
    /// Also migrate shards from a worker that keeps up, above this load a second (about 4 for a plain
    /// request, or 13 for a token's at a worker's port); 0 stops all balancing. Ignored with --max-memory
    #[arg(long, value_name = "LOAD")]
    pub balance_above: Option<u64>,
    // At 1,024 workers, relays cut the leader's packets from 76,000 a second to about 6,000
    // (journal/54-relays.md, journal/55-relays-on-real-machines.md). They are off up to 128
    // workers, where no gain is recorded, and they turn off commit on demand. Lower this to test
    // them, or if the leader cannot keep up with its packets.
    /// With more workers than this, on several nodes, they reach the coordinators through relays
    #[arg(long, value_name = "WORKERS", default_value_t = Knobs::default().relay_above)]
    pub relay_above: usize,
    // A limit refuses writes before the kernel kills a worker for memory. That gain was not
    // measured, but a worker that was 80% full ran 616,000 operations a second, against 629,000
    // (journal/bug-E14a-uncommitted-work-is-not-counted.md). It is off because the right size
    // depends on the machine, and it stops shards from migrating (journal/08-shifting-shards.md).
    // Set it wherever the data could outgrow the memory.
    /// The data that each node may hold before writes get OOM, such as 8GiB [default: no limit]
    #[arg(long, value_name = "SIZE")]
    #[serde(serialize_with = "exact_bytes", skip_serializing_if = "Option::is_none")]
    pub max_memory: Option<ByteSize>,
    /// The uncommitted state that each shard may hold before requests wait [default: 32MiB]
    #[arg(long, value_name = "SIZE")]
    #[serde(serialize_with = "exact_bytes", skip_serializing_if = "Option::is_none")]
    pub max_uncommitted_bytes: Option<ByteSize>,
    /// Threads in each gateway [default: about half the node's share of the cores, at most 16]
    #[arg(long, value_name = "N")]
    pub gateway_threads: Option<usize>,
    // This lets a firewall rule cut a gateway off from its own node's workers. It is off because
    // TCP serves fewer commands (journal/210-the-clients-speed.md). Turn it on to test such a cut.
    /// Have each gateway reach its own node's workers over TCP, and not through shared memory
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub no_shared_memory: bool,
    // With this, commits and failovers do not wait one to two seconds for an election of etcd's. It is off
    // because etcd then lacks confirmed writes for that time, and cannot show that snapshots of every disk
    // lack them too (journal/910-commits-wait-for-etcd.md). Turn it on if nodes never start from snapshots.
    /// With two copies, do without etcd as soon as it is late by half a lease, and not after ten seconds
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub pass_late_etcd: bool,
}

impl Default for Knobs {
    fn default() -> Knobs {
        Knobs {
            checkpoint_ms: 50,
            min_checkpoint_ms: 0,
            max_loss_ms: 1000,
            op_timeout_ms: 3000,
            session_ttl: Duration::from_secs(24 * 3600),
            lease_ms: 600,
            evict_stalled_ms: 4000,
            on_crash: OnCrash::default(),
            mirrors: true,
            follow_above: None,
            balance_above: None,
            relay_above: LARGE_CLUSTER_WORKERS,
            max_memory: None,
            max_uncommitted_bytes: None,
            gateway_threads: None,
            no_shared_memory: false,
            pass_late_etcd: false,
        }
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            name: "main".into(),
            shards: DEFAULT_SHARDS,
            founders: None,
            copies: None,
            dir: "/var/lib/tidemark".into(),
            port: DEFAULT_PORT,
            fast_port: None,
            durable_port: None,
            workers: 4,
            etcd: Vec::new(),
            peer_secret_file: None,
            password_file: None,
            acl_file: None,
            tls: None,
            etcd_tls: None,
            archive: None,
            archive_keep: DEFAULT_ARCHIVE_KEEP,
            tuning: Knobs::default(),
            nodes: Vec::new(),
        }
    }
}

/// `ByteSize` would write itself rounded.
fn exact_bytes<S: Serializer>(size: &Option<ByteSize>, serializer: S) -> Result<S::Ok, S::Error> {
    size.map(|size| size.0).serialize(serializer)
}

fn is_default_keep(keep: &Duration) -> bool {
    *keep == DEFAULT_ARCHIVE_KEEP
}

/// Seconds, or a span such as `90m`.
pub fn parse_span(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}

fn is_plain(name: &str) -> bool {
    !name.is_empty() && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
}

pub(super) fn require(holds: bool, otherwise: impl Into<String>) -> Result<(), NodeError> {
    if holds { Ok(()) } else { Err(NodeError::Invalid(otherwise.into())) }
}

impl Config {
    pub(super) fn anchor_at(&mut self, base: &Path) {
        self.paths().for_each(|path| *path = base.join(&*path).components().collect());
    }

    pub(super) fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let etcd_tls = self
            .etcd_tls
            .iter_mut()
            .flat_map(|EtcdTlsPaths { ca, cert, key }| std::iter::once(ca).chain(cert).chain(key));
        let archive = self.archive.iter_mut().filter_map(|url| match url {
            Url::Directory(path) => Some(path),
            Url::S3 { .. } => None,
        });
        std::iter::once(&mut self.dir)
            .chain(archive)
            .chain(&mut self.peer_secret_file)
            .chain(&mut self.password_file)
            .chain(&mut self.acl_file)
            .chain(self.tls.iter_mut().flat_map(|tls| [&mut tls.ca, &mut tls.cert, &mut tls.key]))
            .chain(etcd_tls)
            .chain(self.nodes.iter_mut().flat_map(|n| n.dir.iter_mut().chain(&mut n.data_dir)))
    }

    pub fn founders(&self) -> usize {
        self.founders.unwrap_or(self.nodes.len())
    }

    pub fn copies(&self) -> usize {
        self.copies.unwrap_or(if self.founders() >= 3 { 2 } else { 1 })
    }

    pub fn settings(&self) -> Settings {
        Settings {
            shards: self.shards,
            copies: self.copies(),
            max_loss: Duration::from_millis(self.tuning.max_loss_ms),
            session_ttl: self.tuning.session_ttl,
            lease: Duration::from_millis(self.tuning.lease_ms),
        }
    }

    pub fn gateway_ports(&self, node: &NodeConfig) -> Ports {
        let usual = Ports::above(node.port.unwrap_or(self.port));
        let fast = node.fast_port.or(self.fast_port).unwrap_or(usual.fast);
        let durable = node.durable_port.or(self.durable_port).unwrap_or(usual.durable);
        Ports { fast, durable, ..usual }
    }

    pub fn zones(&self) -> Zones {
        self.nodes.iter().filter_map(|node| Some((node.id, node.zone.clone()?))).collect()
    }

    /// The nodes that run a coordinator.
    pub fn coordinators(&self) -> BTreeSet<NodeId> {
        let (zones, count) = (self.zones(), if self.etcd.is_empty() { 1 } else { 3 });
        let mut usual: Vec<NodeId> = (0..count).map(NodeId).collect();
        if count > 1 && !zones.is_empty() {
            let ids: BTreeSet<NodeId> = self.nodes.iter().map(|node| node.id).collect();
            usual = zones.choose_voters(ids.into_iter(), count.into());
        }
        let runs = |node: &&NodeConfig| node.coordinator.unwrap_or(usual.contains(&node.id));
        self.nodes.iter().filter(runs).map(|node| node.id).collect()
    }

    pub fn validate(&self) -> Result<(), NodeError> {
        require(
            is_plain(&self.name),
            "the cluster's name may have only letters, digits, `-`, `_` and `.`",
        )?;
        require(
            (1..=Cut::MAX_SHARDS).contains(&self.shards),
            format!("shards must be from 1 to {}, not {}", Cut::MAX_SHARDS, self.shards),
        )?;
        require(matches!(self.copies(), 1 | 2), "copies must be 1 or 2")?;
        for url in &self.etcd {
            etcd::parse_url(url)?;
        }
        require(
            self.etcd_tls.iter().all(|tls| tls.cert.is_some() == tls.key.is_some()),
            "give `etcd_tls` both `cert` and `key`, or neither",
        )?;
        require(self.archive_keep.as_secs() > 0, "archive-keep must be at least a second")?;
        self.tuning.validate()?;
        self.validate_nodes()
    }

    fn validate_nodes(&self) -> Result<(), NodeError> {
        require(self.founders() > 0, "a cluster needs at least one node")?;
        require(self.copies() == 1 || self.founders() >= 3, "2 copies need three or more nodes")?;
        let mut ids = BTreeSet::new();
        let has_zones = self.nodes.iter().any(|node| node.zone.is_some());
        for node in &self.nodes {
            let (id, port) = (node.id, node.port.unwrap_or(self.port));
            let workers = node.workers.unwrap_or(self.workers);
            require(
                !node.listen.iter().chain([&node.address]).any(|it| it.contains(['@', '/'])),
                format!("give node {id} a host's name or an IP address, and not a URL"),
            )?;
            require(ids.insert(id), format!("there are two nodes with id {id}"))?;
            require(
                node.zone.is_some() == has_zones,
                format!("node {id} has no `zone`; give every node one, or none"),
            )?;
            require(
                node.zone.iter().all(|Zone(name)| is_plain(name) && name.len() <= MAX_ZONE_BYTES),
                format!(
                    "the zone of node {id} must be 1 to {MAX_ZONE_BYTES} letters, digits, `-`, `_` and `.`"
                ),
            )?;
            require(
                (1..=MAX_NODE_WORKERS).contains(&workers),
                format!("node {id} must have 1 to {MAX_NODE_WORKERS} workers, not {workers}"),
            )?;
            require(
                port > 0
                    && port
                        .checked_add(FIRST_WORKER_PORT_OFFSET + 2 * WORKER_PORT_SHIFT + workers - 1)
                        .is_some(),
                format!("port {port} is no use: node {id} also needs the ports above it"),
            )?;
            let Ports { fast, durable, .. } = self.gateway_ports(node);
            let first_worker = port + FIRST_WORKER_PORT_OFFSET;
            let [native, fast_cluster, durable_cluster] = [0, 1, 2]
                .map(|shifts| first_worker + shifts * WORKER_PORT_SHIFT)
                .map(|first| first..=first + (workers - 1));
            let taken =
                [0..=0, port..=port + RELAY_PORT_OFFSET, native, fast_cluster, durable_cluster];
            require(
                fast != durable
                    && !taken.iter().any(|it| it.contains(&fast) || it.contains(&durable)),
                format!(
                    "node {id} cannot have {fast} and {durable} as its fast and durable ports; \
                     choose two that it uses for nothing else"
                ),
            )?;
        }
        require(
            self.founders.is_some() || ids.iter().map(|id| id.0).eq(0..ids.len() as u16),
            "number the nodes from 0, or set `founders` to how many the cluster began with",
        )?;
        let coordinators = self.coordinators().len();
        require(coordinators > 0, "no node runs a coordinator; set `coordinator = true` on one")?;
        require(
            coordinators == 1 || !self.etcd.is_empty(),
            "several coordinators need a store to share; set `etcd`, or run only one",
        )
    }
}

impl Knobs {
    fn validate(&self) -> Result<(), NodeError> {
        const HOUR_MS: u64 = 3_600_000;
        let spans = [
            ("checkpoint-ms", self.checkpoint_ms, 1),
            ("min-checkpoint-ms", self.min_checkpoint_ms, 0),
            ("max-loss-ms", self.max_loss_ms, 1),
            ("op-timeout-ms", self.op_timeout_ms, 1),
            ("lease-ms", self.lease_ms, 100),
            ("evict-stalled-ms", self.evict_stalled_ms, 0),
        ];
        for (name, ms, least) in spans {
            let range = least..=HOUR_MS;
            require(range.contains(&ms), format!("{name} must be from {least} to {HOUR_MS}"))?;
        }
        require(
            (1..=366 * 24 * 3600).contains(&self.session_ttl.as_secs()),
            "session-ttl must be from a second to a year",
        )?;
        require(
            ![self.max_memory, self.max_uncommitted_bytes].contains(&Some(ByteSize(0))),
            "a limit of 0 bytes would allow nothing; leave it out for the default",
        )?;
        require(
            self.gateway_threads.is_none_or(|threads| (1..=256).contains(&threads)),
            "gateway-threads must be from 1 to 256",
        )
    }
}
