//! A copy's use of [shared logs](crate::shared_log): its markers, and the blocks that it has yet to
//! file.
//!
//! A block counts as held in a shared log only while a durable marker names that shared log, and a marker goes
//! only after the blocks are synced in a segment.

use std::collections::BTreeSet;
use std::{io, mem};

use bytes::Bytes;
use tidemark_dpr::probe::reached;
use tidemark_proto::copy::{Ack, Job, Payload, Reply, Work};

use super::directory::Directory;
use super::index::Index;
use super::{LoadError, Replica};
use crate::format::{HEADER_BYTES, Kind, Record};
use crate::fs::WriteFile;
use crate::shared_log::{SharedLog, SharedLogDir, SharedLogId, StagedBlock};

#[derive(Default)]
pub(super) struct Markers {
    /// `None` for a replica that neither writes to a shared log nor can read one.
    shared: Option<SharedLogDir>,
    /// The markers in the directory.
    pub known: BTreeSet<SharedLogId>,
    /// This process's marker, once it is durable.
    own: Option<Box<dyn WriteFile>>,
    /// The oldest file of this process's shared log that holds a block which is not yet filed.
    pin: Option<u64>,
    /// The directory was handed over before those blocks could be filed. Its next user files them.
    is_handed_over: bool,
    /// It was asked to file its blocks, perhaps because their shared log is gone, and could not.
    is_overdue: bool,
    /// The shared logs that have been read. A read may have failed or gone wrong, so their markers and the
    /// pin stay until the copy is known to be whole with what was found.
    kept: BTreeSet<SharedLogId>,
}

impl Directory {
    /// Adds to a fresh `index` what the shared logs named in the directory hold beyond its files.
    pub(super) fn survey_shared_logs(
        &mut self,
        markers: &BTreeSet<SharedLogId>,
        index: &mut Index,
    ) -> Result<(), LoadError> {
        self.check_markers(markers)?;
        let Some(shared) = self.markers.shared.clone() else { return Ok(()) };
        let filed = index.files.values().flat_map(|file| &file.blocks);
        let mut seen: BTreeSet<_> = filed.map(|(_, block)| block.end()).collect();
        for &id in markers {
            // Our own shared log's files may go at any moment, unless they are pinned.
            let Some(first) = (if id == shared.id { self.markers.pin } else { Some(0) }) else {
                continue;
            };
            let found = shared.read(id, first, self.identity.shard);
            let (blocks, bad_sector) =
                found.map_err(|error| self.unreadable(id.marker(), error))?;
            if let Some(error) = bad_sector {
                self.note_bad_sector(id.marker(), error);
            }
            for (block, payload) in blocks {
                self.epoch_on_disk = block.epoch.max(self.epoch_on_disk);
                if seen.insert(block.end()) {
                    reached("shared log: a block is found in one");
                    index.staged.push((block, payload));
                }
            }
        }
        self.markers.known.clone_from(markers);
        Ok(())
    }

    /// Whether the shared logs still hold the blocks that are indexed as in them. If not, all is forgotten.
    ///
    /// The worker watches its own shared log, and has the blocks filed if it is harmed. So this reads only
    /// when they are stuck there, or in a dead worker's, because the disk takes no writes.
    pub(super) fn confirm_staged(&mut self) -> Result<bool, LoadError> {
        if self.index.staged.is_empty() || !(self.markers.is_overdue || self.has_inherited()) {
            return Ok(true);
        }
        let mut found = Index::default();
        self.survey_shared_logs(&self.markers.known.clone(), &mut found)?;
        let found: BTreeSet<_> = found.staged.iter().map(|(block, _)| block.end()).collect();
        let is_whole = self.index.staged.iter().all(|(block, _)| found.contains(&block.end()));
        if !is_whole {
            self.forget();
        }
        Ok(is_whole)
    }

    /// Has these shared logs kept for this copy, whatever is filed. Its own was read only if it is pinned.
    pub(super) fn keep_shared_logs(&mut self, markers: &BTreeSet<SharedLogId>) {
        let Markers { shared: Some(shared), pin, kept, .. } = &mut self.markers else {
            return;
        };
        kept.extend(markers.iter().filter(|&&id| id != shared.id || pin.is_some()));
    }

