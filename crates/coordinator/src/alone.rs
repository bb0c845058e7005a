//! With one copy, the machine with an embedded store confirms nothing alone.
//!
//! Its store and its witness go back together, so nothing on its disk could show that a change which
//! only they had is missing. While the cluster has another node, there are therefore two rules:
//!
//! 1. A change is announced only once another node has accepted it.
//! 2. A record whose only witness is that machine is claimed only once every other node has reported,
//!    since any of them may have become a witness later.
//!
//! A node has left the cluster once it is drained and a coordinator has started with a config that
//! lacks it. So only an operator makes a cluster of one machine. An operator may also waive rule 1 for
//! one outage, which is how shards are drained out of the memory of a node whose disk has died.

use tidemark_dpr::NodeId;
use tidemark_dpr::probe::planted;
use tidemark_proto::Layout;

use super::CoordinatorConfig;
use super::record::Record;
use super::witnesses::Nodes;

pub(super) fn is_drained(layout: &Layout, node: NodeId) -> bool {
    layout.nodes.get(&node).is_none_or(|it| it.is_draining)
        && !layout.shards.iter().any(|at| at.copies.contains(&node))
}

/// The cluster's other nodes, if this machine's disk may hold the store and the only copy of a shard.
fn other_nodes(config: &CoordinatorConfig, layout: &Layout) -> Nodes {
    let is_exposed = !config.is_store_shared && config.settings.copies == 1;
    if !is_exposed || planted("the store's machine goes on alone") {
        return Nodes::new();
    }
    let is_in_use = |node: &NodeId| !is_drained(layout, *node);
    let listed = config
        .nodes
        .iter()
        .copied()
        .filter(|it| is_in_use(it) || !planted("a drained node has left"));
    let in_use = layout.nodes.keys().copied().filter(is_in_use);
    listed.chain(in_use).filter(|&node| node != config.node).collect()
}

/// This coordinator's node, if rule 1 applies to it.
pub(super) fn barred_node(config: &CoordinatorConfig, layout: &Layout) -> Option<NodeId> {
    (!other_nodes(config, layout).is_empty()).then_some(config.node)
}

/// The nodes that rule 2 has a claim of this record wait for.
pub(super) fn nodes_to_hear(config: &CoordinatorConfig, record: &Record) -> Nodes {
    let is_only_witness = record.marking.witnesses.iter().eq([&config.node]);
    match is_only_witness && !planted("an only witness vouches for its own store") {
        true => other_nodes(config, &record.view.layout),
        false => Nodes::new(),
    }
}
