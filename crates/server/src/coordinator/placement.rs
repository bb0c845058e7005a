//! Which node owns each shard, and which keep its log.
//!
//! Each review looks at how things stand and takes the next small step, so a new leader needs no
//! memory of what the last one intended. A copy is always added before another is removed.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_wire::{
    Change, Copies, Join, Phase, Placement, Revision, ShardState, Stage, WorkerId,
};

use super::leader::Leader;

/// How long a load may take before another copy is tried. It doubles with each attempt.
const LOAD_PATIENCE: Duration = Duration::from_secs(4);
/// Among a thousand workers, it takes seconds just to tell everyone what to load.
const LOAD_PATIENCE_GATHERINGS: u32 = 1000;
/// How long to wait when every copy has been tried and none could be loaded.
const ROUND_PAUSE: Duration = Duration::from_secs(1);
/// How long a node may be away before its copies are rebuilt elsewhere.
const REBUILD_AFTER: Duration = Duration::from_secs(5);
/// How long a shard may refuse requests while it waits to be handed over.
const LEAVE_PATIENCE: Duration = Duration::from_secs(2);
const MAX_MOVES_TO_A_NODE: usize = 4;
const MAX_COPIES: usize = 8;
/// A worker that keeps failing waits this many times longer for shards that have a good home.
const MOVE_PENALTY_TIMES: u32 = 4;

#[derive(Default)]
struct Attempt {
    since: Time,
    count: u32,
    /// The nodes that have been given up on in this round.
    tried: Copies,
    /// Who held the committed position when the shard was last in service.
    holders: Vec<NodeId>,
}

#[derive(Default)]
pub(super) struct Plans {
    attempts: BTreeMap<ShardId, Attempt>,
    moves: BTreeMap<ShardId, NodeId>,
    leaving_since: BTreeMap<ShardId, Time>,
    /// The revision that began each retirement. An owner's word from before it is about another.
    retiring_since: BTreeMap<ShardId, Revision>,
}

impl Plans {
    pub fn move_of(&self, shard: ShardId) -> Option<NodeId> {
        self.moves.get(&shard).copied()
    }
}

#[derive(Clone, Copy, Default)]
struct Tally {
    /// Counting moves under way as done.
    owned: usize,
    copies: usize,
    incoming: usize,
    /// All its workers are up, and it is neither draining nor flapping.
    is_willing: bool,
    /// It is draining, or has been away for long.
    is_going: bool,
    /// Its disk has lately failed a copy, and no drain has to make do with it.
    is_shunned: bool,
}

/// By node id.
struct Census(Vec<Tally>);

impl Census {
    fn of(&mut self, node: NodeId) -> &mut Tally {
        &mut self.0[usize::from(node.0)]
    }

    fn willing(&self) -> impl Iterator<Item = (NodeId, Tally)> + '_ {
        (0..=u16::MAX).map(NodeId).zip(self.0.iter().copied()).filter(|(_, tally)| tally.is_willing)
    }

    /// The nodes that shards may move to.
    fn takers(&self) -> impl Iterator<Item = (NodeId, Tally)> + '_ {
        self.willing().filter(|(_, tally)| !tally.is_shunned)
    }
}

impl Leader {
    pub(super) fn review_placement(&mut self, now: Time) {
        self.admit(now);
        self.review_ailments(now);
        let mut census = self.census(now);
        self.plan_moves(&mut census);
        for shard in ShardId::all(self.view.settings.shards) {
            if self.allowance.is_spent() {
                return;
            }
            match self.placement(shard).phase {
                Phase::Loading(_) => self.review_loading(now, shard, &mut census),
                Phase::Serving | Phase::Leaving { .. } => self.review_move(now, shard, &mut census),
            }
            self.review_copies(now, shard, &mut census);
        }
    }

    /// Takes a shard out of service, if it is in, and gives it to `owner` under a new tenure.
    pub(super) fn assign(&mut self, now: Time, shard: ShardId, owner: NodeId) {
        self.finder.set_in_service(shard, false);
        let state = self.heard[shard.index()].state.take();
        let attempt = self.plans.attempts.entry(shard).or_default();
        attempt.since = now;
        if let Some(state) = state.filter(|state| !state.holders.is_empty()) {
            attempt.holders = state.holders;
        }
        self.plans.moves.remove(&shard);
        self.plans.leaving_since.remove(&shard);
        let phase = Phase::Loading(self.finder.positions()[shard.index()]);
        self.update(shard, |placement| {
            (placement.owner, placement.tenure, placement.phase) =
                (owner, placement.tenure.next(), phase);
            placement.retiring.take_if(|retiring| *retiring == owner);
            placement.heir = None;
        });
    }

