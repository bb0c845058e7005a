//! The default store: a redb file that one coordinator has to itself. A swap costs one fsync.
//!
//! A store that comes back empty or older would uncommit what was announced, so three things guard
//! against what redb alone would let through.
//!
//! - redb cannot tell a damaged last commit from a torn one, and falls back to the one before. So
//!   after each commit its revision goes to a second file, and a store behind that is refused. It
//!   needs no fsync, since it is only ever a lower bound.
//! - redb does not verify what it reads from a file that was closed cleanly. So each commit records
//!   a checksum of the whole contents.
//! - After a failed fsync or a kill, the page cache may hold a commit that the disk does not. So
//!   opening copies the contents to a new file, and nothing is read from a store before that.
//!
//! redb repairs in place whatever looks torn, and a read that went wrong looks just so. So the file is
//! read until two reads agree, and redb is given only that copy, in memory.
//!
//! From then on the contents are in memory. After a failed write, or if anything else deletes, replaces
//! or writes to the files, they are written again from there.

use std::fs::{self, File, TryLockError};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};
use rustix::fs::{Advice, fadvise, inotify};
use tidemark_coordinator::{Contents, CoordinatorStore, StoreReply, StoreRequest, Swap};
use tidemark_log::{is_media_error, remake_in_place};
use tidemark_proto::Revision;
use xxhash_rust::xxh3::xxh3_64;

use super::checksum;
use super::reserve::{Reserve, private_file};

const STORE_FILE: &str = "store.redb";
const DAMAGED_FILE: &str = "store.redb.damaged";
/// Its name is older than the nodes that are called witnesses.
const REVISION_FILE: &str = "witness";
/// btrfs keeps a smaller file inline, and then needs free space to overwrite it.
const REVISION_FILE_BYTES: u64 = 4096;

/// A coordinator that was just killed keeps its lock until the kernel has taken its watch down.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_POLL: Duration = Duration::from_millis(5);
/// How often the file is read in the hope of two reads that agree.
const MAX_READS: usize = 5;

const ENTRIES: TableDefinition<&str, &[u8]> = TableDefinition::new("entries");
/// One row: the revision, and the sum of the entries' checksums.
const HEAD: TableDefinition<(), (u64, u64)> = TableDefinition::new("head");

#[derive(Debug, thiserror::Error)]
pub enum EmbeddedError {
    #[error("the coordinator's store in {0} is in use by another process")]
    InUse(PathBuf),
    #[error(
        "the coordinator's store in {dir} is damaged: {why}. Put the intact directory back, or \
         move this one away, and the store will be written again from the witnesses' record"
    )]
    Damaged { dir: PathBuf, why: String },
    #[error(
        "the coordinator's store in {dir} ends at revision {found}, but {known} was written. Either \
         its last change is damaged, or it was copied while it was in use. Put the newest back, or \
         move this one away, and it will be written again from the witnesses' record. If they have \
         none, `tidemark rewind` gives up what came after this one"
    )]
    Behind { dir: PathBuf, found: u64, known: u64 },
    #[error("cannot use the coordinator's store in {dir}: {error}; check the disk and its space")]
    Disk { dir: PathBuf, error: redb::Error },
}

impl EmbeddedError {
    /// Whether the store's own files cannot be read.
    pub fn is_damage(&self) -> bool {
        match self {
            EmbeddedError::Disk { error: redb::Error::Io(error), .. } => is_media_error(error),
            other => matches!(other, EmbeddedError::Damaged { .. }),
        }
    }
}

pub struct EmbeddedStore {
    dir: PathBuf,
    /// Also the lock.
    revision_file: File,
    contents: Contents,
    /// What the second file said when the store was opened. It never goes back.
    noted: Revision,
    /// `None` while the file cannot be relied on.
    open: Option<Open>,
    reserve: Reserve,
}

struct Open {
    database: Database,
    /// As the last commit left the file.
    stamp: Stamp,
    /// Can be read once someone else has written to the file and closed it. The stamp would miss a
    /// write that came during a commit. The system may have no watch to spare.
    watch: Option<OwnedFd>,
}

/// A file's device and inode, its length, and when it was written.
type Stamp = ((u64, u64), u64, (i64, i64));

