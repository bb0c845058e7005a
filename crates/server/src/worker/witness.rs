//! A node as a witness: it keeps the newest mark that a coordinator has shown it, and objects to an
//! older one. `coordinator/witnesses.rs` says why.
//!
//! Any worker can answer for its node, so one that is paused or dead holds nothing up. They share a
//! file, in which each has two slots of its own and writes them in turn, so that a torn write leaves
//! the mark before. The node's mark is the newest in any slot. The file is overwritten in place, and
//! so goes on working on a full disk. One with a bad sector counts as lost, and the next file takes its
//! place for good. It is not deleted, since that could undo what another worker has just written.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use tidemark_dpr::probe::planted;
use tidemark_log::{SECTOR_BYTES, Volume, is_media_error};
use tidemark_wire::{Link, Mark, Message, Show, Verdict};
use xxhash_rust::xxh3::xxh3_64;

use super::Worker;

const FILE: &str = "marks";
/// A disk on which this many files in a row cannot be read is given up on.
const MAX_FILES: usize = 64;
/// Before there were marks, a node noted only the highest committed version, in this file.
const OLD_FILE: &str = "high-water";
const SLOT_BYTES: usize = 128;
/// A worker's two slots are half a sector apart.
const WORKERS_PER_SECTOR: usize = SECTOR_BYTES / 2 / SLOT_BYTES;

/// One worker's handle to its node's marks. Its methods block.
pub struct MarkFile {
    volume: Arc<dyn Volume>,
    /// The offsets of this worker's slots.
    slots: [usize; 2],
    /// What this process last synced. Anything else that it reads may be only in the page cache.
    synced: Option<Mark>,
}

impl MarkFile {
    pub fn new(volume: Arc<dyn Volume>, worker_index: u16) -> MarkFile {
        let index = usize::from(worker_index);
        let first =
            index / WORKERS_PER_SECTOR * SECTOR_BYTES + index % WORKERS_PER_SECTOR * SLOT_BYTES;
        MarkFile { volume, slots: [first, first + SECTOR_BYTES / 2], synced: None }
    }

    /// The node's mark, if it has one that can be read.
    pub fn newest(&self) -> Option<Mark> {
        self.read().ok()?.1.into_values().max_by_key(Mark::age_order)
    }

    pub fn judge(&mut self, show: Show) -> Verdict {
        self.try_judge(show).unwrap_or_else(|error| Verdict::Failed(error.to_string()))
    }

    fn try_judge(&mut self, Show { mark, may_be_first, .. }: Show) -> io::Result<Verdict> {
        let (file, held) = self.read()?;
        if let Some(objection) = objection(&held, &mark) {
            return Ok(objection);
        }
        if mark.count == 0 {
            // No record is older than this one, so there is nothing to remember.
            return Ok(Verdict::Accepted);
        }
        if !may_be_first
            && held.values().all(|it| it.count == 0)
            && !planted("an empty disk counts")
        {
            return Ok(Verdict::Empty);
        }
        if self.synced == Some(mark) && held.values().any(|it| *it == mark) {
            return Ok(Verdict::Accepted);
        }
        let age_of = |slot: &usize| held.get(slot).map(Mark::age_order);
        let slot = self.slots.into_iter().min_by_key(age_of).expect("there are two");
        self.write(&file, slot, &mark)?;
        self.synced = Some(mark);
        // Another worker may have been shown a rival at the same time. One of the two sees both.
        Ok(objection(&self.read()?.1, &mark).unwrap_or(Verdict::Accepted))
    }

    /// The file that is in use, and its intact marks by their offsets.
    fn read(&self) -> io::Result<(String, BTreeMap<usize, Mark>)> {
        let (file, bytes) = self.find_file()?;
        let slots = (0..).step_by(SLOT_BYTES).zip(bytes.chunks(SLOT_BYTES));
        let mut held: BTreeMap<_, _> =
            slots.filter_map(|(offset, slot)| Some((offset, decode(slot)?))).collect();
        if held.is_empty()
            && let Some((cluster, highest)) = decode(&self.read_file(OLD_FILE)?.unwrap_or_default())
        {
            held.insert(0, Mark { cluster, highest, ..Mark::default() });
        }
        Ok((file, held))
    }

