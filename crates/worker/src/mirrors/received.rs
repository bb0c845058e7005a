//! What a mirror keeps of one stream: the sealed blocks that a copy might lack, and the open version.

use std::collections::VecDeque;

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
}

/// Blocks, and where the log ends before and after them.
pub(super) struct Blocks {
    pub base: Position,
    pub blocks: Vec<Payload>,
    pub end: Position,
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

    /// Ends with the partial block of the `open` version. `None` if a block is not its owner's.
    pub fn into_blocks(self, open: Version) -> Option<Blocks> {
        let partial = seal_open_version(self.effects, &self.receipts, open)?;
        let sealed = self.sealed.into_iter().map(|(block, end)| (block, Some(end)));
        let mut all = Blocks { base: self.base, blocks: Vec::new(), end: self.base };
        for (block, owners_end) in sealed.chain((!partial.is_empty()).then_some((partial, None))) {
            let block = Payload::new(block);
            all.end = end_with(all.end, &block);
            owners_end.is_none_or(|end| end == all.end).then_some(())?;
            all.blocks.push(block);
        }
        Some(all)
    }
}