fn stamp(it: fs::Metadata) -> Stamp {
    ((it.dev(), it.ino()), it.len(), (it.mtime(), it.mtime_nsec()))
}

impl Open {
    fn is_untouched(&self, path: &Path) -> bool {
        let has_event = |watch| rustix::io::read(watch, &mut [0; 256]).is_ok();
        path.metadata().is_ok_and(|it| stamp(it) == self.stamp) && !self.watch.iter().any(has_event)
    }
}

impl EmbeddedStore {
    /// Whether a store was ever made in `dir`.
    pub fn exists_in(dir: &Path) -> bool {
        dir.join(STORE_FILE).exists()
    }

    /// Leaves an empty store in the place of a damaged one, which is kept under another name.
    pub fn set_aside(dir: &Path, why: &dyn std::fmt::Display) -> io::Result<()> {
        let (path, aside) = (dir.join(STORE_FILE), dir.join(DAMAGED_FILE));
        tracing::warn!(
            "moving the store to {}, to take the witnesses' record: {why}",
            aside.display()
        );
        if path.try_exists()? {
            fs::rename(path, aside)?;
        }
        fs::remove_file(dir.join(REVISION_FILE))
    }

    /// Opens the store in `dir`, or makes an empty one if there has never been one.
    pub fn open(dir: &Path) -> Result<EmbeddedStore, EmbeddedError> {
        let mut store = EmbeddedStore::open_to_rewind(dir)?;
        store.check_revision()?;
        store.open = Some(store.write_afresh()?);
        Ok(store)
    }

    /// Also takes one that lacks its last changes. [`open`](Self::open) goes on refusing that until
    /// a swap has taken it past them.
    pub fn open_to_rewind(dir: &Path) -> Result<EmbeddedStore, EmbeddedError> {
        let (revision_file, (contents, noted)) = (lock(dir)?, Default::default());
        let (dir, reserve) = (dir.into(), Reserve::default());
        let mut store = EmbeddedStore { dir, revision_file, contents, noted, open: None, reserve };
        give_to_owner_of(&store.dir).map_err(|error| store.disk(error.into()))?;
        store.recover()?;
        Ok(store)
    }

