//! An ordered map from names to values, in which a stream keeps everything: its entries, its groups,
//! and what they have pending. Each is then a cell that an effect can name, and logs, undo and
//! snapshots need to know no more about streams than that.
//!
//! Neighbouring cells are packed into blocks, so a small one takes three bytes beyond its name and
//! value. Where blocks begin depends on history, and nothing outside this file can tell.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::Range;

use smallvec::SmallVec;
use tidemark_command::varint;

/// An entry's name is held in place.
pub type CellName = SmallVec<[u8; 24]>;

/// Only a block with one cell is larger, so no change moves more than this of other cells.
const MAX_BLOCK_BYTES: usize = if cfg!(test) { 64 } else { 2048 };
/// A block's share of a tree node, which appends leave half full.
const BLOCK_OVERHEAD_BYTES: usize = 160;
/// The first block takes a whole node, which has room for this many. More need another above it.
const NODE_BLOCKS: usize = 11;
pub const NODE_BYTES: usize = 16 + NODE_BLOCKS * size_of::<(CellName, Block)>();
/// The most that the length of a name takes.
const LENGTH_BYTES: usize = 5;

#[derive(Default)]
pub struct Cells {
    /// None is empty. Its key is not after its first name, and is after the names of earlier blocks.
    blocks: BTreeMap<CellName, Block>,
    len: usize,
    memory_bytes: usize,
}

impl Cells {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory_bytes(&self) -> usize {
        let root_bytes = if self.blocks() > NODE_BLOCKS { NODE_BYTES } else { 0 };
        let unshared_bytes = NODE_BYTES.saturating_sub(self.blocks() * BLOCK_OVERHEAD_BYTES);
        if self.len == 0 { 0 } else { self.memory_bytes + unshared_bytes + root_bytes }
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        let (_, block) = self.block_for(name)?;
        Some(block.cell(block.search(name).ok()?).1)
    }

    /// `first` must not come after `last`.
    pub fn range<'c>(
        &'c self,
        first: &[u8],
        last: Bound<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = (&'c [u8], &'c [u8])> + use<'c> {
        let start = self.block_for(first).map_or(first, |(key, _)| key);
        let blocks = self.blocks.range::<[u8], _>((Included(start), last));
        let (first, last) = (CellName::from_slice(first), last.map(CellName::from_slice));
        blocks.flat_map(move |(_, block)| {
            let end = match &last {
                Included(last) => block.search(last).map_or_else(|at| at, |at| at + 1),
                Excluded(last) => block.count_before(last),
                Unbounded => block.len(),
            };
            (block.count_before(&first)..end).map(|at| block.cell(at))
        })
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> {
        self.range(&[], Unbounded)
    }

    /// Sets or removes a cell, after showing `replacing` what it held.
    pub fn assign(
        &mut self,
        name: &[u8],
        value: Option<&[u8]>,
        replacing: impl FnOnce(Option<&[u8]>),
    ) {
        let up_to_name = (Unbounded, Included(name));
        let Some((key, block)) = self.blocks.range_mut::<[u8], _>(up_to_name).next_back() else {
            replacing(None);
            return value.into_iter().for_each(|value| self.insert_at_a_split(name, value));
        };
        let old = block.search(name).map_or_else(|at| at..at, |at| at..at + 1);
        replacing(old.clone().next().map(|at| block.cell(at).1));
        let fitting = value.filter(|value| block.has_room(old.clone(), name, value));
        self.memory_bytes -= block.memory_bytes();
        self.len -= block.len();
        block.replace(old, fitting.map(|value| (name, value)));
        self.memory_bytes += block.memory_bytes();
        self.len += block.len();
        if fitting.is_some() {
            return;
        }
        if block.bytes.len() < MAX_BLOCK_BYTES / 4 {
            let key = key.clone();
            self.merge_with_next(&key);
        }
        value.into_iter().for_each(|value| self.insert_at_a_split(name, value));
    }

    /// Takes out the cells from `first` up to `end`, without it. That costs little for each block.
    pub fn remove_range(&mut self, first: &[u8], end: &[u8]) -> Cells {
        let mut removed = Cells::default();
        self.split_before(first);
        self.split_before(end);
        let range = (Included(first), Excluded(end.max(first)));
        while let Some((key, _)) = self.blocks.range::<[u8], _>(range).next() {
            let block = self.remove_block(&key.clone());
            removed.insert_block(block);
        }
        removed
    }

