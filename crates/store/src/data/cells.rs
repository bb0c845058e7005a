//! An ordered map from names to values, in which a stream keeps everything: its entries, its groups,
//! and what they have pending. Each is then a cell that an effect can name, and logs, undo and
//! snapshots need to know no more about streams than that.

use std::collections::BTreeMap;
use std::ops::Bound;

use smallvec::SmallVec;

/// An entry's name is held in place.
pub type CellName = SmallVec<[u8; 24]>;

/// A cell's share of a tree node, which appends leave half full.
const CELL_BYTES: usize = 96;

#[derive(Default)]
pub struct Cells {
    cells: BTreeMap<CellName, Box<[u8]>>,
    heap_bytes: usize,
}

impl Cells {
    pub fn len(&self) -> usize {
        self.cells.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.len() * CELL_BYTES + self.heap_bytes
    }

    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        self.cells.get(name).map(|value| &**value)
    }

    /// `first` must not come after `last`.
    pub fn range<'c>(
        &'c self,
        first: Bound<&[u8]>,
        last: Bound<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = (&'c [u8], &'c [u8])> + use<'c> {
        self.cells.range::<[u8], _>((first, last)).map(|(name, value)| (&**name, &**value))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> {
        self.range(Bound::Unbounded, Bound::Unbounded)
    }

    /// Sets or removes a cell, and returns what it held.
    pub fn assign(&mut self, name: &[u8], value: Option<&[u8]>) -> Option<Box<[u8]>> {
        let name_bytes = if name.len() > CellName::new().inline_size() { name.len() } else { 0 };
        let old = match value {
            Some(value) => {
                self.heap_bytes += name_bytes + value.len();
                self.cells.insert(CellName::from_slice(name), value.into())
            }
            None => self.cells.remove(name),
        };
        self.heap_bytes -= old.as_ref().map_or(0, |old| name_bytes + old.len());
        old
    }
}
