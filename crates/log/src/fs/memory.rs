//! A disk in memory that keeps only the promises a real one makes, and fails on request.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::mem;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rustix::io::Errno;

use super::{Fs, ReadFile, SECTOR_BYTES, Stamp, Stat, Volume, WriteFile, check_size};
use crate::format::HEADER_BYTES;

/// The unit in which an unsynced write survives a power cut, or does not.
const TEAR_BYTES: usize = 512;

/// One machine's disk. Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct MemDisk(Arc<Mutex<State>>);

/// A disk's contents at one moment, unsynced writes included.
#[derive(Clone, Default)]
pub struct DiskImage {
    files: BTreeMap<Path, File>,
    /// Removed, but able to come back until their directory is synced.
    removed: BTreeMap<Path, File>,
}

impl DiskImage {
    /// Copies the files of `dir` from another disk, over those of the same name.
    pub fn copy_dir(&mut self, from: &DiskImage, dir: &str) {
        let files = from.files.iter().filter(|((its_dir, _), _)| its_dir == dir);
        self.files.extend(files.map(|(path, file)| (path.clone(), file.clone())));
    }

    pub fn remove_dir(&mut self, dir: &str) {
        self.files.retain(|(its_dir, _), _| its_dir != dir);
    }
}

/// A directory and a name.
type Path = (String, String);

#[derive(Default)]
struct State {
    image: DiskImage,
    /// Counts the events after which no open file can still be open.
    boots: u64,
    operations_left: Option<u64>,
    capacity: Option<u64>,
    syncs_fail: bool,
    is_read_only: bool,
    /// The files whose names end in this are read with a wrong bit in every sector.
    misread: Option<&'static str>,
    syncs: u64,
    last_inode: u64,
}

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    /// Bytes before this are not waiting to be written.
    clean: usize,
    /// Clean, but never written, because a sync failed.
    unwritten: Vec<Range<usize>>,
    name_is_durable: bool,
    /// A read of the sector that starts here fails.
    bad_sector: Option<Range<u64>>,
    /// Its clock counts writes.
    stamp: Stamp,
}

impl File {
    fn drop_cache(&mut self) {
        for range in mem::take(&mut self.unwritten) {
            self.bytes[range].fill(0);
        }
    }

    fn sync(&mut self, fails: bool) -> io::Result<()> {
        let dirty = mem::replace(&mut self.clean, self.bytes.len())..self.bytes.len();
        if fails {
            self.unwritten.push(dirty);
            return Err(io::Error::other("simulated fsync failure"));
        }
        Ok(())
    }

    fn lose_power(&mut self, rng: &mut StdRng) {
        self.drop_cache();
        match rng.random_range(0..4) {
            0 => self.bytes.truncate(self.clean),
            1 => self.bytes.truncate(rng.random_range(self.clean..=self.bytes.len())),
            2 => {
                for piece in self.bytes[self.clean..].chunks_mut(TEAR_BYTES) {
                    match rng.random_range(0..8) {
                        0 => piece.fill(0),
                        1 => rng.fill(piece),
                        _ => {}
                    }
                }
            }
            _ => {}
        }
        self.clean = self.bytes.len();
        self.name_is_durable = true;
    }
}

impl State {
    fn bytes_used(&self) -> u64 {
        self.image.files.values().map(|file| file.bytes.len() as u64).sum()
    }

    fn new_stamp(&mut self) -> Stamp {
        self.last_inode += 1;
        Stamp { inode: self.last_inode, modified_ns: 0 }
    }

    fn file(&mut self, path: &Path) -> io::Result<&mut File> {
        self.image.files.get_mut(path).ok_or_else(|| ErrorKind::NotFound.into())
    }
}

