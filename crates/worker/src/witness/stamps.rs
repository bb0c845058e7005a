//! The file `stamp`, which says which disk this is. `coordinator/leader/disks.rs` says how it is used.
//!
//! It is laid out like the file of [`slots`](super::slots), and the disk's entry is the highest in it.
//! Each is kept with the [identity](Volume::identity) of the volume that it was written to.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use tidemark_dpr::Version;
use tidemark_log::Volume;
use tidemark_proto::{Edition, Stamp};

use super::slots::{SLOT_BYTES, offsets, read_file};
use super::{decode, encode};

pub const FILE: &str = "stamp";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Entry {
    pub stamp: Option<Stamp>,
    /// The disk has accepted a record since a start that was not counted, so its record no longer
    /// shows how old its logs are.
    pub has_restarted: bool,
    /// The highest version that was committed when it was stamped, that a worker has noted since, or
    /// that its record showed before that start.
    pub reached: Version,
}

impl Entry {
    /// The highest version that the disk saw committed, if it has accepted that record.
    pub fn reached_with(self, accepted: Option<Edition>) -> Version {
        let accepted = accepted.filter(|_| !self.has_restarted);
        accepted.map_or(self.reached, |it| it.mark.highest.max(self.reached))
    }

    /// What it shows in a copy of the disk's files, which may lack any of them, however new its record is.
    fn copied(self) -> Entry {
        Entry { has_restarted: true, reached: Version::default(), ..self }
    }

    /// What a running worker goes by, if it had seen `earlier`. It writes files again that are lost or
    /// have gone back under it, so it keeps their stamp. Another disk stays another.
    pub fn after(self, earlier: Entry) -> Entry {
        let is_other = self.stamp.zip(earlier.stamp).is_some_and(|(now, then)| now.id != then.id);
        if is_other || self.stamp == earlier.stamp { self } else { self.max(earlier) }
    }
}

/// One reading of the file.
pub(super) struct Stamps {
    /// The intact entries, by their offsets.
    intact: BTreeMap<usize, Entry>,
    has_bad_sector: bool,
    identity: u64,
}

impl Stamps {
    pub fn read(volume: &dyn Volume) -> io::Result<Stamps> {
        let (bytes, identity) = (read_file(volume, FILE)?, volume.identity()?);
        let slots =
            (0..).step_by(SLOT_BYTES).zip(bytes.iter().flat_map(|it| it.chunks(SLOT_BYTES)));
        let intact = slots.filter_map(|(offset, slot)| {
            let (entry, written_to): (Entry, u64) = decode(slot)?;
            Some((offset, if written_to == identity { entry } else { entry.copied() }))
        });
        Ok(Stamps { intact: intact.collect(), has_bad_sector: bytes.is_none(), identity })
    }

    pub fn newest(&self) -> Entry {
        self.intact.values().copied().max().unwrap_or_default()
    }

    /// Overwrites one of a worker's slots: one that would hide `entry`, or else the older.
    pub fn write(&self, volume: &dyn Volume, index: u16, entry: Entry) -> io::Result<()> {
        if self.has_bad_sector {
            volume.dir("").remove(FILE)?;
        }
        let worth = |offset: &usize| {
            let held = self.intact.get(offset);
            (held <= Some(&entry), held)
        };
        let offset = offsets(index).into_iter().min_by_key(worth).expect("there are two");
        let mut bytes = encode(&(entry, self.identity));
        bytes.resize(SLOT_BYTES, 0);
        volume.overwrite(FILE, offset, &bytes)
    }
}
