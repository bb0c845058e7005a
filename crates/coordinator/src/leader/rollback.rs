//! From a failure to a new world-line.
//!
//! Any consistent cut is a safe place to return to, so the only question is how much to spare.
//! Workers are asked to flush: to stop, and persist what they have. Every version that does not
//! depend on a lost one then falls inside the greatest cut, and its sessions notice nothing. Under
//! dense traffic everything depends on the failed shards, so nobody is waited for. That is unless
//! their mirrors make offers, which meet every dependency on them, as do the
//! [reports that a stopped worker has saved](super::saved_reports).
//!
//! 1. A shard *fails* when its worker is given up on, or comes back without its tail, or reports
//!    that its disks have stalled for too long.
//! 2. The workers that do not depend on it are asked to flush, for a bounded time.
//! 3. The cut, the next world-line and the failed shards' absence are made durable, and announced.
//! 4. Each worker undoes its versions above the cut, and serves again without waiting for the
//!    others.
//! 5. Once every worker has rolled back, lost its lease or been seen dead by its supervisor, the
//!    old world-line is *fenced*. Only then is a session told of a loss.
//! 6. A failed shard is loaded under a new epoch, by a node that has its log. It enters service
//!    only after the fence, since until then its old owner may still answer reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Deps, NodeId, Now, Recovery, ShardId, Time};
use tidemark_proto::{Change, CoordinatorToNode, CopyState, Links, WorkerId};

use super::context::Context;
use super::failures::{LOST_ITS_COPIES, blame, failed_shards, is_loss, may_more_have_failed};
use super::mirrors::expects_offer;
use super::placement::{Placer, warm_node};
use super::saved_reports;
use super::status::MAX_ROLLBACKS;

/// How long a rollback waits for disks, to spare more.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);
/// The same, while it can spare every other machine. That takes the longest request, and then its block.
const FULL_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LOGGED_CAUSES: usize = 8;

/// A rollback that has been decided on, and waits for a flush.
struct Failure {
    shards: BTreeSet<ShardId>,
    /// What went wrong with each failed worker.
    causes: BTreeMap<WorkerId, &'static str>,
    awaited: BTreeSet<WorkerId>,
    has_asked: bool,
    flushed: BTreeSet<WorkerId>,
    began: Time,
}

impl Failure {
    fn ask_for_flush(&mut self, cx: &Context, links: &mut Links) {
        // A worker that has not yet heard of this world-line would ignore the request.
        let worldline = cx.view.frontier.worldline;
        if !self.has_asked
            && !self.awaited.is_empty()
            && cx.announced.frontier.worldline == worldline
        {
            reached("coordinator: asks for a flush");
            links.broadcast(cx.roster.links(), &CoordinatorToNode::Flush(worldline));
            self.has_asked = true;
        }
    }

    fn is_overdue(&self, cx: &Context, now: Time) -> bool {
        let waited = now - self.began;
        waited >= FULL_FLUSH_TIMEOUT
            || (waited >= FLUSH_TIMEOUT && !self.can_spare_the_rest(cx, now))
    }

    /// Whether the flush lacks only time: the failed shards have mirrors, the others' workers are
    /// connected, and every shard has enough copies on such workers.
    fn can_spare_the_rest(&self, cx: &Context, now: Time) -> bool {
        let layout = &cx.view.layout;
        let survives = |worker| !self.causes.contains_key(&worker) && is_connected(cx, worker);
        let can_persist = |shard: ShardId| {
            let is_whole = |node: &NodeId| match &cx.heard[shard.index()].state {
                Some(state) => state.copies.iter().any(|it| {
                    it.node == *node
                        && it.state != CopyState::Refilling
                        && cx.verdicts(now).copy_fault(shard, *node).is_none()
                }),
                // A new leader has heard nothing from the owners that failed with the last one.
                None => !planted("a new leader expects no copy"),
            };
            let whole = cx.placement(shard).copies.iter().copied().filter(is_whole);
            cx.copy_quorum(shard)
                .is_met_by(whole.filter(|&it| survives(layout.worker_on(it, shard))))
        };
        let can_report = |shard: ShardId| match self.shards.contains(&shard) {
            true => may_be_kept(cx, now, shard),
            false => survives(layout.owner(shard)),
        };
        self.has_asked
            && self.causes.values().all(|cause| is_loss(cause))
            && cx.in_service().all(|shard| can_report(shard) && can_persist(shard))
            && !planted("give up on a survivor's flush")
    }
}

#[derive(Default)]
pub(super) struct Rollbacks {
    failure: Option<Failure>,
    /// When shards were first seen to have failed, until their rollback begins.
    noticed_at: Option<Time>,
    /// Those that it is put off for, since they may bring work that they answered before a stop.
    pub late_nodes: BTreeSet<NodeId>,
}

