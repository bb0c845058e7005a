//! The cluster's state for an operator, and a node's health for its supervisor.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{
    ClusterStatus, CoordinatorToOperator, Link, Links, NodeStatus, Phase, Readings, RollbackStatus,
    ShardStatus, Usage, WorkerStatus,
};

use super::context::{Context, Timer};
use super::marks::Marks;
use super::placement::Placer;
use super::publisher::WRITE_DELAY;
use super::recovery::{MAX_HISTORY, Recovery};

/// How many shards an answer to `GetHealth` describes.
const MAX_TROUBLED_SHARDS: usize = 16;
/// Judging health takes a look at every shard, so it is done once in this many gathering times.
const GATHERINGS_PER_TURN: u32 = 10;

#[derive(Default)]
pub(super) struct Askers {
    of_status: BTreeSet<Link>,
    of_health: BTreeMap<Link, NodeId>,
}

/// Questions are answered after a swap, which shows that this coordinator still leads.
#[derive(Default)]
pub(super) struct Inquiries {
    pub readings: Readings,
    /// Only its slow commands are kept. The rest is added up from the shards when someone asks.
    pub usage: Usage,
    waiting: Askers,
    /// Those who will be answered when the swap in flight succeeds.
    writing: Askers,
    next_health_turn: Time,
}

impl Inquiries {
    pub fn ask_for_status(&mut self, cx: &mut Context, link: Link) {
        self.waiting.of_status.insert(link);
        cx.write_within(WRITE_DELAY);
    }

    pub fn ask_for_health(&mut self, cx: &mut Context, link: Link, node: NodeId) {
        self.waiting.of_health.insert(link, node);
        cx.timers.set_by(Timer::Write, self.next_health_turn.max(cx.now));
    }

    pub fn begin_swap(&mut self, cx: &mut Context) {
        self.writing.of_status = take(&mut self.waiting.of_status);
        if self.waiting.of_health.is_empty() {
            return;
        }
        if cx.now < self.next_health_turn {
            return cx.timers.set_by(Timer::Write, self.next_health_turn);
        }
        self.writing.of_health = take(&mut self.waiting.of_health);
        self.next_health_turn = cx.now + cx.gathering_time() * GATHERINGS_PER_TURN;
    }

    pub fn end_swap(&mut self) -> Askers {
        take(&mut self.writing)
    }
}

/// All that a status is made from.
pub(super) struct Reporter<'a> {
    pub cx: &'a Context,
    pub placer: &'a Placer,
    pub marks: &'a Marks,
    pub readings: &'a Readings,
    pub usage: &'a Usage,
    pub recovery: &'a Recovery,
}

