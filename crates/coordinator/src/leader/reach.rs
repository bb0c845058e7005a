//! Workers that the leader hears, but that gateways cannot reach.
//!
//! With the word of two nodes, the worker's shards are moved away as in a drain, which costs no rollback.
//!
//! One node's word may be its own machine's fault. If it names several nodes, that only shows in the
//! status. If it goes on naming just one, the fault lies between the two, and the one named is *avoided*:
//! its shards are moved away too. Such a cut has two ends, so two nodes may be avoided, and never more.
//! The word of a node whose own link has lately cost it its shards avoids nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Incarnation, NodeId, ShardId, Time};
use tidemark_proto::{Stage, WorkerId};

use super::Leader;

/// A gateway that has requests for an unreachable worker says so at least twice in this time.
const COMPLAINT_LASTS: Duration = Duration::from_secs(5);
const COMPLAINTS_FOR_A_MOVE: usize = 2;
/// A gateway that is cut off from several nodes has named another by then.
const AVOID_AFTER: Duration = Duration::from_secs(5);
/// How long after the last complaint a node is still avoided, so that a cut that flaps moves its shards once.
const AVOID_FOR: Duration = Duration::from_secs(60);
const MAX_AVOIDED: usize = 2;
/// With no memory limit, a node is trusted with this much more than the loss of one machine would give it.
const SPARE_BYTES: u64 = 256 << 20;

/// How much memory must stay free. It takes a wide margin to avoid a node and a narrow one to go on,
/// so that shards do not move to and fro.
#[derive(Clone, Copy)]
enum Margin {
    Wide,
    Narrow,
}

impl Margin {
    fn of(self, limit: u64) -> u64 {
        match self {
            Margin::Wide => limit / 4 * 3,
            Margin::Narrow => limit / 8 * 7,
        }
    }

    fn spare_bytes(self) -> u64 {
        match self {
            Margin::Wide => SPARE_BYTES,
            Margin::Narrow => SPARE_BYTES / 2 * 3,
        }
    }
}

#[derive(Default)]
pub(super) struct Complaints {
    /// By process, when each node's gateway first and last said that it could not reach it.
    runs: BTreeMap<Incarnation, BTreeMap<NodeId, (Time, Time)>>,
    /// With when each was last complained of.
    avoided: BTreeMap<NodeId, Time>,
}

impl Leader {
    pub(super) fn review_complaints(&mut self, now: Time) {
        self.complaints.avoided.retain(|_, at| now - *at < AVOID_FOR);
        self.review_room(now);
        self.complaints.runs.retain(|_, nodes| {
            nodes.retain(|_, (_, last)| now - *last < COMPLAINT_LASTS);
            !nodes.is_empty()
        });
        if self.complaints.runs.is_empty() {
            return;
        }
        let (mut named, mut lasting) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        for (worker, member) in self.view.layout.members() {
            // The word of two nodes moves its shards in any case.
            let (node, is_lone) = (worker.node, !self.is_unreachable(worker));
            let runs = self.complaints.runs.get(&member.incarnation).into_iter().flatten();
            for (&from, &(first, last)) in runs.filter(|&(&from, _)| from != node) {
                named.entry(from).or_default().insert(node);
                lasting.extend((is_lone && last - first >= AVOID_AFTER).then_some((from, node)));
                self.complaints.avoided.entry(node).and_modify(|at| *at = last.max(*at));
            }
        }
        for (from, node) in lasting {
            if named[&from].len() == 1
                && !self.roster.is_doubted(now, from)
                && !self.is_avoided(node)
                && self.complaints.avoided.len() < MAX_AVOIDED
                && self.have_room(now, Some(node), Margin::Wide) == Some(true)
            {
                reached("coordinator: avoids a node that one other cannot reach");
                tracing::warn!(
                    "a gateway cannot reach node {node}, as node {from} reports; moving its shards away"
                );
                self.complaints.avoided.insert(node, now);
            }
        }
    }

    /// Stops avoiding a node once the rest have no room left, as when the data grows or one of them fails.
    fn review_room(&mut self, now: Time) {
        if let Some(&node) = self.complaints.avoided.keys().next_back()
            && self.have_room(now, None, Margin::Narrow) == Some(false)
        {
            reached("coordinator: has no room to avoid a node");
            tracing::warn!(
                "the other nodes are short of memory; giving node {node} its shards back"
            );
            self.complaints.avoided.remove(&node);
        }
    }

