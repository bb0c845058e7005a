//! Which nodes keep a shard's log. A copy is always added before another is removed, and one that
//! goes first *retires*: it stops counting, but keeps its files until the owner lets it go.
//!
//! A copy that is lost is replaced at once, by the best node that there is. One that is only a
//! [`Misfit`] is replaced when there is a better node, for one shard of each owner at a time.

use std::collections::BTreeMap;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId};
use tidemark_proto::{Copies, CopyState, CopyStatus, Phase, Placement, Revision, Stage};

use super::Faults;
use super::census::{Census, Tally};
use crate::leader::context::Context;

const MAX_COPIES: usize = 8;

/// What is wrong with keeping a copy on a node, worst first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Misfit {
    /// How many of the shard's other copies are in its zone.
    in_same_zone: usize,
    is_slow: bool,
    is_outside_group: bool,
}

impl Misfit {
    /// Of a copy on `node`, beside those of `others` that are on other nodes.
    fn of(node: NodeId, owner: NodeId, others: &[NodeId], census: &Census) -> Misfit {
        let domains = &census.domains;
        let near = others.iter().filter(|&&it| it != node && domains.share_a_zone(it, node));
        Misfit {
            in_same_zone: if planted("place copies in any zone") { 0 } else { near.count() },
            is_slow: census.get(node).is_slow,
            is_outside_group: !domains.share_a_group(node, owner),
        }
    }
}

#[derive(Default)]
pub(super) struct CopyPlacer {
    /// The revision that began each retirement. An owner's report from before it concerns an
    /// earlier retirement.
    retiring_since: BTreeMap<ShardId, Revision>,
}

impl CopyPlacer {
    /// Replaces copies that are condemned or on nodes that are going, and removes those that are
    /// no longer needed.
    pub fn review(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        moving_to: Option<NodeId>,
        census: &mut Census,
        faults: &Faults,
    ) {
        let (placement, full) = (cx.placement(shard), cx.view.settings.full_copies());
        let is_going =
            |node: &NodeId| census.get(*node).is_going || faults.is_condemned(shard, *node);
        let going: Copies = placement.copies.iter().copied().filter(is_going).collect();
        let is_staying =
            |node: &&NodeId| !going.contains(node) && Some(**node) != placement.retiring;
        let staying: Copies = placement.copies.iter().filter(is_staying).copied().collect();
        if staying.len() < full && placement.retiring.is_some_and(|node| !going.contains(&node)) {
            // It was spare, but another has been lost since, and it may be the only one left.
            reached("coordinator: calls off a copy's retirement");
            return cx.update(shard, |placement| placement.retiring = None);
        }
        if let Some(node) = stray_copy(cx, shard) {
            census.of(node).copies += 1;
            return cx.update(shard, |placement| placement.copies.push(node));
        }
        // With one copy a shard leaves a node by a move, for which it must serve. One that is only
        // in memory, over a disk that takes no writes, serves once another disk has it.
        let needs_other_disk = cx.state(shard).is_some_and(|state| {
            let has_failed = |copy: &CopyStatus| matches!(copy.state, CopyState::Failed(_));
            state.stage == Stage::Loading && state.copies.iter().any(has_failed)
        });
        if staying.len() < full
            && (full > 1 || needs_other_disk)
            && placement.copies.len() < MAX_COPIES
        {
            // Only a live owner can fill a new copy.
            let others = census.willing().filter(|(node, _)| !placement.copies.contains(node));
            // One bad disk is not traded for another, but it may stand in for a lost node.
            let is_node_going = going.iter().any(|node| census.get(*node).is_going);
            let others = others.filter(|&(node, tally)| {
                (!tally.is_shunned || is_node_going) && !faults.is_condemned(shard, node)
            });
            let owner = moving_to.unwrap_or(placement.owner);
            let cost = |&(node, tally): &(NodeId, Tally)| {
                (tally.is_shunned, Misfit::of(node, owner, &staying, census), tally.copies)
            };
            if cx.is_up(cx.owner(shard))
                && let Some((node, _)) = others.min_by_key(cost)
            {
                census.of(node).copies += 1;
                return cx.update(shard, |placement| placement.copies.push(node));
            }
        }
        if going.is_empty()
            && moving_to.is_none()
            && let Some(node) = better_copy(cx, shard, census)
        {
            reached("coordinator: finds a better place for a copy");
            census.of(node).copies += 1;
            census.of(placement.owner).has_extra_copy = true;
            return cx.update(shard, |placement| placement.copies.push(node));
        }
        self.retire_spare_copy(cx, shard, moving_to.is_some(), &going, &staying, census);
    }

