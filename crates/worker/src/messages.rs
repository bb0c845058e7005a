//! Gives each message from a client, a worker or a coordinator to the component that it concerns.
//!
//! What a peer may send depends on how far it is trusted. Anything else closes its link.

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Caller, Now, Time};
use tidemark_proto::{
    ClientToWorker, CoordinatorToNode, Encoded, Feed, Link, Trust, View, WorkerToClient,
    WorkerToWorker,
};

use super::context::{Context, Timer, Visitor};
use super::{Exit, Worker, chains, requests};

impl Worker {
    /// Forgets a link, whether it broke or must be broken.
    pub(super) fn close(&mut self, now: Time, link: Link) {
        self.cx.close(now, link);
        self.cx.uplink.handle_closed(now, link);
        self.subscribers.remove(link);
        self.unchecked_hellos.remove(&link);
        self.requests.waiters.forget_link(&mut self.cx, link);
        self.publisher.forget(&self.cx.audience, link);
        self.witness.forget(link);
        self.chains.handle_closed(&mut self.cx, now, link);
        self.backups.forget(&mut self.cx, link);
        self.replication.handle_closed(&mut self.cx, now, link);
    }

    pub(super) fn handle_message(&mut self, now: Now, link: Link, message: Encoded) {
        let visitor = self.cx.visitor(link);
        if let Some(message) = message.decode().filter(|_| self.cx.uplink.has(link)) {
            self.handle_coordinator(now.time, link, message);
        } else if let Some((visitor, message)) = visitor.zip(message.decode()) {
            self.handle_client(now.time, link, visitor, message);
        } else if let Some(message) = message.decode() {
            self.handle_worker(now, link, visitor.map(|it| it.trust), message);
        } else {
            self.close(now.time, link);
        }
    }

    /// `caller` is `None` on a link that this worker dialled.
    fn handle_worker(
        &mut self,
        both_clocks: Now,
        link: Link,
        caller: Option<Trust>,
        message: WorkerToWorker,
    ) {
        let (cx, now) = (&mut self.cx, both_clocks.time);
        match (caller, message) {
            // Its `Hello` has shown that it is of this cluster.
            (Some(Trust::Peer), WorkerToWorker::Steps(steps))
                if cx.visitor(link).is_some_and(|it| it.client.is_some()) =>
            {
                self.chains.handle_steps(cx, both_clocks, &mut self.requests.budget, link, steps);
            }
            (None, WorkerToWorker::StepResults(results)) => {
                self.chains.handle_results(cx, now, link, results)
            }
            (Some(Trust::Peer), WorkerToWorker::Job(shard, revision, job)) => {
                if !self.host.handle_job(cx, link, shard, revision, job) {
                    self.close(now, link);
                }
            }
            (Some(Trust::Peer), WorkerToWorker::Ping(sent)) => {
                cx.links.send(link, &WorkerToWorker::Pong(sent, self.probes.excuse(cx, now)));
            }
            (None, WorkerToWorker::Ack(shard, ack)) => {
                self.replication.handle_ack(cx, now, link, shard, ack)
            }
            (None, WorkerToWorker::Stopping) => self.replication.handle_stopping(cx, now, link),
            (None, WorkerToWorker::Pong(sent, excused)) => {
                self.probes.handle_answer(cx, now, link, sent, excused)
            }
            _ => self.close(now, link),
        }
    }

    fn handle_client(&mut self, now: Time, link: Link, visitor: Visitor, message: ClientToWorker) {
        let (cx, is_peer) = (&mut self.cx, visitor.trust == Trust::Peer);
        match message {
            ClientToWorker::Hello { client, cluster } => {
                cx.set_visitor(link, Some(Visitor { client: Some(client), ..visitor }));
                self.unchecked_hellos.extend(cluster.map(|cluster| (link, cluster)));
                self.refuse_other_clusters();
            }
            ClientToWorker::Forwarded => {}
            ClientToWorker::Subscribe if !cx.links.is_carried(link) => {
                self.subscribers.add(link, visitor.trust, cx.view.as_ref(), &mut cx.links);
            }
            ClientToWorker::Awaited(worldline, version) => {
                self.reporter.handle_awaited(cx, now, worldline, version);
            }
            ClientToWorker::Readings(readings) => self.subscribers.readings.add(&readings),
            ClientToWorker::Confirm(number) => {
                self.subscribers.await_grant(link, number, cx.uplink.request_renewal());
                cx.tend_by(now);
            }
            ClientToWorker::Received { shard, slot, serial } => {
                if let Some(client) = visitor.client {
                    requests::release_receipt(
                        cx,
                        now,
                        shard,
                        Caller::ReceiptSlot(client, slot),
                        serial,
                    );
                }
            }
            ClientToWorker::StopWaiting(waiter) => {
                if let Some(client) = visitor.client {
                    self.requests.waiters.remove(cx, link, (client, waiter));
                }
            }
            ClientToWorker::Ping => self.publisher.handle_ping(cx, now, link),
            ClientToWorker::Listen(listen) if is_peer => {
                if let Some(client) = visitor.client {
                    self.publisher.handle_listen(cx, now, link, client, listen);
                }
            }
            ClientToWorker::Release(releases)
                if is_peer || chains::are_of_one_off_chains(&releases) =>
            {
                requests::release_receipts(cx, now, &releases);
            }
            ClientToWorker::Restoring(id) if is_peer => {
                cx.set_visitor(link, Some(Visitor { restore: Some(id), ..visitor }));
            }
            ClientToWorker::BackupAsk(ask) if is_peer => {
                self.backups.handle_ask(cx, now, link, ask);
                self.cut_off_slow_backup(now);
            }
            _ => self.close(now, link),
        }
    }

