//! A queue of bytes in [`TailMemory`], which a process may die in at any instruction.
//!
//! ```text
//! memory = word u64 | two spans, each start u64 and end u64 | segment table, u16 each | segments
//! frame  = length u32 | checksum u64 | bytes
//! ```
//!
//! Offsets only grow. The table says which segment holds each stretch of them, and the one freed
//! last is used next, so a busy worker keeps to the same few pages and faults in none.
//!
//! Nothing counts until it is published: the span that is not in use is written, and then the word,
//! which names that span and is its checksum. A frame's checksum is salted with its offset.

use std::collections::VecDeque;
use std::ops::Range;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::TailMemory;

const SPANS_AT: usize = 8;
const SPAN_BYTES: usize = 16;
const TABLE_AT: usize = SPANS_AT + 2 * SPAN_BYTES;
const FRAME_HEADER_BYTES: usize = 12;
/// Free segments that are never released, and the most that are released at once.
const MIN_SPARE_SEGMENTS: usize = 2;
const MAX_RELEASED_SEGMENTS: usize = 64;

#[derive(Debug)]
pub(super) struct Full;

pub(super) struct Queue {
    memory: Box<dyn TailMemory>,
    segment_bytes: u64,
    segments_at: usize,
    segments: usize,
    published: Range<u64>,
    /// Which of the two spans holds that.
    span: usize,
    /// Where the next frame goes.
    end: u64,
    /// The segments from the one that holds `published.start` on.
    used: VecDeque<u16>,
    /// Free, with their pages in memory.
    spare: Vec<u16>,
    fewest_spare: usize,
    released: Vec<u16>,
}

fn encode_span(span: &Range<u64>, index: usize) -> ([u8; SPAN_BYTES], u64) {
    let bytes = (u128::from(span.end) << 64 | u128::from(span.start)).to_le_bytes();
    (bytes, xxh3_64(&bytes) & !1 | index as u64)
}

impl Queue {
    /// Also returns what the last process published, joined together. If any of that is damaged,
    /// none is returned.
    pub fn open(memory: Box<dyn TailMemory>) -> (Queue, Vec<u8>) {
        let (capacity, segment_bytes) = (memory.capacity_bytes(), memory.segment_bytes());
        let segments_at =
            (TABLE_AT + 2 * (capacity / segment_bytes)).next_multiple_of(segment_bytes);
        let mut queue = Queue {
            memory,
            segment_bytes: segment_bytes as u64,
            segments_at,
            segments: ((capacity - segments_at) / segment_bytes).min(u16::MAX.into()),
            published: 0..0,
            span: 0,
            end: 0,
            used: VecDeque::new(),
            spare: Vec::new(),
            fewest_spare: 0,
            released: Vec::new(),
        };
        let found = queue.recover().unwrap_or_else(|| {
            queue.memory.publish(0);
            (queue.published, queue.end, queue.used) = (0..0, 0, VecDeque::new());
            Vec::new()
        });
        let mut is_used = vec![false; queue.segments];
        queue.used.iter().for_each(|&segment| is_used[usize::from(segment)] = true);
        queue.release((0..queue.segments as u16).filter(|&it| !is_used[usize::from(it)]).collect());
        (queue, found)
    }

    fn recover(&mut self) -> Option<Vec<u8>> {
        let word = u64::from_le_bytes(self.read_header(0));
        self.span = (word & 1) as usize;
        let both = u128::from_le_bytes(self.read_header(SPANS_AT + self.span * SPAN_BYTES));
        let span = both as u64..(both >> 64) as u64;
        (encode_span(&span, self.span).1 == word).then_some(())?;
        for number in span.start / self.segment_bytes..span.end.div_ceil(self.segment_bytes) {
            let segment = u16::from_le_bytes(self.read_header(self.table_entry(number)));
            (usize::from(segment) < self.segments).then(|| self.used.push_back(segment))?;
        }
        (self.published, self.end) = (span.clone(), span.end);
        self.read_published()
    }

