//! Which node owns each shard, and which keep its log.
//!
//! Each review looks at how things stand and takes the next small step, so a new leader needs no
//! memory of what the last one intended.
//!
//! This file admits and dismisses workers, and finds an owner for each shard that is out of service.
//! Shards that serve are sent to other nodes by `moves`, and to other workers of their node by
//! `balance`. `copies` places their logs, away from those that are condemned,
//! and `spread` keeps them in different zones and evenly shared.
//! `room` relieves workers that are nearly full, and `stand_ins` shards whose disks have stalled.
//! `followers` keeps shards in memory on a second machine.
//! `exclusions` keeps nodes with broken paths out while there is room, and `problems` says what is wrong with a shard.

mod balance;
mod census;
mod copies;
mod exclusions;
mod followers;
mod losses;
mod moves;
pub(super) mod problems;
mod room;
mod spread;
mod stand_ins;

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Epoch, NodeId, Position, ShardId, Time};
use tidemark_proto::{
    Change, Copies, CopyState, Links, MigrationTarget, Phase, Placement, Stage, WorkerId,
};

pub(super) use self::balance::Balance;
use self::census::{Census, REBUILD_AFTER};
use self::copies::CopyPlacer;
use self::followers::Followers;
pub(super) use self::followers::warm_node;
use self::losses::LoadFailures;
use self::moves::Moves;
use self::problems::Problems;
use self::room::Room;
use self::spread::Spread;
use self::stand_ins::StandIns;
use super::context::Context;
use super::operator::disown_restore;
use super::stops::is_in_service;

/// How long a load may make no progress before another copy is tried. It doubles with each attempt,
/// since some steps show none, such as sorting a large set.
const LOAD_TIMEOUT: Duration = Duration::from_secs(4);
/// The same, if its node says that its disk hangs. Each other copy is then tried once.
const HUNG_LOAD_TIMEOUT: Duration = Duration::from_millis(500);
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
    fn best_of(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        warm: Option<NodeId>,
        census: &Census,
        is_able: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        nodes.min_by_key(|node| {
            let tally = census.get(*node);
            let is_behind = !self.holders.contains(node);
            let is_cold = Some(*node) != warm;
            (
                self.tried.contains(node),
                !is_able(*node),
                tally.is_going,
                is_cold,
                is_behind,
                tally.exclusion,
                tally.is_sick,
                tally.owned,
            )
        })
    }
}

#[derive(Default)]
pub(super) struct Placer {
    attempts: BTreeMap<ShardId, Attempt>,
    failures: LoadFailures,
    pub moves: Moves,
    pub balance: Balance,
    copies: CopyPlacer,
    followers: Followers,
    spread: Spread,
    stand_ins: StandIns,
    room: Room,
}

impl Placer {
    /// `stops_allow` is whether the witnesses and a leader stay, without which no shard enters service.
    pub fn review(&mut self, cx: &mut Context, now: Time, stops_allow: bool, links: &mut Links) {
        let (health, facts) = cx.health_and_facts(now);
        health.review_copies(facts);
        exclusions::review(cx, &self.moves, now);
        let mut census = Census::take(cx, &self.moves, now);
        self.review_shards(cx, now, stops_allow, &mut census);
        self.followers.review(cx, &self.moves, &census, now, links);
        let Placer { failures, moves, balance, .. } = self;
        let is_sound = |cx: &Context, shard| {
            Problems { cx, failures, moves, stops_allow }.of(now, shard).is_none()
        };
        balance.review(cx, moves, now, is_sound);
    }

    pub fn problems<'a>(&'a self, cx: &'a Context, stops_allow: bool) -> Problems<'a> {
        let Placer { failures, moves, .. } = self;
        Problems { cx, failures, moves, stops_allow }
    }

