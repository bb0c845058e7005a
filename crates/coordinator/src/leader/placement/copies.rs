//! Which nodes keep a shard's log. A copy is always added before another is removed, and one that
//! goes first *retires*: it stops counting, but keeps its files until the owner lets it go.
//!
//! A node that is away has a few seconds to come back before its copies are made again. A shard that
//! cannot serve without one of them does not wait for that.
//!
//! A commit needs [two zones](tidemark_proto::CopyQuorum). If every machine of the others is
//! [lost](crate::leader::health), the shard goes on in one zone, until a copy in another holds all that is committed.
//! Otherwise its last copy in a second zone is never removed, however long that fails.

use std::collections::BTreeMap;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Change, Copies, CopyState, CopyStatus, Phase, Revision, Stage};

use super::census::{Census, Tally};
use super::moves::Moves;
use super::spread::Misfit;
use crate::leader::context::Context;
use crate::leader::health::{CopyFault, Exclusion};

pub(super) const MAX_COPIES: usize = 8;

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
        moves: &Moves,
        now: Time,
        shard: ShardId,
        census: &mut Census,
    ) {
        let (placement, full) = (cx.placement(shard), cx.view.settings.full_copies());
        let verdicts = cx.verdicts(now);
        let mut going = lost_and_needed(cx, now, shard);
        let is_going =
            |node: &NodeId| census.get(*node).is_going || verdicts.is_condemned(shard, *node);
        going.retain(|node| !is_going(node));
        let is_node_going =
            !going.is_empty() || placement.copies.iter().any(|&node| census.get(node).is_going);
        going.extend(placement.copies.iter().copied().filter(is_going));
        let is_staying = |node: &NodeId| !going.contains(node) && Some(*node) != placement.retiring;
        let staying: Copies = placement.copies.iter().copied().filter(is_staying).collect();
        if staying.len() < full && placement.retiring.is_some_and(|node| !going.contains(&node)) {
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
        let lacks_a_zone = staying.len() >= cx.view.settings.copies
            && !span_zones(cx, staying.iter())
            && cx.view.zones.are_enough_among(cx.view.layout.nodes.keys().copied());
        let adds_a_zone = |node| lacks_a_zone && !cx.domains.share_a_zone(node, staying[0]);
        let is_wanted = |node| staying.len() < full || adds_a_zone(node);
        if (staying.len() < full || lacks_a_zone)
            && (full > 1 || is_stranded)
            && placement.copies.len() < MAX_COPIES
        {
            // Only a live owner can fill a new copy.
            let others = census
                .willing()
                .filter(|&(node, _)| !placement.copies.contains(&node) && is_wanted(node));
            // One bad disk is not traded for another, but it may stand in for a lost node or zone.
            let others = others.filter(|&(node, tally)| {
                (!tally.is_shunned || is_node_going || adds_a_zone(node))
                    && verdicts.may_host(placement.owner, node)
                    && !verdicts.is_condemned(shard, node)
            });
            let owner = moves.target_of(shard).unwrap_or(placement.owner);
            let cost = |&(node, it): &(NodeId, Tally)| {
                let is_left_out = it.exclusion > Some(Exclusion::Avoided);
                (
                    lacks_a_zone && !adds_a_zone(node),
                    it.is_shunned,
                    is_left_out,
                    Misfit::of(cx, census, node, owner, &staying),
                    it.kept(),
                )
            };
            if cx.roster.is_up(now, &cx.view.layout, cx.view.layout.owner(shard))
                && let Some((node, _)) = others.min_by_key(cost)
            {
                census.of(node).copies += 1;
                return cx.update(shard, |placement| placement.copies.push(node));
            }
        }
        review_zones(cx, now, shard, staying.first().copied().filter(|_| lacks_a_zone));
        self.retire_spare_copy(cx, moves, now, shard, (&going, &staying), census);
    }

    /// Begins or ends one retirement. `staying` are the copies that are neither going nor retiring.
    fn retire_spare_copy(
        &mut self,
        cx: &mut Context,
        moves: &Moves,
        now: Time,
        shard: ShardId,
        (going, staying): (&Copies, &Copies),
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
            // And a stalled disk holds what is committed only because nothing more can be.
            let stays = |held: &&NodeId| {
                cx.stays(now, cx.view.layout.worker_on(**held, shard))
                    && (!census.get(**held).is_disk_stalled || planted("retire a stand-in"))
            };
            // Under load a sound copy may always be a few blocks short of what is committed.
            let keeps_up = |it: &&CopyStatus| {
                cx.verdicts(now).is_current(shard, it.node) && it.late_bytes == 0
            };
            let sound =
                state.copies.iter().filter(|it| state.holders.contains(&it.node) || keeps_up(it));
            let sound = sound.map(|it| &it.node).filter(stays);
            let is_spare = |node: &NodeId| {
                let holders = state.holders.iter().filter(stays).filter(|held| *held != node);
                *node != placement.owner
                    && holders.clone().count() >= cx.view.settings.copies
                    && (cx.copy_quorum(shard).is_met_by(holders.copied())
                        || cx.verdicts(now).working_outside(placement.owner).next().is_none())
                    && sound.clone().filter(|held| *held != node).count() >= full
            };
            let urgency = |&node: &NodeId| {
                let tally = census.get(node);
                (
                    !stays(&&node),
                    Misfit::of(cx, census, node, placement.owner, staying),
                    tally.kept(),
                )
            };
            // Of those that are staying only the worst is let go, once the rest hold everything.
            let others = staying.iter().copied().filter(|&node| node != placement.owner);
            let worst = others.max_by_key(urgency).filter(|_| staying.len() > full);
            let spare = going.iter().copied().filter(is_spare).max_by_key(urgency);
            if let Some(node) = spare.or(worst.filter(is_spare)) {
                census.of(node).retiring += 1;
                self.retiring_since.insert(shard, cx.next_revision);
                cx.update(shard, |placement| placement.retiring = Some(node));
            }
        }
    }
}

