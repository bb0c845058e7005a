//! The cluster as the coordinator last recorded it, and the feed that keeps copies up to date.
//!
//! The coordinator feeds the workers, and each worker feeds the clients that subscribe to it, so
//! the coordinator's work does not grow with the number of clients.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_dpr::{
    ClusterId, Cut, Epoch, Frontier, Incarnation, MirrorStream, NodeId, Position, Recovery,
    ShardId, WorldLine,
};

use crate::{EraId, Eras, Masters, Point, TokenKey, Uptime, Zone, Zones};

const MAX_MARGIN: Duration = Duration::from_secs(600);
const MAX_UPTIME_STEP: Duration = Duration::from_secs(60);
const TIME_TO_STORE: Duration = Duration::from_millis(300);

/// Counts the coordinators' writes to their store. Of two views, the higher revision is the newer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Revision(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId {
    pub node: NodeId,
    pub index: u16,
}

impl WorkerId {
    /// The name under which a node's supervisor gives signs of life. No worker has it.
    pub fn supervisor(node: NodeId) -> WorkerId {
        WorkerId { node, index: u16::MAX }
    }
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "worker {} of node {}", self.index, self.node)
    }
}

/// What every process of the cluster must agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub shards: usize,
    /// How many nodes' disks hold a version before it counts as persisted.
    pub copies: usize,
    pub max_loss: Duration,
    pub session_ttl: Duration,
    /// How long a worker may answer after it last asked the coordinator and was granted leave.
    pub lease: Duration,
}

impl Settings {
    pub const MAX_UPTIME_LEAD: Duration = MAX_UPTIME_STEP.saturating_add(TIME_TO_STORE);
    /// A longer lease is renewed as often as one of this length. Each grant also confirms the clients'
    /// feeds, and their timeouts do not grow with the lease.
    pub const MAX_PACING_LEASE: Duration = Duration::from_millis(1200);

    /// How long a sound machine may be held up. Every verdict on one that is still heard counts in this, and not in
    /// leases, so a short lease finds a dead machine sooner and takes no slow one for dead.
    pub fn grace(&self) -> Duration {
        Settings::grace_of(self.lease)
    }

    pub fn grace_of(lease: Duration) -> Duration {
        lease.max(Duration::from_millis(600))
    }

    /// How many nodes keep each log. The spare third means that one slow disk delays nothing.
    pub fn full_copies(&self) -> usize {
        if self.copies == 1 { 1 } else { self.copies + 1 }
    }

    /// For how much uptime receipts and recovery cuts are kept: a token's life, which includes one lead,
    /// another for the view that judges it, and a margin for the [lag](Self::max_view_lag) of the one that dated it.
    pub fn retention(&self) -> Duration {
        let margin = self.session_ttl.clamp(Duration::from_secs(10), MAX_MARGIN);
        self.session_ttl + 2 * self.uptime_lead() + margin
    }

    /// A token lives for the whole session TTL only if the view that dates it lags by no more than this.
    #[inline]
    pub fn max_view_lag(&self) -> Duration {
        (self.session_ttl / 6).clamp(Duration::from_secs(1), MAX_MARGIN)
    }

    /// How often the leader of an idle cluster stores and announces the uptime.
    pub fn uptime_step(&self) -> Duration {
        (self.session_ttl / 16).min(MAX_UPTIME_STEP)
    }

    /// How far the leader may count past the announced uptime: a step, and time to store it.
    pub fn uptime_lead(&self) -> Duration {
        self.uptime_step() + TIME_TO_STORE
    }
}

/// The process that now stands for a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: SocketAddr,
    pub incarnation: Incarnation,
}

