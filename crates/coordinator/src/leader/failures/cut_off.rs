//! Machines that everybody hears, but whose workers cannot send their logs to other nodes, or their
//! reports to the leader.
//!
//! A worker names the replica hosts that it cannot reach. That is held against its own machine only
//! where the host is up, and keeps up with another owner's log.
//!
//! A heartbeat says if its path to the leader loses large packets. If that goes for most nodes, the
//! fault is the leader's, and it gives way. After a pause, nodes are heard again in any order, so "most"
//! is of all that were heard in the last few seconds, not counting the leader's own pauses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{CopyState, WorkerId};

use crate::leader::context::Context;

/// A shard commits without one of its copies, and a single broken path may be the fault of either end.
const UNREACHED_NODES: usize = 2;
/// A host that has just come back is probed again well within this time, and every node probes the leader.
const MIN_TIMEOUT: Duration = Duration::from_secs(3);
const TIMEOUT_LEASES: u32 = 5;
/// A probe takes this long to count as lost, so a node that says so again sooner speaks of the same one.
const SAME_LOSS_LEASES: u32 = 2;
/// For the rest of a longer gap between two reviews, the leader was itself held up.
const REVIEW_GAP_SHARE_OF_LEASE: u32 = 4;

#[derive(Default)]
pub struct CutOffs {
    /// For each worker, the hosts that it cannot reach, and since when that has been held against it.
    hosts: BTreeMap<WorkerId, BTreeMap<WorkerId, Time>>,
    reviewed_at: Time,
    /// The clock of `talked_at` and `lost_probes`. It stands still while the leader is held up.
    listened: Time,
    talked_at: BTreeMap<NodeId, Time>,
    /// When each node first and last said that its probes of the leader are lost.
    lost_probes: BTreeMap<NodeId, (Time, Time)>,
    is_leader_cut_off: bool,
}

impl CutOffs {
    pub fn handle_probe_lost(&mut self, node: NodeId) {
        let now = self.listened;
        self.lost_probes.entry(node).or_insert((now, now)).1 = now;
    }

    pub fn handle_report(&mut self, now: Time, worker: WorkerId, hosts: Vec<WorkerId>) {
        let known = self.hosts.remove(&worker).unwrap_or_default();
        for host in hosts {
            self.hosts
                .entry(worker)
                .or_default()
                .insert(host, known.get(&host).copied().unwrap_or(now));
        }
    }

    /// Whether most nodes' probes of the leader have been lost for some seconds.
    pub fn is_leader_cut_off(&self) -> bool {
        self.is_leader_cut_off
    }

    pub fn has_lost_probe(&self, node: NodeId) -> bool {
        self.lost_probes.contains_key(&node)
    }

    /// Counts the nodes that are cut off as sick.
    pub fn review(&mut self, cx: &mut Context, now: Time) {
        let timeout = MIN_TIMEOUT.max(cx.view.settings.grace() * TIMEOUT_LEASES);
        self.review_hosts(cx, now, timeout);
        self.review_probes(cx, now, timeout);
        if self.is_leader_cut_off {
            reached("coordinator: finds that it is cut off");
        }
    }

    fn review_probes(&mut self, cx: &mut Context, now: Time, timeout: Duration) {
        let (lease, nodes) = (cx.view.settings.grace(), &cx.view.layout.nodes);
        let gap = now - std::mem::replace(&mut self.reviewed_at, now);
        let counts_pauses = planted("forget lost probes in a pause");
        let most = if counts_pauses { gap } else { lease / REVIEW_GAP_SHARE_OF_LEASE };
        let listened = self.listened + gap.min(most);
        self.listened = listened;
        self.lost_probes.retain(|_, (_, last)| listened - *last < lease * SAME_LOSS_LEASES);
        if self.lost_probes.is_empty() {
            self.is_leader_cut_off = false;
            return;
        }
        let remembers = !planted("count only the nodes heard just now");
        self.talked_at.retain(|_, at| listened - *at < timeout && remembers);
        let talking = nodes.keys().filter(|&&it| cx.roster.is_node_talking(now, it));
        self.talked_at.extend(talking.map(|&it| (it, listened)));

        let is_leaders_fault =
            2 * self.lost_probes.len() >= nodes.len() || cx.sickness.is_out(now, cx.config.node);
        let lasting = self.lost_probes.iter().filter(|(_, it)| it.1 - it.0 > timeout);
        self.is_leader_cut_off =
            2 * lasting.clone().count() > self.talked_at.len().max(UNREACHED_NODES);
        if !is_leaders_fault && !self.is_leader_cut_off {
            for (&node, _) in lasting {
                blame(cx, now, node, "loses large packets on its path to the leader");
            }
        }
    }

    fn review_hosts(&mut self, cx: &mut Context, now: Time, timeout: Duration) {
        let is_up = |worker| cx.roster.is_up(now, &cx.view.layout, worker);
        let (mut working, mut unreached) = (None, BTreeMap::<_, BTreeSet<_>>::new());
        for (&worker, hosts) in &mut self.hosts {
            for (&host, since) in hosts {
                let mut works =
                    || working.get_or_insert_with(|| working_hosts(cx, now)).contains(&host);
                if !(is_up(host) && is_up(worker) && works()) {
                    *since = now;
                } else if now - *since > timeout && !planted("overlook a one-way cut") {
                    unreached.entry(worker.node).or_default().insert(host.node);
                }
            }
        }
        unreached.retain(|_, nodes| nodes.len() >= UNREACHED_NODES);
        for (node, others) in unreached {
            let others: Vec<u16> = others.iter().map(|node| node.0).collect();
            blame(cx, now, node, &format!("cannot reach the workers of nodes {others:?}"));
        }
    }
}

fn blame(cx: &mut Context, now: Time, node: NodeId, fault: &str) {
    let was_out = cx.sickness.is_out(now, node);
    cx.sickness.note_cut_off(now, &cx.view, node, cx.config.evict_stalled_after.is_some());
    if !was_out && cx.sickness.is_out(now, node) {
        tracing::warn!("node {node} {fault}; check its network");
    }
}

/// The workers that keep a current copy of another node's shard.
fn working_hosts(cx: &Context, now: Time) -> BTreeSet<WorkerId> {
    let (layout, mut hosts) = (&cx.view.layout, BTreeSet::new());
    for state in cx.heard.iter().filter_map(|heard| heard.state.as_ref()) {
        let owner = layout.owner(state.shard);
        let current = state.copies.iter().filter(|it| it.state == CopyState::Current);
        if cx.roster.is_up(now, layout, owner) {
            let remote = current.filter(|copy| copy.node != owner.node);
            hosts.extend(remote.map(|copy| layout.worker_on(copy.node, state.shard)));
        }
    }
    hosts
}
