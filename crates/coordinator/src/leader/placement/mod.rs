//! Which node owns each shard, and which keep its log.
//!
//! Each review looks at how things stand and takes the next small step, so a new leader needs no
//! memory of what the last one intended.
//!
//! This file admits and dismisses workers, and finds an owner for each shard that is out of service.
//! Shards that serve are sent to other nodes by `moves`, and to other workers of their node by
//! `balance`. `copies` places their logs, away from the disks that `ailing` has condemned.

mod ailing;
mod balance;
mod census;
mod copies;
mod moves;

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Position, ShardId, Time};
use tidemark_proto::{
    Change, Copies, Join, MigrationTarget, Phase, Placement, Revision, ShardState, Stage, WorkerId,
};

pub(super) use self::ailing::Ailments;
pub(super) use self::balance::Balance;
use self::census::{Census, REBUILD_AFTER};
use super::Leader;

/// How long a load may make no progress before another copy is tried. It doubles with each attempt,
/// since some steps show none, such as sorting a large set.
const LOAD_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_LOAD_DOUBLINGS: u32 = 6;
/// Among a thousand workers, it takes seconds just to tell everyone what to load.
const LOAD_TIMEOUT_GATHERINGS: u32 = 1000;
/// Each new process begins a load afresh. Once more than this many have, the load may be what ends them.
const MAX_LOAD_RESTARTS: u32 = 3;
/// How long to wait when every copy has been tried and none could be loaded.
const ROUND_PAUSE: Duration = Duration::from_secs(1);

/// The search for a node that can load a shard.
#[derive(Default)]
struct Attempt {
    since: Time,
    count: u32,
    /// How often the node that is being tried has had its process replaced.
    restarts: u32,
    /// The nodes that have been given up on in this round.
    tried: Copies,
    /// Who held the committed position when the shard was last in service.
    holders: Vec<NodeId>,
}

impl Attempt {
    /// The node that is likeliest to load the shard, and then to keep it.
    fn best_of(&self, nodes: impl Iterator<Item = NodeId>, census: &Census) -> Option<NodeId> {
        nodes.min_by_key(|node| {
            let tally = census.get(*node);
            (self.tried.contains(node), tally.is_going, !self.holders.contains(node), tally.owned)
        })
    }
}

#[derive(Default)]
pub(super) struct Plans {
    attempts: BTreeMap<ShardId, Attempt>,
    moves: BTreeMap<ShardId, NodeId>,
    /// When the next owner of each of those was first asked to preload it, and the offset in its log
    /// past which that is not waited for.
    remote_preloads: BTreeMap<ShardId, (Time, u64)>,
    leaving_since: BTreeMap<ShardId, Time>,
    /// The revision that began each retirement. An owner's word from before it is about another.
    retiring_since: BTreeMap<ShardId, Revision>,
}

impl Plans {
    pub fn move_of(&self, shard: ShardId) -> Option<NodeId> {
        self.moves.get(&shard).copied()
    }
}

impl Leader {
    pub(super) fn review_placement(&mut self, now: Time) {
        self.admit(now);
        self.review_ailments(now);
        let mut census = self.census(now);
        self.dismiss_drained(now, &census);
        self.plan_moves(&mut census);
        let may_be_a_copy = self.may_be_a_copy();
        for shard in ShardId::all(self.view.settings.shards) {
            if self.allowance.is_spent() {
                return;
            }
            let phase = self.placement(shard).phase;
            match phase {
                Phase::Loading(position) if self.shift_back(now, shard, position) => {}
                Phase::Loading(_) => self.review_loading(now, shard, may_be_a_copy, &mut census),
                Phase::Serving | Phase::Leaving { .. } => self.review_move(now, shard, &mut census),
            }
            self.review_copies(now, shard, &mut census);
        }
    }