impl Member {
    /// The address of its node's first worker. The others listen on the ports that follow.
    pub fn node_address(&self, worker: WorkerId) -> SocketAddr {
        SocketAddr::new(self.address.ip(), self.address.port().wrapping_sub(worker.index))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// By index. `None` is a worker that has not joined yet.
    pub workers: Vec<Option<Member>>,
    /// Its shards and copies are moving away, and none will be given to it.
    pub is_draining: bool,
}

pub type Copies = SmallVec<[NodeId; 4]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub owner: NodeId,
    pub epoch: Epoch,
    pub phase: Phase,
    /// The nodes that keep the shard's log. The owner is one of them.
    pub copies: Copies,
    /// One of `copies` that no longer counts. It keeps its files until the rest hold everything.
    pub retiring: Option<NodeId>,
    /// The nodes on which it has been migrated, each with the worker that has it now.
    pub shifted: Vec<WorkerId>,
    pub migration_target: Option<MigrationTarget>,
}

impl Placement {
    /// A shard's first placement, on the first of `copies`.
    pub fn new(copies: Copies, phase: Phase) -> Placement {
        let (owner, epoch, shifted) = (copies[0], Epoch(1), Vec::new());
        Placement { owner, epoch, phase, copies, retiring: None, shifted, migration_target: None }
    }
}

/// Another worker of the owner's node, to which the shard is about to be migrated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationTarget {
    pub index: u16,
    /// A committed position, for it to load ahead of time.
    pub position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Out of service, frozen at the cut. The owner is to recover this position from its disk.
    Loading(Position),
    Serving,
    /// The owner is to stop, see everything committed and held by the next owner, and say so.
    Leaving {
        to: NodeId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// How many nodes the cluster began with. It fixes where shards start on each node.
    pub founders: usize,
    pub nodes: BTreeMap<NodeId, Node>,
    pub shards: Vec<Placement>,
}

/// How many of `items` fall to part `index` of `parts`, when item `i` goes to `i * parts / items`.
pub fn even_share(items: usize, parts: usize, index: usize) -> usize {
    ((index + 1) * items).div_ceil(parts) - (index * items).div_ceil(parts)
}

impl Layout {
    /// The one worker of `node` that may write the shard's files, as owner or as replica host of a copy.
    ///
    /// Founders get runs of consecutive shards and split them into runs among their workers, so
    /// that shards which share a realm share a fate. A shard stays there until it is migrated.
    pub fn worker_on(&self, node: NodeId, shard: ShardId) -> WorkerId {
        let (shards, founders) = (self.shards.len(), self.founders.min(self.shards.len()));
        let run = even_share(shards, founders, shard.index() * founders / shards);
        let place_in_run = shard.index() * founders % shards / founders;
        let workers = self.nodes.get(&node).map_or(1, |node| node.workers.len());
        let is_here = |it: &&WorkerId| it.node == node && usize::from(it.index) < workers;
        let shifted = self.shards[shard.index()].shifted.iter().find(is_here).copied();
        shifted.unwrap_or(WorkerId { node, index: (place_in_run * workers / run) as u16 })
    }

    pub fn owner(&self, shard: ShardId) -> WorkerId {
        self.worker_on(self.shards[shard.index()].owner, shard)
    }

    pub fn member(&self, worker: WorkerId) -> Option<Member> {
        *self.nodes.get(&worker.node)?.workers.get(usize::from(worker.index))?
    }

    /// Where to send a shard's requests, if it is serving.
    pub fn route(&self, shard: ShardId) -> Option<Member> {
        let is_serving = self.shards[shard.index()].phase == Phase::Serving;
        is_serving.then(|| self.member(self.owner(shard)))?
    }

    /// The owners of shards in service that have no process on record. That is so only after a
    /// cluster has been given new addresses.
    pub fn forgotten_owners(&self) -> impl Iterator<Item = WorkerId> + '_ {
        let has_gap = self.nodes.values().any(|node| node.workers.contains(&None));
        let placements =
            ShardId::all(self.shards.len()).zip(&self.shards).take_while(move |_| has_gap);
        let in_service = placements.filter(|(_, at)| !matches!(at.phase, Phase::Loading(_)));
        in_service.map(|(shard, _)| self.owner(shard)).filter(|&it| self.member(it).is_none())
    }

    pub fn members(&self) -> impl Iterator<Item = (WorkerId, Member)> + '_ {
        self.nodes.iter().flat_map(|(&node, record)| {
            let workers = (0..).map(move |index| WorkerId { node, index }).zip(&record.workers);
            workers.filter_map(|(worker, member)| Some((worker, (*member)?)))
        })
    }
}