    /// Begins or ends one retirement. `staying` are the copies that are neither going nor retiring.
    fn retire_spare_copy(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        is_moving: bool,
        going: &Copies,
        staying: &Copies,
        census: &mut Census,
    ) {
        let (placement, full) = (cx.placement(shard), cx.view.settings.full_copies());
        let Some(state) = cx.state(shard) else { return };
        if placement.copies.len() <= full && placement.retiring.is_none()
            || placement.phase != Phase::Serving
        {
            return;
        }
        if let Some(retiring) = placement.retiring {
            let since = self.retiring_since.get(&shard).copied().unwrap_or_default();
            if state.retired == Some(retiring) && cx.heard[shard.index()].revision >= since {
                reached("coordinator: retires a copy");
                cx.update(shard, |placement| {
                    placement.copies.retain(|node| *node != retiring);
                    placement.retiring = None;
                });
            }
        } else if !is_moving {
            let is_spare = |node: &NodeId| {
                *node != placement.owner
                    && state.holders.iter().filter(|held| *held != node).count() >= full
            };
            let misfit = |node: &NodeId| Misfit::of(*node, placement.owner, staying, census);
            let urgency = |it: &NodeId| (going.contains(it), misfit(it), census.get(*it).copies);
            let worst = staying.iter().filter(|&&it| it != placement.owner).map(misfit).max();
            let is_surplus = |node: &NodeId| staying.len() > full && Some(misfit(node)) == worst;
            // A copy that is staying is not let go while one that is going must be replaced.
            let spare = placement.copies.iter().copied().filter(is_spare).max_by_key(urgency);
            if let Some(node) = spare.filter(|node| going.contains(node) || is_surplus(node)) {
                census.of(node).copies -= 1;
                self.retiring_since.insert(shard, cx.next_revision);
                cx.update(shard, |placement| placement.retiring = Some(node));
            }
        }
    }
}

/// A node that would fit better than one of the copies of a shard that is otherwise at rest.
fn better_copy(cx: &Context, shard: ShardId, census: &Census) -> Option<NodeId> {
    let &Placement { owner, phase, ref copies, .. } = cx.placement(shard);
    let tally = census.get(owner);
    if phase != Phase::Serving || tally.has_extra_copy || tally.is_slow {
        return None;
    }
    let replacement = |&old: &NodeId| {
        let misfit = Some(Misfit::of(old, owner, copies, census));
        let misfit = misfit.filter(|&it| it > Misfit::default())?;
        let rest: Copies = copies.iter().copied().filter(|&it| it != old).collect();
        let cost = |node: NodeId| {
            let tally = census.get(node);
            let is_fit = tally.is_taker() && !copies.contains(&node);
            let new = is_fit.then(|| Misfit::of(node, owner, &rest, census))?;
            (new < misfit).then_some((new, tally.copies, node))
        };
        // Most often there is none, which these few show without a look at every node.
        let mut samples = census.domains.group_of(owner).iter().chain(&census.taker_of_each_zone);
        samples.find_map(|&node| cost(node))?;
        census.takers().filter_map(|(node, _)| cost(node)).min()
    };
    let (_, _, node) = copies.iter().filter(|&&it| it != owner).find_map(replacement)?;
    cx.is_up(cx.owner(shard)).then_some(node)
}

/// Another node that has files of a shard that cannot be loaded. Disks with no label may have been
/// mixed up for a while, and what was placed meanwhile has moved with them.
fn stray_copy(cx: &Context, shard: ShardId) -> Option<NodeId> {
    let (layout, copies) = (&cx.view.layout, &cx.placement(shard).copies);
    let stage = cx.stage(shard)?;
    if !matches!(stage, Stage::Unloadable(_)) || copies.len() >= MAX_COPIES {
        return None;
    }
    let found = layout.nodes.keys().copied().filter(|node| !copies.contains(node)).find(|&node| {
        let worker = layout.worker_on(node, shard);
        let join = cx.admitted(worker).and_then(|it| it.join.as_ref());
        join.is_some_and(|join| join.disk.unlabelled.contains(&shard)) && cx.is_up(worker)
    });
    // One that is away may have been refused, and then its operator will move the disks again.
    found.filter(|_| !cx.is_any_away())
}
