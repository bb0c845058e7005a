//! The memory in which a worker's processes hand on their [`Suspects`].

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use tidemark_dpr::WallTime;
use tidemark_store::Suspects;

pub(crate) fn create_file() -> io::Result<File> {
    let file = File::from(memfd_create("tidemark-suspects", MemfdFlags::CLOEXEC)?);
    file.set_len(size_of::<Suspects>() as u64).map(|()| file)
}

/// The last process was killed or paused from outside, so whatever it was running is not to blame.
pub(crate) fn excuse(file: &File) {
    // The worker has written to this page if it matters, so there is memory for it.
    let _ = file.write_all_at(&0u64.to_ne_bytes(), 0);
}

/// Call it on the thread that runs commands.
pub(crate) fn inherit(file: &File) -> io::Result<()> {
    let (access, bytes) = (ProtFlags::READ | ProtFlags::WRITE, size_of::<Suspects>());
    // SAFETY: the kernel picks an aligned address, the mapping is never removed, and `Suspects` is made
    // only of atomic integers.
    let suspects = unsafe {
        &*mmap(std::ptr::null_mut(), bytes, access, MapFlags::SHARED, file, 0)?.cast::<Suspects>()
    };
    let since_1970 = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    if suspects.inherit(WallTime(since_1970.as_millis() as u64)) {
        tracing::warn!("the last worker died in a command; one that does that twice is refused");
    }
    Ok(())
}