impl MemDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// One directory of this disk.
    pub fn fs(&self, dir: &str) -> Box<dyn Fs> {
        Box::new(MemFs { disk: self.clone(), dir: dir.to_owned() })
    }

    /// Keeps, drops or tears each unsynced write, creation and removal, and ends
    /// [`fail_after`](Self::fail_after). Make new replicas afterwards, as a reboot would.
    pub fn power_loss(&self, seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut state = self.state();
        let DiskImage { mut files, removed } = mem::take(&mut state.image);
        files.retain(|_, file| file.name_is_durable || rng.random());
        files.extend(removed.into_iter().filter(|_| rng.random()));
        files.values_mut().for_each(|file| file.lose_power(rng));
        state.image.files = files;
        state.boots += 1;
        state.operations_left = None;
    }

    /// Lets `operations` more succeed and fails all the rest, to stop a replica inside a batch.
    pub fn fail_after(&self, operations: u64) {
        self.state().operations_left = Some(operations);
    }

    /// A full disk takes no more bytes, even if files are removed.
    pub fn set_full(&self, full: bool) {
        self.set_capacity(full.then_some(0));
    }

    /// A write that would pass `bytes` in all is cut short, and fails.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity = bytes;
    }

    /// While on, every sync fails. As on Linux, its pages are marked clean and never written, so a
    /// later sync succeeds without saving them.
    pub fn fail_syncs(&self, on: bool) {
        self.state().syncs_fail = on;
    }

    /// As a file system does after an error: nothing can be written, removed or synced.
    pub fn set_read_only(&self, on: bool) {
        self.state().is_read_only = on;
    }

    /// Has the files whose names end in `suffix` read wrongly, with no error, and beyond what parity
    /// mends. They are not harmed.
    pub fn misread(&self, suffix: Option<&'static str>) {
        self.state().misread = suffix;
    }

    /// Ends `fail_after`, `set_full`, `set_capacity` and `fail_syncs`.
    pub fn heal(&self) {
        let mut state = self.state();
        (state.operations_left, state.capacity, state.syncs_fail) = (None, None, false);
    }

    pub fn image(&self) -> DiskImage {
        self.state().image.clone()
    }

    pub fn restore(&self, image: DiskImage) {
        let mut state = self.state();
        state.image = image;
        state.boots += 1;
    }

    pub fn wipe(&self) {
        self.restore(DiskImage::default());
    }

    /// Harms one file: flips a bit, zeroes a sector, cuts it short or deletes it.
    pub fn damage(&self, seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let files = &mut self.state().image.files;
        let victim = files.iter_mut().filter(|(_, file)| !file.bytes.is_empty()).choose(rng);
        let Some((path, file)) = victim else { return };
        file.drop_cache();
        // Small records leave a sector mostly padding, so aim at its start half the time.
        let anywhere = rng.random_range(0..file.bytes.len());
        let sector = anywhere - anywhere % SECTOR_BYTES;
        let at = if rng.random() { anywhere } else { sector + (anywhere - sector) % 128 };
        match rng.random_range(0..5) {
            0 | 1 => file.bytes[at] ^= 1 << rng.random_range(0..8),
            2 => file.bytes[sector..].iter_mut().take(SECTOR_BYTES).for_each(|byte| *byte = 0),
            3 => {
                file.bytes.truncate(at);
                file.clean = file.clean.min(at);
            }
            _ => {
                let path = path.clone();
                files.remove(&path);
            }
        }
    }

    /// Makes one file that `is_chosen` by its directory and name give `EIO` for one of its
    /// sectors. Says whether there was such a file.
    pub fn break_sector(&self, seed: u64, is_chosen: impl Fn(&str, &str) -> bool) -> bool {
        self.break_sectors(seed, 1, is_chosen)
    }

    /// The same for a run of sectors, which stops at the file's present end. Parity mends only one.
    pub fn break_sectors(
        &self,
        seed: u64,
        count: usize,
        is_chosen: impl Fn(&str, &str) -> bool,
    ) -> bool {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut state = self.state();
        let files = state.image.files.iter_mut();
        let chosen = files.filter(|((dir, name), it)| !it.bytes.is_empty() && is_chosen(dir, name));
        let Some((_, file)) = chosen.choose(rng) else { return false };
        let anywhere = rng.random_range(0..file.bytes.len());
        let start = anywhere - anywhere % SECTOR_BYTES;
        let end = file.bytes.len().next_multiple_of(SECTOR_BYTES).min(start + count * SECTOR_BYTES);
        file.bad_sector = Some(start as u64..end as u64);
        true
    }

    /// The same for a given sector of a given file.
    pub fn break_sector_at(&self, dir: &str, name: &str, sector: u64) {
        let mut state = self.state();
        let file = state.image.files.get_mut(&(dir.to_owned(), name.to_owned()));
        let start = sector * SECTOR_BYTES as u64;
        file.expect("the file exists").bad_sector = Some(start..start + SECTOR_BYTES as u64);
    }

    /// Changes a file's bytes, and nothing that a listing would show.
    pub fn rot(&self, dir: &str, name: &str, change: impl FnOnce(&mut [u8])) {
        let mut state = self.state();
        let file = state.image.files.get_mut(&(dir.to_owned(), name.to_owned()));
        change(&mut file.expect("the file exists").bytes);
    }

    /// Makes every sector readable again.
    pub fn mend_sectors(&self) {
        self.state().image.files.values_mut().for_each(|file| file.bad_sector = None);
    }

    /// Does to one file what a careless person might: deletes it, cuts it short, or puts another of
    /// the same size in its place.
    pub fn meddle(&self, seed: u64) {
        let (rng, mut state) = (&mut StdRng::seed_from_u64(seed), self.state());
        let (stamp, files) = (state.new_stamp(), &mut state.image.files);
        let Some(path) = files.keys().choose(rng).cloned() else { return };
        let file = files.remove(&path).expect("it was just chosen");
        let mut bytes = file.bytes;
        let stamp = match rng.random_range(0..3) {
            0 if !bytes.is_empty() => {
                bytes.truncate(rng.random_range(0..bytes.len()));
                file.stamp
            }
            1 => {
                bytes.fill(0);
                stamp
            }
            _ => return,
        };
        let (clean, unwritten) = (bytes.len(), Vec::new());
        files.insert(
            path,
            File { bytes, clean, unwritten, name_is_durable: true, bad_sector: None, stamp },
        );
    }

    pub fn bytes_used(&self) -> u64 {
        self.state().bytes_used()
    }

    /// How many times a file that was being written has been synced.
    pub fn syncs(&self) -> u64 {
        self.state().syncs
    }

    pub fn file_count(&self) -> usize {
        self.state().image.files.len()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics while it holds the disk")
    }

    /// Starts one operation, unless the disk has stopped.
    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        if let Some(left) = &mut state.operations_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("simulated I/O error"))?;
        }
        Ok(state)
    }

    /// The same, for an operation that changes the disk.
    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.operate()?;
        if state.is_read_only { Err(Errno::ROFS.into()) } else { Ok(state) }
    }
}

