//! Real files. They bypass the page cache where the file system allows it: the log is written once
//! and hardly ever read, so caching it only costs CPU and memory (journal 17).

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use tidemark_dpr::{ClusterId, ShardId};

use super::ahead::ReadAhead;
use super::buffers::{LARGE_BYTES, Mapping, lend};
use super::{
    Fs, ReadFile, SECTOR_BYTES, SHARD_DIR_PREFIX, Stamp, Stat, WriteFile, check_size,
    is_media_error,
};
use crate::format::{FileHeader, FileName, HEADER_BYTES};

/// A reader that has gone straight through this many buffers has so many more read for it. A step of
/// a scrub stops short of that.
const READ_AHEAD_AFTER: u32 = 4;
const READ_AHEAD_BUFFERS: usize = 2;

/// Removed files whose space is yet to be freed. Beyond this, whoever removes one frees it.
const MAX_UNFREED_FILES: usize = 16;

/// What a node's directory on a real disk holds.
pub struct DiskVolume(pub PathBuf);

impl DiskVolume {
    /// The shards that have a directory.
    pub fn shards(&self) -> io::Result<Vec<ShardId>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let shard_of = |entry: fs::DirEntry| {
            entry.file_name().to_str()?.strip_prefix(SHARD_DIR_PREFIX)?.parse().ok().map(ShardId)
        };
        Ok(entries.into_iter().filter_map(shard_of).collect())
    }

    /// The cluster that wrote the shards, if all that can be read name the same one.
    pub fn cluster(&self) -> Option<ClusterId> {
        let cluster_of_file = |entry: fs::DirEntry| {
            FileName::parse(entry.file_name().to_str()?)?;
            let mut header = [0; HEADER_BYTES];
            File::open(entry.path()).ok()?.read_exact_at(&mut header, 0).ok()?;
            Some(FileHeader::decode(header)?.identity.cluster)
        };
        let mut clusters = self.shards().ok()?.into_iter().filter_map(|shard| {
            let files = fs::read_dir(self.0.join(format!("{SHARD_DIR_PREFIX}{shard}"))).ok()?;
            files.flatten().find_map(cluster_of_file)
        });
        clusters.next().filter(|&first| clusters.all(|other| other == first))
    }

    /// These four are as in [`Volume`](super::Volume).
    pub fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        match fs::read(self.0.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            result => result,
        }
    }

    pub fn overwrite(&self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let path = self.0.join(name);
        let has_contents = path.metadata().is_ok_and(|metadata| metadata.len() > 0);
        let file = File::options().write(true).create(!has_contents).mode(0o600).open(path)?;
        if !has_contents {
            super::write_in_place(&file);
            // First, so that whoever finds contents knows that the name is durable.
            DiskFs::new(self.0.clone()).sync_dir()?;
        }
        file.write_all_at(bytes, offset as u64)?;
        file.sync_data()
    }

    pub fn overwrite_unsynced(&self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        File::options().write(true).open(self.0.join(name))?.write_all_at(bytes, offset as u64)
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))?;
        DiskFs::new(self.0.clone()).sync_dir()
    }
}

/// A directory on a real disk.
pub struct DiskFs {
    dir: PathBuf,
    /// Whether the directories above are known to be durable.
    rooted: bool,
}

impl DiskFs {
    /// Does no I/O. The directory is made when the first file is.
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, rooted: false }
    }

    /// The same directory, reached by another path.
    #[must_use]
    pub fn at(self, dir: PathBuf) -> Self {
        Self { dir, ..self }
    }

    /// Syncs the directories above ours, as far as the mount point. Any of them may be new, and
    /// whoever made it may have been killed before syncing it.
    fn sync_ancestors(&self) -> io::Result<()> {
        let dir = self.dir.canonicalize()?;
        let device = dir.metadata()?.dev();
        for ancestor in dir.ancestors().skip(1) {
            match File::open(ancestor) {
                Ok(above) if above.metadata()?.dev() == device => above.sync_all()?,
                Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
                // Another file system's, or one that we may not read and so did not make.
                _ => break,
            }
        }
        Ok(())
    }
}

impl Fs for DiskFs {
    fn location(&self) -> String {
        self.dir.display().to_string()
    }

