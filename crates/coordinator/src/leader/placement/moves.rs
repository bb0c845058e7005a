//! Moving a shard that serves to another node, with no rollback: to empty a node that drains, to
//! even the nodes out, or to get away from a bad disk or a slow machine.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::Phase;

use super::census::Census;
use super::{Faults, serve};
use crate::leader::context::Context;

/// How long a shard may refuse requests while it waits to be handed over.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);
/// A shard on a slow machine also gets this many of its round trips, up to a limit. It gets no more
/// than that, because the holdup may be its target, and another copy may do better.
const ROUND_TRIPS_TO_LEAVE: u32 = 10;
const MAX_LEAVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Each node's shards that are free to move. It is seldom needed, so it is made when it is.
type Movable = Option<BTreeMap<NodeId, Vec<ShardId>>>;

#[derive(Default)]
pub(super) struct Moves {
    targets: BTreeMap<ShardId, NodeId>,
    leaving_since: BTreeMap<ShardId, Time>,
}

impl Moves {
    pub fn target(&self, shard: ShardId) -> Option<NodeId> {
        self.targets.get(&shard).copied()
    }

    pub fn planned(&self) -> impl Iterator<Item = (ShardId, NodeId)> + '_ {
        self.targets.iter().map(|(&shard, &to)| (shard, to))
    }

    pub fn cancel(&mut self, shard: ShardId) {
        self.targets.remove(&shard);
        self.leaving_since.remove(&shard);
    }

    /// Empties draining nodes, and evens out the rest. A shard that leaves its group needs three
    /// new copies, so that takes a larger difference.
    pub fn plan(&mut self, cx: &Context, census: &mut Census, faults: &mut Faults) {
        let (groups, mut movable) = (census.domains.groups().to_vec(), None);
        for group in &groups {
            self.even_out(cx, group, |_| 1, census, faults, &mut movable);
        }
        if groups.len() > 1 {
            let has_no_taker =
                |group: &[NodeId]| !group.iter().any(|it| census.get(*it).is_taker());
            let may_leave_group = |&node: &NodeId| {
                census.get(node).is_willing || has_no_taker(census.domains.group_of(node))
            };
            let nodes: Vec<_> = groups.concat().into_iter().filter(may_leave_group).collect();
            self.even_out(cx, &nodes, |fewest| 1 + fewest / 4, census, faults, &mut movable);
        }
    }

    /// `tolerance` gives how many more shards a node may own than the one that has the fewest.
    fn even_out(
        &mut self,
        cx: &Context,
        nodes: &[NodeId],
        tolerance: fn(usize) -> usize,
        census: &mut Census,
        faults: &mut Faults,
        movable: &mut Movable,
    ) {
        let layout = &cx.view.layout;
        loop {
            let takers = nodes.iter().map(|&it| (it, census.get(it))).filter(|it| it.1.is_taker());
            let emptiest = takers.min_by_key(|(_, tally)| (tally.owned, tally.room == 0));
            let Some((to, emptiest)) = emptiest.filter(|(_, tally)| tally.room > 0) else { return };
            let is_draining = |node: NodeId| layout.nodes[&node].is_draining;
            let has_surplus = |&&node: &&NodeId| {
                let tally = census.get(node);
                let is_fuller = tally.owned > emptiest.owned + tolerance(emptiest.owned);
                (tally.is_willing && !tally.is_slow && is_fuller)
                    || (tally.owned > 0 && !tally.is_willing && is_draining(node))
            };
            if !nodes.iter().any(|node| has_surplus(&node)) {
                return;
            }
            let movable = movable.get_or_insert_with(|| movable_shards(cx));
            let shards =
                nodes.iter().filter(has_surplus).filter_map(|it| movable.get(it)).flatten();
            let neighbours = movable.get(&to).map_or(&[][..], Vec::as_slice);
            // Best of all is a shard going back to the node that it was founded on, and next one
            // that joins others of its realm.
            let merit = |shard: &ShardId| {
                let placement = cx.placement(*shard);
                let is_home =
                    shard.index() * layout.founders / layout.shards.len() == usize::from(to.0);
                let owned = census.get(placement.owner).owned;
                (
                    is_draining(placement.owner),
                    is_home,
                    neighbours.iter().any(|&it| cx.share_a_realm(*shard, it)),
                    placement.copies.contains(&to),
                    owned,
                    *shard,
                )
            };
            let unplanned = shards.copied().filter(|it| self.target(*it).is_none());
            let Some(shard) = unplanned.max_by_key(merit) else { return };
            self.targets.insert(shard, to);
            faults.note_move(cx.now, cx.view.settings.lease, to);
            census.transfer(layout.shards[shard.index()].owner, to);
            census.of(to).room -= 1;
        }
    }

    /// A move: make the next owner a copy, wait for it to catch up, and ask the owner to leave.
    pub fn review(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        census: &mut Census,
        faults: &Faults,
    ) {
        let placement = cx.placement(shard);
        let (owner, is_on_slow_node) = (placement.owner, census.get(placement.owner).is_slow);
        if let Phase::Leaving { to } = placement.phase {
            let timeout = match faults.round_trips(owner).filter(|_| !planted("wait long to leave"))
            {
                _ if !is_on_slow_node => LEAVE_TIMEOUT,
                Some(it) => {
                    (LEAVE_TIMEOUT + it.median * ROUND_TRIPS_TO_LEAVE).min(MAX_LEAVE_TIMEOUT)
                }
                None => MAX_LEAVE_TIMEOUT,
            };
            let since = *self.leaving_since.entry(shard).or_insert(cx.now);
            if !census.of(to).is_willing || cx.now - since > timeout {
                reached("coordinator: calls off a move");
                let waited_ms = (cx.now - since).as_millis();
                tracing::info!(%shard, from = %owner, %to, waited_ms, "calling off a move");
                self.cancel(shard);
                cx.update(shard, serve);
            }
            return;
        }
        if is_on_slow_node
            && self.target(shard).is_none()
            && let Some(to) = refuge(cx, shard, census, faults)
        {
            reached("coordinator: moves a shard off a slow machine");
            census.transfer(owner, to);
            self.targets.insert(shard, to);
        }
        let Some(to) = self.target(shard) else {
            return self.plan_escape(cx, shard, census, faults);
        };
        let (placement, tally) = (cx.placement(shard), census.get(to));
        let is_unwanted = if is_on_slow_node { tally.is_slow } else { tally.is_shunned };
        if !tally.is_willing || is_unwanted {
            self.targets.remove(&shard);
        } else if !placement.copies.contains(&to) {
            cx.update(shard, |placement| placement.copies.push(to));
        } else if cx.is_holder(shard, to) {
            cx.update(shard, |it| (it.phase, it.migration_target) = (Phase::Leaving { to }, None));
        }
    }

    /// An owner's own copy cannot be removed. So once a condemned one has its replacement, the
    /// shard moves to one of the others.
    fn plan_escape(&mut self, cx: &Context, shard: ShardId, census: &mut Census, faults: &Faults) {
        let placement = cx.placement(shard);
        if !faults.is_condemned(shard, placement.owner) || placement.retiring.is_some() {
            return;
        }
        let is_sound = |node| placement.copies.contains(&node) && !faults.is_condemned(shard, node);
        let sound = || census.takers().filter(|&(node, _)| is_sound(node));
        if sound().count() >= cx.view.settings.full_copies()
            && let Some((to, _)) = sound().min_by_key(|(_, tally)| tally.owned)
        {
            reached("coordinator: moves a shard off a bad disk");
            census.transfer(placement.owner, to);
            self.targets.insert(shard, to);
        }
    }
}

