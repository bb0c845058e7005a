//! The directory in which `tidemark up` keeps a whole cluster.
//!
//! ```text
//! cluster.toml    how it was last started
//! seeds           the workers' addresses, for native clients
//! coordinator/    the embedded store, and the secret that the processes share
//! node-N/         one node's shards, and nothing else
//! run/            the lock, the list of processes, and where each disk was mounted
//! logs/
//! ```

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use super::config::require;
use super::{Cluster, Config, NodeError, Process, ProcessList, State};

pub const DEFAULT_DIR: &str = "tidemark-data";
pub(crate) const PROCESS_LIST_NAME: &str = "up";
pub(crate) const CONFIG_FILE: &str = "cluster.toml";

/// The cluster that `up` is running in `dir`. If none is, the addresses in its files may be those
/// of some other cluster, such as the one that `dir` was copied from.
pub fn open_running(dir: &Path) -> Result<Cluster, NodeError> {
    let cluster = open(dir)?;
    require(
        !processes(dir).is_empty(),
        format!("the cluster in {} is not running; start it with `tidemark up`", dir.display()),
    )?;
    Ok(cluster)
}

/// The cluster that `up` last ran in `dir`.
pub fn open(dir: &Path) -> Result<Cluster, NodeError> {
    let none = || format!("{} holds no cluster; start one with `tidemark up`", dir.display());
    let config = remembered(dir)?.ok_or_else(|| NodeError::Invalid(none()))?;
    Cluster::new(config).map(local)
}

/// The processes of the cluster in `dir` that exist now, its supervisor among them.
pub fn processes(dir: &Path) -> Vec<Process> {
    let mut processes = ProcessList::read(dir, PROCESS_LIST_NAME);
    processes.retain(|process| process.state != State::Gone);
    processes
}

pub(crate) fn local(mut cluster: Cluster) -> Cluster {
    cluster.is_local = true;
    cluster
}

pub(crate) fn remembered(dir: &Path) -> Result<Option<Config>, NodeError> {
    let path = dir.join(CONFIG_FILE);
    path.exists().then(|| Config::load(&path)).transpose()
}

/// Durably replaces a file. One that is already right is left alone, since the disk may be full.
pub(super) fn save(path: &Path, text: &str, mode: u32) -> Result<(), NodeError> {
    if fs::read_to_string(path).is_ok_and(|old| old == text) {
        return Ok(());
    }
    let fresh = path.with_extension("new");
    let write = || {
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(mode).open(&fresh)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&fresh, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()
    };
    write().map_err(NodeError::file("write", path))
}
