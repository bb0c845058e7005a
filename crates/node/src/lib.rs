//! A node: one machine's processes, and the supervisor that keeps them running.
//!
//! [`run`] supervises one node of a cluster that a [`Config`] describes. [`up::up`] writes such
//! a config for several nodes on loopback addresses, and gives them all to the same supervisor.
//!
//! A node's data directory may be frozen, full or wiped at any moment. The supervisor checks whose
//! it is before it starts anything, and from then on only workers touch it.

mod access;
mod addresses;
pub mod admin;
mod announce;
pub mod backup;
mod child;
mod cluster;
mod config;
mod config_file;
pub mod data_dir;
mod disks;
pub mod drivers;
mod http;
mod log_forwarder;
mod membership;
mod monitor;
mod mount_note;
mod names;
mod preflight;
mod processes;
mod restart_orders;
mod sealing_keys;
pub mod stores;
mod supervisor;
mod suspects;
pub mod up;
mod watchdog;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fmt, io};

pub use access::AccessStatus;
pub(crate) use child::open_store;
pub use child::{serve, spawn_coordinator};
pub use cluster::{Cluster, Machine, read_password};
pub use config::{
    Config, DEFAULT_PORT, EtcdTlsPaths, Knobs, NodeConfig, OnCrash, TlsPaths, parse_span,
};
pub use config_file::require_local_path;
pub use processes::{Process, ProcessList, State};
use serde::{Deserialize, Serialize};
use tidemark_dpr::NodeId;

use self::log_forwarder::LogForwarder;
use self::mount_note::{Description, MountNote};
use crate::admin::Admin;
use crate::data_dir::DataDirError;
use crate::stores::etcd::EtcdError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("{0}")]
    Invalid(String),
    #[error("cannot {action} {path}: {error}")]
    File { action: &'static str, path: PathBuf, error: io::Error },
    #[error(
        "all that was answered is committed on the nodes' disks, but the archive lacks the last of it, \
         and so would a promoted standby. Mend the archive, and start the cluster again until it has caught up"
    )]
    Unarchived,
    #[error("cannot resolve `{host}`: {error}")]
    Resolve { host: String, error: String },
    #[error("{address} is already in use; stop what listens there, or choose another port")]
    PortInUse { address: SocketAddr },
    #[error("cannot listen on {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("{dir} is already in use by {by}; stop that first, or choose another directory")]
    DirInUse { dir: PathBuf, by: String },
    #[error(
        "the coordinator's store in {store} is missing, but {data} holds data. No node has the \
         record of what is committed, so put the store back, or delete the data too to start a new cluster"
    )]
    MissingStore { store: PathBuf, data: PathBuf },
    #[error(
        "each worker of node {node} would keep over {needed} files open for its shards, and the limit \
         is {limit}; raise it with `ulimit -n` or `LimitNOFILE`, or give the node more workers"
    )]
    TooFewFiles { node: NodeId, needed: u64, limit: u64 },
    #[error("the coordinator would not start: {0}")]
    Refused(String),
    #[error(transparent)]
    DataDir(#[from] DataDirError),
    #[error(transparent)]
    Etcd(#[from] EtcdError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl NodeError {
    fn file(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> NodeError {
        move |error| NodeError::File { action, path: path.into(), error }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Supervisor,
    Coordinator,
    Worker(u16),
    Gateway,
    /// Only with an archive.
    Archiver,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Role::Supervisor => "supervisor",
            Role::Coordinator => "coordinator",
            Role::Worker(_) => "worker",
            Role::Gateway => "gateway",
            Role::Archiver => "archiver",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Role::Worker(index) => write!(f, "worker-{index}"),
            _ => f.write_str(self.name()),
        }
    }
}

/// Runs one node's processes until SIGINT, SIGTERM or SIGHUP. They all log to standard error.
/// On an order to restart, it stops them and runs this process's command again.
pub fn run(config_file: &Path, node: NodeId, founds_unasked: bool) -> Result<(), NodeError> {
    let (mut cluster, name) = (Cluster::load(config_file)?, format!("node-{node}"));
    (cluster.founds_unasked, cluster.config_file) = (founds_unasked, Some(config_file.into()));
    let machine = cluster.machine(node)?;
    let note = MountNote::new(&machine.dir, &machine.data_dir, &name, Some(config_file));
    let (description, is_blank) =
        (Description::of(&cluster.config), disks::is_blank(&machine.data_dir));
    // A node whose data is on another disk has lost no more than a store.
    if note.missing_disk(&description, is_blank).is_some_and(|disk| is_blank || disk.lacks_shards) {
        note.wait_for_disk(&description, is_blank);
    }
    let points = note.points();
    let list = ProcessList::claim(&machine.dir, &name)?;
    // The disk is noted even if this start is refused.
    note.write(&description);
    preflight::prepare(&mut cluster, &[node])?;
    note.follow_mounts(description, points, health_check(&cluster, node))?;
    supervisor::supervise(cluster, &[node], list, LogForwarder::to_stderr())
}

fn health_check(cluster: &Cluster, node: NodeId) -> impl Fn() -> bool + use<> {
    let admin = Admin::new(cluster);
    move || admin.health(node).is_ok_and(|status| status.healthy)
}
