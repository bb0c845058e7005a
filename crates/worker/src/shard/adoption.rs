//! Adoption: a successor takes over a dead worker's shards from its [tail](crate::tail), until all
//! that the dead worker ran is committed.
//!
//! An adopted shard has its predecessor's epoch, versions and blocks, and no data. So it reports,
//! flushes and rolls back like any other, but nothing may read its store: no request, snapshot,
//! backup or later epoch.

use std::time::Duration;

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{CopyState, CopyStatus, Stage};

use crate::shard::Shard;

/// How long copies may neither make progress nor take a block. Every commit waits meanwhile.
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(crate) struct Adoption {
    /// If not, it has nothing to persist, and its copies are left unopened.
    pub has_blocks: bool,
    /// How many copies must hold a block.
    pub copies: usize,
}

fn is_out(copy: &CopyStatus) -> bool {
    matches!(copy.state, CopyState::Refilling | CopyState::Failed(_))
}

impl Adoption {
    /// Too few copies can take its blocks, or they have taken too long. It has no data to refill one.
    pub fn stage(&self, shard: &Shard, now: Time) -> Stage {
        let writer = &shard.writer;
        let is_persisted = writer.tip() == writer.committed() || writer.is_persisted(writer.tip());
        let is_hopeless = writer.copies().filter(|copy| !is_out(copy)).count() < self.copies;
        let is_late = now - shard.reported.1 > TIMEOUT;
        if !is_persisted && (is_hopeless || is_late) { Stage::Abandoned } else { Stage::Adopted }
    }

    /// Whether a shard that is all committed should wait for the disk from which it will be loaded.
    pub fn awaits_disk(&self, shard: &Shard, node: NodeId, now: Time) -> bool {
        shard.writer.copies().any(|copy| copy.node == node && !is_out(&copy))
            && !shard.writer.holds(node, shard.writer.committed())
            && now - shard.reported.1.max(shard.writer.copy_worked_at(node)) <= TIMEOUT
    }
}
