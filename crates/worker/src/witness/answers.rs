//! How one worker answers for its node.
//!
//! Workers take no lock, since a paused one would hold it. Each writes its own slots and files, and
//! then reads the others'. So if one promises a term while another accepts a lower one, either the
//! second sees the promise and refuses, or every later report shows the record.
//!
//! An accepted record is noted in `marks` too, with no sync. Damage to the newest record looks like
//! a torn write, and that note is what tells them apart.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ClusterId, Incarnation, Version};
use tidemark_log::Volume;
use tidemark_proto::{
    Announced, Answer, DiskState, DisputeNote, Edition, Kept, Link, Mark, Run, Stamp, Term, Verdict,
};

use super::records::{Found, Records};
use super::slots::{Slot, Slots};
use super::stamps::{Entry, Stamps};
use super::{Job, Question, disputes};

pub(super) const FOREIGN_DISK: &str = "its disk is another cluster's";

/// One worker's handle to its node's files as a witness. Its methods block, and clones share its state.
#[derive(Clone)]
pub struct MarkFile {
    volume: Arc<dyn Volume>,
    index: u16,
    /// Never held during I/O.
    memory: Arc<Mutex<Memory>>,
    /// Taken only to answer a question that writes.
    records: Arc<Mutex<Records>>,
}

#[derive(Clone, Copy)]
struct Memory {
    run: Run,
    is_suspect: bool,
    /// What this run has written to its slots.
    written: Slot,
    /// What the process's earlier runs had.
    lost: Slot,
    entry: Entry,
    needs_count: bool,
    /// From the newest record that it has read or written.
    announced: Option<Announced>,
    has_note: bool,
    /// That of the volume which was last read.
    identity: Option<u64>,
}

impl Memory {
    fn disk(&self, accepted: Option<Edition>) -> DiskState {
        let Memory { entry, needs_count, announced, has_note, .. } = *self;
        let reached = entry.reached_with(accepted);
        DiskState { stamp: entry.stamp, needs_count, reached, announced, has_note }
    }
}

impl MarkFile {
    pub fn new(volume: Arc<dyn Volume>, index: u16, incarnation: Incarnation) -> MarkFile {
        let (run, blank) = (Run { incarnation, losses: 0 }, Slot::default());
        let is_suspect = !planted("a restart is not suspect");
        let memory = Arc::new(Mutex::new(Memory {
            run,
            is_suspect,
            written: blank,
            lost: blank,
            entry: Entry::default(),
            needs_count: true,
            announced: None,
            has_note: false,
            identity: None,
        }));
        MarkFile { volume, index, memory, records: Arc::new(Mutex::new(Records::new(index))) }
    }

    /// The newest edition that the node has any trace of.
    pub fn newest(&self) -> Option<Edition> {
        let noted = Slots::read(&*self.volume).ok()?.of_node().accepted;
        noted.or_else(|| Some(self.record()?.edition))
    }

    /// The newest that the node can give.
    pub fn record(&self) -> Option<Kept> {
        Found::read(&*self.volume).ok()?.newest
    }

    /// Its note of a dispute, if it has one that can be read.
    pub fn note(&self) -> Option<DisputeNote> {
        self.read_note(self.newest()).ok()?
    }

    /// A file that cannot be read counts as none. Each answer reads it again.
    pub fn disk(&self) -> DiskState {
        let accepted = self.newest();
        let _ = (self.read_stamps(), self.read_records(), self.read_note(accepted));
        self.memory().disk(accepted)
    }

    /// The marks of the newest note and of the newest record. An earlier release writes only notes,
    /// so the record may be further on, in a history that was backed out.
    pub fn traces(&self) -> Vec<Mark> {
        let recorded = self.record().map(|it| it.edition);
        self.newest().into_iter().chain(recorded).map(|edition| edition.mark).collect()
    }