impl Reporter<'_> {
    pub fn answer(&self, Askers { of_status, of_health }: Askers, links: &mut Links) {
        if !of_status.is_empty() {
            self.tell_status(of_status, links);
        }
        if !of_health.is_empty() {
            self.tell_health(of_health, links);
        }
    }

    pub fn tell_status(&self, askers: impl IntoIterator<Item = Link>, links: &mut Links) {
        links.broadcast(askers, &CoordinatorToOperator::Status(Box::new(self.status())));
    }

    /// Answers supervisors. Shards that do not serve are listed first, so an answer that lists none
    /// means that every shard serves.
    fn tell_health(&self, askers: BTreeMap<Link, NodeId>, links: &mut Links) {
        let mut status = self.status();
        status.shards.retain(|shard| shard.problem.is_some() || !shard.serves());
        status.shards.sort_by_key(ShardStatus::serves);
        status.shards.truncate(MAX_TROUBLED_SHARDS);
        status.shards.sort_by_key(|shard| shard.shard);
        status.rollbacks.clear();
        status.nodes.retain(|node| node.is_slow);
        status.nodes.truncate(MAX_TROUBLED_SHARDS);
        let all = take(&mut status.workers);
        for (link, node) in askers {
            let workers = all.iter().filter(|it| it.worker.node == node).cloned().collect();
            let answer = ClusterStatus { workers, ..status.clone() };
            links.send(link, &CoordinatorToOperator::Status(Box::new(answer)));
        }
    }

    /// Gives only what has been announced, so nothing in it can later be taken back.
    fn status(&self) -> ClusterStatus {
        let (cx, layout) = (self.cx, &self.cx.announced.layout);
        let mut shards: Vec<_> =
            ShardId::all(layout.shards.len()).map(|shard| self.shard_status(shard)).collect();
        if let Some((problem, is_blocking)) = self.marks.problem(cx) {
            for shard in shards.iter_mut().filter(|it| is_blocking || it.problem.is_none()) {
                shard.problem = Some(problem.clone());
            }
        }
        if let Some((heard, nodes)) = cx.roster.detector.isolation() {
            let cause = format!(
                "the coordinator on node {} hears from only {heard} of {nodes} nodes, so the others are down or the network is split",
                cx.config.node
            );
            for problem in shards.iter_mut().filter_map(|it| it.problem.as_mut()) {
                *problem = format!("{cause}: {problem}");
            }
        }
        let workers = layout.members().map(|(worker, member)| WorkerStatus {
            worker,
            member,
            is_up: cx.roster.is_up(cx.now, layout, worker),
        });
        let draining = cx.view.layout.nodes.iter().filter(|(_, node)| node.is_draining);
        let nodes = layout.nodes.iter().map(|(&node, record)| NodeStatus {
            node,
            zone: record.zone.clone(),
            is_slow: record.is_slow,
            round_trips: self.placer.faults.round_trips(node),
            format: record.format,
        });
        ClusterStatus {
            usage: self.usage.clone().with_shards(shards.iter().filter_map(|it| it.state.as_ref())),
            nodes: nodes.collect(),
            rollbacks: self.rollbacks(),
            usual_round_trips: self.placer.faults.usual_round_trips(),
            healthy: !self.recovery.is_rolling_back()
                && shards.iter().all(|shard| shard.problem.is_none()),
            worldline: cx.announced.frontier.worldline,
            settings: cx.announced.settings.clone(),
            leader: cx.config.node,
            draining: draining.map(|(&id, _)| id).collect(),
            workers: workers.collect(),
            shards,
            format: cx.announced.format,
            readings: self.readings.clone(),
        }
    }

    fn rollbacks(&self) -> Vec<RollbackStatus> {
        let recoveries = &self.cx.announced.frontier.recoveries;
        let latest = recoveries.iter().skip(recoveries.len().saturating_sub(MAX_HISTORY));
        latest
            .map(|(ended, recovery)| {
                let (worldline, at) = (ended.next(), recovery.at);
                let own = self.recovery.history.iter().find(|it| it.worldline == worldline);
                own.cloned().unwrap_or(RollbackStatus { worldline, at, ..Default::default() })
            })
            .collect()
    }

    fn shard_status(&self, shard: ShardId) -> ShardStatus {
        let cx = self.cx;
        let (problem, placement) =
            (self.placer.problem(cx, shard), &cx.announced.layout.shards[shard.index()]);
        let is_settled = problem.is_none() && placement.phase == Phase::Serving;
        let before_migration =
            self.placer.balance.state_before_migration(cx, shard).filter(|_| !is_settled);
        let is_migrating = before_migration.is_some();
        let state = before_migration.or(cx.state(shard)).cloned();
        let committed = cx.announced.frontier.cut[shard];
        let persisted = cx.finder.persisted(shard);
        ShardStatus {
            shard,
            worker: cx.announced.layout.owner(shard),
            placement: placement.clone(),
            version: state.as_ref().map_or(persisted, |state| state.version).max(persisted.next()),
            persisted,
            committed,
            state,
            problem: problem.filter(|_| !is_migrating),
            is_migrating,
        }
    }
}
