//! Keeping what was answered before a stop that no leader saw.
//!
//! Workers that gave up waiting have left [`SavedReports`] on their disks, and their successors pass
//! those on. Each is true of the process that made it, however late it comes. So the leader can commit
//! what they report, as far as its dependencies allow.
//!
//! But these disks may be a snapshot, whose original went on and used the next version numbers in the
//! same world-line. Hence two rules:
//!
//! 1. Saved reports count only in the cut that ends their world-line. If they have all that was answered,
//!    that rollback takes nothing from anyone.
//! 2. That cut takes a shard only as far as its last version that holds an operation. The empty numbers
//!    above it meet other shards' dependencies, and are then given back.
//!
//! So whatever the original ran later lies above that cut or in another world-line, and no token is told
//! that it is committed.
//!
//! With one copy, they wait for their node's disk to [vouch](super::vouching) for them, as any old reports do.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Report, ShardId, Time, Version};
use tidemark_proto::{Join, SavedReports, ShardReport, WorkerId};

use super::context::Context;
use super::vouching::{self, LATE_NODE_TIMEOUT};

/// Of the processes on record.
#[derive(Default)]
pub(super) struct Saved(BTreeMap<WorkerId, SavedReports>);

impl Saved {
    /// `saved` must be the latest that is known of its process.
    pub fn note(cx: &mut Context, saved: &SavedReports) {
        if saved.applies_to(&cx.view) && !planted("overlook saved reports") {
            cx.saved.0.insert(saved.last.detour.worker, saved.clone());
        }
    }
}

fn saved_for(cx: &Context, shard: ShardId) -> Option<&SavedReports> {
    let saved = cx.saved.0.get(&cx.view.layout.owner(shard))?;
    let process = saved.last.detour.incarnation;
    let disowns = |join: &Join| !vouching::vouches(join, process);
    let is_disowned = rests_on_one_disk(cx, saved) && join_of(cx, saved).is_some_and(disowns);
    (saved.applies_to(&cx.view) && !is_disowned).then_some(saved)
}

/// Whether they would commit an operation that only their own node's disk has.
fn rests_on_one_disk(cx: &Context, saved: &SavedReports) -> bool {
    let is_new =
        |it: &ShardReport| it.report.needs > it.report.after.max(cx.finder.cut()[it.shard]);
    cx.view.settings.copies == 1 && saved.last.detour.reports.iter().any(is_new)
}

fn join_of<'a>(cx: &'a Context, saved: &SavedReports) -> Option<&'a Join> {
    cx.roster.workers.get(&saved.last.detour.worker)?.join.as_ref()
}

/// The shard's last version that holds an operation, if its owner has stopped and has saved that.
pub(super) fn end_of(cx: &Context, shard: ShardId) -> Option<Version> {
    let ends = &saved_for(cx, shard).filter(|it| it.is_final)?.last.ends;
    let end = ends.iter().find(|it| (it.0, it.1) == (shard, cx.placement(shard).epoch));
    end.map(|&(.., last)| last)
}

/// The nodes whose reports may yet come, if some of the `failed` shards were stopped with no leader.
pub(super) fn awaited_nodes(
    cx: &Context,
    now: Time,
    failed: &[(ShardId, &str)],
) -> BTreeSet<NodeId> {
    let is_awaited = |shard: ShardId| {
        let node = cx.placement(shard).owner;
        match saved_for(cx, shard) {
            Some(saved) => {
                rests_on_one_disk(cx, saved)
                    && join_of(cx, saved).is_none()
                    && !planted("wait for no disk to vouch")
            }
            None => {
                cx.last_version(shard).is_none()
                    && cx.roster.workers_of(node).all(|it| it.join.is_none())
            }
        }
    };
    // Between a successor's join and its first report, its shards count as neither lost nor restarted.
    let is_joining = |shard: ShardId| {
        let owner = cx.roster.workers.get(&cx.view.layout.owner(shard));
        owner.is_some_and(|it| it.join.is_some() && !it.has_answered)
    };
    let is_waiting = now - cx.since < LATE_NODE_TIMEOUT
        && failed.iter().any(|&(shard, _)| end_of(cx, shard).is_some())
        && !planted("wait for no node's saved reports");
    let shards = is_waiting.then(|| cx.in_service()).into_iter().flatten();
    let awaited = shards.filter(|&shard| is_awaited(shard) || is_joining(shard));
    let nodes = BTreeSet::from_iter(awaited.map(|shard| cx.placement(shard).owner));
    if !nodes.is_empty() {
        reached("coordinator: waits for a node's saved reports");
    }
    nodes
}

/// Gives the finder the saved reports of the `failed` shards. Returns each such shard's [`Reach`].
pub(super) fn report(cx: &mut Context, failed: &BTreeSet<ShardId>) -> Vec<Reach> {
    let mut reaches = Vec::new();
    for &shard in failed {
        let Some(saved) = saved_for(cx, shard) else { continue };
        let (detour, epoch) = (&saved.last.detour, cx.placement(shard).epoch);
        let own = detour.reports.iter().filter(|it| (it.shard, it.epoch) == (shard, epoch));
        let reports: Vec<_> = own.map(|it| it.report.clone()).collect();
        cx.highest = cx.highest.max(detour.highest);
        let known = cx.finder.persisted(shard);
        reports.iter().for_each(|report| _ = cx.finder.report(shard, report.clone()));
        reaches.push(Reach { shard, known, reports });
    }
    for &Reach { shard, .. } in &reaches {
        if end_of(cx, shard).is_some_and(|last| cx.finder.persisted(shard) >= last) {
            reached("coordinator: keeps what a stopped worker had saved");
            cx.finder.close(shard, cx.highest);
        }
    }
    reaches
}

/// Which of a shard's numbers may be in the cut.
pub(super) struct Reach {
    shard: ShardId,
    /// How far it had reported without its saved reports.
    known: Version,
    reports: Vec<Report>,
}

impl Reach {
    /// Applies the second rule to the cut that has just been found. A mirror's offer shows that the
    /// cluster has not been started from disks.
    pub fn give_back_empty_numbers(&self, cx: &mut Context) {
        let end = cx.finder.cut()[self.shard];
        let used = self.reports.iter().filter(|it| it.needs > it.after && it.needs <= end);
        let last = used.map(|it| it.needs).fold(self.known, Version::max);
        if last < end && !cx.finder.has_offer(self.shard) && !planted("commit saved empty numbers")
        {
            cx.finder.give_back(self.shard, last);
        }
    }
}