    /// The processes that have joined and are not the ones on record.
    pub(super) fn unadmitted(&self) -> impl Iterator<Item = &Join> {
        let connected = self.roster.workers.values().filter(|presence| presence.link.is_some());
        let joins = connected
            .filter(|presence| presence.has_answered)
            .filter_map(|presence| presence.join.as_ref());
        joins.filter(|join| self.view.layout.member(join.worker) != Some(join.member))
    }

    /// Records new processes. One that replaces the owner of a shard in service waits for the
    /// rollback, however fast it came back, for that shard's memory is gone.
    fn admit(&mut self, now: Time) {
        for join in self.unadmitted().cloned().collect::<Vec<_>>() {
            if self.allowance.is_spent() {
                return;
            }
            let layout = &self.view.layout;
            let mut node = layout.nodes.get(&join.worker.node).cloned().unwrap_or_default();
            let is_resized = node.workers.len() != usize::from(join.node_workers);
            let is_affected = |shard: &ShardId| {
                self.placement(*shard).owner == join.worker.node
                    && (is_resized || layout.owner(*shard) == join.worker)
            };
            let affected: Vec<_> = ShardId::all(layout.shards.len()).filter(is_affected).collect();
            if affected
                .iter()
                .any(|&shard| !matches!(self.placement(shard).phase, Phase::Loading(_)))
                && !planted("rejoin with no rollback")
            {
                continue;
            }
            if is_resized {
                node.workers = vec![None; join.node_workers.into()];
            }
            node.workers[usize::from(join.worker.index)] = Some(join.member);
            self.decide(Change::Node(join.worker.node, node));
            let admitted = self.next_revision();
            self.roster.workers.entry(join.worker).or_default().admitted = admitted;
            affected.into_iter().for_each(|shard| self.assign(now, shard, join.worker.node));
        }
    }

    fn census(&self, now: Time) -> Census {
        let layout = &self.view.layout;
        let ids = layout.nodes.last_key_value().map_or(0, |(last, _)| usize::from(last.0) + 1);
        let mut census = Census(vec![Tally::default(); ids]);
        // Evening out can wait for a node to prove itself. An operator should not have to.
        let is_draining = layout.nodes.values().any(|node| node.is_draining);
        let penalty_times = if is_draining { 1 } else { MOVE_PENALTY_TIMES };
        for (&node, record) in &layout.nodes {
            let mut workers =
                (0..record.workers.len() as u16).map(|index| WorkerId { node, index });
            let tally = census.of(node);
            tally.is_going = record.is_draining
                || workers
                    .clone()
                    .any(|worker| self.roster.silent_for(now, worker) > REBUILD_AFTER);
            tally.is_willing = !record.is_draining
                && workers.all(|worker| {
                    self.roster.is_up(now, layout, worker)
                        && self.roster.has_sat_out(now, worker, penalty_times)
                });
        }
        if !is_draining || census.willing().any(|(node, _)| !self.ailments.is_shunned(now, node)) {
            for &node in layout.nodes.keys() {
                census.of(node).is_shunned = self.ailments.is_shunned(now, node);
            }
        }
        for placement in &layout.shards {
            census.of(placement.owner).owned += 1;
            placement.copies.iter().for_each(|&node| census.of(node).copies += 1);
        }
        for (&shard, &to) in &self.plans.moves {
            census.of(self.placement(shard).owner).owned -= 1;
            census.of(to).owned += 1;
            census.of(to).incoming += 1;
        }
        census
    }

