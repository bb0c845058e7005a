//! A copy's files, and an index that never runs ahead of them: a block or snapshot enters the
//! index only after its bytes and its file's name are synced.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Epoch, Position};
use tidemark_proto::copy::Payload;

use super::LoadError;
use super::files::{Contents, ReadBack, Span, survey};
use super::index::Index;
use super::room::Room;
use super::staging::Markers;
use crate::appender::Appender;
use crate::format::{FORMAT_VERSION, FileHeader, FileKind, FileName, Identity, Record, Salt};
use crate::fs::{Fs, ReadMeter, Stat, is_media_error, is_read_only};
use crate::records::Records;
use crate::shared_log::SharedLogId;

pub(super) type Result<T> = std::result::Result<T, LoadError>;
pub(super) type See<'a> = &'a mut dyn FnMut(FileName, &Record, &[u8]);

/// A segment this large is followed by a new one.
const SEGMENT_BYTES: u64 = 64 << 20;

pub(super) struct Directory {
    pub fs: Box<dyn Fs>,
    pub identity: Identity,
    pub index: Index,
    pub markers: Markers,
    pub room: Room,
    pub meter: ReadMeter,
    /// The highest epoch found in the files.
    pub epoch_on_disk: Epoch,
    pub segment_bytes: u64,
    /// The last file that a survey could not read, to explain a load that then fails.
    pub bad_sector: Option<(String, io::Error)>,
    /// The files were read on a read-only file system, which could not sync them first.
    pub is_unsynced: bool,
    last_number: u64,
    segment: Option<Appender>,
    snapshot: Option<Appender>,
    read_back: ReadBack,
    /// The first file of a refill that has not ended. No owner counts on it or on any later file.
    refill: Option<FileName>,
    /// Files in which a write or sync failed, and how much of each had been synced before.
    failed: BTreeMap<FileName, u64>,
}

pub(super) struct Listing {
    pub files: BTreeMap<FileName, Stat>,
    pub markers: BTreeSet<SharedLogId>,
}

impl Directory {
    pub fn new(fs: Box<dyn Fs>, identity: Identity) -> Self {
        Self {
            fs,
            identity,
            index: Index::default(),
            markers: Markers::default(),
            room: Room::default(),
            meter: ReadMeter::default(),
            epoch_on_disk: Epoch::default(),
            segment_bytes: SEGMENT_BYTES,
            bad_sector: None,
            is_unsynced: false,
            last_number: 0,
            segment: None,
            snapshot: None,
            read_back: ReadBack::default(),
            refill: None,
            failed: BTreeMap::new(),
        }
    }

    /// Makes the index true of the disk. Files are read only if they are not the ones it knows.
    pub fn refresh(&mut self) -> Result<()> {
        self.refresh_with(&mut |_, _, _| {})
    }

    /// The same, showing `see` each intact record of the files, if they have to be read.
    pub fn refresh_with(&mut self, see: See<'_>) -> Result<()> {
        let listing = self.list()?;
        self.notice_lost_marker(&listing.markers);
        if self.matches(&listing) {
            return Ok(());
        }
        self.forget();
        self.survey(&listing, Index::default(), see)
    }

    /// The same, but it reads only the files that have changed. Blocks wait while it does.
    pub fn refresh_changed(&mut self) -> Result<()> {
        if self.is_unsynced && self.fs.sync_dir().is_ok() {
            self.forget();
            self.is_unsynced = false;
        }
        let listing = self.list()?;
        self.notice_lost_marker(&listing.markers);
        if self.matches(&listing) {
            return Ok(());
        }
        let known = std::mem::take(&mut self.index);
        self.forget();
        self.survey(&listing, known, &mut |_, _, _| {})
    }

    /// Indexes the listed files, reading those that are not in `index` as they now are.
    pub fn survey(&mut self, listing: &Listing, mut index: Index, see: See<'_>) -> Result<()> {
        self.notice_lost_marker(&listing.markers);
        index.staged.clear();
        index.scrub.restart_file();
        index.files.retain(|name, file| {
            listing.files.get(name).is_some_and(|stat| stat.size == file.size && file.is_in(stat))
        });
        for (&name, &stat) in &listing.files {
            self.last_number = self.last_number.max(name.number);
            if index.files.contains_key(&name) {
                continue;
            }
            let see = |record: &Record, payload: &[u8]| see(name, record, payload);
            index.files.insert(name, self.survey_file(name, stat, see)?);
        }
        self.survey_shared_logs(&listing.markers, &mut index)?;
        self.keep_shared_logs(&listing.markers);
        if !listing.files.is_empty() || !listing.markers.is_empty() {
            match self.sync_dir() {
                Err(LoadError::Unwritable { error, .. }) if is_read_only(&error) => {
                    self.is_unsynced = true;
                }
                synced => synced?,
            }
        }
        self.index = index;
        Ok(())
    }

