//! From a failure to a new world-line.
//!
//! Any consistent cut is a safe place to return to, so the only question is how much to spare.
//! Workers are asked to flush: to stop, and persist what they have. Every version that does not
//! depend on a lost one then falls inside the greatest cut, and its sessions notice nothing. Under
//! dense traffic everything depends on the failed shards, so nobody is waited for. That is unless
//! their mirrors make offers, which meet every dependency on them.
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
use tidemark_dpr::{Now, Recovery, ShardId, Time};
use tidemark_proto::{Change, CoordinatorToNode, Links, Placement, ShardState, Stage, WorkerId};

use super::context::Context;
use super::mirrors::expects_offer;
use super::placement::Placer;
use super::status::MAX_ROLLBACKS;

/// The longest that a rollback waits for disks, to spare more.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);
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

#[derive(Default)]
pub(super) struct Rollbacks {
    failure: Option<Failure>,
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
        let mut failure = match self.failure.take() {
            Some(failure) => failure,
            None if failed.is_empty() || is_gathering(cx, now.time) => return false,
            None => begin_failure(cx, now.time, &failed, links),
        };
        for (shard, cause) in failed {
            failure.shards.insert(shard);
            failure.causes.insert(cx.view.layout.owner(shard), cause);
        }
        let is_done =
            |worker| failure.flushed.contains(worker) || failure.causes.contains_key(worker);
        let awaits_offer =
            |&it: &ShardId| !cx.finder.has_offer(it) && expects_offer(cx, now.time, it);
        if now.time >= failure.deadline
            || (failure.awaited.iter().all(is_done) && !failure.shards.iter().any(awaits_offer))
        {
            roll_back(cx, placer, now, failure);
        } else {
            self.failure = Some(failure);
        }
        self.failure.is_none()
    }
}

/// The shards in service whose memory is gone, or out of reach, or cannot be made durable.
fn failed_shards(cx: &Context, now: Time) -> Vec<(ShardId, &'static str)> {
    let layout = &cx.view.layout;
    let mut causes: BTreeMap<_, _> =
        silent_workers(cx, now).map(|worker| (worker, "went silent")).collect();
    let lacking = cx.unadmitted().filter(|join| !cx.has_every_tail(join));
    for join in lacking.filter(|_| !planted("rejoin with no rollback")) {
        causes.insert(join.worker, "restarted");
        let workers = layout.nodes.get(&join.worker.node).map_or(0, |node| node.workers.len());
        if workers != usize::from(join.node_workers) {
            let siblings = (0..workers as u16).map(|index| WorkerId { index, ..join.worker });
            causes.extend(siblings.map(|worker| (worker, "restarted")));
        }
    }
    causes.extend(layout.forgotten_owners().map(|owner| (owner, "ran at another address")));
    let stalled = stalled_shards(cx, now);
    let cause_of = |shard: ShardId| {
        let is_stalled = stalled.contains(&shard);
        let of_worker = (!causes.is_empty()).then(|| causes.get(&layout.owner(shard))).flatten();
        if is_stalled {
            reached("coordinator: evicts a stalled shard");
        }
        let state = cx.heard[shard.index()].state.as_ref();
        let is_abandoned = state.is_some_and(|state| state.stage == Stage::Abandoned)
            && !awaits_dead_replica_host(cx, now, shard);
        if is_abandoned {
            reached("coordinator: rolls back for a tail that cannot be persisted");
        }
        (of_worker.copied())
            .or(is_abandoned.then_some("could not persist what its predecessor had run"))
            .or(is_stalled.then_some("could not persist its log"))
    };
    let at_risk = cx.in_service().filter(|&shard| cx.last_version(shard).is_none());
    at_risk.filter_map(|shard| Some((shard, cause_of(shard)?))).collect()
}

/// Once a worker of a silent machine costs a rollback, the others go with it. They only spoke a
/// little later, and would each cost one of their own. A worker that serves nothing costs none.
/// Likewise, workers whose links are too slow go together.
fn silent_workers(cx: &Context, now: Time) -> impl Iterator<Item = WorkerId> + '_ {
    let layout = &cx.view.layout;
    let members = || layout.members().map(|(worker, _)| worker);
    let lost: BTreeSet<_> = members().filter(|&it| cx.roster.is_lost(now, it)).collect();
    let owners = cx.in_service().take_while(|_| !lost.is_empty()).map(|it| layout.owner(it));
    let nodes: BTreeSet<_> = owners.filter(|it| lost.contains(it)).map(|it| it.node).collect();
    let is_for_slowness =
        lost.iter().any(|&it| nodes.contains(&it.node) && cx.roster.is_out_of_reach(now, it));
    members().filter(move |&it| {
        lost.contains(&it)
            || (nodes.contains(&it.node) && cx.roster.is_fading(now, it))
            || (is_for_slowness && cx.roster.is_link_slow(it))
    })
}

