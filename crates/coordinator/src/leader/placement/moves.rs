//! Moving a shard that serves to another node, with no rollback: to empty a node that drains, to
//! even the nodes out, to [make room](super::room), or to get away from a bad disk, a sick machine or broken paths.
//!
//! The new owner is first made a copy, and *follows* that in memory while the old one still serves.
//! The old one then stops, waits until all that it ran is committed and held by the new one, and
//! releases the shard. The new one replays only the last few versions. A follower's first read is not
//! waited for once half the shard's size has been written since it began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Following, Phase, Stage};

use super::balance::FOLLOW_TIMEOUT;
use super::census::Census;
use super::exclusions::fits_on;
use super::room::Room;
use crate::leader::context::Context;
use crate::leader::health::Exclusion;

/// How long a shard may refuse requests while it waits to be handed over.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_MOVES_TO_A_NODE: usize = 4;

#[derive(Default)]
pub struct Moves {
    /// Where each shard is going.
    pub(super) planned: BTreeMap<ShardId, NodeId>,
    /// When the next owner of each of those was first asked to follow it, and the offset in its log
    /// past which that is not waited for.
    followed_since: BTreeMap<ShardId, (Time, u64)>,
    leaving_since: BTreeMap<ShardId, Time>,
}

impl Moves {
    pub fn target_of(&self, shard: ShardId) -> Option<NodeId> {
        self.planned.get(&shard).copied()
    }

    pub(super) fn forget(&mut self, shard: ShardId) {
        self.planned.remove(&shard);
        self.followed_since.remove(&shard);
        self.leaving_since.remove(&shard);
    }

    pub(super) fn begin(&mut self, shard: ShardId, from: NodeId, to: NodeId, census: &mut Census) {
        self.planned.insert(shard, to);
        census.transfer(from, to);
        census.of(to).incoming += 1;
    }

    /// Empties draining nodes, and evens out the rest as far as their memory allows.
    pub(super) fn plan(&mut self, cx: &Context, room: &mut Room, now: Time, census: &mut Census) {
        let layout = &cx.view.layout;
        let are_any_excluded = layout.nodes.keys().any(|&it| census.get(it).exclusion.is_some());
        // A move pauses its shard, and the shares would change again if that node came back.
        let may_even_out = layout.nodes.keys().all(|&node| !census.get(node).is_awaited);
        // A shard that is failing over is the one to send back, once it serves. Until then the shares
        // are not final, so its copies neither take nor give any other for the sake of evening out.
        let is_failing_over = |shard: &ShardId| match cx.placement(*shard).phase {
            Phase::Serving => false,
            Phase::Leaving { to } => {
                to != cx.placement(*shard).owner && !self.planned.contains_key(shard)
            }
            Phase::Loading(_) => {
                let stage = cx.heard[shard.index()].state.as_ref().map(|state| &state.stage);
                !matches!(stage, Some(Stage::Unloadable(_)))
            }
        };
        let unsettled = ShardId::all(layout.shards.len()).filter(is_failing_over);
        let unsettled: BTreeSet<_> =
            unsettled.flat_map(|shard| cx.placement(shard).copies.iter().copied()).collect();
        loop {
            let takers =
                || census.trusted_takers().filter(|(node, _)| !room.crowded.contains(node));
            let free = takers().filter(|(_, tally)| tally.incoming < MAX_MOVES_TO_A_NODE);
            let Some((to, emptiest)) = free.min_by_key(|(_, tally)| tally.owned) else { return };
            if takers().any(|(_, tally)| tally.owned < emptiest.owned) {
                return;
            }
            let is_draining = |node: NodeId| layout.nodes[&node].is_draining;
            let is_needed = |node: NodeId| census.get(node).exclusion == Some(Exclusion::Needed);
            let has_surplus = |node: NodeId| {
                let tally = census.get(node);
                (may_even_out
                    && tally.is_willing
                    && !tally.is_sick
                    && (!(unsettled.contains(&node) || unsettled.contains(&to))
                        || planted("even out during a failover"))
                    && tally.owned > emptiest.owned + 1)
                    || (tally.owned > 0 && (is_draining(node) || tally.exclusion.is_some()))
            };
            if !layout.nodes.keys().any(|&node| has_surplus(node)) {
                return;
            }
            let fits = are_any_excluded.then(|| fits_on(cx, self, to));
            let is_movable = |shard: &ShardId| {
                let placement = cx.placement(*shard);
                placement.phase == Phase::Serving
                    && placement.retiring.is_none()
                    && placement.migration_target.is_none()
                    && has_surplus(placement.owner)
                    && !self.planned.contains_key(shard)
            };
            // Best of all is a shard going back to the node that it was founded on.
            let merit = |shard: &ShardId| {
                let placement = cx.placement(*shard);
                let is_home =
                    shard.index() * layout.founders / layout.shards.len() == usize::from(to.0);
                let owned = census.get(placement.owner).owned;
                let nearness =
                    (placement.copies.contains(&to), cx.domains.share_a_group(placement.owner, to));
                (is_draining(placement.owner), is_home, nearness, owned)
            };
            let mut movable = ShardId::all(layout.shards.len()).filter(is_movable).peekable();
            if movable.peek().is_none() {
                return;
            }
            let levels = room.levels(cx, self, now);
            let is_allowed = |&shard: &ShardId| {
                let (from, target) = (layout.owner(shard), layout.worker_on(to, shard));
                let has_room = match is_needed(from.node) {
                    _ if is_draining(from.node) => true,
                    true => levels.fit_barely(shard, target),
                    false => levels.allow(shard, from, target) && fits.iter().all(|it| it(shard)),
                };
                has_room && may_move(cx, now, shard, to)
            };
            match movable.filter(is_allowed).max_by_key(merit) {
                Some(shard) => self.begin(shard, cx.placement(shard).owner, to, census),
                None => _ = room.crowded.insert(to),
            }
        }
    }

