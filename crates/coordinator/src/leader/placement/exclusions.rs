//! Whether the core has room for the shards of the nodes that [broken paths](crate::leader::health) would keep out.
//!
//! While it has not, those keep their shards, and gateways use [tunnels](tidemark_proto::Tunnels).

use std::collections::BTreeMap;

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Stage, WorkerId};

use super::census::is_going;
use super::moves::Moves;
use crate::leader::context::Context;

/// With no memory limit, a node is trusted with this much more than the loss of one machine would give it.
const SPARE_BYTES: u64 = 256 << 20;

/// How much memory must stay free. It takes a wide margin to exclude a node and a narrow one to go on,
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

/// Excludes one more node if there is room, or takes one back if there is none, as when the data grows or a node fails.
pub(super) fn review(cx: &mut Context, moves: &Moves, now: Time) {
    let exclusions = &cx.health.exclusions;
    let has_room = |too, margin| has_room(cx, moves, now, too, margin);
    if let Some(node) = exclusions.least_needed()
        && has_room(None, Margin::Narrow) == Some(false)
    {
        cx.health.exclusions.take_back(node);
    } else if let Some(&node) = exclusions.wishes().first()
        && has_room(Some(node), Margin::Wide) == Some(true)
    {
        cx.health.exclusions.grant(now, node);
    }
}

/// Whether the nodes that take shards could hold them all, were this one excluded `too`. `None` while a size is unknown.
fn has_room(
    cx: &Context,
    moves: &Moves,
    now: Time,
    too: Option<NodeId>,
    margin: Margin,
) -> Option<bool> {
    let (layout, verdicts) = (&cx.view.layout, cx.verdicts(now));
    let is_left = |node: NodeId| verdicts.exclusion(node).is_none() && Some(node) != too;
    let is_taker = |&&node: &&NodeId| {
        is_left(node)
            && !is_going(cx, now, node)
            && !verdicts.is_shunned(node)
            && !verdicts.is_sick(node)
    };
    let takers = layout.nodes.keys().filter(is_taker).count() as u64;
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

/// Tells whether a shard may go to `to` while nodes are excluded. Shards differ in size, so that they fit on average
/// does not show it.
pub(super) fn fits_on<'a>(
    cx: &'a Context,
    moves: &Moves,
    to: NodeId,
) -> impl Fn(ShardId) -> bool + use<'a> {
    let held = memory_by_worker(cx, moves);
    move |shard| {
        let worker = cx.view.layout.worker_on(to, shard);
        held.as_ref().zip(memory_of(cx, shard)).is_some_and(|(held, bytes)| {
            can_hold(cx, worker, held.get(&worker).unwrap_or(&0) + bytes, Margin::Wide)
        })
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
