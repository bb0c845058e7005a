//! Log traffic: an owner's jobs go out to the replica hosts of its copies, and their acks come back.
//! The owner's own disk is one of the copies, and differs only in needing no link.
//! [`compaction`] keeps the copies short, [`scrubbing`] has them read back, and [`discarding`]
//! finds those that may go. [`space`] keeps them from filling a disk.

mod compaction;
mod discarding;
mod scrubbing;
mod space;

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Ack, Deletions, Job, Link, Member, Message, Revision, WorkerId};

pub(super) use self::compaction::Compactor;
use self::discarding::Inventory;
pub(super) use self::scrubbing::Scrubber;
pub(super) use self::space::{Allowance, Removals, Space};
use super::Worker;
use super::disk::{DiskTask, Work};

/// A tidying is also what notices that the shared log's files have been meddled with.
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// How long a stopping worker waits for its shared log to be filed. Nothing is lost if it is not.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);
/// Owners ask every second, so they have heard of any older progress.
const RECENT_PROGRESS: Duration = Duration::from_secs(2);

pub(super) struct Copies {
    /// The links that this worker has opened to replica hosts.
    replica_hosts: BTreeMap<WorkerId, (Link, Member)>,
    on_disk: Inventory,
    /// The directories that were here at start-up, until the disk has been asked to read them.
    unread: Vec<ShardId>,
    tidy_at: Time,
    /// Once the worker is stopping: how many directories are still open, and when to give up.
    closing: Option<(usize, Time)>,
}

impl Copies {
    pub fn new(on_disk: &[ShardId]) -> Copies {
        let (unread, on_disk) = (on_disk.to_vec(), Inventory::new(on_disk));
        let replica_hosts = BTreeMap::new();
        Copies { replica_hosts, on_disk, unread, tidy_at: Time::default(), closing: None }
    }

    pub fn note_files(&mut self, shard: ShardId, wanted_at: Revision) {
        self.on_disk.note_files(shard, wanted_at);
    }

    pub fn is_closing(&self) -> bool {
        self.closing.is_some()
    }

    fn replica_host_on(&self, link: Link) -> Option<WorkerId> {
        self.replica_hosts.iter().find(|(_, (open, _))| *open == link).map(|(&worker, _)| worker)
    }
}

/// As an owner.
impl Worker {
    pub(super) fn send_jobs(&mut self, now: Time) {
        let mut jobs = Vec::new();
        for shard in self.shards.iter_mut().filter(|shard| shard.may_use_files()) {
            let id = shard.id;
            jobs.extend(std::iter::from_fn(|| shard.writer.poll_job()).map(|job| (id, job)));
        }
        for (shard, (node, job)) in jobs {
            self.send_job(now, shard, node, job);
        }
    }

    fn send_job(&mut self, now: Time, shard: ShardId, node: NodeId, job: Job) {
        let view = self.view.as_ref().expect("a shard is loaded only under a view");
        if node == self.config.worker.node {
            for ack in self.interim_acks(now, &job).into_iter().flatten() {
                let owned = self.shards.get_mut(shard).expect("it has just made a job");
                owned.writer.handle_ack(node, ack, now);
            }
            let work = Work::Job { origin: None, job };
            return self.disk.push_back(DiskTask { cluster: view.cluster, shard, work });
        }
        let (replica_host, revision) = (view.layout.worker_on(node, shard), view.revision);
        let link = match (
            self.copies.replica_hosts.get(&replica_host),
            view.layout.member(replica_host),
        ) {
            (Some(&(link, _)), _) => link,
            (None, Some(member)) => {
                let opening = Message::JobsFor(view.cluster, member.incarnation);
                let link = self.connect(member.address);
                self.links.send(link, &opening);
                self.copies.replica_hosts.insert(replica_host, (link, member));
                link
            }
            (None, None) => {
                let shard = self.shards.get_mut(shard).expect("it has just made a job");
                return shard.writer.handle_link_down(node, now);
            }
        };
        self.links.send(link, &Message::Job(shard, revision, job));
    }

    pub(super) fn handle_ack(&mut self, now: Time, link: Link, shard: ShardId, ack: Ack) {
        if let Some((replica_host, shard)) =
            self.copies.replica_host_on(link).zip(self.shards.get_mut(shard))
        {
            shard.writer.handle_ack(replica_host.node, ack, now);
            self.tend_at = now;
        }
    }

    /// The replica host may come back with any disk, so its copies count for nothing until reopened.
    pub(super) fn handle_replica_host_closed(&mut self, now: Time, link: Link) {
        let Some((replica_host, view)) = self.copies.replica_host_on(link).zip(self.view.as_ref())
        else {
            return;
        };
        self.copies.replica_hosts.remove(&replica_host);
        // A node that restarted with more or fewer workers has dealt its shards out afresh.
        let is_replaced =
            !self.copies.replica_hosts.keys().any(|other| other.node == replica_host.node)
                || view.layout.member(replica_host).is_none();
        for shard in self.shards.iter_mut() {
            if is_replaced || view.layout.worker_on(replica_host.node, shard.id) == replica_host {
                shard.writer.handle_link_down(replica_host.node, now);
            }
        }
        self.uplink.send_states_soon();
    }

    /// After a change of layout: drops links to replaced replica hosts, and copies that have moved away.
    pub(super) fn follow_replica_hosts(&mut self, now: Time) {
        let Some(view) = &self.view else { return };
        let replica_hosts = self.copies.replica_hosts.iter();
        let replaced =
            replica_hosts.filter(|(id, (_, member))| view.layout.member(**id) != Some(*member));
        for link in replaced.map(|(_, (link, _))| *link).collect::<Vec<_>>() {
            self.close(now, link);
        }
        self.ask_to_delete(false);
    }
}