/// Drawn at random by each run of `tidemark restore`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreId(pub u64);

impl RestoreId {
    /// The upper half of the id of a restore that replaces only some shards.
    const OF_SOME_SHARDS: u64 = u32::from_le_bytes(*b"some") as u64;

    /// The same for a switchover, which closes a cluster and changes no key.
    const OF_SWITCHOVER: u64 = u32::from_le_bytes(*b"over") as u64;
    /// Closes a cluster for good, since a standby has been promoted from its archive.
    pub const REPLACED: RestoreId = RestoreId(u64::from_le_bytes(*b"replaced"));

    /// Closes a cluster that has started, until it has read that no standby was promoted meanwhile.
    pub const STARTED: RestoreId = RestoreId(u64::from_le_bytes(*b"starting"));
    /// The same for one that has only stood still, and opens soon even if its archive is away.
    pub const RESUMED: RestoreId = RestoreId(u64::from_le_bytes(*b"resuming"));
    /// The upper half of the id of a restore of every shard.
    const OF_ALL_SHARDS: u64 = u32::from_le_bytes(*b"full") as u64;
    /// The upper quarter of the id of a standby's. The next is from its source's id.
    const OF_STANDBY: u64 = u16::from_le_bytes(*b"sb") as u64;
    /// Set by the command that opens a standby without its archive.
    const TAKEN_OVER: u64 = 1 << 31;

    pub fn of_all_shards(random: u32) -> RestoreId {
        RestoreId(RestoreId::OF_ALL_SHARDS << 32 | u64::from(random))
    }

    pub fn of_standby(source: ClusterId, random: u32) -> RestoreId {
        let source = u64::from(source.0 as u16);
        RestoreId(RestoreId::OF_STANDBY << 48 | source << 32 | u64::from(random >> 2))
    }

    pub fn is_of_standby(self) -> bool {
        self.0 >> 48 == RestoreId::OF_STANDBY
    }

    /// Whether both are standbys' of one source.
    pub fn follows_same_source(self, other: RestoreId) -> bool {
        self.is_of_standby() && self.0 >> 32 == other.0 >> 32
    }

    /// An id that shuts this standby's follower out, and still shows whose keys the cluster has.
    pub fn taken_over(self) -> RestoreId {
        RestoreId(self.0 | RestoreId::TAKEN_OVER)
    }

    pub fn awaits_archive(self) -> bool {
        self == RestoreId::STARTED || self == RestoreId::RESUMED
    }

    pub fn of_switchover(random: u32) -> RestoreId {
        RestoreId(RestoreId::OF_SWITCHOVER << 32 | u64::from(random))
    }

    pub fn is_of_switchover(self) -> bool {
        self.0 >> 32 == RestoreId::OF_SWITCHOVER
    }

    /// False if it only keeps clients out.
    pub fn changes_keys(self) -> bool {
        !self.is_of_switchover() && self != RestoreId::REPLACED && !self.awaits_archive()
    }

    pub fn of_some_shards(random: u32) -> RestoreId {
        RestoreId(RestoreId::OF_SOME_SHARDS << 32 | u64::from(random))
    }

    pub fn is_of_some_shards(self) -> bool {
        self.0 >> 32 == RestoreId::OF_SOME_SHARDS
    }
}

/// A restore that has not finished. The cluster serves nobody else, even if it never does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub id: RestoreId,
    /// Whether the cluster's keys are a restore's. Until then they could be a client's.
    pub is_filling: bool,
    /// The shards that a restore of only some may have emptied, in order. The next must have them all.
    pub shards: Vec<ShardId>,
}