    /// Whether the nodes that take shards could hold them all, were this one avoided `too`. One that ran
    /// out of memory would fail every gateway, and the cut fails only two. `None` while a size is unknown.
    fn have_room(&self, now: Time, too: Option<NodeId>, margin: Margin) -> Option<bool> {
        let layout = &self.view.layout;
        let is_left = |node: NodeId| !self.is_avoided(node) && Some(node) != too;
        let takers = self.count_takers(now, is_left) as u64;
        let held = self.memory_by_worker()?;
        let bytes: u64 = held.values().sum();
        let room = match self.config.max_memory_bytes {
            Some(limit) => margin.of(limit),
            None => {
                // With one copy no failover adds to a node's memory, so nobody has left room for that.
                let nodes = layout.nodes.values().filter(|node| !node.is_draining).count();
                let survivors = nodes.saturating_sub(self.view.settings.copies.min(2) - 1).max(1);
                bytes / survivors as u64 + margin.spare_bytes()
            }
        };
        let mut workers = held.iter().filter(|(worker, _)| is_left(worker.node));
        Some(
            takers > 0
                && bytes / takers <= room
                && workers.all(|(&worker, &bytes)| self.can_hold(worker, bytes, margin)),
        )
    }

    /// Whether this is within its share of the limit, if there is one.
    fn can_hold(&self, worker: WorkerId, bytes: u64, margin: Margin) -> bool {
        let workers = self.view.layout.nodes[&worker.node].workers.len() as u64;
        self.config.max_memory_bytes.is_none_or(|limit| bytes <= margin.of(limit) / workers)
    }

    fn memory_of(&self, shard: ShardId) -> Option<u64> {
        let state = self.heard[shard.index()].state.as_ref();
        Some(state.filter(|it| it.stage == Stage::Serving)?.memory_bytes)
    }

    /// Counting moves under way as done.
    fn memory_by_worker(&self) -> Option<BTreeMap<WorkerId, u64>> {
        let (layout, mut held) = (&self.view.layout, BTreeMap::new());
        for shard in ShardId::all(layout.shards.len()) {
            let node = self.plans.move_of(shard).unwrap_or(self.placement(shard).owner);
            *held.entry(layout.worker_on(node, shard)).or_default() += self.memory_of(shard)?;
        }
        Some(held)
    }

    /// Tells whether a shard may leave an avoided node for `to`. Shards differ in size, so that they fit
    /// on average does not show it.
    pub(super) fn fits_on(&self, to: NodeId) -> impl Fn(ShardId) -> bool + '_ {
        let held = (!self.complaints.avoided.is_empty()).then(|| self.memory_by_worker()).flatten();
        move |shard| {
            let worker = self.view.layout.worker_on(to, shard);
            held.as_ref().zip(self.memory_of(shard)).is_some_and(|(held, bytes)| {
                self.can_hold(worker, held.get(&worker).unwrap_or(&0) + bytes, Margin::Wide)
            })
        }
    }

    pub(super) fn is_avoided(&self, node: NodeId) -> bool {
        self.complaints.avoided.contains_key(&node)
    }

    /// That a worker which is down cannot be reached is no news, and would outlast its return.
    pub(super) fn handle_unreachable(&mut self, now: Time, from: NodeId, process: Incarnation) {
        let layout = &self.view.layout;
        let named = layout.members().find(|(_, member)| member.incarnation == process);
        if named.is_some_and(|(worker, _)| self.roster.is_up(now, layout, worker)) {
            let runs = self.complaints.runs.entry(process).or_default();
            runs.entry(from).or_insert((now, now)).1 = now;
        }
    }

    fn complainers(&self, worker: WorkerId) -> impl Iterator<Item = NodeId> + '_ {
        let member = self.view.layout.member(worker);
        let nodes = member.and_then(|member| self.complaints.runs.get(&member.incarnation));
        nodes.into_iter().flat_map(|nodes| nodes.keys().copied())
    }

    pub(super) fn is_unreachable(&self, worker: WorkerId) -> bool {
        self.complainers(worker).filter(|&node| node != worker.node).count()
            >= COMPLAINTS_FOR_A_MOVE
    }

    pub(super) fn reach_problem(&self, worker: WorkerId) -> Option<String> {
        let node = self.complainers(worker).next()?;
        Some(format!("a gateway cannot reach {worker}, as node {node} reports; check the network"))
    }
}
