//! Which nodes keep a shard's log. A copy is always added before another is removed, and one that
//! goes first *retires*: it stops counting, but keeps its files until the owner lets it go.

use std::collections::BTreeMap;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Copies, CopyState, CopyStatus, Phase, Revision, Stage};

use super::ailing::Ailments;
use super::census::Census;
use super::moves::Moves;
use crate::leader::context::Context;

const MAX_COPIES: usize = 8;

#[derive(Default)]
pub(super) struct CopyPlacer {
    /// The revision that began each retirement. An owner's word from before it is about another.
    retiring_since: BTreeMap<ShardId, Revision>,
}

impl CopyPlacer {
    /// Replaces copies that are condemned or on nodes that are going, and removes those that are
    /// no longer needed.
    pub fn review(
        &mut self,
        cx: &mut Context,
        ailments: &Ailments,
        moves: &Moves,
        now: Time,
        shard: ShardId,
        census: &mut Census,
    ) {
        let (placement, full) = (cx.placement(shard), cx.view.settings.full_copies());
        let is_going =
            |node: &NodeId| census.get(*node).is_going || ailments.is_condemned(shard, *node);
        let going: Copies = placement.copies.iter().copied().filter(is_going).collect();
        let is_staying =
            |node: &&NodeId| !going.contains(node) && Some(**node) != placement.retiring;
        let staying = placement.copies.iter().filter(is_staying).count();
        if staying < full && placement.retiring.is_some_and(|node| !going.contains(&node)) {
            // It was spare, but another has been lost since, and it may be the only one left.
            reached("coordinator: calls off a copy's retirement");
            return cx.update(shard, |placement| placement.retiring = None);
        }
        if let Some(node) = stray_copy(cx, now, shard) {
            census.of(node).copies += 1;
            return cx.update(shard, |placement| placement.copies.push(node));
        }
        // With one copy a shard leaves a node by a move, for which it must serve. One that is only
        // in memory, over a disk that takes no writes, serves once another disk has it.
        let is_stranded = cx.heard[shard.index()].state.as_ref().is_some_and(|state| {
            let has_failed = |copy: &CopyStatus| matches!(copy.state, CopyState::Failed(_));
            state.stage == Stage::Loading && state.copies.iter().any(has_failed)
        });
        if staying < full && (full > 1 || is_stranded) && placement.copies.len() < MAX_COPIES {
            // Only a live owner can fill a new copy.
            let others = census.willing().filter(|(node, _)| !placement.copies.contains(node));
            // One bad disk is not traded for another, but it may stand in for a lost node.
            let is_node_going = going.iter().any(|node| census.get(*node).is_going);
            let others = others.filter(|&(node, tally)| {
                (!tally.is_shunned || is_node_going) && !ailments.is_condemned(shard, node)
            });
            if cx.roster.is_up(now, &cx.view.layout, cx.view.layout.owner(shard))
                && let Some((node, _)) = others.min_by_key(|(_, it)| (it.is_shunned, it.copies))
            {
                census.of(node).copies += 1;
                return cx.update(shard, |placement| placement.copies.push(node));
            }
        }
        self.retire_spare_copy(cx, moves, now, shard, (&going, staying), census);
    }

    /// Begins or ends one retirement. `staying` counts the copies that are neither going nor retiring.
    fn retire_spare_copy(
        &mut self,
        cx: &mut Context,
        moves: &Moves,
        now: Time,
        shard: ShardId,
        (going, staying): (&Copies, usize),
        census: &mut Census,
    ) {
        let (placement, full) = (cx.placement(shard), cx.view.settings.full_copies());
        let Some(state) = &cx.heard[shard.index()].state else { return };
        if placement.copies.len() <= full && placement.retiring.is_none()
            || placement.phase != Phase::Serving
            || cx.finder.rests_on_offer(shard)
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
        } else if moves.target_of(shard).is_none() {
            // A worker that is stopping may have been let go because of the copy that would retire.
            let stays = |held: &&NodeId| cx.stays(now, cx.view.layout.worker_on(**held, shard));
            let is_spare = |node: &NodeId| {
                *node != placement.owner
                    && state.holders.iter().filter(stays).filter(|held| *held != node).count()
                        >= full
            };
            let urgency = |node: &NodeId| {
                let tally = census.get(*node);
                (going.contains(node), tally.copies)
            };
            // A copy that is staying is not let go while one that is going must be replaced.
            let spare = placement.copies.iter().copied().filter(is_spare).max_by_key(urgency);
            if let Some(node) = spare.filter(|node| going.contains(node) || staying > full) {
                census.of(node).copies -= 1;
                self.retiring_since.insert(shard, cx.next_revision);
                cx.update(shard, |placement| placement.retiring = Some(node));
            }
        }
    }
}

/// Another node that has files of a shard that cannot be loaded. Disks with no label may have been
/// mixed up for a while, and what was placed meanwhile has moved with them.
fn stray_copy(cx: &Context, now: Time, shard: ShardId) -> Option<NodeId> {
    let (layout, copies) = (&cx.view.layout, &cx.placement(shard).copies);
    let stage = &cx.heard[shard.index()].state.as_ref()?.stage;
    if !matches!(stage, Stage::Unloadable(_)) || copies.len() >= MAX_COPIES {
        return None;
    }
    let found = layout.nodes.keys().copied().filter(|node| !copies.contains(node)).find(|&node| {
        let worker = layout.worker_on(node, shard);
        let join = cx.roster.admitted(layout, worker).and_then(|it| it.join.as_ref());
        join.is_some_and(|join| join.disk.unlabelled.contains(&shard))
            && cx.roster.is_up(now, layout, worker)
    });
    // One that is away may have been refused, and then its operator will move the disks again.
    found.filter(|_| !cx.roster.is_any_away(now, layout))
}
