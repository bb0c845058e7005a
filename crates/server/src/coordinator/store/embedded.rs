//! The default store: a redb file that one coordinator has to itself. A swap costs one fsync.
//!
//! A store that comes back empty or older would uncommit what was announced, so three things guard
//! against what redb alone would let through.
//!
//! - redb cannot tell a damaged last commit from a torn one, and falls back to the one before. So
//!   after each commit its revision goes to a *witness* file, and a store behind its witness is
//!   refused. The witness needs no fsync, since it is only ever a lower bound.
//! - redb does not verify what it reads from a file that was closed cleanly. So each commit records
//!   a checksum of the whole contents.
//! - After a failed fsync or a kill, the page cache may hold a commit that the disk does not. So
//!   opening copies the contents to a new file, and nothing is read from a store before that.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tidemark_log::{DiskFs, Fs};
use tidemark_wire::Revision;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Contents, CoordinatorStore, StoreReply, StoreRequest, Swap};

const STORE_FILE: &str = "store.redb";
const FRESH_FILE: &str = "store.redb.new";
const WITNESS_FILE: &str = "witness";

const ENTRIES: TableDefinition<&str, &[u8]> = TableDefinition::new("entries");
/// One row: the revision, and the sum of the entries' checksums.
const HEAD: TableDefinition<(), (u64, u64)> = TableDefinition::new("head");

#[derive(Debug, thiserror::Error)]
pub enum EmbeddedError {
    #[error("the coordinator's store in {0} is in use by another process")]
    InUse(PathBuf),
    #[error(
        "the coordinator's store in {dir} is damaged: {why}. It records what is committed, so \
         the cluster will not start without it; put the intact directory back"
    )]
    Damaged { dir: PathBuf, why: String },
    #[error("cannot use the coordinator's store in {dir}: {error}; check the disk and its space")]
    Disk { dir: PathBuf, error: redb::Error },
}

pub struct EmbeddedStore {
    dir: PathBuf,
    /// Also the lock.
    witness: File,
    /// `None` after a failed write, until the store has been opened again.
    open: Option<Open>,
}

struct Open {
    database: Database,
    contents: Contents,
}

impl EmbeddedStore {
    /// Whether a store was ever made in `dir`.
    pub fn exists_in(dir: &Path) -> bool {
        dir.join(STORE_FILE).exists()
    }

    /// Opens the store in `dir`, or makes an empty one if there has never been one.
    pub fn open(dir: &Path) -> Result<EmbeddedStore, EmbeddedError> {
        let disk = |error: io::Error| EmbeddedError::Disk { dir: dir.into(), error: error.into() };
        fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(disk)?;
        let witness = private_file(&dir.join(WITNESS_FILE)).map_err(disk)?;
        witness.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => EmbeddedError::InUse(dir.into()),
            TryLockError::Error(error) => disk(error),
        })?;
        let mut store = EmbeddedStore { dir: dir.into(), witness, open: None };
        store.open = Some(store.reopen()?);
        Ok(store)
    }

    fn reopen(&self) -> Result<Open, EmbeddedError> {
        let contents = self.recover()?;
        let database = rewrite(&self.dir, &contents).map_err(|error| self.disk(error))?;
        self.testify(contents.revision).map_err(|error| self.disk(error.into()))?;
        Ok(Open { database, contents })
    }

    fn recover(&self) -> Result<Contents, EmbeddedError> {
        let damaged = |why| EmbeddedError::Damaged { dir: self.dir.clone(), why };
        let path = self.dir.join(STORE_FILE);
        let mut contents = Contents::default();
        if path.try_exists().map_err(|error| self.disk(error.into()))? {
            contents = read(&path).map_err(|error| match error {
                redb::Error::Io(error) if error.raw_os_error().is_some() => self.disk(error.into()),
                other => damaged(other.to_string()),
            })?;
        }
        let (Revision(found), Revision(known)) = (contents.revision, self.witnessed());
        if found < known {
            return Err(damaged(format!("it is at revision {found}, but {known} was written")));
        }
        Ok(contents)
    }

    fn witnessed(&self) -> Revision {
        let mut words = [[0; 8]; 2];
        let is_whole = self.witness.read_exact_at(words.as_flattened_mut(), 0).is_ok()
            && xxh3_64(&words[0]).to_le_bytes() == words[1];
        Revision(if is_whole { u64::from_le_bytes(words[0]) } else { 0 })
    }

    fn testify(&self, revision: Revision) -> io::Result<()> {
        let word = revision.0.to_le_bytes();
        self.witness.write_all_at([word, xxh3_64(&word).to_le_bytes()].as_flattened(), 0)
    }

    fn disk(&self, error: redb::Error) -> EmbeddedError {
        EmbeddedError::Disk { dir: self.dir.clone(), error }
    }

    fn try_call(&mut self, request: StoreRequest) -> Result<StoreReply, EmbeddedError> {
        let mut open = self.open.take().map_or_else(|| self.reopen(), Ok)?;
        if let StoreRequest::Swap(swap) = &request
            && swap.expected == open.contents.revision
            && !(swap.next == swap.expected && swap.puts.is_empty() && swap.deletes.is_empty())
        {
            commit(&open.database, swap).map_err(|error| self.disk(error))?;
            self.testify(swap.next).map_err(|error| self.disk(error.into()))?;
        }
        let reply = open.contents.call(request);
        self.open = Some(open);
        Ok(reply)
    }
}

impl CoordinatorStore for EmbeddedStore {
    fn call(&mut self, request: StoreRequest) -> StoreReply {
        self.try_call(request).unwrap_or_else(|error| StoreReply::Failed(error.to_string()))
    }
}

/// The store holds the key that signs tokens.
fn private_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn checksum(name: &str, value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(name.as_bytes()))
}

/// The head's checksum covers its revision too.
fn seal(revision: Revision, sum: u64) -> (u64, u64) {
    (revision.0, sum ^ xxh3_64(&revision.0.to_le_bytes()))
}

fn read(path: &Path) -> Result<Contents, redb::Error> {
    let database = Database::open(path)?;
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

/// Durably replaces the store's file with a new one that holds `contents`.
fn rewrite(dir: &Path, contents: &Contents) -> Result<Database, redb::Error> {
    let fresh = dir.join(FRESH_FILE);
    private_file(&fresh)?.set_len(0)?;
    let database = Database::create(&fresh)?;
    let puts = contents.entries.clone().into_iter().collect();
    let swap = Swap { expected: Revision(0), next: contents.revision, puts, deletes: Vec::new() };
    commit(&database, &swap)?;
    fs::rename(fresh, dir.join(STORE_FILE))?;
    DiskFs::new(dir.into()).sync_dir()?;
    Ok(database)
}