    pub fn answer(&self, question: Question) -> (Option<Link>, Verdict) {
        let (writes, Question { link, cluster, term, round, job }) = (question.writes(), question);
        let run = self.memory().run;
        let mut accepted = None;
        let result = self.read().and_then(|slots| {
            // Read second, since a worker notes a restart there before it accepts a record.
            let stamps = self.read_stamps()?;
            accepted = slots.of_node().accepted;
            match job {
                _ if is_foreign(accepted, cluster) => Err(io::Error::other(FOREIGN_DISK)),
                Job::Confirm => Ok((slots.of_node().promised, Answer::Confirmed)),
                Job::Report { known } => self.report(&slots, known),
                Job::Promise => self.promise(&slots, term),
                Job::Accept { record, cleared } => self.accept(&slots, &stamps, record, cleared),
                Job::NoteCommit(version) => {
                    self.note_commit(&stamps, run, accepted, version)?;
                    Ok((slots.of_node().promised, Answer::Confirmed))
                }
                Job::NoteDispute(note) => {
                    disputes::add(&*self.volume, self.index, accepted.map(|it| it.term), *note)?;
                    self.memory().has_note = true;
                    Ok((slots.of_node().promised, Answer::Noted))
                }
                Job::Stamp { from, to, highest } => {
                    let promised = slots.of_node().promised;
                    let is_expected = [from, Some(to)].contains(&self.memory().entry.stamp);
                    match is_expected && promised <= term {
                        true => Ok((promised, self.stamp(&stamps, run, to, highest)?)),
                        false => Ok((promised, Answer::Refused)),
                    }
                }
            }
        });
        let memory @ Memory { run: current, is_suspect, .. } = *self.memory();
        let disk = memory.disk(accepted);
        let (promised, answer) = match result {
            Ok((promised, _)) if current != run => (promised, Answer::Refused),
            Ok(result) => result,
            Err(error) => (Term::default(), Answer::Failed(error.to_string())),
        };
        // Only the event loop knows, and it fills this in.
        let unasked_for = Duration::ZERO;
        (
            link,
            Verdict {
                term,
                round,
                writes,
                run: current,
                is_suspect,
                promised,
                disk,
                unasked_for,
                answer,
            },
        )
    }

    fn read_stamps(&self) -> io::Result<Stamps> {
        let (stamps, mut memory) = (Stamps::read(&*self.volume)?, self.memory());
        memory.entry = stamps.newest().after(memory.entry);
        Ok(stamps)
    }

    fn read_records(&self) -> io::Result<Found> {
        let records = Found::read(&*self.volume)?;
        self.memory().announced = records.newest.as_ref().and_then(Kept::announced);
        Ok(records)
    }

    fn read_note(&self, accepted: Option<Edition>) -> io::Result<Option<DisputeNote>> {
        let note = disputes::read(&*self.volume, accepted.map(|it| it.term))?;
        self.memory().has_note = note.is_some();
        Ok(note)
    }

    fn stamp(&self, stamps: &Stamps, run: Run, to: Stamp, reached: Version) -> io::Result<Answer> {
        let entry = Entry { stamp: Some(to), has_restarted: false, reached };
        stamps.write(&*self.volume, self.index, entry)?;
        self.update(run, |memory| (memory.entry, memory.needs_count) = (entry, false));
        Ok(Answer::Stamped(to))
    }

    /// A disk whose start has not been counted may be an old one, and must go on looking so.
    fn note_commit(
        &self,
        stamps: &Stamps,
        run: Run,
        accepted: Option<Edition>,
        reached: Version,
    ) -> io::Result<()> {
        let Memory { entry, needs_count, .. } = *self.memory();
        if !needs_count && !entry.has_restarted && entry.reached_with(accepted) < reached {
            let entry = Entry { reached, ..entry };
            stamps.write(&*self.volume, self.index, entry)?;
            self.update(run, |memory| memory.entry = entry);
        }
        Ok(())
    }

    /// Before a record replaces the `accepted` one, notes how far that had got, if this start has not
    /// been counted. It also puts back an entry that has been lost.
    fn keep_entry(&self, stamps: &Stamps, accepted: Option<Edition>) -> io::Result<()> {
        let Memory { mut entry, needs_count, .. } = *self.memory();
        if needs_count {
            let has_restarted = !planted("a record makes an old disk seem new");
            entry = Entry { has_restarted, reached: entry.reached_with(accepted), ..entry };
        }
        if entry <= stamps.newest() {
            return Ok(());
        }
        match stamps.write(&*self.volume, self.index, entry) {
            // A disk that was full before it had this file must still be a witness.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            result => result,
        }
    }

    /// Reads the slots. If this run's own have gone, so may another worker's promise, and the run ends.
    /// It also ends on another volume. The next is counted as a start, so that the files which were left
    /// behind are known to be old.
    fn read(&self) -> io::Result<Slots> {
        let before = *self.memory();
        let (slots, identity) = (Slots::read(&*self.volume)?, self.volume.identity()?);
        let (own, mut memory) = (slots.of_worker(self.index), self.memory());
        let has_moved = memory.identity.replace(identity).is_some_and(|last| last != identity);
        if has_moved || (before.written.join(own) != own && memory.run == before.run) {
            reached("witness: loses its marks while it runs");
            (memory.run.losses, memory.is_suspect) = (memory.run.losses + 1, true);
            memory.needs_count |= !planted("a change of disk under a run is not counted");
            memory.lost = memory.lost.join(std::mem::take(&mut memory.written));
        }
        Ok(slots)
    }

