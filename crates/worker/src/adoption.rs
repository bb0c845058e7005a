//! Carrying on a dead worker's shards from its [tail](super::tail), until all that it ran is committed.
//!
//! An adopted shard has its predecessor's epoch, versions and blocks, and no data. So it reports,
//! flushes and rolls back like any other, but nothing may read its store: no request, snapshot,
//! backup or later epoch.

use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{CopyState, CopyStatus, Phase, Stage};

use super::Worker;
use super::ownership::place;
use super::shard::Shard;
use super::tail::Inheritance;

/// How long copies may neither make progress nor take a block. Every commit waits meanwhile.
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct Adoption {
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
    pub fn awaits_own_disk(&self, shard: &Shard, node: NodeId, now: Time) -> bool {
        shard.writer.copies().any(|copy| copy.node == node && !is_out(&copy))
            && !shard.writer.holds(node, shard.writer.committed())
            && now - shard.reported.1.max(shard.writer.copy_worked_at(node)) <= TIMEOUT
    }
}

impl Worker {
    /// Once this process is admitted, takes on the epochs in its tail that have not ended.
    pub(super) fn adopt(&mut self, now: Time) {
        let is_admitted = self.admitted_view().is_some();
        let Some((tail, view)) = self.tail.as_mut().zip(self.view.as_ref()).filter(|_| is_admitted)
        else {
            return;
        };
        let Some(Inheritance { cluster, worldline, shards }) = tail.take_inheritance() else {
            return;
        };
        for mut shard in shards.into_iter().filter(|_| cluster == view.cluster) {
            let (placement, cut) =
                (&view.layout.shards[shard.id.index()], view.frontier.cut[shard.id]);
            if placement.epoch != shard.epoch || matches!(placement.phase, Phase::Loading(_)) {
                continue;
            }
            reached("tail: a shard is adopted");
            if worldline == view.frontier.worldline || planted("adopt into the view's world-line") {
                shard.commit(cut, &mut self.garbage);
            } else {
                reached("tail: is from before a rollback");
                shard.roll_back(cut, view.frontier.worldline, now, &mut self.garbage);
            }
            shard.reported = (shard.writer.committed(), now);
            place(&mut shard, placement, now);
            self.copies.note_files(shard.id, view.revision);
            self.shards.insert(shard);
        }
        self.uplink.send_states_soon();
    }

    pub fn is_adopting(&self) -> bool {
        self.is_yet_to_adopt() || self.shards.iter().any(|shard| shard.adoption.is_some())
    }

    /// Whether shards may be in service in this worker's name that it has yet to take on.
    pub(super) fn is_yet_to_adopt(&self) -> bool {
        self.tail.as_ref().is_some_and(|tail| tail.has_inheritance())
    }
}
