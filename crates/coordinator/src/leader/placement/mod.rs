//! Which node owns each shard, and which keep its log.
//!
//! Each review looks at how things stand and takes the next small step, so a new leader needs no
//! memory of what the last one intended.
//!
//! This file admits and dismisses workers. `loads` finds an owner for each shard that is out of
//! service. Shards that serve are sent to other nodes by `moves`, and to other workers of their
//! node by `balance`. `copies` places their logs. All keep away from the disks and machines that
//! `faults` has condemned.

mod balance;
mod census;
mod copies;
mod faults;
mod loads;
mod moves;
mod problems;
mod slowness;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Position, ShardId};
use tidemark_proto::{Change, MigrationTarget, Phase, Placement, Stage, WorkerId};

use self::balance::Balance;
use self::census::Census;
use self::copies::CopyPlacer;
use self::faults::Faults;
use self::loads::Loads;
use self::moves::Moves;
use self::problems::Diagnosis;
use super::admission::{has_every_tail, unadmitted};
use super::context::Context;
use super::recovery::Suspicion;

pub(super) struct Placer {
    pub faults: Faults,
    pub balance: Balance,
    loads: Loads,
    moves: Moves,
    copies: CopyPlacer,
}

impl Placer {
    pub fn new(cx: &Context) -> Placer {
        let (balance, loads, moves, copies) = Default::default();
        Placer { faults: Faults::new(&cx.view.layout, cx.now), balance, loads, moves, copies }
    }

    pub fn problem(&self, cx: &Context, shard: ShardId) -> Option<String> {
        let Placer { loads, moves, faults, .. } = self;
        Diagnosis { cx, loads, moves, faults }.problem(shard)
    }

    pub fn review(&mut self, cx: &mut Context, suspicion: &mut Suspicion) {
        self.admit(cx);
        self.faults.review(cx);
        let mut census = Census::take(cx, &self.faults, &self.moves);
        dismiss_drained(cx, &census);
        self.moves.plan(cx, &mut census, &mut self.faults);
        for shard in cx.shards() {
            if cx.allowance.is_spent() {
                break;
            }
            let phase = cx.placement(shard).phase;
            match phase {
                Phase::Loading(position) if self.migrate_back(cx, shard, position) => {}
                Phase::Loading(_) => self.loads.review(cx, shard, &mut census, suspicion),
                _ => self.moves.review(cx, shard, &mut census, &self.faults),
            }
            self.copies.review(cx, shard, self.moves.target(shard), &mut census, &self.faults);
        }
        let Placer { balance, loads, moves, faults, .. } = self;
        balance.review(cx, moves, &|cx, it| {
            Diagnosis { cx, loads, moves, faults }.problem(it).is_none()
        });
    }

    /// Takes a shard out of service, if it is in, and gives it to `owner`.
    pub fn assign(&mut self, cx: &mut Context, shard: ShardId, owner: NodeId) {
        self.moves.cancel(shard);
        self.loads.assign(cx, shard, owner);
    }

    /// A released shard has had everything committed, so it leaves service with no rollback.
    pub fn hand_over_released(&mut self, cx: &mut Context) {
        let is_released =
            |&it: &ShardId| matches!(cx.stage(it), Some(Stage::Released | Stage::Vacated));
        for shard in cx.in_service().filter(is_released).collect::<Vec<_>>() {
            let &Placement { owner, phase, migration_target, .. } = cx.placement(shard);
            if let (Some(target), Some(Stage::Vacated)) = (migration_target, cx.stage(shard)) {
                reached("coordinator: migrates a shard to another worker");
                tracing::info!(%shard, node = %owner, worker = target.index, "migrating to a quieter worker");
                migrate(cx, shard, target);
            }
            self.assign(cx, shard, if let Phase::Leaving { to } = phase { to } else { owner });
        }
    }

