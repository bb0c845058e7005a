//! The shared log: one log for all the shards of a worker, so that one sync serves them all.
//!
//! A small block is acknowledged once it is synced in the shared log. Its replica keeps it in memory, and
//! later **files** it in the shard's own segment with many others. A shared log file goes once every
//! block in it has been filed.
//!
//! Before a shard's first block is staged, its directory durably gets an empty **marker** file that
//! names the shared log. Whoever finds a marker reads that shared log as one more segment, and removes the
//! marker after filing what it found. So nothing is replayed at start-up, no process writes to
//! another's shards, and it does not matter which worker gets the shard next, or whether the shared log's
//! owner is dead or only paused. A dead process's shared log goes when no marker names it.

mod dir;
mod names;

use std::collections::BTreeMap;
use std::io;

use tidemark_dpr::probe::{planted, reached};

use self::dir::Written;
pub(crate) use self::dir::{SHARED_LOG_DIR, StagedBlock};
pub use self::dir::{SharedLogDir, Tidying};
pub use self::names::SharedLogId;
use crate::appender::Appender;

/// What goes through the shared log, and for how long. Every sync of a segment carries at least the
/// least of these sizes on average, so their number follows the bytes written and not the shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedLogLimits {
    /// A shard's batch of this size is worth a sync of its own, and is not written twice.
    pub direct_bytes: u64,
    /// A shard files its blocks once it holds this much.
    pub held_bytes: u64,
    /// A shared log file this large is followed by a new one.
    pub file_bytes: u64,
    /// The shared log may take this much for each shard, and two files, before its oldest blocks are
    /// filed. At twice that it takes no more.
    pub share_bytes: u64,
}

impl Default for SharedLogLimits {
    fn default() -> Self {
        Self {
            direct_bytes: 32 << 10,
            held_bytes: 256 << 10,
            file_bytes: 2 << 20,
            share_bytes: 64 << 10,
        }
    }
}

impl SharedLogLimits {
    /// How much a shared log for so many shards may take before its oldest blocks are filed.
    pub fn allowance_bytes(&self, shards: u64) -> u64 {
        2 * self.file_bytes + shards * self.share_bytes
    }
}

/// The writing end of this process's shared log.
pub struct SharedLog {
    dir: SharedLogDir,
    file: Option<Appender>,
    /// The files that may still be needed, by number.
    files: BTreeMap<u64, Written>,
    last_number: u64,
    is_failing: bool,
}

impl SharedLog {
    /// Does no I/O.
    pub fn new(dir: SharedLogDir) -> Self {
        Self { dir, file: None, files: BTreeMap::new(), last_number: 0, is_failing: false }
    }

    pub fn bytes(&self) -> u64 {
        self.files.values().map(|file| file.synced_bytes).sum()
    }

    /// Whether its last write failed. Blocks are then safer in their shards' own segments.
    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    /// Finds out whether it takes writes again, by beginning a file that holds no block.
    pub fn try_write(&mut self) {
        // The outcome shows in `is_failing`.
        let _ = self.append(&[]);
    }

    /// Syncs the records, and returns the number of the file that holds them.
    pub(crate) fn write(&mut self, records: &[StagedBlock]) -> Result<u64, String> {
        let written = if records.is_empty() { Ok(self.last_number) } else { self.append(records) };
        written.map_err(|error| {
            let path = self.dir.fs().location();
            format!("cannot write to {path}: {error}; free some space or replace the disk")
        })
    }

    /// Lets go of the files before `oldest_needed`, which is the least of all the replicas'
    /// [pins](crate::Replica::pin). Says whether there were any. The next tidying deletes them.
    pub fn release(&mut self, oldest_needed: Option<u64>) -> bool {
        let open = self.file.as_ref().map(|file| file.name.number);
        let oldest_needed =
            oldest_needed.filter(|_| !planted("drop the shared log before it is filed"));
        let first = oldest_needed.or(open).unwrap_or(u64::MAX);
        let before = self.files.len();
        self.files.retain(|&number, _| number >= first);
        self.files.len() < before
    }

    /// Makes the next write begin a new file.
    pub fn end_file(&mut self) {
        self.file = None;
    }

    /// Work for another thread, which may run while the shared log is being written.
    pub fn tidying(&self) -> Tidying {
        let open = self.file.as_ref().map(|file| file.name.number);
        Tidying { dir: self.dir.clone(), needed: self.files.clone(), open, last: self.last_number }
    }

    /// Returns the number of the file. After a failure that file is never written again.
    fn append(&mut self, records: &[StagedBlock]) -> io::Result<u64> {
        self.is_failing = true;
        let mut file = match self.file.take() {
            Some(file) if file.size < self.dir.limits.file_bytes => file,
            _ => self.create()?,
        };
        let (number, is_new) = (file.name.number, file.size == 0);
        let written = file.append(records).and_then(|_| {
            if !planted("skip the shared log's fsync") {
                file.sync()?;
            }
            if is_new { self.dir.fs().sync_dir() } else { Ok(()) }
        });
        if written.is_ok() {
            reached("shared log: blocks share a sync");
            self.files.insert(number, Written { synced_bytes: file.size, stamp: file.stamp() });
            (self.file, self.is_failing) = (Some(file), false);
        } else if let Some(before) = self.files.get_mut(&number) {
            before.stamp = file.stamp();
        } else if is_new && self.dir.fs().remove(&self.dir.id.file(number)).is_err() {
            // Retries on a full disk should leave no trail. What does stay may be found, and pinned.
            self.files.insert(number, Written::default());
        }
        written.map(|()| number)
    }

    fn create(&mut self) -> io::Result<Appender> {
        self.last_number += 1;
        let (id, number) = (self.dir.id, self.last_number);
        let (identity, name) = id.salted(number);
        Ok(Appender::new(self.dir.fs().create(&id.file(number))?, identity, name))
    }
}
