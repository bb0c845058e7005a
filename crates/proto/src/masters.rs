//! The workers that own shards, which cluster clients know as masters, oldest first.
//!
//! A client may have listed them at any time. The *oldest master* has been listed for longest without a
//! break, so no other is known to more clients.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_dpr::ShardId;

use crate::{Layout, View, WorkerId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Masters {
    /// Each with the number of the change that listed it.
    listed: Vec<(WorkerId, u64)>,
    /// For each that has ever left the list, the number of the change that first listed it.
    first_listed: BTreeMap<WorkerId, u64>,
}

impl Masters {
    /// What they have become under this layout.
    pub fn under(&self, layout: &Layout) -> Masters {
        self.with(ShardId::all(layout.shards.len()).map(|shard| layout.owner(shard)).collect())
    }

    fn with(&self, mut owners: BTreeSet<WorkerId>) -> Masters {
        let numbers = self.listed.iter().map(|it| it.1).chain(self.first_listed.values().copied());
        let number = numbers.max().map_or(0, |last| last + 1);
        let mut next = self.clone();
        for (worker, since) in next.listed.extract_if(.., |it| !owners.remove(&it.0)) {
            next.first_listed.entry(worker).or_insert(since);
        }
        next.listed.extend(owners.into_iter().map(|worker| (worker, number)));
        next
    }

    pub fn has_had_breaks(&self) -> bool {
        !self.first_listed.is_empty()
    }

    /// Whether an earlier list may have had this worker, and not the oldest master.
    pub fn predates_oldest(&self, worker: WorkerId) -> bool {
        let both = self.first_listed.get(&worker).zip(self.listed.first());
        both.is_some_and(|(first, (_, oldest_since))| first < oldest_since)
    }
}

impl View {
    /// Whether a drain has taken the last of a worker's shards.
    #[inline]
    pub fn has_drained(&self, worker: WorkerId) -> bool {
        self.layout.nodes.get(&worker.node).is_some_and(|node| node.is_draining)
            && self.masters.listed.iter().all(|it| it.0 != worker)
    }

    /// A new cluster has recorded none yet, and nor has an earlier release.
    pub fn oldest_master(&self) -> WorkerId {
        self.masters.listed.first().map(|it| it.0).unwrap_or_else(|| {
            let owners = ShardId::all(self.layout.shards.len()).map(|it| self.layout.owner(it));
            owners.min().expect("a cluster has a shard")
        })
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::NodeId;

    use super::*;

    fn workers(bits: u16) -> BTreeSet<WorkerId> {
        let nodes = (0..3).filter(|node| bits >> node & 1 == 1);
        nodes.map(|node| WorkerId { node: NodeId(node), index: 0 }).collect()
    }

    #[test]
    fn every_master_of_a_list_that_lacks_the_oldest_knows_that_it_may() {
        for history in 0..1 << 15 {
            let lists = (0..5).map(|step| workers(history >> (3 * step)));
            let lists: Vec<_> = lists.filter(|it| !it.is_empty()).collect();
            let masters = lists.iter().fold(Masters::default(), |all, it| all.with(it.clone()));
            for list in lists.iter().filter(|it| !it.contains(&masters.listed[0].0)) {
                assert!(list.iter().all(|&it| masters.predates_oldest(it)), "{lists:?}");
            }
        }
    }

    #[test]
    fn no_list_lacks_an_oldest_master_that_has_been_there_from_the_start() {
        let lists = [0b111, 0b110, 0b111, 0b101, 0b111].map(workers);
        let masters = lists.into_iter().fold(Masters::default(), |all, it| all.with(it));
        assert!(!workers(0b111).into_iter().any(|it| masters.predates_oldest(it)));
    }
}
