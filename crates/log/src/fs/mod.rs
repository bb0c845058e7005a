//! All that a copy needs of a file system: one flat directory of append-only files.

mod ahead;
mod buffers;
mod disk;
mod in_place;
mod memory;
mod meter;
mod progress;
mod shared_memory;

use std::io;

pub use buffers::give_back_buffers;
pub use disk::{DiskFs, DiskVolume};
pub use in_place::{remake_in_place, write_in_place};
pub use memory::{DiskImage, MemDisk};
pub use meter::ReadMeter;
pub use progress::DiskProgress;
use rustix::io::Errno;
pub use shared_memory::{SharedMemory, TailMemory};
use tidemark_dpr::{ClusterId, ShardId};

/// Every write is a multiple of this. So no sector is written twice, and a torn write cannot
/// damage what an earlier sync made safe.
pub const SECTOR_BYTES: usize = 4096;

const SHARD_DIR_PREFIX: &str = "shard-";

pub fn shard_dir(shard: ShardId) -> String {
    format!("{SHARD_DIR_PREFIX}{shard}")
}

/// What can be known of a file without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stat {
    pub size: u64,
    pub stamp: Stamp,
}

/// Changes when a file is written, or when another takes its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    pub inode: u64,
    pub modified_ns: i64,
}

/// A node's directories.
pub trait Volume: Send + Sync {
    /// Does no I/O.
    fn dir(&self, name: &str) -> Box<dyn Fs>;

    fn shard(&self, shard: ShardId) -> Box<dyn Fs> {
        self.dir(&shard_dir(shard))
    }

    /// Says which cluster the node has joined, so that another's disk is refused. Does no I/O.
    fn join(&self, _cluster: ClusterId) {}

    /// Says that every shard is being served, so this disk is not one that another node lacks.
    /// Does no I/O.
    fn confirm(&self) {}

    /// Stays the same when the volume is moved or mounted elsewhere, and differs in a copy of its files.
    /// It is 0 where nothing tells them apart.
    fn identity(&self) -> io::Result<u64> {
        Ok(0)
    }

    /// The whole of a small file that lies beside the directories. One that does not exist is empty.
    fn read_file(&self, name: &str) -> io::Result<Vec<u8>>;

    /// Writes into such a file in place, making it if need be, and syncs it. Within a sector that the
    /// file already has, this needs no free space.
    fn overwrite(&self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()>;

    /// The same for a file that exists, except that the write may be lost with the power.
    fn overwrite_unsynced(&self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.overwrite(name, offset, bytes)
    }

    /// Durably gives such a file another name, in place of any file that has it.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
}

/// One directory. Creations and removals are durable only after [`Fs::sync_dir`].
pub trait Fs: Send {
    /// Where this is, for error messages.
    fn location(&self) -> String;

    /// The files, in any order. A directory that does not exist is empty.
    fn list(&mut self) -> io::Result<Vec<(String, Stat)>>;

    /// Makes a new file, and the directory if need be. Fails if the file exists.
    fn create(&mut self, name: &str) -> io::Result<Box<dyn WriteFile>>;

    /// Syncs a file and opens it to read *from the medium*. The page cache will not do: after a
    /// failed fsync Linux keeps pages that it never wrote, and the next fsync succeeds.
    ///
    /// A read-only file system syncs nothing. That shows in [`sync_dir`](Self::sync_dir), and not here.
    fn open(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>>;

    /// Opens a file without syncing it, for a reader that knows the hash of what it wants.
    fn peek(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        self.open(name)
    }

    /// Whether a segment that is removed is kept for the archive.
    fn keeps_unarchived(&self) -> bool {
        false
    }

    /// Succeeds if the file is already gone.
    fn remove(&mut self, name: &str) -> io::Result<()>;

    fn sync_dir(&mut self) -> io::Result<()>;

    /// Removes the directory if it is empty.
    fn remove_dir(&mut self) -> io::Result<()>;

    /// How much more the disk would take, if that can be told.
    fn free_bytes(&mut self) -> Option<u64>;
}

/// Whether an error is the fault of one file's sectors. Others, such as a lack of descriptors or of
/// permission, say nothing about the file, and writing it again would not help.
pub fn is_media_error(error: &io::Error) -> bool {
    match Errno::from_io_error(error) {
        // Direct I/O passes on a drive's own reason: a medium error, or a failed integrity check.
        Some(Errno::IO | Errno::NODATA | Errno::ILSEQ) => true,
        // A file system has found a bad checksum, or damage to its record of the file.
        Some(Errno::BADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        _ => false,
    }
}

/// Whether the file system takes no changes at all, as after an error. It may refuse even a sync.
pub(crate) fn is_read_only(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ReadOnlyFilesystem
}

/// A file being written. After any error it must be dropped.
pub trait WriteFile: Send {
    /// Appends `parts`, which together are a multiple of [`SECTOR_BYTES`]. Fails if the file has been
    /// cut short, since the write would hide that.
    fn append(&mut self, parts: &[&[u8]]) -> io::Result<()>;

    fn sync(&mut self) -> io::Result<()>;

    /// Fails if the file has been deleted. It does not wait for the disk.
    fn check_exists(&mut self) -> io::Result<()>;

    /// What a listing should show for this file until it is next written, if that can be told.
    fn stamp(&self) -> Option<Stamp>;
}

fn check_size(found: u64, written: u64) -> io::Result<()> {
    if found < written { Err(io::Error::other("it was cut short while in use")) } else { Ok(()) }
}

/// A file being read.
pub trait ReadFile: Send {
    fn size(&self) -> u64;

    /// Fills `buffer`, or fails. A bad sector fails only the reads that touch it.
    fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}
