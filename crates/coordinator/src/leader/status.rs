//! The cluster's state for an operator, with whatever is wrong put into words.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_dpr::{NodeId, Recovery, ShardId, Time, WorldLine};
use tidemark_proto::problems::no_taker;
use tidemark_proto::{
    ArchiveStatus, ClusterStatus, CoordinatorToOperator, CopyState, CopyStatus, Link, Links,
    NodeSet, Phase, Readings, RollbackStatus, ShardState, ShardStatus, Stage, WorkerStatus,
};

use super::census::CensusTaker;
use super::close_calls::CloseCalls;
use super::context::Context;
use super::failures::Gateways;
use super::marks::Marks;
use super::placement::Balance;
use super::placement::problems::{NOTABLE_STALL, Problems};
use super::readiness;
use super::rollback::Rollbacks;
use super::vouching::LATE_NODE_TIMEOUT;
use crate::lost::LostOperations;

/// How many shards an answer to `GetHealth` describes.
const MAX_TROUBLED_SHARDS: usize = 16;
/// How many workers at their memory limits a status names.
const MAX_FULL_WORKERS: usize = 16;
const MAX_LATE_NODES: usize = 8;
const NOTABLE_STANDBY_STALL: Duration = Duration::from_secs(12);
/// How many rollbacks a status describes.
pub(super) const MAX_ROLLBACKS: usize = 16;

/// What the leader keeps only to show it.
#[derive(Default)]
pub(super) struct Notes {
    readings: Readings,
    /// How many sessions each of the latest rollbacks took, by the world-line that it began.
    sessions: BTreeMap<WorldLine, u64>,
    pub gateways: Gateways,
    pub census: CensusTaker,
    pub close_calls: CloseCalls,
    pub archive: Option<ArchiveStatus>,
    /// When a restore last asked for a step, or else when this leadership began.
    pub restore_heard_at: Time,
    /// What is wrong with the store, if it leads without that, and whether commits do without it too.
    pub store_problem: Option<(String, bool)>,
}

impl Notes {
    pub fn new(now: Time) -> Notes {
        Notes { restore_heard_at: now, ..Notes::default() }
    }

    pub fn add_readings(&mut self, readings: &Readings) {
        self.readings.add(readings);
        self.sessions.extend([self.readings.last_rollback]);
        if self.sessions.len() > MAX_ROLLBACKS {
            self.sessions.pop_first();
        }
    }
}

/// All that a status is drawn from.
pub(super) struct Reporter<'a> {
    pub cx: &'a Context,
    pub problems: Problems<'a>,
    pub balance: &'a Balance,
    pub marks: &'a Marks,
    pub lost: &'a LostOperations,
    pub notes: &'a Notes,
    pub rollbacks: &'a Rollbacks,
}

