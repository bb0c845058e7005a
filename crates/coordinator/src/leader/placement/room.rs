//! Moving whole shards from workers that are nearly full to workers that have room.
//!
//! A worker's *level* is its shards' memory as a share of its limit, with the moves under way counted as
//! done. A move that is a matter of choice must leave its target *roomy*, or else clearly lower than the
//! source was. One of the first kind makes no worker need relief, and one of the second lowers the higher
//! of two levels. So while sizes stay the same, shards come to rest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{MigrationTarget, Phase, Stage, WorkerId, WorkerMemory};

use super::census::Census;
use super::moves::{Moves, may_move};
use crate::leader::context::Context;

const PLAN_EVERY: Duration = Duration::from_secs(1);
const ROOMY_LEVEL: f64 = 3.0 / 4.0;
/// A worker is relieved above this, which is before it refuses writes.
const HIGH_LEVEL: f64 = 7.0 / 8.0;
/// Relief leaves its target this much free, and this much lower than its source was.
const MARGIN: f64 = 1.0 / 16.0;
/// A worker is left alone if all the shards that could go are less than this of its limit.
const MIN_RELIEF: f64 = 1.0 / 64.0;

#[derive(Default)]
pub(super) struct Room {
    plan_at: Time,
    /// The last size heard of, which outlasts a change of owner.
    sizes: BTreeMap<ShardId, u64>,
    /// The nodes that have lately had no room for any shard that would even out the counts.
    pub crowded: BTreeSet<NodeId>,
    /// The copies to which shards have lately had no room to escape.
    pub full: BTreeSet<(ShardId, NodeId)>,
}

/// Of the workers that are up and have a limit.
pub(super) struct Levels<'a> {
    sizes: &'a BTreeMap<ShardId, u64>,
    /// Each with what its shards will take.
    workers: BTreeMap<WorkerId, (WorkerMemory, u64)>,
}

impl Room {
    pub fn levels(&mut self, cx: &Context, moves: &Moves, now: Time) -> Levels<'_> {
        let layout = &cx.view.layout;
        let reported = layout.members().filter_map(|(it, _)| Some((it, cx.memory_of(now, it)?)));
        let limited = reported.filter(|(_, memory)| memory.limit_bytes.is_some());
        let mut workers: BTreeMap<_, _> = limited.map(|(it, memory)| (it, (memory, 0))).collect();
        for shard in ShardId::all(if workers.is_empty() { 0 } else { layout.shards.len() }) {
            let state = cx.heard[shard.index()].state.as_ref();
            let size = self.sizes.entry(shard).or_default();
            *size =
                state.filter(|it| it.stage == Stage::Serving).map_or(*size, |it| it.memory_bytes);
            let placement = cx.placement(shard);
            let node = moves.target_of(shard).unwrap_or(placement.owner);
            let local = placement.migration_target.map(|it| WorkerId { node, index: it.index });
            let worker = local.unwrap_or_else(|| layout.worker_on(node, shard));
            workers.entry(worker).and_modify(|(_, bytes)| *bytes += *size);
        }
        Levels { sizes: &self.sizes, workers }
    }

    /// Begins to move one shard from the highest worker that can be relieved. It waits while any other
    /// is on its way, and for a backup or a restore, which a move would interrupt.
    pub fn relieve(&mut self, cx: &mut Context, moves: &mut Moves, now: Time, census: &mut Census) {
        if now < self.plan_at {
            return;
        }
        self.plan_at = now + PLAN_EVERY;
        self.crowded.clear();
        self.full.clear();
        let levels = self.levels(cx, moves, now);
        let is_at_rest = |shard: ShardId| {
            let (placement, state) = (cx.placement(shard), cx.heard[shard.index()].state.as_ref());
            placement.migration_target.is_none()
                && moves.target_of(shard).is_none()
                && !matches!(placement.phase, Phase::Leaving { .. })
                && !state.is_some_and(|it| it.is_tapped)
        };
        let mut high: Vec<_> = levels.workers.keys().map(|&it| (it, levels.of(it, 0))).collect();
        high.retain(|&(_, level)| level > HIGH_LEVEL);
        if high.is_empty()
            || cx.view.restore.is_some()
            || !ShardId::all(cx.view.settings.shards).all(is_at_rest)
        {
            return;
        }
        high.sort_by(|a, b| b.1.total_cmp(&a.1));
        let relief =
            |&(from, _): &(WorkerId, _)| Some((from, levels.relief(cx, census, now, from)?));
        let Some((from, (shard, to))) = high.iter().find_map(relief) else { return };
        reached("coordinator: moves a shard to a worker with more memory");
        tracing::info!(%shard, "{from} is nearly full; moving a shard to {to}");
        if to.node == from.node {
            let Some(position) = cx.whole_position(shard) else { return };
            let target = MigrationTarget { index: to.index, position };
            cx.update(shard, |placement| placement.migration_target = Some(target));
        } else {
            moves.begin(shard, from.node, to.node, census);
        }
    }
}

