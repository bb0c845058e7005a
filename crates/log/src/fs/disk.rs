//! Real files. They bypass the page cache where the file system allows it: the log is written once
//! and hardly ever read, so caching it only costs CPU and memory (journal 17).

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use super::{Fs, ReadFile, SECTOR_BYTES, WriteFile};

/// The most that one system call moves, and the memory that an open file may hold.
const TRANSFER_BYTES: usize = 1 << 20;

/// A shard's directory on a real disk.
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

    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        let entries = match fs::read_dir(&self.dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut files = Vec::new();
        for entry in entries {
            let entry = entry?;
            if let Ok(name) = entry.file_name().into_string() {
                files.push((name, entry.metadata()?.len()));
            }
        }
        Ok(files)
    }

    fn create(&mut self, name: &str) -> io::Result<Box<dyn WriteFile>> {
        if !self.dir.is_dir() {
            self.rooted = false;
            fs::create_dir_all(&self.dir)?;
        }
        Ok(Box::new(DirectFile::new(File::create_new(self.dir.join(name))?, 0)))
    }

    fn open(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        let file = File::open(self.dir.join(name))?;
        file.sync_data()?;
        cache::evict(&file)?;
        let size = file.metadata()?.len();
        Ok(Box::new(DirectFile::new(file, size)))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        tolerate(fs::remove_file(self.dir.join(name)), &[ErrorKind::NotFound])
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
}

fn tolerate(result: io::Result<()>, harmless: &[ErrorKind]) -> io::Result<()> {
    result.or_else(|error| if harmless.contains(&error.kind()) { Ok(()) } else { Err(error) })
}

/// A file with the aligned buffer that direct I/O demands.
struct DirectFile {
    file: File,
    size: u64,
    memory: Vec<u8>,
    /// The part of the file that the buffer holds, when reading.
    buffered: Range<u64>,
}

impl DirectFile {
    fn new(file: File, size: u64) -> Self {
        // A file system without direct I/O refuses, and the file stays buffered.
        let _ = cache::bypass(&file, true);
        Self { file, size, memory: vec![0; TRANSFER_BYTES + SECTOR_BYTES], buffered: 0..0 }
    }

    fn buffer(&mut self) -> &mut [u8] {
        aligned(&mut self.memory)
    }

    /// Runs `transfer`, and again through the cache if the file system accepted direct I/O but
    /// rejects our alignment. Such a rejection moves no bytes.
    fn transfer<T>(
        &mut self,
        transfer: impl Fn(&File, &mut [u8]) -> io::Result<T>,
    ) -> io::Result<T> {
        let buffer = aligned(&mut self.memory);
        match transfer(&self.file, buffer) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                cache::bypass(&self.file, false)?;
                transfer(&self.file, buffer)
            }
            result => result,
        }
    }

    fn write_buffer(&mut self, len: usize) -> io::Result<()> {
        assert!(len.is_multiple_of(SECTOR_BYTES), "appends are whole sectors");
        let at = self.size;
        self.transfer(|file, buffer| file.write_all_at(&buffer[..len], at))?;
        self.size += len as u64;
        Ok(())
    }

    fn fill_buffer(&mut self, wanted: u64) -> io::Result<()> {
        let at = wanted - wanted % SECTOR_BYTES as u64;
        self.buffered = 0..0;
        let len = self.transfer(|file, buffer| file.read_at(buffer, at))?;
        self.buffered = at..at + len as u64;
        if self.buffered.contains(&wanted) { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }
}

fn aligned(memory: &mut [u8]) -> &mut [u8] {
    let address = memory.as_ptr().addr();
    &mut memory[address.next_multiple_of(SECTOR_BYTES) - address..][..TRANSFER_BYTES]
}

impl WriteFile for DirectFile {
    fn append(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        let mut filled = 0;
        for &(mut part) in parts {
            while !part.is_empty() {
                let (now, later) = part.split_at(part.len().min(TRANSFER_BYTES - filled));
                self.buffer()[filled..][..now.len()].copy_from_slice(now);
                (filled, part) = (filled + now.len(), later);
                if filled == TRANSFER_BYTES {
                    self.write_buffer(std::mem::take(&mut filled))?;
                }
            }
        }
        self.write_buffer(filled)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        // Writes to a deleted file succeed, and are lost.
        if self.file.metadata()?.nlink() == 0 {
            return Err(io::Error::new(ErrorKind::NotFound, "it was deleted while in use"));
        }
        Ok(())
    }
}

impl ReadFile for DirectFile {
    fn size(&self) -> u64 {
        self.size
    }

    fn read_at(&mut self, mut offset: u64, mut out: &mut [u8]) -> io::Result<()> {
        while !out.is_empty() {
            if !self.buffered.contains(&offset) {
                self.fill_buffer(offset)?;
            }
            let from = (offset - self.buffered.start) as usize;
            let len = out.len().min((self.buffered.end - offset) as usize);
            let (now, later) = out.split_at_mut(len);
            now.copy_from_slice(&self.buffer()[from..][..len]);
            (offset, out) = (offset + len as u64, later);
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
mod cache {
    use std::{fs::File, io};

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
    use std::{fs::File, io};

    pub fn bypass(_: &File, _: bool) -> io::Result<()> {
        Ok(())
    }

    pub fn evict(_: &File) -> io::Result<()> {
        Ok(())
    }
}