impl Reporter<'_> {
    /// Shards that do not serve come first, so an answer without one says that all do.
    pub fn tell_health(&self, now: Time, askers: BTreeMap<Link, NodeId>, links: &mut Links) {
        if askers.is_empty() {
            return;
        }
        let mut status = self.status(now);
        status.shards.retain(|shard| shard.problem.is_some() || !shard.serves());
        status.shards.sort_by_key(ShardStatus::serves);
        status.shards.truncate(MAX_TROUBLED_SHARDS);
        status.shards.sort_by_key(|shard| shard.shard);
        status.rollbacks.clear();
        status.uninformed.clear();
        let all = std::mem::take(&mut status.workers);
        for (link, node) in askers {
            let workers = all.iter().filter(|it| it.worker.node == node).cloned().collect();
            let answer = ClusterStatus { workers, ..status.clone() };
            links.send(link, &CoordinatorToOperator::Status(Box::new(answer)));
        }
    }

    /// Gives only what has been announced, so nothing in it can later be taken back.
    pub fn status(&self, now: Time) -> ClusterStatus {
        let layout = &self.cx.announced.layout;
        let mut shards: Vec<_> =
            ShardId::all(layout.shards.len()).map(|shard| self.shard_status(now, shard)).collect();
        let successors = self.cx.unadmitted().map(|it| (it.worker, it.member.incarnation));
        let successors = BTreeMap::from_iter(successors);
        if let Some(wait) = self.wait_for_late_nodes() {
            for shard in shards.iter_mut().filter(|it| successors.contains_key(&it.worker)) {
                shard.problem = Some(wait.clone());
            }
        }
        if let Some((problem, is_blocking)) = self.marks.problem(self.cx, now) {
            for shard in shards.iter_mut().filter(|it| is_blocking || it.problem.is_none()) {
                shard.problem = Some(problem.clone());
            }
        }
        // `drain` waits for these words to go, so no other problem may hide them.
        if let Some(needed) = self.marks.needed_witnesses(self.cx) {
            for shard in &mut shards {
                let both = shard.problem.take().map(|own| format!("{own}; {needed}"));
                shard.problem = both.or_else(|| Some(needed.clone()));
            }
        }
        if let Some(why) = self.why_drains_wait() {
            let is_draining = |node| layout.nodes.get(&node).is_some_and(|it| it.is_draining);
            for shard in shards.iter_mut().filter(|it| is_draining(it.placement.owner)) {
                let both = shard.problem.take().map(|own| format!("{own}; {why}"));
                shard.problem = both.or_else(|| Some(why.clone()));
            }
        }
        if let Some((problem, is_waived)) = &self.notes.store_problem {
            let state = if *is_waived {
                "serving with the witnesses alone"
            } else {
                "commits wait for the store"
            };
            for shard in &mut shards {
                let own = shard.problem.as_deref().unwrap_or(state);
                shard.problem = Some(format!("{own}; {problem}"));
            }
        }
        let is_standby = self.cx.announced.closed_by().is_some_and(|it| it.is_of_standby());
        let standby_stall = is_standby.then(|| now - self.notes.restore_heard_at);
        if standby_stall > Some(NOTABLE_STANDBY_STALL) {
            for problem in shards.iter_mut().flat_map(|it| &mut it.problem) {
                *problem = format!(
                    "it gets no cuts, so its follower, archive or source is down; {problem}"
                );
            }
        }
        let workers = layout.members().map(|(worker, member)| WorkerStatus {
            worker,
            member,
            is_up: self.cx.roster.is_up(now, layout, worker),
            successor: successors.get(&worker).copied(),
            out_for: self.cx.verdicts(now).out_for(worker.node),
            zone: self.cx.announced.zones.of(worker.node).cloned(),
            memory: self.cx.memory_of(now, worker),
            close_call: self.notes.close_calls.of(worker.node),
        });
        let workers: Vec<_> = workers.collect();
        let full = workers.iter().filter_map(|it| Some((it.worker, it.memory?)));
        let full = full.filter(|(_, memory)| memory.is_full).take(MAX_FULL_WORKERS);
        let draining = layout.nodes.iter().filter(|(_, node)| node.is_draining);
        let up = readiness::nodes_up(&workers);
        let mut ready = up.clone();
        ready.retain(|&node| !self.marks.lacks_vote(self.cx, now, node));
        readiness::keep_current(&mut ready, &shards, self.cx.verdicts(now));
        ClusterStatus {
            healthy: !self.rollbacks.is_under_way()
                && shards.iter().all(|shard| shard.problem.is_none()),
            gateway_problems: self.notes.gateways.problems(self.cx, now),
            full_workers: full.collect(),
            worldline: self.cx.announced.frontier.worldline,
            settings: self.cx.announced.settings.clone(),
            leader: self.cx.config.node,
            draining: draining.map(|(&id, _)| id).collect(),
            last_witnesses: self.marks.last_witnesses(self.cx),
            uninformed: self.marks.uninformed(self.cx),
            workers,
            shards,
            readings: self.notes.readings.clone(),
            lost_operations: self.lost.total(),
            rollbacks: self.rollbacks(),
            nodes_up: NodeSet::new(&up),
            nodes_ready: NodeSet::new(&ready),
            keys: self.notes.census.total_keys(self.cx),
            archive: self.notes.archive.clone(),
            standby_stall,
            is_closed: self.cx.announced.restore.is_some(),
        }
    }

    fn rollbacks(&self) -> Vec<RollbackStatus> {
        let recoveries = &self.cx.announced.frontier.recoveries;
        let latest = recoveries.iter().skip(recoveries.len().saturating_sub(MAX_ROLLBACKS));
        let describe = |(ended, recovery): (&WorldLine, &Arc<Recovery>)| RollbackStatus {
            worldline: ended.next(),
            at: recovery.at,
            cause: self.cx.rollback_causes.get(ended).cloned(),
            lost_operations: self.lost.of(*ended, self.cx.announced.frontier.worldline),
            sessions: (self.cx.rollback_causes.contains_key(ended))
                .then(|| self.notes.sessions.get(&ended.next()).copied().unwrap_or(0)),
            failed_shards: ShardId::all(recovery.cut.shards())
                .filter(|&it| recovery.has_failed(it))
                .count(),
        };
        latest.map(describe).collect()
    }

    fn wait_for_late_nodes(&self) -> Option<String> {
        let nodes = &self.rollbacks.late_nodes;
        let named = nodes.iter().take(MAX_LATE_NODES).map(|it| format!("node {it}"));
        let mut named = named.reduce(|all, it| format!("{all}, {it}"))?;
        if nodes.len() > MAX_LATE_NODES {
            named += &format!(" and {} more", nodes.len() - MAX_LATE_NODES);
        }
        Some(format!(
            "waiting up to {} s for {named}, which may have saved what it answered before the stop",
            LATE_NODE_TIMEOUT.as_secs()
        ))
    }

    /// Says so if, with one copy, every node that is not draining has a shard that does not load.
    fn why_drains_wait(&self) -> Option<String> {
        let layout = &self.cx.view.layout;
        if self.cx.view.settings.copies > 1 {
            return None;
        }
        let is_unloadable = |shard: &ShardId| {
            let state = self.cx.heard[shard.index()].state.as_ref();
            state.is_some_and(|it| matches!(it.stage, Stage::Unloadable(_)))
        };
        let unloadable = ShardId::all(layout.shards.len()).filter(is_unloadable);
        let by_owner: BTreeMap<_, _> =
            unloadable.map(|shard| (self.cx.placement(shard).owner, shard)).collect();
        let staying = layout.nodes.iter().filter(|(_, it)| !it.is_draining);
        let barred: Option<Vec<_>> =
            staying.map(|(node, _)| by_owner.get_key_value(node)).collect();
        barred?.first().map(|&(&node, &shard)| no_taker(node, shard))
    }

    fn shard_status(&self, now: Time, shard: ShardId) -> ShardStatus {
        let (problem, placement) =
            (self.problems.of(now, shard), &self.cx.announced.layout.shards[shard.index()]);
        let is_settled = problem.is_none() && placement.phase == Phase::Serving;
        let before_migration = self.state_before_migration(now, shard).filter(|_| !is_settled);
        let is_migrating = before_migration.is_some();
        let state = before_migration.or(self.cx.heard[shard.index()].state.as_ref()).cloned();
        let committed = self.cx.announced.frontier.cut[shard];
        let persisted = self.cx.finder.persisted(shard);
        ShardStatus {
            shard,
            worker: self.cx.announced.layout.owner(shard),
            placement: placement.clone(),
            version: state.as_ref().map_or(persisted, |state| state.version).max(persisted.next()),
            persisted,
            committed,
            state,
            problem: problem.filter(|_| !is_migrating),
            is_migrating,
        }
    }

    /// A local migration takes a shard out of service for some milliseconds, and its new owner then
    /// opens the copies again. That is no problem if the shard had none before, unless it drags on
    /// or something else happens to one of its copies.
    fn state_before_migration(&self, now: Time, shard: ShardId) -> Option<&ShardState> {
        let start = self.balance.routine_migration(now, shard)?;
        let layout = &self.cx.view.layout;
        let is_undisturbed = |&node: &NodeId| {
            let worker = layout.worker_on(node, shard);
            self.cx.roster.is_up(now, layout, worker)
                && self
                    .cx
                    .roster
                    .admitted(layout, worker)
                    .is_some_and(|it| it.admitted < start.revision)
        };
        let is_bad =
            |copy: &CopyStatus| matches!(copy.state, CopyState::Failed(_) | CopyState::Refilling);
        let has_failed = |state: &ShardState| {
            matches!(state.stage, Stage::Unloadable(_))
                || state.stalled_for > NOTABLE_STALL
                || state.copies.iter().any(is_bad)
        };
        let is_routine = self.cx.announced.restore.is_none()
            && self.cx.placement(shard).copies.iter().all(is_undisturbed)
            && !self.cx.heard[shard.index()].state.as_ref().is_some_and(has_failed);
        is_routine.then_some(&start.state)
    }
}
