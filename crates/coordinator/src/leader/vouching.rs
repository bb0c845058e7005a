//! With one copy, a report speaks of one disk, and the node may come back on an older one.
//!
//! A report is usually committed within moments. But one may wait for long: in a standby's memory, in a leader
//! that is held up by its store or its witnesses, or [on other nodes' disks](super::saved_reports). However it has
//! waited, its blocks are *doubted*, and stay out of the cut until one of these *vouches* for them:
//!
//! - the process that made it, by speaking again
//! - a successor that has its last reports on its own disk, or its tail, or the same supervisor
//!
//! The blocks of a process that has died are otherwise rolled back. One that has stopped cleanly must lose nothing, so its
//! node is waited for. If it is later than that, they are committed, and it must bring the disk that it stopped on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Incarnation, NodeId, ShardId, Time};
use tidemark_proto::{Join, WorkerId};

use super::context::Context;

/// How long a leader waits for a node that alone has its reports, or their blocks.
pub(super) const LATE_NODE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Doubts {
    /// By owner.
    shards: BTreeMap<WorkerId, BTreeSet<ShardId>>,
    /// The owners that have stopped cleanly, and until when each is waited for.
    awaited: BTreeMap<WorkerId, Time>,
    /// When the leader was last free to look for a cut.
    free_at: Time,
}

impl Doubts {
    pub fn new(now: Time) -> Doubts {
        Doubts { shards: BTreeMap::new(), awaited: BTreeMap::new(), free_at: now }
    }

    /// A rollback would take their blocks.
    pub fn awaited_nodes(&self) -> BTreeSet<NodeId> {
        self.awaited.keys().map(|it| it.node).collect()
    }

    pub fn handle_rollback(&mut self) {
        self.shards.clear();
        self.awaited.clear();
    }
}

/// Whether the joiner's disk has every block that `process` has reported.
pub(super) fn vouches(join: &Join, process: Incarnation) -> bool {
    join.member.incarnation == process
        || join.saved.contains(&process)
        || planted("trust saved reports that their disk lacks")
}

/// Call it whenever the store is free, before any search.
pub(super) fn note_turn(cx: &mut Context, now: Time) {
    if !cx.is_holding() {
        doubt_if_held_up(cx, now);
        cx.doubts.free_at = now;
    }
}

fn doubt_if_held_up(cx: &mut Context, now: Time) {
    if now - cx.doubts.free_at > cx.view.settings.grace()
        && !planted("a leader that was held up doubts no report")
    {
        doubt_the_silent(cx, now);
    }
}

pub(super) fn doubt_the_silent(cx: &mut Context, now: Time) {
    let is_silent = |cx: &Context, worker| {
        let presence = cx.roster.workers.get(&worker);
        presence.is_none_or(|it| now - it.heard > cx.view.settings.lease / 2)
    };
    for (worker, shard) in doubt(cx, is_silent) {
        if cx.last_version(shard).is_some() || super::saved_reports::end_of(cx, shard).is_some() {
            cx.doubts.awaited.entry(worker).or_insert(now + LATE_NODE_TIMEOUT);
        }
    }
}

/// Call it before the roster has the join.
pub(super) fn handle_join(cx: &mut Context, now: Time, join: &Join) {
    // The join of the process on record may be old, so that one vouches by its first report.
    let Some(member) = cx.view.layout.member(join.worker).filter(|&it| it != join.member) else {
        return;
    };
    let earlier = cx.roster.admitted(&cx.view.layout, join.worker).and_then(|it| it.join.as_ref());
    let is_same_run =
        !join.tails.is_empty() || earlier.is_some_and(|it| it.supervisor == join.supervisor);
    if is_same_run || vouches(join, member.incarnation) {
        return trust(cx, now, join.worker);
    }
    cx.doubts.awaited.remove(&join.worker);
    for (_, shard) in doubt(cx, |_, worker| worker == join.worker) {
        reached("coordinator: gives up blocks that no disk vouches for");
        cx.heard[shard.index()].end = None;
    }
}

/// Call it before any rollback is decided.
pub(super) fn review(cx: &mut Context, now: Time) {
    let overdue = cx.doubts.awaited.iter().filter(|&(_, &until)| now >= until);
    for worker in overdue.map(|(&worker, _)| worker).collect::<Vec<_>>() {
        trust(cx, now, worker);
    }
    doubt_if_held_up(cx, now);
}

pub(super) fn trust(cx: &mut Context, now: Time, worker: WorkerId) {
    cx.doubts.awaited.remove(&worker);
    for shard in cx.doubts.shards.remove(&worker).into_iter().flatten() {
        cx.finder.set_doubted(shard, false);
        cx.unsearched_since.get_or_insert(now);
    }
}

/// Gives the shards of those owners that have uncommitted blocks.
fn doubt(
    cx: &mut Context,
    is_meant: impl Fn(&Context, WorkerId) -> bool,
) -> Vec<(WorkerId, ShardId)> {
    if cx.view.settings.copies > 1 || planted("doubt no report") {
        return Vec::new();
    }
    let shards = cx.in_service().filter(|&shard| cx.finder.has_new_blocks(shard));
    let owned = shards.map(|shard| (cx.view.layout.owner(shard), shard));
    let doubted: Vec<_> = owned.filter(|&(owner, _)| is_meant(cx, owner)).collect();
    for &(owner, shard) in &doubted {
        cx.finder.set_doubted(shard, true);
        cx.doubts.shards.entry(owner).or_default().insert(shard);
    }
    doubted
}