    fn write_afresh(&mut self) -> Result<Open, EmbeddedError> {
        if is_replaced(&self.dir, &self.revision_file) {
            self.revision_file = lock(&self.dir)?;
        }
        // An empty store has nothing to write again, and the real one may just have been mounted.
        if self.contents.revision == Revision::default() {
            self.recover()?;
        }
        let database = rewrite(&self.dir, &self.contents, &mut self.reserve)
            .map_err(|error| self.disk(error))?;
        let watch = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC);
        let path = self.dir.join(STORE_FILE);
        let is_set =
            |it: &OwnedFd| inotify::add_watch(it, &path, inotify::WatchFlags::CLOSE_WRITE).is_ok();
        let watch = watch.ok().filter(is_set);
        Ok(Open { database, stamp: self.finish_commit(self.contents.revision)?, watch })
    }

    /// Writes nothing.
    fn recover(&mut self) -> Result<(), EmbeddedError> {
        let path = self.dir.join(STORE_FILE);
        if path.try_exists().map_err(|error| self.disk(error.into()))? {
            self.contents = read(&path).map_err(|error| match error {
                redb::Error::Io(error) if error.raw_os_error().is_some() => self.disk(error.into()),
                other => EmbeddedError::Damaged { dir: self.dir.clone(), why: other.to_string() },
            })?;
        }
        self.noted = self.noted_revision();
        Ok(())
    }

    fn check_revision(&self) -> Result<(), EmbeddedError> {
        let (dir, found, known) = (self.dir.clone(), self.contents.revision.0, self.noted.0);
        match found {
            _ if found >= known => Ok(()),
            0 => {
                let why = format!("it is empty, but revision {known} was written");
                Err(EmbeddedError::Damaged { dir, why })
            }
            _ => Err(EmbeddedError::Behind { dir, found, known }),
        }
    }

    fn noted_revision(&self) -> Revision {
        let mut words = [[0; 8]; 2];
        let is_whole = self.revision_file.read_exact_at(words.as_flattened_mut(), 0).is_ok()
            && xxh3_64(&words[0]).to_le_bytes() == words[1];
        Revision(if is_whole { u64::from_le_bytes(words[0]) } else { 0 })
    }

    fn finish_commit(&self, revision: Revision) -> Result<Stamp, EmbeddedError> {
        let word = revision.max(self.noted).0.to_le_bytes();
        let note = [word, xxh3_64(&word).to_le_bytes()];
        let noted = self.revision_file.write_all_at(note.as_flattened(), 0);
        let metadata = noted.and_then(|()| self.dir.join(STORE_FILE).metadata());
        metadata.map(stamp).map_err(|error| self.disk(error.into()))
    }

    fn disk(&self, error: redb::Error) -> EmbeddedError {
        EmbeddedError::Disk { dir: self.dir.clone(), error }
    }

    /// Makes the file hold what `contents` will once they have been given `request`.
    fn write(&mut self, request: &StoreRequest) -> Result<(), EmbeddedError> {
        let path = self.dir.join(STORE_FILE);
        if let Some(Open { database, .. }) = self.open.take_if(|open| !open.is_untouched(&path)) {
            tracing::warn!(
                "something else has deleted or changed {}; writing it again",
                path.display()
            );
            // Closing it would read and write a file that may now hold anything.
            mem::forget(database);
        }
        let mut open = self.open.take().map_or_else(|| self.write_afresh(), Ok)?;
        if let StoreRequest::Swap(swap) = request
            && swap.expected == self.contents.revision
            && !(swap.next == swap.expected && swap.puts.is_empty() && swap.deletes.is_empty())
        {
            commit(&open.database, swap).map_err(|error| self.disk(error))?;
            let stamp = self.finish_commit(swap.next)?;
            // If another file has taken its name meanwhile, the next call must notice.
            open.stamp = (open.stamp.0, stamp.1, stamp.2);
        }
        self.open = Some(open);
        Ok(())
    }
}

impl CoordinatorStore for EmbeddedStore {
    fn call(&mut self, request: StoreRequest) -> StoreReply {
        self.reserve.refill(&self.dir);
        match self.write(&request) {
            Ok(()) => self.contents.call(request),
            Err(error) => StoreReply::Failed(error.to_string()),
        }
    }
}

/// Whoever holds the lock may replace its file, so a lock counts only on the one that has the name.
fn lock(dir: &Path) -> Result<File, EmbeddedError> {
    loop {
        let file = lock_file(dir)?;
        if !is_replaced(dir, &file)
            && let Err(error) = remake_in_place(dir, REVISION_FILE)
        {
            tracing::warn!("cannot prepare the store for a full disk: {error}");
        }
        if !is_replaced(dir, &file) {
            return Ok(file);
        }
    }
}

fn is_replaced(dir: &Path, revision_file: &File) -> bool {
    let inode = |metadata: io::Result<fs::Metadata>| metadata.ok().map(|it| stamp(it).0);
    inode(dir.join(REVISION_FILE).metadata()) != inode(revision_file.metadata())
}

fn lock_file(dir: &Path) -> Result<File, EmbeddedError> {
    let disk = |error: io::Error| EmbeddedError::Disk { dir: dir.into(), error: error.into() };
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(disk)?;
    let file = private_file(&dir.join(REVISION_FILE)).map_err(disk)?;
    let start = Instant::now();
    while let Err(error) = file.try_lock() {
        match error {
            TryLockError::WouldBlock if start.elapsed() < LOCK_TIMEOUT => thread::sleep(LOCK_POLL),
            TryLockError::WouldBlock => return Err(EmbeddedError::InUse(dir.into())),
            TryLockError::Error(error) => return Err(disk(error)),
        }
    }
    let length = file.metadata().map_err(disk)?.len();
    let padding = vec![0; REVISION_FILE_BYTES.saturating_sub(length) as usize];
    file.write_all_at(&padding, length).map_err(disk)?;
    Ok(file)
}

/// The head's checksum covers its revision too.
fn seal(revision: Revision, sum: u64) -> (u64, u64) {
    (revision.0, sum ^ xxh3_64(&revision.0.to_le_bytes()))
}