    /// A cluster that replaces another at the same addresses is called by the old one's clients, even
    /// before its workers have a view. Their requests must not run here.
    fn refuse_other_clusters(&mut self) {
        let cx = &mut self.cx;
        let Some(own) = cx.view.as_ref().map(|view| view.cluster) else { return };
        let hellos = std::mem::take(&mut self.unchecked_hellos);
        for (link, _) in hellos.into_iter().filter(|&(_, cluster)| cluster != own) {
            cx.set_visitor(link, cx.visitor(link).map(|it| Visitor { client: None, ..it }));
            let (address, why) = (cx.config.member.address, WorkerToClient::OF_ANOTHER_CLUSTER);
            cx.links.send(link, &WorkerToClient::Refused(format!("{address} {why}")));
        }
    }

    fn handle_coordinator(&mut self, now: Time, link: Link, message: CoordinatorToNode) {
        let cx = &mut self.cx;
        match cx.uplink.handle_message(now, link, message, cx.view.as_ref(), &mut cx.links) {
            Some(CoordinatorToNode::Refused(reason)) => self.exit = Some(Exit::Refused(reason)),
            Some(CoordinatorToNode::Show(show)) => return self.witness.handle_show(cx, link, show),
            Some(CoordinatorToNode::Feed(feed)) => {
                self.follow(now, &feed);
                self.refuse_other_clusters();
                self.subscribers.relay(feed, &mut self.cx.links);
            }
            Some(CoordinatorToNode::Grant(renewal)) => {
                self.subscribers.handle_grant(now, renewal, &mut cx.links)
            }
            Some(CoordinatorToNode::Suspicion(_, shards)) => {
                self.ownership.preload(cx, now, &shards)
            }
            Some(CoordinatorToNode::FullShards(shards)) => self.chains.handle_full(now, shards),
            Some(CoordinatorToNode::MayDelete(allowed)) => self.host.handle_may_delete(cx, allowed),
            Some(CoordinatorToNode::Highest(_, version))
                if !planted("ignore the highest version") =>
            {
                cx.highest = cx.highest.max(version);
            }
            _ => {}
        }
        self.cx.tend_by(now);
    }

    fn follow(&mut self, now: Time, feed: &Feed) {
        let worldline_of = |cx: &Context| cx.view.as_ref().map(|view| view.frontier.worldline);
        let cx = &mut self.cx;
        let (was_admitted, earlier) = (cx.is_admitted(), worldline_of(cx));
        match (&mut cx.view, feed) {
            (Some(view), _) => view.follow(feed),
            (None, Feed::Whole(view)) => cx.view = Some(View::clone(view)),
            (None, Feed::Step(_)) => return,
        }
        // First, because the cut of a shard that has changed hands is another owner's.
        let has_layout = !matches!(feed, Feed::Step(step) if !step.changes_layout());
        if has_layout {
            self.probes.follow(cx, now);
            self.ownership.follow_layout(cx, now);
            self.replication.follow_layout(cx, now);
            self.host.ask_to_delete(cx, false);
            cx.timers.set_by(Timer::Chores, now);
        }
        let is_new_worldline = earlier != worldline_of(cx);
        if is_new_worldline {
            if earlier.is_some_and(|old| Some(old.next()) < worldline_of(cx)) {
                reached("worker: sleeps through several rollbacks");
            }
            cx.uplink.handle_new_worldline();
            self.reporter.handle_new_worldline();
            self.compactor.abandon(cx);
        }
        self.ownership.follow_cut(cx, now, is_new_worldline);
        self.publisher.send(cx);
        if has_layout || is_new_worldline {
            self.chains.follow(cx, now);
        }
        if !was_admitted && cx.is_admitted() {
            cx.uplink.handle_admitted();
            cx.timers.set(Timer::Tidy, now);
        }
    }
}
