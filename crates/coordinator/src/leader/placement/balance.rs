//! Which of a node's workers serves each shard.
//!
//! Traffic is uneven, and a cluster is as fast as its busiest thread. So a busy worker's cooler
//! shards *shift* to quieter workers of the same node, and leave the hot one a core to itself.
//! The *heir* first rehearses the load, while the owner serves. Then the owner leaves as it would
//! for another node, and lets go of the files, and the heir has only the last moments to replay.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, Position, ShardId, Time};
use tidemark_proto::{Heir, Phase, Revision, ShardState, WorkerId};

use super::Leader;

const PLAN_EVERY: Duration = Duration::from_millis(200);
/// A worker is relieved if it is this much busier than its node's average,
const TOLERANCE: f64 = 1.12;
/// and if that would take at least this share off it.
const MIN_RELIEF: f64 = 0.05;
/// Each rehearsal takes a core.
const MAX_REHEARSALS: usize = 4;
/// How long a rehearsal may make no progress.
pub(super) const REHEARSAL_PATIENCE: Duration = Duration::from_secs(60);
/// A shift makes one shard wait for a commit or two. So however the traffic drifts, a node makes
/// only one in this long, beyond a burst.
const SHIFT_EVERY: Duration = Duration::from_secs(3);
const SHIFT_BURST: u32 = 48;
/// A local migration that takes longer than this is shown as a problem.
const ROUTINE_MIGRATION: Duration = Duration::from_secs(3);
/// A backup that was interrupted starts again within this long, and no shift may begin meanwhile.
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
    rehearsing_since: BTreeMap<ShardId, Time>,
    /// The last effort heard of, which outlasts a change of owner.
    efforts: BTreeMap<ShardId, u64>,
    /// What each worker last said that it had rehearsed.
    rehearsed: BTreeMap<WorkerId, Vec<(ShardId, Option<Position>)>>,
    /// Each shard's latest local migration, if nothing was wrong with it then.
    sound_migrations: BTreeMap<ShardId, MigrationStart>,
}

impl Balance {
    pub fn routine_migration(&self, now: Time, shard: ShardId) -> Option<&MigrationStart> {
        self.sound_migrations.get(&shard).filter(|start| now - start.at < ROUTINE_MIGRATION)
    }

    pub fn note_rehearsed(&mut self, worker: WorkerId, shards: Vec<(ShardId, Option<Position>)>) {
        self.rehearsed.insert(worker, shards);
    }

    /// Once `worker` has ended a rehearsal of `shard`, the position that it loaded unless it failed.
    pub fn outcome(&self, worker: WorkerId, shard: ShardId) -> Option<Option<Position>> {
        let mut rehearsed = self.rehearsed.get(&worker)?.iter();
        rehearsed.find(|(id, _)| *id == shard).map(|(_, position)| *position)
    }

    /// The workers that last said that they have `shard` in memory at `position`.
    pub fn holding(&self, shard: ShardId, position: Position) -> impl Iterator<Item = WorkerId> {
        let all = self.rehearsed.iter();
        all.filter(move |(_, it)| it.contains(&(shard, Some(position)))).map(|(&worker, _)| worker)
    }
}

/// A worker's shards and their efforts, counting shifts under way as done.
#[derive(Clone, Default)]
struct Burden {
    effort: u64,
    /// The shards that are free to go.
    shards: Vec<(ShardId, u64)>,
}

impl Leader {
    pub fn review_balance(&mut self, now: Time) {
        // Shifts can wait, and a backup that one interrupted might never end.
        if self.heard.iter().flat_map(|it| &it.state).any(|it| it.is_tapped) {
            self.balance.backing_up_until = now + BACKUP_RETRY_WINDOW;
        }
        let is_backing_up = now < self.balance.backing_up_until;
        for shard in ShardId::all(self.view.settings.shards) {
            self.review_shift(now, shard, is_backing_up);
        }
        let Some(threshold) = self.config.balance_above.filter(|_| !is_backing_up) else { return };
        if now >= self.balance.plan_at {
            self.balance.plan_at = now + PLAN_EVERY;
            let mut owned: BTreeMap<NodeId, Vec<ShardId>> = BTreeMap::new();
            for shard in ShardId::all(self.view.settings.shards) {
                let state = self.heard[shard.index()].state.as_ref();
                self.balance.efforts.extend(state.and_then(|it| Some((shard, it.effort_per_s?))));
                owned.entry(self.placement(shard).owner).or_default().push(shard);
            }
            for (node, shards) in owned {
                self.plan_shifts(now, node, &shards, threshold);
            }
        }
    }

    /// Asks the owner to leave once the heir has rehearsed, or gives the shift up.
    fn review_shift(&mut self, now: Time, shard: ShardId, is_backing_up: bool) {
        let placement = self.placement(shard);
        let (Some(heir), Phase::Serving, node) = (placement.heir, placement.phase, placement.owner)
        else {
            self.balance.rehearsing_since.remove(&shard);
            return;
        };
        let worker = WorkerId { node, index: heir.index };
        let since = *self.balance.rehearsing_since.entry(shard).or_insert(now);
        let outcome = self.balance.outcome(worker, shard);
        if outcome == Some(None)
            || is_backing_up
            || now - since.max(self.roster.worked_at(worker)) > REHEARSAL_PATIENCE
            || !self.is_fit(now, worker)
            || self.plans.move_of(shard).is_some()
        {
            reached("coordinator: gives up a shift");
            self.update(shard, |placement| placement.heir = None);
        } else if outcome == Some(Some(heir.position)) {
            self.balance.sound_migrations.remove(&shard);
            if let (Some(state), None) =
                (&self.heard[shard.index()].state, self.problem(now, shard))
            {
                let (revision, state) = (self.next_revision(), state.clone());
                self.balance
                    .sound_migrations
                    .insert(shard, MigrationStart { at: now, revision, state });
            }
            self.update(shard, |placement| placement.phase = Phase::Leaving { to: node });
        }
    }

