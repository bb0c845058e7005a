//! Workers that the leader hears, but that gateways cannot reach.
//!
//! One gateway's word may be its own machine's fault, so that only shows in the status. With the word
//! of two nodes, the worker's shards are moved away as in a drain, which costs no rollback.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{Incarnation, NodeId, Time};
use tidemark_wire::WorkerId;

use super::Leader;

/// A gateway that has requests for an unreachable worker says so at least twice in this time.
const COMPLAINT_LASTS: Duration = Duration::from_secs(5);
const COMPLAINTS_FOR_A_MOVE: usize = 2;

/// By process, when each node last passed on a gateway's word that it could not reach it.
#[derive(Default)]
pub(super) struct Complaints(BTreeMap<Incarnation, BTreeMap<NodeId, Time>>);

impl Complaints {
    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, nodes| {
            nodes.retain(|_, at| now - *at < COMPLAINT_LASTS);
            !nodes.is_empty()
        });
    }
}

impl Leader {
    /// That a worker which is down cannot be reached is no news, and would outlast its return.
    pub(super) fn handle_unreachable(&mut self, now: Time, from: NodeId, process: Incarnation) {
        let layout = &self.view.layout;
        let named = layout.members().find(|(_, member)| member.incarnation == process);
        if named.is_some_and(|(worker, _)| self.roster.is_up(now, layout, worker)) {
            self.complaints.0.entry(process).or_default().insert(from, now);
        }
    }

    fn complainers(&self, worker: WorkerId) -> impl Iterator<Item = NodeId> + '_ {
        let member = self.view.layout.member(worker);
        let nodes = member.and_then(|member| self.complaints.0.get(&member.incarnation));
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
