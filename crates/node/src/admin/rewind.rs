//! The work of `tidemark rewind`: finding out what going back to an old store would lose, and whether
//! the logs allow it. It reads the disks of whichever nodes are on this machine.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

pub use tidemark_coordinator::advise_doing_without;
use tidemark_coordinator::{CoordinatorStore, Rewind, Site, StoreReply, StoreRequest};
use tidemark_dpr::{Incarnation, NodeId, ShardId, WallTime, WorldLine};
use tidemark_log::{LoadError, Volume};
use tidemark_proto::{Kept, LogCheck, Mark};
use tidemark_runtime::Clock;
use tidemark_worker::{LogReader, MarkFile, RECORD_PREFIX, record_in};

use crate::data_dir::DataDirError;
use crate::stores::embedded::EmbeddedStore;
use crate::{Cluster, Machine, ProcessList, Role, State, up};

const CALL_TIMEOUT: Duration = Duration::from_millis(200);
/// A leader writes to etcd ten times in this long.
const WATCH_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum RewindError {
    #[error("node {0} is running; stop every node first")]
    Running(NodeId),
    #[error("the store in etcd is in use by a running cluster; stop every node of it first")]
    InUse,
    #[error(
        "the store in etcd is that of a cluster with a worker at {0}, and this machine has none of \
         that cluster's own disks. Nothing has been changed. To make a second cluster, restore a \
         backup into a new one with its own `name`"
    )]
    OtherClusters(SocketAddr),
    #[error("cannot use the record in {0}: {1}")]
    Record(PathBuf, String),
    #[error("run this on a machine that has a coordinator")]
    Elsewhere,
    #[error(
        "there is no store to go back to; put a copy of it in place first, or give `--from` a \
         directory with a node's files `record.*`"
    )]
    NoStore,
    #[error("cannot use the coordinator's store: {0}")]
    Store(String),
    #[error(
        "the logs no longer reach back to this store, so nothing has been changed. Put a newer store \
         in its place, or restore a backup to a new cluster. {0}"
    )]
    OutOfReach(String),
    /// Rewinding without these shards, of so many, would get past it.
    #[error("{}", RewindError::OutOfReach(.why.clone()))]
    ShardsOutOfReach { why: String, shards: Vec<ShardId>, count: usize },
    #[error(
        "`--without` must name only shards of this cluster, which has 0 to {0}, and not all of them"
    )]
    Without(usize),
}

/// A rewind that has been found possible, as far as this machine can tell.
pub struct Plan {
    /// The last change that is kept, and its world-line.
    pub kept: (Mark, WorldLine),
    /// The newest change that a node on this machine has seen.
    pub seen: Option<Mark>,
    /// The latest time of any such change. With two histories, it need not be the newest one's.
    seen_at: WallTime,
    /// The shards whose logs could not be checked, since no disk here is known to be theirs.
    pub unchecked: Vec<ShardId>,
    /// The shards whose only disk is empty, and those that the operator has named.
    pub lost: Vec<ShardId>,
    nodes: Vec<NodeId>,
    rewind: Rewind,
    store: Box<dyn CoordinatorStore>,
}

