//! A whole cluster in one directory, on one machine: `tidemark up`.
//!
//! ```text
//! cluster.toml    how it was last started
//! seeds           the workers' addresses, for native clients
//! coordinator/    the embedded store, and the secret that the processes share
//! node-N/         one node's shards, and nothing else
//! run/            the lock, the list of processes, where each disk was mounted, former sealing keys,
//!                 and a spare of cluster.toml
//! logs/
//! ```

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidemark_archive::Url;
use tidemark_dpr::NodeId;
use tidemark_proto::{Zone, even_share};
use tidemark_worker::RECORD_PREFIX;

use super::config::{DEFAULT_SHARDS, require};
use super::{
    Cluster, Config, Description, Knobs, LogForwarder, MountNote, NodeConfig, NodeError, Process,
    ProcessList, State, TlsPaths, disks, health_check, preflight, supervisor,
};
use crate::stores::embedded::EmbeddedStore;

pub const DEFAULT_DIR: &str = "tidemark-data";
pub(crate) const PROCESS_LIST_NAME: &str = "up";
const CONFIG_FILE: &str = "cluster.toml";
/// It stands in for the protections, if the config is deleted.
const SPARE_CONFIG_FILE: &str = "run/cluster.spare";
const SECRET_FILE: &str = "coordinator/peer-secret";
/// Node 0 is at 127.0.0.10, and the last possible at 127.0.0.254.
const FIRST_HOST: usize = 10;
const MAX_NODES: usize = 255 - FIRST_HOST;

/// What is `None` is taken from the cluster already in `dir`, or else is the default.
#[derive(Clone, Debug)]
pub struct UpOptions {
    pub dir: PathBuf,
    pub port: u16,
    pub shards: Option<usize>,
    pub nodes: Option<usize>,
    pub zones: Option<usize>,
    /// In all.
    pub workers: Option<usize>,
    // A second copy, etcd, the password and TLS are off unless `up` is asked for them. The fields
    // of `Config` in config.rs say what each gains, why it is off, when to turn it on and which
    // journal entry covers it.
    pub copies: Option<usize>,
    pub etcd: Option<Vec<String>>,
    pub password_file: Protection<PathBuf>,
    pub acl_file: Protection<PathBuf>,
    pub tls: Protection<TlsPaths>,
    pub archive: Protection<Url>,
    pub archive_keep: Option<Duration>,
    pub tuning: Knobs,
}

/// A setting that guards the data. It stays from run to run, so that a forgotten flag opens nothing.
#[derive(Clone, Debug)]
pub enum Protection<T> {
    AsBefore,
    On(T),
    Off,
}

impl<T: Clone> Protection<T> {
    /// `flags` are the one that sets it and the one that drops it.
    fn resolve(
        &self,
        before: Option<&T>,
        files_of: fn(&T) -> Vec<&PathBuf>,
        [on, off]: [&str; 2],
    ) -> Result<Option<T>, NodeError> {
        match self {
            Protection::On(given) => Ok(Some(given.clone())),
            Protection::Off => Ok(None),
            Protection::AsBefore => {
                match before.into_iter().flat_map(files_of).find(|file| !file.exists()) {
                    Some(file) => Err(NodeError::Invalid(format!(
                        "this cluster last ran with {on}, and {} is gone; give {on} again, or \
                         {off} to run without that protection",
                        file.display()
                    ))),
                    None => Ok(before.cloned()),
                }
            }
        }
    }
}