    /// The published frames, joined together, unless one is damaged.
    pub fn read_published(&self) -> Option<Vec<u8>> {
        let (mut found, mut at) = (Vec::new(), self.published.start);
        while at < self.published.end {
            let mut header = Vec::new();
            let bytes_at = self.read(at, FRAME_HEADER_BYTES, &mut header)?;
            let (len, checksum) = header.split_first_chunk()?;
            let start = found.len();
            let next = self.read(bytes_at, u32::from_le_bytes(*len) as usize, &mut found)?;
            (xxh3_64_with_seed(&found[start..], at).to_le_bytes() == checksum).then_some(())?;
            at = next;
        }
        Some(found)
    }

    fn read_header<const N: usize>(&self, at: usize) -> [u8; N] {
        let mut bytes = [0; N];
        self.memory.read(at, &mut bytes);
        bytes
    }

    /// Appends `len` published bytes to `out`, and returns the offset after them.
    fn read(&self, mut at: u64, len: usize, out: &mut Vec<u8>) -> Option<u64> {
        let end = Some(at + len as u64).filter(|&end| end <= self.published.end)?;
        while at < end {
            let (place, room) = self.locate(at);
            let (start, len) = (out.len(), room.min((end - at) as usize));
            out.resize(start + len, 0);
            self.memory.read(place, &mut out[start..]);
            at += len as u64;
        }
        Some(end)
    }

    fn table_entry(&self, number: u64) -> usize {
        TABLE_AT + 2 * (number % self.segments as u64) as usize
    }

    fn segment_at(&self, segment: u16) -> usize {
        self.segments_at + usize::from(segment) * self.segment_bytes as usize
    }

    /// Where an offset is in memory, and how many bytes of its segment follow.
    #[inline]
    fn locate(&self, at: u64) -> (usize, usize) {
        let index = at / self.segment_bytes - self.published.start / self.segment_bytes;
        let within = (at % self.segment_bytes) as usize;
        (self.segment_at(self.used[index as usize]) + within, self.segment_bytes as usize - within)
    }

    pub fn published(&self) -> Range<u64> {
        self.published.clone()
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.segments as u64 * self.segment_bytes
    }

    /// If it fails, the queue is as it was.
    pub fn push(&mut self, bytes: &[u8]) -> Result<(), Full> {
        let len = u32::try_from(bytes.len()).map_err(|_| Full)?;
        let first = self.published.start / self.segment_bytes;
        let end = self.end + (FRAME_HEADER_BYTES + bytes.len()) as u64;
        let needed = (end.div_ceil(self.segment_bytes) - first) as usize;
        if needed > self.segments {
            return Err(Full);
        }
        while self.used.len() < needed {
            let segment = self.spare.pop().or_else(|| self.released.pop()).ok_or(Full)?;
            self.fewest_spare = self.fewest_spare.min(self.spare.len());
            let entry = self.table_entry(first + self.used.len() as u64);
            self.memory.write(entry, &segment.to_le_bytes());
            self.used.push_back(segment);
        }
        let mut header = [0; FRAME_HEADER_BYTES];
        header[..4].copy_from_slice(&len.to_le_bytes());
        header[4..].copy_from_slice(&xxh3_64_with_seed(bytes, self.end).to_le_bytes());
        for mut rest in [&header, bytes] {
            while !rest.is_empty() {
                let (place, room) = self.locate(self.end);
                let (now, later) = rest.split_at(room.min(rest.len()));
                self.memory.write(place, now);
                (self.end, rest) = (self.end + now.len() as u64, later);
            }
        }
        Ok(())
    }

