//! Disk space that is set aside for the embedded store.
//!
//! The store often shares a disk with shards. When that fills, they can still be read, backed up and
//! moved away, but only if the store can record it. Whatever fills the disk takes any block that is
//! freed, so the store then frees none. Its file is allocated past its end, with room to grow. The
//! *reserve* is a second such file, in which the store is written when it needs a new one. On a full
//! disk the two then change places.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use redb::{BackendError, StorageBackend};
use rustix::fs::{CWD, FallocateFlags, RenameFlags, fallocate, fstatvfs, renameat_with};
use tidemark_log::{DiskFs, Fs, write_in_place};

const FILE: &str = "reserve";
/// The least size of each file.
const MIN_BYTES: u64 = 2 << 20;
/// A file is this many times the size of the entries. A commit copies the pages that it changes.
const SLACK: u64 = 4;
/// redb opens a file that is longer than it left it, if that is by whole pages.
const PAGE_BYTES: usize = 4096;

/// The store holds the key that signs tokens.
pub(super) fn private_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false).mode(0o600);
    options.open(path).inspect(write_in_place)
}

#[derive(Default)]
pub(super) struct Reserve {
    /// The size that each file should have.
    bytes: u64,
    is_allocated: bool,
    /// Whether the last reserve was larger than that, and has given its rest back for the next.
    was_trimmed: bool,
    /// The file that was last taken.
    in_use: Option<File>,
}

impl Reserve {
    /// Gives the reserve as an empty file, for a store with so many bytes of entries.
    pub fn take(&mut self, dir: &Path, entry_bytes: usize) -> io::Result<StoreFile> {
        // Until the last exchange is durable, a loss of power could make this file the store again.
        DiskFs::new(dir.into()).sync_dir()?;
        let (path, bytes) =
            (dir.join(FILE), whole_pages(MIN_BYTES.max(SLACK * entry_bytes as u64)));
        // A former store may have another name in somebody's backup. A failed one may have bad sectors.
        let is_needed = !has_room(&File::open(dir)?, bytes);
        if path.symlink_metadata().is_ok_and(|it| !is_needed || !it.is_file() || it.nlink() > 1) {
            fs::remove_file(&path)?;
        }
        let file = private_file(&path)?;
        let was_trimmed = file.metadata()?.len() > bytes;
        if is_needed {
            file.set_len(bytes)?;
        }
        *self = Reserve { bytes, is_allocated: false, was_trimmed, in_use: file.try_clone().ok() };
        Ok(StoreFile { file, len: AtomicU64::new(0), min_bytes: bytes })
    }

    /// Durably makes the file that was taken the `store`.
    pub fn install(&self, dir: &Path, store: &Path) -> io::Result<()> {
        let path = dir.join(FILE);
        let keeps_old = store.is_file() && !has_room(&File::open(dir)?, self.bytes);
        if !keeps_old || renameat_with(CWD, &path, CWD, store, RenameFlags::EXCHANGE).is_err() {
            fs::rename(path, store)?;
        }
        DiskFs::new(dir.into()).sync_dir()
    }

    /// Allocates both files, once the disk can spare that. Nothing depends on it, so no failure is an error.
    pub fn refill(&mut self, dir: &Path) {
        let Some(in_use) = self.in_use.as_ref().filter(|_| !self.is_allocated) else { return };
        self.is_allocated = has_room(in_use, self.bytes);
        if self.is_allocated || std::mem::take(&mut self.was_trimmed) {
            allocate(in_use, self.bytes);
            private_file(&dir.join(FILE)).iter().for_each(|file| allocate(file, self.bytes));
        }
    }
}

/// Whether the disk would have as much left as two files of this size take.
fn has_room(file: &File, bytes: u64) -> bool {
    let free = |it: rustix::fs::StatVfs| it.f_bavail.saturating_mul(it.f_frsize);
    fstatvfs(file).is_ok_and(|it| free(it) >= 4 * bytes)
}

fn allocate(file: &File, bytes: u64) {
    let _ = fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes);
}

fn whole_pages(bytes: u64) -> u64 {
    bytes.next_multiple_of(PAGE_BYTES as u64)
}

/// A file of which redb sees the first `len` bytes. It shrinks only while the disk has room.
#[derive(Debug)]
pub(super) struct StoreFile {
    file: File,
    len: AtomicU64,
    min_bytes: u64,
}

impl StorageBackend for StoreFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.len.load(Ordering::Relaxed))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        if offset.saturating_add(out.len() as u64) > self.len()? {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        Ok(self.file.read_exact_at(out, offset)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let file_bytes = self.file.metadata()?.len();
        // New pages must be blank. Writing to one that is a hole would need space.
        let (reused, mut page) = (self.len()?..len.min(file_bytes), [0; PAGE_BYTES]);
        for at in reused.clone().step_by(PAGE_BYTES) {
            let page = &mut page[..(reused.end - at).min(PAGE_BYTES as u64) as usize];
            self.file.read_exact_at(page, at)?;
            if page.iter().any(|&byte| byte != 0) {
                page.fill(0);
                self.file.write_all_at(page, at)?;
            }
        }
        let bytes = self.min_bytes.max(len + len / 2);
        if has_room(&self.file, bytes) {
            self.file.set_len(len)?;
            allocate(&self.file, bytes);
        } else if len > file_bytes {
            self.file.set_len(len)?;
        }
        self.len.store(len, Ordering::Relaxed);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.file.sync_data()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        Ok(self.file.write_all_at(data, offset)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_full_disk_a_file_that_shrinks_keeps_its_space_and_is_blank_when_it_grows_again() {
        // No disk has room for this much.
        let (file, min_bytes) = (tempfile::tempfile().unwrap(), 1 << 60);
        let store = StoreFile { file, len: AtomicU64::new(0), min_bytes };
        store.set_len(8192).unwrap();
        store.write(4095, &[7, 7]).unwrap();
        store.set_len(4096).unwrap();
        assert!(store.read(4095, &mut [0; 2]).is_err());
        assert_eq!(store.file.metadata().unwrap().len(), 8192);

        let mut read = [1; 2];
        store.set_len(8192).unwrap();
        store.read(4095, &mut read).unwrap();
        assert_eq!(read, [7, 0]);
    }
}
