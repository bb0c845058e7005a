//! Copies that go on failing although their node is up: its disk is full, frozen or too slow.
//!
//! Such a copy is *condemned*, and placement then treats it like one on a node that is going. Its
//! node is *shunned*: it gets nothing that another could take, for twice as long each time. Only
//! the leader knows any of this, and a new one finds it out again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{CopyState, CopyStatus};

use super::problems::NOTABLE_LAG_BYTES;
use crate::leader::context::Context;

// In leases, which are the cluster's measure of how long a healthy machine may be held up.
/// How long a copy may fail before it is condemned.
const TIMEOUT: u32 = 16;
/// How long it must then work to be forgiven. A slow one looks well just after each refill.
const RECOVERY: u32 = 8;
const FIRST_SHUNNING: u32 = 50;
const MAX_DOUBLINGS: u32 = 6;

#[derive(Default)]
pub struct Ailments {
    copies: BTreeMap<(ShardId, NodeId), Ailment>,
    nodes: BTreeMap<NodeId, Shunning>,
    reviewed_at: Time,
}

struct Ailment {
    /// Added up, since every change of owner shows a sound copy as unanswered for a moment.
    failed_for: Duration,
    seen_at: Time,
    is_condemned: bool,
}

struct Shunning {
    until: Time,
    doublings: u32,
}

impl Ailments {
    /// With one copy there is nothing to carry on from if the owner's fails, and a stalled shard is
    /// evicted instead. So only the copies to which shards are moving are judged.
    pub fn review(&mut self, cx: &Context, now: Time) {
        let (layout, lease) = (&cx.view.layout, cx.view.settings.grace());
        self.forgive(now, lease);
        for (shard, heard) in ShardId::all(layout.shards.len()).zip(&cx.heard) {
            let is_up = |node| cx.roster.is_up(now, layout, layout.worker_on(node, shard));
            let owner = layout.shards[shard.index()].owner;
            let is_judged = |node| cx.view.settings.copies > 1 || node != owner;
            for copy in heard.state.iter().flat_map(|state| &state.copies).filter(is_failing) {
                if is_judged(copy.node) && is_up(copy.node) && is_up(owner) {
                    self.note(now, lease, shard, copy.node);
                }
            }
        }
        self.reviewed_at = now;
    }

    pub fn is_condemned(&self, shard: ShardId, node: NodeId) -> bool {
        self.copies.get(&(shard, node)).is_some_and(|ailment| ailment.is_condemned)
    }

    pub fn is_shunned(&self, now: Time, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|shunning| now < shunning.until)
    }

    fn note(&mut self, now: Time, lease: Duration, shard: ShardId, node: NodeId) {
        let fresh = Ailment { failed_for: Duration::ZERO, seen_at: now, is_condemned: false };
        let ailment = self.copies.entry((shard, node)).or_insert(fresh);
        ailment.seen_at = now;
        ailment.failed_for += (now - self.reviewed_at).min(lease);
        if ailment.failed_for < lease * TIMEOUT {
            return;
        }
        if !std::mem::replace(&mut ailment.is_condemned, true) {
            reached("coordinator: condemns a copy");
            tracing::warn!(%shard, %node, "a copy keeps failing, and will be placed elsewhere");
        }
        let shunning = self.nodes.entry(node).or_insert(Shunning { until: now, doublings: 0 });
        if now > shunning.until {
            shunning.doublings = MAX_DOUBLINGS.min(shunning.doublings + 1);
        }
        shunning.until = now + lease * (FIRST_SHUNNING << shunning.doublings);
    }

    fn forgive(&mut self, now: Time, lease: Duration) {
        self.copies.retain(|_, ailment| now - ailment.seen_at < lease * RECOVERY);
        let longest = lease * (FIRST_SHUNNING << MAX_DOUBLINGS);
        self.nodes.retain(|_, shunning| now < shunning.until + longest);
    }
}

/// A refill is not held against a copy, however long it takes: its replacement would need one too.
/// Nor is reading its files, which is less work than a refill.
fn is_failing(copy: &&CopyStatus) -> bool {
    match copy.state {
        CopyState::Failed(_) | CopyState::Opening => true,
        CopyState::Current => copy.late_bytes >= NOTABLE_LAG_BYTES,
        CopyState::Refilling | CopyState::Reading => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a copy that fails for so many leases in every `period` is ever condemned.
    fn is_condemned(failing: u32, period: u32) -> bool {
        let (lease, mut ailments) = (Duration::from_secs(1), Ailments::default());
        (1..1000).any(|leases| {
            let now = Time(0) + lease * leases;
            ailments.forgive(now, lease);
            if leases % period < failing {
                ailments.note(now, lease, ShardId(0), NodeId(0));
            }
            ailments.reviewed_at = now;
            ailments.is_condemned(ShardId(0), NodeId(0))
        })
    }

    #[test]
    fn a_copy_that_looks_well_after_each_refill_is_condemned_and_one_that_stalls_at_times_is_not() {
        assert!(is_condemned(4, 8));
        assert!(!is_condemned(10, 30));
    }
}