    /// The first file that can be read and has no successor, with its bytes. It may not exist yet.
    fn find_file(&self) -> io::Result<(String, Vec<u8>)> {
        let name = |number| if number == 0 { FILE.to_owned() } else { format!("{FILE}.{number}") };
        for number in 0..MAX_FILES {
            if self.read_file(&name(number + 1))?.is_some_and(|next| next.is_empty())
                && let Some(bytes) = self.read_file(&name(number))?
            {
                return Ok((name(number), bytes));
            }
        }
        Err(io::Error::other("no file of marks can be read; replace the disk"))
    }

    /// `None` if it has a bad sector.
    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match self.volume.read_file(name) {
            Err(error) if is_media_error(&error) => Ok(None),
            result => result.map(Some),
        }
    }

    fn write(&self, file: &str, offset: usize, mark: &Mark) -> io::Result<()> {
        let mut slot = postcard::to_stdvec(mark).expect("it is only numbers");
        slot.extend(xxh3_64(&slot).to_le_bytes());
        slot.resize(SLOT_BYTES, 0);
        let write = || self.volume.overwrite(file, offset, &slot);
        match write() {
            // The disk was full before it was ever given a mark. The old file's block will do.
            Err(full)
                if full.kind() == ErrorKind::StorageFull
                    && self.volume.read_file(file)?.is_empty() =>
            {
                self.volume.rename(OLD_FILE, file).map_err(|_| full).and_then(|()| write())
            }
            result => result,
        }
    }
}

fn objection(held: &BTreeMap<usize, Mark>, shown: &Mark) -> Option<Verdict> {
    let objects = |it: &&Mark| it.cluster != shown.cluster || it.refutes(shown);
    held.values().filter(objects).max_by_key(|it| it.age_order()).copied().map(Verdict::Holds)
}

/// A value, if it is followed by its checksum.
fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.starts_with(&xxh3_64(&bytes[..bytes.len() - rest.len()]).to_le_bytes()).then_some(value)
}

/// The marks that wait for the disk: only the latest from each coordinator.
#[derive(Default)]
pub(super) struct Shows {
    waiting: BTreeMap<Link, Show>,
    /// The one that the disk is working on.
    judging: Option<(Link, Show)>,
}

impl Shows {
    pub fn forget(&mut self, link: Link) {
        self.waiting.remove(&link);
    }
}

impl Worker {
    /// Until it has heard from a leader, the mark that it read at start-up is still its node's. So a
    /// disk that takes no writes need not keep a cluster from starting.
    pub(super) fn handle_show(&mut self, link: Link, show: Show) {
        if self.config.disk.cluster.is_some_and(|own| own != show.mark.cluster) {
            let verdict = Verdict::Failed("its disk is another cluster's".to_owned());
            return self.links.send(link, &Message::Verdict(show, verdict));
        }
        let is_no_newer = |own: Mark| own.cluster == show.mark.cluster && !own.refutes(&show.mark);
        if self.view.is_none() && !show.may_be_first && self.config.mark.is_some_and(is_no_newer) {
            self.links.send(link, &Message::Verdict(show, Verdict::Undisputed));
        }
        self.shows.waiting.insert(link, show);
    }

    /// The next mark for [`MarkFile::judge`]. There is no other until its verdict has been handled.
    #[inline]
    pub fn poll_show(&mut self) -> Option<Show> {
        if self.shows.judging.is_some() {
            return None;
        }
        self.shows.judging = self.shows.waiting.pop_first();
        Some(self.shows.judging?.1)
    }