impl Plan {
    /// Reads every log that it can find. It changes nothing that they or the store hold. The record
    /// is the store's, unless it is to come `from` a directory with a node's files. The logs of the
    /// shards that it may do `without` need not reach back to it.
    pub fn make(
        cluster: &Cluster,
        from: Option<&Path>,
        without: &[ShardId],
    ) -> Result<Plan, RewindError> {
        if let Some((&node, _)) = cluster.machines.iter().find(|it| is_running(cluster, it)) {
            return Err(RewindError::Running(node));
        }
        let unusable = |dir: &Path, why| RewindError::Record(dir.to_owned(), why);
        let read = |dir| Ok((dir, newest_record_in(dir).map_err(|why| unusable(dir, why))?));
        let given = from.map(read).transpose()?;
        let mut store = open_store(cluster, given.is_some())?;
        let found = match store.call(StoreRequest::Read) {
            StoreReply::Contents(found) => found,
            other => return Err(failure(other)),
        };
        let has_store = !found.entries.is_empty();
        let mut rewind = match &given {
            _ if has_store => Rewind::of(found).map_err(RewindError::Store),
            Some((dir, kept)) => Rewind::of_record(found, kept).map_err(|why| unusable(dir, why)),
            None => Err(RewindError::NoStore),
        }?;
        let open = |&node: &NodeId| (node, Arc::new(cluster.data_dir(node)) as Arc<dyn Volume>);
        let candidates = possible_owners(cluster);
        // A mark counts whoever's disk it is on. Each directory is unlocked before the next is opened.
        let files = || {
            let disks = candidates.values().flatten().map(open);
            disks.map(|(_, disk)| MarkFile::new(disk, 0, Incarnation(0)))
        };
        let stored = rewind.mark();
        if !cluster.config.etcd.is_empty() {
            let has_disk =
                files().flat_map(|it| it.traces()).any(|it| it.cluster == stored.cluster);
            check_shared_store(cluster, &rewind, &mut *store, has_disk)?;
        }
        // With no store, only the disks say which cluster this is.
        let clusters = || files().flat_map(|it| it.traces()).map(|it| it.cluster);
        let is_foreign =
            || clusters().next().is_some() && clusters().all(|it| it != stored.cluster);
        match &given {
            Some((dir, _)) if !has_store && is_foreign() => {
                return Err(unusable(dir, "it is another cluster's".to_owned()));
            }
            Some((dir, kept)) => rewind.start_from(kept).map_err(|why| unusable(dir, why))?,
            None => files().filter_map(|it| it.record()).for_each(|kept| rewind.catch_up(&kept)),
        }
        let mark = rewind.mark();
        let marks = files().flat_map(|it| it.traces()).chain(rewind.lacks());
        let marks = marks.chain(rewind.disputed()).chain(from.map(|_| stored));
        let marks: Vec<_> = marks.filter(|it| it.cluster == mark.cluster).collect();
        let seen = marks.iter().copied().max_by_key(Mark::age_order);
        let seen_at = marks.iter().map(|it| it.at).max().unwrap_or(mark.at);
        for files in files() {
            files.record().iter().for_each(|kept| rewind.note_record(kept));
            files.note().iter().for_each(|note| rewind.note_dispute(note));
        }
        let owners = candidates.values().filter_map(|nodes| owner_among(cluster, nodes));
        let disks: BTreeMap<_, _> = owners.map(|node| open(&node)).collect();
        let nodes: Vec<NodeId> = cluster.config.nodes.iter().map(|node| node.id).collect();
        let is_empty = |node: &NodeId| {
            let has_no_mark = |disk| MarkFile::new(disk, 0, Incarnation(0)).newest().is_none();
            disks.get(node).cloned().is_some_and(has_no_mark)
                && cluster.data_dir(*node).survey().is_ok_and(|(_, shards)| shards.is_empty())
        };
        let mut lost =
            lost_shards(&rewind, &nodes.iter().copied().filter(is_empty).collect::<Vec<_>>());
        let count = rewind.shards().count();
        lost.extend(without);
        lost.sort();
        lost.dedup();
        if lost.len() >= count || lost.iter().any(|shard| shard.index() >= count) {
            return Err(RewindError::Without(count - 1));
        }
        rewind.do_without(without);
        let unchecked = check_logs(&rewind, &disks, &nodes, &lost)?;
        let kept = (mark, rewind.worldline());
        Ok(Plan { kept, seen, seen_at, unchecked, lost, nodes, rewind, store })
    }

    pub fn stays_closed(&self) -> bool {
        self.rewind.stays_closed()
    }

    pub fn carry_out(mut self) -> Result<(), RewindError> {
        let now = Clock::new().now().wall;
        // A lost shard's disk may be put back before the cluster starts.
        let unchecked = [self.unchecked, self.lost].concat();
        let seen = self.seen.map(|it| Mark { at: self.seen_at, ..it });
        let swap = self.rewind.into_swap(seen, &self.nodes, &unchecked, now, rand::random());
        match self.store.call(StoreRequest::Swap(swap)) {
            StoreReply::Swapped => Ok(()),
            other => Err(failure(other)),
        }
    }
}