impl Restore {
    /// One that has changed no key.
    pub fn closing(id: RestoreId) -> Restore {
        Restore { id, is_filling: false, shards: Vec::new() }
    }

    /// Whether a restore of `chosen`, which is in order, would leave a shard of this one unfinished.
    pub fn reaches_beyond(&self, chosen: &[ShardId]) -> bool {
        self.shards.iter().any(|shard| chosen.binary_search(shard).is_err())
    }
}

/// A hash of an archive's URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub revision: Revision,
    /// Drawn at random when the cluster was founded.
    pub cluster: ClusterId,
    /// Only peers are given the one that gateways use.
    pub token_key: TokenKey,
    pub settings: Settings,
    pub layout: Layout,
    pub frontier: Frontier,
    pub restore: Option<Restore>,
    /// The last restore that opened the cluster again. By this it knows that no other took its place.
    pub restored: Option<RestoreId>,
    pub eras: Eras,
    pub uptime: Uptime,
    /// The last that was recorded for each shard. It may be over, so read it by [`View::stream`].
    pub streams: BTreeMap<ShardId, MirrorStream>,
    pub zones: Zones,
    pub masters: Masters,
    /// The shards that may commit in one zone, since they have no working copy in another.
    pub in_one_zone: BTreeSet<ShardId>,
    /// The archives that it has claimed. Its leader adds only to the last.
    pub archives: Vec<ArchiveId>,
}

/// Each change sets something to a value, so applying one that a view already has does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Cut(Cut),
    Node(NodeId, Node),
    Shard(ShardId, Placement),
    /// This world-line has ended, and the next has begun.
    RolledBack(WorldLine, Arc<Recovery>),
    Forget(WorldLine),
    Restore(Restore),
    Restored(RestoreId),
    /// An era has ended at this point, and this one has begun.
    Era(Point, EraId),
    Uptime(Uptime),
    Streams(Vec<(ShardId, MirrorStream)>),
    Zone(NodeId, Option<Zone>),
    /// The changes before it have added a master, or taken one away.
    Masters,
    InOneZone(ShardId, bool),
    /// This is now the last of the archives.
    Archive(ArchiveId),
    /// It no longer waits for its archive.
    Reopened,
}

/// Everything that changed since the feed's previous item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub revision: Revision,
    pub changes: Vec<Change>,
    pub fenced: WorldLine,
}

impl Step {
    /// Whether it changes more than what is committed.
    pub fn changes_layout(&self) -> bool {
        let is_routine = |it: &Change| {
            matches!(
                it,
                Change::Cut(_) | Change::Forget(_) | Change::Uptime(_) | Change::Streams(_)
            )
        };
        !self.changes.iter().all(is_routine)
    }
}

/// A feed starts with a whole view, and goes on in steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Feed {
    Whole(Box<View>),
    Step(Step),
}

/// Stands for a whole view, to someone whose own may differ only in what is committed. A layout of
/// 8,192 shards takes over 100 kB, and a new leader has a thousand workers to tell within a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// Of all that the other two do not set.
    digest: [u8; 32],
    eras: Eras,
    step: Step,
}

impl View {
    pub fn point(&self) -> Point {
        self.eras.point(&self.frontier)
    }

    /// What has the cluster closed to clients.
    pub fn closed_by(&self) -> Option<RestoreId> {
        self.restore.as_ref().map(|it| it.id)
    }

    pub fn archives_to(&self, id: ArchiveId) -> bool {
        self.archives.last() == Some(&id)
    }

    /// The one stream from which a mirror's offer for the shard is taken.
    pub fn stream(&self, shard: ShardId) -> Option<MirrorStream> {
        self.streams.get(&shard).copied().filter(|&stream| self.is_current(shard, stream))
    }