    pub fn handle_verdict(&mut self, verdict: Verdict) {
        let (link, show) = self.shows.judging.take().expect("a mark was being judged");
        if verdict == Verdict::Accepted && show.mark.count > 0 {
            self.config.mark = Some(show.mark);
        }
        self.links.send(link, &Message::Verdict(show, verdict));
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{ClusterId, Time, Version};
    use tidemark_log::MemDisk;

    use super::*;

    const CLUSTER: ClusterId = ClusterId(u128::MAX);

    fn mark(count: u64, id: u64) -> Mark {
        Mark { cluster: CLUSTER, count, id, ..Mark::default() }
    }

    /// Each time by a new process.
    fn show(disk: &MemDisk, worker: u16, mark: Mark, may_be_first: bool) -> Verdict {
        MarkFile::new(Arc::new(disk.clone()), worker).judge(Show {
            mark,
            may_be_first,
            sent: Time(0),
        })
    }

    #[test]
    fn every_worker_of_a_node_objects_to_what_is_older_than_any_of_them_accepted() {
        let disk = &MemDisk::new();
        assert_eq!(show(disk, 0, mark(4, 1), true), Verdict::Accepted);
        assert_eq!(show(disk, 17, mark(5, 1), true), Verdict::Accepted);
        let foreign = Mark { cluster: ClusterId(1), ..mark(9, 1) };
        for refused in [mark(0, 0), mark(4, 1), mark(5, 2), foreign] {
            assert_eq!(show(disk, 0, refused, true), Verdict::Holds(mark(5, 1)));
        }
        assert_eq!(show(disk, 0, mark(5, 1), false), Verdict::Accepted);
    }

    #[test]
    fn an_empty_disk_takes_its_first_mark_only_from_a_store_that_has_been_checked() {
        let disk = &MemDisk::new();
        (0..2).for_each(|_| assert_eq!(show(disk, 0, mark(4, 1), false), Verdict::Empty));
        assert_eq!(show(disk, 0, mark(4, 1), true), Verdict::Accepted);
        assert_eq!(show(disk, 0, mark(6, 1), false), Verdict::Accepted);
    }

    #[test]
    fn a_torn_write_leaves_the_mark_before() {
        let disk = &MemDisk::new();
        (1..=3).for_each(|count| drop(show(disk, 0, mark(count, 1), true)));
        disk.overwrite(FILE, 21, &[0x5a]).unwrap();
        assert_eq!(show(disk, 0, mark(1, 1), false), Verdict::Holds(mark(2, 1)));
    }

    #[test]
    fn a_file_with_a_bad_sector_counts_as_lost_and_is_not_read_again_if_it_mends() {
        let disk = &MemDisk::new();
        assert_eq!(show(disk, 0, mark(4, 1), true), Verdict::Accepted);
        for (count, file) in [(5, FILE), (6, "marks.1"), (7, "marks.2")] {
            assert!(disk.break_sector(0, |_, name| name == file));
            assert_eq!(show(disk, 0, mark(count, 1), false), Verdict::Empty);
            assert_eq!(show(disk, 0, mark(count, 1), true), Verdict::Accepted);
        }
        disk.mend_sectors();
        assert_eq!(show(disk, 1, mark(4, 1), false), Verdict::Holds(mark(7, 1)));
    }

    #[test]
    fn a_note_from_before_there_were_marks_refutes_an_older_store_even_on_a_full_disk() {
        let disk = &MemDisk::new();
        let at_version = |version| Mark { highest: Version(version), ..mark(0, 0) };
        let mut note = postcard::to_stdvec(&(CLUSTER, Version(9))).unwrap();
        note.extend(xxh3_64(&note).to_le_bytes());
        disk.overwrite(OLD_FILE, 0, &note).unwrap();
        disk.set_full(true);
        assert_eq!(show(disk, 0, at_version(8), false), Verdict::Holds(at_version(9)));
        assert_eq!(show(disk, 0, at_version(10), false), Verdict::Accepted);
        for count in 1..4 {
            assert_eq!(show(disk, count as u16, mark(count, 1), true), Verdict::Accepted);
        }
        assert_eq!(show(disk, 0, at_version(10), false), Verdict::Holds(mark(3, 1)));
    }
}