/// Founds or recovers the cluster in `options.dir`, and runs it until SIGINT, SIGTERM or SIGHUP.
pub fn up(options: &UpOptions) -> Result<(), NodeError> {
    let dir = &std::path::absolute(&options.dir).map_err(NodeError::file("use", &options.dir))?;
    let note = MountNote::new(dir, dir, PROCESS_LIST_NAME, None);
    let shape = Description::of_shape(options.shards, options.copies);
    note.wait_for_disk(&shape, !dir.join(CONFIG_FILE).exists());
    // Bad flags should leave no directory behind, but only the lock makes the plan final.
    plan(options, dir)?;
    let list = ProcessList::claim(dir, PROCESS_LIST_NAME)?;
    let config = plan(options, dir)?;
    let points = note.points();
    note.write(&Description::of(&config));
    let is_first_run = !dir.join(CONFIG_FILE).exists();
    check_store(dir, &config)?;
    let left_out = dir.join(format!("node-{}", config.nodes.len()));
    require(
        !is_first_run || children(&left_out, "shard-").next().is_none(),
        format!(
            "{} holds data, and {CONFIG_FILE} is missing; give --nodes as it was when the cluster was made",
            left_out.display()
        ),
    )?;
    let nodes: Vec<NodeId> = config.nodes.iter().map(|node| node.id).collect();
    let made = nodes.iter().map(|node| format!("node-{node}")).chain(["coordinator".into()]);
    for path in made.map(|name| dir.join(name)).filter(|path| !path.is_dir()) {
        DirBuilder::new().mode(0o700).create(&path).map_err(NodeError::file("create", &path))?;
    }
    if is_secret_lost(&dir.join(SECRET_FILE)) {
        let secret = blake3::Hash::from(rand::random::<[u8; 32]>());
        save(&dir.join(SECRET_FILE), &format!("{secret}\n"), 0o600)?;
    }
    let mut anchored = config.clone();
    anchored.anchor_at(dir);
    let mut cluster = local(Cluster::new(anchored)?);
    cluster.founds_unasked = true;
    note.follow_mounts(Description::of(&config), points, health_check(&cluster, nodes[0]))?;
    preflight::prepare(&mut cluster, &nodes)?;
    check_users_of_copy(options, &cluster, dir)?;

    let text = toml::to_string(&config).map_err(io::Error::other)?;
    save(&dir.join(CONFIG_FILE), &format!("# Rewritten by each `tidemark up`.\n{text}"), 0o644)?;
    if let Err(error) = save(&dir.join(SPARE_CONFIG_FILE), &text, 0o644) {
        // A full disk must not stop the start, and an older spare may lack a protection.
        tracing::warn!("{error}");
        let _ = fs::remove_file(dir.join(SPARE_CONFIG_FILE));
    }
    let seeds: String = cluster.seeds(NodeId(0)).iter().map(|seed| format!("{seed}\n")).collect();
    let _seeds = publish_seeds(&dir.join("seeds"), &seeds)?;
    let outcome =
        supervisor::supervise(cluster, &nodes, list, LogForwarder::to_dir(&dir.join("logs"))?);
    if is_first_run && matches!(outcome, Err(NodeError::Refused(_))) {
        // The store knows better, so these flags must not bind the next run.
        let _ = fs::remove_file(dir.join(CONFIG_FILE));
    }
    outcome
}

/// Clients believe the file only while it is locked, which a copy of it is not.
fn publish_seeds(path: &Path, seeds: &str) -> Result<File, NodeError> {
    save(path, seeds, 0o644)?;
    let file = File::open(path).map_err(NodeError::file("open", path))?;
    file.lock().map_err(NodeError::file("lock", path))?;
    Ok(file)
}

/// The cluster that `up` is running in `dir`. If none is, the addresses in its files may be those of
/// some other cluster, such as the one that `dir` was copied from.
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

fn local(mut cluster: Cluster) -> Cluster {
    cluster.is_local = true;
    cluster
}

fn remembered(dir: &Path) -> Result<Option<Config>, NodeError> {
    let path = dir.join(CONFIG_FILE);
    let config = path.exists().then(|| Config::load(&path)).transpose()?;
    require(
        config.as_ref().is_none_or(|it| !it.nodes.is_empty()),
        format!(
            "{} is damaged. Put it back, or delete it and give --shards, --nodes, --copies and \
             --etcd as they were",
            path.display()
        ),
    )?;
    Ok(config)
}

/// How the data in `dir` was guarded, though its config is gone.
fn former_protections(options: &UpOptions, dir: &Path) -> Result<Option<Config>, NodeError> {
    if children(dir, "node-").all(|node| disks::is_blank(&node.path())) {
        return Ok(None);
    }
    let spare = Config::load_from(&dir.join(SPARE_CONFIG_FILE), dir).ok();
    let spare = spare.filter(|it| !it.nodes.is_empty());
    require(
        spare.is_some() || !matches!(options.password_file, Protection::AsBefore),
        format!(
            "{} holds data, and {CONFIG_FILE} is missing, so nothing says how that was guarded. Give \
             --password-file or --no-password, with any --acl-file, TLS and --archive that it had",
            dir.display()
        ),
    )?;
    Ok(spare)
}

