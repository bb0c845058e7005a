//! The newest blocks of the log, which the owner keeps so that it can send them again.

use std::collections::VecDeque;

use tidemark_dpr::Position;
use tidemark_proto::copy::Payload;

use crate::format::{chain, padded};
use crate::hashed::{Hashed, Recent};

/// About the most positions that a copy is asked to choose from.
const MAX_OFFERS: usize = 32;

pub(super) struct Retained {
    /// The position before the first block. Never past `committed`.
    base: Position,
    committed: Position,
    blocks: VecDeque<Block>,
    /// The memory held by blocks up to `committed`.
    committed_memory: u64,
}

pub(super) struct Block {
    pub end: Position,
    pub payload: Payload,
    memory: u64,
}

impl Retained {
    pub fn new(committed: Position) -> Self {
        Self { base: committed, committed, blocks: VecDeque::new(), committed_memory: 0 }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn committed(&self) -> Position {
        self.committed
    }

    pub fn committed_memory(&self) -> u64 {
        self.committed_memory
    }

    pub fn tip(&self) -> Position {
        self.blocks.back().map_or(self.base, |block| block.end)
    }

    pub fn push(&mut self, block: Hashed) {
        // Rounding up bounds the number of blocks as well as their size.
        let memory = padded(block.bytes.capacity() as u64);
        let payload = Payload::from(block);
        let end = chain(self.tip(), payload.len(), payload.hash);
        self.blocks.push_back(Block { end, payload, memory });
    }

    pub fn contains(&self, position: Position) -> bool {
        self.count_to(position).is_some()
    }

    pub fn after(&self, position: Position) -> Option<&Block> {
        self.blocks.get(self.count_to(position)?)
    }

    pub fn commit(&mut self, position: Position) {
        let (Some(from), Some(to)) = (self.count_to(self.committed), self.count_to(position))
        else {
            panic!("{position:?} is committed but is not in the log that ends at {:?}", self.tip());
        };
        self.committed_memory += self.blocks.range(from..to).map(|block| block.memory).sum::<u64>();
        self.committed = position;
    }

    pub fn drop_uncommitted(&mut self) {
        self.blocks.truncate(self.count_to(self.committed).expect("committed is retained"));
    }

    /// Drops committed blocks up to `wanted_from`, and beyond it to get within `limit_bytes`.
    pub fn trim(&mut self, wanted_from: u64, limit_bytes: u64) {
        while let Some(block) = self.blocks.front()
            && block.end.offset <= self.committed.offset
            && (block.end.offset <= wanted_from || self.committed_memory > limit_bytes)
        {
            self.base = block.end;
            self.committed_memory -= block.memory;
            self.blocks.pop_front();
        }
    }

    /// The last committed blocks, as many as fit in `bytes`.
    pub fn into_recent(mut self, bytes: u64) -> Recent {
        self.drop_uncommitted();
        self.trim(0, bytes);
        let blocks = self.blocks.into_iter().map(|block| block.payload.bytes.into()).collect();
        Recent { base: self.base, blocks }
    }

    /// Positions from which a copy could be continued: the likeliest, and a sample of the rest.
    pub fn offers(&self, likely: [Position; 2]) -> Vec<Position> {
        let stride = self.blocks.len().div_ceil(MAX_OFFERS).max(1);
        let mut offers = vec![self.base, self.committed];
        offers.extend(likely.into_iter().filter(|&position| self.contains(position)));
        offers.extend(self.blocks.iter().rev().step_by(stride).map(|block| block.end));
        offers.sort_unstable();
        offers.dedup();
        offers
    }

    /// How many retained blocks lead up to `position`, if it is on the chain.
    fn count_to(&self, position: Position) -> Option<usize> {
        if position == self.base {
            return Some(0);
        }
        self.blocks.binary_search_by_key(&position, |block| block.end).ok().map(|index| index + 1)
    }
}
