//! One shard's part of the tail: what it has yet to publish, and what it still needs of the queue.

use std::collections::VecDeque;

use tidemark_dpr::{Position, ShardId, Version};

use super::records;

/// More than this goes to the queue straight from where it is, and no buffer stays larger.
pub(super) const MAX_BUFFERED_BYTES: usize = 64 << 10;

/// The open version, and its effects so far.
pub(crate) type OpenVersion<'a> = (Version, &'a [u8]);

#[derive(Default)]
pub(crate) struct ShardTail {
    /// The records of the versions sealed since the last publication, and the last of those.
    pub seals: Vec<u8>,
    pub sealed: Version,
    /// The notes of the open version's receipts since then.
    pub receipts: Vec<u8>,
    /// How much of the open version's effects the queue has.
    pub effects_bytes: usize,
    /// The newest version that the queue knows to hold an operation.
    pub newest: Version,
    /// The queue must reach back to each offset until that version is committed.
    pub pins: VecDeque<(Version, u64)>,
    /// The tail was full, so it lacks part of the versions up to this one.
    pub lost_through: Version,
}

impl ShardTail {
    pub fn note_seal(&mut self, shard: ShardId, version: Version, end: Position, block: &[u8]) {
        records::put_seal(&mut self.seals, shard, version, end, &block[self.effects_bytes..]);
        self.receipts.clear();
        (self.sealed, self.effects_bytes) = (version, 0);
    }

    /// Takes all that is new as published, from the offset `at` on.
    #[inline]
    pub fn mark_saved(&mut self, open: Option<OpenVersion>, at: u64) {
        let newest = open.map_or(self.sealed, |(version, _)| version);
        if newest > self.newest {
            self.newest = newest;
            self.pins.push_back((newest, at));
        }
        self.effects_bytes = open.map_or(0, |(_, effects)| effects.len());
        empty(&mut self.seals);
        empty(&mut self.receipts);
    }
}

#[inline]
fn empty(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > 2 * MAX_BUFFERED_BYTES {
        *buffer = Vec::new();
    }
}