    /// In one store, adds all that has been pushed, and drops the frames before `start`.
    pub fn publish(&mut self, start: u64) {
        self.span ^= 1;
        let (bytes, word) = encode_span(&(start..self.end), self.span);
        self.memory.write(SPANS_AT + self.span * SPAN_BYTES, &bytes);
        self.memory.publish(word);
        if start != self.published.start {
            let freed = start / self.segment_bytes - self.published.start / self.segment_bytes;
            self.spare.extend(self.used.drain(..freed as usize));
        }
        self.published = start..self.end;
    }

    pub fn clear(&mut self) {
        self.publish(self.end);
    }

    /// Releases some of the segments that have not been needed since it last returned true, which
    /// it does when they are all gone.
    pub fn trim(&mut self) -> bool {
        let surplus = self.fewest_spare.saturating_sub(MIN_SPARE_SEGMENTS);
        let count = surplus.min(MAX_RELEASED_SEGMENTS);
        let idle = self.spare.drain(..count).collect();
        self.release(idle);
        let is_done = count == surplus;
        self.fewest_spare = if is_done { self.spare.len() } else { self.fewest_spare - count };
        is_done
    }

    fn release(&mut self, mut segments: Vec<u16>) {
        segments.sort_unstable();
        for run in segments.chunk_by(|a, b| a + 1 == *b) {
            self.memory.release(self.segment_at(run[0])..self.segment_at(run[run.len() - 1] + 1));
        }
        self.released.extend(segments.iter().rev());
    }
}

#[cfg(test)]
#[expect(clippy::disallowed_types, reason = "a tail outlives its process in a real file")]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::{FileExt, MetadataExt};

    use tidemark_log::SharedMemory;

    use super::*;

    fn open(file: &File) -> (Queue, Vec<u8>) {
        Queue::open(Box::new(SharedMemory::map(file.try_clone().unwrap()).unwrap()))
    }

    #[test]
    fn the_next_process_finds_exactly_what_was_published() {
        let file = SharedMemory::create_file().unwrap();
        let (mut queue, found) = open(&file);
        assert!(found.is_empty());
        queue.push(b"committed").unwrap();
        queue.publish(0);
        let (start, long) = (queue.published().end, vec![7; 200_000]);
        queue.push(&long).unwrap();
        queue.publish(start);
        queue.push(b"unanswered").unwrap();

        let (mut queue, found) = open(&file);
        assert!(found == long);
        queue.push(b"more").unwrap();
        queue.publish(start);
        assert!(open(&file).1 == [&long[..], b"more"].concat());
    }

    #[test]
    fn a_flipped_bit_anywhere_gives_everything_or_nothing() {
        let mut refusals = 0;
        for at in (0..64).chain(65_536..65_600) {
            let file = SharedMemory::create_file().unwrap();
            let (mut queue, _) = open(&file);
            for frame in [b"first", b"later"] {
                queue.push(frame).unwrap();
                queue.publish(0);
            }
            let mut byte = [0];
            file.read_exact_at(&mut byte, at).unwrap();
            file.write_all_at(&[byte[0] ^ 1], at).unwrap();
            let found = open(&file).1;
            assert!(found.is_empty() || found == b"firstlater", "byte {at}");
            refusals += usize::from(found.is_empty());
        }
        assert_eq!(refusals, 8 + SPAN_BYTES + 2 + 2 * (FRAME_HEADER_BYTES + 5));
    }

    #[test]
    fn memory_follows_what_is_held_and_not_what_has_passed_through() {
        let file = SharedMemory::create_file().unwrap();
        let (mut queue, _) = open(&file);
        let taken_kib = || file.metadata().unwrap().blocks() / 2;
        for _ in 0..1000 {
            let start = queue.published().end;
            queue.push(&[1; 50_000]).unwrap();
            queue.publish(start);
        }
        assert!(taken_kib() <= 256, "{} KiB", taken_kib());
        queue.push(&vec![1; 10 << 20]).unwrap();
        queue.clear();
        assert_eq!([(); 4].map(|()| queue.trim()), [true, false, false, true]);
        assert!(taken_kib() <= 256, "{} KiB", taken_kib());
    }
}