    /// Puts a loaded shard in service, or tries another copy.
    fn review_loading(&mut self, now: Time, shard: ShardId, census: &mut Census) {
        let (layout, roster) = (&self.view.layout, &self.roster);
        let (placement, worker) = (&layout.shards[shard.index()], layout.owner(shard));
        let stage = self.heard[shard.index()].state.as_ref().map(|state| &state.stage);
        let is_up = roster.is_up(now, layout, worker);
        let has_sat_out = roster.has_sat_out(now, worker, 1);
        if stage == Some(&Stage::Loaded) && is_up && has_sat_out {
            self.plans.attempts.remove(&shard);
            self.finder.set_in_service(shard, true);
            return self.update(shard, |placement| placement.phase = Phase::Serving);
        }
        let patience = LOAD_PATIENCE.max(self.gathering_time() * LOAD_PATIENCE_GATHERINGS);
        let attempt = self
            .plans
            .attempts
            .entry(shard)
            .or_insert(Attempt { since: now, ..Attempt::default() });
        let is_stopping =
            roster.admitted(layout, worker).is_some_and(|presence| presence.is_stopping);
        let is_slow = now - attempt.since > patience * (1 << attempt.count.min(6));
        let is_hopeless =
            matches!(stage, Some(Stage::Unloadable(_))) || roster.is_lost(now, worker);
        if !(is_hopeless || is_stopping || is_slow || !has_sat_out) {
            return;
        }
        let is_candidate = |node: &NodeId| {
            let other = layout.worker_on(*node, shard);
            *node != placement.owner
                && roster.is_up(now, layout, other)
                && roster.has_sat_out(now, other, 1)
        };
        let rank = |node: &NodeId| {
            let tally = census.0[usize::from(node.0)];
            (
                attempt.tried.contains(node),
                tally.is_going,
                !attempt.holders.contains(node),
                tally.owned,
            )
        };
        let Some(next) = placement.copies.iter().copied().filter(is_candidate).min_by_key(rank)
        else {
            return;
        };
        if attempt.tried.contains(&next) {
            if now - attempt.since < ROUND_PAUSE {
                return;
            }
            attempt.tried.clear();
        }
        reached("coordinator: tries a shard on another copy");
        attempt.tried.push(placement.owner);
        attempt.count += u32::from(is_slow);
        census.of(placement.owner).owned -= 1;
        census.of(next).owned += 1;
        self.assign(now, shard, next);
    }

    /// Empties draining nodes, and evens out the rest.
    fn plan_moves(&mut self, census: &mut Census) {
        let layout = &self.view.layout;
        loop {
            let takers = census.takers().filter(|(_, tally)| tally.incoming < MAX_MOVES_TO_A_NODE);
            let Some((to, emptiest)) = takers.min_by_key(|(_, tally)| tally.owned) else { return };
            if census.takers().any(|(_, tally)| tally.owned < emptiest.owned) {
                return;
            }
            let is_draining = |node: NodeId| layout.nodes[&node].is_draining;
            let has_surplus = |node: NodeId| {
                let tally = census.0[usize::from(node.0)];
                (tally.is_willing && tally.owned > emptiest.owned + 1)
                    || (tally.owned > 0 && is_draining(node))
            };
            if !layout.nodes.keys().any(|&node| has_surplus(node)) {
                return;
            }
            let is_movable = |shard: &ShardId| {
                let placement = self.placement(*shard);
                placement.phase == Phase::Serving
                    && placement.retiring.is_none()
                    && placement.heir.is_none()
                    && has_surplus(placement.owner)
                    && !self.plans.moves.contains_key(shard)
            };
            // Best of all is a shard going back to the node that it was founded on.
            let merit = |shard: &ShardId| {
                let placement = self.placement(*shard);
                let is_home =
                    shard.index() * layout.founders / layout.shards.len() == usize::from(to.0);
                let owned = census.0[usize::from(placement.owner.0)].owned;
                (is_draining(placement.owner), is_home, placement.copies.contains(&to), owned)
            };
            let Some(shard) =
                ShardId::all(layout.shards.len()).filter(is_movable).max_by_key(merit)
            else {
                return;
            };
            self.plans.moves.insert(shard, to);
            census.of(layout.shards[shard.index()].owner).owned -= 1;
            census.of(to).owned += 1;
            census.of(to).incoming += 1;
        }
    }

    /// A move: make the next owner a copy, wait for it to catch up, and ask the owner to leave.
    fn review_move(&mut self, now: Time, shard: ShardId, census: &mut Census) {
        let placement = self.placement(shard);
        if let Phase::Leaving { to } = placement.phase {
            let since = *self.plans.leaving_since.entry(shard).or_insert(now);
            if !census.of(to).is_willing || now - since > LEAVE_PATIENCE {
                reached("coordinator: calls off a move");
                self.plans.moves.remove(&shard);
                self.plans.leaving_since.remove(&shard);
                self.update(shard, |it| (it.phase, it.heir) = (Phase::Serving, None));
            }
            return;
        }
        let Some(to) = self.plans.move_of(shard) else { return self.plan_escape(shard, census) };
        if !census.of(to).is_willing || census.of(to).is_shunned {
            self.plans.moves.remove(&shard);
        } else if !placement.copies.contains(&to) {
            self.update(shard, |placement| placement.copies.push(to));
        } else if self.vouched_state(shard, to).is_some_and(|state| state.holders.contains(&to)) {
            self.update(shard, |placement| placement.phase = Phase::Leaving { to });
        }
    }