    fn plan_shifts(&mut self, now: Time, node: NodeId, shards: &[ShardId], threshold: u64) {
        let Some(mut burdens) = self.burdens(now, node, shards) else { return };
        let under_way = shards.iter().filter(|&&shard| self.placement(shard).heir.is_some());
        for _ in under_way.count()..MAX_REHEARSALS {
            let rested_at = self.balance.rested_at.entry(node).or_default();
            if *rested_at - now > SHIFT_EVERY * SHIFT_BURST {
                return;
            }
            let Some((shard, index)) = take_best_shift(&mut burdens, threshold) else { return };
            *rested_at = now.max(*rested_at) + SHIFT_EVERY;
            let position = self.finder.positions()[shard.index()];
            self.update(shard, |placement| placement.heir = Some(Heir { index, position }));
        }
    }

    /// By worker, unless the node has other things to do or its shards' efforts are not yet known.
    fn burdens(&self, now: Time, node: NodeId, shards: &[ShardId]) -> Option<Vec<Burden>> {
        let (layout, record) = (&self.view.layout, &self.view.layout.nodes[&node]);
        let mut workers = (0..record.workers.len() as u16).map(|index| WorkerId { node, index });
        if record.is_draining || !workers.all(|worker| self.is_fit(now, worker)) {
            return None;
        }
        let mut burdens = vec![Burden::default(); record.workers.len()];
        for &shard in shards {
            let (placement, effort) = (self.placement(shard), *self.balance.efforts.get(&shard)?);
            let index = placement.heir.map_or(layout.owner(shard).index, |heir| heir.index);
            let burden = burdens.get_mut(usize::from(index))?;
            burden.effort += effort;
            if placement.phase == Phase::Serving
                && placement.heir.is_none()
                && self.plans.move_of(shard).is_none()
            {
                burden.shards.push((shard, effort));
            }
        }
        Some(burdens)
    }

    fn is_fit(&self, now: Time, worker: WorkerId) -> bool {
        self.roster.is_up(now, &self.view.layout, worker) && self.roster.has_sat_out(now, worker, 1)
    }
}

/// The shift that most relieves the busiest worker that can be relieved: the shard and its heir.
/// A worker keeps its hottest shard, for that is the one whose pause most requests would feel.
fn take_best_shift(burdens: &mut [Burden], threshold: u64) -> Option<(ShardId, u16)> {
    let average = burdens.iter().map(|it| it.effort).sum::<u64>() as f64 / burdens.len() as f64;
    let (to, quietest) = burdens.iter().map(|it| it.effort).enumerate().min_by_key(|it| it.1)?;
    let best_of = |(from, burden): (usize, &Burden)| {
        let hottest = burden.shards.iter().max_by_key(|(_, effort)| effort)?.0;
        let peak_without = |effort: u64| (burden.effort - effort).max(quietest + effort);
        let others = burden.shards.iter().filter(|(shard, _)| *shard != hottest);
        let &(shard, effort) = others.min_by_key(|(_, effort)| peak_without(*effort))?;
        let is_worthwhile = burden.effort > threshold
            && burden.effort as f64 > average * TOLERANCE
            && (peak_without(effort) as f64) < burden.effort as f64 * (1.0 - MIN_RELIEF);
        is_worthwhile.then_some((burden.effort, from, shard, effort))
    };
    let (_, from, shard, effort) = burdens.iter().enumerate().filter_map(best_of).max()?;
    burdens[from].shards.retain(|(id, _)| *id != shard);
    burdens[from].effort -= effort;
    burdens[to].effort += effort;
    Some((shard, to as u16))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn burdens(efforts: &[&[u64]]) -> Vec<Burden> {
        let mut ids = (0..).map(ShardId);
        let burden = |efforts: &&[u64]| Burden {
            effort: efforts.iter().sum(),
            shards: efforts.iter().map(|&effort| (ids.next().unwrap(), effort)).collect(),
        };
        efforts.iter().map(burden).collect()
    }

    fn shifts(efforts: &[&[u64]], threshold: u64) -> Vec<(u16, u16)> {
        let mut burdens = burdens(efforts);
        let shifts = std::iter::from_fn(|| take_best_shift(&mut burdens, threshold));
        shifts.map(|(shard, heir)| (shard.0, heir)).collect()
    }

    #[test]
    fn a_hot_shard_stays_and_its_neighbours_go_to_the_quietest_workers() {
        assert_eq!(shifts(&[&[10, 60, 11], &[10, 10, 10], &[10, 10, 9]], 0), [(2, 2), (0, 1)]);
    }

    #[test]
    fn nothing_shifts_unless_a_worker_is_busy_and_would_be_relieved() {
        assert_eq!(shifts(&[&[10, 60, 11], &[10, 10, 10]], 81), []);
        assert_eq!(shifts(&[&[11, 11, 11], &[10, 10, 10]], 0), []);
        assert_eq!(shifts(&[&[60], &[1], &[]], 0), []);
        assert_eq!(shifts(&[&[60, 1], &[1]], 0), []);
    }
}
