//! Which of a node's workers serves each shard.
//!
//! Traffic is uneven, and a cluster is as fast as its busiest thread. So a busy worker's cooler
//! shards *migrate* to quieter workers of the same node, and leave the hot one a core to itself.
//! The *migration target* first preloads the load, while the owner serves. Then the owner leaves as it would
//! for another node, and lets go of the files, and the migration target has only the last moments to replay.
//!
//! A migration pauses its shard, so only a worker whose [turns](Turns) are long is relieved. Its node's
//! loads are then compared in time, which also evens out slow cores. An operator may also name a load
//! in units above which any worker is relieved.
//!
//! A load counts what was served, so a *saturated* worker, at which requests queue, may look like the
//! quietest. It is given nothing, and while there is one no other worker of its node is relieved.
//!
//! Nothing migrates during a backup or on a draining node. Under a memory limit, which a node's
//! workers share evenly, shards migrate only to [make room](super::room).

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Load, MigrationTarget, Phase, Revision, ShardState, Turns, WorkerId};

use super::moves::Moves;
use crate::leader::context::Context;

const PLAN_EVERY: Duration = Duration::from_millis(200);
/// A worker is relieved if it is this much busier than its node's average,
const TOLERANCE: f64 = 1.12;
/// and if that would take at least this share off it.
const MIN_RELIEF: f64 = 0.05;
/// With fewer units a second, about 100,000 requests, long turns come from long commands or a starved
/// machine. Loads do not show which shard is to blame for those.
const MIN_QUEUED_UNITS: u64 = 400_000;
/// Each preload takes a core.
const MAX_PRELOADS: usize = 4;
/// How long a preload may make no progress.
pub(super) const PRELOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// A migration makes one shard wait for a commit or two. So however the traffic drifts, a node makes
/// only one in this long, beyond a burst.
const MIGRATE_EVERY: Duration = Duration::from_secs(3);
const MIGRATION_BURST: u32 = 48;
/// A local migration that takes longer than this is shown as a problem.
const ROUTINE_MIGRATION: Duration = Duration::from_secs(3);
/// A backup that was interrupted starts again within this long, and no migration may begin meanwhile.
const BACKUP_RETRY_WINDOW: Duration = Duration::from_secs(5);

/// How a shard stood when its owner was asked to leave it to another worker of its node.
pub struct MigrationStart {
    at: Time,
    pub revision: Revision,
    pub state: ShardState,
}

#[derive(Default)]
pub struct Balance {
    plan_at: Time,
    backing_up_until: Time,
    /// When each node will have its whole burst again.
    rested_at: BTreeMap<NodeId, Time>,
    preloading_since: BTreeMap<ShardId, Time>,
    /// The last load heard of, which outlasts a change of owner.
    loads: BTreeMap<ShardId, Load>,
    /// Each shard's latest local migration, if nothing was wrong with it then.
    sound_migrations: BTreeMap<ShardId, MigrationStart>,
}

impl Balance {
    pub fn routine_migration(&self, now: Time, shard: ShardId) -> Option<&MigrationStart> {
        self.sound_migrations.get(&shard).filter(|start| now - start.at < ROUTINE_MIGRATION)
    }

    /// `is_sound` says whether nothing is wrong with a shard.
    pub fn review(
        &mut self,
        cx: &mut Context,
        moves: &Moves,
        now: Time,
        is_sound: impl Fn(&Context, ShardId) -> bool,
    ) {
        // Migrations can wait, and a backup that one interrupted might never end.
        if cx.heard.iter().flat_map(|it| &it.state).any(|it| it.is_tapped) {
            self.backing_up_until = now + BACKUP_RETRY_WINDOW;
        }
        let is_backing_up = now < self.backing_up_until;
        for shard in ShardId::all(cx.view.settings.shards) {
            self.review_migration(cx, moves, now, shard, is_backing_up, &is_sound);
        }
        let Some(threshold) = cx.config.balance_above.filter(|_| !is_backing_up) else { return };
        if now >= self.plan_at {
            self.plan_at = now + PLAN_EVERY;
            let mut owned: BTreeMap<NodeId, Vec<ShardId>> = BTreeMap::new();
            for shard in ShardId::all(cx.view.settings.shards) {
                let state = cx.heard[shard.index()].state.as_ref();
                self.loads.extend(state.and_then(|it| Some((shard, it.load?))));
                owned.entry(cx.placement(shard).owner).or_default().push(shard);
            }
            for (node, shards) in owned {
                self.plan_migrations(cx, moves, now, node, &shards, threshold);
            }
        }
    }