    fn review_shards(
        &mut self,
        cx: &mut Context,
        now: Time,
        stops_allow: bool,
        census: &mut Census,
    ) {
        dismiss_drained(cx, now, census);
        self.moves.plan(cx, &mut self.room, now, census);
        self.room.relieve(cx, &mut self.moves, now, census);
        let may_be_a_copy = may_be_a_copy(cx);
        for shard in ShardId::all(cx.view.settings.shards) {
            if cx.allowance.is_spent() {
                return;
            }
            let phase = cx.placement(shard).phase;
            self.failures.review(cx, shard);
            match phase {
                _ if self.pass_fence(cx, now, shard, census) => {}
                Phase::Loading(position) if self.shift_back(cx, now, shard, position) => {}
                Phase::Loading(_) => {
                    self.review_loading(cx, now, shard, may_be_a_copy, stops_allow, census)
                }
                Phase::Serving | Phase::Leaving { .. } => {
                    self.moves.review(cx, &mut self.room, now, shard, census)
                }
            }
            self.copies.review(cx, &self.moves, now, shard, census);
        }
        self.stand_ins.review(cx, now, census);
        self.spread.review(cx, &self.moves, now, census);
    }

    /// Takes a shard out of service, if it is in, and gives it to `owner` under a new epoch.
    pub fn assign(&mut self, cx: &mut Context, now: Time, shard: ShardId, owner: NodeId) {
        tracing::debug!(%shard, node = %owner, "out of service, and to be loaded");
        cx.finder.set_in_service(shard, false);
        // Whatever waited for it can now commit, and no other report may come to prompt a search.
        cx.unsearched_since.get_or_insert(now);
        let last = fence(cx, shard).unwrap_or(cx.placement(shard).epoch);
        let state = cx.heard[shard.index()].state.take();
        let attempt = self.attempts.entry(shard).or_default();
        attempt.since = now;
        if let Some(state) = state.filter(|state| !state.holders.is_empty()) {
            attempt.holders = state.holders;
        }
        self.moves.forget(shard);
        let phase = Phase::Loading(cx.finder.positions()[shard.index()]);
        cx.update(shard, |placement| {
            (placement.owner, placement.epoch, placement.phase) = (owner, last.next(), phase);
            placement.retiring.take_if(|retiring| *retiring == owner);
            placement.migration_target = None;
        });
    }

    /// Has the owner take the shard again, if a copy has a [`fence`]. Says whether it took a step.
    fn pass_fence(&mut self, cx: &mut Context, now: Time, shard: ShardId, census: &Census) -> bool {
        if fence(cx, shard).is_none() {
            return false;
        }
        let &Placement { owner, phase, migration_target, .. } = cx.placement(shard);
        let may_release = census.get(owner).is_willing
            && migration_target.is_none()
            && cx.vouched_state(shard, owner).is_some_and(|it| it.holders.contains(&owner));
        match phase {
            Phase::Loading(_) => self.assign(cx, now, shard, owner),
            Phase::Serving if may_release => {
                cx.update(shard, |it| it.phase = Phase::Leaving { to: owner })
            }
            _ => return false,
        }
        true
    }

    /// Has a shard start again with no data, if no copy has that.
    pub fn give_up(&mut self, cx: &mut Context, now: Time, shard: ShardId) {
        if self.failures.is_lost(cx, now, shard) {
            reached("coordinator: an operator gives up a lost shard");
            tracing::warn!(%shard, "an operator has given up this shard's data; it starts empty");
            disown_restore(cx);
            cx.finder.start_afresh(shard);
            cx.decide_cut();
            self.assign(cx, now, shard, cx.placement(shard).owner);
            cx.review_soon();
        }
    }

    /// Records new processes. One that replaces the owner of a shard in service needs that shard's
    /// tail. Otherwise it waits for the rollback, however fast it came back.
    pub fn admit(&mut self, cx: &mut Context, now: Time) {
        for join in cx.unadmitted().cloned().collect::<Vec<_>>() {
            if cx.allowance.is_spent() {
                return;
            }
            let layout = &cx.view.layout;
            let mut node = layout.nodes.get(&join.worker.node).cloned().unwrap_or_default();
            let is_resized = node.workers.len() != usize::from(join.node_workers);
            let is_affected = |shard: &ShardId| {
                cx.placement(*shard).owner == join.worker.node
                    && (is_resized || layout.owner(*shard) == join.worker)
            };
            let affected: Vec<_> = ShardId::all(layout.shards.len()).filter(is_affected).collect();
            let has_tails = cx.has_every_tail(&join);
            if affected.iter().any(|&shard| is_in_service(cx.placement(shard)))
                && !has_tails
                && !planted("rejoin with no rollback")
            {
                continue;
            }
            if is_resized {
                node.workers = vec![None; join.node_workers.into()];
            }
            node.workers[usize::from(join.worker.index)] = Some(join.member);
            if cx.view.zones.of(join.worker.node) != join.zone.as_ref() {
                cx.decide(Change::Zone(join.worker.node, join.zone.clone()));
            }
            cx.decide(Change::Node(join.worker.node, node));
            let admitted = cx.next_revision;
            cx.roster.workers.entry(join.worker).or_default().admitted = admitted;
            for shard in affected {
                if let Some(attempt) = self.attempts.get_mut(&shard) {
                    attempt.restarts += 1;
                }
                let warm = warm_node(cx, now, shard);
                match has_tails && is_in_service(cx.placement(shard)) {
                    true => self.await_adoption(cx, shard, warm),
                    false => self.assign(cx, now, shard, warm.unwrap_or(join.worker.node)),
                }
            }
        }
    }

