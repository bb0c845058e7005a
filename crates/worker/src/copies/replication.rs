//! An owner's jobs go out to the hosts of its replicas, and their acks come back. The owner's own
//! disk holds one of the replicas, and differs only in needing no link.

use std::collections::BTreeMap;

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Ack, Job};
use tidemark_proto::{Link, Member, View, WorkerId, WorkerToWorker};

use crate::context::Context;
use crate::disk::Work;
use crate::shard::Shard;

#[derive(Default)]
pub(crate) struct Replication {
    /// The links that this worker has opened to replica hosts.
    hosts: BTreeMap<WorkerId, (Link, Member)>,
    /// The hosts that have said that they are stopping, until others take their place.
    stopped: BTreeMap<WorkerId, Member>,
}

impl Replication {
    fn host_on(&self, link: Link) -> Option<WorkerId> {
        self.hosts.iter().find(|(_, (open, _))| *open == link).map(|(&worker, _)| worker)
    }

    pub fn send_jobs(&mut self, cx: &mut Context, now: Time) {
        let mut jobs = Vec::new();
        for shard in cx.shards.iter_mut().filter(|shard| shard.may_use_files()) {
            let id = shard.id;
            jobs.extend(std::iter::from_fn(|| shard.writer.poll_job()).map(|job| (id, job)));
        }
        for (shard, (node, job)) in jobs {
            self.send_job(cx, now, shard, node, job);
        }
    }

    fn send_job(&mut self, cx: &mut Context, now: Time, shard: ShardId, node: NodeId, job: Job) {
        let view = cx.view.as_ref().expect("a shard is loaded only under a view");
        if node == cx.config.worker.node {
            if let Some((owned, ack)) =
                cx.shards.get_mut(shard).zip(job.interim_ack(cx.disk.bytes_read))
            {
                owned.writer.handle_ack(node, ack, now);
            }
            let work = Work::Job { origin: None, job };
            return cx.disk.push(view, shard, work);
        }
        let (host, revision) = (view.layout.worker_on(node, shard), view.revision);
        let link = match (self.hosts.get(&host), view.layout.member(host)) {
            (Some(&(link, _)), _) => link,
            (None, Some(member)) => {
                let link = cx.connect(member.address);
                self.hosts.insert(host, (link, member));
                link
            }
            (None, None) => {
                let shard = cx.shards.get_mut(shard).expect("it has just made a job");
                return shard.writer.handle_link_down(node, now);
            }
        };
        cx.links.send(link, &WorkerToWorker::Job(shard, revision, job));
    }

    /// Keeps the blocks that wait for lagging copies within what the memory limit allows for. The
    /// shards that hold most give theirs up first.
    pub fn limit_retained(cx: &mut Context, now: Time) {
        let Some(most) = cx.config.tuning.buffer_bytes.map(|it| 2 * it as u64) else { return };
        // Until a shard serves, the blocks that it began with may be what spares it a refill.
        let retained = |it: &Shard| if it.is_serving() { it.writer.retained_bytes() } else { 0 };
        while cx.shards.iter().map(retained).sum::<u64>() > most {
            let fullest = cx.shards.iter_mut().max_by_key(|shard| retained(shard));
            fullest.expect("some shard retains blocks").writer.drop_retained(now);
        }
    }

    pub fn handle_ack(
        &mut self,
        cx: &mut Context,
        now: Time,
        link: Link,
        shard: ShardId,
        ack: Ack,
    ) {
        if let Some((host, shard)) = self.host_on(link).zip(cx.shards.get_mut(shard)) {
            shard.writer.handle_ack(host.node, ack, now);
            cx.tend_by(now);
        }
    }

    pub fn handle_stopping(&mut self, cx: &mut Context, now: Time, link: Link) {
        if let Some(host) = self.host_on(link) {
            self.stopped.insert(host, self.hosts[&host].1);
            self.review_pauses(cx);
            cx.tend_by(now);
        }
    }

    /// Pauses a shard when clean stops of its replica hosts are about to leave it too few copies to
    /// commit. What it has already answered still reaches those hosts in time. Anything that it
    /// answered later would be lost when its own worker stops.
    fn review_pauses(&mut self, cx: &mut Context) {
        let Some(View { layout, settings, .. }) = &cx.view else { return };
        let stopped = &mut self.stopped;
        stopped.retain(|&host, member| layout.member(host) == Some(*member));
        for shard in cx.shards.iter_mut() {
            let placement = &layout.shards[shard.id.index()];
            let stays = |&&node: &&NodeId| {
                Some(node) != placement.retiring
                    && !stopped.contains_key(&layout.worker_on(node, shard.id))
            };
            shard.is_paused = !stopped.is_empty()
                && placement.copies.iter().filter(stays).count() < settings.copies;
        }
    }

    /// The host may come back with any disk, so its copies count for nothing until reopened.
    pub fn handle_closed(&mut self, cx: &mut Context, now: Time, link: Link) {
        let Some((host, view)) = self.host_on(link).zip(cx.view.as_ref()) else {
            return;
        };
        self.hosts.remove(&host);
        // A node that restarted with more or fewer workers has dealt its shards out afresh.
        let is_replaced = !self.hosts.keys().any(|other| other.node == host.node)
            || view.layout.member(host).is_none();
        for shard in cx.shards.iter_mut() {
            if is_replaced || view.layout.worker_on(host.node, shard.id) == host {
                shard.writer.handle_link_down(host.node, now);
            }
        }
        cx.uplink.send_states_soon();
    }

    /// After a change of layout: drops links to replaced hosts.
    pub fn follow_layout(&mut self, cx: &mut Context, now: Time) {
        let Some(view) = &cx.view else { return };
        let hosts = self.hosts.iter();
        let replaced = hosts.filter(|(id, (_, member))| view.layout.member(**id) != Some(*member));
        for link in replaced.map(|(_, (link, _))| *link).collect::<Vec<_>>() {
            cx.close(now, link);
            self.handle_closed(cx, now, link);
        }
        self.review_pauses(cx);
    }
}