    /// Asks the owner to leave once the migration target has preloaded, or gives the migration up.
    fn review_migration(
        &mut self,
        cx: &mut Context,
        moves: &Moves,
        now: Time,
        shard: ShardId,
        is_backing_up: bool,
        is_sound: impl Fn(&Context, ShardId) -> bool,
    ) {
        let placement = cx.placement(shard);
        let (Some(migration_target), Phase::Serving, node) =
            (placement.migration_target, placement.phase, placement.owner)
        else {
            self.preloading_since.remove(&shard);
            return;
        };
        let worker = WorkerId { node, index: migration_target.index };
        let since = *self.preloading_since.entry(shard).or_insert(now);
        let outcome = cx.preloads.outcome(worker, shard);
        if outcome == Some(None)
            || is_backing_up
            || now - since.max(cx.roster.worked_at(worker)) > PRELOAD_TIMEOUT
            || !cx.is_fit(now, worker)
            || moves.target_of(shard).is_some()
        {
            reached("coordinator: gives up a migration");
            cx.update(shard, |placement| placement.migration_target = None);
        } else if outcome == Some(Some(migration_target.position)) {
            self.sound_migrations.remove(&shard);
            if let (Some(state), true) = (&cx.heard[shard.index()].state, is_sound(cx, shard)) {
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
        now: Time,
        node: NodeId,
        shards: &[ShardId],
        threshold: u64,
    ) {
        let Some(mut burdens) = self.burdens(cx, moves, now, node, shards) else { return };
        let under_way =
            shards.iter().filter(|&&shard| cx.placement(shard).migration_target.is_some());
        for _ in under_way.count()..MAX_PRELOADS {
            let rested_at = self.rested_at.entry(node).or_default();
            if *rested_at - now > MIGRATE_EVERY * MIGRATION_BURST {
                return;
            }
            let Some((shard, index)) = take_best_migration(&mut burdens, threshold) else { return };
            *rested_at = now.max(*rested_at) + MIGRATE_EVERY;
            let position = cx.finder.positions()[shard.index()];
            cx.update(shard, |placement| {
                placement.migration_target = Some(MigrationTarget { index, position })
            });
        }
    }

    /// By worker, unless the node has other things to do or its shards' loads are not yet known.
    fn burdens(
        &self,
        cx: &Context,
        moves: &Moves,
        now: Time,
        node: NodeId,
        shards: &[ShardId],
    ) -> Option<Vec<Burden>> {
        let (layout, record) = (&cx.view.layout, &cx.view.layout.nodes[&node]);
        let mut workers = (0..record.workers.len() as u16).map(|index| WorkerId { node, index });
        if record.is_draining || !workers.all(|worker| cx.is_fit(now, worker)) {
            return None;
        }
        let mut burdens = vec![Burden::default(); record.workers.len()];
        for &shard in shards {
            let (placement, load) = (cx.placement(shard), *self.loads.get(&shard)?);
            let index = placement
                .migration_target
                .map_or(layout.owner(shard).index, |migration_target| migration_target.index);
            let burden = burdens.get_mut(usize::from(index))?;
            burden.add(load);
            if let (Some(state), None) =
                (&cx.heard[shard.index()].state, placement.migration_target)
            {
                burden.turns = burden.turns.max(state.worker_turns);
            }
            if placement.phase == Phase::Serving
                && placement.migration_target.is_none()
                && moves.target_of(shard).is_none()
            {
                burden.shards.push((shard, load));
            }
        }
        Some(burdens)
    }
}

/// A worker's shards and their loads, counting migrations under way as done.
#[derive(Clone, Default)]
struct Burden {
    load: Load,
    turns: Turns,
    /// The shards that are free to go.
    shards: Vec<(ShardId, Load)>,
}

impl Burden {
    fn add(&mut self, load: Load) {
        self.load.units_per_s += load.units_per_s;
        self.load.us_per_s += load.us_per_s;
    }

    fn remove(&mut self, shard: ShardId, load: Load) {
        self.shards.retain(|(id, _)| *id != shard);
        self.load.units_per_s -= load.units_per_s;
        self.load.us_per_s -= load.us_per_s;
    }

    fn is_slowed(&self) -> bool {
        self.turns >= Turns::Long && self.load.units_per_s >= MIN_QUEUED_UNITS
    }
}

/// The migration that most relieves the busiest worker that can be relieved: the shard and its migration target.
/// A worker keeps its hottest shard, for that is the one whose pause most requests would feel.
fn take_best_migration(burdens: &mut [Burden], threshold: u64) -> Option<(ShardId, u16)> {
    // A worker with time to spare takes longer over each unit, so times mislead unless one has none.
    let knob = std::env::var("TM_BAL").unwrap_or_default();
    let threshold = if knob == "0" { 3_500_000 } else { threshold };
    let is_timed = knob.is_empty() && burdens.iter().any(Burden::is_slowed);
    let size = |load: Load| if is_timed { load.us_per_s } else { load.units_per_s };
    let average = burdens.iter().map(|it| size(it.load)).sum::<u64>() as f64 / burdens.len() as f64;
    let with_room = burdens.iter().enumerate().filter(|(_, it)| it.turns != Turns::Saturated);
    let (to, quietest) =
        with_room.map(|(index, it)| (index, size(it.load))).min_by_key(|it| it.1)?;
    let is_any_saturated = burdens.iter().any(|it| it.turns == Turns::Saturated);
    let best_of = |(from, burden): (usize, &Burden)| {
        let whole = size(burden.load);
        let hottest = burden.shards.iter().max_by_key(|(_, load)| load.units_per_s)?.0;
        let peak_without = |load| (whole - size(load)).max(quietest + size(load));
        let others = burden.shards.iter().filter(|(shard, _)| *shard != hottest);
        let &(shard, load) = others.min_by_key(|(_, load)| peak_without(*load))?;
        let is_too_busy = match is_any_saturated {
            true => burden.turns == Turns::Saturated,
            false => whole as f64 > average * TOLERANCE,
        };
        let is_worthwhile = (knob != "0" && burden.is_slowed() || burden.load.units_per_s > threshold)
            && is_too_busy
            && (peak_without(load) as f64) < whole as f64 * (1.0 - MIN_RELIEF);
        is_worthwhile.then_some((whole, from, shard, load))
    };
    let best = burdens.iter().enumerate().filter_map(best_of);
    let (_, from, shard, load) = best.max_by_key(|it| it.0)?;
    burdens[from].remove(shard, load);
    burdens[to].add(load);
    Some((shard, to as u16))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn burdens(loads: &[&[u64]]) -> Vec<Burden> {
        let mut ids = (0..).map(ShardId);
        let load = |units_per_s| Load { units_per_s, us_per_s: units_per_s / 4 };
        let burden = |loads: &&[u64]| Burden {
            load: load(loads.iter().sum()),
            turns: Turns::Short,
            shards: loads.iter().map(|&units| (ids.next().unwrap(), load(units))).collect(),
        };
        loads.iter().map(burden).collect()
    }

    fn shifts(loads: &[&[u64]], threshold: u64) -> Vec<(u16, u16)> {
        let mut burdens = burdens(loads);
        let shifts = std::iter::from_fn(|| take_best_migration(&mut burdens, threshold));
        shifts.map(|(shard, migration_target)| (shard.0, migration_target)).collect()
    }

    #[test]
    fn a_hot_shard_stays_and_its_neighbours_go_to_the_quietest_workers() {
        assert_eq!(shifts(&[&[10, 60, 11], &[10, 10, 10], &[10, 10, 9]], 0), [(2, 2), (0, 1)]);
    }

    #[test]
    fn a_worker_that_serves_little_because_it_is_saturated_is_given_no_more() {
        let first_shift = |saturated: &[usize]| {
            let mut burdens = burdens(&[&[10, 60, 11], &[10, 10, 10], &[5, 5, 5]]);
            saturated.iter().for_each(|&index| burdens[index].turns = Turns::Saturated);
            take_best_migration(&mut burdens, 0).map(|(_, to)| to)
        };
        assert_eq!(
            [&[][..], &[2], &[0, 2], &[0, 1, 2]].map(first_shift),
            [Some(2), None, Some(1), None]
        );
    }

    #[test]
    fn by_default_only_long_turns_under_many_requests_relieve_a_worker() {
        let first_shift = |unit: u64, turns| {
            let mut burdens = burdens(&[&[unit, 6 * unit, 2 * unit], &[unit, unit]]);
            burdens[0].turns = turns;
            take_best_migration(&mut burdens, u64::MAX)
        };
        assert_eq!(first_shift(1_000_000, Turns::Short), None);
        assert_eq!(first_shift(100_000, Turns::Long), Some((ShardId(2), 1)));
        assert_eq!(first_shift(1_000, Turns::Saturated), None);
    }

    #[test]
    fn a_slow_worker_is_relieved_although_it_serves_no_more_than_the_rest() {
        let mut burdens = burdens(&[&[200_000; 8], &[200_000; 8]]);
        burdens[1].turns = Turns::Long;
        burdens[1].load.us_per_s *= 2;
        burdens[1].shards.iter_mut().for_each(|(_, load)| load.us_per_s *= 2);
        let shifts = std::iter::from_fn(|| take_best_migration(&mut burdens, u64::MAX));
        assert_eq!(shifts.map(|(_, to)| to).collect::<Vec<_>>(), [0, 0]);
    }

    #[test]
    fn nothing_shifts_unless_a_worker_is_busy_and_would_be_relieved() {
        assert_eq!(shifts(&[&[10, 60, 11], &[10, 10, 10]], 81), []);
        assert_eq!(shifts(&[&[11, 11, 11], &[10, 10, 10]], 0), []);
        assert_eq!(shifts(&[&[60], &[1], &[]], 0), []);
        assert_eq!(shifts(&[&[60, 1], &[1]], 0), []);
    }
}
