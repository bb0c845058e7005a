//! Workers that the leader hears, but that gateways cannot reach.
//!
//! With the word of two nodes, the worker's shards are moved away as in a drain, which costs no rollback.
//!
//! One node's word may be its own machine's fault. If it names several nodes, that only shows in the
//! status. If it goes on naming just one, the fault lies between the two, and the one named is *avoided*:
//! its shards are moved away too. Such a cut has two ends, so two nodes may be avoided, and never more.
//! The word of a node that is sick itself avoids nobody.
//!
//! Meanwhile, or if the rest lack the room, the gateway uses [tunnels](tidemark_proto::Tunnels).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Incarnation, NodeId, ShardId, Time};
use tidemark_proto::{Stage, WorkerId};

use super::ailing::Ailments;
use super::census::Census;
use super::moves::Moves;
use crate::leader::context::Context;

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
pub struct Complaints {
    /// By process, when each node's gateway first and last said that it could not reach it.
    runs: BTreeMap<Incarnation, BTreeMap<NodeId, (Time, Time)>>,
    /// When each of those last had no tunnel to it either.
    failed_at: BTreeMap<(Incarnation, NodeId), Time>,
    /// With when each was last complained of.
    avoided: BTreeMap<NodeId, Time>,
}

impl Complaints {
    pub fn review(&mut self, cx: &Context, ailments: &Ailments, moves: &Moves, now: Time) {
        self.avoided.retain(|_, at| now - *at < AVOID_FOR);
        self.review_room(cx, ailments, moves, now);
        self.failed_at.retain(|_, at| now - *at < COMPLAINT_LASTS);
        self.runs.retain(|_, nodes| {
            nodes.retain(|_, (_, last)| now - *last < COMPLAINT_LASTS);
            !nodes.is_empty()
        });
        if self.runs.is_empty() {
            return;
        }
        let (mut named, mut lasting) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        for (worker, member) in cx.view.layout.members() {
            // The word of two nodes moves its shards in any case.
            let (node, is_lone) = (worker.node, !self.is_unreachable(cx, worker));
            let runs = self.runs.get(&member.incarnation).into_iter().flatten();
            for (&from, &(first, last)) in runs.filter(|&(&from, _)| from != node) {
                named.entry(from).or_default().insert(node);
                lasting.extend((is_lone && last - first >= AVOID_AFTER).then_some((from, node)));
                self.avoided.entry(node).and_modify(|at| *at = last.max(*at));
            }
        }
        for (from, node) in lasting {
            if named[&from].len() == 1
                && !cx.sickness.is_out(now, from)
                && !self.is_avoided(node)
                && self.avoided.len() < MAX_AVOIDED
                && self.have_room(cx, ailments, moves, now, Some(node), Margin::Wide) == Some(true)
            {
                reached("coordinator: avoids a node that one other cannot reach");
                tracing::warn!(
                    "a gateway cannot reach node {node}, as node {from} reports; moving its shards away"
                );
                self.avoided.insert(node, now);
            }
        }
    }

    /// Stops avoiding a node once the rest have no room left, as when the data grows or one of them fails.
    fn review_room(&mut self, cx: &Context, ailments: &Ailments, moves: &Moves, now: Time) {
        if let Some(&node) = self.avoided.keys().next_back()
            && self.have_room(cx, ailments, moves, now, None, Margin::Narrow) == Some(false)
        {
            reached("coordinator: has no room to avoid a node");
            tracing::warn!(
                "the other nodes are short of memory; giving node {node} its shards back"
            );
            self.avoided.remove(&node);
        }
    }

    /// Whether the nodes that take shards could hold them all, were this one avoided `too`. One that ran
    /// out of memory would fail every gateway, and the cut fails only two. `None` while a size is unknown.
    fn have_room(
        &self,
        cx: &Context,
        ailments: &Ailments,
        moves: &Moves,
        now: Time,
        too: Option<NodeId>,
        margin: Margin,
    ) -> Option<bool> {
        let layout = &cx.view.layout;
        let is_left = |node: NodeId| !self.is_avoided(node) && Some(node) != too;
        let takers = Census::take(cx, ailments, self, moves, now)
            .count_takers(layout.nodes.keys().copied().filter(|&node| is_left(node)))
            as u64;
        let held = memory_by_worker(cx, moves)?;
        let bytes: u64 = held.values().sum();
        let room = match cx.config.max_memory_bytes {
            Some(limit) => margin.of(limit),
            None => {
                // With one copy no failover adds to a node's memory, so nobody has left room for that.
                let nodes = layout.nodes.values().filter(|node| !node.is_draining).count();
                let survivors = nodes.saturating_sub(cx.view.settings.copies.min(2) - 1).max(1);
                bytes / survivors as u64 + margin.spare_bytes()
            }
        };
        let mut workers = held.iter().filter(|(worker, _)| is_left(worker.node));
        Some(
            takers > 0
                && bytes / takers <= room
                && workers.all(|(&worker, &bytes)| can_hold(cx, worker, bytes, margin)),
        )
    }