impl Volume for MemDisk {
    fn dir(&self, name: &str) -> Box<dyn Fs> {
        self.fs(name)
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut state = self.operate()?;
        match state.file(&at_top(name)) {
            Ok(File { bad_sector: Some(_), .. }) => Err(Errno::IO.into()),
            file => Ok(file.map(|file| file.bytes.clone()).unwrap_or_default()),
        }
    }

    fn overwrite(&self, name: &str, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let (mut state, end) = (self.operate()?, offset + bytes.len());
        let size = state.file(&at_top(name)).map_or(0, |file| file.bytes.len());
        let is_full = state.capacity.is_some_and(|capacity| state.bytes_used() >= capacity);
        if is_full && end > size.next_multiple_of(SECTOR_BYTES) {
            return Err(ErrorKind::StorageFull.into());
        } else if state.syncs_fail {
            return Err(io::Error::other("simulated fsync failure"));
        }
        // The name is now durable, so a file that had it before cannot come back.
        state.image.removed.remove(&at_top(name));
        let file = state.image.files.entry(at_top(name)).or_default();
        file.bytes.resize(end.max(size), 0);
        file.bytes[offset..end].copy_from_slice(bytes);
        (file.clean, file.name_is_durable) = (file.bytes.len(), true);
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let files = &mut self.operate()?.image.files;
        let file = files.remove(&at_top(from)).ok_or(ErrorKind::NotFound)?;
        files.insert(at_top(to), file);
        Ok(())
    }
}

fn at_top(name: &str) -> Path {
    (String::new(), name.to_owned())
}

struct MemFs {
    disk: MemDisk,
    dir: String,
}

impl MemFs {
    fn path(&self, name: &str) -> Path {
        (self.dir.clone(), name.to_owned())
    }
}

impl Fs for MemFs {
    fn location(&self) -> String {
        self.dir.clone()
    }

