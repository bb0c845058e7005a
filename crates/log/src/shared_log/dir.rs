//! The directory that holds all of a node's shared logs: reading them, and deleting what is done with.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use tidemark_dpr::ShardId;
use tidemark_dpr::probe::{planted, reached};
use tidemark_proto::copy::Payload;

use super::{SharedLogId, SharedLogLimits};
use crate::format::{Kind, Record, Salt};
use crate::fs::{Fs, Stamp, Stat, Volume, is_media_error, is_read_only};
use crate::records::Records;

/// The name is part of the format on disk, as is the markers' extension.
pub(crate) const SHARED_LOG_DIR: &str = "spool";

/// One worker's handle to its node's shared logs. Clones share what has been read.
#[derive(Clone)]
pub struct SharedLogDir {
    volume: Arc<dyn Volume>,
    /// This process's own.
    pub(crate) id: SharedLogId,
    pub(crate) limits: SharedLogLimits,
    /// After a crash every shard wants the same shared log, and it is read once for them all.
    cache: Arc<Mutex<BTreeMap<(SharedLogId, u64), Contents>>>,
}

struct Contents {
    stat: Stat,
    blocks: BlocksByShard,
    /// The error may pass, so the file is read again for the next shard.
    has_bad_sector: bool,
}

pub(crate) type StagedBlock = (Record, Payload);
type BlocksByShard = BTreeMap<ShardId, Vec<StagedBlock>>;

impl SharedLogDir {
    pub fn new(volume: Arc<dyn Volume>, id: SharedLogId, limits: SharedLogLimits) -> Self {
        Self { volume, id, limits, cache: Arc::default() }
    }

    pub(super) fn fs(&self) -> Box<dyn Fs> {
        self.volume.dir(SHARED_LOG_DIR)
    }

    /// A shard's intact and durable blocks in a shared log, from the file numbered `first` on. If
    /// a sector could not be read, its error is given with them.
    pub(crate) fn read(
        &self,
        id: SharedLogId,
        first: u64,
        shard: ShardId,
    ) -> io::Result<(Vec<StagedBlock>, Option<io::Error>)> {
        let mut cache = self.cache.lock().expect("no thread panics while it reads a shared log");
        let (mut found, mut bad_sector) = (Vec::new(), None);
        for (&file, &stat) in self.list()?.range((id, first)..=(id, u64::MAX)) {
            if cache
                .get(&file)
                .is_none_or(|contents| contents.stat != stat || contents.has_bad_sector)
            {
                match self.survey(file) {
                    Ok((blocks, error)) => {
                        let has_bad_sector = error.is_some();
                        bad_sector = error.or(bad_sector);
                        cache.insert(file, Contents { stat, blocks, has_bad_sector })
                    }
                    // Its owner is alive, and has filed all of it.
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    Err(error) if is_media_error(&error) => {
                        bad_sector = Some(error);
                        continue;
                    }
                    Err(error) => return Err(error),
                };
            }
            found.extend(cache[&file].blocks.get(&shard).into_iter().flatten().cloned());
        }
        Ok((found, bad_sector))
    }

    fn survey(
        &self,
        (id, number): (SharedLogId, u64),
    ) -> io::Result<(BlocksByShard, Option<io::Error>)> {
        let (mut fs, (identity, name)) = (self.fs(), id.salted(number));
        let file = fs.open(&id.file(number))?;
        // Its maker may have been killed before it synced the name. If the file system is read-only,
        // the copy finds that out for itself.
        fs.sync_dir().or_else(|error| if is_read_only(&error) { Ok(()) } else { Err(error) })?;
        let mut records = Records::salvaging(file, Salt::new(identity, name), u64::MAX);
        let mut blocks = BTreeMap::<_, Vec<_>>::new();
        while let Some((_, record)) = records.next()? {
            if let Kind::StagedBlock(shard) = record.kind
                && record.position.offset.checked_add(record.len) > Some(record.position.offset)
            {
                let payload =
                    Payload { hash: record.hash, bytes: records.payload().to_vec().into() };
                blocks
                    .entry(shard)
                    .or_default()
                    .push((Record { kind: Kind::Block, ..record }, payload));
            }
        }
        Ok((blocks, records.take_media_error()))
    }

    fn list(&self) -> io::Result<BTreeMap<(SharedLogId, u64), Stat>> {
        let files = self.fs().list()?.into_iter();
        Ok(files.filter_map(|(name, stat)| Some((SharedLogId::parse_file(&name)?, stat))).collect())
    }
}

/// One of this process's shared log files, as it was left.
#[derive(Clone, Copy, Default)]
pub(super) struct Written {
    pub synced_bytes: u64,
    pub stamp: Option<Stamp>,
}

/// A shared log's files as they were at one moment. A crash may bring back what is deleted, harmlessly.
pub struct Tidying {
    pub(super) dir: SharedLogDir,
    /// The files that must still be there.
    pub(super) needed: BTreeMap<u64, Written>,
    /// The one that may have been written since.
    pub(super) open: Option<u64>,
    pub(super) last: u64,
}

impl Tidying {
    /// Deletes this process's released files, and says whether the others are as they were left.
    /// If not, every staged block must be filed from memory.
    pub fn tidy_own(&self) -> io::Result<bool> {
        let (id, files) = (self.dir.id, self.dir.list()?);
        for (&(_, number), _) in files.range((id, 0)..=(id, self.last)) {
            if !self.needed.contains_key(&number) {
                reached("shared log: a file is deleted");
                self.dir.fs().remove(&id.file(number))?;
            }
        }
        Ok(self.needed.iter().all(|(&number, written)| {
            files.get(&(id, number)).is_some_and(|found| {
                let is_same = |stamp: Stamp| match self.open == Some(number) {
                    true => stamp.inode == found.stamp.inode,
                    false => stamp == found.stamp,
                };
                found.size >= written.synced_bytes && written.stamp.is_none_or(is_same)
            })
        }))
    }

    /// Frees the memory of the shared logs that have been read, unless one is being read now.
    pub fn drop_cache(&self) {
        if let Ok(mut cache) = self.dir.cache.try_lock() {
            cache.clear();
        }
    }

    /// Deletes the shared logs of dead processes that no shard's marker names.
    ///
    /// One run of one node has the disk, so any other process with this worker's index is dead. So is
    /// one whose index the node no longer has, which is left to worker 0.
    pub fn collect(&self, node_workers: u16, shards: usize) -> io::Result<()> {
        let (me, files) = (self.dir.id, self.dir.list()?);
        let collector = |id: SharedLogId| if id.worker < node_workers { id.worker } else { 0 };
        let is_dead =
            |&id: &SharedLogId| id != me && id.cluster == me.cluster && collector(id) == me.worker;
        let mut unwanted: BTreeSet<_> = files.keys().map(|&(id, _)| id).filter(is_dead).collect();
        for shard in ShardId::all(shards) {
            if unwanted.is_empty() || planted("collect a shared log that is still named") {
                break;
            }
            let names = self.dir.volume.shard(shard).list()?;
            for id in names.iter().filter_map(|(name, _)| SharedLogId::parse_marker(name)) {
                unwanted.remove(&id);
            }
        }
        for &(id, number) in files.keys().filter(|(id, _)| unwanted.contains(id)) {
            reached("shared log: a dead worker's is collected");
            self.dir.fs().remove(&id.file(number))?;
        }
        Ok(())
    }
}
