//! What a mirror keeps of one stream: the sealed blocks that a copy might lack, and the open version.

use std::collections::VecDeque;

use bytes::Bytes;
use tidemark_dpr::probe::planted;
use tidemark_dpr::{Position, Version};
use tidemark_log::end_with;
use tidemark_proto::copy::Payload;

use crate::tail::seal_open_version;

#[derive(Default)]
pub(super) struct Received {
    /// Where the log ends before `sealed`.
    base: Position,
    /// Each with where its owner's log ends with it. None is empty.
    sealed: VecDeque<(Vec<u8>, Position)>,
    effects: Growing,
    /// The notes of the open version's receipts.
    receipts: Growing,
    is_malformed: bool,
}

/// Bytes of the open version. It has no memory while that is empty, so an idle stream costs nothing.
#[derive(Default)]
struct Growing {
    bytes: Vec<u8>,
    /// A version is likely to be about as long as the one before.
    expected_bytes: usize,
}

impl Growing {
    const MAX_EXPECTED_BYTES: usize = 1 << 20;

    #[inline]
    fn add(&mut self, more: &[u8]) {
        if self.bytes.is_empty() && !more.is_empty() {
            self.bytes.reserve(self.expected_bytes.max(more.len()));
        }
        self.bytes.extend_from_slice(more);
    }

    fn take(&mut self) -> Vec<u8> {
        self.expected_bytes = self.bytes.len().next_power_of_two().min(Self::MAX_EXPECTED_BYTES);
        std::mem::take(&mut self.bytes)
    }
}

/// The log of a stream that has stopped.
pub(super) struct Blocks {
    /// Where the log ends before the first block, and with each.
    pub positions: Vec<Position>,
    blocks: Vec<Bytes>,
}

impl Blocks {
    pub fn end(&self) -> Position {
        self.positions[self.blocks.len()]
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The blocks after the first `count`, until they have `most_bytes`. The last may overshoot.
    pub fn after(&self, count: usize, most_bytes: u64) -> Vec<Payload> {
        let mut bytes = 0;
        let is_within = |block: &&Bytes| {
            let before = bytes;
            bytes += block.len() as u64;
            before < most_bytes
        };
        self.blocks[count..].iter().take_while(is_within).cloned().map(Payload::new).collect()
    }

    /// Keeps only the end.
    pub fn clear(&mut self) {
        self.positions.drain(..self.blocks.len());
        self.blocks.clear();
    }
}

impl Received {
    pub fn after(base: Position) -> Received {
        Received { base, ..Received::default() }
    }

    #[inline]
    pub fn add_work(&mut self, effects: &[u8], receipts: &[u8]) {
        self.effects.add(effects);
        if !planted("offer half a record") {
            self.receipts.add(receipts);
        }
    }

    pub fn add_seal(&mut self, end: Position, rest: &[u8]) {
        self.effects.add(rest);
        self.receipts.take();
        let block = self.effects.take();
        if !block.is_empty() {
            self.sealed.push_back((block, end));
        }
    }

    pub fn trim(&mut self, offset: u64) {
        while let Some(&(_, end)) = self.sealed.front().filter(|(_, end)| end.offset <= offset) {
            self.sealed.pop_front();
            self.base = end;
        }
    }

    /// Keeps only where the log ends, for a stream that will go no further than the `open` version.
    pub fn drop_blocks(&mut self, open: Version) {
        let end = std::mem::take(self).into_blocks(open).map(|it| it.end());
        (self.base, self.is_malformed) = (end.unwrap_or_default(), end.is_none());
    }

    /// Ends with the partial block of the `open` version. `None` if that is malformed.
    ///
    /// Only that block is hashed here. If a sealed one is not its owner's, no copy will reach its end.
    pub fn into_blocks(self, open: Version) -> Option<Blocks> {
        (!self.is_malformed).then_some(())?;
        let partial =
            Payload::new(seal_open_version(self.effects.bytes, &self.receipts.bytes, open)?);
        let mut all = Blocks { positions: vec![self.base], blocks: Vec::new() };
        for (block, end) in self.sealed {
            all.positions.push(end);
            all.blocks.push(block.into());
        }
        if partial.len() > 0 {
            all.positions.push(end_with(all.end(), &partial));
            all.blocks.push(partial.bytes);
        }
        Some(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_whose_versions_are_all_trimmed_keeps_no_memory() {
        let (mut received, end) = (Received::default(), Position { offset: 1, checksum: 0 });
        received.add_work(&[1; 600_000], &[2; 4_000_000]);
        received.add_seal(end, &[3]);
        received.add_work(&[], &[]);
        received.trim(end.offset);
        assert!(received.sealed.is_empty());
        assert_eq!(received.effects.bytes.capacity() + received.receipts.bytes.capacity(), 0);
    }
}
