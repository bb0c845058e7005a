//! A worker serves shards on one thread, and keeps copies of other workers' logs.
//!
//! [`Worker`] is a state machine. It is handed network events, finished disk work and the time,
//! and it gives back bytes to send and [`DiskTask`]s. It never waits for anything: a request that
//! cannot run now is answered `Busy`. The node drives it with real sockets and threads.
//!
//! It is made of components that each own their state, and share only a [`Context`]. This file
//! gives them requests, disk work and timers, and `messages` gives them everything else.
//!
//! | Component | What it does |
//! | --- | --- |
//! | [`Requests`] | The hot path, which keeps to a `budget` and ends in a [`shard`] |
//! | [`Chains`] | Drives the chains that began here, and runs the steps of others |
//! | [`Ownership`] | Follows the view: loads, commits, rolls back and releases shards, and keeps the [`tail`] |
//! | [`Replication`], [`ReplicaHost`] | Carry the logs to the disks. All that blocks is in [`disk`] |
//! | [`Compactor`], [`Scrubber`] | Keep the files short, and have them read back |
//! | [`Reporter`], [`Probes`] | Tell the leader what is persisted, and which machines are slow |
//! | [`Subscribers`] | Pass the view on to clients |
//! | [`Publisher`] | Hands committed messages to the gateways that have subscribers |
//! | [`Witness`], [`Backups`], [`Shutdown`] | Keep the leader's mark, feed backups, and stop cleanly |

mod backlog;
mod backpressure;
mod backups;
mod budget;
mod chains;
mod config;
mod context;
mod copies;
mod disk;
pub mod import;
mod load_meter;
mod loads;
mod messages;
mod node_memory;
mod ownership;
pub mod payload;
mod preloads;
mod probes;
mod publisher;
mod reporting;
mod requests;
mod run;
mod shard;
mod shutdown;
mod slow_log;
mod subscribers;
mod tail;
#[cfg(test)]
mod tests;
mod witness;

use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ClusterId, Now, ShardId, Time};
use tidemark_log::TailMemory;
use tidemark_proto::{
    Event, Format, Frame, Frames, Join, Link, Links, NodeToCoordinator, Show, Verdict,
};

use self::backups::Backups;
use self::chains::Chains;
pub use self::config::{Tuning, WorkerConfig};
use self::context::{CHORES_EVERY, Context, Timer, Visitor};
use self::copies::{Compactor, ReplicaHost, Replication, Scrubber};
use self::disk::Done;
pub use self::disk::{DiskDone, DiskJob, DiskTask, Disks, Finished, ShardDisk};
pub use self::node_memory::NodeMemory;
use self::ownership::Ownership;
use self::probes::Probes;
use self::publisher::Publisher;
use self::reporting::{Reporter, Sources};
use self::requests::{Batch, Requests};
use self::shard::Shard;
use self::shutdown::Shutdown;
use self::subscribers::Subscribers;
pub use self::witness::MarkFile;
use self::witness::Witness;

const IDLE_CHORES_EVERY: Duration = Duration::from_millis(100);
/// The time left to requests between two steps of expiry, while more keys are due.
const EXPIRY_PAUSE: Duration = Duration::from_micros(100);

/// Why a worker has finished.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was asked to stop.
    Stopped,
    /// A coordinator has refused it, for this reason.
    Refused(String),
}

pub struct Worker {
    cx: Context,
    requests: Requests,
    chains: Chains,
    ownership: Ownership,
    replication: Replication,
    host: ReplicaHost,
    compactor: Compactor,
    scrubber: Scrubber,
    reporter: Reporter,
    probes: Probes,
    subscribers: Subscribers,
    publisher: Publisher,
    witness: Witness,
    backups: Backups,
    shutdown: Shutdown,
    /// The clusters that visitors named before the first view said which one this is.
    unchecked_hellos: BTreeMap<Link, ClusterId>,
    exit: Option<Exit>,
}

impl Worker {
    pub fn new(config: WorkerConfig, now: Now) -> Worker {
        let mut cx = Context::new(config, now.time);
        Worker {
            requests: Requests::new(&cx.config.tuning),
            chains: Chains::default(),
            ownership: Ownership::default(),
            replication: Replication::default(),
            host: ReplicaHost::new(&cx.config.on_disk),
            compactor: Compactor::default(),
            scrubber: Scrubber::start(&mut cx, now.time),
            reporter: Reporter::default(),
            probes: Probes::default(),
            subscribers: Subscribers::default(),
            publisher: Publisher::default(),
            witness: Witness::new(cx.config.mark),
            backups: Backups::default(),
            shutdown: Shutdown::default(),
            unchecked_hellos: BTreeMap::new(),
            exit: None,
            cx,
        }
    }

