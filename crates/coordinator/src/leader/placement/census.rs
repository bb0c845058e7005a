//! How much each node holds, and whether it should be given more. It is taken afresh for each review.

use std::collections::BTreeMap;

use tidemark_dpr::NodeId;
use tidemark_proto::{Timing, WorkerId};

use super::{Faults, Moves};
use crate::domains::Domains;
use crate::leader::context::Context;

/// A worker that keeps failing waits this many times its penalty before it is given shards that
/// are being served elsewhere.
const MOVE_PENALTY_TIMES: u32 = 4;
const MAX_MOVES_TO_A_NODE: usize = 4;

#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    /// Counting moves under way as done.
    pub owned: usize,
    pub copies: usize,
    /// All its workers are up, and it is neither draining nor failing repeatedly.
    pub is_willing: bool,
    /// It is draining, or has been away for long.
    pub is_going: bool,
    /// It has lately failed a copy or been slow. This is false if a drain has no other node to use.
    pub is_shunned: bool,
    pub is_slow: bool,
    /// How many more shards rebalancing may give it in this review.
    pub room: usize,
    /// One of its shards has more than the full number of copies, and so may be filling one.
    pub has_extra_copy: bool,
}

impl Tally {
    /// Whether shards and copies may move to it.
    pub fn is_taker(&self) -> bool {
        self.is_willing && !self.is_shunned
    }
}

pub(super) struct Census {
    /// By node id.
    tallies: Vec<Tally>,
    pub domains: Domains,
    /// A taker from each zone that has one.
    pub taker_of_each_zone: Vec<NodeId>,
}

impl Census {
    pub fn get(&self, node: NodeId) -> Tally {
        self.tallies[usize::from(node.0)]
    }

    /// Counts a shard as owned by `to`, and no longer by `from`.
    pub fn transfer(&mut self, from: NodeId, to: NodeId) {
        self.of(from).owned -= 1;
        self.of(to).owned += 1;
    }

    pub fn of(&mut self, node: NodeId) -> &mut Tally {
        &mut self.tallies[usize::from(node.0)]
    }

    pub fn willing(&self) -> impl Iterator<Item = (NodeId, Tally)> + '_ {
        (0..=u16::MAX)
            .map(NodeId)
            .zip(self.tallies.iter().copied())
            .filter(|(_, tally)| tally.is_willing)
    }

    /// The nodes that shards may move to.
    pub fn takers(&self) -> impl Iterator<Item = (NodeId, Tally)> + '_ {
        self.willing().filter(|(_, tally)| !tally.is_shunned)
    }

    pub fn take(cx: &Context, faults: &Faults, moves: &Moves) -> Census {
        let (now, layout) = (cx.now, &cx.view.layout);
        let ids = layout.nodes.last_key_value().map_or(0, |(last, _)| usize::from(last.0) + 1);
        let (tallies, domains) = (vec![Tally::default(); ids], Domains::of(&layout.nodes));
        let mut census = Census { tallies, domains, taker_of_each_zone: Vec::new() };
        for placement in &layout.shards {
            let owner = census.of(placement.owner);
            owner.owned += 1;
            owner.has_extra_copy |= placement.copies.len() > cx.view.settings.full_copies();
            placement.copies.iter().for_each(|&node| census.of(node).copies += 1);
        }
        // Rebalancing can wait until a node that has failed is trusted again, but a drain should not.
        let is_draining = (layout.nodes.iter())
            .any(|(&node, record)| record.is_draining && census.get(node).copies > 0);
        let penalty_times = if is_draining { 1 } else { MOVE_PENALTY_TIMES };
        for (&node, record) in &layout.nodes {
            let mut workers =
                (0..record.workers.len() as u16).map(|index| WorkerId { node, index });
            let tally = census.of(node);
            let quota = faults.shard_quota(now, node).filter(|_| !is_draining);
            (tally.room, tally.is_slow) = (quota.unwrap_or(MAX_MOVES_TO_A_NODE), record.is_slow);
            tally.is_going = record.is_draining
                || workers.clone().any(|worker| {
                    cx.roster.detector.silent_for(now, worker) > Timing::REBUILD_AFTER
                });
            tally.is_willing = !record.is_draining
                && workers.all(|worker| {
                    cx.is_up(worker) && cx.roster.has_sat_out(now, worker, penalty_times)
                });
        }
        if !is_draining || census.willing().any(|(node, _)| !faults.is_shunned(now, node)) {
            for &node in layout.nodes.keys() {
                census.of(node).is_shunned = faults.is_shunned(now, node);
            }
        }
        for (shard, to) in moves.planned() {
            census.transfer(cx.placement(shard).owner, to);
            census.of(to).room = census.get(to).room.saturating_sub(1);
        }
        let by_zone = census.takers().map(|(node, _)| (census.domains.zone(node), node));
        census.taker_of_each_zone = by_zone.collect::<BTreeMap<_, _>>().into_values().collect();
        census
    }
}
