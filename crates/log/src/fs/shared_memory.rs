//! Memory that outlives a worker: a file in memory, which its supervisor also holds open.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::process::{Resource, getrlimit};

/// The file is sparse, so only what a tail holds takes memory.
const FILE_BYTES: u64 = 1 << 30;
const SEGMENT_BYTES: usize = 64 << 10;

/// Bytes that start as zeros, and that the next process finds as this one left them.
pub trait TailMemory {
    fn capacity_bytes(&self) -> usize;

    /// The unit in which it is taken and released.
    fn segment_bytes(&self) -> usize;

    fn read(&self, at: usize, out: &mut [u8]);

    /// A process that dies meanwhile may have written any part.
    fn write(&mut self, at: usize, bytes: &[u8]);

    /// Sets the first eight bytes, all or none, and after everything that was written before.
    fn publish(&mut self, word: u64);

    /// Gives these bytes back to the system.
    fn release(&mut self, range: Range<usize>);
}

/// A mapping that lasts as long as the process.
pub struct SharedMemory {
    file: File,
    base: NonNull<u8>,
    len: usize,
}

impl SharedMemory {
    /// An empty file, for a supervisor to give to each of a worker's processes in turn.
    pub fn create_file() -> io::Result<File> {
        let file = File::from(memfd_create("tidemark-tail", MemfdFlags::CLOEXEC)?);
        // Passing that limit would kill the supervisor.
        file.set_len(getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX).min(FILE_BYTES))?;
        Ok(file)
    }

    /// The last process to map the file must have ended.
    pub fn map(file: File) -> io::Result<SharedMemory> {
        let len = file.metadata()?.len() as usize;
        if len < 2 * SEGMENT_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks the address, so the mapping overlaps nothing.
        let base = unsafe { mmap(ptr::null_mut(), len, access, MapFlags::SHARED, &file, 0)? };
        let base = NonNull::new(base.cast()).expect("nothing is mapped at zero");
        Ok(SharedMemory { file, base, len })
    }

    fn pointer(&self, at: usize, len: usize) -> *mut u8 {
        assert!(at <= self.len && len <= self.len - at, "the range is inside the mapping");
        self.base.as_ptr().wrapping_add(at)
    }
}

impl TailMemory for SharedMemory {
    fn capacity_bytes(&self) -> usize {
        self.len
    }

    fn segment_bytes(&self) -> usize {
        SEGMENT_BYTES
    }

    fn read(&self, at: usize, out: &mut [u8]) {
        // SAFETY: the range has been checked, and no reference into the mapping exists.
        unsafe { self.pointer(at, out.len()).copy_to_nonoverlapping(out.as_mut_ptr(), out.len()) }
    }

    fn write(&mut self, at: usize, bytes: &[u8]) {
        // SAFETY: as for `read`.
        unsafe {
            self.pointer(at, bytes.len()).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len())
        }
    }

    fn publish(&mut self, word: u64) {
        // SAFETY: the mapping starts on a page, and only this thread touches it.
        let first = unsafe { AtomicU64::from_ptr(self.pointer(0, 8).cast()) };
        first.store(word.to_le(), Ordering::Release);
    }

    fn release(&mut self, range: Range<usize>) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        // If it fails, the pages are kept and used again.
        let _ = fallocate(&self.file, flags, range.start as u64, range.len() as u64);
    }
}
