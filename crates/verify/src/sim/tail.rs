//! The memory that a supervisor holds for a worker, and a way to die in the middle of using it.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use tidemark_dpr::probe::reached;
use tidemark_log::TailMemory;

const SEGMENT_BYTES: usize = 128;

#[derive(Clone)]
pub struct TailBytes {
    capacity: usize,
    /// Those beyond its length are zeros.
    bytes: Rc<RefCell<Vec<u8>>>,
}

/// How many more steps a process lives for, if it is about to be killed. A step is a write to its
/// tail, or a sending of what it has to say.
#[derive(Clone, Default)]
pub struct Countdown(Rc<Cell<Option<u64>>>);

/// One process's use of the memory. Once it has died, nothing that it does has any effect.
pub struct MappedTail(pub TailBytes, pub Countdown);

impl TailBytes {
    pub fn new(capacity: usize) -> TailBytes {
        TailBytes { capacity, bytes: Rc::default() }
    }

    /// Flips a bit, half the time in the header.
    pub fn damage(&self, bits: u64) {
        let mut bytes = self.bytes.borrow_mut();
        let len = if bits.is_multiple_of(2) { bytes.len() } else { bytes.len().min(64) };
        if len > 0 {
            bytes[(bits >> 8) as usize % len] ^= 1 << ((bits >> 1) % 8);
        }
    }

    fn put(&self, at: usize, new: &[u8]) {
        assert!(at + new.len() <= self.capacity);
        let mut bytes = self.bytes.borrow_mut();
        let len = bytes.len().max(at + new.len());
        bytes.resize(len, 0);
        bytes[at..at + new.len()].copy_from_slice(new);
    }
}

impl Countdown {
    pub fn start(&self, steps: u64) {
        self.0.set(Some(self.0.get().map_or(steps, |left| left.min(steps))));
    }

    pub fn is_over(&self) -> bool {
        self.0.get() == Some(0)
    }

    /// Whether the process lives to finish another step.
    pub fn step(&self) -> bool {
        self.0.set(self.0.get().map(|left| left.saturating_sub(1)));
        !self.is_over()
    }
}

impl TailMemory for MappedTail {
    fn capacity_bytes(&self) -> usize {
        self.0.capacity
    }

    fn segment_bytes(&self) -> usize {
        SEGMENT_BYTES
    }

    fn read(&self, at: usize, out: &mut [u8]) {
        let bytes = self.0.bytes.borrow();
        out.iter_mut().zip(at..).for_each(|(byte, at)| *byte = *bytes.get(at).unwrap_or(&0));
    }

    fn write(&mut self, at: usize, bytes: &[u8]) {
        let was_alive = !self.1.is_over();
        if self.1.step() {
            self.0.put(at, bytes);
        } else if was_alive {
            reached("tail: a write is torn");
            self.0.put(at, &bytes[..bytes.len() / 2]);
        }
    }

    fn publish(&mut self, word: u64) {
        if self.1.step() {
            self.0.put(0, &word.to_le_bytes());
        }
    }

    fn release(&mut self, range: Range<usize>) {
        let mut bytes = self.0.bytes.borrow_mut();
        let len = bytes.len();
        if !self.1.is_over() {
            bytes[range.start.min(len)..range.end.min(len)].fill(0);
        }
    }
}
