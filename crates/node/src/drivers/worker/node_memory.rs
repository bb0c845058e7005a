//! The shared memory behind [`NodeMemory`].

use std::fs::File;
use std::sync::atomic::AtomicUsize;
use std::{io, ptr, slice};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use tidemark_worker::NodeMemory;

/// For a supervisor to give to every process of the node's workers.
pub fn create_file(workers: u16) -> io::Result<File> {
    let file = File::from(memfd_create("tidemark-node-memory", MemfdFlags::CLOEXEC)?);
    file.set_len((usize::from(workers) * size_of::<AtomicUsize>()) as u64)?;
    Ok(file)
}

/// Maps such a file for as long as the process lives.
pub fn map(file: &File, worker_index: u16) -> io::Result<NodeMemory> {
    let (bytes, access) = (file.metadata()?.len() as usize, ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the mapping is new, starts on a page, and is never unmapped. Every process touches
    // it only by atomic operations, and nothing shortens the file.
    let counts = unsafe {
        let start = mmap(ptr::null_mut(), bytes, access, MapFlags::SHARED, file, 0)?;
        slice::from_raw_parts(start.cast(), bytes / size_of::<AtomicUsize>())
    };
    Ok(NodeMemory::new(counts, worker_index))
}
