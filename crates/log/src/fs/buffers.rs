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
            spare.extend(Box::leak(Box::new(Mapping::huge()?)).chunks_mut(self.bytes));
        }
        Ok(spare.pop().expect("it has just been filled"))
    }
}

/// Memory that goes back to the system when it is dropped.
pub(super) struct Mapping {
    memory: MmapMut,
    used: Range<usize>,
}

impl Mapping {
    /// A buffer through which to read a file of `bytes`.
    pub fn for_reading(bytes: u64) -> io::Result<Self> {
        if bytes > SMALL_BYTES as u64 {
            let Self { memory, used } = Self::huge()?;
            return Ok(Self { memory, used: used.start..used.start + LARGE_BYTES });
        }
        let bytes = (bytes as usize).max(1).next_multiple_of(SECTOR_BYTES);
        Ok(Self { memory: MmapMut::map_anon(bytes)?, used: 0..bytes })
    }

    fn huge() -> io::Result<Self> {
        let memory = MmapMut::map_anon(2 * HUGE_PAGE_BYTES)?;
        // Without huge pages it is only slower.
        #[cfg(target_os = "linux")]
        let _ = memory.advise(memmap2::Advice::HugePage);
        let address = memory.as_ptr().addr();
        let start = address.next_multiple_of(HUGE_PAGE_BYTES) - address;
        Ok(Self { memory, used: start..start + HUGE_PAGE_BYTES })
    }
}

impl Deref for Mapping {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.used.clone()]
    }
}

impl DerefMut for Mapping {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.used.clone()]
    }
}