    /// A move: make the next owner a copy, wait for it to catch up and to be warm, and ask the owner to leave.
    pub(super) fn review(
        &mut self,
        cx: &mut Context,
        room: &mut Room,
        now: Time,
        shard: ShardId,
        census: &mut Census,
    ) {
        let placement = cx.placement(shard);
        if let Phase::Leaving { to } = placement.phase {
            let is_unsafe = to != placement.owner
                && (census.get(to).may_have_wrong_disk || !cx.verdicts(now).may_own(shard, to));
            let since = *self.leaving_since.entry(shard).or_insert(now);
            if !census.of(to).is_willing || is_unsafe || now - since > LEAVE_TIMEOUT {
                reached("coordinator: calls off a move");
                self.forget(shard);
                cx.update(shard, |it| (it.phase, it.migration_target) = (Phase::Serving, None));
            }
            return;
        }
        let Some(to) = self.target_of(shard) else {
            return self.plan_escape(cx, room, now, shard, census);
        };
        let target = census.get(to);
        if !target.is_taker()
            || !may_move(cx, now, shard, to)
            || (target.is_sick && !cx.verdicts(now).is_condemned(shard, placement.owner))
        {
            self.forget(shard);
        } else if !placement.copies.contains(&to) {
            cx.update(shard, |placement| placement.copies.push(to));
        } else if let Some(state) =
            cx.vouched_state(shard, to).filter(|it| it.holders.contains(&to))
        {
            let worker = cx.view.layout.worker_on(to, shard);
            // If writes outrun the follower, waiting for it only leaves more to replay afterwards.
            let offset = cx.finder.positions()[shard.index()].offset;
            let begun = (now, offset + state.memory_bytes / 2);
            let (since, outrun_at) = *self.followed_since.entry(shard).or_insert(begun);
            if matches!(cx.following(worker, shard), Some(Following::Warm(_) | Following::GivenUp))
                || offset > outrun_at
                || cx.health.sickness.must_hurry(now, placement.owner)
                || now - since.max(cx.roster.worked_at(worker)) > FOLLOW_TIMEOUT
                || planted("move with no follower")
            {
                cx.update(shard, |placement| placement.phase = Phase::Leaving { to });
            }
        }
    }

    /// The shards that their next owners are to follow.
    pub(super) fn followed(&self) -> impl Iterator<Item = (ShardId, NodeId)> {
        self.followed_since.keys().filter_map(|&shard| Some((shard, self.target_of(shard)?)))
    }

    /// An owner's own copy cannot be removed. So once a condemned one has its replacement, the
    /// shard moves to one of the others. So it does at once from a sick machine, which would be slow to
    /// fill a new copy.
    fn plan_escape(
        &mut self,
        cx: &Context,
        room: &mut Room,
        now: Time,
        shard: ShardId,
        census: &mut Census,
    ) {
        let (placement, verdicts) = (cx.placement(shard), cx.verdicts(now));
        let is_sick = census.get(placement.owner).is_sick && cx.view.settings.copies > 1;
        let is_condemned =
            verdicts.is_condemned(shard, placement.owner) && placement.retiring.is_none();
        if !is_sick && !is_condemned {
            return;
        }
        let is_sound = |&node: &NodeId| {
            census.get(node).is_willing
                && !census.get(node).is_shunned
                && !verdicts.is_condemned(shard, node)
        };
        let sound = || placement.copies.iter().copied().filter(is_sound);
        if !is_sick && sound().count() < cx.view.settings.full_copies() {
            return;
        }
        // A sick machine would only give the shard back.
        let is_target = |&node: &NodeId| {
            let tally = census.get(node);
            tally.is_taker()
                && (!tally.is_sick || (!is_sick && planted("escape to a sick machine")))
                && placement.retiring != Some(node)
                && !room.full.contains(&(shard, node))
                && may_move(cx, now, shard, node)
        };
        let Some(to) = sound().filter(is_target).min_by_key(|&it| (census.get(it).owned, it))
        else {
            return;
        };
        if !room.levels(cx, self, now).fit(shard, cx.view.layout.worker_on(to, shard)) {
            room.full.insert((shard, to));
            return;
        }
        match is_sick {
            true => reached("coordinator: moves a shard off a sick machine"),
            false => reached("coordinator: moves a shard off a bad disk"),
        }
        census.transfer(placement.owner, to);
        self.planned.insert(shard, to);
    }
}

/// Whether the shard's owner could fill a copy on `to`, and that node could then serve it.
pub(super) fn may_move(cx: &Context, now: Time, shard: ShardId, to: NodeId) -> bool {
    let verdicts = cx.verdicts(now);
    verdicts.may_host(cx.placement(shard).owner, to) && verdicts.may_own(shard, to)
}
