//! A worker serves shards on one thread, and keeps copies of other workers' logs.
//!
//! [`Worker`] is a state machine. It is handed network events, finished disk work and the time,
//! and it gives back bytes to send and [`DiskTask`]s. It never waits for anything: a request that
//! cannot run now is answered `Busy`. [`run()`] drives it with real sockets and threads.
//!
//! `requests` is the hot path, which keeps to a `budget` and ends in a `shard`. `ownership` follows
//! the view, which comes by the `uplink`. `copies` carries the logs, and all that blocks is in
//! `disk`. What is not yet committed is also in the `tail`, for `adoption` if this process dies.

mod adoption;
mod backlog;
mod budget;
mod copies;
mod disk;
pub mod import;
mod load_meter;
mod loads;
mod log_checks;
mod ownership;
mod payload;
mod preloads;
mod remote_preloads;
mod requests;
mod reserve;
mod shard;
mod subscribers;
mod tail;
mod taps;
#[cfg(test)]
mod tests;
mod uplink;
mod witness;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{
    Caller, ClientId, ClusterId, Incarnation, Now, ShardId, Time, TombstoneLimits, Version,
    WorldLine,
};
use tidemark_log::{Limits, SharedLogLimits, TailMemory};
use tidemark_proto::{
    DiskBacklog, DiskOrigin, Edition, Event, Link, Links, LogCheck, LostCounts, Member, Message,
    Phase, RestoreId, Trust, View, WorkerId,
};

use self::budget::Budget;
use self::copies::{Compactor, Copies, Scrubber, Space};
pub use self::disk::{DiskDone, DiskJob, DiskTask, Disks, Finished, ShardDisk};
use self::loads::Loads;
pub use self::log_checks::LogReader;
use self::preloads::Preloads;
use self::remote_preloads::RemotePreloads;
use self::shard::{Shard, Shards};
use self::subscribers::Subscribers;
use self::tail::Tail;
use self::taps::Backups;
use self::uplink::Uplink;
use self::witness::Shows;
pub use self::witness::{MARKS_PREFIX, MarkFile, Question, RECORD_PREFIX, has_later_bare_mark};