/// As a replica host.
impl Worker {
    pub(super) fn handle_job(
        &mut self,
        now: Time,
        link: Link,
        shard: ShardId,
        revision: Revision,
        job: Job,
    ) {
        let (me, cluster) = (self.config.worker, self.visitor(link).and_then(|it| it.owner_in));
        let Some(view) = self.admitted_view().filter(|view| {
            cluster == Some(view.cluster)
                && shard.index() < view.settings.shards
                && view.layout.worker_on(me.node, shard) == me
                && self.shards.get(shard).is_none_or(|owned| owned.may_use_files())
        }) else {
            return self.close(now, link);
        };
        // The owner's view may be ahead of ours. If it is behind, the copy may be gone for good.
        if revision > view.revision || view.layout.shards[shard.index()].copies.contains(&me.node) {
            let cluster = view.cluster;
            for ack in self.interim_acks(now, &job).into_iter().flatten() {
                self.links.send(link, &Message::Ack(shard, ack));
            }
            let work = Work::Job { origin: Some(link), job };
            self.disk.push_back(DiskTask { cluster, shard, work });
            self.copies.note_files(shard, revision);
        }
    }

    /// What the owner is told at once, since the job may have to wait long for the disk.
    fn interim_acks(&self, now: Time, job: &Job) -> [Option<Ack>; 2] {
        let ago = self.disk_progress.1.map(|at| now - at).filter(|&ago| ago < RECENT_PROGRESS);
        [job.interim_ack(self.bytes_read), ago.and_then(|ago| job.progress_ack(ago))]
    }

    /// After a start, reads the copies that it keeps for others. Their owners cannot serve until it
    /// has, and they would ask only once they had loaded.
    pub(super) fn read_copies(&mut self) {
        if self.copies.unread.is_empty() || self.admitted_view().is_none() {
            return;
        }
        let (view, me) = (self.view.as_ref().expect("it is admitted"), self.config.worker);
        let is_kept = |&shard: &ShardId| {
            view.layout.shards.get(shard.index()).is_some_and(|placement| {
                placement.owner != me.node
                    && placement.copies.contains(&me.node)
                    && view.layout.worker_on(me.node, shard) == me
            })
        };
        let kept = std::mem::take(&mut self.copies.unread).into_iter().filter(is_kept);
        self.disk.extend(kept.map(|shard| DiskTask {
            cluster: view.cluster,
            shard,
            work: Work::Read,
        }));
    }

    pub(super) fn forward_acks(
        &mut self,
        now: Time,
        shard: ShardId,
        origin: Option<Link>,
        acks: Vec<Ack>,
    ) {
        for ack in acks {
            match (origin, self.shards.get_mut(shard)) {
                (Some(link), _) => self.links.send(link, &Message::Ack(shard, ack)),
                (None, Some(owned)) => owned.writer.handle_ack(self.config.worker.node, ack, now),
                (None, None) => {}
            }
        }
    }

    /// A dead worker's shared log is evidence, like any file, until every shard is being served.
    pub(super) fn tidy_shared_logs(&mut self, now: Time) {
        let Some(view) = self.admitted_view().filter(|_| now >= self.copies.tidy_at) else {
            return;
        };
        let collect = self.copies.on_disk.is_all_served(view).then_some(view.settings.shards);
        let (shard, work) = (ShardId(0), Work::Tidy { collect });
        self.disk.push_back(DiskTask { cluster: view.cluster, shard, work });
        self.copies.tidy_at = now + TIDY_EVERY;
        self.ask_to_delete(true);
    }

    /// Leaves each shard's directory complete in itself. Says whether the worker may now exit.
    pub(super) fn close_copies(&mut self, now: Time) -> bool {
        let Some(cluster) = self.view.as_ref().map(|view| view.cluster) else { return true };
        let (open, give_up_at) = *self.copies.closing.get_or_insert_with(|| {
            let close = |shard| DiskTask { cluster, shard, work: Work::Close };
            self.disk.extend(self.copies.on_disk.shards().map(close));
            (self.copies.on_disk.shards().len(), now + CLOSE_TIMEOUT)
        });
        open == 0 || now >= give_up_at
    }

    pub(super) fn finish_close(&mut self, now: Time) {
        if let Some((open, _)) = &mut self.copies.closing {
            (*open, self.chores_at) = (open.saturating_sub(1), now);
        }
    }

    /// Notes what the view no longer wants, and if `is_due` asks the leader for leave to delete it.
    fn ask_to_delete(&mut self, is_due: bool) {
        let is_admitted = self.admitted_view().is_some();
        let Some(view) = self.view.as_ref().filter(|_| is_admitted) else { return };
        let Some(asked) = self.copies.on_disk.review(view, self.config.worker) else { return };
        if planted("delete on the view's word") {
            self.handle_may_delete(asked);
        } else if let Some(leader) = self.uplink.leader().filter(|_| is_due) {
            self.links.send(leader, &Message::AskToDelete(asked));
        }
    }

    pub(super) fn handle_may_delete(&mut self, allowed: Deletions) {
        let Some(cluster) = self.admitted_view().map(|view| view.cluster) else { return };
        for shard in self.copies.on_disk.handle_allowed(allowed) {
            self.disk.push_back(DiskTask { cluster, shard, work: Work::Discard });
        }
    }
}
