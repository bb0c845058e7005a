//! Disk space that is set aside for the embedded store.
//!
//! The store often shares a disk with shards. When that fills, they can still be read, backed up and
//! moved away, but only if the store can record it, and it writes a new file each time it is opened.

use std::fs::File;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

const FILE: &str = "reserve";
const BYTES: u64 = 4 << 20;
/// So little is given up at a time that shards go on taking the disk for full, and leave it alone.
const STEP_BYTES: u64 = 128 << 10;

/// Nothing depends on it, so no failure of its own is an error.
pub(super) struct Reserve {
    file: Option<File>,
    is_full: bool,
}

impl Reserve {
    pub fn open(dir: &Path) -> Reserve {
        let file = File::options().write(true).create(true).truncate(false).open(dir.join(FILE));
        Reserve { file: file.ok(), is_full: false }
    }

    /// Gives some space back to the disk, and says whether there was any.
    pub fn release(&mut self) -> bool {
        self.is_full = false;
        self.file.as_ref().is_some_and(|file| {
            let bytes = file.metadata().map_or(0, |it| it.len().min(BYTES));
            // Some file systems free the blocks only once the change is durable.
            let shrink = || file.set_len(bytes.saturating_sub(STEP_BYTES)).and(file.sync_all());
            bytes > 0 && shrink().is_ok()
        })
    }

    /// Takes the space again, once the disk has as much to spare.
    pub fn refill(&mut self) {
        let Some(file) = self.file.as_ref().filter(|_| !self.is_full) else { return };
        if fstatvfs(file).is_ok_and(|it| it.f_bavail.saturating_mul(it.f_frsize) >= 2 * BYTES) {
            self.is_full = true;
            let _ = fallocate(file, FallocateFlags::empty(), 0, BYTES);
        }
    }
}
