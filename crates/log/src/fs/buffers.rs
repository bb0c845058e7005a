//! Memory for direct I/O, which must be aligned and should be physically contiguous: a virtual disk
//! may take only one run of pages in a request (journal 44). So it is cut from huge pages.

use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::sync::{Mutex, MutexGuard};

use memmap2::MmapMut;

use super::SECTOR_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The most that one system call moves.
pub(super) const LARGE_BYTES: usize = 1 << 20;
const SMALL_BYTES: usize = 256 << 10;

static SMALL: Pool = Pool { bytes: SMALL_BYTES, spare: Mutex::new(Vec::new()) };
static LARGE: Pool = Pool { bytes: LARGE_BYTES, spare: Mutex::new(Vec::new()) };
/// The memory of the last large buffer that was read through. A scrub wants one every two seconds,
/// ahead of a shard's next block, and the first touch of a huge page can take 30 ms (journal 59).
static KEPT: Mutex<Option<MmapMut>> = Mutex::new(None);

/// Lends a buffer for a write of `bytes`, which may have to be made in several parts. So an open file
/// holds no memory, and a process keeps as many buffers as it has ever had writes under way.
pub(super) fn lend<T>(
    bytes: usize,
    write: impl FnOnce(&mut [u8]) -> io::Result<T>,
) -> io::Result<T> {
    let pool = if bytes <= SMALL_BYTES { &SMALL } else { &LARGE };
    let buffer = pool.take()?;
    let result = write(buffer);
    pool.spare().push(buffer);
    result
}

struct Pool {
    bytes: usize,
    spare: Mutex<Vec<&'static mut [u8]>>,
}

impl Pool {
    fn spare(&self) -> MutexGuard<'_, Vec<&'static mut [u8]>> {
        self.spare.lock().expect("no thread panics while it holds the pool")
    }

    fn take(&self) -> io::Result<&'static mut [u8]> {
        let mut spare = self.spare();
        if spare.is_empty() {
            spare.extend(
                Box::leak(Box::new(Mapping::huge(None, HUGE_PAGE_BYTES)?)).chunks_mut(self.bytes),
            );
        }
        Ok(spare.pop().expect("it has just been filled"))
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
