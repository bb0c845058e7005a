//! A shard's part in a [backup](crate::backups).

use crate::payload::pack;
use tidemark_dpr::{Chains, ChainsCursor, Version};
use tidemark_proto::{BackupPart, Link};
use tidemark_store::SnapshotCursor;

/// One shard's tap. It ends if the shard leaves this worker, or if the world-line ends.
pub(crate) struct Tap {
    pub link: Link,
    /// The snapshot has the keys and then the chains. Each is `None` once that part has ended.
    pub keys: Option<SnapshotCursor>,
    pub chains: Option<ChainsCursor>,
    /// False for a backup that an older release takes.
    pub has_chains: bool,
    /// Sealed since the worker was last tended.
    pub blocks: Vec<BackupPart>,
}

impl Tap {
    /// Call it before `chains` are sealed.
    pub fn note_sealed(&mut self, version: Version, effects: &[u8], chains: &Chains) {
        let block = self.payload(effects.to_vec(), |out| chains.write_open_version(out));
        if !block.is_empty() {
            self.blocks.push(BackupPart::Block(version, block.into()));
        }
    }

    pub fn payload(&self, effects: Vec<u8>, write_chains: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        if self.has_chains { pack(effects, write_chains).0 } else { effects }
    }
}
