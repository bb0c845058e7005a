//! The files `record.WORKER.0` and `.1`, in which a worker keeps the records that it accepts.
//!
//! It writes the two in turn, so that a torn write leaves the record before. Each is overwritten in
//! place, from the first sector that differs. It is made with room to grow, for when the disk is full.
//! A file is read back before each write, so that damage is mended. A large one is read back only now
//! and then, so that a commit's cost does not grow with the record.
//!
//! After the record come the ids of the marks that a release from before there were terms had left on
//! the disk by then. That release leaves these files alone, so any other mark of its own came later.

use std::io::{self, ErrorKind};

use tidemark_log::{SECTOR_BYTES, Volume};
use tidemark_proto::{Kept, Mark, Term};

use super::image::{self, Image};
use super::slots::{BareIds, Slots, read_file};
use super::{decode, encode};

pub const RECORD_PREFIX: &str = "record.";
/// How much of a file is read back for each write, on average.
const CHECKED_BYTES: usize = 64 << 10;

/// The record that one of those files holds, if it is intact.
pub fn record_in(file: &[u8]) -> Option<Kept> {
    image::split(file).map(|(record, _)| record)
}

/// One reading of all of a node's files.
pub(super) struct Found {
    pub newest: Option<Kept>,
    pub are_intact: bool,
    /// What follows the newest record. Nothing does if acc411f or 539d363 wrote it.
    bare_ids: Option<BareIds>,
    /// The worker and the term of each intact file.
    writers: Vec<(u16, Term)>,
}

impl Found {
    pub fn read(volume: &dyn Volume) -> io::Result<Found> {
        let mut found =
            Found { newest: None, are_intact: true, bare_ids: None, writers: Vec::new() };
        for (name, _) in volume.dir("").list()? {
            let Some(suffix) = name.strip_prefix(RECORD_PREFIX) else { continue };
            let bytes = read_file(volume, &name)?.unwrap_or_default();
            let Some((record, rest)) = image::split(&bytes) else {
                found.are_intact = false;
                continue;
            };
            let (edition, worker) = (record.edition, suffix.split('.').next().map(str::parse));
            found.writers.extend(worker.and_then(Result::ok).map(|it| (it, edition.term)));
            if found.newest.as_ref().is_none_or(|it| edition.age_order() >= it.edition.age_order())
            {
                (found.newest, found.bare_ids) = (Some(record), decode(rest));
            }
        }
        Ok(found)
    }

    /// The highest mark from before there were terms that has come since the newest record.
    pub fn later_bare(&self, slots: &Slots) -> Option<Mark> {
        let highest = slots.bare_besides(self.bare_ids.as_ref().unwrap_or(&BareIds::new()));
        let (Some(newest), None) = (&self.newest, &self.bare_ids) else { return highest };
        // With no ids to go by, it shows only if a promise has gone, since one precedes every record.
        let has_lost_promise = |&(worker, term): &(u16, Term)| {
            term == newest.edition.term && slots.of_worker(worker).promised == Term::default()
        };
        highest.filter(|_| self.writers.iter().any(has_lost_promise))
    }
}

/// What this process knows of a file whose last write it has synced. What a read gives of any other
/// may be only in the page cache.
#[derive(Clone, Copy)]
struct Synced {
    file_bytes: usize,
    /// How much of the image it begins with.
    same_bytes: usize,
    /// How often it has been written since it was read back.
    writes: usize,
}

/// One worker's two files.
pub(super) struct Records {
    names: [String; 2],
    synced: [Option<Synced>; 2],
    image: Image,
    /// The one to write next.
    next: usize,
    /// What this process last synced.
    pub last: Option<Kept>,
    /// As its last promise found them. A later reading could lack one that a power cut brings back,
    /// but a promise syncs the file.
    pub bare_ids: BareIds,
}

impl Records {
    pub fn new(worker_index: u16) -> Records {
        let names = [0, 1].map(|turn| format!("{RECORD_PREFIX}{worker_index}.{turn}"));
        let (synced, image, bare_ids) = Default::default();
        Records { names, synced, image, next: 0, last: None, bare_ids }
    }

