//! Memory for direct I/O, which must be aligned and should be physically contiguous: a virtual disk
//! may take only one run of pages in a request (journal 44). So it is cut from huge pages.

use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::sync::{Mutex, MutexGuard};

use memmap2::MmapMut;
use rustix::mm::{Advice, madvise};

use super::SECTOR_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The most that one system call moves.
pub(super) const LARGE_BYTES: usize = 1 << 20;
const SMALL_BYTES: usize = 256 << 10;

static SMALL: Pool = Pool::of(SMALL_BYTES);
static LARGE: Pool = Pool::of(LARGE_BYTES);
/// The memory of the last large buffer that was read through. A scrub wants one every two seconds,
/// ahead of a shard's next block, and the first touch of a huge page can take 30 ms (journal 59).
static KEPT: Mutex<Option<MmapMut>> = Mutex::new(None);

/// Lends a buffer for a write of `bytes`, which may have to be made in several parts. So an open file
/// holds no memory, and a busy process keeps as many buffers as it has had writes under way.
pub(super) fn lend<T>(
    bytes: usize,
    write: impl FnOnce(&mut [u8]) -> io::Result<T>,
) -> io::Result<T> {
    if bytes <= SMALL_BYTES { &SMALL } else { &LARGE }.lend(write)
}

/// Gives back the memory of the write buffers, unless they have been used since the last call. One
/// huge page of small ones stays, so that the first commit after a quiet spell touches no fresh memory.
pub fn give_back_buffers() {
    SMALL.give_back(1);
    LARGE.give_back(0);
}

struct Pool {
    bytes: usize,
    buffers: Mutex<Buffers>,
}

struct Buffers {
    spare: Vec<&'static mut [u8]>,
    lent: usize,
    was_used: bool,
}

impl Pool {
    const fn of(bytes: usize) -> Pool {
        Pool { bytes, buffers: Mutex::new(Buffers { spare: Vec::new(), lent: 0, was_used: false }) }
    }

    fn buffers(&self) -> MutexGuard<'_, Buffers> {
        self.buffers.lock().expect("no thread panics while it holds the pool")
    }

    fn lend<T>(&self, write: impl FnOnce(&mut [u8]) -> io::Result<T>) -> io::Result<T> {
        let buffer = self.take()?;
        let result = write(buffer);
        let mut buffers = self.buffers();
        buffers.spare.push(buffer);
        (buffers.lent, buffers.was_used) = (buffers.lent - 1, true);
        result
    }

    fn take(&self) -> io::Result<&'static mut [u8]> {
        let mut buffers = self.buffers();
        if buffers.spare.is_empty() {
            let page = Box::leak(Box::new(Mapping::huge(None, HUGE_PAGE_BYTES)?));
            buffers.spare.extend(page.chunks_mut(self.bytes));
        }
        buffers.lent += 1;
        Ok(buffers.spare.pop().expect("it has just been filled"))
    }

    /// Each page goes whole, so that it is a huge one again when it is next touched.
    fn give_back(&self, kept_pages: usize) {
        let mut buffers = self.buffers();
        if std::mem::take(&mut buffers.was_used) || buffers.lent > 0 {
            return;
        }
        // The buffers that are kept come last, and so are lent first.
        buffers.spare.sort_unstable_by_key(|buffer| buffer.as_ptr().addr());
        for page in buffers.spare.chunks_mut(HUGE_PAGE_BYTES / self.bytes).rev().skip(kept_pages) {
            let start = page[0].as_mut_ptr().cast();
            // SAFETY: with none lent, these are the buffers of one page, and their contents are spent.
            let _ = unsafe { madvise(start, HUGE_PAGE_BYTES, Advice::LinuxDontNeed) };
        }
    }
}

/// Memory that goes back to the system when it is dropped, but for the one that is [`KEPT`].
pub(super) struct Mapping {
    /// `None` only while it is being dropped.
    memory: Option<MmapMut>,
    used: Range<usize>,
}

impl Mapping {
    /// A buffer through which to read a file of `bytes`.
    pub fn for_reading(bytes: u64) -> io::Result<Self> {
        if bytes > SMALL_BYTES as u64 {
            let kept = kept().take();
            return Self::huge(kept, LARGE_BYTES);
        }
        let bytes = (bytes as usize).max(1).next_multiple_of(SECTOR_BYTES);
        Ok(Self { memory: Some(MmapMut::map_anon(bytes)?), used: 0..bytes })
    }

    /// The first `bytes` of a huge page, in `kept` or else in fresh memory.
    fn huge(kept: Option<MmapMut>, bytes: usize) -> io::Result<Self> {
        let memory = kept.map_or_else(map_huge, Ok)?;
        let address = memory.as_ptr().addr();
        let start = address.next_multiple_of(HUGE_PAGE_BYTES) - address;
        Ok(Self { memory: Some(memory), used: start..start + bytes })
    }
}

/// Twice a huge page, so that one lies wholly inside it.
fn map_huge() -> io::Result<MmapMut> {
    let memory = MmapMut::map_anon(2 * HUGE_PAGE_BYTES)?;
    // Without huge pages it is only slower.
    #[cfg(target_os = "linux")]
    let _ = memory.advise(memmap2::Advice::HugePage);
    Ok(memory)
}

fn kept() -> MutexGuard<'static, Option<MmapMut>> {
    KEPT.lock().expect("no thread panics while it holds the buffer")
}

impl Drop for Mapping {
    fn drop(&mut self) {
        if self.used.len() == LARGE_BYTES {
            std::mem::swap(&mut self.memory, &mut kept());
        }
    }
}

impl Deref for Mapping {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory.as_deref().unwrap_or_default()[self.used.clone()]
    }
}

impl DerefMut for Mapping {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory.as_deref_mut().unwrap_or_default()[self.used.clone()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has `count` buffers out at once, and marks them. Returns how many were marked already.
    fn mark(pool: &Pool, count: usize) -> usize {
        let write = |buffer: &mut [u8]| {
            let was_marked = std::mem::replace(&mut buffer[0], 1);
            Ok(usize::from(was_marked) + mark(pool, count - 1))
        };
        if count == 0 { 0 } else { pool.lend(write).unwrap() }
    }

    #[test]
    fn buffers_are_given_back_only_once_none_has_been_used_for_a_while() {
        let pool = Pool::of(LARGE_BYTES);
        mark(&pool, 6);
        pool.give_back(1);
        assert_eq!(mark(&pool, 6), 6);
        let while_lent = |buffer: &mut [u8]| {
            (0..2).for_each(|_| pool.give_back(0));
            Ok(buffer[0])
        };
        assert_eq!(pool.lend(while_lent).unwrap(), 1);
        (0..2).for_each(|_| pool.give_back(1));
        assert_eq!((mark(&pool, 2), mark(&pool, 6)), (2, 2));
    }
}
