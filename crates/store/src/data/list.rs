//! A list is a map from [`Index`] to element, so each element is a cell that an effect can name.
//!
//! Indexes only give the order. A push takes the next whole number, an insertion takes a fraction
//! between its neighbours', and a removal leaves a gap. So no change needs to move other elements.
//!
//! The cells lie in chunks, which a look-up by position counts its way past. It need not while the
//! indexes are consecutive whole numbers, as they are in a list that changes only at its ends.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::text::Text;

const CHUNK_CELLS: usize = if cfg!(test) { 4 } else { 256 };
/// A cell's share of a long list, whose chunks have some room to spare.
const CELL_BYTES: usize = 48;
/// At most what earlier releases left out of a list's or a sorted set's memory.
pub const ROOT_BYTES: usize = 384;

/// A fixed-point number, with 64 bits for the fraction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Index(i128);

impl Index {
    pub const fn new(whole: i64, fraction: u64) -> Index {
        Index((whole as i128) << 64 | fraction as i128)
    }

    /// Rounded down.
    pub fn whole(self) -> i64 {
        (self.0 >> 64) as i64
    }

    pub fn fraction(self) -> u64 {
        self.0 as u64
    }

    /// The least that is greater.
    pub fn next(self) -> Index {
        Index(self.0 + 1)
    }

    pub fn next_whole(self) -> Index {
        Index::new(self.whole() + 1, 0)
    }

    pub fn previous_whole(self) -> Index {
        Index::new(Index(self.0 - 1).whole(), 0)
    }

    /// `count` indexes that lie evenly between two others, unless they would be less than `least_gap`
    /// apart. The gap is a power of two, which keeps their fractions short.
    pub fn spread(
        (low, high): (Index, Index),
        count: usize,
        least_gap: u64,
    ) -> Option<impl Iterator<Item = Index>> {
        let gap = 1i128 << (high.0.abs_diff(low.0) / (count as u128 + 1)).checked_ilog2()?.min(64);
        let first = (low.0 + gap) & -gap;
        (gap >= least_gap.into()).then(|| (0..count as i128).map(move |n| Index(first + n * gap)))
    }
}

type Chunk = VecDeque<(Index, Text)>;

#[derive(Default)]
pub struct List {
    /// The first chunk. None is empty, unless the list is.
    head: Chunk,
    /// The others, each by an index that is above all cells before it, and not above its own.
    rest: BTreeMap<Index, Chunk>,
    len: usize,
    /// How many indexes are not whole.
    fractions: usize,
    heap_bytes: usize,
}

impl List {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory_bytes(&self) -> usize {
        let cell_bytes = match self.len {
            ..=CHUNK_CELLS => self.len.max(4).next_power_of_two() * size_of::<(Index, Text)>(),
            len => len * CELL_BYTES,
        };
        cell_bytes + self.heap_bytes
    }

    /// The first index and the last.
    pub fn ends(&self) -> Option<(Index, Index)> {
        let tail = self.rest.last_key_value().map_or(&self.head, |(_, chunk)| chunk);
        Some((self.head.front()?.0, tail.back()?.0))
    }

    /// The least range that has every index.
    pub fn span(&self) -> Range<Index> {
        self.ends().map_or_else(Default::default, |(first, last)| first..last.next())
    }

    pub fn get(&self, index: Index) -> Option<&[u8]> {
        let chunk = self.rest.range(..=index).next_back().map_or(&self.head, |(_, chunk)| chunk);
        find(chunk, index).ok().map(|at| chunk[at].1.as_bytes())
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Index, &[u8])> {
        self.chunks().flatten().map(|(index, text)| (*index, text.as_bytes()))
    }

    pub fn range(&self, span: Range<Index>) -> impl DoubleEndedIterator<Item = (Index, &[u8])> {
        let (start, end) = (span.start, span.end.max(span.start));
        let first = self.rest.range(..=start).next_back().map_or(&self.head, |(_, chunk)| chunk);
        let later = self.rest.range(start.next()..end.next()).map(|(_, chunk)| chunk);
        let cells = [first].into_iter().chain(later).flat_map(move |chunk| {
            let [from, to] = [start, end].map(|it| find(chunk, it).unwrap_or_else(|at| at));
            chunk.range(from..to)
        });
        cells.map(|(index, text)| (*index, text.as_bytes()))
    }

    fn chunks(&self) -> impl DoubleEndedIterator<Item = &Chunk> {
        [&self.head].into_iter().chain(self.rest.values())
    }

    /// The index of the element at this position, or the span's end for one past the last. Also says
    /// how many chunks it has passed.
    pub fn index_at(&self, position: usize) -> (Index, usize) {
        let Some((first, last)) = self.ends().filter(|_| position < self.len) else {
            return (self.span().end, 0);
        };
        if self.fractions == 0 && last.whole().abs_diff(first.whole()) == self.len as u64 - 1 {
            return (Index::new(first.whole() + position as i64, 0), 0);
        }
        let is_backward = position > self.len / 2;
        let mut left = if is_backward { self.len - 1 - position } else { position };
        let (mut chunks, mut passed) = (self.chunks(), 0);
        loop {
            let chunk = if is_backward { chunks.next_back() } else { chunks.next() };
            let chunk = chunk.expect("the chunks have every cell");
            if left < chunk.len() {
                return (chunk[if is_backward { chunk.len() - 1 - left } else { left }].0, passed);
            }
            (left, passed) = (left - chunk.len(), passed + 1);
        }
    }

