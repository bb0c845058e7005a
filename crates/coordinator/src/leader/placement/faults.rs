//! Tracks nodes that are up but keep failing: a copy whose disk is full, frozen or too slow, or a
//! whole machine that answers slowly.
//!
//! Such a part is *condemned*, which means that placement moves what it can away from it. Its node
//! is *shunned* for a while: it is given nothing that another node could take, and afterwards gets
//! its shards back one by one. That wait doubles with each failure. Slow machines are recorded in
//! the layout. A new leader has to detect failing copies again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_proto::{Change, CopyState, CopyStatus, Layout, Node, RoundTrips, WorkerId};

use super::problems::NOTABLE_LAG_BYTES;
use super::slowness::Slowness;
use crate::leader::context::Context;

// In leases, which are the cluster's measure of how long a healthy machine may be held up.
/// How many leases a copy may fail for before it is condemned.
const COPY_TIMEOUT: u32 = 16;
/// How many leases a part must work for before its failures are forgotten. A slow disk looks
/// healthy just after each refill.
const RECOVERY: u32 = 8;
const FIRST_SHUNNING_FOR_A_COPY: u32 = 50;
const FIRST_SHUNNING_FOR_A_MACHINE: u32 = 25;
const MAX_DOUBLINGS: u32 = 6;

/// So many machines may count as slow at once, and one more for each fifty.
const MAX_SLOW_MACHINES: usize = 2;
/// Limits how fast slow machines are emptied, in case the slowness moves from one to another. After
/// an initial burst, only as many as may be slow at once are emptied in this period.
const ROUND_OF_MACHINES: Duration = Duration::from_secs(60);
const ROUNDS_IN_A_BURST: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Machine,
    Copy(ShardId),
}

#[derive(Default)]
pub struct Faults {
    parts: BTreeMap<(Part, NodeId), Fault>,
    nodes: BTreeMap<NodeId, Shunning>,
    slowness: Slowness,
    /// When the whole burst of machines may be emptied again.
    burst_allowed_at: Time,
    reviewed_at: Time,
}

struct Fault {
    /// The total time for which it has failed. One failure is not enough, since every change of
    /// owner makes a sound copy look unresponsive for a moment.
    failed_for: Duration,
    seen_at: Time,
    is_condemned: bool,
}

struct Shunning {
    until: Time,
    doublings: u32,
    /// When it may next be given a shard, once that is over.
    next_shard_at: Time,
}

impl Faults {
    pub fn new(layout: &Layout, now: Time) -> Faults {
        let slow = layout.nodes.iter().filter(|(_, record)| record.is_slow);
        let fault = || Fault { failed_for: Duration::ZERO, seen_at: now, is_condemned: true };
        let parts = slow.map(|(&node, _)| ((Part::Machine, node), fault())).collect();
        Faults { parts, reviewed_at: now, ..Faults::default() }
    }

    pub fn is_condemned(&self, shard: ShardId, node: NodeId) -> bool {
        self.parts.get(&(Part::Copy(shard), node)).is_some_and(|fault| fault.is_condemned)
    }

    fn slow_nodes(&self) -> impl Iterator<Item = NodeId> {
        let machines = self.parts.iter().take_while(|((part, _), _)| *part == Part::Machine);
        machines.filter(|(_, fault)| fault.is_condemned).map(|(&(_, node), _)| node)
    }

    fn is_slow(&self, node: NodeId) -> bool {
        self.parts.get(&(Part::Machine, node)).is_some_and(|fault| fault.is_condemned)
    }