    /// Keeps a tail in `memory`, and offers to adopt the one that is there. Call it before any
    /// event.
    #[must_use]
    pub fn with_tail(mut self, memory: Box<dyn TailMemory>, now: Now) -> Worker {
        self.ownership.open_tail(memory, now.time);
        self
    }

    /// Shares the memory limit with the node's other workers.
    pub fn share_memory_limit(&mut self, node: NodeMemory) {
        self.requests.budget.node = Some(node);
    }

    /// Everything leaves by [`links`](Self::links) or [`poll_disk`](Self::poll_disk), and both do
    /// this first. So nothing leaves this worker that its successor would not find in the tail.
    #[inline]
    fn publish_tail(&mut self) {
        if let Some((tail, view)) = self.ownership.tail.as_mut().zip(self.cx.view.as_ref()) {
            tail.publish(&mut self.cx.shards, view);
        }
    }

    pub fn links(&mut self) -> &mut Links {
        if !planted("reply before publishing") {
            self.publish_tail();
        }
        &mut self.cx.links
    }

    /// The next task for a shard's disk. Each shard's tasks must be run in order.
    pub fn poll_disk(&mut self) -> Option<DiskTask> {
        self.publish_tail();
        self.cx.disk.tasks.pop_front()
    }

    /// The next mark for [`MarkFile::judge`]. There is no other until its verdict has been handled.
    #[inline]
    pub fn poll_show(&mut self) -> Option<Show> {
        self.witness.poll_show()
    }

    pub fn handle_verdict(&mut self, verdict: Verdict) {
        self.witness.handle_verdict(&mut self.cx, verdict);
    }

    /// Something to drop on another thread.
    pub fn take_garbage(&mut self) -> Option<Box<dyn Send>> {
        self.cx.garbage.pop()
    }

    /// Takes the count of [`Disks::meter`], which grows while disk jobs are still running.
    pub fn handle_bytes_read(&mut self, bytes: u64) {
        self.cx.disk.bytes_read = bytes;
    }

    /// `read` gives the processor time that the event loop has used. It is seldom called.
    #[inline]
    pub fn note_processor_time(&mut self, now: Time, read: impl FnOnce() -> Duration) {
        self.probes.note_processor_time(now, read);
    }

    /// Records that the worker's own work has lately left its machine no idle time.
    pub fn note_saturation(&mut self, now: Time) {
        self.probes.note_saturation(now);
    }

    /// How many requests its shards have been given.
    pub fn requests(&self) -> u64 {
        self.requests.count
    }

    /// Lends the memory that its shards hold for future keys, which may be given back to the system.
    pub fn visit_spare_memory(&self, mut visit: impl FnMut(&mut [MaybeUninit<u8>])) {
        self.cx.shards.iter().for_each(|shard| shard.store.visit_spare_memory(&mut visit));
    }

    /// Replaces [`Tuning::max_memory_bytes`], from the next chores on.
    pub fn limit_memory(&mut self, bytes: Option<usize>) {
        self.cx.config.tuning.max_memory_bytes = bytes;
    }

    /// A shard whose committed state would be lost if this process ended.
    pub fn only_in_memory(&self) -> Option<ShardId> {
        self.ownership.only_in_memory(&self.cx)
    }

    /// About how much work one turn could take with no request at all, in the store's units: to
    /// seal or undo what is not committed, or to adopt a tail.
    pub fn work_in_hand(&self) -> usize {
        let to_adopt = if self.ownership.is_yet_to_adopt() { tidemark_store::MAX_WORK } else { 0 };
        to_adopt + self.cx.shards.iter().map(|shard| shard.uncommitted_bytes()).sum::<usize>()
    }

    /// Stops taking requests, and releases the shards once all that they ran is committed.
    pub fn stop(&mut self, now: Now) {
        self.shutdown.begin(&mut self.cx, now.time, &self.ownership, &mut self.host);
    }

