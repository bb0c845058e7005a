//! An extra copy for a shard that cannot persist, because too many of its disks have stalled at once.
//!
//! Under load every other shard depends on it, so the whole cluster would stop within a second. The
//! owner fills the stand-in from memory, and commits go on. Once the stalled copies have caught up,
//! [`copies`](super::copies) retires one as it does any spare.
//!
//! Only a node's own word about its own disk counts. A copy that is late over a full network looks
//! the same to its owner, and a refill would only add to that load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::Phase;

use super::census::Census;
use super::copies::MAX_COPIES;
use super::spread::Misfit;
use crate::leader::context::Context;
use crate::leader::health::CopyFault;

/// Disks that share a device stall together, but each notices only at its next write.
const SETTLING: Duration = Duration::from_millis(75);
/// A stall must also have lasted as long as the refill would, at this speed.
const REFILL_BYTES_PER_S: f64 = 1e9;

#[derive(Default)]
pub(super) struct StandIns {
    /// Since when each shard has needed one.
    needed_since: BTreeMap<ShardId, Time>,
}

impl StandIns {
    pub fn review(&mut self, cx: &mut Context, now: Time, census: &mut Census) {
        let earlier = std::mem::take(&mut self.needed_since);
        let nodes = cx.view.layout.nodes.keys().copied();
        let mut stalled = BTreeSet::from_iter(nodes.filter(|&it| census.get(it).is_disk_stalled));
        // If most disks are slow, so would the new copy's be.
        if stalled.is_empty()
            || 2 * stalled.len() > cx.view.layout.nodes.len()
            || cx.view.settings.copies == 1
            || planted("wait for stalled disks")
        {
            return;
        }
        // A machine that is away is replaced after a few seconds, which is too late beside a stall.
        let nodes = cx.view.layout.nodes.keys();
        stalled.extend(nodes.filter(|&&it| census.get(it).is_awaited));
        for shard in cx
            .in_service()
            .filter(|&it| is_stuck(cx, now, it, &stalled, census))
            .collect::<Vec<_>>()
        {
            let since = earlier.get(&shard).copied().unwrap_or(now);
            self.needed_since.insert(shard, since);
            let bytes = cx.heard[shard.index()].state.as_ref().map_or(0, |it| it.memory_bytes);
            if now - since >= SETTLING + Duration::from_secs_f64(bytes as f64 / REFILL_BYTES_PER_S)
                && !cx.allowance.is_spent()
                && let Some(node) = best_place(cx, now, shard, &stalled, census)
            {
                reached("coordinator: gives a shard a copy in place of a stalled one");
                tracing::warn!(%shard, %node, "adding a copy, since the disks of its others have stalled");
                census.of(node).copies += 1;
                cx.update(shard, |placement| placement.copies.push(node));
            }
        }
    }
}

fn working(cx: &Context, now: Time, shard: ShardId, stalled: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let placement = cx.placement(shard);
    let works = |node: &NodeId| {
        !stalled.contains(node)
            && placement.retiring != Some(*node)
            && cx.verdicts(now).copy_fault(shard, *node) != Some(CopyFault::Path)
    };
    placement.copies.iter().copied().filter(works).collect()
}

/// Whether it has yet to report a version that has ended, and its working disks are too few.
fn is_stuck(
    cx: &Context,
    now: Time,
    shard: ShardId,
    stalled: &BTreeSet<NodeId>,
    census: &Census,
) -> bool {
    let placement = cx.placement(shard);
    placement.phase == Phase::Serving
        && !census.get(placement.owner).is_awaited
        && placement.copies.len() < MAX_COPIES
        && cx.finder.persisted(shard).next() < cx.highest
        && !cx.copy_quorum(shard).is_met_by(working(cx, now, shard, stalled))
}

fn best_place(
    cx: &Context,
    now: Time,
    shard: ShardId,
    stalled: &BTreeSet<NodeId>,
    census: &Census,
) -> Option<NodeId> {
    let (placement, working) = (cx.placement(shard), working(cx, now, shard, stalled));
    // A copy in the zone of a working one would not count.
    let counts_zones = cx.view.zones.are_enough_among(cx.view.layout.nodes.keys().copied());
    let is_twin =
        |node| counts_zones && working.iter().any(|&it| cx.domains.share_a_zone(it, node));
    let helps = |it: &NodeId| {
        !(stalled.contains(it) || placement.copies.contains(it) || is_twin(*it))
            && cx.verdicts(now).may_host(placement.owner, *it)
    };
    let cost = |&node: &NodeId| {
        (Misfit::of(cx, census, node, placement.owner, &working), census.get(node).kept())
    };
    census.trusted_takers().map(|(node, _)| node).filter(helps).min_by_key(cost)
}
