//! A copy's dealings with [spools](crate::spool): its markers, and the blocks that it has yet to file.
//!
//! A block counts as held in a spool only while a durable marker names that spool, and a marker goes
//! only after the blocks are synced in a segment.

use std::collections::BTreeSet;
use std::{io, mem};

use bytes::Bytes;
use tidemark_dpr::ShardId;
use tidemark_dpr::probe::reached;
use tidemark_proto::copy::{Ack, Job, Payload, Reply, Work};

use super::directory::Directory;
use super::index::Index;
use super::{LoadError, Replica};
use crate::format::HEADER_BYTES;
use crate::fs::WriteFile;
use crate::spool::{Shelf, SpoolId, Spooled};

#[derive(Default)]
pub(super) struct Markers {
    /// `None` for a replica that neither writes to a spool nor can read one.
    shelf: Option<Shelf>,
    /// The markers in the directory.
    pub known: BTreeSet<SpoolId>,
    /// This process's marker, once it is durable.
    own: Option<Box<dyn WriteFile>>,
    /// The oldest file of this process's spool that holds a block which is not yet filed.
    pin: Option<u64>,
    /// The directory was let go before those blocks could be filed. Whoever has it now files them.
    is_bequeathed: bool,
    /// It was asked to file its blocks, perhaps because their spool is gone, and could not.
    is_overdue: bool,
    /// The spools that have been read. A read may have failed or gone wrong, so their markers and the
    /// pin stay until the copy is known to be whole with what was found.
    kept: BTreeSet<SpoolId>,
}

impl Directory {
    /// Adds to a fresh `index` what the spools named in the directory hold beyond its files.
    pub(super) fn survey_spools(
        &mut self,
        markers: &BTreeSet<SpoolId>,
        index: &mut Index,
    ) -> Result<(), LoadError> {
        self.check_markers(markers)?;
        let Some(shelf) = self.markers.shelf.clone() else { return Ok(()) };
        let filed = index.files.values().flat_map(|file| &file.blocks);
        let mut seen: BTreeSet<_> = filed.map(|(_, block)| block.end()).collect();
        for &id in markers {
            // Our own spool's files may go at any moment, unless they are pinned.
            let Some(first) = (if id == shelf.id { self.markers.pin } else { Some(0) }) else {
                continue;
            };
            let found = shelf.read(id, first, self.identity.shard);
            let (blocks, bad_sector) =
                found.map_err(|error| self.unreadable(id.marker(), error))?;
            if let Some(error) = bad_sector {
                self.note_bad_sector(id.marker(), error);
            }
            for (block, payload) in blocks {
                self.tenure_on_disk = block.tenure.max(self.tenure_on_disk);
                if seen.insert(block.end()) {
                    reached("spool: a block is found in one");
                    index.spooled.push((block, payload));
                }
            }
        }
        self.markers.known.clone_from(markers);
        Ok(())
    }

    /// Whether the spools still hold the blocks that are indexed as in them. If not, all is forgotten.
    ///
    /// The worker watches its own spool, and has the blocks filed if it is harmed. So this reads only
    /// when they are stuck there, or in a dead worker's, because the disk takes no writes.
    pub(super) fn confirm_spooled(&mut self) -> Result<bool, LoadError> {
        if self.index.spooled.is_empty() || !(self.markers.is_overdue || self.has_inherited()) {
            return Ok(true);
        }
        let mut found = Index::default();
        self.survey_spools(&self.markers.known.clone(), &mut found)?;
        let found: BTreeSet<_> = found.spooled.iter().map(|(block, _)| block.end()).collect();
        let is_whole = self.index.spooled.iter().all(|(block, _)| found.contains(&block.end()));
        if !is_whole {
            self.forget();
        }
        Ok(is_whole)
    }

    /// Has these spools kept for this copy, whatever is filed. Its own was read only if it is pinned.
    pub(super) fn keep_spools(&mut self, markers: &BTreeSet<SpoolId>) {
        let Markers { shelf: Some(shelf), pin, kept, .. } = &mut self.markers else { return };
        kept.extend(markers.iter().filter(|&&id| id != shelf.id || pin.is_some()));
    }