    /// A bad sector costs at most the records in it. A file that cannot even be opened is suspect: it
    /// is kept until it has been replaced, since the error may pass.
    fn survey_file(
        &mut self,
        name: FileName,
        stat: Stat,
        see: impl FnMut(&Record, &[u8]),
    ) -> Result<Contents> {
        let mut records = match self.read(name) {
            Err(LoadError::Unreadable { error, .. }) if is_media_error(&error) => {
                self.note_bad_sector(name, error);
                return Ok(Contents::suspect(stat));
            }
            records => records?,
        };
        let contents = survey(&mut records, stat, &mut self.epoch_on_disk, see);
        match records.take_media_error() {
            Some(error) => self.note_bad_sector(name, error),
            None => drop(self.bad_sector.take_if(|(bad, _)| *bad == name.to_string())),
        }
        contents.map_err(|error| self.unreadable(name, error))
    }

    pub fn note_bad_sector(&mut self, name: impl ToString, error: io::Error) {
        reached("log: a file cannot be read");
        let name = name.to_string();
        if self.bad_sector.as_ref().is_none_or(|(known, _)| *known != name) {
            tracing::error!("cannot read {}: {error}; check the disk", self.path(&name));
        }
        self.bad_sector = Some((name, error));
    }

    /// Whether no file has been added, deleted, shortened or replaced behind our back. None is read.
    pub fn is_as_indexed(&mut self) -> Result<bool> {
        let listing = self.list()?;
        Ok(self.matches(&listing))
    }

    /// Removes files that hold nothing usable. They may only have been misread, so the copy must be
    /// known to be whole without them.
    pub fn sweep(&mut self) {
        self.sweep_among(|_| true);
    }

    /// The same for the files that were written here, which is safe at any time.
    pub fn sweep_own(&mut self) {
        self.sweep_among(|file| file.is_own);
    }

    fn sweep_among(&mut self, may_go: impl Fn(&Contents) -> bool) {
        let in_use = [&self.segment, &self.snapshot].map(|file| file.as_ref().map(|f| f.name));
        let mut useless = self.index.useless();
        useless.retain(|&name| !in_use.contains(&Some(name)) && may_go(&self.index.files[&name]));
        if useless.into_iter().try_for_each(|name| self.remove(name)).is_err() {
            self.doubt_writes();
        }
    }

    /// Appends blocks, after any that were staged, with one write and one sync.
    pub fn append_blocks(&mut self, blocks: &[(Record, Payload)]) -> Result<()> {
        let bytes = self.index.staged.iter().chain(blocks).map(|(block, _)| block.len).sum();
        let room = self.take_room(bytes, bytes).map_err(|error| self.unwritable("", error));
        let written = room.and_then(|()| self.write_blocks(blocks));
        self.room.failed_bytes = written.is_err().then_some(bytes);
        written
    }

    fn write_blocks(&mut self, blocks: &[(Record, Payload)]) -> Result<()> {
        let mut segment = match self.segment.take() {
            Some(segment) if segment.size < self.segment_bytes => segment,
            _ => self.create(FileKind::Segment)?,
        };
        let is_new = segment.size == 0;
        let written = segment.append(&[&self.index.staged, blocks].concat()).and_then(|placed| {
            let mut marker = self.create_marker()?;
            if !planted("skip an fsync") {
                segment.sync()?;
            }
            marker.iter_mut().try_for_each(|marker| marker.sync())?;
            if (is_new || marker.is_some()) && !planted("skip a directory's fsync") {
                self.fs.sync_dir()?;
            }
            Ok((placed, marker))
        });
        let (placed, marker) = written.map_err(|error| self.give_up(&segment, error))?;
        self.note_filed(marker);
        let contents = self.index.files.entry(segment.name).or_default();
        contents.blocks.extend(placed);
        (contents.size, contents.stamp) = (segment.size, segment.stamp());
        self.segment = Some(segment);
        Ok(())
    }

    /// Later blocks will go to a new file.
    pub fn end_segment(&mut self) {
        self.segment = None;
    }

