//! Which nodes count as the cluster's, and the rule that none of them confirms a change alone.
//!
//! A node has left the cluster once it is drained and a coordinator has started with a config that
//! lacks it. So only an operator makes a cluster of one machine.
//!
//! The store may go back together with any one node's disk, and nothing would then show that a change
//! which only they had is missing. So while there are two members, two nodes accept each change, and the
//! witnesses never become fewer. With one copy an operator may waive that for one outage, which is how
//! shards are drained out of the memory of a node whose disk has died.

use tidemark_dpr::NodeId;
use tidemark_dpr::probe::planted;
use tidemark_proto::Layout;

use super::CoordinatorConfig;
use super::witnesses::{Marking, Nodes};

/// Which node may confirm a change that no other has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Alone {
    /// The cluster has only one.
    #[default]
    OnlyMember,
    Nobody,
    /// An operator has allowed it, until another witness accepts a change.
    Allowed(NodeId),
}

pub(super) fn is_drained(layout: &Layout, node: NodeId) -> bool {
    layout.nodes.get(&node).is_none_or(|it| it.is_draining) && !holds_a_copy(layout, node)
}

fn holds_a_copy(layout: &Layout, node: NodeId) -> bool {
    layout.shards.iter().any(|at| at.copies.contains(&node))
}

/// The nodes that have not left, including those in the config that have yet to join.
fn members<'a>(config: &'a CoordinatorConfig, layout: &'a Layout) -> impl Iterator<Item = NodeId> {
    let is_in_use = |node: &NodeId| !is_drained(layout, *node);
    let has_not_left = move |node: &NodeId| is_in_use(node) || !planted("a drained node has left");
    let listed = config.nodes.iter().copied().filter(has_not_left);
    listed.chain(layout.nodes.keys().copied().filter(is_in_use))
}

pub(super) fn has_two_members(config: &CoordinatorConfig, layout: &Layout) -> bool {
    let mut members = members(config, layout);
    members.next().is_some_and(|first| members.any(|it| it != first))
        && !planted("one machine goes on alone")
}

/// The nodes that a leader should be able to hear. One that is draining may have been switched off. One
/// that holds no copy, and is not `present` as a witness or on a link, may have died long ago.
pub(super) fn nodes_at_work(layout: &Layout, is_present: impl Fn(NodeId) -> bool) -> Nodes {
    let staying = layout.nodes.iter().filter(|(_, it)| !it.is_draining).map(|(&node, _)| node);
    let (mut nodes, absent): (Nodes, Nodes) = staying.partition(|&node| is_present(node));
    if planted("a long-dead node counts") {
        nodes.extend(absent);
    } else if !absent.is_empty() {
        let copies = layout.shards.iter().flat_map(|at| at.copies.iter());
        nodes.extend(copies.filter(|node| absent.contains(node)));
    }
    nodes
}

/// The nodes that a check hears, if the record's witnesses alone leave room for doubt.
///
/// One that the record does not know is needed only beside a single witness, which may have been the
/// whole cluster when that was written. One that holds no copy and is no longer in the config has been
/// replaced, though nobody drained it.
pub(super) fn nodes_to_hear(
    config: &CoordinatorConfig,
    layout: &Layout,
    marking: &Marking,
) -> Nodes {
    let is_needed = |node: &NodeId| layout.nodes.contains_key(node) || marking.witnesses.len() == 1;
    let is_kept = |node: &NodeId| config.nodes.contains(node) || holds_a_copy(layout, *node);
    members(config, layout).filter(is_needed).filter(is_kept).collect()
}