    pub fn is_shunned(&self, now: Time, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|shunning| now < shunning.until) || self.is_slow(node)
    }

    /// How many more shards rebalancing may give a node now. `None` if it has never been shunned.
    pub fn shard_quota(&self, now: Time, node: NodeId) -> Option<usize> {
        let shunning = self.nodes.get(&node).filter(|_| !planted("return all shards at once"))?;
        Some(usize::from(now >= shunning.next_shard_at))
    }

    pub fn note_move(&mut self, now: Time, lease: Duration, to: NodeId) {
        self.nodes.entry(to).and_modify(|shunning| shunning.next_shard_at = now + lease);
    }

    pub fn note_round_trips(&mut self, now: Time, from: WorkerId, of: Vec<(WorkerId, RoundTrips)>) {
        self.slowness.note(now, from, of);
    }

    pub fn round_trips(&self, node: NodeId) -> Option<RoundTrips> {
        self.slowness.of(node)
    }

    pub fn usual_round_trips(&self) -> RoundTrips {
        self.slowness.usual()
    }

    pub fn review(&mut self, cx: &mut Context) {
        let (now, layout, lease) = (cx.now, &cx.view.layout, cx.view.settings.lease);
        self.forgive(now, lease);
        let staying = layout.nodes.values().filter(|node| !node.is_draining).count();
        self.slowness.review(now);
        if let Some(margin) = cx.config.slow_above {
            self.note_machines(now, lease, staying, margin);
        }
        for shard in cx.shards() {
            let is_up = |node| cx.is_up_on(node, shard);
            let owner = cx.placement(shard).owner;
            for copy in
                cx.state(shard).into_iter().flat_map(|state| &state.copies).filter(is_failing)
            {
                // An only copy has nothing to carry on from, and its shard is evicted instead.
                let is_only_copy = cx.view.settings.copies == 1 && copy.node == owner;
                // A slow owner finds fault with every copy.
                if !is_only_copy && is_up(copy.node) && is_up(owner) && !self.is_slow(owner) {
                    self.note_copy(now, lease, shard, copy.node);
                }
            }
        }
        self.reviewed_at = now;
        let changed = layout.nodes.iter().filter(|(id, it)| it.is_slow != self.is_slow(**id));
        let changed =
            changed.map(|(&id, it)| Change::Node(id, Node { is_slow: !it.is_slow, ..it.clone() }));
        changed.collect::<Vec<_>>().into_iter().for_each(|change| cx.decide(change));
    }

    /// Notes that a part is failing. Returns whether that has just condemned it.
    fn note(&mut self, now: Time, lease: Duration, of: (Part, NodeId), timeout: Duration) -> bool {
        let fresh = Fault { failed_for: Duration::ZERO, seen_at: now, is_condemned: false };
        let fault = self.parts.entry(of).or_insert(fresh);
        fault.seen_at = now;
        fault.failed_for += (now - self.reviewed_at).min(lease);
        if fault.failed_for < timeout && !fault.is_condemned {
            return false;
        }
        let fresh = Shunning { until: now, doublings: 0, next_shard_at: now };
        let shunning = self.nodes.entry(of.1).or_insert(fresh);
        if now > shunning.until {
            shunning.doublings = MAX_DOUBLINGS.min(shunning.doublings + 1);
        }
        let leases = match of.0 {
            Part::Machine if planted("forgive a slow machine at once") => 0,
            Part::Machine => FIRST_SHUNNING_FOR_A_MACHINE,
            Part::Copy(_) => FIRST_SHUNNING_FOR_A_COPY,
        };
        shunning.until = shunning.until.max(now + lease * (leases << shunning.doublings));
        !std::mem::replace(&mut fault.is_condemned, true)
    }

    fn note_copy(&mut self, now: Time, lease: Duration, shard: ShardId, node: NodeId) {
        if self.note(now, lease, (Part::Copy(shard), node), lease * COPY_TIMEOUT) {
            reached("coordinator: condemns a copy");
            tracing::warn!(%shard, %node, "a copy keeps failing, and will be placed elsewhere");
        }
    }

    fn note_machines(&mut self, now: Time, lease: Duration, nodes: usize, margin: Duration) {
        let third = nodes.div_ceil(3).min(nodes.saturating_sub(1) / 2);
        let (most, slow) = (third.min(MAX_SLOW_MACHINES + nodes / 50), self.slowness.slow(margin));
        for &(node, timeout) in &slow {
            // One that is still shunned has nothing to lose, so it takes nothing from the burst.
            let is_shunned = self.is_shunned(now, node);
            let has_room = slow.len() <= third
                && self.slow_nodes().count() < most
                && (is_shunned
                    || self.burst_allowed_at - now < ROUND_OF_MACHINES * ROUNDS_IN_A_BURST);
            if (has_room || self.is_slow(node))
                && self.note(now, lease, (Part::Machine, node), timeout)
            {
                reached("coordinator: condemns a slow machine");
                let RoundTrips { median, late_percent } =
                    self.round_trips(node).unwrap_or_default();
                let round_trip_ms = median.as_millis();
                tracing::warn!(
                    round_trip_ms,
                    late_percent,
                    "node {node} is slow, and will be emptied"
                );
                if !is_shunned {
                    self.burst_allowed_at =
                        self.burst_allowed_at.max(now) + ROUND_OF_MACHINES / most as u32;
                }
            }
        }
    }

    fn forgive(&mut self, now: Time, lease: Duration) {
        self.parts.retain(|_, fault| now - fault.seen_at < lease * RECOVERY);
        let longest = lease * (FIRST_SHUNNING_FOR_A_COPY << MAX_DOUBLINGS);
        self.nodes.retain(|_, shunning| now < shunning.until + longest);
    }
}

/// A copy that is being refilled is not failing, however long that takes, since its replacement
/// would need a refill too. Nor is one that is reading its files, which is less work than a refill.
fn is_failing(copy: &&CopyStatus) -> bool {
    match copy.state {
        CopyState::Failed(_) | CopyState::Opening => true,
        CopyState::Current => copy.lag_bytes >= NOTABLE_LAG_BYTES,
        CopyState::Refilling | CopyState::Reading => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a copy that fails for so many leases in every `period` is ever condemned.
    fn is_condemned(failing: u32, period: u32) -> bool {
        let (lease, mut faults) = (Duration::from_secs(1), Faults::default());
        (1..1000).any(|leases| {
            let now = Time(0) + lease * leases;
            faults.forgive(now, lease);
            if leases % period < failing {
                faults.note_copy(now, lease, ShardId(0), NodeId(0));
            }
            faults.reviewed_at = now;
            faults.is_condemned(ShardId(0), NodeId(0))
        })
    }

    #[test]
    fn a_copy_that_looks_well_after_each_refill_is_condemned_and_one_that_stalls_at_times_is_not() {
        assert!(is_condemned(4, 8));
        assert!(!is_condemned(10, 30));
    }
}