/// Once one shard has stalled for too long, those that are halfway there go with it. They share
/// its disk and only report at other moments, and a rollback would restart their clocks. So do
/// idle shards on the same disks, since the next write to each would cost another rollback.
///
/// An adopted shard is the judge of its own progress, which includes reading files.
fn stalled_shards(cx: &Context, now: Time) -> BTreeSet<ShardId> {
    let Some(limit) = cx.config.evict_stalled_after else { return BTreeSet::new() };
    let states = || {
        let states = cx.in_service().filter_map(|it| cx.heard[it.index()].state.as_ref());
        states.filter(|state| state.stage != Stage::Adopted)
    };
    let disks =
        |state: &ShardState| -> BTreeSet<_> { state.copies.iter().map(|copy| copy.node).collect() };
    let is_at_fault = |state: &&ShardState| !awaits_dead_replica_host(cx, now, state.shard);
    let overdue = states().filter(|state| state.stalled_for > limit);
    let stalled_disks: BTreeSet<_> = overdue.filter(is_at_fault).map(disks).collect();
    if stalled_disks.is_empty() {
        return BTreeSet::new();
    }
    let would_stall = |state: &ShardState| {
        let is_idle = now - cx.heard[state.shard.index()].persisted.1 > limit / 2;
        let takes_writes = state.stage == Stage::Serving && !state.is_read_only;
        is_idle && takes_writes && stalled_disks.contains(&disks(state))
    };
    let stalled = states().filter(|state| state.stalled_for > limit / 2 || would_stall(state));
    stalled.filter(is_at_fault).map(|state| state.shard).collect()
}

/// Whether a copy on another node takes no blocks because its worker is still being freed.
/// A new leader takes a lease to hear of that, whereas a shard's owner has timed the whole stall.
fn awaits_dead_replica_host(cx: &Context, now: Time, shard: ShardId) -> bool {
    let Placement { owner, copies, .. } = cx.placement(shard);
    let mut others = copies.iter().filter(|&node| node != owner);
    let is_new = now - cx.since < cx.view.settings.lease;
    let is_freed = |node| cx.roster.is_being_freed(now, cx.view.layout.worker_on(node, shard));
    others.any(|&node| is_new || is_freed(node))
}

/// A new leader waits a moment for everyone, so that a restart of the whole cluster is one
/// rollback and not one for each worker.
fn is_gathering(cx: &Context, now: Time) -> bool {
    let has_joined = |worker| cx.roster.workers.get(&worker).is_some_and(|p| p.has_answered);
    let is_known = |worker| has_joined(worker) || cx.roster.is_lost(now, worker);
    now - cx.since < cx.view.settings.lease
        && !cx.view.layout.members().all(|(worker, _)| is_known(worker))
}

fn begin_failure(
    cx: &Context,
    now: Time,
    failed: &[(ShardId, &str)],
    links: &mut Links,
) -> Failure {
    let layout = &cx.view.layout;
    let shards: BTreeSet<ShardId> = failed.iter().map(|&(shard, _)| shard).collect();
    let unmirrored: BTreeSet<_> =
        shards.iter().copied().filter(|&shard| !expects_offer(cx, now, shard)).collect();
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
    let is_connected = |worker: &WorkerId| {
        cx.roster.admitted(layout, *worker).is_some_and(|presence| presence.link.is_some())
    };
    let awaited: BTreeSet<WorkerId> = owners.filter(is_connected).collect();
    // A worker that has not yet heard of this world-line would ignore the request.
    let is_announced = cx.announced.frontier.worldline == cx.view.frontier.worldline;
    let awaited = if is_announced { awaited } else { BTreeSet::new() };
    if !awaited.is_empty() {
        reached("coordinator: asks for a flush");
        links.broadcast(cx.roster.links(), &CoordinatorToNode::Flush(cx.view.frontier.worldline));
    }
    let (causes, flushed) = (BTreeMap::new(), BTreeSet::new());
    Failure { shards, causes, awaited, flushed, deadline: now + FLUSH_TIMEOUT }
}

/// Says why a cluster that has mirrors may lose as much as one that has none.
fn log_missing_offers(cx: &Context, failed: &BTreeSet<ShardId>) {
    let mut missing = failed.iter().filter(|&&shard| !cx.finder.has_offer(shard));
    let Some(&first) = missing.next().filter(|_| !cx.view.streams.is_empty()) else { return };
    let why = match cx.view.stream(first) {
        None => "it had no mirror",
        Some(_) => "its mirror is lost too, or could not reach enough of its copies",
    };
    let others = missing.count();
    tracing::warn!(others, "whatever depends on shard {first} is rolled back with it, since {why}");
}

/// The recovery cut, the new world-line and the failed shards' fate all go in one swap.
fn roll_back(cx: &mut Context, placer: &mut Placer, now: Now, mut failure: Failure) {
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
    cx.find_cut();
    let (ended, cut) = (cx.view.frontier.worldline, cx.finder.cut().clone());
    log_missing_offers(cx, &failure.shards);
    // An owner cannot undo a part of a version, so a shard that is still held is loaded again.
    let has_held = cut.held().len() > 0;
    failure.shards.extend(cut.held().filter(|_| !planted("a held shard keeps its version")));
    cx.finder.roll_back();
    cx.highest = cx.finder.cut().highest().next();
    let cut = if planted("the old cut forgets the part") { cut.rounded_up() } else { cut };
    let recovery = Recovery::new(cut, now.wall).with_failed(&failure.shards);
    cx.decide(Change::RolledBack(ended, Arc::new(recovery)));
    if has_held {
        reached("mirrors: a rollback keeps a part of a version");
        cx.decide_cut();
    }
    for &shard in &failure.shards {
        placer.assign(cx, now.time, shard, cx.view.layout.shards[shard.index()].owner);
    }
    for &worker in failure.causes.keys() {
        cx.roster.strike(now.time, worker);
    }
    let causes = failure
        .causes
        .iter()
        .take(MAX_LOGGED_CAUSES)
        .map(|(worker, cause)| format!("{worker} {cause}"));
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