    fn list(&mut self) -> io::Result<Vec<(String, Stat)>> {
        let entries = match fs::read_dir(&self.dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut files = Vec::new();
        for entry in entries {
            let entry = entry?;
            match (entry.file_name().into_string(), entry.metadata()) {
                (Ok(name), Ok(metadata)) => files.push((name, stat(&metadata))),
                // Workers share the directory of shared logs, so a file may go while it is being listed.
                (_, Err(error)) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(files)
    }

    fn create(&mut self, name: &str) -> io::Result<Box<dyn WriteFile>> {
        if !self.dir.is_dir() {
            self.rooted = false;
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.dir)?;
        }
        let path = self.dir.join(name);
        let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        Ok(Box::new(DirectFile::new(file, 0)))
    }

    fn open(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        let file = File::open(self.dir.join(name))?;
        tolerate(file.sync_data(), &[ErrorKind::ReadOnlyFilesystem])?;
        cache::evict(&file)?;
        Ok(Box::new(DirectReader::new(file)?))
    }

    fn peek(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        Ok(Box::new(DirectReader::new(File::open(self.dir.join(name))?)?))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let path = self.dir.join(name);
        let is_large = |file: &File| file.metadata().is_ok_and(|it| it.len() > LARGE_BYTES as u64);
        let held = File::open(&path).ok().filter(is_large);
        tolerate(fs::remove_file(path), &[ErrorKind::NotFound])?;
        held.into_iter().for_each(free_later);
        Ok(())
    }

    fn sync_dir(&mut self) -> io::Result<()> {
        File::open(&self.dir)?.sync_all()?;
        if !self.rooted {
            self.sync_ancestors()?;
            self.rooted = true;
        }
        Ok(())
    }

    fn remove_dir(&mut self) -> io::Result<()> {
        self.rooted = false;
        tolerate(fs::remove_dir(&self.dir), &[ErrorKind::NotFound, ErrorKind::DirectoryNotEmpty])
    }

    fn free_bytes(&mut self) -> Option<u64> {
        // The directory may not exist yet. A file system with no fixed size reports no blocks.
        let found = self.dir.ancestors().find_map(|dir| rustix::fs::statvfs(dir).ok())?;
        (found.f_blocks > 0).then(|| found.f_bavail.saturating_mul(found.f_frsize))
    }
}

/// A removed file is freed when it is closed, and a file system that discards takes some 10 ms over a
/// segment. A shard's next block would wait for that, and every commit for that block (journal 44).
fn free_later(file: File) {
    static FREER: LazyLock<SyncSender<File>> = LazyLock::new(|| {
        let (sender, files) = sync_channel(MAX_UNFREED_FILES);
        // Without the thread nothing can be sent, so files are freed at once.
        let _ = thread::Builder::new()
            .name("disk-free".to_owned())
            .spawn(|| files.into_iter().for_each(drop));
        sender
    });
    drop(FREER.try_send(file));
}

fn stat(metadata: &fs::Metadata) -> Stat {
    let modified_ns =
        metadata.mtime().wrapping_mul(1_000_000_000).wrapping_add(metadata.mtime_nsec());
    Stat { size: metadata.len(), stamp: Stamp { inode: metadata.ino(), modified_ns } }
}

fn tolerate(result: io::Result<()>, harmless: &[ErrorKind]) -> io::Result<()> {
    result.or_else(|error| if harmless.contains(&error.kind()) { Ok(()) } else { Err(error) })
}

struct DirectFile {
    file: File,
    size: u64,
}

impl DirectFile {
    fn new(file: File, size: u64) -> Self {
        // A file system without direct I/O refuses, and the file stays buffered.
        let _ = cache::bypass(&file, true);
        Self { file, size }
    }

    /// Runs `transfer`, and again through the cache if the file system accepted direct I/O but
    /// rejects our alignment. Such a rejection moves no bytes.
    fn transfer<T>(&self, mut transfer: impl FnMut(&File) -> io::Result<T>) -> io::Result<T> {
        match transfer(&self.file) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                cache::bypass(&self.file, false)?;
                transfer(&self.file)
            }
            result => result,
        }
    }

    fn write(&mut self, sectors: &[u8]) -> io::Result<()> {
        assert!(sectors.len().is_multiple_of(SECTOR_BYTES), "appends are whole sectors");
        self.transfer(|file| file.write_all_at(sectors, self.size))?;
        self.size += sectors.len() as u64;
        Ok(())
    }

    fn write_through(&mut self, buffer: &mut [u8], parts: &[&[u8]]) -> io::Result<()> {
        let mut filled = 0;
        for &(mut part) in parts {
            while !part.is_empty() {
                let (now, later) = part.split_at(part.len().min(buffer.len() - filled));
                buffer[filled..][..now.len()].copy_from_slice(now);
                (filled, part) = (filled + now.len(), later);
                if filled == buffer.len() {
                    self.write(buffer)?;
                    filled = 0;
                }
            }
        }
        self.write(&buffer[..filled])
    }
}

