//! Which of a node's workers serves each shard.
//!
//! Traffic is uneven, and a cluster is as fast as its busiest thread. So a busy worker's cooler
//! shards *migrate* to quieter workers of the same node, and leave the hot one a core to itself.
//! The *migration target* first preloads the shard, while the owner serves. Then the owner leaves
//! as it would for another node, and lets go of the files, and the migration target has only the
//! last moments to replay.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{
    CopyState, CopyStatus, MigrationTarget, Phase, Revision, ShardState, Stage, WorkerId,
};

use super::Moves;
use super::problems::NOTABLE_STALL;
use crate::leader::context::Context;

const PLAN_EVERY: Duration = Duration::from_millis(200);
/// A worker gives up a shard only if it is this much busier than its node's average.
const TOLERANCE: f64 = 1.12;
/// A migration must also take at least this share of the load off that worker.
const MIN_RELIEF: f64 = 0.05;
/// Each preload takes a core.
const MAX_PRELOADS: usize = 4;
/// How long a preload may make no progress.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// A migration makes one shard wait for a commit or two. So however the traffic drifts, a node
/// makes only one in this long, beyond a burst.
const MIGRATION_EVERY: Duration = Duration::from_secs(3);
const MIGRATION_BURST: u32 = 48;
/// A shard waits for commits as it migrates, and a preload reads the disk. So neither begins while
/// some shard has this many versions that are not persisted.
const BACKLOG_VERSIONS: u64 = 4;
/// A backup that was interrupted starts again within this long. A migration that began meanwhile
/// would interrupt that attempt too.
const BACKUP_RETRY_WINDOW: Duration = Duration::from_secs(5);
/// A local migration that takes longer than this is shown as a problem.
const ROUTINE_MIGRATION: Duration = Duration::from_secs(3);

/// Whether nothing is wrong with a shard.
type IsSound<'a> = &'a dyn Fn(&Context, ShardId) -> bool;

/// How a shard stood when its owner was asked to leave it to another worker of its node.
struct MigrationStart {
    at: Time,
    revision: Revision,
    state: ShardState,
}

#[derive(Default)]
pub struct Balance {
    plan_at: Time,
    backing_up_until: Time,
    /// When each node may again make a full burst of migrations.
    burst_allowed_at: BTreeMap<NodeId, Time>,
    preloading_since: BTreeMap<ShardId, Time>,
    /// The last load heard of, which outlasts a change of owner.
    loads: BTreeMap<ShardId, u64>,
    /// Each shard's latest local migration, if nothing was wrong with it then.
    sound_migrations: BTreeMap<ShardId, MigrationStart>,
}

/// A worker's shards and their loads, counting migrations under way as done.
#[derive(Clone, Default)]
struct WorkerLoad {
    load: u64,
    /// The shards that are free to go.
    shards: Vec<(ShardId, u64)>,
}

impl Balance {
    /// A local migration takes a shard out of service for some milliseconds, and its new owner then
    /// opens the copies again. That is no problem if the shard had none before, unless it drags on
    /// or something else happens to one of its copies.
    pub fn state_before_migration(&self, cx: &Context, shard: ShardId) -> Option<&ShardState> {
        let start =
            self.sound_migrations.get(&shard).filter(|it| cx.now - it.at < ROUTINE_MIGRATION)?;
        let is_undisturbed = |&node: &NodeId| {
            let worker = cx.view.layout.worker_on(node, shard);
            cx.is_up(worker) && cx.admitted(worker).is_some_and(|it| it.admitted < start.revision)
        };
        let is_bad =
            |copy: &CopyStatus| matches!(copy.state, CopyState::Failed(_) | CopyState::Refilling);
        let has_failed = |state: &ShardState| {
            matches!(state.stage, Stage::Unloadable(_))
                || state.stalled_for > NOTABLE_STALL
                || state.copies.iter().any(is_bad)
        };
        let is_routine = cx.announced.restore.is_none()
            && cx.placement(shard).copies.iter().all(is_undisturbed)
            && !cx.state(shard).is_some_and(has_failed);
        is_routine.then_some(&start.state)
    }

