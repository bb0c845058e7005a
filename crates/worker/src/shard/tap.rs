//! A shard's part in a [backup](crate::backups).

use std::collections::VecDeque;

use tidemark_dpr::{Version, WorldLine};
use tidemark_proto::{BackupPart, Link};
use tidemark_store::SnapshotCursor;

/// One shard's tap. It ends if the shard leaves this worker.
pub(crate) struct Tap {
    pub link: Link,
    /// `None` once the snapshot has ended.
    pub cursor: Option<SnapshotCursor>,
    /// The cursor before the first step that could show each version, until that is committed.
    pub earlier: VecDeque<(Version, SnapshotCursor)>,
    /// Since the worker was last tended.
    pub parts: Vec<BackupPart>,
}

impl Tap {
    pub fn note_sealed(&mut self, version: Version, effects: &[u8]) {
        if !effects.is_empty() {
            self.parts.push(BackupPart::Block(version, effects.to_vec().into()));
        }
    }

    pub fn roll_back(&mut self, worldline: WorldLine, kept: Version) {
        if let Some((_, cursor)) = self.earlier.drain(..).find(|(shown, _)| *shown > kept) {
            self.cursor = Some(cursor);
        }
        self.parts.push(BackupPart::RolledBack(worldline, kept));
    }
}