    /// Puts back what [`remove_range`](Self::remove_range) gave. That range must still be empty.
    pub fn restore(&mut self, removed: Cells) {
        if let Some(first) = removed.blocks.keys().next() {
            self.split_before(first);
            self.split_before(removed.iter().next_back().expect("no block is empty").0);
        }
        removed.blocks.into_values().for_each(|block| self.insert_block(block));
    }

    fn block_for(&self, name: &[u8]) -> Option<(&CellName, &Block)> {
        self.blocks.range::<[u8], _>((Unbounded, Included(name))).next_back()
    }

    fn insert_block(&mut self, block: Block) {
        if block.len() > 0 {
            let key = CellName::from_slice(block.cell(0).0);
            self.memory_bytes += key.len() + block.memory_bytes();
            self.len += block.len();
            self.blocks.insert(key, block);
        }
    }

    fn remove_block(&mut self, key: &[u8]) -> Block {
        let block = self.blocks.remove(key).expect("it has just been found");
        self.memory_bytes -= key.len() + block.memory_bytes();
        self.len -= block.len();
        block
    }

    /// Has the cells from `name` on begin a block whose key is not before `name`.
    fn split_before(&mut self, name: &[u8]) {
        let Some((key, block)) = self.block_for(name) else { return };
        let at = block.count_before(name);
        if at < block.len() {
            let mut block = self.remove_block(&key.clone());
            if at > 0 {
                self.insert_block(block.split_off(at));
            }
            self.insert_block(block);
        }
    }

    /// A full block is split at the new cell, not in half, because ids mostly come in order.
    fn insert_at_a_split(&mut self, name: &[u8], value: &[u8]) {
        self.split_before(name);
        let before = self.block_for(name).filter(|(_, block)| block.has_room(0..0, name, value));
        let key = before.map(|(key, _)| key.clone());
        let mut block = key.as_ref().map_or_else(Block::default, |key| self.remove_block(key));
        block.replace(block.len()..block.len(), Some((name, value)));
        self.insert_block(block);
        if key.is_none() {
            self.merge_with_next(name);
        }
    }

    /// Drops a block that is empty, and otherwise joins the next one to it if they fit together.
    fn merge_with_next(&mut self, key: &[u8]) {
        let mut blocks = self.blocks.range::<[u8], _>((Included(key), Unbounded));
        let bytes = blocks.next().expect("it has just been found").1.bytes.len();
        match blocks.next() {
            _ if bytes == 0 => drop(self.remove_block(key)),
            Some((next_key, next)) if bytes + next.bytes.len() <= MAX_BLOCK_BYTES => {
                let next = self.remove_block(&next_key.clone());
                let mut block = self.remove_block(key);
                block.starts.extend(next.starts.iter().map(|start| start + bytes as u16));
                block.bytes.extend_from_slice(&next.bytes);
                self.insert_block(block);
            }
            _ => {}
        }
    }
}

#[derive(Default)]
struct Block {
    /// For each cell in order: its name's length, its name and its value.
    bytes: Vec<u8>,
    starts: Vec<u16>,
}

impl Block {
    fn len(&self) -> usize {
        self.starts.len()
    }

    fn memory_bytes(&self) -> usize {
        BLOCK_OVERHEAD_BYTES + self.bytes.capacity() + self.starts.capacity() * size_of::<u16>()
    }

    /// Where these cells are in `bytes`.
    fn span(&self, cells: Range<usize>) -> Range<usize> {
        let start = |at| self.starts.get(at).map_or(self.bytes.len(), |&it: &u16| usize::from(it));
        start(cells.start)..start(cells.end)
    }

    fn cell(&self, at: usize) -> (&[u8], &[u8]) {
        let mut rest = &self.bytes[self.span(at..at + 1)];
        (varint::take_bytes(&mut rest).expect("a cell has a name"), rest)
    }