    /// Lets the next filing remove their markers.
    pub(super) fn release_shared_logs(&mut self) {
        self.markers.kept.clear();
    }

    /// Without its marker, nobody would find what this process has staged.
    pub(super) fn notice_lost_marker(&mut self, listed: &BTreeSet<SharedLogId>) {
        if self.markers.shared.as_ref().is_some_and(|shared| !listed.contains(&shared.id)) {
            self.disown_shared_log();
        }
    }

    pub(super) fn disown_shared_log(&mut self) {
        (self.markers.own, self.markers.pin) = (None, None);
    }

    pub(super) fn check_markers(&self, markers: &BTreeSet<SharedLogId>) -> Result<(), LoadError> {
        let Some(id) = markers.iter().find(|id| id.cluster != self.identity.cluster) else {
            return Ok(());
        };
        let (shard, cluster, file) =
            (self.identity.shard, self.identity.cluster, self.path(id.marker()));
        Err(LoadError::Foreign { shard, file, cluster, its_cluster: id.cluster, its_shard: shard })
    }

    /// Whether a shared log is being kept for this copy, other than one that it is writing to.
    pub(super) fn has_inherited(&self) -> bool {
        self.markers.known.len() > usize::from(self.markers.own.is_some())
    }

    pub(super) fn file_staged(&mut self) -> Result<(), LoadError> {
        if self.index.staged.is_empty() { Ok(()) } else { self.append_blocks(&[]) }
    }

    /// Makes this process's marker if it has none. It is of use once it and its name are synced.
    pub(super) fn create_marker(&mut self) -> io::Result<Option<Box<dyn WriteFile>>> {
        let id = self.markers.shared.as_ref().map(|shared| shared.id);
        let Some(id) = id.filter(|id| !self.markers.known.contains(id)) else { return Ok(None) };
        let marker = self.fs.create(&id.marker())?;
        self.markers.known.insert(id);
        Ok(Some(marker))
    }

    /// Stops holding the staged blocks, and the shared log for their sake.
    pub(super) fn drop_staged(&mut self) {
        let is_own_kept = self.is_own_shared_log_kept();
        self.index.staged = Vec::new();
        self.markers.pin.take_if(|_| !is_own_kept);
        (self.markers.is_handed_over, self.markers.is_overdue) = (false, false);
    }

    fn is_own_shared_log_kept(&self) -> bool {
        self.markers.shared.as_ref().is_some_and(|shared| self.markers.kept.contains(&shared.id))
    }

    /// Every staged block is now synced in a segment, and so is `marker` if there is one.
    pub(super) fn note_filed(&mut self, marker: Option<Box<dyn WriteFile>>) {
        self.drop_staged();
        self.markers.own = marker.or(self.markers.own.take());
        let in_use = self.markers.own.as_ref().and(self.markers.shared.as_ref()).map(|s| s.id);
        let released = &self.markers.known - &self.markers.kept;
        for id in released.into_iter().filter(|&id| Some(id) != in_use) {
            // If this fails, the next filing tries again.
            let _ = self.remove_marker(id);
        }
    }

    pub(super) fn remove_marker(&mut self, id: SharedLogId) -> Result<(), LoadError> {
        if self.markers.shared.as_ref().is_some_and(|shared| shared.id == id) {
            self.disown_shared_log();
        }
        self.fs.remove(&id.marker()).map_err(|error| self.unwritable(id.marker(), error))?;
        self.markers.known.remove(&id);
        Ok(())
    }

    fn note_staged(&mut self, blocks: Vec<StagedBlock>, file: u64) -> Result<(), LoadError> {
        let marker = self.markers.own.as_mut().expect("nothing is staged without a marker");
        if let Err(error) = marker.check_exists() {
            self.markers.own = None;
            return Err(self.unwritable("", error));
        }
        self.markers.pin.get_or_insert(file);
        // A payload may be a small part of a large buffer, which it would keep alive.
        self.index.staged.extend(blocks.into_iter().map(|(block, payload)| {
            (block, Payload { hash: payload.hash, bytes: Bytes::copy_from_slice(&payload.bytes) })
        }));
        Ok(())
    }
}