    fn list(&mut self) -> io::Result<Vec<(String, Stat)>> {
        let state = self.disk.operate()?;
        let ours = state.image.files.iter().filter(|((dir, _), _)| *dir == self.dir);
        let stat = |file: &File| Stat { size: file.bytes.len() as u64, stamp: file.stamp };
        Ok(ours.map(|((_, name), file)| (name.clone(), stat(file))).collect())
    }

    fn create(&mut self, name: &str) -> io::Result<Box<dyn WriteFile>> {
        let mut state = self.disk.change()?;
        let path = self.path(name);
        if state.image.files.contains_key(&path) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let stamp = state.new_stamp();
        state.image.files.insert(path.clone(), File { stamp, ..File::default() });
        Ok(Box::new(MemWriter { disk: self.disk.clone(), path, boot: state.boots, stamp, size: 0 }))
    }

    fn open(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        let mut state = self.disk.operate()?;
        let State { syncs_fail, is_read_only, misread, .. } = *state;
        let file = state.file(&self.path(name))?;
        if !is_read_only {
            file.sync(syncs_fail)?;
        }
        file.drop_cache();
        let (mut bytes, bad_sector) = (file.bytes.clone(), file.bad_sector.clone());
        if misread.is_some_and(|suffix| name.ends_with(suffix)) {
            bytes.iter_mut().skip(HEADER_BYTES).for_each(|byte| *byte ^= 1);
        }
        Ok(Box::new(MemReader { disk: self.disk.clone(), bytes, bad_sector }))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let image = &mut self.disk.change()?.image;
        let gone = image.files.remove_entry(&self.path(name));
        image.removed.extend(gone.filter(|(_, file)| file.name_is_durable));
        Ok(())
    }

    fn sync_dir(&mut self) -> io::Result<()> {
        let mut state = self.disk.change()?;
        if state.syncs_fail {
            return Err(io::Error::other("simulated fsync failure"));
        }
        state.image.removed.retain(|(dir, _), _| *dir != self.dir);
        for ((dir, _), file) in &mut state.image.files {
            file.name_is_durable |= *dir == self.dir;
        }
        Ok(())
    }

    fn remove_dir(&mut self) -> io::Result<()> {
        self.disk.operate().map(drop)
    }

    fn free_bytes(&mut self) -> Option<u64> {
        let state = self.disk.state();
        state.capacity.map(|capacity| capacity.saturating_sub(state.bytes_used()))
    }
}

struct MemWriter {
    disk: MemDisk,
    path: Path,
    boot: u64,
    stamp: Stamp,
    size: u64,
}

impl MemWriter {
    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.disk.change()?;
        let is_ours =
            state.boots == self.boot && state.file(&self.path)?.stamp.inode == self.stamp.inode;
        if is_ours { Ok(state) } else { Err(ErrorKind::NotFound.into()) }
    }
}

impl WriteFile for MemWriter {
    fn append(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        let mut state = self.operate()?;
        let room = state.capacity.map(|capacity| capacity.saturating_sub(state.bytes_used()));
        let File { bytes, stamp, .. } = state.file(&self.path)?;
        let start = bytes.len();
        check_size(start as u64, self.size)?;
        stamp.modified_ns += 1;
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        let written = match room {
            Some(room) if room < (bytes.len() - start) as u64 => {
                bytes.truncate(start + room as usize);
                Err(ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        };
        let now = (*stamp, bytes.len() as u64);
        drop(state);
        (self.stamp, self.size) = now;
        written
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut state = self.operate()?;
        let fails = state.syncs_fail;
        state.syncs += 1;
        state.file(&self.path)?.sync(fails)
    }

    fn check_exists(&mut self) -> io::Result<()> {
        self.operate().map(drop)
    }

    fn stamp(&self) -> Option<Stamp> {
        Some(self.stamp)
    }
}

struct MemReader {
    disk: MemDisk,
    bytes: Vec<u8>,
    bad_sector: Option<Range<u64>>,
}

impl ReadFile for MemReader {
    fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        drop(self.disk.operate()?);
        let wanted = offset..offset + buffer.len() as u64;
        if self
            .bad_sector
            .as_ref()
            .is_some_and(|bad| wanted.start < bad.end && bad.start < wanted.end)
        {
            return Err(Errno::IO.into());
        }
        let bytes = self.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }
}