    /// The shard stays in service until its adopter releases it, and is then loaded where it is `warm`, or
    /// else where it is.
    fn await_adoption(&mut self, cx: &mut Context, shard: ShardId, warm: Option<NodeId>) {
        reached("coordinator: admits a worker with its predecessor's tail");
        tracing::debug!(%shard, "adopted");
        cx.heard[shard.index()].state = None;
        self.moves.forget(shard);
        let &Placement { phase, migration_target, .. } = cx.placement(shard);
        let wanted = warm.map_or(Phase::Serving, |to| Phase::Leaving { to });
        if phase != wanted || migration_target.is_some() {
            cx.update(shard, |it| (it.phase, it.migration_target) = (wanted, None));
        }
    }

    /// A released shard has had everything committed, so it leaves service with no rollback.
    pub fn hand_over_released(&mut self, cx: &mut Context, now: Time) {
        let released = |shard: ShardId| {
            let stage = &cx.heard[shard.index()].state.as_ref()?.stage;
            matches!(stage, Stage::Released | Stage::Vacated).then(|| (shard, stage.clone()))
        };
        for (shard, stage) in cx.in_service().filter_map(released).collect::<Vec<_>>() {
            let &Placement { owner, phase, migration_target, .. } = cx.placement(shard);
            if let Some(migration_target) = migration_target.filter(|_| stage == Stage::Vacated) {
                reached("coordinator: migrates a shard to another worker");
                tracing::info!(%shard, node = %owner, worker = migration_target.index, "migrating to a quieter worker");
                shift(cx, shard, migration_target);
            }
            let next = if let Phase::Leaving { to } = phase { to } else { owner };
            self.assign(
                cx,
                now,
                shard,
                instead_of_short_copy(cx, now, shard, next).unwrap_or(next),
            );
        }
    }

    /// Returns a shard that cannot be loaded to another worker of the node that still has it in
    /// memory. Says whether it took a step.
    fn shift_back(
        &mut self,
        cx: &mut Context,
        now: Time,
        shard: ShardId,
        position: Position,
    ) -> bool {
        let (layout, &Placement { owner, migration_target, .. }) =
            (&cx.view.layout, cx.placement(shard));
        match (cx.heard[shard.index()].state.as_ref().map(|state| &state.stage), migration_target) {
            (Some(Stage::Unloadable(_)), None) => {
                let is_fit = |it: &WorkerId| {
                    it.node == owner
                        && *it != layout.owner(shard)
                        && cx.roster.is_up(now, layout, *it)
                };
                let holder = cx.kept.holding(shard, position).find(is_fit);
                let Some(WorkerId { index, .. }) = holder else { return false };
                cx.update(shard, |placement| {
                    placement.migration_target = Some(MigrationTarget { index, position })
                });
            }
            (Some(Stage::Vacated), Some(migration_target)) => {
                reached("coordinator: migrates a shard back");
                shift(cx, shard, migration_target);
                self.assign(cx, now, shard, owner);
            }
            _ => return false,
        }
        true
    }