fn span_zones<'a>(cx: &Context, mut nodes: impl Iterator<Item = &'a NodeId>) -> bool {
    nodes.next().is_some_and(|&first| nodes.any(|&it| !cx.domains.share_a_zone(first, it)))
}

/// Lets a shard commit in one zone, or ends that. `only` is one of the copies that are staying, if they are all in
/// one zone and no other can be added.
fn review_zones(cx: &mut Context, now: Time, shard: ShardId, only: Option<NodeId>) {
    let (placement, was_alone) = (cx.placement(shard), cx.view.in_one_zone.contains(&shard));
    let verdicts = cx.verdicts(now);
    // One on a node that is only draining still does.
    let works = |node: &&NodeId| {
        placement.copies.contains(node)
            && placement.retiring != Some(**node)
            && cx.roster.is_up(now, &cx.view.layout, cx.view.layout.worker_on(**node, shard))
            && !verdicts.is_condemned(shard, **node)
    };
    let is_alone = if was_alone {
        let holders = cx.heard[shard.index()].state.iter().flat_map(|state| &state.holders);
        !span_zones(cx, holders.filter(works).filter(|&&it| cx.vouched_state(shard, it).is_some()))
            // A zone that is back across a broken path would never be given the log.
            && verdicts.working_outside(placement.owner).all(|it| !verdicts.is_path_broken((placement.owner, it)))
    } else {
        only.is_some_and(|it| verdicts.working_outside(it).next().is_none())
            && cx.roster.is_up(now, &cx.view.layout, cx.view.layout.owner(shard))
            && !span_zones(cx, placement.copies.iter().filter(works))
    };
    if is_alone != was_alone {
        reached("coordinator: a shard goes on in one zone, or in two again");
        cx.decide(Change::InOneZone(shard, is_alone));
    }
}

/// The copies that do not work, if the shard is out of service or stranded, and the rest alone are too few.
fn lost_and_needed(cx: &Context, now: Time, shard: ShardId) -> Copies {
    let (placement, verdicts) = (cx.placement(shard), cx.verdicts(now));
    let is_waiting = matches!(placement.phase, Phase::Loading(_)) || verdicts.is_stranded(shard);
    if !is_waiting || cx.view.settings.copies == 1 {
        return Copies::new();
    }
    let is_lost = |&node: &NodeId| match verdicts.copy_fault(shard, node) {
        _ if cx.roster.is_lost(now, cx.view.layout.worker_on(node, shard)) => true,
        // Then it is the shard that moves.
        Some(CopyFault::Path) => {
            !verdicts.is_out(placement.owner) || !verdicts.has_well_copy(shard)
        }
        Some(CopyFault::Disk) => true,
        // It may only be about to be refilled.
        Some(CopyFault::Reported) | None => false,
    };
    let lost: Copies = placement.copies.iter().copied().filter(is_lost).collect();
    let left = placement.copies.iter().copied().filter(|node| !lost.contains(node));
    let is_short = !cx.copy_quorum(shard).is_met_by(left);
    if is_short && !planted("wait to replace a copy that is needed") { lost } else { Copies::new() }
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
