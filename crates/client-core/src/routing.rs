//! Which worker each lane sends to, and when it may.
//!
//! Routes follow the view. A lane whose route changes or whose link is lost recalls what it has in
//! flight. After a lost link or a refusal it pauses.

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ShardId, Time};
use tidemark_proto::channels::Broken;
use tidemark_proto::{Link, TrustedToWorker};

use super::Core;
use super::lane::{Lane, Route};
use super::peers::PeerId;

impl<T> Core<T> {
    /// Points every lane at its shard's worker, and ends every pause.
    pub(super) fn reroute(&mut self, now: Time, is_new_worldline: bool) {
        let view = self.subscription.view.as_ref().expect("routes come from a view");
        self.peers.join(view.cluster);
        self.max_exposure = view.settings.max_loss * 9 / 10;
        self.sightings.margin = view.settings.grace();
        let mut route_of = |shard: ShardId| {
            let peer = self.peers.meet(view.layout.route(shard)?);
            Some(Route { epoch: view.layout.shards[shard.index()].epoch, peer })
        };
        let shards = ShardId::all(view.layout.shards.len());
        let routes: Vec<_> = shards.map(|shard| (shard, route_of(shard))).collect();
        let peers = routes.iter().filter_map(|(_, route)| route.map(|route| route.peer));
        let unreachable = self.peers.keep_only(&peers.collect(), &mut self.links);
        for entry in self.peers.regroup() {
            let trunk = self.channels.trunk_to(entry.address);
            trunk.into_iter().for_each(|trunk| self.channels.end(trunk, &mut self.links));
        }
        // After a rollback it is the leader that has given up on them, and it knows when they are back.
        let may_probe = self.subscription.is_on_a_node && !is_new_worldline;
        for member in unreachable.into_iter().filter(|_| may_probe) {
            self.probes.begin(now, member);
        }
        self.probes.follow(&view.layout, |member| self.peers.knows(member), &mut self.links);
        self.lanes.resize_with(routes.len(), Lane::default);
        self.pauses.clear();
        for (shard, route) in routes {
            let lane = &mut self.lanes[shard.index()];
            lane.reopen();
            if std::mem::replace(&mut lane.route, route) != route || is_new_worldline {
                self.recall(now, shard);
            }
            if is_new_worldline {
                self.reconsider(now, shard);
            }
            self.pump(now, shard);
        }
    }

    pub(super) fn lose(&mut self, now: Time, link: Link) {
        self.handle_broken(now, link, Broken::Channel);
    }

    fn handle_broken(&mut self, now: Time, link: Link, broken: Broken) {
        if self.subscription.is_on(link) {
            return self.subscription.abandon(now, &mut self.links);
        }
        if self.listener.is_on(link) {
            return self.listener.lose(now, link, &mut self.links);
        }
        let Some(peer) = self.peers.at(link) else { return };
        if self.peers.has_entry(peer) {
            self.peers.note_entry_failure(now, peer, broken);
        } else {
            self.report_failure(now, peer);
        }
        let until = now + self.peers.disconnect(peer, &mut self.links);
        for shard in self.shards_of(peer) {
            self.recall(now, shard);
            self.pause(shard, until);
        }
    }

    fn report_failure(&mut self, now: Time, peer: PeerId) {
        if let Some(process) = self.peers.note_failure(now, peer) {
            self.subscription.report_unreachable(process, &mut self.links);
        }
        if self.subscription.is_on_a_node {
            self.peers.tunnels.note_failure(now, self.peers.member(peer));
        }
    }

    fn shards_of(&self, peer: PeerId) -> Vec<ShardId> {
        let is_its = |it: &ShardId| self.lanes[it.index()].route.is_some_and(|it| it.peer == peer);
        ShardId::all(self.lanes.len()).filter(is_its).collect()
    }

    /// A gateway's own node costs it no packets, so it stays with that directly.
    #[cold]
    pub(super) fn choose_way(&mut self, now: Time, peer: PeerId) {
        let own = self.own_hops.group_size();
        let home = self.subscription.seeds.first().filter(|_| self.subscription.is_on_a_node);
        let is_at_home = home.is_some_and(|it| it.ip() == self.peers.address(peer).ip());
        if is_at_home || !self.peers.choose_way(now, peer, own, &mut self.links) {
            return;
        }
        reached("hops: a client changes its way to a worker");
        if !planted("change the way with no recall") {
            for shard in self.shards_of(peer) {
                self.recall(now, shard);
                self.pump(now, shard);
            }
        }
    }

    #[inline]
    pub(super) fn lose_broken_channels(&mut self, now: Time) {
        while let Some((link, broken)) = self.channels.poll_broken(&mut self.links) {
            self.handle_broken(now, link, broken);
        }
    }

    #[inline]
    pub(super) fn tick_trunks(&mut self, now: Time) {
        self.channels.send(&mut self.links);
        if self.peers.entries.review_at.is_some_and(|due| due <= now) {
            let owing = self.peers.owing_entries(&self.links);
            self.peers.entries.review(now, &owing, &mut self.channels, &mut self.links);
        }
        self.lose_broken_channels(now);
        if self.channels.next_deadline().is_some() {
            self.peers.entries.watch(now);
        }
        self.channels.tick(now, &mut self.links);
    }

    /// The leader goes on hearing of a broken path that requests take, since moving the shards mends it better.
    #[cold]
    pub(super) fn review_tunnels(&mut self, now: Time) {
        let view = self.subscription.view.as_ref().expect("its links came from a view");
        let own = self.subscription.own_node();
        let given_up = self.peers.tunnels.review(now, &view.layout, own, &mut self.links);
        given_up.into_iter().for_each(|link| self.lose(now, link));
        for member in self.peers.tunnels.in_use().filter(|&it| self.peers.knows(it)) {
            let report = own.map(|node| TrustedToWorker::Tunnelled(node, member.incarnation));
            report.iter().for_each(|it| self.subscription.report(it, &mut self.links));
        }
    }

    pub(super) fn pause(&mut self, shard: ShardId, until: Time) {
        self.end_pause(shard);
        self.lanes[shard.index()].pause(until);
        self.pauses.insert((until, shard));
    }

    pub(super) fn end_pause(&mut self, shard: ShardId) {
        if let Some(until) = self.lanes[shard.index()].paused_until.take() {
            self.pauses.remove(&(until, shard));
        }
    }

    /// A commit is what makes room in a shard. A lane that sat out its pause instead would find,
    /// commit after commit, that other clients had already filled it.
    pub(super) fn probe_refused_lanes(&mut self, now: Time) {
        let paused = self.pauses.iter().map(|&(_, shard)| shard);
        let refused: Vec<_> = paused.filter(|it| self.lanes[it.index()].was_refused()).collect();
        for shard in refused {
            self.lanes[shard.index()].note_commit();
            self.end_pause(shard);
            self.pump(now, shard);
        }
    }
}