/// `ACL SETUSER` at a copy of a cluster must not let anyone into the original.
fn check_users_of_copy(
    options: &UpOptions,
    cluster: &Cluster,
    dir: &Path,
) -> Result<(), NodeError> {
    let is_copy = cluster.machines.values().any(|it| it.is_copy);
    let is_given = matches!(options.acl_file, Protection::On(_));
    let file = cluster.acl_file().and_then(|it| it.canonicalize().ok());
    let is_outside = |file: &PathBuf| dir.canonicalize().is_ok_and(|dir| !file.starts_with(dir));
    match file.filter(|file| is_copy && !is_given && is_outside(file)) {
        Some(file) => Err(NodeError::Invalid(format!(
            "this is a copy of a cluster, and would edit the original's users in {}; give \
             --acl-file a copy of that file",
            file.display()
        ))),
        None => Ok(()),
    }
}

/// A file in `dir` is remembered by its place there, so that a copy of `dir` uses its own.
/// Links below `dir` stay unresolved, since they may be switched to new files.
fn relative_to(dir: &Path, file: &Path) -> Option<PathBuf> {
    let dir = dir.canonicalize().ok()?;
    let is_dir = |path: &&Path| path.canonicalize().is_ok_and(|it| it == dir);
    let places =
        file.ancestors().skip(1).filter(is_dir).filter_map(|it| file.strip_prefix(it).ok());
    let inside = places.take_while(|place| place.iter().all(|part| part != "..")).last()?;
    Some(Path::new(".").join(inside))
}

fn plan(options: &UpOptions, dir: &Path) -> Result<Config, NodeError> {
    let old = remembered(dir)?;
    let guarded = if old.is_some() { old.clone() } else { former_protections(options, dir)? };
    let fixed = |flag, asked, read: fn(&Config) -> usize| {
        unchanged(&options.dir, flag, asked, old.as_ref().map(read))
    };
    let shards = fixed("shards", options.shards, |old| old.shards)?.unwrap_or(DEFAULT_SHARDS);
    let copies = fixed("copies", options.copies, Config::copies)?.unwrap_or(1);
    let nodes = fixed("nodes", options.nodes, |old| old.nodes.len())?;
    let nodes = nodes.unwrap_or(options.zones.unwrap_or(1).max(if copies > 1 { 3 } else { 1 }));
    require((1..=MAX_NODES).contains(&nodes), format!("--nodes must be from 1 to {MAX_NODES}"))?;
    require(
        options.etcd.is_none() || old.as_ref().is_none_or(|old| !old.etcd.is_empty()),
        "this cluster was made without --etcd, and its store cannot move; choose another --dir",
    )?;
    require(
        options.zones.is_none_or(|zones| (1..=nodes).contains(&zones)),
        format!("--zones must be from 1 to the number of nodes ({nodes})"),
    )?;
    let old_zones = old.as_ref().map(Config::zones).unwrap_or_default();
    let zone_of = |index: usize| match options.zones {
        Some(zones) => Some(Zone((index * zones / nodes).to_string())),
        None => old_zones.of(NodeId(index as u16)).cloned(),
    };
    let allowed = nodes..=shards.max(nodes);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // With the same workers the config need not be written again, which a full disk would refuse.
    let workers_of = |old: &Config| old.nodes.iter().map(|it| it.workers.map(usize::from)).sum();
    let workers = options.workers.or(old.as_ref().and_then(workers_of));
    let workers = workers.unwrap_or((cores / 2).min(shards).max(nodes));
    require(
        allowed.contains(&workers),
        format!("--workers must be at least one a node ({nodes}), at most one a shard ({shards})"),
    )?;
    let node = |index: usize| NodeConfig {
        id: NodeId(index as u16),
        address: format!("127.0.0.{}", FIRST_HOST + index),
        workers: Some(even_share(workers, nodes, index).try_into().unwrap_or(u16::MAX)),
        zone: zone_of(index),
        ..NodeConfig::default()
    };
    let password_file = options.password_file.resolve(
        guarded.as_ref().and_then(|it| it.password_file.as_ref()),
        |file| vec![file],
        ["--password-file", "--no-password"],
    )?;
    let acl_file = options.acl_file.resolve(
        guarded.as_ref().and_then(|it| it.acl_file.as_ref()),
        |file| vec![file],
        ["--acl-file", "--no-acl-file"],
    )?;
    let tls = options.tls.resolve(
        guarded.as_ref().and_then(|it| it.tls.as_ref()),
        |tls| vec![&tls.ca, &tls.cert, &tls.key],
        ["--tls-ca", "--no-tls"],
    )?;
    let archive = options.archive.resolve(
        guarded.as_ref().and_then(|it| it.archive.as_ref()),
        |_| Vec::new(),
        ["--archive", "--no-archive"],
    )?;
    let archive_keep = options.archive_keep.or(guarded.map(|it| it.archive_keep));
    let (name, old_etcd) = old.map(|old| (old.name, old.etcd)).unzip();
    let mut config = Config {
        name: name.unwrap_or_else(|| format!("up-{:016x}", rand::random::<u64>())),
        shards,
        copies: Some(copies),
        port: options.port,
        etcd: options.etcd.clone().or(old_etcd).unwrap_or_default(),
        password_file,
        acl_file,
        tls,
        archive,
        archive_keep: archive_keep.unwrap_or(Config::default().archive_keep),
        tuning: options.tuning.clone(),
        nodes: (0..nodes).map(node).collect(),
        ..Config::default()
    };
    config.anchor_at(&std::env::current_dir()?);
    let tls_files = config.tls.iter_mut().flat_map(|it| [&mut it.ca, &mut it.cert, &mut it.key]);
    for file in tls_files.chain(&mut config.password_file).chain(&mut config.acl_file) {
        *file = relative_to(dir, file).unwrap_or(file.clone());
    }
    // These two stay relative, so that the directory can be moved.
    (config.dir, config.peer_secret_file) = (".".into(), Some(SECRET_FILE.into()));
    config.validate()?;
    Ok(config)
}