    pub(super) fn review(&mut self, cx: &mut Context, moves: &Moves, is_sound: IsSound) {
        // Migrations can wait, and a backup that one interrupted might never end.
        if cx.heard.iter().flat_map(|it| &it.state).any(|it| it.is_tapped) {
            self.backing_up_until = cx.now + BACKUP_RETRY_WINDOW;
        }
        let is_backing_up = cx.now < self.backing_up_until;
        let is_backlogged = cx.shards().any(|shard| {
            cx.placement(shard).phase == Phase::Serving
                && cx.finder.persisted(shard).0 + BACKLOG_VERSIONS < cx.highest.0
        });
        for shard in cx.shards() {
            let is_called_off = is_backing_up || moves.target(shard).is_some();
            self.review_migration(cx, shard, is_called_off, is_backlogged, is_sound);
        }
        let may_plan = !is_backing_up && !is_backlogged;
        let Some(threshold) = cx.config.balance_above.filter(|_| may_plan) else { return };
        if cx.now >= self.plan_at {
            self.plan_at = cx.now + PLAN_EVERY;
            let mut owned: BTreeMap<NodeId, Vec<ShardId>> = BTreeMap::new();
            for shard in cx.shards() {
                let state = cx.state(shard);
                self.loads.extend(state.and_then(|it| Some((shard, it.load_per_s?))));
                owned.entry(cx.placement(shard).owner).or_default().push(shard);
            }
            for (node, shards) in owned {
                self.plan_migrations(cx, moves, node, &shards, threshold);
            }
        }
    }

    /// Asks the owner to leave once the migration target has preloaded, or gives the migration up.
    fn review_migration(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        is_called_off: bool,
        is_backlogged: bool,
        is_sound: IsSound,
    ) {
        let (now, placement) = (cx.now, cx.placement(shard));
        let (Some(target), Phase::Serving, node) =
            (placement.migration_target, placement.phase, placement.owner)
        else {
            self.preloading_since.remove(&shard);
            return;
        };
        let worker = WorkerId { node, index: target.index };
        let since = *self.preloading_since.entry(shard).or_insert(now);
        let outcome = cx.roster.preloaded(worker, shard);
        if outcome == Some(None)
            || is_called_off
            || now - since.max(cx.roster.worked_at(worker)) > PRELOAD_TIMEOUT
            || !cx.is_fit(worker)
        {
            reached("coordinator: gives up a migration");
            cx.update(shard, |placement| placement.migration_target = None);
        } else if outcome == Some(Some(target.position)) && !is_backlogged {
            self.sound_migrations.remove(&shard);
            if let Some(state) = cx.state(shard).filter(|_| is_sound(cx, shard)) {
                let (revision, state) = (cx.next_revision, state.clone());
                self.sound_migrations.insert(shard, MigrationStart { at: now, revision, state });
            }
            cx.update(shard, |placement| placement.phase = Phase::Leaving { to: node });
        }
    }

    fn plan_migrations(
        &mut self,
        cx: &mut Context,
        moves: &Moves,
        node: NodeId,
        shards: &[ShardId],
        threshold: u64,
    ) {
        let Some(mut worker_loads) = self.worker_loads(cx, moves, node, shards) else { return };
        let under_way =
            shards.iter().filter(|&&shard| cx.placement(shard).migration_target.is_some());
        for _ in under_way.count()..MAX_PRELOADS {
            let burst_allowed_at = self.burst_allowed_at.entry(node).or_default();
            if *burst_allowed_at - cx.now > MIGRATION_EVERY * MIGRATION_BURST {
                return;
            }
            let realms = |shard: ShardId, other| cx.share_a_realm(shard, other);
            let Some((shard, index)) = take_best_migration(&mut worker_loads, threshold, realms)
            else {
                return;
            };
            *burst_allowed_at = cx.now.max(*burst_allowed_at) + MIGRATION_EVERY;
            let position = cx.finder.positions()[shard.index()];
            cx.update(shard, |placement| {
                placement.migration_target = Some(MigrationTarget { index, position })
            });
        }
    }

    /// By worker, unless the node has other things to do or its shards' loads are not yet known.
    fn worker_loads(
        &self,
        cx: &Context,
        moves: &Moves,
        node: NodeId,
        shards: &[ShardId],
    ) -> Option<Vec<WorkerLoad>> {
        let (layout, record) = (&cx.view.layout, &cx.view.layout.nodes[&node]);
        let mut workers = (0..record.workers.len() as u16).map(|index| WorkerId { node, index });
        if record.is_draining || !workers.all(|worker| cx.is_fit(worker)) {
            return None;
        }
        let mut worker_loads = vec![WorkerLoad::default(); record.workers.len()];
        for &shard in shards {
            let (placement, load) = (cx.placement(shard), *self.loads.get(&shard)?);
            let index =
                placement.migration_target.map_or(layout.owner(shard).index, |target| target.index);
            let worker = worker_loads.get_mut(usize::from(index))?;
            worker.load += load;
            if placement.phase == Phase::Serving
                && placement.migration_target.is_none()
                && moves.target(shard).is_none()
            {
                worker.shards.push((shard, load));
            }
        }
        Some(worker_loads)
    }
}

