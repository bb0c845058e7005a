//! Moving copies that are sound but badly placed: in the zone of another, on a sick machine, outside their owner's
//! [group](crate::domains), or on a node that keeps far more than its share.
//!
//! This only adds the better copy, to one shard of each owner at a time. Once that holds everything,
//! [`copies`](super::copies) retires the worst.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Copies, Phase, Placement};

use super::census::Census;
use super::moves::Moves;
use crate::leader::context::Context;

/// It looks at every copy, and a refill takes longer than this anyway.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A node may keep this many more copies than another, and a share more, before one is worth a refill.
const TOLERATED_COPIES: usize = 2;
const TOLERATED_SHARE: usize = 16;

/// What is wrong with keeping a copy on a node, the worst first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Misfit {
    /// How many of the shard's other copies are in its zone.
    in_same_zone: usize,
    is_sick: bool,
    is_outside_group: bool,
}

impl Misfit {
    /// Of a copy on `node`, beside those of `copies` that are on other nodes.
    pub fn of(
        cx: &Context,
        census: &Census,
        node: NodeId,
        owner: NodeId,
        copies: &[NodeId],
    ) -> Misfit {
        let near = copies.iter().filter(|&&it| it != node && cx.domains.share_a_zone(it, node));
        Misfit {
            in_same_zone: if planted("place copies in any zone") { 0 } else { near.count() },
            is_sick: census.get(node).is_sick,
            is_outside_group: !cx.domains.share_a_group(node, owner),
        }
    }
}

#[derive(Default)]
pub(super) struct Spread {
    review_at: Time,
}

impl Spread {
    pub fn review(&mut self, cx: &mut Context, moves: &Moves, now: Time, census: &mut Census) {
        let full = cx.view.settings.full_copies();
        if now < self.review_at || full == 1 {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        let outsiders = emptiest_of_each_zone(cx, census);
        for shard in ShardId::all(cx.view.settings.shards) {
            let Placement { owner, phase, copies, migration_target, .. } = cx.placement(shard);
            let verdicts = cx.verdicts(now);
            let is_sound = |&it: &NodeId| {
                census.get(it).is_taker()
                    && !verdicts.is_condemned(shard, it)
                    && verdicts.may_host(*owner, it)
            };
            let is_at_rest = *phase == Phase::Serving
                && copies.len() == full
                && migration_target.is_none()
                && moves.target_of(shard).is_none()
                && !census.get(*owner).has_extra_copy
                && !census.get(*owner).is_sick
                && copies.iter().all(is_sound);
            if !is_at_rest || cx.allowance.is_spent() {
                continue;
            }
            // A move brings a copy with it, so the shares are not known until the last has ended.
            let may_even_out = moves.planned.is_empty() && !planted("leave copies uneven");
            let nodes = cx.domains.group_of(*owner).iter().chain(&outsiders).copied();
            if let Some(node) =
                better_place(cx, shard, nodes.filter(is_sound), census, may_even_out)
            {
                reached("coordinator: finds a better place for a copy");
                census.of(node).copies += 1;
                census.of(*owner).has_extra_copy = true;
                cx.update(shard, |placement| placement.copies.push(node));
            }
        }
    }
}

/// For a shard whose group lacks a zone. One more zone than it has copies is choice enough.
fn emptiest_of_each_zone(cx: &Context, census: &Census) -> Vec<NodeId> {
    let mut zones = BTreeMap::new();
    for (node, tally) in census.takers() {
        let cost = ((tally.is_sick, tally.kept()), node);
        let emptiest = zones.entry(cx.domains.zone(node)).or_insert(cost);
        *emptiest = cost.min(*emptiest);
    }
    let mut emptiest: Vec<_> = zones.into_values().collect();
    emptiest.sort_unstable();
    emptiest.into_iter().take(cx.view.settings.full_copies() + 1).map(|(_, node)| node).collect()
}

/// The best of `nodes`, if it is a better place than that of one of the shard's copies.
fn better_place(
    cx: &Context,
    shard: ShardId,
    nodes: impl Iterator<Item = NodeId> + Clone,
    census: &Census,
    may_even_out: bool,
) -> Option<NodeId> {
    let &Placement { owner, ref copies, .. } = cx.placement(shard);
    let replace = |&old: &NodeId| {
        let rest: Copies = copies.iter().copied().filter(|&it| it != old).collect();
        let cost =
            |node| (Misfit::of(cx, census, node, owner, &rest), census.get(node).kept(), node);
        let others = nodes.clone().filter(|it| !copies.contains(it));
        let ((misfit, kept, _), best) = (cost(old), others.map(cost).min()?);
        let is_emptier = may_even_out
            && !misfit.is_sick
            && kept > best.1 + TOLERATED_COPIES + kept / TOLERATED_SHARE;
        (best.0 < misfit || (best.0 == misfit && is_emptier)).then_some(best)
    };
    copies.iter().filter(|&&it| it != owner).filter_map(replace).min().map(|(.., node)| node)
}