    /// Takes a shard out of service, if it is in, and gives it to `owner` under a new epoch.
    pub(super) fn assign(&mut self, now: Time, shard: ShardId, owner: NodeId) {
        self.finder.set_in_service(shard, false);
        // Whatever waited for it can now commit, and no other report may come to prompt a search.
        self.unsearched_since.get_or_insert(now);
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
            (placement.owner, placement.epoch, placement.phase) =
                (owner, placement.epoch.next(), phase);
            placement.retiring.take_if(|retiring| *retiring == owner);
            placement.migration_target = None;
        });
    }

    /// Makes the migration target the worker that has the shard on its owner's node. The files must have been
    /// closed, or two processes might write to one directory.
    pub(super) fn shift(&mut self, shard: ShardId, migration_target: MigrationTarget) {
        self.update(shard, |placement| {
            let node = placement.owner;
            placement.shifted.retain(|worker| worker.node != node);
            placement.shifted.push(WorkerId { node, index: migration_target.index });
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

    /// Whether a new process can carry on every shard that is in service in its worker's name.
    pub(super) fn has_every_tail(&self, join: &Join) -> bool {
        let layout = &self.view.layout;
        let workers = layout.nodes.get(&join.worker.node).map_or(0, |node| node.workers.len());
        let has_tail = |shard: ShardId| {
            join.tails.contains(&(self.view.cluster, shard, self.placement(shard).epoch))
        };
        let has_tail = |shard| has_tail(shard) || planted("take no tail for an empty one");
        !join.tails.is_empty()
            && workers == usize::from(join.node_workers)
            && self.in_service().filter(|&shard| layout.owner(shard) == join.worker).all(has_tail)
    }

    /// Records new processes. One that replaces the owner of a shard in service needs that shard's
    /// tail. Otherwise it waits for the rollback, however fast it came back.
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
            let has_tails = self.has_every_tail(&join);
            let is_in_service = |at: &Placement| !matches!(at.phase, Phase::Loading(_));
            if affected.iter().any(|&shard| is_in_service(self.placement(shard)))
                && !has_tails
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
            for shard in affected {
                if let Some(attempt) = self.plans.attempts.get_mut(&shard) {
                    attempt.restarts += 1;
                }
                match has_tails && is_in_service(self.placement(shard)) {
                    true => self.await_adoption(shard),
                    false => self.assign(now, shard, join.worker.node),
                }
            }
        }
    }

    /// The shard stays in service until its adopter releases it, and is then loaded where it is.
    fn await_adoption(&mut self, shard: ShardId) {
        reached("coordinator: admits a worker with its predecessor's tail");
        self.heard[shard.index()].state = None;
        self.plans.moves.remove(&shard);
        self.plans.leaving_since.remove(&shard);
        let &Placement { phase, migration_target, .. } = self.placement(shard);
        if phase != Phase::Serving || migration_target.is_some() {
            self.update(shard, |it| (it.phase, it.migration_target) = (Phase::Serving, None));
        }
    }

    /// Takes the workers of a node that was drained and switched off out of the view, so that
    /// clients stop trying them. The node stays on record as draining, in case it comes back.
    fn dismiss_drained(&mut self, now: Time, census: &Census) {
        let layout = &self.view.layout;
        // The next leader waits only for members' leases, so none of these may be left.
        let timeout = REBUILD_AFTER.max(self.view.settings.lease * 2);
        let is_gone = |&(worker, _): &(WorkerId, _)| {
            layout.nodes[&worker.node].is_draining
                && census.get(worker.node).copies == 0
                && self.roster.silent_for(now, worker) > timeout
        };
        for (worker, _) in layout.members().filter(is_gone).collect::<Vec<_>>() {
            reached("coordinator: dismisses a drained worker");
            let mut node = self.view.layout.nodes[&worker.node].clone();
            node.workers[usize::from(worker.index)] = None;
            self.decide(Change::Node(worker.node, node));
            // Its link may still be open, and that alone must not admit it again.
            self.roster.workers.entry(worker).or_default().has_answered = false;
        }
    }

    /// Returns a shard that cannot be loaded to another worker of the node that still has it in
    /// memory. Says whether it took a step.
    fn shift_back(&mut self, now: Time, shard: ShardId, position: Position) -> bool {
        let (layout, &Placement { owner, migration_target, .. }) =
            (&self.view.layout, self.placement(shard));
        match (self.heard[shard.index()].state.as_ref().map(|state| &state.stage), migration_target)
        {
            (Some(Stage::Unloadable(_)), None) => {
                let is_fit = |it: &WorkerId| {
                    it.node == owner
                        && *it != layout.owner(shard)
                        && self.roster.is_up(now, layout, *it)
                };
                let holder = self.balance.holding(shard, position).find(is_fit);
                let Some(WorkerId { index, .. }) = holder else { return false };
                self.update(shard, |placement| {
                    placement.migration_target = Some(MigrationTarget { index, position })
                });
            }
            (Some(Stage::Vacated), Some(migration_target)) => {
                reached("coordinator: migrates a shard back");
                self.shift(shard, migration_target);
                self.assign(now, shard, owner);
            }
            _ => return false,
        }
        true
    }

    /// Puts a loaded shard in service, or tries another copy.
    fn review_loading(
        &mut self,
        now: Time,
        shard: ShardId,
        may_be_a_copy: bool,
        census: &mut Census,
    ) {
        let (layout, roster) = (&self.view.layout, &self.roster);
        let (placement, worker) = (&layout.shards[shard.index()], layout.owner(shard));
        let stage = self.heard[shard.index()].state.as_ref().map(|state| &state.stage);
        let is_up = roster.is_up(now, layout, worker);
        let has_sat_out = roster.has_sat_out(now, worker, 1);
        if stage == Some(&Stage::Loaded) && is_up && has_sat_out {
            // Until the fence, an owner that was given up on may still answer reads under its lease.
            let frontier = &self.view.frontier;
            if frontier.fenced < frontier.worldline && !planted("serve before the fence") {
                return;
            }
            if may_be_a_copy
                || !self.disks.may_serve(worker.node)
                || !self.may_enter_service(now, shard)
            {
                return;
            }
            self.plans.attempts.remove(&shard);
            self.finder.set_in_service(shard, true);
            return self
                .update(shard, |it| (it.phase, it.migration_target) = (Phase::Serving, None));
        }
        let timeout = LOAD_TIMEOUT.max(self.gathering_time() * LOAD_TIMEOUT_GATHERINGS);
        let attempt = self
            .plans
            .attempts
            .entry(shard)
            .or_insert(Attempt { since: now, ..Attempt::default() });
        let is_stopping =
            roster.admitted(layout, worker).is_some_and(|presence| presence.is_stopping);
        let worked_at =
            roster.worked_at(worker).min(if planted("time a load") { Time(0) } else { now });
        let is_slow = now - attempt.since.max(worked_at)
            > timeout * (1 << attempt.count.min(MAX_LOAD_DOUBLINGS));
        let is_hopeless = matches!(stage, Some(Stage::Unloadable(_)))
            || roster.is_lost(now, worker)
            || attempt.restarts > MAX_LOAD_RESTARTS;
        if !(is_hopeless || is_stopping || is_slow || !has_sat_out) {
            return;
        }
        let is_candidate = |node: &NodeId| {
            let other = layout.worker_on(*node, shard);
            *node != placement.owner
                && roster.is_up(now, layout, other)
                && roster.has_sat_out(now, other, 1)
        };
        let candidates = placement.copies.iter().copied().filter(is_candidate);
        let Some(next) = attempt.best_of(candidates, census) else { return };
        if attempt.tried.contains(&next) {
            if now - attempt.since < ROUND_PAUSE {
                return;
            }
            attempt.tried.clear();
        }
        reached("coordinator: tries a shard on another copy");
        attempt.tried.push(placement.owner);
        attempt.count += u32::from(is_slow);
        attempt.restarts = 0;
        census.transfer(placement.owner, next);
        self.assign(now, shard, next);
    }

    /// The owner's last word, unless it was given before the owner knew of the process that now
    /// keeps the copy on `node`. That process may have another disk.
    pub(super) fn vouched_state(&self, shard: ShardId, node: NodeId) -> Option<&ShardState> {
        let (layout, heard) = (&self.view.layout, &self.heard[shard.index()]);
        let replica_host = self.roster.admitted(layout, layout.worker_on(node, shard))?;
        heard.state.as_ref().filter(|_| heard.revision >= replica_host.admitted)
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