    pub fn exit(&self) -> Option<Exit> {
        self.exit.clone().filter(|exit| *exit == Exit::Stopped || self.only_in_memory().is_none())
    }

    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.handle_events(now, &[event]);
    }

    /// `now` must be read after the events' bytes. Otherwise a process that was paused in between
    /// could answer requests after its lease had lapsed.
    pub fn handle_events(&mut self, now: Now, events: &[Event]) {
        if events.is_empty() {
            return;
        }
        let is_loading = self.requests.budget.node.is_some() && self.ownership.is_loading(&self.cx);
        self.requests.begin_turn(&mut self.cx, now.time, is_loading);
        let mut batch = Batch::new();
        for event in events {
            match *event {
                Event::Received(link, ref bytes) => {
                    self.handle_frames(now, link, bytes, &mut batch)
                }
                Event::Accepted(link, trust) if self.cx.links.is_open(link) => {
                    self.cx.set_visitor(link, Some(Visitor { trust, client: None, restore: None }));
                }
                Event::Accepted(..) => {}
                Event::Closed(link) => self.close(now.time, link),
            }
        }
        if self.chains.has_work() {
            self.chains.drive(&mut self.cx, now, &mut self.requests.budget);
        }
        self.requests.end_turn(&mut self.cx, now, &mut batch);
    }

    #[inline]
    fn handle_frames<'a>(&mut self, now: Now, link: Link, bytes: &'a [u8], batch: &mut Batch<'a>) {
        let mut frames = Frames(bytes);
        while self.cx.links.is_open(link) {
            frames.0 = self.requests.read(&mut self.cx, now, link, frames.0, batch);
            match frames.next() {
                None => return,
                Some(Ok(Frame::Message(message))) => {
                    self.requests.execute(&mut self.cx, now, batch);
                    self.handle_message(now, link, message);
                }
                // Any other request has been taken above.
                Some(Ok(Frame::Request(request))) => {
                    let budget = &mut self.requests.budget;
                    self.chains.handle_request(&mut self.cx, now, budget, link, request);
                }
                Some(_) => {
                    tracing::warn!("closing a connection that sent a malformed frame");
                    self.close(now.time, link);
                }
            }
        }
    }

    pub fn handle_disk(&mut self, now: Now, shard: ShardId, done: DiskDone) {
        let (cx, now) = (&mut self.cx, now.time);
        match done.0 {
            Done::Acks { origin, acks } => self.host.forward_acks(cx, now, shard, origin, acks),
            Done::Load { epoch, position, result } => {
                self.ownership.finish_load(cx, now, shard, (epoch, position), result)
            }
            Done::Preload { position, has_worked } => {
                self.ownership.preloads.finish(cx, shard, position, has_worked);
            }
            Done::LetGo(revision) => self.ownership.finish_vacating(cx, shard, revision),
            Done::Close => self.host.finish_close(cx, now),
        }
        cx.tend_by(now);
    }

    /// Does whatever is due. Call it after each batch of events; it is cheap when nothing is.
    pub fn tick(&mut self, now: Now) {
        if self.cx.timers.take(Timer::Probe, now.time) {
            self.probes.send(&mut self.cx, now.time);
        }
        if self.cx.timers.take(Timer::Chores, now.time) {
            self.do_chores(now);
        }
        if self.cx.timers.take(Timer::Chains, now.time) {
            self.chains.tick(&mut self.cx, now, &mut self.requests.budget);
        }
        if self.cx.timers.take(Timer::WakeTimeout, now.time) || !self.requests.waiters.is_empty() {
            self.requests.waiters.review(&mut self.cx, now);
        }
        if self.publisher.take_news(&self.cx.audience) {
            self.hasten_messages(now.time);
        }
        if self.cx.timers.take(Timer::Tidy, now.time) {
            self.host.tidy_shared_logs(&mut self.cx, now.time);
        }
        if self.cx.timers.take(Timer::Scrub, now.time) {
            self.scrubber.scrub(&mut self.cx, now.time);
        }
        if self.cx.timers.take(Timer::SnapshotStep, now.time) {
            let is_log_waiting = self.requests.budget.disks.should_snapshots_yield();
            self.compactor.step(&mut self.cx, now.time, is_log_waiting);
        }
        if self.cx.timers.take(Timer::Tend, now.time) {
            self.tend(now.time);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.cx.timers.next()
    }

    /// Asks for an early commit of versions that hold messages, as a waiting session would, unless
    /// messages are delivered before they commit.
    fn hasten_messages(&mut self, now: Time) {
        let cx = &mut self.cx;
        if cx.config.tuning.publishes_early || planted("publish before the commit") {
            self.publisher.send_early(cx);
        } else if let Some(worldline) = cx.view.as_ref().map(|view| view.frontier.worldline) {
            self.reporter.handle_awaited(cx, now, worldline, cx.highest);
        }
    }

    /// Seals what is due, sends log blocks to their copies, and reports what they have persisted.
    fn tend(&mut self, now: Time) {
        let cx = &mut self.cx;
        cx.timers.set(Timer::Tend, now + IDLE_CHORES_EVERY);
        seal_versions(cx, now, self.requests.budget.disks.wants_seal());
        self.replication.send_jobs(cx, now);
        ownership::update_stages(cx, now);
        self.reporter.note_tended(now);
        cx.uplink.tick(now, &mut cx.links).into_iter().for_each(|link| self.join(link));
        let cx = &mut self.cx;
        if cx.uplink.has_leader() {
            let sources = Sources {
                ownership: &self.ownership,
                probes: &self.probes,
                readings: &mut self.subscribers.readings,
                requests: self.requests.count,
                is_out_of_memory: self.requests.budget.is_out_of_memory(),
                compacting: self.compactor.shard(),
                slow_log: &mut self.requests.budget.slow_log,
            };
            self.reporter.report(cx, now, sources);
        }
        cx.uplink.next_deadline().into_iter().for_each(|at| cx.tend_by(at));
        self.backups.drain_taps(cx, now);
        self.requests.review_backpressure(cx, now);
        self.cut_off_slow_backup(now);
    }

    fn join(&mut self, link: Link) {
        let Context { config, view, links, .. } = &mut self.cx;
        let join = Join {
            worker: config.worker,
            member: config.member,
            node_workers: config.node_workers,
            zone: config.zone.clone(),
            dead: config.dead.clone(),
            is_blank: config.on_disk.is_empty(),
            disk: config.disk.clone(),
            seen: view.as_ref().map(|view| (view.cluster, view.revision)),
            mark: self.witness.mark,
            tails: self.ownership.tail.iter().flat_map(|tail| tail.offers()).collect(),
            format: Format::NEWEST,
        };
        links.send(link, &NodeToCoordinator::Join(join));
    }

    fn cut_off_slow_backup(&mut self, now: Time) {
        if let Some(link) = self.backups.too_far_behind(now) {
            tracing::warn!("cutting off a backup that cannot keep up with the writes");
            self.close(now, link);
        }
    }

    fn do_chores(&mut self, now: Now) {
        while let Some(link) = self.publisher.too_far_behind(now.time) {
            tracing::warn!("cutting off a gateway that does not take its subscribers' messages");
            self.close(now.time, link);
        }
        let cx = &mut self.cx;
        self.ownership.start_loads(cx, now.time);
        self.host.read_copies(cx);
        let has_more_to_expire = self.requests.expire(cx, now);
        for shard in cx.shards.iter_mut() {
            shard.writer.tick(now.time);
            cx.garbage.extend(std::iter::from_fn(|| shard.store.take_garbage()));
        }
        Replication::limit_retained(cx, now.time);
        self.chains.do_chores(cx, now.time, &self.requests.budget);
        self.compactor.plan(cx, now.time);
        self.ownership.tail.iter_mut().for_each(|tail| tail.trim(now.time));
        if self.shutdown.review(cx, now.time, &self.ownership, &mut self.host) {
            self.exit.get_or_insert(Exit::Stopped);
        }
        let is_quiet = !cx.is_stopping
            && cx.uplink.has_leader()
            && cx.shards.iter().all(|shard| shard.is_quiet(now.wall, IDLE_CHORES_EVERY));
        let pause = match is_quiet {
            _ if has_more_to_expire => EXPIRY_PAUSE,
            true => IDLE_CHORES_EVERY,
            false => CHORES_EVERY,
        };
        cx.timers.set(Timer::Chores, now.time + pause);
        cx.tend_by(now.time);
    }
}

/// Opens the next version if any shard's is due to be sealed, or if any can be and `is_urgent`.
/// All of a worker's shards move together.
fn seal_versions(cx: &mut Context, now: Time, is_urgent: bool) {
    let checkpoint = cx.config.tuning.checkpoint;
    let is_due = |shard: &Shard| {
        // A shard that is being wound up has nothing to wait for.
        let is_working = cx.is_open_for_work() && shard.is_serving() && !shard.is_paused;
        let interval = if is_working && !is_urgent { checkpoint } else { Duration::ZERO };
        shard.versions.open() == cx.highest
            && shard.versions.seal_due(interval).is_some_and(|due| due <= now)
    };
    if cx.shards.iter().any(is_due) {
        cx.highest = cx.highest.next();
    }
    for shard in cx.shards.iter_mut().filter(|shard| shard.is_in_service()) {
        shard.advance_to(cx.highest, now);
        if let Some(due) = shard.versions.seal_due(checkpoint) {
            cx.timers.set_by(Timer::Tend, due);
        }
    }
}