/// The migration that most relieves the busiest worker that can be relieved: the shard and its
/// migration target. A worker keeps its hottest shard, for that is the one whose pause most
/// requests would feel. A shard goes to a worker that has others of its realm, if that is relief
/// enough.
fn take_best_migration(
    worker_loads: &mut [WorkerLoad],
    threshold: u64,
    share_a_realm: impl Fn(ShardId, ShardId) -> bool,
) -> Option<(ShardId, u16)> {
    let average =
        worker_loads.iter().map(|it| it.load).sum::<u64>() as f64 / worker_loads.len() as f64;
    let is_busy = |it: &WorkerLoad| it.load > threshold && it.load as f64 > average * TOLERANCE;
    let best_of = |(from, worker): (usize, &WorkerLoad)| {
        let hottest = worker.shards.iter().max_by_key(|(_, load)| load)?.0;
        let others = worker.shards.iter().filter(|(shard, _)| *shard != hottest);
        let options = others.flat_map(|&(shard, load)| {
            let share_a_realm = &share_a_realm;
            worker_loads.iter().enumerate().filter_map(move |(to, taker)| {
                let peak = (worker.load - load).max(taker.load + load);
                let is_apart = !taker.shards.iter().any(|&(it, _)| share_a_realm(shard, it));
                ((peak as f64) < worker.load as f64 * (1.0 - MIN_RELIEF)).then_some((
                    is_apart && taker.load > 0,
                    peak,
                    taker.load,
                    to,
                    shard,
                    load,
                ))
            })
        });
        let (.., to, shard, load) = options.min()?;
        Some((worker.load, from, to, shard, load))
    };
    let busy = worker_loads.iter().enumerate().filter(|(_, it)| is_busy(it));
    let (_, from, to, shard, load) = busy.filter_map(best_of).max()?;
    worker_loads[from].shards.retain(|(id, _)| *id != shard);
    worker_loads[from].load -= load;
    worker_loads[to].load += load;
    Some((shard, to as u16))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn worker_loads(loads: &[&[u64]]) -> Vec<WorkerLoad> {
        let mut ids = (0..).map(ShardId);
        let worker = |loads: &&[u64]| WorkerLoad {
            load: loads.iter().sum(),
            shards: loads.iter().map(|&load| (ids.next().unwrap(), load)).collect(),
        };
        loads.iter().map(worker).collect()
    }

    fn migrations(loads: &[&[u64]], threshold: u64) -> Vec<(u16, u16)> {
        let mut worker_loads = worker_loads(loads);
        let migrations =
            std::iter::from_fn(|| take_best_migration(&mut worker_loads, threshold, |_, _| true));
        migrations.map(|(shard, migration_target)| (shard.0, migration_target)).collect()
    }

    #[test]
    fn a_shard_goes_to_a_worker_of_its_own_realm_unless_that_is_no_relief() {
        let same_half = |one: ShardId, other: ShardId| one.0 / 4 == other.0 / 4;
        let taker = |neighbour| {
            let mut worker_loads = worker_loads(&[&[60, 20], &[neighbour, 10], &[10, 10]]);
            take_best_migration(&mut worker_loads, 0, same_half).unwrap().1
        };
        assert_eq!([taker(30), taker(50)], [1, 2]);
    }

    #[test]
    fn a_hot_shard_stays_and_its_neighbours_go_to_the_quietest_workers() {
        assert_eq!(migrations(&[&[10, 60, 11], &[10, 10, 10], &[10, 10, 9]], 0), [(2, 2), (0, 1)]);
    }

    #[test]
    fn nothing_migrations_unless_a_worker_is_busy_and_would_be_relieved() {
        assert_eq!(migrations(&[&[10, 60, 11], &[10, 10, 10]], 81), []);
        assert_eq!(migrations(&[&[11, 11, 11], &[10, 10, 10]], 0), []);
        assert_eq!(migrations(&[&[60], &[1], &[]], 0), []);
        assert_eq!(migrations(&[&[60, 1], &[1]], 0), []);
    }
}
