//! Workers that the leader hears, but that gateways cannot reach.
//!
//! With the word of two nodes, the worker's shards are moved away as in a drain, which costs no rollback.
//!
//! One node's word may be its own machine's fault. If it names several nodes, that only shows in the
//! status. If it goes on naming just one, the fault lies between the two, and the one named is *avoided*:
//! its shards are moved away too. Such a cut has two ends, so two nodes may be avoided, and never more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Incarnation, NodeId, Time};
use tidemark_wire::{Stage, WorkerId};

use super::{Heard, Leader};

/// A gateway that has requests for an unreachable worker says so at least twice in this time.
const COMPLAINT_LASTS: Duration = Duration::from_secs(5);
const COMPLAINTS_FOR_A_MOVE: usize = 2;
/// A gateway that is cut off from several nodes has named another by then.
const AVOID_AFTER: Duration = Duration::from_secs(5);
/// How long after the last complaint a node is still avoided, so that a cut that flaps moves its shards once.
const AVOID_FOR: Duration = Duration::from_secs(60);
const MAX_AVOIDED: usize = 2;
/// With no memory limit, a node is trusted with this much more than the loss of one machine would give it.
const SPARE_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub(super) struct Complaints {
    /// By process, when each node first and last passed on a gateway's word that it could not reach it.
    runs: BTreeMap<Incarnation, BTreeMap<NodeId, (Time, Time)>>,
    /// With when each was last complained of.
    avoided: BTreeMap<NodeId, Time>,
}

impl Leader {
    pub(super) fn review_complaints(&mut self, now: Time) {
        self.complaints.avoided.retain(|_, at| now - *at < AVOID_FOR);
        self.complaints.runs.retain(|_, nodes| {
            nodes.retain(|_, (_, last)| now - *last < COMPLAINT_LASTS);
            !nodes.is_empty()
        });
        if self.complaints.runs.is_empty() {
            return;
        }
        let (mut named, mut lasting) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        for (worker, member) in self.view.layout.members() {
            // The word of two nodes moves its shards in any case.
            let (node, is_lone) = (worker.node, !self.is_unreachable(worker));
            let runs = self.complaints.runs.get(&member.incarnation).into_iter().flatten();
            for (&from, &(first, last)) in runs.filter(|&(&from, _)| from != node) {
                named.entry(from).or_default().insert(node);
                lasting.extend((is_lone && last - first >= AVOID_AFTER).then_some((from, node)));
                self.complaints.avoided.entry(node).and_modify(|at| *at = last.max(*at));
            }
        }
        for (from, node) in lasting {
            if named[&from].len() == 1 && !self.is_avoided(node) && self.may_avoid_another() {
                reached("coordinator: avoids a node that one other cannot reach");
                tracing::warn!(
                    "a gateway cannot reach node {node}, as node {from} reports; moving its shards away"
                );
                self.complaints.avoided.insert(node, now);
            }
        }
    }

    /// A node that ran out of memory would fail every gateway, and the cut fails only two.
    fn may_avoid_another(&self) -> bool {
        let nodes = self.view.layout.nodes.values().filter(|node| !node.is_draining).count();
        let avoided = self.complaints.avoided.len() + 1;
        if avoided > MAX_AVOIDED || avoided >= nodes {
            return false;
        }
        let size = |heard: &Heard| {
            Some(heard.state.as_ref().filter(|it| it.stage == Stage::Serving)?.memory_bytes)
        };
        let Some(bytes) = self.heard.iter().map(size).sum::<Option<u64>>() else { return false };
        let room = match self.config.max_memory_bytes {
            Some(limit) => limit / 4 * 3,
            None => bytes / (nodes - 1) as u64 + SPARE_BYTES,
        };
        bytes / (nodes - avoided) as u64 <= room
    }

    pub(super) fn is_avoided(&self, node: NodeId) -> bool {
        self.complaints.avoided.contains_key(&node)
    }

    /// That a worker which is down cannot be reached is no news, and would outlast its return.
    pub(super) fn handle_unreachable(&mut self, now: Time, from: NodeId, process: Incarnation) {
        let layout = &self.view.layout;
        let named = layout.members().find(|(_, member)| member.incarnation == process);
        if named.is_some_and(|(worker, _)| self.roster.is_up(now, layout, worker)) {
            let runs = self.complaints.runs.entry(process).or_default();
            runs.entry(from).or_insert((now, now)).1 = now;
        }
    }

    fn complainers(&self, worker: WorkerId) -> impl Iterator<Item = NodeId> + '_ {
        let member = self.view.layout.member(worker);
        let nodes = member.and_then(|member| self.complaints.runs.get(&member.incarnation));
        nodes.into_iter().flat_map(|nodes| nodes.keys().copied())
    }

    pub(super) fn is_unreachable(&self, worker: WorkerId) -> bool {
        self.complainers(worker).filter(|&node| node != worker.node).count()
            >= COMPLAINTS_FOR_A_MOVE
    }

    pub(super) fn reach_problem(&self, worker: WorkerId) -> Option<String> {
        let node = self.complainers(worker).next()?;
        Some(format!("a gateway cannot reach {worker}, as node {node} reports; check the network"))
    }
}