    /// Lets the next filing remove their markers.
    pub(super) fn release_spools(&mut self) {
        self.markers.kept.clear();
    }

    /// Without its marker, nobody would find what this process has spooled.
    pub(super) fn notice_lost_marker(&mut self, listed: &BTreeSet<SpoolId>) {
        if self.markers.shelf.as_ref().is_some_and(|shelf| !listed.contains(&shelf.id)) {
            self.disown_spool();
        }
    }

    pub(super) fn disown_spool(&mut self) {
        (self.markers.own, self.markers.pin) = (None, None);
    }

    pub(super) fn check_markers(&self, markers: &BTreeSet<SpoolId>) -> Result<(), LoadError> {
        let Some(id) = markers.iter().find(|id| id.cluster != self.identity.cluster) else {
            return Ok(());
        };
        let (shard, cluster, file) =
            (self.identity.shard, self.identity.cluster, self.path(id.marker()));
        Err(LoadError::Foreign { shard, file, cluster, its_cluster: id.cluster, its_shard: shard })
    }

    /// Whether a spool is being kept for this copy, other than one that it is writing to.
    pub(super) fn has_inherited(&self) -> bool {
        self.markers.known.len() > usize::from(self.markers.own.is_some())
    }

    pub(super) fn file_spooled(&mut self) -> Result<(), LoadError> {
        if self.index.spooled.is_empty() { Ok(()) } else { self.append_blocks(&[]) }
    }

    /// Makes this process's marker if it has none. It is of use once it and its name are synced.
    pub(super) fn create_marker(&mut self) -> io::Result<Option<Box<dyn WriteFile>>> {
        let id = self.markers.shelf.as_ref().map(|shelf| shelf.id);
        let Some(id) = id.filter(|id| !self.markers.known.contains(id)) else { return Ok(None) };
        let marker = self.fs.create(&id.marker())?;
        self.markers.known.insert(id);
        Ok(Some(marker))
    }

    /// Stops holding the spooled blocks, and the spool for their sake.
    pub(super) fn drop_spooled(&mut self) {
        let is_own_kept = self.is_own_spool_kept();
        self.index.spooled = Vec::new();
        self.markers.pin.take_if(|_| !is_own_kept);
        (self.markers.is_bequeathed, self.markers.is_overdue) = (false, false);
    }

    fn is_own_spool_kept(&self) -> bool {
        self.markers.shelf.as_ref().is_some_and(|shelf| self.markers.kept.contains(&shelf.id))
    }

    /// Every spooled block is now synced in a segment, and so is `marker` if there is one.
    pub(super) fn note_filed(&mut self, marker: Option<Box<dyn WriteFile>>) {
        self.drop_spooled();
        self.markers.own = marker.or(self.markers.own.take());
        let in_use = self.markers.own.as_ref().and(self.markers.shelf.as_ref()).map(|s| s.id);
        let released = &self.markers.known - &self.markers.kept;
        for id in released.into_iter().filter(|&id| Some(id) != in_use) {
            // If this fails, the next filing tries again.
            let _ = self.remove_marker(id);
        }
    }

    pub(super) fn remove_marker(&mut self, id: SpoolId) -> Result<(), LoadError> {
        if self.markers.shelf.as_ref().is_some_and(|shelf| shelf.id == id) {
            self.disown_spool();
        }
        self.fs.remove(&id.marker()).map_err(|error| self.unwritable(id.marker(), error))?;
        self.markers.known.remove(&id);
        Ok(())
    }

    fn note_spooled(&mut self, blocks: Vec<Spooled>, file: u64) -> Result<(), LoadError> {
        let marker = self.markers.own.as_mut().expect("nothing is spooled without a marker");
        if let Err(error) = marker.check_exists() {
            self.markers.own = None;
            return Err(self.unwritable("", error));
        }
        self.markers.pin.get_or_insert(file);
        // A payload may be a small part of a large buffer, which it would keep alive.
        self.index.spooled.extend(blocks.into_iter().map(|(block, payload)| {
            (block, Payload { hash: payload.hash, bytes: Bytes::copy_from_slice(&payload.bytes) })
        }));
        Ok(())
    }
}