/// How often to look at timeouts, expiry and compaction while any shard has work outstanding.
const CHORES_EVERY: Duration = Duration::from_millis(5);
const IDLE_CHORES_EVERY: Duration = Duration::from_millis(100);
/// Left to requests between two steps of expiry, while more keys are due.
const EXPIRY_PAUSE: Duration = Duration::from_micros(100);
/// A disk that takes longer over a version may be short of processor time.
const DISK_AT_EASE: Duration = Duration::from_millis(60);
/// How long a stopping worker waits for its shards to be released and for the leader to let it go,
/// once nothing more is being persisted.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);
/// How long it then stays, so that the witnesses can be changed and its last messages leave.
const STOP_LINGER: Duration = Duration::from_millis(150);
/// Those that it sends as it exits may be lost, along with a relay that is stopping too.
const LAST_REPORTS_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Tuning {
    /// The longest that an operation waits for its version to be sealed.
    pub checkpoint: Duration,
    /// A shard is `Busy` while its uncommitted log and undo take more than this.
    pub max_uncommitted_bytes: usize,
    // The limit is off unless `max_memory` is set. `Knobs` in node/config.rs says what it gains,
    // why it is off and when to set it (journal/bug-E14a-uncommitted-work-is-not-counted.md).
    /// Commands that may grow the data are refused while this worker's shards take more.
    pub max_memory_bytes: Option<usize>,
    /// How far past that limit, at most, a token's write may be refused with a receipt of its own.
    pub refusal_reserve_bytes: usize,
    pub tombstones: TombstoneLimits,
    /// A shard's log is not compacted while it is shorter than this.
    pub min_log_bytes: u64,
    /// A log with more effects than this is cut for the sake of the next load, whatever its size.
    pub max_log_effects: u64,
    /// How much of a snapshot is read from memory between two batches of requests.
    pub snapshot_step_bytes: usize,
    pub snapshot_chunk_bytes: usize,
    /// How often one of this worker's shards has some of its files read back, and how much.
    pub scrub_every: Duration,
    pub scrub_step_bytes: u64,
    pub log: Limits,
    pub shared_log: SharedLogLimits,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            checkpoint: Duration::from_millis(50),
            max_uncommitted_bytes: 32 << 20,
            max_memory_bytes: None,
            // The write that crosses the limit may take two of these.
            refusal_reserve_bytes: 3 << 20,
            tombstones: TombstoneLimits::default(),
            min_log_bytes: 1 << 20,
            max_log_effects: 2_000_000,
            snapshot_step_bytes: 16 << 10,
            snapshot_chunk_bytes: 512 << 10,
            scrub_every: Duration::from_secs(2),
            scrub_step_bytes: 1 << 20,
            log: Limits::default(),
            shared_log: SharedLogLimits::default(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct WorkerConfig {
    pub worker: WorkerId,
    pub member: Member,
    pub node_workers: u16,
    /// Names this run of its node.
    pub supervisor: Incarnation,
    /// Earlier processes that are known to have exited.
    pub dead: Vec<Incarnation>,
    pub coordinators: Vec<SocketAddr>,
    /// By which to reach them, in order of choice. A small cluster has none.
    pub relays: Vec<SocketAddr>,
    /// The shards that had a directory on this node's disk at start-up.
    pub on_disk: Vec<ShardId>,
    pub disk: DiskOrigin,
    /// The newest mark that this node is known to have.
    pub mark: Option<Edition>,
    pub tuning: Tuning,
}

/// Why a worker has finished.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was asked to stop.
    Stopped,
    /// A coordinator will not have it, for this reason.
    Refused(String),
}

/// Who is at the other end of an accepted link.
#[derive(Clone, Copy)]
struct Visitor {
    trust: Trust,
    /// The id from its `Hello`, if it is a client.
    client: Option<ClientId>,
    restore: Option<RestoreId>,
    /// Its cluster, if it is an owner that has named this very process as the replica host of its copies.
    owner_in: Option<ClusterId>,
    /// Its view names another process at this address, and so may be of another history.
    is_misdirected: bool,
}

pub struct Worker {
    config: WorkerConfig,
    links: Links,
    /// By link index.
    visitors: Vec<Option<Visitor>>,
    /// The clients that named their cluster before this worker knew its own.
    early_hellos: BTreeMap<Link, (ClientId, ClusterId)>,
    view: Option<View>,
    uplink: Uplink,
    shows: Shows,
    subscribers: Subscribers,
    /// What its shards and the clients that it feeds have lost, by the world-line that ended.
    lost: BTreeMap<WorldLine, LostCounts>,
    /// What coordinators have asked for, until the driver takes it.
    log_checks: Vec<(Link, LogCheck)>,
    shards: Shards,
    tail: Option<Tail>,
    loads: Loads,
    /// What its disk threads have read for loads and to open copies.
    bytes_read: u64,
    /// The count of its disk's progress, and when that last grew.
    disk_progress: (u64, Option<Time>),
    preloads: Preloads,
    remote_preloads: RemotePreloads,
    copies: Copies,
    compactor: Compactor,
    space: Space,
    scrubber: Scrubber,
    backups: Backups,
    disk: VecDeque<DiskTask>,
    /// Things too large to free between two requests.
    garbage: Vec<Box<dyn Send>>,
    /// The highest open version that this worker has heard of in this world-line.
    highest: Version,
    budget: Budget,
    requests: u64,
    /// The bytes of large replies that each connection has been given for the events at hand.
    large_replies: BTreeMap<u32, usize>,
    /// When a shard next needs attention: a checkpoint, a job to send, a report.
    tend_at: Time,
    chores_at: Time,
    /// The place among its shards at which the last step of expiry was cut short, or else 0.
    expire_from: usize,
    /// It has been told to stop, and has put that off until its shards are on disk.
    is_stop_put_off: bool,
    /// Once it is stopping, when it gives up waiting.
    stop_at: Option<Time>,
    last_reports_at: Time,
    /// The leader has said that no shard needs it.
    may_exit: bool,
    /// Since when it has had nothing to wait for.
    unneeded_since: Option<Time>,
    exit: Option<Exit>,
}

impl Worker {
    pub fn new(config: WorkerConfig, now: Now) -> Worker {
        Worker {
            links: Links::default(),
            visitors: Vec::new(),
            early_hellos: BTreeMap::new(),
            view: None,
            uplink: Uplink::new(&config.coordinators),
            shows: Shows::default(),
            lost: BTreeMap::new(),
            subscribers: Subscribers::default(),
            log_checks: Vec::new(),
            shards: Shards::default(),
            tail: None,
            loads: Loads::default(),
            bytes_read: 0,
            disk_progress: (0, None),
            preloads: Preloads::default(),
            remote_preloads: RemotePreloads::default(),
            copies: Copies::new(&config.on_disk),
            compactor: Compactor::default(),
            space: Space::default(),
            scrubber: Scrubber::new(now.time + config.tuning.scrub_every),
            backups: Backups::new(),
            disk: VecDeque::new(),
            garbage: Vec::new(),
            highest: Version::default(),
            budget: Budget::default(),
            requests: 0,
            large_replies: BTreeMap::new(),
            tend_at: now.time,
            chores_at: now.time,
            expire_from: 0,
            is_stop_put_off: false,
            stop_at: None,
            last_reports_at: now.time,
            may_exit: false,
            unneeded_since: None,
            exit: None,
            config,
        }
    }

    // With a tail, a worker's death loses nothing, where one kill had lost about 350,000 operations
    // (journal/100-a-worker-that-dies.md). A new worker has none because its driver must supply the
    // memory. Call this unless `on_crash` is `rollback`.
    /// Keeps a tail in `memory`, and offers to adopt the one that is there. Call it before any event.
    #[must_use]
    pub fn with_tail(self, memory: Box<dyn TailMemory>, now: Now) -> Worker {
        Worker { tail: Some(Tail::open(memory, now.time)), ..self }
    }

    /// Everything leaves by [`links`](Self::links) or [`poll_disk`](Self::poll_disk), and both do
    /// this first. So nobody hears of anything that a successor would not find.
    #[inline]
    fn publish_tail(&mut self) {
        if let Some((tail, view)) = self.tail.as_mut().zip(self.view.as_ref()) {
            tail.publish(&mut self.shards, view);
        }
    }

    pub fn links(&mut self) -> &mut Links {
        if !planted("reply before publishing") {
            self.publish_tail();
        }
        &mut self.links
    }

    /// `now` must have been read after the event's bytes were, or a pause could outlive the lease.
    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.handle_events(now, &[event]);
    }

    pub fn handle_disk(&mut self, now: Now, shard: ShardId, done: DiskDone) {
        match done.0 {
            disk::Done::Acks { origin, acks } => self.forward_acks(now.time, shard, origin, acks),
            disk::Done::Load { epoch, result } => self.finish_load(now.time, shard, epoch, result),
            disk::Done::Preload { position, has_worked } => {
                self.finish_preload(shard, position, has_worked);
            }
            disk::Done::Share { has_position } => self.finish_sharing(shard, has_position),
            disk::Done::RemotePreload(loaded) => self.finish_remote_preload(shard, loaded),
            disk::Done::LetGo(revision) => self.finish_vacating(shard, revision),
            disk::Done::Close => self.finish_close(now.time),
        }
        self.tend_at = now.time;
    }

    /// Takes the count of [`Disks::meter`], which grows while disk jobs are still running.
    pub fn handle_bytes_read(&mut self, bytes: u64) {
        self.bytes_read = bytes;
    }

    /// Takes the count of [`Disks::progress`].
    pub fn handle_disk_progress(&mut self, now: Now, count: u64) {
        if count != self.disk_progress.0 {
            self.disk_progress = (count, Some(now.time));
        }
    }

    /// Does whatever is due. Call it after each batch of events; it is cheap when nothing is.
    pub fn tick(&mut self, now: Now) {
        if now.time >= self.chores_at {
            self.do_chores(now);
        }
        self.compact(now.time);
        if now.time >= self.tend_at {
            self.tend(now);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let soonest = self.tend_at.min(self.chores_at);
        Some(self.compactor.next_deadline().map_or(soonest, |step_at| step_at.min(soonest)))
    }

    /// The next task for a shard's disk. Each shard's tasks must be run in order.
    pub fn poll_disk(&mut self) -> Option<DiskTask> {
        self.publish_tail();
        self.disk.pop_front()
    }

    /// How many requests its shards have been given.
    pub fn requests(&self) -> u64 {
        self.requests
    }

    /// Replaces [`Tuning::max_memory_bytes`], from the next chores on.
    pub fn limit_memory(&mut self, bytes: Option<usize>) {
        self.config.tuning.max_memory_bytes = bytes;
    }

    pub fn backlog(&self, now: Time) -> DiskBacklog {
        let mut sealed = self.shards.iter().filter_map(|shard| shard.versions.oldest_unpersisted());
        if self.loads.is_reading()
            || self.preloads.is_loading()
            || self.remote_preloads.is_loading()
        {
            DiskBacklog::Loads
        } else if sealed.any(|at| now - at >= DISK_AT_EASE) {
            DiskBacklog::Writes
        } else {
            DiskBacklog::None
        }
    }

    /// The checks that have been asked for, each with the link that awaits its answer.
    #[inline]
    pub fn take_log_checks(&mut self) -> Vec<(Link, LogCheck)> {
        std::mem::take(&mut self.log_checks)
    }

    /// Something to drop on another thread.
    pub fn take_garbage(&mut self) -> Option<Box<dyn Send>> {
        self.garbage.pop()
    }

    /// Stops taking requests, and releases the shards once all that they ran is committed. It stays
    /// for as long as other workers' shards need its copies or its marks.
    ///
    /// While a shard is only in its memory it goes on as before, however long the repair takes.
    pub fn stop(&mut self, now: Now) {
        if let Some(shard) = self.only_in_memory() {
            reached("worker: puts off stopping");
            tracing::error!(
                %shard,
                "not stopping yet: no disk holds this shard, and it is being written again from \
                 memory. If its disk takes no writes, free some space or drain this node. Killing \
                 this process would lose the shard"
            );
            self.is_stop_put_off = true;
            return;
        }
        self.is_stop_put_off = false;
        self.stop_at.get_or_insert(now.time + STOP_TIMEOUT);
        self.last_reports_at = now.time + LAST_REPORTS_EVERY;
        self.shards.iter_mut().for_each(|shard| shard.writer.probe(now.time));
        self.uplink.send_states_soon();
        (self.tend_at, self.chores_at) = (now.time, now.time);
    }

    pub fn exit(&self) -> Option<Exit> {
        let is_safe = |exit: &Exit| *exit == Exit::Stopped || self.only_in_memory().is_none();
        self.exit.clone().filter(is_safe)
    }

    /// Whether it has stopped because its timeout ran out, and not because nothing needed it.
    pub fn has_given_up(&self) -> bool {
        self.exit == Some(Exit::Stopped) && self.is_needed()
    }

    fn review_stop(&mut self, now: Now) {
        let is_wanted =
            (self.is_stop_put_off || self.stop_at.is_some()) && !self.copies.is_closing();
        let is_probing = || self.shards.iter().any(Shard::is_probing);
        if is_wanted && self.only_in_memory().is_some() {
            // The leader is told that it stays, so it must ask again.
            self.may_exit = false;
            return self.handle_still_needed(now.time);
        } else if is_wanted && is_probing() {
            return;
        }
        if self.is_stop_put_off {
            self.stop(now);
        }
        let is_needed = self.stop_at.is_some() && self.is_needed();
        let Some(stop_at) = &mut self.stop_at else { return };
        self.unneeded_since = (!is_needed).then(|| self.unneeded_since.unwrap_or(now.time));
        if is_needed && is_wanted {
            let deadlines = self.shards.iter().map(|shard| shard.reported.1 + STOP_TIMEOUT);
            *stop_at = deadlines.fold(*stop_at, Time::max);
        }
        let is_due = self.copies.is_closing()
            || now.time >= self.unneeded_since.map_or(*stop_at, |since| since + STOP_LINGER);
        if is_needed && is_wanted && (is_due || now.time >= self.last_reports_at) {
            self.last_reports_at = now.time + LAST_REPORTS_EVERY;
            self.send_last_reports(now.time);
        }
        if is_due && self.close_copies(now.time) {
            self.exit.get_or_insert(Exit::Stopped);
        }
    }

    /// Whether an answered operation might be lost if this worker exited now. Only a leader knows
    /// that none would. While there is none, any shard in service may yet need this worker.
    fn is_needed(&self) -> bool {
        let is_any_in_service = match &self.view {
            Some(view) => {
                view.layout.shards.iter().any(|it| !matches!(it.phase, Phase::Loading(_)))
            }
            // A dead worker's successor has its copies, though it has not heard of them yet.
            None => !self.config.dead.is_empty(),
        };
        let may_others_need_it = !self.may_exit && (self.uplink.has_leader() || is_any_in_service);
        (may_others_need_it && !planted("stop without the leader's word"))
            || self.is_yet_to_adopt()
            || self.shards.iter().any(|shard| !shard.is_loaded_only())
    }

    fn handle_still_needed(&mut self, now: Time) {
        self.stop_at = self.stop_at.map(|at| at.max(now + STOP_TIMEOUT));
    }

    fn handle_accepted(&mut self, link: Link, trust: Trust) {
        if self.visitors.len() <= link.index() {
            self.visitors.resize(link.index() + 1, None);
        }
        self.visitors[link.index()] = Some(Visitor {
            trust,
            client: None,
            restore: None,
            owner_in: None,
            is_misdirected: false,
        });
    }

    /// Forgets a link, whether it broke or must be broken. An index is reused only by a new link,
    /// so its visitor is cleared whenever this worker connects, and set whenever it accepts.
    fn close(&mut self, now: Time, link: Link) {
        self.links.close(link);
        self.early_hellos.remove(&link);
        self.subscribers.remove(link);
        self.shows.forget(link);
        self.remove_taps(link);
        self.uplink.handle_closed(now, link);
        self.handle_replica_host_closed(now, link);
        self.chores_at = self.chores_at.min(now + CHORES_EVERY);
    }

    fn connect(&mut self, to: SocketAddr) -> Link {
        let link = self.links.connect(to);
        if let Some(visitor) = self.visitors.get_mut(link.index()) {
            *visitor = None;
        }
        link
    }

    fn visitor(&self, link: Link) -> Option<Visitor> {
        *self.visitors.get(link.index())?
    }

    fn handle_message(&mut self, now: Now, link: Link, message: Message) {
        let Some(visitor) = self.visitor(link) else {
            return match message {
                Message::Ack(shard, ack) => self.handle_ack(now.time, link, shard, ack),
                message => self.handle_coordinator(now, link, message),
            };
        };
        match message {
            Message::Hello { client, cluster } => self.handle_hello(link, client, cluster),
            Message::Subscribe if !self.links.is_carried(link) => {
                self.subscribers.add(
                    now.time,
                    link,
                    visitor.trust,
                    self.view.as_ref(),
                    &mut self.links,
                );
            }
            Message::Awaited(worldline, version) => {
                self.handle_awaited(now.time, worldline, version)
            }
            Message::Lost(ended, lost) => self.handle_lost(ended, lost),
            Message::Readings(readings) => self.subscribers.readings.add(&readings),
            Message::Unreachable(process, nearest) if visitor.trust == Trust::Peer => {
                // A gateway keeps to whichever worker last fed it, which may be another node's.
                let mut members = self.view.iter().flat_map(|view| view.layout.members());
                let home = members.find(|(_, member)| member.address == nearest);
                let node = home.map_or(self.config.worker.node, |(worker, _)| worker.node);
                self.subscribers.unreachable.insert((node, process));
            }
            Message::Unreachable(..) => {}
            Message::Confirm(number) => {
                self.subscribers.await_grant(link, number, self.uplink.request_renewal());
                self.tend_at = now.time;
            }
            Message::Release(releases) if visitor.trust == Trust::Peer => {
                self.release_receipts(now.time, &releases);
            }
            Message::Received { shard, slot, serial } => {
                if let Some(client) = visitor.client {
                    self.release_receipt(now.time, shard, Caller::Slot(client, slot), serial);
                }
            }
            Message::RequestsFor(worker) => {
                let is_misdirected = worker != self.config.member.incarnation;
                self.visitors[link.index()] = Some(Visitor { is_misdirected, ..visitor });
            }
            Message::Restoring(id) if visitor.trust == Trust::Peer => {
                self.visitors[link.index()] = Some(Visitor { restore: Some(id), ..visitor });
            }
            Message::JobsFor(cluster, replica_host)
                if visitor.trust == Trust::Peer
                    && (replica_host == self.config.member.incarnation
                        || planted("take another node's jobs")) =>
            {
                self.visitors[link.index()] = Some(Visitor { owner_in: Some(cluster), ..visitor });
            }
            Message::Job(shard, revision, job) if visitor.trust == Trust::Peer => {
                self.handle_job(now.time, link, shard, revision, job);
            }
            Message::BackupAsk(ask) if visitor.trust == Trust::Peer => {
                self.handle_backup(now.time, link, ask);
            }
            _ => self.close(now.time, link),
        }
    }

    fn handle_hello(&mut self, link: Link, client: ClientId, cluster: Option<ClusterId>) {
        let ours = self.view.as_ref().map(|view| view.cluster);
        if let (Some(theirs), None) = (cluster, ours) {
            self.early_hellos.insert(link, (client, theirs));
        }
        let is_foreign = cluster.zip(ours).is_some_and(|(theirs, ours)| theirs != ours);
        if is_foreign {
            let reason = format!("{} belongs to another cluster", self.config.member.address);
            self.links.send(link, &Message::Refused(reason));
        }
        if let Some(visitor) = &mut self.visitors[link.index()] {
            visitor.client = (!is_foreign).then(|| receipt_id(client, visitor.trust));
        }
    }

    /// A worker listens before it has a view, and serves nobody until then.
    fn check_early_hellos(&mut self) {
        for (link, (client, cluster)) in std::mem::take(&mut self.early_hellos) {
            if self.links.is_open(link) {
                self.handle_hello(link, client, Some(cluster));
            }
        }
    }

    /// Whether shards may take new operations, or are being wound up.
    fn is_open_for_work(&self) -> bool {
        self.stop_at.is_none() && (!self.uplink.is_flushing() || planted("work through a flush"))
    }

    /// Seals what is due, sends log blocks to their copies, and reports what they have persisted.
    fn tend(&mut self, Now { time: now, wall }: Now) {
        let is_due = |shard: &Shard| {
            // A shard that is being wound up has nothing to wait for.
            let is_working = self.is_open_for_work() && shard.is_serving() && !shard.is_paused;
            let interval = if is_working { self.config.tuning.checkpoint } else { Duration::ZERO };
            shard.versions.open() == self.highest
                && shard.versions.seal_due(interval).is_some_and(|due| due <= now)
        };
        if self.shards.iter().any(is_due) {
            self.highest = self.highest.next();
        }
        self.tend_at = now + IDLE_CHORES_EVERY;
        for shard in self.shards.iter_mut().filter(|shard| shard.is_in_service()) {
            shard.advance_to(self.highest, now);
            if let Some(due) = shard.versions.seal_due(self.config.tuning.checkpoint) {
                self.tend_at = self.tend_at.min(due);
            }
        }
        self.send_jobs(now);
        self.update_stages(now);
        self.send_progress_report(Now { time: now, wall });
        self.send_detour(now);
        self.drain_taps(now);
    }

    fn do_chores(&mut self, now: Now) {
        self.connect_to_coordinators(now.time);
        self.start_loads(now.time);
        self.drop_unasked_remote_preloads(now.time);
        self.read_copies();
        self.tidy_shared_logs(now.time);
        let has_more_to_expire = self.expire(now);
        for shard in self.shards.iter_mut() {
            shard.writer.tick(now.time);
            self.garbage.extend(std::iter::from_fn(|| shard.store.take_garbage()));
        }
        self.review_space(now.time);
        self.plan_compaction(now.time);
        self.scrub(now.time);
        self.tail.iter_mut().for_each(|tail| tail.trim(now.time));
        self.review_stop(now);
        let is_quiet = self.stop_at.is_none()
            && self.uplink.has_leader()
            && !self.space.is_any_short()
            && self.shards.iter().all(|shard| shard.is_quiet(now.wall, IDLE_CHORES_EVERY));
        self.tend_at = now.time;
        self.chores_at = now.time
            + match is_quiet {
                _ if has_more_to_expire => EXPIRY_PAUSE,
                true => IDLE_CHORES_EVERY,
                false => CHORES_EVERY,
            };
    }
}

/// The id under which a link's receipts are kept. A mere client's is hashed, so that it cannot be a peer's.
fn receipt_id(given: ClientId, trust: Trust) -> ClientId {
    if trust == Trust::Peer {
        return given;
    }
    let hash = blake3::derive_key("tidemark native client's receipts", &given.0.to_le_bytes());
    ClientId(u128::from_le_bytes(*hash.first_chunk().expect("a hash is longer")))
}
