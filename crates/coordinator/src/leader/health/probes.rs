//! Machines that everybody hears, but whose reports may be too large to reach the leader.
//!
//! A heartbeat says if its path to the leader loses large packets. If that goes for most nodes, the
//! fault is the leader's, and it gives way. After a pause, nodes are heard again in any order, so "most"
//! is of all that were heard in the last few seconds, not counting the leader's own pauses.

use std::collections::BTreeMap;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};

use super::facts::Facts;
use super::sickness::Sickness;
use super::timeouts::{SAME_LOSS, broken_after};

/// A single path that loses them may be the fault of either end.
const FEWEST_NODES: usize = 2;
/// For the rest of a longer gap between two reviews, the leader was itself held up.
const REVIEW_GAP_SHARE_OF_LEASE: u32 = 4;

pub(in crate::leader) struct LostProbes {
    /// The leader's node.
    own: NodeId,
    /// Whether shards that have stalled are worth a rollback.
    may_evict: bool,
    reviewed_at: Time,
    /// The clock of `talked_at` and `lost_probes`. It stands still while the leader is held up.
    listened: Time,
    talked_at: BTreeMap<NodeId, Time>,
    /// When each node first and last said that its probes of the leader are lost.
    lost_probes: BTreeMap<NodeId, (Time, Time)>,
    is_leader_cut_off: bool,
}

impl LostProbes {
    pub(super) fn new(own: NodeId, may_evict: bool) -> LostProbes {
        let (reviewed_at, listened, talked_at, lost_probes, is_leader_cut_off) = Default::default();
        LostProbes {
            own,
            may_evict,
            reviewed_at,
            listened,
            talked_at,
            lost_probes,
            is_leader_cut_off,
        }
    }

    pub fn handle_probe_lost(&mut self, node: NodeId) {
        let now = self.listened;
        self.lost_probes.entry(node).or_insert((now, now)).1 = now;
    }

    /// Whether most nodes' probes of the leader have been lost for some seconds.
    pub fn is_leader_cut_off(&self) -> bool {
        self.is_leader_cut_off
    }

    pub fn has_lost_probe(&self, node: NodeId) -> bool {
        self.lost_probes.contains_key(&node)
    }

    /// Counts the nodes whose probes are lost as sick.
    pub(super) fn review(&mut self, facts: Facts, sickness: &mut Sickness) {
        let Facts { now, view, roster, .. } = facts;
        let (lease, nodes) = (facts.grace(), &view.layout.nodes);
        let timeout = broken_after(lease);
        let gap = now - std::mem::replace(&mut self.reviewed_at, now);
        let counts_pauses = planted("forget lost probes in a pause");
        let most = if counts_pauses { gap } else { lease / REVIEW_GAP_SHARE_OF_LEASE };
        let listened = self.listened + gap.min(most);
        self.listened = listened;
        self.lost_probes.retain(|_, (_, last)| listened - *last < lease * SAME_LOSS);
        if self.lost_probes.is_empty() {
            self.is_leader_cut_off = false;
            return;
        }
        let remembers = !planted("count only the nodes heard just now");
        self.talked_at.retain(|_, at| listened - *at < timeout && remembers);
        let talking = nodes.keys().filter(|&&it| roster.is_node_talking(now, it));
        self.talked_at.extend(talking.map(|&it| (it, listened)));

        let is_leaders_fault =
            2 * self.lost_probes.len() >= nodes.len() || sickness.is_out(now, self.own);
        let lasting = self.lost_probes.iter().filter(|(_, it)| it.1 - it.0 > timeout);
        self.is_leader_cut_off =
            2 * lasting.clone().count() > self.talked_at.len().max(FEWEST_NODES);
        if self.is_leader_cut_off {
            reached("coordinator: finds that it is cut off");
        } else if !is_leaders_fault {
            for (&node, _) in lasting {
                let was_out = sickness.is_out(now, node);
                sickness.note_cut_off(now, view, node, self.may_evict);
                if !was_out && sickness.is_out(now, node) {
                    tracing::warn!(
                        "node {node} loses large packets on its path to the leader; check its network"
                    );
                }
            }
        }
    }
}