impl Replica {
    /// Lets it write to this process's shared log, and read those of others.
    #[must_use]
    pub fn with_shared_log_dir(mut self, shared: SharedLogDir) -> Self {
        self.directory.markers.shared = Some(shared);
        self
    }

    /// Whether [`run_staged`](Self::run_staged) may be given these jobs. Does no I/O.
    pub fn can_stage<'a>(&self, jobs: impl IntoIterator<Item = &'a Job>) -> bool {
        let Markers { shared: Some(shared), own: Some(_), .. } = &self.directory.markers else {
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
        bytes < shared.limits.direct_bytes && self.held_bytes() + bytes < shared.limits.held_bytes
    }

    /// How much it has staged and not yet filed.
    fn held_bytes(&self) -> u64 {
        self.directory.index.staged.iter().map(|(block, _)| HEADER_BYTES as u64 + block.len).sum()
    }

    /// The oldest file of this process's shared log that this copy needs.
    pub fn pin(&self) -> Option<u64> {
        self.directory.markers.pin
    }

    /// Files the blocks that it has staged, so that it pins nothing.
    pub fn file_staged(&mut self) -> Result<(), LoadError> {
        if self.pin().is_none() {
            return Ok(());
        }
        let listed = self.directory.list()?.markers;
        self.directory.notice_lost_marker(&listed);
        if self.pin().is_none() && self.stream.is_some() {
            self.close();
            self.directory.forget();
        }
        if self.pin().is_none() || self.directory.markers.is_handed_over {
            return Ok(());
        }
        if self.stream.is_none() {
            self.directory.refresh()?;
        }
        self.directory.append_blocks(&[]).inspect_err(|_| self.directory.markers.is_overdue = true)
    }

    /// Files the staged blocks, so that the directory needs no shared log. If the disk refuses the
    /// write, the marker and the pin stay, and the next process to open the directory finds the
    /// blocks as it would after a crash.
    pub(super) fn leave_shared_log(&mut self) {
        let left = self.file_staged().and_then(|()| match &self.directory.markers {
            Markers { shared: Some(shared), own: Some(_), kept, .. }
                if !kept.contains(&shared.id) =>
            {
                self.directory.remove_marker(shared.id)
            }
            _ => Ok(()),
        });
        if let Err(error) = left {
            reached("shared log: a shard is let go before it is filed");
            tracing::warn!("some blocks stay in the shared log: {error}");
        }
        (self.directory.markers.own, self.directory.markers.is_handed_over) = (None, true);
    }

    /// Does for each replica what [`run`](Self::run) would, with one write and one sync for all.
    /// Each must have said that it [can stage](Self::can_stage) its jobs.
    pub fn run_staged(
        shared_log: &mut SharedLog,
        batches: Vec<(&mut Replica, Vec<Job>)>,
    ) -> Vec<Vec<Ack>> {
        let mut records = Vec::new();
        let mut staged = Vec::with_capacity(batches.len());
        for (replica, jobs) in batches {
            let acks = replica.stage(jobs);
            let kind = Kind::StagedBlock(replica.directory.identity.shard);
            let blocks = replica.stream.iter().flat_map(|stream| &stream.blocks);
            records.extend(blocks.map(|(block, bytes)| (Record { kind, ..*block }, bytes.clone())));
            staged.push((replica, acks));
        }
        let written = shared_log.write(&records);
        staged.into_iter().map(|(replica, acks)| replica.settle(&written, acks)).collect()
    }

    /// Ends a batch whose blocks were `written` to the shared log file of that number, or were not.
    fn settle(&mut self, written: &Result<u64, String>, mut acks: Vec<Ack>) -> Vec<Ack> {
        let shard = self.directory.identity.shard;
        if let Some(stream) = self.stream.as_mut().filter(|stream| !stream.blocks.is_empty()) {
            let (id, blocks) = (stream.id, mem::take(&mut stream.blocks));
            let noted = match written {
                Ok(file) => self.directory.note_staged(blocks, *file).map_err(Reply::from),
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
