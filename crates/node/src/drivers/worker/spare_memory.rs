//! A worker that has had no requests for a while gives back the memory that it keeps ready for them.
//!
//! That is half a slab for each shard on average, and the buffers of its largest burst of writes. A
//! slab that is given back in part is no longer one huge page, until the kernel joins it up again. So
//! a worker with any traffic at all keeps everything.

use std::mem::MaybeUninit;
use std::time::Duration;

use rustix::mm::{Advice, madvise};
use tidemark_dpr::Time;
use tidemark_worker::Worker;

const IDLE_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct SpareMemory {
    requests: u64,
    look_at: Time,
}

impl SpareMemory {
    #[inline]
    pub fn tick(&mut self, now: Time, worker: &Worker) {
        if now >= self.look_at {
            self.look_at = now + IDLE_FOR;
            if std::mem::replace(&mut self.requests, worker.requests()) == worker.requests() {
                worker.visit_spare_memory(give_back);
                tidemark_log::give_back_buffers();
            }
        }
    }
}

/// Gives back the pages that lie wholly inside `memory`.
fn give_back(memory: &mut [MaybeUninit<u8>]) {
    let page_bytes = rustix::param::page_size();
    let skipped = memory.as_ptr().align_offset(page_bytes).min(memory.len());
    let memory = &mut memory[skipped..];
    let bytes = memory.len() - memory.len() % page_bytes;
    // SAFETY: they are borrowed exclusively, and may hold anything afterwards.
    let _ = unsafe { madvise(memory.as_mut_ptr().cast(), bytes, Advice::LinuxDontNeed) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_pages_inside_the_range_are_given_back() {
        let page_bytes = rustix::param::page_size();
        let mut memory = vec![MaybeUninit::new(7u8); 6 * page_bytes];
        let page = memory.as_ptr().align_offset(page_bytes);
        give_back(&mut memory[page + 1..page + 4 * page_bytes - 1]);
        let gone = page + page_bytes..page + 3 * page_bytes;
        for (at, byte) in memory.iter().enumerate() {
            // SAFETY: each is as it was written, or else a fresh zero.
            assert_eq!(unsafe { byte.assume_init() }, if gone.contains(&at) { 0 } else { 7 });
        }
    }
}
