//! The file `marks`, which says what a node has promised and which record it has accepted.
//!
//! Its workers share it. Each has two slots of its own and writes them in turn, so that a torn write
//! leaves the slot before. The node's word is the highest in any slot. The file is overwritten in place,
//! and so goes on working on a full disk. One with a bad sector counts as lost, and the next file takes
//! its place for good. It is not deleted, since that could undo what another worker has just written.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use tidemark_log::{SECTOR_BYTES, Volume, is_media_error};
use tidemark_proto::{Edition, Mark, Term};

use super::{decode, encode};

pub(super) const FILE: &str = "marks";
/// A disk on which this many files in a row cannot be read is given up on.
const MAX_FILES: usize = 64;
/// Before there were marks, a node noted only the highest committed version, in this file.
pub(super) const OLD_FILE: &str = "high-water";
pub(super) const SLOT_BYTES: usize = 128;
/// A worker's two slots are half a sector apart.
const WORKERS_PER_SECTOR: usize = SECTOR_BYTES / 2 / SLOT_BYTES;

pub(super) type BareIds = BTreeSet<u64>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Slot {
    pub promised: Term,
    pub accepted: Option<Edition>,
}

impl Slot {
    /// Before there were terms, a slot held only a mark.
    fn of_mark(mark: Mark) -> Slot {
        Slot { accepted: Some(Edition { term: Term::default(), mark }), ..Slot::default() }
    }

    /// Its mark, if a release from before there were terms wrote it. This one only writes over those.
    fn bare(&self) -> Option<Mark> {
        let mark = self.accepted?.mark;
        (*self == Slot::of_mark(mark) && mark.count > 0).then_some(mark)
    }

    fn age_order(&self) -> impl Ord + use<> {
        (self.promised, self.accepted.map(|it| it.age_order()))
    }

    /// The higher of each part.
    pub fn join(self, other: Slot) -> Slot {
        let accepted = self.accepted.into_iter().chain(other.accepted);
        Slot {
            promised: self.promised.max(other.promised),
            accepted: accepted.max_by_key(Edition::age_order),
        }
    }
}

/// One reading of the file.
pub(super) struct Slots {
    file: String,
    /// The intact slots, by their offsets.
    intact: BTreeMap<usize, Slot>,
}

impl Slots {
    pub fn read(volume: &dyn Volume) -> io::Result<Slots> {
        let (file, bytes) = find_file(volume)?;
        let parse = |bytes| decode(bytes).or_else(|| decode(bytes).map(Slot::of_mark));
        let slots = (0..).step_by(SLOT_BYTES).zip(bytes.chunks(SLOT_BYTES));
        let mut intact: BTreeMap<_, _> =
            slots.filter_map(|(offset, slot)| Some((offset, parse(slot)?))).collect();
        if intact.is_empty()
            && let Some((cluster, highest)) =
                decode(&read_file(volume, OLD_FILE)?.unwrap_or_default())
        {
            intact.insert(0, Slot::of_mark(Mark { cluster, highest, ..Mark::default() }));
        }
        Ok(Slots { file, intact })
    }

    pub fn of_node(&self) -> Slot {
        self.intact.values().copied().fold(Slot::default(), Slot::join)
    }

    /// The ids of the marks that a release from before there were terms wrote.
    pub fn bare_ids(&self) -> BareIds {
        self.intact.values().filter_map(Slot::bare).map(|mark| mark.id).collect()
    }

    /// The highest of those marks that is not among the `known` ones.
    pub fn bare_besides(&self, known: &BareIds) -> Option<Mark> {
        let bare = self.intact.values().filter_map(Slot::bare);
        bare.filter(|mark| !known.contains(&mark.id)).max_by_key(Mark::age_order)
    }

    pub fn of_worker(&self, index: u16) -> Slot {
        let own = offsets(index).into_iter().filter_map(|offset| self.intact.get(&offset));
        own.copied().fold(Slot::default(), Slot::join)
    }

    /// Overwrites the older of a worker's slots.
    pub fn write(
        &self,
        volume: &dyn Volume,
        index: u16,
        slot: Slot,
        must_sync: bool,
    ) -> io::Result<()> {
        let age_of = |offset: &usize| self.intact.get(offset).map(Slot::age_order);
        let offset = offsets(index).into_iter().min_by_key(age_of).expect("there are two");
        let mut bytes = encode(&slot);
        assert!(bytes.len() <= SLOT_BYTES, "a slot is a few numbers");
        bytes.resize(SLOT_BYTES, 0);
        if !must_sync {
            return volume.overwrite_unsynced(&self.file, offset, &bytes);
        }
        let write = || volume.overwrite(&self.file, offset, &bytes);
        match write() {
            // The disk was full before it was ever given a mark. The old file's block will do.
            Err(full)
                if full.kind() == ErrorKind::StorageFull
                    && volume.read_file(&self.file)?.is_empty() =>
            {
                volume.rename(OLD_FILE, &self.file).map_err(|_| full).and_then(|()| write())
            }
            result => result,
        }
    }
}

pub(super) fn offsets(worker_index: u16) -> [usize; 2] {
    let index = usize::from(worker_index);
    let first = index / WORKERS_PER_SECTOR * SECTOR_BYTES + index % WORKERS_PER_SECTOR * SLOT_BYTES;
    [first, first + SECTOR_BYTES / 2]
}

/// The first file that can be read and has no successor, with its bytes. It may not exist yet.
fn find_file(volume: &dyn Volume) -> io::Result<(String, Vec<u8>)> {
    let name = |number| if number == 0 { FILE.to_owned() } else { format!("{FILE}.{number}") };
    for number in 0..MAX_FILES {
        if read_file(volume, &name(number + 1))?.is_some_and(|next| next.is_empty())
            && let Some(bytes) = read_file(volume, &name(number))?
        {
            return Ok((name(number), bytes));
        }
    }
    Err(io::Error::other("no file of marks can be read; replace the disk"))
}

/// `None` if it has a bad sector.
pub(super) fn read_file(volume: &dyn Volume, name: &str) -> io::Result<Option<Vec<u8>>> {
    match volume.read_file(name) {
        Err(error) if is_media_error(&error) => Ok(None),
        result => result.map(Some),
    }
}
