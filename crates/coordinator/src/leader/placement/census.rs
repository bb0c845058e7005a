//! How much each node holds, and whether it should be given more. It is taken afresh for each review.

use std::time::Duration;

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Phase, Stage, WorkerId};

use super::moves::Moves;
use crate::leader::context::Context;
use crate::leader::health::Exclusion;

/// How long a node may be away before its copies are rebuilt elsewhere.
pub(super) const REBUILD_AFTER: Duration = Duration::from_secs(5);
/// A worker that keeps failing waits this many times longer for shards that have a good home.
const MOVE_PENALTY_TIMES: u32 = 4;

#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    /// Counting moves under way as done.
    pub owned: usize,
    pub copies: usize,
    /// How many of those are retiring.
    pub retiring: usize,
    /// One of its shards has a copy too many, which is being filled or retired.
    pub has_extra_copy: bool,
    pub incoming: usize,
    /// All its workers are up, and it is neither draining nor flapping.
    pub is_willing: bool,
    /// It is draining, or has been away for long.
    pub is_going: bool,
    /// It has gone silent, and may yet come back before it counts as going.
    pub is_awaited: bool,
    /// By its own word, its disk has stopped for now.
    pub is_disk_stalled: bool,
    /// By its own word, a load might hang on its disk.
    pub is_disk_in_doubt: bool,
    /// Why it is outside the core, if some node inside can take shards.
    pub exclusion: Option<Exclusion>,
    /// Its disk has lately failed a copy, and no drain has to make do with it.
    pub is_shunned: bool,
    /// It has lately been [sick](crate::leader::health), and some other node can take shards.
    pub is_sick: bool,
    /// With one copy, a shard of its own has not loaded. If its disk is the wrong one, whatever
    /// moved there would be gone once its own was put back.
    pub may_have_wrong_disk: bool,
}

impl Tally {
    pub fn kept(self) -> usize {
        self.copies.saturating_sub(self.retiring)
    }

    /// Whether shards may move to it.
    pub fn is_taker(self) -> bool {
        self.is_willing
            && !self.is_shunned
            && !self.may_have_wrong_disk
            && !self.is_disk_in_doubt
            && self.exclusion.is_none()
    }
}

/// By node id.
pub(super) struct Census(Vec<Tally>);

impl Census {
    pub fn take(cx: &Context, moves: &Moves, now: Time) -> Census {
        let (layout, verdicts) = (&cx.view.layout, cx.verdicts(now));
        let ids = layout.nodes.last_key_value().map_or(0, |(last, _)| usize::from(last.0) + 1);
        let mut census = Census(vec![Tally::default(); ids]);
        for placement in &layout.shards {
            census.of(placement.owner).owned += 1;
            placement.copies.iter().for_each(|&node| census.of(node).copies += 1);
            placement.retiring.iter().for_each(|&node| census.of(node).retiring += 1);
            census.of(placement.owner).has_extra_copy |=
                placement.copies.len() > cx.view.settings.full_copies();
        }
        if cx.view.settings.copies == 1 {
            for (placement, heard) in layout.shards.iter().zip(&cx.heard) {
                let is_missing = match heard.state.as_ref().map(|state| &state.stage) {
                    Some(Stage::Unloadable(_)) => true,
                    Some(Stage::Loaded) => false,
                    // One that has just moved here still has its old copy, and says nothing of the disk.
                    _ => {
                        matches!(placement.phase, Phase::Loading(_)) && placement.copies.len() == 1
                    }
                };
                census.of(placement.owner).may_have_wrong_disk |=
                    is_missing || cx.disks.awaits_operator(placement.owner);
            }
        }
        // Evening out can wait for a node to prove itself. An operator should not have to.
        let is_draining = (layout.nodes.iter())
            .any(|(&node, record)| record.is_draining && census.get(node).copies > 0);
        let penalty_times = if is_draining { 1 } else { MOVE_PENALTY_TIMES };
        for (&node, record) in &layout.nodes {
            let mut workers =
                (0..record.workers.len() as u16).map(|index| WorkerId { node, index });
            let tally = census.of(node);
            tally.is_going = is_going(cx, now, node);
            tally.is_awaited = !tally.is_going
                && workers
                    .clone()
                    .all(|it| cx.roster.silent_for(now, it) > cx.view.settings.grace());
            tally.is_disk_in_doubt = verdicts.is_disk_in_doubt(node);
            tally.is_disk_stalled =
                tally.is_disk_in_doubt || cx.roster.workers_of(node).any(|it| it.is_disk_stalled);
            tally.is_willing = !record.is_draining
                && workers.all(|worker| {
                    cx.roster.is_up(now, layout, worker)
                        && cx.roster.has_sat_out(now, worker, penalty_times)
                });
        }
        if !is_draining || census.takers().any(|(node, _)| !verdicts.is_shunned(node)) {
            for &node in layout.nodes.keys() {
                census.of(node).is_shunned = verdicts.is_shunned(node);
            }
        }
        if census.takers().any(|(node, _)| verdicts.exclusion(node).is_none()) {
            for &node in layout.nodes.keys() {
                census.of(node).exclusion = verdicts.exclusion(node);
            }
        }
        if census.takers().any(|(node, _)| !verdicts.is_sick(node)) {
            for &node in layout.nodes.keys() {
                census.of(node).is_sick = verdicts.is_sick(node);
            }
        }
        for (&shard, &to) in &moves.planned {
            census.transfer(cx.placement(shard).owner, to);
            census.of(to).incoming += 1;
        }
        census
    }

    pub fn get(&self, node: NodeId) -> Tally {
        self.0[usize::from(node.0)]
    }

    /// Counts a shard as owned by `to`, and no longer by `from`.
    pub fn transfer(&mut self, from: NodeId, to: NodeId) {
        self.of(from).owned -= 1;
        self.of(to).owned += 1;
    }

    pub fn of(&mut self, node: NodeId) -> &mut Tally {
        &mut self.0[usize::from(node.0)]
    }

    pub fn willing(&self) -> impl Iterator<Item = (NodeId, Tally)> + '_ {
        (0..=u16::MAX).map(NodeId).zip(self.0.iter().copied()).filter(|(_, tally)| tally.is_willing)
    }

    /// The nodes that shards may move to.
    pub fn takers(&self) -> impl Iterator<Item = (NodeId, Tally)> + '_ {
        self.willing().filter(|(_, tally)| tally.is_taker())
    }

    /// Those of them that are given shards which need not go to any node in particular.
    pub fn trusted_takers(&self) -> impl Iterator<Item = (NodeId, Tally)> + '_ {
        self.takers().filter(|(_, tally)| !tally.is_sick)
    }
}

/// Whether the node is draining, or has been away for long.
pub(super) fn is_going(cx: &Context, now: Time, node: NodeId) -> bool {
    let record = &cx.view.layout.nodes[&node];
    let mut workers = (0..record.workers.len() as u16).map(|index| WorkerId { node, index });
    record.is_draining || workers.any(|worker| cx.roster.silent_for(now, worker) > REBUILD_AFTER)
}
