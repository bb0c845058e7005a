//! What a worker's components share: the view, the loaded shards, and its output queues.
//!
//! A component owns its own state and is lent the [`Context`] for each call. No component can call
//! another, so whatever involves two of them is in [`Worker`](super::Worker).

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClientId, ClusterId, Now, ShardId, Time, Timers, Version};
use tidemark_membership::Uplink;
use tidemark_proto::{Ack, Job, Link, Links, RestoreId, Trust, View};
use tidemark_store::Audience;

use super::WorkerConfig;
use super::disk::{DiskTask, Inventory, Work};
use super::grants::Grants;
use super::mirrors::Holds;
use super::shard::{Garbage, Shards};

/// How often to look at timeouts, expiry and compaction while any shard has work outstanding.
pub(super) const CHORES_EVERY: Duration = Duration::from_millis(5);
/// Owners ask every second, so they have heard of any older progress.
const RECENT_PROGRESS: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Timer {
    /// A shard needs attention: it has a version to seal, a job to send or a report to make.
    Tend,
    /// Timeouts, expiry, loads, scrubs, tidying and the planning of snapshots.
    Chores,
    SnapshotStep,
    /// The next job may go to another node's copy.
    Outflow,
    /// Chains that were refused or have gone unanswered.
    Chains,
    /// The mirror may have become late, or be due its next frame.
    Mirror,
}

/// Who is at the other end of an accepted link.
#[derive(Clone, Copy)]
pub(super) struct Visitor {
    pub trust: Trust,
    /// The id from its `Hello`, if it is a client.
    pub client: Option<ClientId>,
    pub restore: Option<RestoreId>,
    /// Its cluster, if it is an owner that has named this very process as the replica host of its copies.
    pub owner_in: Option<ClusterId>,
    /// Its view names another process at this address, and so may be of another history.
    pub is_misdirected: bool,
}

impl Visitor {
    pub fn new(trust: Trust) -> Visitor {
        Visitor { trust, client: None, restore: None, owner_in: None, is_misdirected: false }
    }
}

pub(super) struct Context {
    pub config: WorkerConfig,
    pub view: Option<View>,
    pub shards: Shards,
    /// The highest open version that this worker has heard of in this world-line.
    pub highest: Version,
    /// Whether the worker is releasing its shards in order to exit.
    pub is_stopping: bool,
    /// Its mirror has been late, and no distant machine is heard.
    pub may_be_cut_off: bool,
    pub links: Links,
    /// By link index. A later link may reuse an index, so each entry names its own.
    visitors: Vec<Option<(Link, Visitor)>>,
    pub holds: Holds,
    pub grants: Grants,
    pub uplink: Uplink,
    pub disk: DiskQueue,
    pub garbage: Garbage,
    /// Who is subscribed to what.
    pub audience: Audience,
    pub timers: Timers<Timer>,
}

pub(super) struct DiskQueue {
    pub tasks: VecDeque<DiskTask>,
    pub files: Inventory,
    /// What the disk threads have read for loads and to open copies.
    pub bytes_read: u64,
    /// The count of the disk's progress, and when that last grew.
    pub progress: (u64, Option<Time>),
    /// Since when a trial write has hung or failed.
    pub failing_since: Option<Time>,
}

impl DiskQueue {
    pub fn push(&mut self, view: &View, shard: ShardId, work: Work) {
        self.tasks.push_back(DiskTask { cluster: view.cluster, shard, work, arrival: 0 });
    }

    /// What the owner is told at once, since the job may have to wait long for the disk.
    pub fn interim_acks(&self, now: Time, job: &Job) -> [Option<Ack>; 2] {
        let ago = self.progress.1.map(|at| now - at).filter(|&ago| ago < RECENT_PROGRESS);
        [job.interim_ack(self.bytes_read), ago.and_then(|ago| job.progress_ack(ago))]
    }
}

impl Context {
    pub fn new(config: WorkerConfig, now: Time) -> Context {
        let (files, mut timers) = (Inventory::new(&config.on_disk), Timers::default());
        timers.set(Timer::Chores, now);
        Context {
            view: None,
            shards: Shards::default(),
            highest: Version::default(),
            is_stopping: false,
            may_be_cut_off: false,
            links: Links::default(),
            visitors: Vec::new(),
            holds: Holds::default(),
            grants: Grants::new(config.tuning.grants),
            uplink: Uplink::new(&config.coordinators, config.relays.clone(), config.disk.cluster),
            disk: DiskQueue {
                tasks: VecDeque::new(),
                files,
                bytes_read: 0,
                progress: (0, None),
                failing_since: None,
            },
            garbage: Vec::new(),
            audience: Audience::default(),
            timers,
            config,
        }
    }

    /// Whether the view records this very process as the worker. Until then its shards and files
    /// are an earlier process's.
    pub fn is_admitted(&self) -> bool {
        let member = self.view.as_ref().and_then(|view| view.layout.member(self.config.worker));
        member == Some(self.config.member)
    }

    /// Whether shards may take new operations. They may not while they are being released or
    /// flushed.
    #[inline]
    pub fn is_open_for_work(&self) -> bool {
        !self.is_stopping && (!self.uplink.is_flushing() || planted("work through a flush"))
    }

    /// Whether clients' requests may run.
    #[inline]
    pub fn may_answer(&self, now: Now) -> bool {
        self.is_open_for_work() && self.uplink.has_lease(now) && !self.may_be_cut_off
    }

    #[inline]
    pub fn tend_by(&mut self, at: Time) {
        self.timers.set_by(Timer::Tend, at);
    }

    #[inline]
    pub fn visitor(&self, link: Link) -> Option<Visitor> {
        let (accepted, visitor) = (*self.visitors.get(link.index())?)?;
        (accepted == link).then_some(visitor)
    }

    pub fn set_visitor(&mut self, link: Link, visitor: Visitor) {
        self.visitors.resize(self.visitors.len().max(link.index() + 1), None);
        self.visitors[link.index()] = Some((link, visitor));
    }

    pub fn close(&mut self, now: Time, link: Link) {
        self.links.close(link);
        self.timers.set_by(Timer::Chores, now + CHORES_EVERY);
    }
}