/// A misread may have stayed in the page cache, so that is dropped first.
fn read_from_disk(path: &Path) -> io::Result<Vec<u8>> {
    let _ = fadvise(File::open(path)?, 0, None, Advice::DontNeed);
    fs::read(path)
}

fn agreed_bytes(mut read: impl FnMut() -> io::Result<Vec<u8>>) -> io::Result<Vec<u8>> {
    let mut earlier = Vec::new();
    for _ in 0..MAX_READS {
        let bytes = read()?;
        if earlier.contains(&bytes) {
            return Ok(bytes);
        }
        earlier.push(bytes);
    }
    Err(rustix::io::Errno::IO.into())
}

fn read(path: &Path) -> Result<Contents, redb::Error> {
    let (bytes, copy) = (agreed_bytes(|| read_from_disk(path))?, InMemoryBackend::new());
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, &bytes)?;
    let database = Database::builder().create_with_backend(copy)?;
    let transaction = database.begin_read()?;
    let head = transaction.open_table(HEAD)?.get(())?.map(|head| head.value());
    let revision = Revision(head.map_or(0, |(revision, _)| revision));
    let (mut contents, mut sum) = (Contents { revision, ..Contents::default() }, 0);
    for entry in transaction.open_table(ENTRIES)?.iter()? {
        let (name, value) = entry?;
        sum ^= checksum(name.value(), value.value());
        contents.entries.insert(name.value().into(), value.value().into());
    }
    if head != Some(seal(revision, sum)) {
        return Err(redb::Error::Corrupted("its checksum is wrong".into()));
    }
    Ok(contents)
}

fn commit(database: &Database, swap: &Swap) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut head = transaction.open_table(HEAD)?;
        let mut entries = transaction.open_table(ENTRIES)?;
        // Sealing twice with one revision gives the bare sum back.
        let mut sum = head.get(())?.map_or(0, |head| seal(swap.expected, head.value().1).1);
        for name in &swap.deletes {
            sum ^= entries.remove(name.as_str())?.map_or(0, |old| checksum(name, old.value()));
        }
        for (name, value) in &swap.puts {
            let old = entries.insert(name.as_str(), value.as_slice())?;
            sum ^= old.map_or(0, |old| checksum(name, old.value())) ^ checksum(name, value);
        }
        head.insert((), seal(swap.next, sum))?;
    }
    Ok(transaction.commit()?)
}

/// Root may rewind the store of a service that runs as another user, who must still be able to open it.
fn give_to_owner_of(dir: &Path) -> io::Result<()> {
    let owner = fs::metadata(dir)?;
    if owner.uid() != 0 && rustix::process::geteuid().is_root() {
        for file in fs::read_dir(dir)? {
            std::os::unix::fs::lchown(file?.path(), Some(owner.uid()), Some(owner.gid()))?;
        }
    }
    Ok(())
}

/// Durably replaces the store's file with a new one that holds `contents`.
fn rewrite(
    dir: &Path,
    contents: &Contents,
    reserve: &mut Reserve,
) -> Result<Database, redb::Error> {
    let entry_bytes = contents.entries.iter().map(|(name, value)| name.len() + value.len()).sum();
    let database = Database::builder().create_with_backend(reserve.take(dir, entry_bytes)?)?;
    give_to_owner_of(dir)?;
    let puts = contents.entries.clone().into_iter().collect();
    let swap = Swap { expected: Revision(0), next: contents.revision, puts, deletes: Vec::new() };
    commit(&database, &swap)?;
    reserve.install(dir, &dir.join(STORE_FILE))?;
    reserve.refill(dir);
    give_to_owner_of(dir)?;
    Ok(database)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_is_believed_only_if_another_agrees_with_it() {
        let read = |reads: &[u8]| {
            let mut reads = reads.iter();
            agreed_bytes(|| Ok(vec![*reads.next().unwrap()])).ok()
        };
        assert_eq!([read(&[9, 1, 1]), read(&[1, 9, 1])], [Some(vec![1]), Some(vec![1])]);
        assert_eq!(read(&[1, 2, 3, 4, 5]), None);
    }
}
