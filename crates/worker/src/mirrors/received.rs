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
    effects: Vec<u8>,
    /// The notes of the open version's receipts.
    receipts: Vec<u8>,
    is_malformed: bool,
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
        self.effects.extend_from_slice(effects);
        if !planted("offer half a record") {
            self.receipts.extend_from_slice(receipts);
        }
    }

    pub fn add_seal(&mut self, end: Position, rest: &[u8]) {
        self.effects.extend_from_slice(rest);
        self.receipts.clear();
        if !self.effects.is_empty() {
            // The next version is likely to be about as long.
            let next = Vec::with_capacity(self.effects.len().next_power_of_two().min(1 << 20));
            self.sealed.push_back((std::mem::replace(&mut self.effects, next), end));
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
        let partial = Payload::new(seal_open_version(self.effects, &self.receipts, open)?);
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