    /// Starts a snapshot's file. Later blocks go to later files, so that the earlier ones can go.
    pub fn begin_snapshot(&mut self, is_refill: bool) -> Result<()> {
        self.file_staged()?;
        self.segment = None;
        let snapshot = self.create(FileKind::Snapshot)?;
        self.refill = is_refill.then_some(snapshot.name);
        (self.snapshot, self.read_back) = (Some(snapshot), ReadBack::default());
        Ok(())
    }

    /// Writes to the snapshot, and syncs it if these records complete it as `whole`.
    ///
    /// Older files will be deleted on its account, so all of it is read back first. That is done as
    /// it grows, since blocks wait for each read.
    pub fn append_to_snapshot(
        &mut self,
        records: &[(Record, Payload)],
        whole: Option<Span>,
    ) -> Result<()> {
        let mut snapshot = self.snapshot.take().expect("a snapshot has begun");
        let bytes = records.iter().map(|(record, _)| record.len).sum();
        let room = self.take_room(bytes, snapshot.size + bytes);
        let mut written = room.and_then(|()| snapshot.append(records).map(drop));
        if whole.is_some() {
            written = written.and_then(|()| snapshot.sync()).and_then(|()| self.fs.sync_dir());
        }
        if whole.is_some() || self.read_back.is_due(snapshot.size) {
            written = written.and_then(|()| {
                let records = self.read_known(snapshot.name, snapshot.size)?;
                self.read_back.follow(records, whole)
            });
        }
        written.map_err(|error| self.give_up(&snapshot, error))?;
        if whole.is_some() {
            let (size, stamp) = (snapshot.size, snapshot.stamp());
            let contents = Contents { size, stamp, span: whole, ..Contents::default() };
            self.index.files.insert(snapshot.name, contents);
            self.refill = None;
        } else {
            self.snapshot = Some(snapshot);
        }
        Ok(())
    }

    pub fn is_refilling(&self) -> bool {
        self.refill.is_some()
    }

    pub fn abandon_snapshot(&mut self) {
        if let Some(snapshot) = self.snapshot.take() {
            // If this fails, the next sweep tries again.
            let _ = self.remove(snapshot.name);
        }
        // Only a refill that ends is followed by a prune, so those that fail would fill the disk.
        if let Some(first) = self.refill.take()
            && self.is_as_indexed().unwrap_or(false)
        {
            reached("log: an unfinished refill is deleted");
            self.drop_staged();
            self.segment = None;
            let names: Vec<_> = self.index.files.range(first..).map(|(&name, _)| name).collect();
            // What stays goes with the next prune.
            let _ = names.into_iter().try_for_each(|name| self.remove(name));
        }
    }

    /// Deletes what `committed` has made obsolete. A crash may bring any of it back, harmlessly.
    pub fn prune(&mut self, committed: Position) -> Result<()> {
        let obsolete = self.index.obsolete(committed);
        if obsolete.is_empty() {
            return Ok(());
        }
        reached("log: old files are pruned");
        if !self.is_as_indexed()? {
            let error = io::Error::other("its files were changed by something else");
            return Err(self.unreadable("", error));
        }
        obsolete.into_iter().try_for_each(|name| self.remove(name))
    }

    /// Deletes files that lead to no position which the owner can continue from.
    pub fn clear(&mut self) -> Result<()> {
        reached("log: old files make room for a refill");
        self.room.forget_failed_blocks();
        self.drop_staged();
        self.segment = None;
        let names: Vec<_> = self.index.files.keys().copied().collect();
        names.into_iter().try_for_each(|name| self.remove(name))
    }

    pub fn discard(&mut self) -> Result<()> {
        self.forget();
        let Listing { files, markers } = self.list()?;
        self.check_markers(&markers)?;
        let names: Vec<_> = files.into_keys().collect();
        for &name in &names {
            // A file too broken to read may go, but another cluster's is not ours to delete.
            if let Err(error @ LoadError::Foreign { .. }) = self.read(name) {
                return Err(error);
            }
        }
        names.iter().try_for_each(|&name| self.remove(name))?;
        markers.iter().try_for_each(|&id| self.remove_marker(id))?;
        self.disown_shared_log();
        if !names.is_empty() || !markers.is_empty() {
            self.sync_dir()?;
        }
        self.fs.remove_dir().map_err(|error| self.unwritable("", error))
    }

