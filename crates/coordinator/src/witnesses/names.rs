//! The part of the record that names each node's disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_dpr::NodeId;
use tidemark_dpr::probe::planted;
use tidemark_proto::Stamp;

use super::Nodes;

/// Shared, since every change copies it and few alter it.
pub(crate) type Stamps = Arc<BTreeMap<NodeId, Stamp>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskNames {
    /// A node has none until its first start has been counted, or the first since an upgrade or a rewind.
    pub stamps: Stamps,
    /// The nodes to which this very change gave another disk. Such a disk has no vote on its own
    /// admission, or it and the disk that it replaces could each be part of a majority.
    pub new: Nodes,
}

impl DiskNames {
    /// Whether a disk with this stamp speaks for `node`.
    pub fn is_on_record(&self, node: NodeId, stamp: Option<Stamp>) -> bool {
        let continues = |&named| stamp.is_some_and(|it| it.continues(named));
        self.stamps.get(&node).is_none_or(continues) && !self.new.contains(&node)
    }

    /// For the change after this one.
    pub fn next(&self, stamps: &Stamps) -> DiskNames {
        let mut new = Nodes::new();
        if *stamps != self.stamps && !planted("a new disk is on record at once") {
            let is_other =
                |node, now: &Stamp| self.stamps.get(node).is_some_and(|it| it.id != now.id);
            new.extend(stamps.iter().filter(|&(node, now)| is_other(node, now)).map(|it| it.0));
        }
        DiskNames { stamps: stamps.clone(), new }
    }
}