    /// Records new processes. One that replaces the owner of a shard in service needs that shard's
    /// tail. Otherwise it waits for the rollback, however fast it came back.
    fn admit(&mut self, cx: &mut Context) {
        for join in unadmitted(cx).cloned().collect::<Vec<_>>() {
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
            let affected: Vec<_> = cx.shards().filter(is_affected).collect();
            let has_tails = has_every_tail(cx, &join);
            if affected.iter().any(|&shard| cx.is_in_service(shard))
                && !has_tails
                && !planted("rejoin with no rollback")
            {
                continue;
            }
            if is_resized {
                node.workers = vec![None; join.node_workers.into()];
            }
            node.workers[usize::from(join.worker.index)] = Some(join.member);
            node.zone.clone_from(&join.zone);
            node.format = join.format;
            cx.decide(Change::Node(join.worker.node, node));
            raise_format(cx);
            cx.roster.workers.entry(join.worker).or_default().admitted = cx.next_revision;
            for shard in affected {
                match has_tails && cx.is_in_service(shard) {
                    true => self.await_adoption(cx, shard),
                    false => self.assign(cx, shard, join.worker.node),
                }
            }
        }
    }

    /// The shard stays in service until its adopter releases it, and is then loaded where it is.
    fn await_adoption(&mut self, cx: &mut Context, shard: ShardId) {
        reached("coordinator: admits a worker with its predecessor's tail");
        cx.heard[shard.index()].state = None;
        self.moves.cancel(shard);
        let &Placement { phase, migration_target, .. } = cx.placement(shard);
        if phase != Phase::Serving || migration_target.is_some() {
            cx.update(shard, serve);
        }
    }

    /// Returns a shard that cannot be loaded to another worker of the node that still has it in
    /// memory. Says whether it took a step.
    fn migrate_back(&mut self, cx: &mut Context, shard: ShardId, position: Position) -> bool {
        let owner = cx.owner(shard);
        match (cx.stage(shard), cx.placement(shard).migration_target) {
            (Some(Stage::Unloadable(_)), None) => {
                let is_fit = |&it: &WorkerId| {
                    it.node == owner.node
                        && it != owner
                        && cx.is_up(it)
                        && cx.roster.preloaded(it, shard) == Some(Some(position))
                };
                let holder = cx.roster.workers.keys().copied().find(is_fit);
                let Some(WorkerId { index, .. }) = holder else { return false };
                cx.update(shard, |it| {
                    it.migration_target = Some(MigrationTarget { index, position })
                });
            }
            (Some(Stage::Vacated), Some(target)) => {
                reached("coordinator: migrates a shard back");
                migrate(cx, shard, target);
                self.assign(cx, shard, owner.node);
            }
            _ => return false,
        }
        true
    }
}

/// Has the shard serve where it is.
fn serve(placement: &mut Placement) {
    (placement.phase, placement.migration_target) = (Phase::Serving, None);
}

/// Makes the target the worker that has the shard on its owner's node. The files must have been
/// closed, or two processes might write to one directory.
fn migrate(cx: &mut Context, shard: ShardId, target: MigrationTarget) {
    cx.update(shard, |placement| {
        let node = placement.owner;
        placement.migrated.retain(|worker| worker.node != node);
        placement.migrated.push(WorkerId { node, index: target.index });
    });
}

fn raise_format(cx: &mut Context) {
    let format = cx.view.layout.common_format();
    if format > cx.view.format {
        tracing::info!(%format, "every node has been upgraded, so the new format is in use");
        cx.decide(Change::Format(format));
    }
}

/// Takes the workers of a node that was drained and switched off out of the view, so that
/// clients stop trying them. The node stays on record as draining, in case it comes back.
fn dismiss_drained(cx: &mut Context, census: &Census) {
    let layout = &cx.view.layout;
    let timeout = cx.view.settings.timing().replacement_timeout();
    let is_gone = |&(worker, _): &(WorkerId, _)| {
        layout.nodes[&worker.node].is_draining
            && census.get(worker.node).copies == 0
            && cx.roster.detector.silent_for(cx.now, worker) > timeout
    };
    for (worker, _) in layout.members().filter(is_gone).collect::<Vec<_>>() {
        reached("coordinator: dismisses a drained worker");
        let mut node = cx.view.layout.nodes[&worker.node].clone();
        node.workers[usize::from(worker.index)] = None;
        cx.decide(Change::Node(worker.node, node));
        raise_format(cx);
        // Its link may still be open, and that alone must not admit it again.
        cx.roster.workers.entry(worker).or_default().has_answered = false;
    }
}
