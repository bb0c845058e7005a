//! A shard's part in a [backup](crate::backups).

use std::collections::VecDeque;

use tidemark_dpr::{Chains, ChainsCursor, Version, WorldLine};
use tidemark_proto::{BackupPart, Link};
use tidemark_store::{SnapshotCursor, Store};

use crate::payload::pack;

/// How far a tap's snapshot has got. It has the keys, and then the chains.
#[derive(Clone)]
pub(crate) struct TapCursor {
    keys: SnapshotCursor,
    has_all_keys: bool,
    chains: ChainsCursor,
}

impl TapCursor {
    pub fn new(keys: SnapshotCursor) -> TapCursor {
        TapCursor { keys, has_all_keys: false, chains: ChainsCursor::default() }
    }

    /// The next chunk, and whether it is the last.
    pub fn step(&mut self, store: &Store, chains: &Chains, bytes: usize) -> (Vec<u8>, bool) {
        let mut effects = Vec::new();
        self.has_all_keys =
            self.has_all_keys || store.snapshot_step(&mut self.keys, &mut effects, bytes);
        pack(effects, |out| self.has_all_keys && chains.snapshot_step(&mut self.chains, out, bytes))
    }
}

/// One shard's tap. It ends if the shard leaves this worker.
pub(crate) struct Tap {
    pub link: Link,
    /// `None` once the snapshot has ended.
    pub cursor: Option<TapCursor>,
    /// The cursor before the first step that could show each version, until that is committed.
    pub earlier: VecDeque<(Version, TapCursor)>,
    /// Since the worker was last tended.
    pub parts: Vec<BackupPart>,
}

impl Tap {
    /// Call it before `chains` are sealed.
    pub fn note_sealed(&mut self, version: Version, effects: &[u8], chains: &Chains) {
        let (block, ()) = pack(effects.to_vec(), |out| chains.write_open_version(out));
        if !block.is_empty() {
            self.parts.push(BackupPart::Block(version, block.into()));
        }
    }

    pub fn roll_back(&mut self, worldline: WorldLine, kept: Version) {
        if let Some((_, cursor)) = self.earlier.drain(..).find(|(shown, _)| *shown > kept) {
            self.cursor = Some(cursor);
        }
        self.parts.push(BackupPart::RolledBack(worldline, kept));
    }
}