    /// Tells whether a shard may leave an avoided node for `to`. Shards differ in size, so that they fit
    /// on average does not show it.
    pub fn fits_on<'a>(
        &self,
        cx: &'a Context,
        moves: &Moves,
        to: NodeId,
    ) -> impl Fn(ShardId) -> bool + use<'a> {
        let held = (!self.avoided.is_empty()).then(|| memory_by_worker(cx, moves)).flatten();
        move |shard| {
            let worker = cx.view.layout.worker_on(to, shard);
            held.as_ref().zip(memory_of(cx, shard)).is_some_and(|(held, bytes)| {
                can_hold(cx, worker, held.get(&worker).unwrap_or(&0) + bytes, Margin::Wide)
            })
        }
    }

    pub fn is_avoided(&self, node: NodeId) -> bool {
        self.avoided.contains_key(&node)
    }

    pub fn handle_unreachable(
        &mut self,
        cx: &Context,
        now: Time,
        from: NodeId,
        process: Incarnation,
    ) {
        self.failed_at.insert((process, from), now);
        self.handle_broken_path(cx, now, from, process);
    }

    /// That a worker which is down cannot be reached is no news, and would outlast its return.
    pub fn handle_broken_path(
        &mut self,
        cx: &Context,
        now: Time,
        from: NodeId,
        process: Incarnation,
    ) {
        let layout = &cx.view.layout;
        let named = layout.members().find(|(_, member)| member.incarnation == process);
        if named.is_some_and(|(worker, _)| cx.roster.is_up(now, layout, worker)) {
            let runs = self.runs.entry(process).or_default();
            runs.entry(from).or_insert((now, now)).1 = now;
        }
    }

    fn complainers(&self, cx: &Context, worker: WorkerId) -> impl Iterator<Item = NodeId> + '_ {
        let member = cx.view.layout.member(worker);
        let nodes = member.and_then(|member| self.runs.get(&member.incarnation));
        nodes.into_iter().flat_map(|nodes| nodes.keys().copied())
    }

    pub fn is_unreachable(&self, cx: &Context, worker: WorkerId) -> bool {
        self.complainers(cx, worker).filter(|&node| node != worker.node).count()
            >= COMPLAINTS_FOR_A_MOVE
    }

    pub fn problem(&self, cx: &Context, worker: WorkerId) -> Option<String> {
        let process = cx.view.layout.member(worker)?.incarnation;
        let node =
            self.complainers(cx, worker).find(|&it| self.failed_at.contains_key(&(process, it)))?;
        Some(format!("a gateway cannot reach {worker}, as node {node} reports; check the network"))
    }
}

/// Whether this is within its share of the limit, if there is one.
fn can_hold(cx: &Context, worker: WorkerId, bytes: u64, margin: Margin) -> bool {
    let workers = cx.view.layout.nodes[&worker.node].workers.len() as u64;
    cx.config.max_memory_bytes.is_none_or(|limit| bytes <= margin.of(limit) / workers)
}

fn memory_of(cx: &Context, shard: ShardId) -> Option<u64> {
    let state = cx.heard[shard.index()].state.as_ref();
    Some(state.filter(|it| it.stage == Stage::Serving)?.memory_bytes)
}

/// Counting moves under way as done.
fn memory_by_worker(cx: &Context, moves: &Moves) -> Option<BTreeMap<WorkerId, u64>> {
    let (layout, mut held) = (&cx.view.layout, BTreeMap::new());
    for shard in ShardId::all(layout.shards.len()) {
        let node = moves.target_of(shard).unwrap_or(cx.placement(shard).owner);
        *held.entry(layout.worker_on(node, shard)).or_default() += memory_of(cx, shard)?;
    }
    Some(held)
}
