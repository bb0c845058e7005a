//! Which sets of a shard's copies outlast one failure, and so are enough for a commit.
//!
//! The owner's writer, the leader's check of a mirror's offer, and placement all ask this.

use tidemark_dpr::probe::planted;
use tidemark_dpr::{NodeId, ShardId};

use crate::{Copies, View};

#[derive(Clone, Debug)]
pub struct CopyQuorum {
    needed: usize,
    /// Each copy that may fail together with an earlier one, paired with the first of their zone.
    twins: Vec<(NodeId, NodeId)>,
}

impl CopyQuorum {
    /// For copies that fail one at a time.
    pub fn any(needed: usize) -> CopyQuorum {
        CopyQuorum { needed, twins: Vec::new() }
    }

    /// In a cluster that can outlast a zone, the copies of one zone count as one, unless the leader has
    /// recorded that no other zone has a working copy.
    pub fn of(view: &View, shard: ShardId) -> CopyQuorum {
        let View { zones, layout, settings, in_one_zone, .. } = view;
        let placement = &layout.shards[shard.index()];
        let twins = zones.twins(&placement.copies).collect();
        let by_zone = CopyQuorum { needed: settings.copies, twins };
        let counted = placement.copies.iter().copied().filter(|&it| Some(it) != placement.retiring);
        let counts_zones = !by_zone.twins.is_empty()
            && !in_one_zone.contains(&shard)
            && by_zone.is_met_by(counted)
            && zones.are_enough_among(layout.nodes.keys().copied())
            && !planted("commit in one zone");
        if counts_zones { by_zone } else { CopyQuorum::any(settings.copies) }
    }

    /// No node may be given twice.
    pub fn is_met_by(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        let mut zones = Copies::new();
        for node in nodes {
            let zone = self.twins.iter().find(|it| it.0 == node).map_or(node, |it| it.1);
            zones.extend((!zones.contains(&zone)).then_some(zone));
        }
        zones.len() >= self.needed
    }
}
