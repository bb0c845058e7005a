//! Rollback: from a failure to a new world-line.
//!
//! Any consistent cut is a safe place to return to, so the only question is how much work can be
//! kept. Workers are asked to flush: to stop, and persist what they have. Every version that does
//! not depend on a lost one then falls inside the greatest cut, and its sessions notice nothing.
//! Under dense traffic everything depends on the failed shards, so the leader skips the flush.

mod causes;
mod resignation;
mod retention;
mod suspicion;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Now, ShardId, Time, WallTime};
use tidemark_proto::{Change, CoordinatorToNode, Links, RollbackStatus, Timing, WorkerId};

use self::resignation::Resignation;
use self::retention::Retention;
pub(super) use self::suspicion::Suspicion;
use super::context::Context;

pub(super) const MAX_HISTORY: usize = 32;
const MAX_LOGGED_CAUSES: usize = 8;

/// A rollback that has been decided on, and waits for a flush.
struct Failure {
    shards: BTreeSet<ShardId>,
    /// What went wrong with each failed worker.
    causes: BTreeMap<WorkerId, &'static str>,
    awaited: BTreeSet<WorkerId>,
    flushed: BTreeSet<WorkerId>,
    deadline: Time,
}

pub(super) struct Recovery {
    pub suspicion: Suspicion,
    leading_since: Time,
    failure: Option<Failure>,
    resignation: Option<Resignation>,
    retention: Retention,
    /// Its latest rollbacks, for operators.
    pub history: VecDeque<RollbackStatus>,
}

impl Recovery {
    pub fn new(now: Time) -> Recovery {
        let (suspicion, failure, resignation, retention, history) = Default::default();
        Recovery { suspicion, leading_since: now, failure, resignation, retention, history }
    }

    pub fn is_rolling_back(&self) -> bool {
        self.failure.is_some()
    }

    pub fn is_steady(&self) -> bool {
        self.failure.is_none() && self.resignation.is_none()
    }

    /// Whether the workers have been asked to flush.
    pub fn is_flushing(&self) -> bool {
        self.failure.as_ref().is_some_and(|it| !it.awaited.is_empty()) || self.resignation.is_some()
    }

    pub fn note_flushed(&mut self, cx: &mut Context, worker: WorkerId) {
        self.resignation.iter_mut().for_each(|it| it.note_flushed(worker));
        if let Some(failure) = &mut self.failure {
            failure.flushed.insert(worker);
            cx.review_soon();
        }
    }

    pub fn note_lost(&mut self, operations: u64) {
        if let Some(latest) = self.history.back_mut() {
            latest.lost_operations = latest.lost_operations.saturating_add(operations);
        }
    }

    pub fn resign(&mut self, cx: &mut Context) {
        self.resignation.get_or_insert_with(|| Resignation::new(cx.now));
        cx.review_soon();
    }

    /// `is_idle` says that the store has every decision.
    pub fn has_resigned(&self, cx: &Context, is_idle: bool) -> bool {
        self.resignation.as_ref().is_some_and(|it| it.is_over(cx, is_idle))
    }

    /// Returns the failed shards, if it has rolled back. The caller must take them out of service at
    /// once, so that this goes in the same swap as the recovery cut and the new world-line.
    pub fn review(
        &mut self,
        cx: &mut Context,
        wall: WallTime,
        links: &mut Links,
    ) -> Option<BTreeSet<ShardId>> {
        let failed = causes::failed_shards(cx);
        if self.failure.is_none() && !failed.is_empty() && !self.is_gathering(cx) {
            self.failure = Some(Failure::begin(cx, &failed, links));
        }
        if let Some(failure) = &mut self.failure {
            for (shard, cause) in failed {
                failure.shards.insert(shard);
                failure.causes.insert(cx.owner(shard), cause);
            }
        }
        self.resignation.iter_mut().for_each(|it| it.ask_for_flush(cx, links));
        let failure = self.failure.take_if(|it| it.has_waited(cx.now))?;
        self.suspicion.handle_rollback();
        let (shards, cause) = failure.roll_back(cx, wall);
        let (worldline, failed_shards) = (cx.view.frontier.worldline, shards.len());
        self.history.drain(..(self.history.len() + 1).saturating_sub(MAX_HISTORY));
        self.history.push_back(RollbackStatus {
            worldline,
            at: wall,
            cause,
            failed_shards,
            lost_operations: 0,
        });
        Some(shards)
    }