fn is_running(cluster: &Cluster, (node, machine): &(&NodeId, &Machine)) -> bool {
    // A copy of `up`'s directory names the original's ports. With etcd it names its store too.
    if cluster.is_local && cluster.config.etcd.is_empty() {
        let lists = [up::PROCESS_LIST_NAME.to_owned(), format!("node-{node}")];
        let mut processes = lists.iter().flat_map(|name| ProcessList::read(&machine.dir, name));
        return processes.any(|process| process.state != State::Gone);
    }
    TcpStream::connect_timeout(&machine.address(Role::Supervisor), CALL_TIMEOUT).is_ok()
}

/// A copy's config may name the original's store in etcd, so the record says whose that is, and where
/// its nodes run. `has_disk` is whether this machine has a disk with that cluster's id.
fn check_shared_store(
    cluster: &Cluster,
    rewind: &Rewind,
    store: &mut dyn CoordinatorStore,
    has_disk: bool,
) -> Result<(), RewindError> {
    let machines = || cluster.machines.iter();
    let nodes = machines().map(|(&node, it)| (node, it.address(Role::Worker(0)))).collect();
    let site = Site { nodes, ..Site::default() };
    let here = || machines().filter(|(_, it)| is_here(it)).map(|(&node, _)| node);
    let is_copy = |node| cluster.data_dir(node).survey().is_ok_and(|(origin, _)| origin.is_copy);
    if let Some(address) = here().find_map(|node| rewind.elsewhere(&site, node))
        && (!has_disk || here().any(is_copy))
    {
        return Err(RewindError::OtherClusters(address));
    }
    let mut revision = || match store.call(StoreRequest::ReadRevision) {
        StoreReply::Revision(revision) => Ok(revision),
        other => Err(failure(other)),
    };
    let before = revision()?;
    thread::sleep(WATCH_FOR);
    let mut unlisted = rewind.nodes().filter(|it| !site.nodes.values().any(|listed| listed == it));
    if revision()? != before
        || unlisted.any(|it| TcpStream::connect_timeout(&it, CALL_TIMEOUT).is_ok())
    {
        return Err(RewindError::InUse);
    }
    Ok(())
}

fn newest_record_in(dir: &Path) -> Result<Kept, String> {
    let files = fs::read_dir(dir).map_err(|error| error.to_string())?.flatten();
    let mut records = Vec::new();
    for file in files.filter(|it| it.file_name().to_string_lossy().starts_with(RECORD_PREFIX)) {
        records.extend(record_in(&fs::read(file.path()).map_err(|error| error.to_string())?));
    }
    let newest = records.into_iter().max_by_key(|it| it.edition.age_order());
    newest.ok_or_else(|| format!("it has no intact file `{RECORD_PREFIX}*`"))
}

fn is_here(machine: &Machine) -> bool {
    // A node that listens on every address may be reached at a router's.
    machine.listen_ip.is_unspecified() || UdpSocket::bind((machine.listen_ip, 0)).is_ok()
}

/// Each data directory on this machine, with the nodes whose disk it may be.
/// Every machine may listen on all its addresses, and have its disk at the same path.
fn possible_owners(cluster: &Cluster) -> BTreeMap<PathBuf, Vec<NodeId>> {
    let mut owners = BTreeMap::<_, Vec<_>>::new();
    for (&node, machine) in cluster.machines.iter().filter(|(_, it)| is_here(it)) {
        if let Ok(path) = machine.data_dir.canonicalize()
            && path.is_dir()
            && !matches!(cluster.data_dir(node).root(), Err(DataDirError::OtherNode { .. }))
        {
            owners.entry(path).or_default().push(node);
        }
    }
    owners
}

/// Whose disk a directory is, by what it holds or else by this machine's addresses. If neither tells,
/// it is left unread, and the nodes check their own logs as they start.
fn owner_among(cluster: &Cluster, nodes: &[NodeId]) -> Option<NodeId> {
    if let &[node] = nodes
        && !cluster.data_dir(node).survey().is_ok_and(|(_, shards)| shards.is_empty())
    {
        return Some(node);
    }
    let has_address_here = |node: &&NodeId| {
        let machine = &cluster.machines[node];
        UdpSocket::bind((machine.source_ip().unwrap_or(machine.ip), 0)).is_ok()
    };
    let mut here = nodes.iter().filter(has_address_here);
    here.next().copied().filter(|_| here.next().is_none())
}