    /// Returns once `record` is durable. If it is already, this only reads it back.
    pub fn keep(&mut self, volume: &dyn Volume, record: Kept) -> io::Result<()> {
        let same_bytes = self.image.update(&record, &encode(&self.bare_ids));
        for it in self.synced.iter_mut().flatten() {
            it.same_bytes = it.same_bytes.min(same_bytes);
        }
        if self.last.is_none() {
            self.take_over(volume)?;
        } else if self.last.as_ref().is_some_and(|last| last.edition == record.edition) {
            let found = read_file(volume, &self.names[1 - self.next])?;
            if found.is_some_and(|found| found.starts_with(self.image.bytes())) {
                return Ok(());
            }
            // Whatever harmed one file may have harmed both.
            self.synced.iter_mut().flatten().for_each(|it| it.same_bytes = 0);
            self.write(volume, 1 - self.next)?;
        }
        self.write(volume, self.next)?;
        (self.next, self.last) = (1 - self.next, Some(record));
        Ok(())
    }

    /// Syncs the newer file before the other is touched, since its writer may have died first. If
    /// neither is intact, one is made with the image.
    fn take_over(&mut self, volume: &dyn Volume) -> io::Result<()> {
        let mut intact = Vec::new();
        for (turn, name) in self.names.iter().enumerate() {
            let mut bytes = read_file(volume, name)?.unwrap_or_default();
            if let Some((age, rest)) =
                image::split(&bytes).map(|(it, rest)| (it.edition.age_order(), rest.len()))
            {
                bytes.truncate(bytes.len() - rest);
                intact.push((age, turn, bytes));
            }
        }
        let newer = intact.into_iter().max();
        let (_, turn, bytes) =
            newer.unwrap_or((Default::default(), 0, self.image.bytes().to_vec()));
        (self.next, self.synced) = (1 - turn, [None; 2]);
        let synced = write(volume, &self.names[turn], None, &bytes)?;
        self.synced[turn] = Some(Synced { same_bytes: 0, ..synced });
        Ok(())
    }

    fn write(&mut self, volume: &dyn Volume, turn: usize) -> io::Result<()> {
        let known = self.synced[turn].take();
        self.synced[turn] = Some(write(volume, &self.names[turn], known, self.image.bytes())?);
        Ok(())
    }
}

fn write(
    volume: &dyn Volume,
    name: &str,
    known: Option<Synced>,
    bytes: &[u8],
) -> io::Result<Synced> {
    let is_trusted =
        |it: &Synced| it.same_bytes > 0 && (it.writes + 1) * CHECKED_BYTES < bytes.len();
    let Synced { file_bytes, same_bytes, writes } = match known.filter(is_trusted) {
        Some(trusted) => trusted,
        None => {
            let found = read_file(volume, name)?;
            if found.is_none() {
                volume.dir("").remove(name)?;
            }
            let found = found.unwrap_or_default();
            let sectors = bytes.chunks_exact(SECTOR_BYTES).zip(found.chunks(SECTOR_BYTES));
            let same = sectors.take_while(|(new, old)| known.is_some() && new == old).count();
            Synced { file_bytes: found.len(), same_bytes: same * SECTOR_BYTES, writes: 0 }
        }
    };
    let from = same_bytes - same_bytes % SECTOR_BYTES;
    let mut rest = bytes[from..].to_vec();
    // It grows well before it must, since the disk may be full by then. Deltas may double a record.
    if 2 * bytes.len() + bytes.len() / 2 > file_bytes {
        rest.resize((3 * bytes.len() + SECTOR_BYTES).next_multiple_of(SECTOR_BYTES) - from, 0);
    }
    let end = match volume.overwrite(name, from, &rest) {
        Err(error) if error.kind() == ErrorKind::StorageFull => {
            volume.overwrite(name, from, &bytes[from..]).map(|()| bytes.len())
        }
        result => result.map(|()| from + rest.len()),
    }?;
    Ok(Synced { file_bytes: file_bytes.max(end), same_bytes: bytes.len(), writes: writes + 1 })
}