    /// A new leader waits a moment for everyone, so that a restart of the whole cluster is one
    /// rollback and not one for each worker.
    fn is_gathering(&self, cx: &Context) -> bool {
        let has_joined = |worker| cx.roster.workers.get(&worker).is_some_and(|it| it.has_answered);
        let is_known = |worker| has_joined(worker) || cx.roster.detector.is_lost(cx.now, worker);
        cx.now - self.leading_since < cx.view.settings.lease
            && !cx.view.layout.members().all(|(worker, _)| is_known(worker))
    }

    pub fn forget_old_cuts(&mut self, cx: &mut Context, now: Now) {
        let (frontier, keep) = (&cx.view.frontier, cx.view.settings.retention());
        if let Some(ended) = self.retention.next_to_forget(frontier, keep, now) {
            reached("coordinator: forgets a recovery cut");
            cx.decide(Change::Forget(ended));
        }
    }
}

impl Failure {
    fn begin(cx: &Context, failed: &[(ShardId, &str)], links: &mut Links) -> Failure {
        let shards: BTreeSet<ShardId> = failed.iter().map(|&(shard, _)| shard).collect();
        let has_failed = |run: Range<usize>| {
            shards.range(ShardId(run.start as u16)..).next().is_some_and(|it| it.index() < run.end)
        };
        let may_be_spared = |it: &ShardId| {
            !shards.contains(it) && !cx.heard[it.index()].deps.runs().any(has_failed)
        };
        // A worker that has not yet heard of this world-line would ignore the request.
        let worldline = cx.view.frontier.worldline;
        let will_flush = |&worker: &WorkerId| {
            cx.announced.frontier.worldline == worldline
                && cx.admitted(worker).is_some_and(|presence| !presence.links.is_empty())
        };
        let owners = cx.in_service().filter(may_be_spared).map(|shard| cx.owner(shard));
        let awaited: BTreeSet<WorkerId> = owners.filter(will_flush).collect();
        if !awaited.is_empty() {
            reached("coordinator: asks for a flush");
            cx.broadcast(&CoordinatorToNode::Flush(worldline), links);
        }
        let (causes, flushed) = (BTreeMap::new(), BTreeSet::new());
        Failure { shards, causes, awaited, flushed, deadline: cx.now + Timing::FLUSH_TIMEOUT }
    }

    fn has_waited(&self, now: Time) -> bool {
        let is_done = |worker| self.flushed.contains(worker) || self.causes.contains_key(worker);
        now >= self.deadline || self.awaited.iter().all(is_done)
    }

    fn roll_back(self, cx: &mut Context, at: WallTime) -> (BTreeSet<ShardId>, String) {
        let Failure { shards, causes, flushed, .. } = self;
        // A flushed shard runs nothing more, so it holds back nobody who rounded up to it.
        let is_flushed = |it: &ShardId| !shards.contains(it) && flushed.contains(&cx.owner(*it));
        for shard in cx.in_service().filter(is_flushed).collect::<Vec<_>>() {
            reached("coordinator: a flush closes a shard");
            cx.finder.close(shard, cx.highest);
        }
        cx.advance_cut();
        cx.finder.roll_back();
        let (ended, cut) = (cx.view.frontier.worldline, cx.finder.cut().clone());
        cx.highest = cut.highest().next();
        cx.decide(Change::RolledBack(ended, Arc::new(tidemark_dpr::Recovery { cut, at })));
        for (&worker, &cause) in &causes {
            cx.roster.strike(cx.now, worker);
            if cause == causes::IN_A_FAILING_ZONE {
                cx.roster.bar(worker, cx.now + Timing::REBUILD_AFTER);
            }
        }
        let logged = causes.iter().take(MAX_LOGGED_CAUSES).map(|(who, why)| format!("{who} {why}"));
        let cause = logged.collect::<Vec<_>>().join(", ");
        tracing::warn!(
            worldline = ended.next().0,
            failed_workers = causes.len(),
            failed_shards = shards.len(),
            flushed_workers = flushed.len(),
            "rolling back, because {cause}"
        );
        (shards, cause)
    }
}