/// Whether it is missing or plainly damaged. Only this cluster's processes know it, so a new one will do.
fn is_secret_lost(path: &Path) -> bool {
    match fs::read_to_string(path) {
        // Every release has written it in this form.
        Ok(secret) => blake3::Hash::from_hex(secret.trim_end()).is_err(),
        Err(error) => {
            matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData)
                || tidemark_log::is_media_error(&error)
        }
    }
}

/// A setting that is fixed when a cluster is made: as it `was` then, or else as `asked` now.
fn unchanged(
    dir: &Path,
    flag: &str,
    asked: Option<usize>,
    was: Option<usize>,
) -> Result<Option<usize>, NodeError> {
    match (asked, was) {
        (Some(asked), Some(was)) if asked != was => Err(NodeError::Invalid(format!(
            "{} was made with --{flag} {was}, and cannot run with --{flag} {asked}; \
             leave the flag out, or choose another --dir",
            dir.display()
        ))),
        _ => Ok(asked.or(was)),
    }
}

/// Unless a witness has the record, the coordinator could only wait, beside an empty store where the
/// real one goes.
fn check_store(dir: &Path, config: &Config) -> Result<(), NodeError> {
    let store = dir.join("coordinator");
    let has_record = |node: fs::DirEntry| children(&node.path(), RECORD_PREFIX).next().is_some();
    if !config.etcd.is_empty()
        || EmbeddedStore::exists_in(&store)
        || children(dir, "node-").any(has_record)
    {
        return Ok(());
    }
    match children(dir, "node-").find(|node| children(&node.path(), "shard-").next().is_some()) {
        Some(node) => Err(NodeError::MissingStore { store, data: node.path() }),
        None => Ok(()),
    }
}

pub(super) fn children(
    dir: &Path,
    prefix: &'static str,
) -> impl Iterator<Item = fs::DirEntry> + use<> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter(move |entry| entry.file_name().to_string_lossy().starts_with(prefix))
}

/// Durably replaces a file. One that is already right is left alone, since the disk may be full.
pub(super) fn save(path: &Path, text: &str, mode: u32) -> Result<(), NodeError> {
    if fs::read_to_string(path).is_ok_and(|old| old == text) {
        return Ok(());
    }
    let mut fresh = path.as_os_str().to_owned();
    fresh.push(".tidemark-new");
    let write = || {
        // What a crash has left under that name would keep its own mode.
        let _ = fs::remove_file(&fresh);
        let mut file = File::options().write(true).create_new(true).mode(mode).open(&fresh)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&fresh, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()
    };
    write().map_err(NodeError::file("write", path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_in_the_directory_is_remembered_through_its_links() {
        let scratch = tempfile::tempdir().unwrap();
        let (dir, alias) = (scratch.path().join("dir"), scratch.path().join("alias"));
        fs::create_dir_all(dir.join("v1")).unwrap();
        std::os::unix::fs::symlink("v1", dir.join("now")).unwrap();
        std::os::unix::fs::symlink("dir", &alias).unwrap();
        for top in [&dir, &alias, &dir.join("../dir")] {
            assert_eq!(relative_to(&dir, &top.join("now/password")), Some("./now/password".into()));
        }
        assert_eq!(relative_to(&dir, &dir.join("../password")), None);
    }
}