fn open_store(cluster: &Cluster, may_make: bool) -> Result<Box<dyn CoordinatorStore>, RewindError> {
    let mut machines = cluster.machines.values();
    let machine =
        machines.find(|it| it.runs_coordinator && is_here(it)).ok_or(RewindError::Elsewhere)?;
    if cluster.config.etcd.is_empty() && !EmbeddedStore::exists_in(&machine.store_dir()) {
        if !may_make {
            return Err(RewindError::NoStore);
        }
        let dir = machine.store_dir();
        make_dir_for_parents_owner(&dir)
            .map_err(|error| RewindError::Store(format!("{}: {error}", dir.display())))?;
    }
    crate::open_store(cluster, machine, EmbeddedStore::open_to_rewind)
        .map_err(|error| RewindError::Store(error.to_string()))
}

/// Root may make the store of a service that runs as another user.
fn make_dir_for_parents_owner(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let Some(parent) = dir.parent().filter(|_| !dir.exists()) else { return Ok(()) };
    make_dir_for_parents_owner(parent)?;
    fs::DirBuilder::new().mode(0o700).create(&dir)?;
    if rustix::process::geteuid().is_root() {
        let owner = parent.metadata()?;
        lchown(&dir, Some(owner.uid()), Some(owner.gid()))?;
    }
    fs::File::open(parent)?.sync_all()
}

fn failure(reply: StoreReply) -> RewindError {
    RewindError::Store(match reply {
        StoreReply::Failed(reason) => reason,
        _ => "a coordinator has just written to it; stop every node first".to_owned(),
    })
}

/// With one copy, the shards of the nodes whose disks are `empty`, if that leaves any others.
fn lost_shards(rewind: &Rewind, empty: &[NodeId]) -> Vec<ShardId> {
    let lost = rewind.shards().filter(|(.., copies)| copies.iter().all(|it| empty.contains(it)));
    let lost: Vec<_> = lost.map(|(shard, ..)| shard).collect();
    if rewind.has_one_copy() && lost.len() < rewind.shards().count() { lost } else { Vec::new() }
}

/// Fails if some shard falls short here. Returns those of which this machine has nothing to say.
fn check_logs(
    rewind: &Rewind,
    disks: &BTreeMap<NodeId, Arc<dyn Volume>>,
    nodes: &[NodeId],
    lost: &[ShardId],
) -> Result<Vec<ShardId>, RewindError> {
    let cluster = rewind.mark().cluster;
    let reader = |disk: &Arc<dyn Volume>| LogReader::new(disk.clone(), cluster);
    let readers: BTreeMap<_, _> = disks.iter().map(|(node, disk)| (node, reader(disk))).collect();
    let mut unchecked = Vec::new();
    let (mut shortfall, mut short) = (None, lost.to_vec());
    for (shard, position, copies) in rewind.shards().filter(|it| !lost.contains(&it.0)) {
        let (check, mut errors) = (LogCheck { cluster, shard, position }, Vec::new());
        let mut here = copies.iter().filter_map(|node| readers.get(node));
        if here.any(|reader| reader.check(check).map_err(|error| errors.push(error)).is_ok()) {
            continue;
        }
        // A log that ends too soon may only have lagged. But all of a shard's logs are cut together.
        let is_cut = |error: &&LoadError| !matches!(error, LoadError::Behind { .. });
        if !copies.iter().any(|node| nodes.contains(node) && !disks.contains_key(node)) {
            let none = format!("shard {shard}: none of its nodes is in the config");
            shortfall.get_or_insert(errors.last().map_or(none, LoadError::to_string));
            short.push(shard);
        } else if let Some(error) = errors.iter().find(is_cut) {
            return Err(RewindError::OutOfReach(format!(
                "{error}. To try only the copies on other machines, move that directory aside"
            )));
        } else {
            unchecked.push(shard);
        }
    }
    let Some(why) = shortfall else { return Ok(unchecked) };
    short.sort();
    Err(RewindError::ShardsOutOfReach { why, shards: short, count: rewind.shards().count() })
}