    fn search(&self, name: &[u8]) -> Result<usize, usize> {
        let compare = |&start: &u16| {
            varint::take_bytes(&mut &self.bytes[usize::from(start)..]).cmp(&Some(name))
        };
        // A stream's header is its first cell, and a new entry follows its last.
        match (self.starts.first().map(compare), self.starts.last()) {
            (Some(std::cmp::Ordering::Equal), _) => Ok(0),
            (_, Some(last)) if compare(last).is_lt() => Err(self.len()),
            _ => self.starts.binary_search_by(compare),
        }
    }

    fn count_before(&self, name: &[u8]) -> usize {
        self.search(name).unwrap_or_else(|at| at)
    }

    /// Whether this cell would fit in place of the `old` ones.
    fn has_room(&self, old: Range<usize>, name: &[u8], value: &[u8]) -> bool {
        let kept_bytes = self.bytes.len() - self.span(old).len();
        kept_bytes + LENGTH_BYTES + name.len() + value.len() <= MAX_BLOCK_BYTES
    }

    fn replace(&mut self, old: Range<usize>, new: Option<(&[u8], &[u8])>) {
        let (span, end) = (self.span(old.clone()), self.bytes.len());
        if let Some((name, value)) = new {
            if !old.is_empty() && self.cell(old.start).1.len() == value.len() {
                return self.bytes[span.end - value.len()..span.end].copy_from_slice(value);
            }
            let needed = end + LENGTH_BYTES + name.len() + value.len();
            if needed > self.bytes.capacity() {
                self.bytes.reserve_exact((2 * end).min(MAX_BLOCK_BYTES).max(needed) - end);
            }
            varint::put_bytes(&mut self.bytes, name);
            self.bytes.extend_from_slice(value);
        }
        let new_bytes = self.bytes.len() - end;
        self.bytes[span.end..].rotate_right(new_bytes);
        self.bytes.drain(span.clone());
        let shift = new_bytes.wrapping_sub(span.len()) as u16;
        self.starts[old.end..].iter_mut().for_each(|start| *start = start.wrapping_add(shift));
        self.starts.splice(old, new.map(|_| span.start as u16));
        if self.bytes.len() < self.bytes.capacity() / 3 {
            self.shrink();
        }
    }

    fn split_off(&mut self, at: usize) -> Block {
        let start = self.starts[at];
        let starts = self.starts.drain(at..).map(|it| it - start).collect();
        let rest = Block { bytes: self.bytes.split_off(start.into()), starts };
        self.shrink();
        rest
    }

    fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
        self.starts.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn packed_cells_behave_as_an_ordered_map() {
        let (mut cells, mut model) = (Cells::default(), BTreeMap::<Vec<u8>, Vec<u8>>::new());
        for step in 0..50_000u32 {
            let [choice, first, width, len, ..] = xxh3_64(&step.to_le_bytes()).to_le_bytes();
            let (name, end) = (vec![first], vec![first.saturating_add(width % 40)]);
            let found = cells.range(&name, Excluded(&end)).rev();
            let expected = model.range(name.clone()..end.clone()).rev();
            assert!(found.eq(expected.map(|(name, value)| (&**name, &**value))));
            if choice < 4 {
                cells.remove_range(&name, &end);
                model.retain(|other, _| !(&name..&end).contains(&other));
            } else if choice < 24 {
                let removed = cells.remove_range(&name, &end);
                // What is done and undone meanwhile leaves keys of blocks inside the range.
                for value in [Some(&[0; 9][..]), None] {
                    (first..end[0]).for_each(|name| cells.assign(&[name], value, |_| {}));
                }
                cells.restore(removed);
            } else {
                let len = usize::from(if len < 240 { len % 12 } else { len });
                let value = (choice >= 100).then(|| vec![width; len]);
                let old = match value.clone() {
                    Some(value) => model.insert(name.clone(), value),
                    None => model.remove(&name),
                };
                cells.assign(&name, value.as_deref(), |held| assert_eq!(held, old.as_deref()));
                assert_eq!(cells.get(&name), value.as_deref());
            }
            assert_eq!(cells.len(), model.len());
        }
        model.keys().for_each(|name| cells.assign(name, None, |_| {}));
        assert_eq!(cells.memory_bytes(), 0);
    }
}
