//! The blocks that have come for a copy, until its follower may apply them. No bytes are copied here.

use std::collections::VecDeque;

use bytes::Bytes;
use tidemark_dpr::Position;
use tidemark_dpr::probe::planted;
use tidemark_log::chain;
use tidemark_proto::copy::{Payload, Work};

/// A follower that would have more waiting drops them, and reads the files instead.
const MAX_WAITING_BYTES: usize = 64 << 20;

/// In the order of their offsets. There may be gaps, and the last may yet be undone.
#[derive(Default)]
pub(super) struct Blocks {
    queue: VecDeque<Block>,
    /// The front of the next block or chunk.
    pieces: Vec<Bytes>,
    /// Of the queue.
    bytes: usize,
}

pub(crate) struct Block {
    prev: Position,
    pieces: Vec<Bytes>,
    /// The last piece, with the hash of them all.
    rest: Payload,
}

impl Block {
    fn len(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum::<usize>() + self.rest.bytes.len()
    }

    pub fn into_payload(mut self) -> Payload {
        if self.pieces.is_empty() {
            return self.rest;
        }
        self.pieces.push(self.rest.bytes);
        Payload { hash: self.rest.hash, bytes: self.pieces.concat().into() }
    }
}

impl Blocks {
    pub fn note(&mut self, work: &Work) {
        match work {
            Work::Piece(piece) => self.pieces.push(piece.clone()),
            Work::Block { prev, payload } => {
                // It replaces those that a rollback has undone, or that are being sent again.
                self.keep_before(*prev);
                if self.bytes > MAX_WAITING_BYTES {
                    self.keep_before(Position::default());
                }
                let pieces = std::mem::take(&mut self.pieces);
                let block = Block { prev: *prev, pieces, rest: payload.clone() };
                self.bytes += block.len();
                self.queue.push_back(block);
            }
            Work::Chunk(_) => self.pieces.clear(),
            Work::Open { committed, .. } => {
                self.pieces.clear();
                self.keep_before(*committed);
            }
            _ => {}
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn begin_after(&self, position: Position) -> bool {
        self.queue.front().is_some_and(|first| first.prev.offset > position.offset)
    }

    /// Takes out the blocks before `end`, and returns those that lead there from `base`, if they do.
    pub fn take_chain(&mut self, base: Option<Position>, end: Position) -> Option<Vec<Block>> {
        let (mut at, mut taken) = (base, Vec::new());
        for block in self.queue.drain(..self.count_before(end)) {
            self.bytes -= block.len();
            let is_new = base.is_some_and(|base| block.prev.offset >= base.offset);
            let is_unchecked = planted("follow across a gap") || planted("follow an undone block");
            if at == Some(block.prev) || (is_new && is_unchecked) {
                at = Some(chain(block.prev, block.len() as u64, block.rest.hash));
                taken.push(block);
            }
        }
        (at == Some(end)).then_some(taken)
    }

    fn keep_before(&mut self, end: Position) {
        if !planted("follow an undone block") {
            let kept = self.count_before(end);
            self.queue.drain(kept..).for_each(|block| self.bytes -= block.len());
        }
    }

    fn count_before(&self, end: Position) -> usize {
        self.queue.partition_point(|block| block.prev.offset < end.offset)
    }
}