    /// Sets or removes a cell, and returns what it held.
    pub fn assign(&mut self, index: Index, element: Option<&[u8]>) -> Option<Text> {
        let new = element.map(Text::new);
        self.heap_bytes += new.as_ref().map_or(0, Text::heap_bytes);
        let old = match new {
            Some(text) => self.set(index, text),
            None => self.remove(index),
        };
        self.heap_bytes -= old.as_ref().map_or(0, Text::heap_bytes);
        let change = isize::from(element.is_some()) - isize::from(old.is_some());
        self.len = self.len.wrapping_add_signed(change);
        if index.fraction() != 0 {
            self.fractions = self.fractions.wrapping_add_signed(change);
        }
        old
    }

    /// Where an index belongs, and that chunk's key unless it is the head.
    #[inline]
    fn chunk_for(&mut self, index: Index) -> (Option<Index>, &mut Chunk) {
        if self.head.back().is_none_or(|(last, _)| index <= *last) {
            return (None, &mut self.head);
        }
        let is_in_tail = self.rest.last_key_value().is_some_and(|(floor, _)| *floor <= index);
        let found = match is_in_tail {
            true => self.rest.iter_mut().next_back(),
            false => self.rest.range_mut(..=index).next_back(),
        };
        match found {
            Some((&floor, chunk)) => (Some(floor), chunk),
            None => (None, &mut self.head),
        }
    }

    fn set(&mut self, index: Index, text: Text) -> Option<Text> {
        let (floor, chunk) = self.chunk_for(index);
        let at = match find(chunk, index) {
            Ok(at) => return Some(std::mem::replace(&mut chunk[at].1, text)),
            Err(at) => at,
        };
        if chunk.len() < CHUNK_CELLS {
            if at == chunk.len() {
                chunk.push_back((index, text));
            } else {
                chunk.insert(at, (index, text));
            }
            return None;
        }
        // Pushes leave full chunks behind them.
        let upper = match (at, floor) {
            (0, None) => std::mem::replace(chunk, Chunk::from([(index, text)])),
            (CHUNK_CELLS, _) if self.span().end <= index => Chunk::from([(index, text)]),
            _ => {
                let chunk = self.chunk_for(index).1;
                let mut upper = chunk.split_off(CHUNK_CELLS / 2);
                match at.checked_sub(CHUNK_CELLS / 2) {
                    Some(at) => upper.insert(at, (index, text)),
                    None => chunk.insert(at, (index, text)),
                }
                chunk.shrink_to(chunk.len() * 3 / 2);
                upper
            }
        };
        self.rest.insert(upper[0].0, upper);
        None
    }

    fn remove(&mut self, index: Index) -> Option<Text> {
        let (floor, chunk) = self.chunk_for(index);
        let (_, text) = chunk.remove(find(chunk, index).ok()?)?;
        let len = chunk.len();
        if chunk.capacity() > 3 * len + 4 {
            chunk.shrink_to(len * 3 / 2);
        }
        match floor {
            None if len == 0 => self.head = self.rest.pop_first().unwrap_or_default().1,
            Some(floor) if len <= CHUNK_CELLS / 4 => {
                let next = self.rest.range(floor.next()..).next().map(|(&next, _)| next);
                next.into_iter().chain([floor]).for_each(|it| self.merge_down(it));
            }
            _ => {}
        }
        Some(text)
    }

    /// Joins a chunk to the one before it, if it is empty or both fit in one.
    fn merge_down(&mut self, floor: Index) {
        let (len, lower) = (self.rest[&floor].len(), Index(floor.0 - 1));
        if len == 0 || self.chunk_for(lower).1.len() + len <= CHUNK_CELLS * 3 / 4 {
            let mut cells = self.rest.remove(&floor).expect("it is a chunk's key");
            self.chunk_for(lower).1.append(&mut cells);
        }
    }
}

/// As `binary_search`, which it spares at the ends.
#[inline]
fn find(chunk: &Chunk, index: Index) -> Result<usize, usize> {
    match (chunk.front(), chunk.back()) {
        (Some(&(first, _)), _) if index <= first => {
            if index == first {
                Ok(0)
            } else {
                Err(0)
            }
        }
        (_, Some(&(last, _))) if index > last => Err(chunk.len()),
        _ => chunk.binary_search_by_key(&index, |cell| cell.0),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::{any, proptest};

    use super::*;

    proptest! {
        #[test]
        fn a_list_is_a_map_in_order(changes in vec((-20..20i64, 0..2u64, any::<Option<u8>>()), 0..400)) {
            let (mut list, mut model) = (List::default(), BTreeMap::new());
            for (whole, half, byte) in changes {
                let (index, element) = (Index::new(whole, half << 63), byte.map(|it| vec![it]));
                let old = list.assign(index, element.as_deref()).map(|it| it.as_bytes().to_vec());
                assert_eq!(old, model.remove(&index));
                assert_eq!(list.get(index), element.as_deref());
                model.extend(element.map(|it| (index, it)));
                let cells = || model.iter().map(|(&index, element)| (index, &element[..]));
                assert!(list.iter().eq(cells()) && list.len() == model.len());
                assert!(cells().enumerate().all(|(at, (index, _))| list.index_at(at).0 == index));
                let span = index..Index::new(whole + 9, 0);
                assert!(list.range(span.clone()).rev().eq(cells().filter(|it| span.contains(&it.0)).rev()));
            }
        }
    }
}
