//! The files `record.WORKER.0` and `.1`, in which a worker keeps the records that it accepts.
//!
//! It writes the two in turn, so that a torn write leaves the record before. Each is overwritten in
//! place, from the first sector that differs. It is made with room to grow, for when the disk is full.
//!
//! After the record come the ids of the marks that a release from before there were terms had left on
//! the disk by then. That release leaves these files alone, so any other mark of its own came later.

use std::io::{self, ErrorKind};

use tidemark_log::{SECTOR_BYTES, Volume};
use tidemark_proto::{Kept, Mark, Term};

use super::slots::{BareIds, Slots, read_file};
use super::{decode, encode, split};

pub const RECORD_PREFIX: &str = "record.";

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
            let Some((record, rest)) = split::<Kept>(&bytes) else {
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

/// One worker's two files.
pub(super) struct Records {
    names: [String; 2],
    /// Whether this process's last write to each was synced. If not, what a read gives may be only in
    /// the page cache.
    is_synced: [bool; 2],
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
        Records { names, is_synced: [false; 2], next: 0, last: None, bare_ids: BareIds::new() }
    }

    /// Returns once `record` is durable. If it is already, this only reads it back.
    pub fn keep(&mut self, volume: &dyn Volume, record: Kept) -> io::Result<()> {
        let bytes = [encode(&record), encode(&self.bare_ids)].concat();
        if self.last.is_none() {
            self.take_over(volume, &bytes)?;
        } else if self.last.as_ref().is_some_and(|last| last.edition == record.edition) {
            let found = read_file(volume, &self.names[1 - self.next])?;
            if found.is_some_and(|found| found.starts_with(&bytes)) {
                return Ok(());
            }
            // Whatever harmed one file may have harmed both.
            self.write(volume, 1 - self.next, &bytes)?;
        }
        self.write(volume, self.next, &bytes)?;
        (self.next, self.last) = (1 - self.next, Some(record));
        Ok(())
    }

    /// Syncs the newer file before the other is touched, since its writer may have died first. If
    /// neither is intact, one is made with `otherwise`.
    fn take_over(&mut self, volume: &dyn Volume, otherwise: &[u8]) -> io::Result<()> {
        let mut intact = Vec::new();
        for (turn, name) in self.names.iter().enumerate() {
            let record = read_file(volume, name)?.and_then(|bytes| decode::<Kept>(&bytes));
            intact.extend(record.map(|record| (turn, record)));
        }
        let newer = intact.into_iter().max_by_key(|(_, record)| record.edition.age_order());
        let (turn, bytes) = newer.map_or((0, otherwise.to_vec()), |(at, it)| (at, encode(&it)));
        self.next = 1 - turn;
        self.write(volume, turn, &bytes)
    }

    fn write(&mut self, volume: &dyn Volume, turn: usize, bytes: &[u8]) -> io::Result<()> {
        let (name, was_synced) = (&self.names[turn], std::mem::take(&mut self.is_synced[turn]));
        let found = read_file(volume, name)?;
        if found.is_none() {
            volume.dir("").remove(name)?;
        }
        let found = found.unwrap_or_default();
        let sectors = bytes.chunks_exact(SECTOR_BYTES).zip(found.chunks(SECTOR_BYTES));
        let from = SECTOR_BYTES * sectors.take_while(|(new, old)| was_synced && new == old).count();
        let mut rest = bytes[from..].to_vec();
        // It grows well before it must, since the disk may be full by then.
        if bytes.len() + bytes.len() / 2 > found.len() {
            rest.resize((2 * bytes.len() + SECTOR_BYTES).next_multiple_of(SECTOR_BYTES) - from, 0);
        }
        match volume.overwrite(name, from, &rest) {
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                volume.overwrite(name, from, &bytes[from..])
            }
            result => result,
        }?;
        self.is_synced[turn] = true;
        Ok(())
    }
}