impl Replica {
    /// Lets it write to this process's spool, and read those of others.
    #[must_use]
    pub fn with_shelf(mut self, shelf: Shelf) -> Self {
        self.directory.markers.shelf = Some(shelf);
        self
    }

    /// Whether [`Spool::run`](crate::Spool::run) may be given these jobs. Does no I/O.
    pub fn can_spool<'a>(&self, jobs: impl IntoIterator<Item = &'a Job>) -> bool {
        let Markers { shelf: Some(shelf), own: Some(_), .. } = &self.directory.markers else {
            return false;
        };
        let Some(stream) = self.stream.as_ref().filter(|stream| stream.pieces.is_empty()) else {
            return false;
        };
        // The next probe is to try a write of its own.
        if self.directory.room.failed_bytes.is_some() {
            return false;
        }
        let mut bytes = 0;
        for job in jobs {
            match job.work {
                _ if job.stream != stream.id => return false,
                Work::Block { .. } => bytes += (HEADER_BYTES + job.bytes()) as u64,
                Work::Probe | Work::Check => {}
                _ => return false,
            }
        }
        let held = self.directory.index.spooled.iter();
        let held: u64 = held.map(|(block, _)| HEADER_BYTES as u64 + block.len).sum();
        bytes < shelf.limits.direct_bytes && held + bytes < shelf.limits.held_bytes
    }

    /// The oldest file of this process's spool that this copy needs.
    pub fn pin(&self) -> Option<u64> {
        self.directory.markers.pin
    }

    /// Files the blocks that it has spooled, so that it pins nothing.
    pub fn file_spooled(&mut self) -> Result<(), LoadError> {
        if self.pin().is_none() {
            return Ok(());
        }
        let listed = self.directory.list()?.markers;
        self.directory.notice_lost_marker(&listed);
        if self.pin().is_none() && self.stream.is_some() {
            self.close();
            self.directory.forget();
        }
        if self.pin().is_none() || self.directory.markers.is_bequeathed {
            return Ok(());
        }
        if self.stream.is_none() {
            self.directory.refresh()?;
        }
        self.directory.append_blocks(&[]).inspect_err(|_| self.directory.markers.is_overdue = true)
    }

    /// Leaves the directory whole in itself. If the disk will not have that, the marker and the pin
    /// stay, and the next process to open it finds the blocks as it would after a crash.
    pub(super) fn leave_spool(&mut self) {
        let left = self.file_spooled().and_then(|()| match &self.directory.markers {
            Markers { shelf: Some(shelf), own: Some(_), kept, .. } if !kept.contains(&shelf.id) => {
                self.directory.remove_marker(shelf.id)
            }
            _ => Ok(()),
        });
        if let Err(error) = left {
            reached("spool: a shard is let go before it is filed");
            tracing::warn!("some blocks stay in the spool: {error}");
        }
        (self.directory.markers.own, self.directory.markers.is_bequeathed) = (None, true);
    }

    pub(crate) fn shard(&self) -> ShardId {
        self.directory.identity.shard
    }

    /// The blocks that [`stage`](Self::stage) has accepted.
    pub(crate) fn staged(&self) -> &[Spooled] {
        self.stream.as_ref().map_or(&[], |stream| &stream.blocks)
    }

    /// Ends a batch whose blocks were `written` to the spool file of that number, or were not.
    pub(crate) fn settle(&mut self, written: &Result<u64, String>, mut acks: Vec<Ack>) -> Vec<Ack> {
        let shard = self.shard();
        if let Some(stream) = self.stream.as_mut().filter(|stream| !stream.blocks.is_empty()) {
            let (id, blocks) = (stream.id, mem::take(&mut stream.blocks));
            let noted = match written {
                Ok(file) => self.directory.note_spooled(blocks, *file).map_err(Reply::from),
                Err(reason) => Err(Reply::Failed(format!("shard {shard}: {reason}"))),
            };
            if let Err(reply) = noted {
                self.directory.doubt_writes();
                self.close();
                acks.push(Ack { stream: id, reply });
            }
        }
        self.finish_batch(&mut acks);
        acks
    }
}