impl Rollbacks {
    pub fn is_under_way(&self) -> bool {
        self.failure.is_some()
    }

    pub fn is_flushing(&self) -> bool {
        self.failure.as_ref().is_some_and(|it| !it.awaited.is_empty())
    }

    /// The shards for which a rollback is under way.
    pub fn failed(&self) -> &BTreeSet<ShardId> {
        self.failure.as_ref().map_or(const { &BTreeSet::new() }, |it| &it.shards)
    }

    pub fn note_flushed(&mut self, cx: &mut Context, worker: WorkerId) {
        if let Some(failure) = &mut self.failure {
            failure.flushed.insert(worker);
            cx.review_soon();
        }
    }

    /// Says whether it has rolled back.
    pub fn review(
        &mut self,
        cx: &mut Context,
        placer: &mut Placer,
        now: Now,
        links: &mut Links,
    ) -> bool {
        let failed = failed_shards(cx, now.time);
        let noticed_at = self.noticed_at.take().unwrap_or(now.time);
        self.late_nodes.clear();
        let mut failure = match self.failure.take() {
            Some(failure) => failure,
            None if failed.is_empty() => return false,
            None if is_gathering(cx, now.time)
                || self.waits_for_late_nodes(cx, now.time, &failed)
                || (now.time - noticed_at < cx.view.settings.lease
                    && may_more_have_failed(cx, now.time, &failed)) =>
            {
                self.noticed_at = Some(noticed_at);
                return false;
            }
            None => begin_failure(cx, now.time, &failed),
        };
        failure.ask_for_flush(cx, links);
        for (shard, cause) in failed {
            failure.shards.insert(shard);
            let known = failure.causes.entry(cx.view.layout.owner(shard)).or_insert(cause);
            if cause != LOST_ITS_COPIES {
                *known = cause;
            }
        }
        let is_done =
            |worker| failure.flushed.contains(worker) || failure.causes.contains_key(worker);
        let awaits_offer =
            |&it: &ShardId| !cx.finder.has_offer(it) && expects_offer(cx, now.time, it);
        if failure.is_overdue(cx, now.time)
            || (failure.awaited.iter().all(is_done) && !failure.shards.iter().any(awaits_offer))
        {
            roll_back(cx, placer, now, failure);
        } else {
            self.failure = Some(failure);
        }
        self.failure.is_none()
    }

    fn waits_for_late_nodes(
        &mut self,
        cx: &Context,
        now: Time,
        failed: &[(ShardId, &str)],
    ) -> bool {
        self.late_nodes = cx.doubts.awaited_nodes();
        if self.late_nodes.is_empty() {
            self.late_nodes = saved_reports::awaited_nodes(cx, now, failed);
        }
        !self.late_nodes.is_empty()
    }
}

/// A new leader waits a moment for everyone, so that a restart of the whole cluster is one
/// rollback and not one for each worker.
fn is_gathering(cx: &Context, now: Time) -> bool {
    let has_joined = |worker| cx.roster.workers.get(&worker).is_some_and(|p| p.has_answered);
    let is_known = |worker| has_joined(worker) || cx.roster.is_lost(now, worker);
    now - cx.since < cx.view.settings.lease
        && !cx.view.layout.members().all(|(worker, _)| is_known(worker))
}

fn begin_failure(cx: &Context, now: Time, failed: &[(ShardId, &str)]) -> Failure {
    let layout = &cx.view.layout;
    let shards: BTreeSet<ShardId> = failed.iter().map(|&(shard, _)| shard).collect();
    let unmirrored: BTreeSet<_> =
        shards.iter().copied().filter(|&shard| !may_be_kept(cx, now, shard)).collect();
    let may_be_spared = |shard: &ShardId| {
        let mut runs = cx.heard[shard.index()].deps.runs();
        let is_failed = |run: std::ops::Range<usize>| {
            unmirrored
                .range(ShardId(run.start as u16)..)
                .next()
                .is_some_and(|s| s.index() < run.end)
        };
        !shards.contains(shard) && !runs.any(is_failed)
    };
    let owners = cx.in_service().filter(may_be_spared).map(|shard| layout.owner(shard));
    let awaited = owners.filter(|&worker| is_connected(cx, worker)).collect();
    let (causes, flushed) = (BTreeMap::new(), BTreeSet::new());
    Failure { shards, causes, awaited, has_asked: false, flushed, began: now }
}

