//! Loading files that nobody has verified yet, and reading them only once.
//!
//! The plan for a position is found backward, so it is known only when every file has been read.
//! But it is nearly always the obvious one: the oldest snapshot, and then each block that continues
//! the last. So a [`Guess`] applies those as the survey meets them, and is checked against the
//! index afterwards. A wrong guess costs an ordinary load, and nothing else.

use std::collections::VecDeque;

use tidemark_dpr::Position;
use tidemark_dpr::probe::reached;

use super::Replica;
use super::directory::Directory;
use super::index::{Index, RecoveryPlan};
use super::loading::Apply;
use crate::format::{FileName, Footprint, Kind, Record};

/// A block is applied only once this much has followed it, in case a rollback undid it.
const MAX_HELD_BLOCKS: usize = 32;
const MAX_HELD_BYTES: usize = 8 << 20;

struct Guess<'a> {
    target: Position,
    apply: Apply<'a>,
    /// The snapshot that has been applied, unless the log was found from its very start.
    snapshot: Option<FileName>,
    /// Where the blocks applied so far end, once there is a start.
    applied: Option<Position>,
    /// The blocks that continue from there, each with its end.
    held: VecDeque<(Position, Vec<u8>)>,
    is_rejected: bool,
}

impl Guess<'_> {
    fn see(&mut self, file: FileName, record: &Record, payload: &[u8]) {
        match (record.kind, self.applied) {
            (Kind::Begin, None) => {
                (self.snapshot, self.applied) = (Some(file), Some(record.position))
            }
            (Kind::Chunk, _) if self.snapshot == Some(file) => self.apply(payload),
            (Kind::Block, None) if record.position == Position::default() => {
                self.applied = Some(record.position);
                self.see_block(record, payload);
            }
            (Kind::Block, _) => self.see_block(record, payload),
            _ => {}
        }
    }

    /// Of two blocks that continue from the same position, the later is the likelier to have been
    /// committed.
    fn see_block(&mut self, block: &Record, payload: &[u8]) {
        let mut ends = self.applied.iter().chain(self.held.iter().map(|(end, _)| end));
        let Some(before) = ends.position(|&end| end == block.position) else { return };
        let end = block.end();
        let is_repeat = self.held.get(before).is_some_and(|(held, _)| *held == end);
        if is_repeat || end.offset > self.target.offset {
            return;
        }
        self.held.truncate(before);
        while self.held.len() >= MAX_HELD_BLOCKS || self.held_bytes() > MAX_HELD_BYTES {
            self.apply_oldest();
        }
        self.held.push_back((end, payload.to_vec()));
    }

    fn held_bytes(&self) -> usize {
        self.held.iter().map(|(_, payload)| payload.len()).sum()
    }

    fn apply_oldest(&mut self) {
        let (end, payload) = self.held.pop_front().expect("a block is held");
        self.apply(&payload);
        self.applied = Some(end);
    }

    fn apply(&mut self, payload: &[u8]) {
        self.is_rejected = self.is_rejected || (self.apply)(payload).is_err();
    }

    /// What is left to replay, if all that has been applied does lead to the target.
    fn rest(&mut self, index: &Index) -> Option<RecoveryPlan> {
        let Some(applied) = self.applied else { return index.plan(self.target).ok() };
        if let Some(file) = self.snapshot {
            // The survey saw the same bytes, so its verdict is about the chunks that were applied.
            index.path(index.files[&file].span?.end, self.target).ok()?;
        }
        let mut blocks = index.path(applied, self.target).ok()?;
        let held = blocks.iter().zip(&self.held);
        let right = held.take_while(|(place, (end, _))| place.block.end() == *end);
        for _ in blocks.drain(..right.count()) {
            self.apply_oldest();
        }
        (!self.is_rejected).then_some(RecoveryPlan { snapshot: None, blocks, floor: applied })
    }
}

impl Directory {
    fn load_in_one_pass(&mut self, target: Position, apply: Apply<'_>) -> Option<Footprint> {
        let (held, is_rejected) = (VecDeque::new(), false);
        let mut guess = Guess { target, apply, snapshot: None, applied: None, held, is_rejected };
        self.refresh_with(&mut |file, record, payload| guess.see(file, record, payload)).ok()?;
        let (whole, rest) = self.index.plan(target).ok().zip(guess.rest(&self.index))?;
        self.replay(&rest, guess.apply).ok()?;
        Some(self.take_over(&whole))
    }
}

impl Replica {
    /// Tries to do what [`load`](Self::load) does with half the reading. If it gives up, throw away
    /// all that it applied and call `load`, which will either work or say why not.
    pub fn load_in_one_pass(&mut self, target: Position, apply: Apply<'_>) -> Option<Footprint> {
        self.close();
        let loaded = self.directory.load_in_one_pass(target, apply);
        if loaded.is_none() {
            reached("log: a load in one pass gives up");
        }
        loaded
    }
}