    /// An owner's own copy cannot be removed. So once a condemned one has its replacement, the
    /// shard moves to one of the others.
    fn plan_escape(&mut self, shard: ShardId, census: &mut Census) {
        let placement = self.placement(shard);
        if !self.ailments.is_condemned(shard, placement.owner) || placement.retiring.is_some() {
            return;
        }
        let is_sound =
            |node| placement.copies.contains(&node) && !self.ailments.is_condemned(shard, node);
        let sound = || census.takers().filter(|&(node, _)| is_sound(node));
        if sound().count() >= self.view.settings.full_copies()
            && let Some((to, _)) = sound().min_by_key(|(_, tally)| tally.owned)
        {
            reached("coordinator: moves a shard off a bad disk");
            census.of(placement.owner).owned -= 1;
            census.of(to).owned += 1;
            self.plans.moves.insert(shard, to);
        }
    }

    /// Replaces copies that are condemned or on nodes that are going, and removes those that are
    /// no longer needed.
    fn review_copies(&mut self, now: Time, shard: ShardId, census: &mut Census) {
        let (placement, full) = (self.placement(shard), self.view.settings.full_copies());
        let is_going = |node: &NodeId| {
            census.0[usize::from(node.0)].is_going || self.ailments.is_condemned(shard, *node)
        };
        let going: Copies = placement.copies.iter().copied().filter(is_going).collect();
        let is_staying =
            |node: &&NodeId| !going.contains(node) && Some(**node) != placement.retiring;
        let staying = placement.copies.iter().filter(is_staying).count();
        if staying < full && placement.retiring.is_some_and(|node| !going.contains(&node)) {
            // It was spare, but another has been lost since, and it may be the only one left.
            reached("coordinator: calls off a copy's retirement");
            return self.update(shard, |placement| placement.retiring = None);
        }
        if staying < full && full > 1 && placement.copies.len() < MAX_COPIES {
            // Only a live owner can fill a new copy.
            let others = census.willing().filter(|(node, _)| !placement.copies.contains(node));
            // One bad disk is not traded for another, but it may stand in for a lost node.
            let is_node_going = going.iter().any(|node| census.0[usize::from(node.0)].is_going);
            let others = others.filter(|&(node, tally)| {
                (!tally.is_shunned || is_node_going) && !self.ailments.is_condemned(shard, node)
            });
            if self.roster.is_up(now, &self.view.layout, self.view.layout.owner(shard))
                && let Some((node, _)) = others.min_by_key(|(_, it)| (it.is_shunned, it.copies))
            {
                census.of(node).copies += 1;
                return self.update(shard, |placement| placement.copies.push(node));
            }
        }
        let Some(state) = &self.heard[shard.index()].state else { return };
        if placement.copies.len() <= full && placement.retiring.is_none()
            || placement.phase != Phase::Serving
        {
            return;
        }
        if let Some(retiring) = placement.retiring {
            let since = self.plans.retiring_since.get(&shard).copied().unwrap_or_default();
            if state.retired == Some(retiring) && self.heard[shard.index()].revision >= since {
                reached("coordinator: retires a copy");
                self.update(shard, |placement| {
                    placement.copies.retain(|node| *node != retiring);
                    placement.retiring = None;
                });
            }
        } else if self.plans.move_of(shard).is_none() {
            let is_spare = |node: &NodeId| {
                *node != placement.owner
                    && state.holders.iter().filter(|held| *held != node).count() >= full
            };
            let urgency = |node: &NodeId| {
                let tally = census.0[usize::from(node.0)];
                (going.contains(node), tally.copies)
            };
            // A copy that is staying is not let go while one that is going must be replaced.
            let spare = placement.copies.iter().copied().filter(is_spare).max_by_key(urgency);
            if let Some(node) = spare.filter(|node| going.contains(node) || staying > full) {
                census.of(node).copies -= 1;
                self.plans.retiring_since.insert(shard, self.next_revision());
                self.update(shard, |placement| placement.retiring = Some(node));
            }
        }
    }

    /// The owner's last word, unless it was given before the owner knew of the process that now
    /// keeps the copy on `node`. That process may have another disk.
    pub(super) fn vouched_state(&self, shard: ShardId, node: NodeId) -> Option<&ShardState> {
        let (layout, heard) = (&self.view.layout, &self.heard[shard.index()]);
        let keeper = self.roster.admitted(layout, layout.worker_on(node, shard))?;
        heard.state.as_ref().filter(|_| heard.revision >= keeper.admitted)
    }

    pub(super) fn placement(&self, shard: ShardId) -> &Placement {
        &self.view.layout.shards[shard.index()]
    }

    pub(super) fn update(&mut self, shard: ShardId, change: impl FnOnce(&mut Placement)) {
        let mut placement = self.placement(shard).clone();
        change(&mut placement);
        self.decide(Change::Shard(shard, placement));
    }
}
