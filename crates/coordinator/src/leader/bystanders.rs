//! Gives the record to the nodes that are not witnesses.
//!
//! An old store names the witnesses of its day, so every group that there has ever been must go on
//! refusing its own old record. Any node may be of such a group. Each therefore accepts the record after
//! each of its starts, which `healthy` waits for, and after each change of witnesses, which a drain waits
//! for. They also take turns to accept it again. That mends a disk which has changed under a running
//! node, and keeps what each disk [shows to be committed](crate::disputes) recent.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Edition, Join};

use super::context::Context;
use crate::members::is_drained;
use crate::witnesses::{Marking, Nodes, Witnesses};

/// Each is sent the whole record, so a large cluster's are told a few at a time.
const MAX_AT_ONCE: usize = 16;
const BYTES_PER_REVIEW: usize = 300_000;
const TURN_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Bystanders {
    /// The newest record that each node is known to hold, whether or not it is a witness.
    held: BTreeMap<NodeId, Edition>,
    /// The nodes that have accepted none since they started.
    started: Nodes,
    /// Those that are being shown the record.
    pub shown: Nodes,
    /// Whose turn it last was, and when the next comes.
    turn: (Option<NodeId>, Time),
}

impl Bystanders {
    /// A start is counted only once the node has accepted a record.
    pub fn handle_join(&mut self, join: &Join) {
        let node = join.worker.node;
        if join.disk.state.needs_count {
            self.started.insert(node);
            self.held.remove(&node);
        } else if let Some(mark) = join.mark.filter(|_| !self.started.contains(&node)) {
            let held = self.held.entry(node).or_insert(mark);
            *held = std::cmp::max_by_key(*held, mark, Edition::age_order);
        }
    }

    pub fn handle_accepted(&mut self, node: NodeId, edition: Edition) {
        self.started.remove(&node);
        self.shown.remove(&node);
        self.held.insert(node, edition);
    }

    /// Whether the node has accepted no record since it started.
    pub fn is_unmended(&self, node: NodeId) -> bool {
        self.started.contains(&node) && !planted("only witnesses are given the record")
    }

    /// Such a node that runs. A drained one whose disk takes no writes is as good as switched off.
    pub fn first_unmended(&self, cx: &Context, witnesses: &Witnesses) -> Option<NodeId> {
        let is_gone = |node| {
            cx.roster.links_to(node).is_empty()
                || (witnesses.has_failed(node) && is_drained(&cx.view.layout, node))
        };
        self.started.iter().copied().find(|&node| self.is_unmended(node) && !is_gone(node))
    }

    /// Whether the node is known to hold a record that names the present witnesses.
    pub fn knows_witnesses(&self, node: NodeId, stored: &Marking) -> bool {
        self.held.get(&node).is_some_and(|it| it.age_order() >= stored.since.age_order())
    }

    /// Chooses whom to show the record. One whose disk is slow is still asked, but holds up no other.
    pub fn review(&mut self, cx: &Context, now: Time, stored: &Marking, witnesses: &Witnesses) {
        if planted("only witnesses are given the record") {
            return;
        }
        let may_be_told = |node: &NodeId| {
            stored.audience().all(|it| it != *node) && !cx.roster.links_to(*node).is_empty()
        };
        self.shown.retain(may_be_told);
        let busy = self.shown.iter().filter(|&&node| !witnesses.is_overdue(now, node)).count();
        let nodes = || cx.view.layout.nodes.keys().copied();
        let is_due = |node: &NodeId| {
            !self.knows_witnesses(*node, stored) && !self.shown.contains(node) && may_be_told(node)
        };
        let mut due: Vec<_> =
            nodes().filter(is_due).take(MAX_AT_ONCE.saturating_sub(busy)).collect();
        let (last, next_at) = self.turn;
        if let Some(&first) = due.first() {
            reached("coordinator: gives the record to a node that is no witness");
            let bytes_each = witnesses.record_bytes() * cx.roster.links_to(first).len();
            due.truncate((BYTES_PER_REVIEW / bytes_each.max(1)).max(1));
        } else if now >= next_at {
            let next = nodes().filter(|&node| Some(node) > last).chain(nodes()).find(may_be_told);
            due.extend(next);
            self.turn = (next, now + TURN_EVERY);
        }
        self.shown.extend(due);
    }
}
