//! Which shards have failed, and why.
//!
//! One fault should cost one rollback. So once a lost worker has made a rollback certain, the
//! shards that the same fault would probably fail a little later are failed with it.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId};
use tidemark_proto::{CopyState, CopyStatus, ShardState, Stage, WorkerId};

use crate::leader::admission::{has_every_tail, unadmitted};
use crate::leader::context::Context;

pub(super) const IN_A_FAILING_ZONE: &str = "is in a zone that has mostly gone silent";

/// The shards in service whose memory is gone, or out of reach, or cannot be made durable.
pub(super) fn failed_shards(cx: &Context) -> Vec<(ShardId, &'static str)> {
    let layout = &cx.view.layout;
    let outage = Outage::find(cx);
    let mut causes: BTreeMap<_, _> = outage.silent.iter().map(|&it| (it, "went silent")).collect();
    let lacking = unadmitted(cx).filter(|join| !has_every_tail(cx, join));
    for join in lacking.filter(|_| !planted("rejoin with no rollback")) {
        causes.insert(join.worker, "restarted");
        let workers = layout.nodes.get(&join.worker.node).map_or(0, |node| node.workers.len());
        if workers != usize::from(join.node_workers) {
            let siblings = (0..workers as u16).map(|index| WorkerId { index, ..join.worker });
            causes.extend(siblings.map(|worker| (worker, "restarted")));
        }
    }
    causes.extend(layout.forgotten_owners().map(|owner| (owner, "ran at another address")));
    let stalled = stalled_shards(cx);
    let cause_of = |shard: ShardId| {
        let is_stalled = stalled.contains(&shard);
        let of_worker = (!causes.is_empty()).then(|| causes.get(&layout.owner(shard))).flatten();
        if is_stalled {
            reached("coordinator: evicts a stalled shard");
        }
        let is_abandoned = cx.stage(shard) == Some(&Stage::Abandoned);
        if is_abandoned {
            reached("coordinator: rolls back for a tail that cannot be persisted");
        }
        (of_worker.copied())
            .or(is_abandoned.then_some("could not persist what its predecessor had run"))
            .or(is_stalled.then_some("could not persist its log"))
            .or_else(|| outage.would_fail(cx, shard))
    };
    cx.in_service().filter_map(|shard| Some((shard, cause_of(shard)?))).collect()
}

/// The workers that have gone silent together. It is empty unless a lost one serves some shard.
#[derive(Default)]
struct Outage {
    /// The lost workers, and the suspected ones. Those are probably on the same machine or in the
    /// same zone, and were heard from only a little later.
    silent: BTreeSet<WorkerId>,
    /// Every node of a zone in which most are silent. A zone's power or network may take seconds
    /// to fail, so the rest are expected to follow.
    doubtful: BTreeSet<NodeId>,
}

impl Outage {
    fn find(cx: &Context) -> Outage {
        let (layout, detector) = (&cx.view.layout, &cx.roster.detector);
        let members = || layout.members().map(|(worker, _)| worker);
        let mut silent: BTreeSet<_> =
            members().filter(|&it| detector.is_lost(cx.now, it)).collect();
        if silent.is_empty() || !cx.in_service().any(|it| silent.contains(&layout.owner(it))) {
            return Outage::default();
        }
        silent.extend(members().filter(|&it| detector.is_suspected(cx.now, it)));
        let heard: BTreeSet<_> =
            members().filter(|it| !silent.contains(it)).map(|it| it.node).collect();
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for (&node, record) in layout.nodes.iter().filter(|(_, it)| !it.is_draining) {
            record.zone.iter().for_each(|zone| zones.entry(zone).or_default().push(node));
        }
        let is_failing =
            |all: &Vec<NodeId>| 2 * all.iter().filter(|it| heard.contains(it)).count() < all.len();
        Outage { silent, doubtful: zones.into_values().filter(is_failing).flatten().collect() }
    }

    /// Why a shard whose owner is still heard would soon cause a rollback of its own.
    fn would_fail(&self, cx: &Context, shard: ShardId) -> Option<&'static str> {
        if self.silent.is_empty() {
            return None;
        }
        let (placement, needed) = (cx.placement(shard), cx.view.settings.copies);
        let is_affected = |node: NodeId| {
            self.doubtful.contains(&node)
                || self.silent.contains(&cx.view.layout.worker_on(node, shard))
        };
        let elsewhere = placement.copies.iter().filter(|&&node| !is_affected(node));
        if is_affected(placement.owner) && elsewhere.count() >= needed {
            return Some(IN_A_FAILING_ZONE);
        }
        // It would hold up every commit until it was evicted as stalled. Out of service, it stays
        // in its owner's memory, and serves again as soon as it has enough copies.
        cx.config
            .evict_stalled_after
            .filter(|_| !planted("wait for a shard with too few copies"))?;
        let state = cx.state(shard).filter(|it| it.stage == Stage::Serving && !it.is_read_only)?;
        let is_gone = |copy: &CopyStatus| copy.node != placement.owner && is_affected(copy.node);
        let left = state.copies.iter().filter(|it| it.state == CopyState::Current && !is_gone(it));
        (state.copies.iter().any(is_gone) && left.count() < needed)
            .then_some("has too few copies left")
    }
}

/// Once one shard has stalled for too long, those that have stalled for half as long are failed
/// with it. They share its disk and merely report at other moments, and a rollback would restart
/// their timeouts. Idle shards on the same disks are failed too, since the next write to each would
/// cause another rollback.
///
/// An adopted shard is exempt, because its worker times its progress, which includes reading files.
fn stalled_shards(cx: &Context) -> BTreeSet<ShardId> {
    let Some(limit) = cx.config.evict_stalled_after else { return BTreeSet::new() };
    let states = || {
        let states = cx.in_service().filter_map(|it| cx.state(it));
        states.filter(|state| state.stage != Stage::Adopted)
    };
    let disks =
        |state: &ShardState| -> BTreeSet<_> { state.copies.iter().map(|copy| copy.node).collect() };
    let stalled_disks: BTreeSet<_> =
        states().filter(|state| state.stalled_for > limit).map(disks).collect();
    if stalled_disks.is_empty() {
        return BTreeSet::new();
    }
    let would_stall = |state: &ShardState| {
        let is_idle = cx.now - cx.heard[state.shard.index()].persisted.1 > limit / 2;
        let takes_writes = state.stage == Stage::Serving && !state.is_read_only;
        is_idle && takes_writes && stalled_disks.contains(&disks(state))
    };
    let stalled = states().filter(|state| state.stalled_for > limit / 2 || would_stall(state));
    stalled.map(|state| state.shard).collect()
}
