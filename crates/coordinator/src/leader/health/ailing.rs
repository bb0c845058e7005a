//! Copies that go on failing although their node is up: its disk is full, frozen or too slow, or the path to it is broken.
//!
//! Such a copy is *condemned*, and placement then treats it like one on a node that is going. Unless the path explains it,
//! its node is *shunned*: it gets nothing that another could take, for twice as long each time.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{CopyState, CopyStatus};

use super::facts::Facts;
use super::paths::Paths;
use super::timeouts::{CONDEMN_AFTER, FIRST_STAY, FORGIVE_AFTER, MAX_DOUBLINGS, check_timeout};

/// A copy that is late with this much is not counted as a full one.
pub const NOTABLE_LAG_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(super) struct Ailments {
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
    /// When the node last said itself that a condemned copy takes no writes.
    refused_at: Option<Time>,
}

impl Ailments {
    /// With one copy there is nothing to carry on from if the owner's fails, and a stalled shard is
    /// evicted instead. So only the copies to which shards are moving are judged.
    pub fn review(&mut self, facts: Facts, paths: &Paths) {
        let (Facts { now, view, heard, .. }, lease) = (facts, facts.grace());
        self.forgive(now, lease);
        let has_bad_disk = |&node: &NodeId| facts.disk_failing_for(node) > check_timeout(lease);
        let bad_disks = Vec::from_iter(view.layout.nodes.keys().copied().filter(has_bad_disk));
        for (shard, heard) in ShardId::all(view.layout.shards.len()).zip(heard) {
            let owner = facts.placement(shard).owner;
            for copy in heard.state.iter().flat_map(|state| &state.copies) {
                let node = copy.node;
                let is_judged = (is_failing(copy) || bad_disks.contains(&node))
                    && (view.settings.copies > 1 || node != owner)
                    && facts.is_host_up(shard, node)
                    && facts.is_host_up(shard, owner);
                if is_judged
                    && self.note(now, lease, shard, node)
                    && !paths.is_suspect(now, (owner, node))
                {
                    self.shun(now, lease, node, copy.is_unwritable);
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

    pub fn has_refused_writes(&self, now: Time, lease: Duration, node: NodeId) -> bool {
        let refused_at = self.nodes.get(&node).and_then(|it| it.refused_at);
        refused_at.is_some_and(|at| now - at < lease * FORGIVE_AFTER)
    }

    /// Says whether the copy is condemned.
    fn note(&mut self, now: Time, lease: Duration, shard: ShardId, node: NodeId) -> bool {
        let fresh = Ailment { failed_for: Duration::ZERO, seen_at: now, is_condemned: false };
        let ailment = self.copies.entry((shard, node)).or_insert(fresh);
        ailment.seen_at = now;
        ailment.failed_for += (now - self.reviewed_at).min(lease);
        if ailment.failed_for < lease * CONDEMN_AFTER {
            return false;
        }
        if !std::mem::replace(&mut ailment.is_condemned, true) {
            reached("coordinator: condemns a copy");
            tracing::warn!(%shard, %node, "a copy keeps failing, and will be placed elsewhere");
        }
        true
    }

    fn shun(&mut self, now: Time, lease: Duration, node: NodeId, is_own_word: bool) {
        let fresh = Shunning { until: now, doublings: 0, refused_at: None };
        let shunning = self.nodes.entry(node).or_insert(fresh);
        shunning.refused_at = is_own_word.then_some(now).or(shunning.refused_at);
        if now > shunning.until {
            shunning.doublings = MAX_DOUBLINGS.min(shunning.doublings + 1);
        }
        shunning.until = now + lease * (FIRST_STAY << shunning.doublings);
    }

    fn forgive(&mut self, now: Time, lease: Duration) {
        self.copies.retain(|_, ailment| now - ailment.seen_at < lease * FORGIVE_AFTER);
        let longest = lease * (FIRST_STAY << MAX_DOUBLINGS);
        self.nodes.retain(|_, shunning| now < shunning.until + longest);
    }
}

/// A refill is not held against a copy, however long it takes: its replacement would need one too.
/// Nor is reading its files, which is less work than a refill.
fn is_failing(copy: &CopyStatus) -> bool {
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
