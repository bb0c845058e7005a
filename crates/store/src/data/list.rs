//! A list is a map from absolute index to element. A push takes the index next to an end, and no
//! other element's index changes, so each element is a cell that an effect can name. Between
//! commands the indexes are consecutive; while a snapshot is being loaded they need not be.

use std::collections::BTreeMap;
use std::ops::Range;

use super::text::Text;

/// A cell's share of a tree node, which pushes leave half full.
const CELL_BYTES: usize = 48;
/// The first cell takes a whole node, which has room for this many.
const NODE_CELLS: usize = 11;
const NODE_BYTES: usize = 288;
/// The node above, once there are more.
pub const ROOT_BYTES: usize = 384;

#[derive(Default)]
pub struct List {
    cells: BTreeMap<i64, Text>,
    heap_bytes: usize,
}

impl List {
    pub fn len(&self) -> usize {
        self.cells.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let root_bytes = if self.len() > NODE_CELLS { ROOT_BYTES } else { 0 };
        (self.len() * CELL_BYTES).max(NODE_BYTES) + root_bytes + self.heap_bytes
    }

    /// The absolute indexes in use.
    pub fn span(&self) -> Range<i64> {
        match (self.cells.first_key_value(), self.cells.last_key_value()) {
            (Some((&first, _)), Some((&last, _))) => first..last + 1,
            _ => 0..0,
        }
    }

    pub fn get(&self, index: i64) -> Option<&[u8]> {
        self.cells.get(&index).map(Text::as_bytes)
    }

    pub fn range(&self, span: Range<i64>) -> impl DoubleEndedIterator<Item = (i64, &[u8])> {
        self.cells.range(span).map(|(&index, text)| (index, text.as_bytes()))
    }

    /// Sets or removes a cell, and returns what it held.
    pub fn assign(&mut self, index: i64, element: Option<&[u8]>) -> Option<Text> {
        let old = match element.map(Text::new) {
            Some(text) => {
                self.heap_bytes += text.heap_bytes();
                self.cells.insert(index, text)
            }
            None => self.cells.remove(&index),
        };
        self.heap_bytes -= old.as_ref().map_or(0, Text::heap_bytes);
        old
    }
}