    pub fn list(&mut self) -> Result<Listing> {
        let all = self.fs.list().map_err(|error| self.unreadable("", error))?;
        let files = all.iter().filter_map(|(name, stat)| Some((FileName::parse(name)?, *stat)));
        let markers = all.iter().filter_map(|(name, _)| SharedLogId::parse_marker(name));
        Ok(Listing { files: files.collect(), markers: markers.collect() })
    }

    fn matches(&self, Listing { files, markers }: &Listing) -> bool {
        let known = &self.index.files;
        files.keys().eq(known.keys())
            && files.values().zip(known.values()).all(|(stat, file)| file.is_in(stat))
            && *markers == self.markers.known
    }

    pub fn forget(&mut self) {
        self.markers.known.clear();
        (self.index, self.segment, self.snapshot) = (Index::default(), None, None);
        self.refill = None;
    }

    /// Forgets the failed writes before another process takes the directory. That process knows
    /// nothing of them, and may rely on whatever it reads back.
    pub fn let_go(&mut self) {
        self.forget();
        self.failed.clear();
    }

    /// Syncs a file, checks whose it is, and opens it to salvage all that it holds.
    pub fn read(&mut self, name: FileName) -> Result<Records> {
        let salt = Salt::new(self.identity, name);
        let limit = self.failed.get(&name).copied().unwrap_or(u64::MAX);
        let opened = self.fs.open(&name.to_string()).and_then(|file| {
            let mut records = Records::salvaging(file, salt, limit).with_meter(self.meter.clone());
            Ok((records.file_header()?, records))
        });
        let (header, records) = opened.map_err(|error| self.unreadable(name, error))?;
        let Identity { cluster, shard } = self.identity;
        match header {
            Some(FileHeader { identity: its, .. }) if its != self.identity => {
                let (file, its_cluster, its_shard) = (self.path(name), its.cluster, its.shard);
                Err(LoadError::Foreign { shard, file, cluster, its_cluster, its_shard })
            }
            Some(FileHeader { format, .. }) if !(1..=FORMAT_VERSION).contains(&format) => {
                Err(LoadError::Format { shard, file: self.path(name), format })
            }
            _ => Ok(records),
        }
    }

    /// Opens a file that is known to be ours, to check its first `bytes`.
    pub fn read_known(&mut self, name: FileName, bytes: u64) -> io::Result<Records> {
        let file = self.fs.open(&name.to_string())?;
        Ok(Records::strict(file, Salt::new(self.identity, name), bytes))
    }

    fn create(&mut self, kind: FileKind) -> Result<Appender> {
        self.last_number += 1;
        let name = FileName { number: self.last_number, kind };
        let file = self.fs.create(&name.to_string()).map_err(|e| self.unwritable(name, e))?;
        self.index.files.insert(name, Contents { is_own: true, ..Contents::default() });
        Ok(Appender::new(file, self.identity, name))
    }

    /// After a failed write or sync, nothing more in the file is trusted. If it holds no earlier
    /// data it is deleted, so that retries on a full disk leave no files behind.
    fn give_up(&mut self, file: &Appender, error: io::Error) -> LoadError {
        reached("log: a write or sync fails");
        let name = file.name;
        let contents = self.index.files.get_mut(&name).expect("a file is indexed when it is made");
        contents.stamp = file.stamp();
        self.failed.insert(name, contents.size);
        if contents.extent().is_none() {
            // If this fails too, the next sweep tries again.
            let _ = self.remove(name);
        }
        self.unwritable(name, error)
    }

    fn remove(&mut self, name: FileName) -> Result<()> {
        self.fs.remove(&name.to_string()).map_err(|error| self.unwritable(name, error))?;
        self.index.files.remove(&name);
        self.failed.remove(&name);
        self.bad_sector.take_if(|(bad, _)| *bad == name.to_string());
        Ok(())
    }

    fn sync_dir(&mut self) -> Result<()> {
        self.fs.sync_dir().map_err(|error| self.unwritable("", error))
    }

    pub fn path(&self, name: impl ToString) -> String {
        format!("{}/{}", self.fs.location(), name.to_string())
    }

    pub fn unreadable(&self, name: impl ToString, error: io::Error) -> LoadError {
        LoadError::Unreadable { shard: self.identity.shard, path: self.path(name), error }
    }

    pub fn unwritable(&self, name: impl ToString, error: io::Error) -> LoadError {
        LoadError::Unwritable { shard: self.identity.shard, path: self.path(name), error }
    }
}
