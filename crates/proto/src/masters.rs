//! The workers that own shards, which cluster clients know as masters, in order of seniority.
//!
//! A client may have listed them at any time. The *senior* has been listed for longest without a
//! break, so no other is known to more clients.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_dpr::ShardId;

use crate::{Layout, View, WorkerId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Masters(Vec<WorkerId>);

impl Masters {
    /// What they have become under this layout.
    pub fn under(&self, layout: &Layout) -> Masters {
        let shards = ShardId::all(layout.shards.len());
        let mut owners: BTreeSet<_> = shards.map(|shard| layout.owner(shard)).collect();
        let mut next: Vec<_> = self.0.iter().copied().filter(|it| owners.remove(it)).collect();
        next.extend(owners);
        Masters(next)
    }
}

impl View {
    /// Whether a drain has taken the last of a worker's shards.
    #[inline]
    pub fn has_drained(&self, worker: WorkerId) -> bool {
        self.layout.nodes.get(&worker.node).is_some_and(|node| node.is_draining)
            && !self.masters.0.contains(&worker)
    }

    /// A new cluster has recorded none yet, and nor has an earlier release.
    pub fn senior_master(&self) -> WorkerId {
        self.masters.0.first().copied().unwrap_or_else(|| {
            let owners = ShardId::all(self.layout.shards.len()).map(|it| self.layout.owner(it));
            owners.min().expect("a cluster has a shard")
        })
    }
}