/// Whether all that a failed shard has answered may yet be committed.
fn may_be_kept(cx: &Context, now: Time, shard: ShardId) -> bool {
    expects_offer(cx, now, shard) || saved_reports::end_of(cx, shard).is_some()
}

fn is_connected(cx: &Context, worker: WorkerId) -> bool {
    cx.roster.admitted(&cx.view.layout, worker).is_some_and(|presence| presence.link.is_some())
}

/// Says why a cluster that has mirrors may lose as much as one that has none.
fn log_missing_offers(cx: &Context, failed: &BTreeSet<ShardId>) {
    let mut missing = failed.iter().filter(|&&shard| !cx.finder.has_offer(shard));
    let Some(&first) = missing.next().filter(|_| !cx.view.streams.is_empty()) else { return };
    let why = match cx.view.stream(first) {
        None => "it had no mirror",
        Some(_) => "its mirror is lost too, or could not reach enough of its copies",
    };
    reached("mirrors: a rollback lacks an offer");
    let others = missing.count();
    tracing::warn!(others, "whatever depends on shard {first} is rolled back with it, since {why}");
}

/// The recovery cut, the new world-line and the failed shards' fate all go in one swap.
fn roll_back(cx: &mut Context, placer: &mut Placer, now: Now, mut failure: Failure) {
    let reaches = saved_reports::report(cx, &failure.shards);
    // A flushed shard runs nothing more, so it holds back nobody who rounded up to it.
    let is_flushed = |shard: &ShardId| {
        !failure.shards.contains(shard) && failure.flushed.contains(&cx.view.layout.owner(*shard))
    };
    for shard in cx.in_service().filter(is_flushed).collect::<Vec<_>>() {
        reached("coordinator: a flush closes a shard");
        cx.finder.close(shard, cx.highest);
    }
    // One whose owner has stopped could not follow into the next world-line.
    let ended: Vec<_> = cx.in_service().filter(|&it| cx.last_version(it).is_some()).collect();
    ended.iter().for_each(|&shard| cx.finder.close(shard, cx.highest));
    failure.shards.extend(ended);
    cx.unsearched_since = None;
    if cx.finder.advance() {
        reaches.iter().for_each(|reach| reach.give_back_empty_numbers(cx));
        cx.decide_cut();
    }
    let (ended, cut) = (cx.view.frontier.worldline, cx.finder.cut().clone());
    if now.time - failure.began >= FULL_FLUSH_TIMEOUT {
        tracing::warn!("the flush took too long, so work on other machines may be rolled back too");
    }
    log_missing_offers(cx, &failure.shards);
    // An owner cannot undo a part of a version, so a shard that is still held is loaded again.
    let held: BTreeSet<_> = cut.held().collect();
    failure.shards.extend(cut.held().filter(|_| !planted("a held shard keeps its version")));
    let owners = failure.shards.iter().filter(|&&it| saved_reports::end_of(cx, it).is_some());
    let stopped: BTreeSet<_> = owners.map(|&shard| cx.view.layout.owner(shard)).collect();
    cx.finder.roll_back();
    cx.doubts.handle_rollback();
    cx.heard.iter_mut().for_each(|heard| heard.deps = Deps::default());
    cx.highest = cx.finder.cut().highest().next();
    let cut = if planted("the old cut forgets the part") { cut.rounded_up() } else { cut };
    let recovery = Recovery::new(cut, now.wall).with_failed(&failure.shards);
    cx.decide(Change::RolledBack(ended, Arc::new(recovery)));
    if !held.is_empty() {
        reached("mirrors: a rollback keeps a part of a version");
        cx.decide_cut();
    }
    for &shard in &failure.shards {
        // An owner that lives has any other shard in memory still.
        let warm = warm_node(cx, now.time, shard).filter(|_| held.contains(&shard));
        placer.assign(cx, now.time, shard, warm.unwrap_or(cx.placement(shard).owner));
    }
    failure.causes.iter().for_each(|(&worker, cause)| blame(cx, now.time, worker, cause));
    let causes = failure.causes.iter().take(MAX_LOGGED_CAUSES).map(|(worker, cause)| match stopped
        .contains(worker)
    {
        true => format!("{worker} stopped with no leader, and saved what it had answered"),
        false => format!("{worker} {cause}"),
    });
    let causes = causes.collect::<Vec<_>>().join(", ");
    tracing::warn!(
        worldline = ended.next().0,
        failed_workers = failure.causes.len(),
        failed_shards = failure.shards.len(),
        flushed_workers = failure.flushed.len(),
        "rolling back, because {causes}"
    );
    cx.rollback_causes.insert(ended, causes);
    if cx.rollback_causes.len() > MAX_ROLLBACKS {
        cx.rollback_causes.pop_first();
    }
}
