//! How much data each of a node's workers holds, in a few words of memory that they all map.
//!
//! The memory limit is the node's. Shards differ in size and move between workers, so no fixed share
//! would fit a worker. Each counts the others' data instead, as they last published it. Nothing here
//! is needed for a right answer: a stale count only lets a write in, or keeps one out, a little early.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

pub struct NodeMemory {
    /// Bytes, by worker.
    counts: &'static [AtomicUsize],
    own: usize,
}

impl NodeMemory {
    pub fn new(counts: &'static [AtomicUsize], worker_index: u16) -> NodeMemory {
        NodeMemory { counts, own: worker_index.into() }
    }

    pub(super) fn workers(&self) -> usize {
        self.counts.len()
    }

    /// Publishes this worker's bytes, and returns the node's. While it `is_loading`, its count does
    /// not fall, so that the room that a dead process's shards took is kept for them.
    pub(super) fn publish(&self, bytes: usize, is_loading: bool) -> usize {
        let (own, last) = (&self.counts[self.own], self.counts[self.own].load(Relaxed));
        if bytes > last || (bytes < last && !is_loading) {
            own.store(bytes, Relaxed);
        }
        self.counts.iter().map(|count| count.load(Relaxed)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_see_each_others_data_and_a_successor_keeps_its_room_until_it_has_loaded() {
        static COUNTS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
        let [first, second, successor] = [0, 1, 1].map(|n| NodeMemory::new(&COUNTS, n));
        assert_eq!((first.publish(10, false), second.publish(500, false)), (10, 510));
        assert_eq!((successor.publish(0, true), first.publish(20, false)), (510, 520));
        assert_eq!((successor.publish(400, false), first.publish(5, false)), (420, 405));
    }
}