fn movable_shards(cx: &Context) -> BTreeMap<NodeId, Vec<ShardId>> {
    let (placements, mut movable) = (&cx.view.layout.shards, BTreeMap::<_, Vec<_>>::new());
    for (shard, at) in ShardId::all(placements.len()).zip(placements) {
        if at.phase == Phase::Serving && at.retiring.is_none() && at.migration_target.is_none() {
            movable.entry(at.owner).or_default().push(shard);
        }
    }
    movable
}

/// Where a shard on a slow machine should go: to a copy that already holds it, if a suitable one
/// exists.
fn refuge(cx: &Context, shard: ShardId, census: &Census, faults: &Faults) -> Option<NodeId> {
    let placement = cx.placement(shard);
    let is_fit = |&node: &NodeId| {
        let tally = census.get(node);
        tally.is_willing
            && !tally.is_slow
            && !faults.is_condemned(shard, node)
            && Some(node) != placement.retiring
    };
    let cost = |&node: &NodeId| {
        (!cx.is_holder(shard, node), census.get(node).is_shunned, census.get(node).owned)
    };
    let best_of = |nodes: &[NodeId]| nodes.iter().copied().filter(is_fit).min_by_key(cost);
    let group = census.domains.group_of(placement.owner);
    (best_of(&placement.copies).or_else(|| best_of(group)))
        .or_else(|| best_of(&census.taker_of_each_zone))
}
