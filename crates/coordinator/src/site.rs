//! Noticing that a store is being opened at other addresses than those it was written at.
//!
//! The record names each worker's address, and all that is announced is dialled: by gateways, by
//! native clients and by owners that look for their copies. If the cluster's directory has been
//! copied, those addresses are the original's. So the record forgets them before it is announced.
//!
//! With a shared store it refuses instead, if another coordinator is writing or its own disk is a
//! copy, since that store is still the original's.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use tidemark_dpr::NodeId;
use tidemark_proto::{Layout, Member, WorkerId, Zones};

/// Where this coordinator's config says that the cluster runs. The default trusts every address.
#[derive(Clone, Debug, Default)]
pub struct Site {
    pub cluster_name: String,
    /// The address of each node's first worker.
    pub nodes: BTreeMap<NodeId, SocketAddr>,
    /// The nodes that run a coordinator.
    pub coordinators: Vec<NodeId>,
    /// Where others reach this coordinator.
    pub address: Option<SocketAddr>,
    /// Whether this node's disk is a copy of one that ran at another address.
    pub is_copy: bool,
    /// For a new cluster. Later each node names its own zone as it joins.
    pub zones: Zones,
}

impl Site {
    /// The address of a worker on record, if the record shows the cluster to be somewhere else.
    ///
    /// The config may be out of date about other nodes, so it is `own` that decides. If that has no
    /// worker on record, any node that is where the config says will do.
    pub(super) fn elsewhere(&self, own: NodeId, layout: &Layout) -> Option<SocketAddr> {
        let has_own = layout.members().any(|(worker, _)| worker.node == own);
        let judged = || layout.members().filter(|(worker, _)| worker.node == own || !has_own);
        let (_, member) = judged().next()?;
        (!judged().any(|(worker, it)| self.lists(worker, it))).then_some(member.address)
    }

    /// Whether the config has that worker's node, at that address.
    pub(super) fn lists(&self, worker: WorkerId, member: Member) -> bool {
        self.nodes.is_empty() || self.nodes.get(&worker.node) == Some(&member.node_address(worker))
    }
}