    /// Whether a stream is of the present world-line, and of its shard's present epoch.
    pub fn is_current(&self, shard: ShardId, stream: MirrorStream) -> bool {
        stream.worldline == self.frontier.worldline
            && self.layout.shards.get(shard.index()).is_some_and(|it| it.epoch == stream.epoch)
    }

    /// A start from a snapshot uses revisions again, so they order only the views of one era.
    pub fn is_later_than(&self, other: &View) -> bool {
        let theirs = other.point();
        if self.point().era == theirs.era {
            self.revision > other.revision
        } else {
            self.eras.include(theirs)
        }
    }

    pub fn outline(&self) -> Outline {
        let changes = vec![Change::Cut(self.frontier.cut.clone()), Change::Uptime(self.uptime)];
        let step = Step { revision: self.revision, changes, fenced: self.frontier.fenced };
        Outline { digest: self.digest(), eras: self.eras.newest(), step }
    }

    /// What this view would become by following the outlined one, if the outline is enough to say.
    pub fn fill_in(&self, outline: Outline) -> Option<View> {
        let mut view = (outline.digest == self.digest()).then(|| self.clone())?;
        view.eras.follow(&outline.eras)?;
        view.follow(&Feed::Step(outline.step));
        Some(view)
    }

    fn digest(&self) -> [u8; 32] {
        let View {
            revision: _,
            cluster,
            token_key,
            settings,
            layout,
            frontier,
            restore,
            restored,
            eras,
            uptime: _,
            streams,
            zones,
            masters,
            in_one_zone,
            archives,
        } = self;
        let Frontier { worldline, cut: _, recoveries, fenced: _ } = frontier;
        let rest = (cluster, token_key, settings, layout, worldline, recoveries, restore, restored);
        let rest = (rest, eras.oldest(), streams, zones, masters, in_one_zone, archives);
        blake3::hash(&postcard::to_stdvec(&rest).expect("a vector takes any write")).into()
    }

    /// Takes an item of a feed. A view never goes back, so a feed that lags is harmless.
    pub fn follow(&mut self, feed: &Feed) {
        let known = self.frontier.fenced;
        let fenced = match feed {
            Feed::Whole(view) => {
                if view.revision > self.revision {
                    self.clone_from(view);
                }
                view.frontier.fenced
            }
            Feed::Step(step) => {
                if step.revision > self.revision {
                    self.revision = step.revision;
                    step.changes.iter().for_each(|change| self.apply(change));
                }
                step.fenced
            }
        };
        self.frontier.fenced = known.max(fenced);
    }

    pub fn apply(&mut self, change: &Change) {
        let frontier = &mut self.frontier;
        match change {
            Change::Cut(cut) => frontier.cut.clone_from(cut),
            Change::Node(id, node) => drop(self.layout.nodes.insert(*id, node.clone())),
            Change::Shard(id, placement) => self.layout.shards[id.index()].clone_from(placement),
            Change::RolledBack(ended, recovery) => {
                frontier.recoveries.insert(*ended, recovery.clone());
                frontier.worldline = frontier.worldline.max(ended.next());
            }
            Change::Forget(ended) => drop(frontier.recoveries.remove(ended)),
            Change::Restore(restore) => self.restore = Some(restore.clone()),
            Change::Restored(id) => (self.restore, self.restored) = (None, Some(*id)),
            Change::Reopened => self.restore = None,
            Change::Era(end, next) => self.eras.begin_after(*end, *next),
            Change::Uptime(uptime) => self.uptime = *uptime,
            Change::Streams(streams) => self.streams.extend(streams.iter().copied()),
            Change::Zone(node, zone) => self.zones.set(*node, zone.clone()),
            Change::InOneZone(shard, true) => drop(self.in_one_zone.insert(*shard)),
            Change::InOneZone(shard, false) => drop(self.in_one_zone.remove(shard)),
            Change::Archive(id) => {
                self.archives.retain(|it| it != id);
                self.archives.push(*id);
            }
            Change::Masters => self.masters = self.masters.under(&self.layout),
        }
    }
}