impl Levels<'_> {
    /// With `more_bytes` added. It is 0 for a worker with no limit.
    fn of(&self, worker: WorkerId, more_bytes: u64) -> f64 {
        let held = self.workers.get(&worker);
        held.map_or(0.0, |&(memory, bytes)| share(bytes + more_bytes, memory))
    }

    fn size(&self, shard: ShardId) -> u64 {
        self.sizes.get(&shard).copied().unwrap_or_default()
    }

    /// Whether a move that is a matter of choice may be made.
    pub fn allow(&self, shard: ShardId, from: WorkerId, to: WorkerId) -> bool {
        self.of(to, self.size(shard)) <= ROOMY_LEVEL.max(self.of(from, 0) - MARGIN)
    }

    /// Whether a move that a fault calls for may be made.
    pub fn fit(&self, shard: ShardId, to: WorkerId) -> bool {
        self.of(to, self.size(shard)) <= 1.0 - MARGIN
    }

    /// The same with no margin, for a shard that is of no use where it is.
    pub fn fit_barely(&self, shard: ShardId, to: WorkerId) -> bool {
        self.of(to, self.size(shard)) <= 1.0
    }

    /// The largest shard that can leave `from`, and where to: a worker of the same node if one would stay
    /// roomy, since nothing is then copied, and otherwise the lowest.
    fn relief(
        &self,
        cx: &Context,
        census: &Census,
        now: Time,
        from: WorkerId,
    ) -> Option<(ShardId, WorkerId)> {
        let layout = &cx.view.layout;
        let is_taker = |worker: WorkerId| {
            let tally = census.get(worker.node);
            tally.is_taker() && !tally.is_sick && cx.is_fit(now, worker)
        };
        let target_of = |shard: ShardId| {
            let size = self.size(shard);
            let fits = |&(&to, &(memory, _)): &(&WorkerId, &(WorkerMemory, u64))| {
                // What it reports has its subscriptions too.
                share(memory.used_bytes + size, memory).max(self.of(to, size)) <= 1.0 - MARGIN
                    && self.allow(shard, from, to)
                    && (to.node == from.node || layout.worker_on(to.node, shard) == to)
                    && is_taker(to)
                    && (to.node == from.node || may_move(cx, now, shard, to.node))
            };
            let cost = |to: WorkerId| {
                let level = self.of(to, size);
                if to.node == from.node && level <= ROOMY_LEVEL { level - 1.0 } else { level }
            };
            let targets = self.workers.iter().filter(fits).map(|(&to, _)| to);
            Some((shard, targets.min_by(|&a, &b| cost(a).total_cmp(&cost(b)))?))
        };
        let is_movable = |shard: &ShardId| {
            let placement = cx.placement(*shard);
            placement.owner == from.node
                && placement.phase == Phase::Serving
                && placement.retiring.is_none()
                && layout.owner(*shard) == from
        };
        let shards = ShardId::all(layout.shards.len()).filter(is_movable);
        let choices: Vec<_> = shards.filter_map(target_of).collect();
        let bytes = choices.iter().map(|&(shard, _)| self.size(shard)).sum();
        let best = choices.into_iter().min_by_key(|&(shard, _)| Reverse(self.size(shard)));
        best.filter(|_| share(bytes, self.workers[&from].0) >= MIN_RELIEF)
    }
}

fn share(bytes: u64, of: WorkerMemory) -> f64 {
    bytes as f64 / of.limit_bytes.unwrap_or(u64::MAX).max(1) as f64
}