    /// What the node has promised and accepted, and the records that it can give.
    fn survey(&self, slots: &Slots) -> io::Result<(Slot, Found)> {
        let (noted, records) = (slots.of_node(), self.read_records()?);
        let found = records.newest.as_ref().map(|it| it.edition);
        let promised = found.map(|it| it.term).unwrap_or_default();
        // Without the note, nothing shows that a damaged file did not hold a newer one.
        let accepted = found.filter(|_| noted.accepted.is_some() || records.are_intact);
        Ok((noted.join(Slot { promised, accepted }), records))
    }

    fn report(&self, slots: &Slots, known: Option<Edition>) -> io::Result<(Term, Answer)> {
        let (Slot { promised, accepted }, records) = self.survey(slots)?;
        let is_wanted = |it: &Kept| {
            known.is_none_or(|known| it.edition.term != known.term || it.edition.refutes(&known))
        };
        // If the files have lost a term's records, they have lost what followed those too.
        let term = records.newest.as_ref().map(|it| it.edition.term).unwrap_or_default();
        let is_known = accepted.is_none_or(|it| it.term == term);
        let later_bare = records.later_bare(slots).filter(|_| is_known);
        let record = records.newest.filter(is_wanted).map(Box::new);
        let dispute = self.read_note(accepted)?.map(Box::new);
        Ok((promised, Answer::Report { held: accepted, record, later_bare, dispute }))
    }

    fn promise(&self, slots: &Slots, term: Term) -> io::Result<(Term, Answer)> {
        let Memory { run, written, lost, .. } = *self.memory();
        if written.promised == term {
            return Ok((slots.of_node().promised, Answer::Promised));
        }
        // What is put back from memory is no worse than an old disk, which a suspect may have.
        let mut records = self.records.lock().expect("no thread panics while it holds this");
        records.bare_ids = slots.bare_ids();
        if let Some(last) = records.last.clone().filter(|_| written.accepted.is_none()) {
            records.keep(&*self.volume, last)?;
        }
        let node = self.survey(slots)?.0.join(lost);
        let slot = Slot { promised: node.promised.max(term), ..node };
        let is_kept = !planted("no promises");
        slots.write(&*self.volume, self.index, if is_kept { slot } else { node }, true)?;
        self.update(run, |memory| memory.written = if is_kept { slot } else { node });
        Ok((slot.promised, Answer::Promised))
    }

    fn accept(
        &self,
        slots: &Slots,
        stamps: &Stamps,
        record: Kept,
        cleared: Option<Run>,
    ) -> io::Result<(Term, Answer)> {
        let (Memory { run, is_suspect, written, .. }, edition) = (*self.memory(), record.edition);
        let promised = slots.of_node().promised;
        if promised > edition.term || (is_suspect && cleared != Some(run)) {
            return Ok((promised, Answer::Refused));
        }
        self.keep_entry(stamps, slots.of_node().accepted)?;
        let mut records = self.records.lock().expect("no thread panics while it holds this");
        // A record that came by an earlier link may have been overtaken.
        let newer = records.last.clone().filter(|last| last.edition.refutes(&edition));
        let record = newer.unwrap_or(record);
        let slot = Slot { promised: edition.term, accepted: Some(record.edition) };
        let announced = record.announced();
        records.keep(&*self.volume, record)?;
        if slot != written {
            let must_sync = is_suspect || written.promised != slot.promised;
            slots.write(&*self.volume, self.index, slot, must_sync)?;
        }
        self.update(run, |memory| (memory.written, memory.announced) = (slot, announced));
        // Another worker may have promised a higher term meanwhile.
        let promised = self.read()?.of_node().promised;
        if promised > edition.term {
            return Ok((promised, Answer::Refused));
        }
        self.update(run, |memory| memory.is_suspect = false);
        Ok((promised, Answer::Accepted(edition.mark.count)))
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("no thread panics while it holds this")
    }

    /// Unless the other thread has ended the run.
    fn update(&self, run: Run, change: impl FnOnce(&mut Memory)) {
        Some(&mut *self.memory()).filter(|memory| memory.run == run).map(change);
    }
}

fn is_foreign(held: Option<Edition>, cluster: Option<ClusterId>) -> bool {
    held.zip(cluster).is_some_and(|(held, cluster)| held.mark.cluster != cluster)
}