    /// Puts a loaded shard in service, or tries another copy.
    fn review_loading(
        &mut self,
        cx: &mut Context,
        now: Time,
        shard: ShardId,
        may_be_a_copy: bool,
        stops_allow: bool,
        census: &mut Census,
    ) {
        let (layout, roster) = (&cx.view.layout, &cx.roster);
        let (placement, worker) = (&layout.shards[shard.index()], layout.owner(shard));
        let stage = cx.heard[shard.index()].state.as_ref().map(|state| &state.stage);
        let is_up = roster.is_up(now, layout, worker);
        let has_sat_out = roster.has_sat_out(now, worker, 1);
        let (verdicts, state) = (cx.verdicts(now), cx.heard[shard.index()].state.as_ref());
        // A machine that is sick, or on which it is stranded, gets the shard only if the others have been tried.
        let is_last_resort = (census.get(worker.node).is_sick
            || (verdicts.is_out(worker.node) && verdicts.is_stranded(shard)))
            && self.attempts.get(&shard).is_none_or(|attempt| attempt.tried.is_empty())
            && cx.view.settings.copies > 1
            && verdicts.has_well_copy(shard);
        // Its owner may have a second copy only on a node that the leader does not hear, and would wait for ever.
        let is_stuck = verdicts.is_stranded(shard)
            && !may_enter_service(cx, now, shard, true)
            && !planted("a loaded shard waits for a copy that is not heard");
        if stage == Some(&Stage::Loaded) && is_up && has_sat_out && !is_last_resort && !is_stuck {
            // Until the fence, an owner that was given up on may still answer reads under its lease.
            let frontier = &cx.view.frontier;
            if frontier.fenced < frontier.worldline && !planted("serve before the fence") {
                return;
            }
            if may_be_a_copy
                || !cx.disks.may_serve(worker.node)
                || cx.disks.may_all_be_old()
                || !may_enter_service(cx, now, shard, stops_allow)
            {
                return;
            }
            self.attempts.remove(&shard);
            reached("coordinator: a shard enters service");
            tracing::debug!(%shard, "in service");
            cx.finder.set_in_service(shard, true);
            return cx.update(shard, |it| (it.phase, it.migration_target) = (Phase::Serving, None));
        }
        let timeout = LOAD_TIMEOUT.max(cx.gathering_time() * LOAD_TIMEOUT_GATHERINGS);
        let attempt =
            self.attempts.entry(shard).or_insert(Attempt { since: now, ..Attempt::default() });
        let is_stopping =
            roster.admitted(layout, worker).is_some_and(|presence| presence.is_stopping);
        let worked_at =
            roster.worked_at(worker).min(if planted("time a load") { Time(0) } else { now });
        let is_slow = now - attempt.since.max(worked_at)
            > timeout * (1 << attempt.count.min(MAX_LOAD_DOUBLINGS));
        let is_hopeless = matches!(stage, Some(Stage::Unloadable(_)))
            || roster.is_lost(now, worker)
            || attempt.restarts > MAX_LOAD_RESTARTS;
        // One that lists its copies has loaded.
        let in_memory = state.filter(|it| !it.copies.is_empty());
        let is_hung = in_memory.is_none()
            && verdicts.is_disk_in_doubt(worker.node)
            && now - attempt.since.max(worked_at) > HUNG_LOAD_TIMEOUT;
        let must_leave = is_hopeless || is_stopping || !has_sat_out;
        if !(must_leave || is_slow || is_hung || is_last_resort) {
            return;
        }
        // A shard that only waits for its copies gains nothing by going to one that is empty, or no better off.
        let is_no_better = |node: NodeId| {
            let mut copies = in_memory.iter().flat_map(|it| &it.copies);
            !verdicts.may_own(shard, node)
                || copies.any(|it| it.node == node && it.state == CopyState::Refilling)
        };
        let is_candidate = |node: &NodeId| {
            let other = layout.worker_on(*node, shard);
            *node != placement.owner
                && roster.is_up(now, layout, other)
                && roster.has_sat_out(now, other, 1)
                && (must_leave || in_memory.is_none() || !is_no_better(*node))
                && (must_leave
                    || is_slow
                    || is_last_resort
                    || !(attempt.tried.contains(node) || is_no_better(*node)))
        };
        let candidates = placement.copies.iter().copied().filter(is_candidate);
        let Some(next) = attempt.best_of(candidates, warm_node(cx, now, shard), census, |it| {
            verdicts.may_own(shard, it)
        }) else {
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
        attempt.restarts = 0;
        census.transfer(placement.owner, next);
        self.assign(cx, now, shard, next);
    }
}

/// Another copy to load a shard from, if its adopter has found the one on `node` short. That one lagged
/// when the worker died, and a tail has only the blocks that were not committed.
fn instead_of_short_copy(cx: &Context, now: Time, shard: ShardId, node: NodeId) -> Option<NodeId> {
    // Only an adopter names no holders beside copies that are current.
    let state = cx.heard[shard.index()].state.as_ref().filter(|it| it.holders.is_empty())?;
    state.copies.iter().find(|it| it.node == node && it.state == CopyState::Refilling)?;
    let current =
        state.copies.iter().map(|it| it.node).filter(|&it| cx.verdicts(now).is_current(shard, it));
    let mut fit = current.filter(|&it| cx.is_fit(now, cx.view.layout.worker_on(it, shard)));
    fit.next().filter(|_| !planted("load from an adopter's short copy"))
}

/// An epoch that a copy has had, and this record has not reached. That disk is from a history that was
/// given up. Epochs may skip, and the log is a hash chain, so a later owner can safely refill it.
fn fence(cx: &Context, shard: ShardId) -> Option<Epoch> {
    let fences = cx.heard[shard.index()].state.as_ref()?.copies.iter().filter_map(|it| it.fence);
    fences.max().filter(|&it| it > cx.placement(shard).epoch && it.0 < u32::MAX / 2)
}

/// Makes the migration target the worker that has the shard on its owner's node. The files must have been
/// closed, or two processes might write to one directory.
fn shift(cx: &mut Context, shard: ShardId, migration_target: MigrationTarget) {
    cx.update(shard, |placement| {
        let node = placement.owner;
        placement.shifted.retain(|worker| worker.node != node);
        placement.shifted.push(WorkerId { node, index: migration_target.index });
    });
}

/// Takes the workers of a node that was drained and switched off out of the view, so that
/// clients stop trying them. The node stays on record as draining, in case it comes back.
fn dismiss_drained(cx: &mut Context, now: Time, census: &Census) {
    let layout = &cx.view.layout;
    // The next leader waits only for members' leases, so none of these may be left.
    let timeout = REBUILD_AFTER.max(cx.view.settings.lease * 2);
    let is_gone = |&(worker, _): &(WorkerId, _)| {
        layout.nodes[&worker.node].is_draining
            && census.get(worker.node).copies == 0
            && cx.roster.silent_for(now, worker) > timeout
    };
    for (worker, _) in layout.members().filter(is_gone).collect::<Vec<_>>() {
        reached("coordinator: dismisses a drained worker");
        let mut node = cx.view.layout.nodes[&worker.node].clone();
        node.workers[usize::from(worker.index)] = None;
        cx.decide(Change::Node(worker.node, node));
        // Its link may still be open, and that alone must not admit it again.
        cx.roster.workers.entry(worker).or_default().has_answered = false;
    }
}

/// Whether shards are in service, and no process on record for one has joined. If this record is a
/// copy, the rollback must come before any other shard uses its next versions again.
fn may_be_a_copy(cx: &Context) -> bool {
    reached("coordinator: looks through every shard for a recorded owner");
    let layout = &cx.view.layout;
    let mut owners = cx.in_service().map(|shard| layout.owner(shard)).peekable();
    owners.peek().is_some()
        && owners.all(|owner| cx.roster.admitted(layout, owner).is_none())
        && !planted("serve before a copy's rollback")
}

/// Whether a shard that is loaded could commit with only the processes that stay.
fn may_enter_service(cx: &Context, now: Time, shard: ShardId, stops_allow: bool) -> bool {
    let (layout, state) = (&cx.view.layout, cx.heard[shard.index()].state.as_ref());
    let stays = |node: &&NodeId| cx.stays(now, layout.worker_on(**node, shard));
    let holders = state.into_iter().flat_map(|state| &state.holders).filter(stays);
    let has_copies = cx.copy_quorum(shard).is_met_by(holders.copied())
        || cx.placement(shard).copies.iter().all(|node| stays(&node));
    (has_copies && stops_allow) || planted("serve on copies that are stopping")
}
