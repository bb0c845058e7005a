//! The files `record.WORKER.0` and `.1`, in which a worker keeps the records that it accepts.
//!
//! It writes the two in turn, so that a torn write leaves the record before. Each is overwritten in
//! place, from the first sector that differs. It is made with room to grow, for when the disk is full.

use std::io::{self, ErrorKind};

use tidemark_log::{SECTOR_BYTES, Volume};
use tidemark_wire::Kept;

use super::slots::read_file;
use super::{decode, encode};

pub(crate) const RECORD_PREFIX: &str = "record.";

/// The newest record in any of a node's files, and whether they are all intact.
pub(super) fn newest(volume: &dyn Volume) -> io::Result<(Option<Kept>, bool)> {
    let (mut newest, mut are_intact) = (None::<Kept>, true);
    for (name, _) in volume.dir("").list()?.into_iter().filter(|it| it.0.starts_with(RECORD_PREFIX))
    {
        let record = read_file(volume, &name)?.and_then(|bytes| decode::<Kept>(&bytes));
        are_intact &= record.is_some();
        newest = newest.into_iter().chain(record).max_by_key(|it| it.edition.age_order());
    }
    Ok((newest, are_intact))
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
}

impl Records {
    pub fn new(worker_index: u16) -> Records {
        let names = [0, 1].map(|turn| format!("{RECORD_PREFIX}{worker_index}.{turn}"));
        Records { names, is_synced: [false; 2], next: 0, last: None }
    }

    /// Returns once `record` is durable. If it is already, this only reads it back.
    pub fn keep(&mut self, volume: &dyn Volume, record: Kept) -> io::Result<()> {
        let bytes = encode(&record);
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