impl WriteFile for DirectFile {
    fn append(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        check_size(self.file.metadata()?.len(), self.size)?;
        let bytes = parts.iter().map(|part| part.len()).sum();
        lend(bytes, |buffer| self.write_through(buffer, parts))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        // Writes to a deleted file succeed, and are lost.
        self.check_exists()
    }

    fn check_exists(&mut self) -> io::Result<()> {
        if self.file.metadata()?.nlink() == 0 {
            return Err(io::Error::new(ErrorKind::NotFound, "it was deleted while in use"));
        }
        Ok(())
    }

    fn stamp(&self) -> Option<Stamp> {
        self.file.metadata().ok().map(|metadata| stat(&metadata).stamp)
    }
}

struct DirectReader {
    file: DirectFile,
    buffer: Mapping,
    /// The part of the file that the buffer holds.
    buffered: Range<u64>,
    /// How many buffers have each begun where the last ended.
    in_a_row: u32,
    ahead: Option<ReadAhead>,
    /// The last part that could not be read at once. It is read a sector at a time.
    failed: Range<u64>,
}

impl DirectReader {
    fn new(file: File) -> io::Result<DirectReader> {
        let size = file.metadata()?.len();
        let (file, buffer) = (DirectFile::new(file, size), Mapping::for_reading(size)?);
        Ok(DirectReader { file, buffer, buffered: 0..0, in_a_row: 0, ahead: None, failed: 0..0 })
    }

    fn read_ahead(&self) -> io::Result<ReadAhead> {
        let buffers = (0..READ_AHEAD_BUFFERS).map(|_| Mapping::for_reading(self.file.size));
        ReadAhead::start(&self.file.file, self.buffered.end, buffers.collect::<Result<_, _>>()?)
    }

    fn read_from(&mut self, at: u64) -> io::Result<usize> {
        if !self.failed.contains(&at) {
            match self.file.transfer(|file| file.read_at(&mut self.buffer, at)) {
                Err(error) if is_media_error(&error) => {
                    self.failed = at..at + self.buffer.len() as u64;
                }
                read => return read,
            }
        }
        self.in_a_row = 0;
        self.file.transfer(|file| file.read_at(&mut self.buffer[..SECTOR_BYTES], at))
    }

    fn fill_buffer(&mut self, wanted: u64) -> io::Result<()> {
        let at = wanted - wanted % SECTOR_BYTES as u64;
        self.in_a_row = if at == self.buffered.end { self.in_a_row + 1 } else { 0 };
        self.buffered = 0..0;
        let len = match self.ahead.as_mut().and_then(|ahead| ahead.take(at, &mut self.buffer)) {
            Some(len) => len,
            None => {
                self.ahead = None;
                self.read_from(at)?
            }
        };
        self.buffered = at..at + len as u64;
        if self.in_a_row == READ_AHEAD_AFTER && self.buffered.end < self.file.size {
            // It is only for speed, so it may fail.
            self.ahead = self.read_ahead().ok();
        }
        if self.buffered.contains(&wanted) { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }
}

impl ReadFile for DirectReader {
    fn size(&self) -> u64 {
        self.file.size
    }

    fn read_at(&mut self, mut offset: u64, mut out: &mut [u8]) -> io::Result<()> {
        while !out.is_empty() {
            if !self.buffered.contains(&offset) {
                self.fill_buffer(offset)?;
            }
            let from = (offset - self.buffered.start) as usize;
            let len = out.len().min((self.buffered.end - offset) as usize);
            let (now, later) = out.split_at_mut(len);
            now.copy_from_slice(&self.buffer[from..][..len]);
            (offset, out) = (offset + len as u64, later);
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
mod cache {
    use std::fs::File;
    use std::io;

    use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};

    pub fn bypass(file: &File, on: bool) -> io::Result<()> {
        Ok(fcntl_setfl(file, if on { OFlags::DIRECT } else { OFlags::empty() })?)
    }

    pub fn evict(file: &File) -> io::Result<()> {
        Ok(fadvise(file, 0, None, Advice::DontNeed)?)
    }
}

/// Other systems are for development, and use their cache.
#[cfg(not(target_os = "linux"))]
mod cache {
    use std::fs::File;
    use std::io;

    pub fn bypass(_: &File, _: bool) -> io::Result<()> {
        Ok(())
    }

    pub fn evict(_: &File) -> io::Result<()> {
        Ok(())
    }
}
