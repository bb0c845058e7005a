//! A backup on disk: a file for each shard, and a manifest that is written last.
//!
//! A shard's file is records of `version u64 | length u64 | effects`, little-endian, in the order in
//! which they arrived. Version 0 marks a chunk of the snapshot. The manifest has each file's
//! checksum, and the cut: records after it are in the file but not in the backup.
//!
//! If the manifest says so, what stands for effects is a payload as in the log, whose receipts are
//! those of chains.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidemark_dpr::{Receipts, ShardId, Version};
use tidemark_log::{DiskFs, Fs};
use tidemark_store::{Loader, Store, check_effects};
use tidemark_worker::payload::unpack;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::BackupError;

/// It is raised with the log's, whose payloads a backup holds.
const FORMAT: u32 = 2;
pub(super) const MANIFEST: &str = "manifest.json";
pub(super) const CHUNK: Version = Version(0);

/// An unknown field is refused, since it may be an optional one whose name is damaged.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    format: u32,
    /// False in the backups of releases that had no chains.
    #[serde(default)]
    has_chains: bool,
    /// When the cut was chosen.
    pub taken_at: String,
    pub shards: Vec<Entry>,
    /// Those that it was taken without. Their files are empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<ShardId>,
    /// Of the other fields. Releases before 0.3.0 wrote none.
    checksum: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Where the cut passes through this shard.
    pub version: Version,
    pub bytes: u64,
    /// Of the file, and of `version`.
    checksum: u64,
}

pub(super) fn shard_name(shard: ShardId) -> String {
    format!("shard-{shard}")
}

fn shard_path(dir: &Path, shard: ShardId) -> PathBuf {
    dir.join(shard_name(shard))
}

/// A backup holds every key, so only its owner may read it.
fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

fn checksum(file: &Xxh3, version: Version) -> u64 {
    file.digest() ^ xxh3_64(&version.0.to_le_bytes())
}

pub(super) fn make_empty_directory(dir: &Path) -> Result<(), BackupError> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(dir);
    let mut entries = made.and_then(|()| fs::read_dir(dir)).map_err(BackupError::file(dir))?;
    entries.next().map_or(Ok(()), |_| Err(BackupError::DirectoryInUse(dir.into())))
}

/// Of two backups that both found it empty, only one can make the first file.
pub(super) fn claim_directory(dir: &Path) -> Result<(), BackupError> {
    let first = shard_path(dir, ShardId(0));
    let made = File::options().write(true).create_new(true).mode(0o600).open(&first);
    made.map(drop).map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => BackupError::DirectoryInUse(dir.into()),
        _ => BackupError::file(&first)(error),
    })
}

pub(super) struct ShardFile {
    path: PathBuf,
    file: File,
    hash: Xxh3,
    bytes: u64,
    /// The length and the hash before the first record that shows each version, until that is committed.
    earlier: VecDeque<(Version, u64, Xxh3)>,
}

impl ShardFile {
    pub fn create(dir: &Path, shard: ShardId) -> Result<ShardFile, BackupError> {
        let path = shard_path(dir, shard);
        let file = create(&path).map_err(BackupError::file(&path))?;
        Ok(ShardFile { path, file, hash: Xxh3::new(), bytes: 0, earlier: VecDeque::new() })
    }

    /// The next record may show this version. Within a world-line, that never goes down.
    pub fn note_shown(&mut self, version: Version) {
        if self.earlier.back().is_none_or(|(last, ..)| *last < version) {
            self.earlier.push_back((version, self.bytes, self.hash.clone()));
        }
    }

    pub fn note_committed(&mut self, version: Version) {
        self.earlier.retain(|(shown, ..)| *shown > version);
    }

    /// Drops every record that may show a version after `kept`.
    pub fn roll_back(&mut self, kept: Version) -> Result<(), BackupError> {
        let first_void = self.earlier.drain(..).find(|(shown, ..)| *shown > kept);
        let Some((_, bytes, hash)) = first_void else { return Ok(()) };
        (self.bytes, self.hash) = (bytes, hash);
        let cut = self.file.set_len(bytes).and_then(|()| self.file.seek(SeekFrom::Start(bytes)));
        cut.map(drop).map_err(BackupError::file(&self.path))
    }

    pub fn append(&mut self, version: Version, effects: &[u8]) -> Result<(), BackupError> {
        let head = [version.0, effects.len() as u64].map(u64::to_le_bytes);
        for part in [head.as_flattened(), effects] {
            self.file.write_all(part).map_err(BackupError::file(&self.path))?;
            self.hash.update(part);
            self.bytes += part.len() as u64;
        }
        Ok(())
    }

    pub fn finish(self, version: Version) -> Result<Entry, BackupError> {
        self.file.sync_all().map_err(BackupError::file(&self.path))?;
        Ok(Entry { version, bytes: self.bytes, checksum: checksum(&self.hash, version) })
    }
}

impl Manifest {
    /// Makes the backup count. Every file must have been finished.
    pub(super) fn write(
        dir: &Path,
        taken_at: String,
        shards: Vec<Entry>,
        left_out: Vec<ShardId>,
    ) -> Result<Manifest, BackupError> {
        let (has_chains, checksum) = (true, None);
        let mut manifest =
            Manifest { format: FORMAT, has_chains, taken_at, shards, left_out, checksum };
        manifest.checksum = Some(manifest.hash());
        let (draft, path) = (dir.join("manifest.new"), dir.join(MANIFEST));
        let write = || {
            let mut file = create(&draft)?;
            file.write_all(&serde_json::to_vec_pretty(&manifest)?)?;
            file.sync_all()?;
            File::open(dir)?.sync_all()?;
            fs::rename(&draft, &path)?;
            DiskFs::new(dir.into()).sync_dir()
        };
        write().map_err(BackupError::file(&path))?;
        Ok(manifest)
    }

    /// Reads the manifest, and checks every byte of every file against it, and that every effect
    /// is one that a store will take.
    pub fn verify(dir: &Path) -> Result<Manifest, BackupError> {
        let path = dir.join(MANIFEST);
        let text = fs::read(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound if dir.is_dir() => BackupError::Unfinished(dir.into()),
            _ => BackupError::file(&path)(error),
        })?;
        let manifest: Manifest =
            serde_json::from_slice(&text).map_err(|error| BackupError::damaged(&path, error))?;
        if !(1..=FORMAT).contains(&manifest.format) {
            let why =
                format!("its format is {}, and this version reads 1 to {FORMAT}", manifest.format);
            return Err(BackupError::damaged(&path, why));
        }
        if manifest.checksum.is_some_and(|checksum| checksum != manifest.hash()) {
            return Err(BackupError::damaged(&path, "its checksum is wrong"));
        }
        let is_empty =
            |it: &ShardId| manifest.shards.get(it.index()).is_some_and(|it| it.bytes == 0);
        if !manifest.left_out.iter().all(is_empty) {
            return Err(BackupError::damaged(&path, "`left_out` does not match the shards' files"));
        }
        if shard_path(dir, ShardId(manifest.shards.len() as u16)).exists() {
            return Err(BackupError::damaged(&path, "it leaves out a shard"));
        }
        for shard in ShardId::all(manifest.shards.len()) {
            manifest.read(dir, shard, |_, record| {
                let (effects, chains) = manifest.split(record)?;
                Receipts::default().apply(chains).map_err(|error| error.to_string())?;
                check_effects(effects).map(drop).map_err(|error| error.to_string())
            })?;
        }
        Ok(manifest)
    }

    fn hash(&self) -> u64 {
        let Manifest { format, has_chains, taken_at, shards, left_out, checksum: _ } = self;
        let fields = (format, has_chains, taken_at, shards, left_out);
        xxh3_64(&serde_json::to_vec(&fields).expect("plain data"))
    }

    /// A record's effects, and its entries about chains.
    fn split<'a>(&self, record: &'a [u8]) -> Result<(&'a [u8], &'a [u8]), &'static str> {
        match self.has_chains && !record.is_empty() {
            true => unpack(record).ok_or("a record is cut short"),
            false => Ok((record, &[])),
        }
    }

    /// One shard as it was at the cut, with what it knew of chains.
    pub(super) fn load(
        &self,
        dir: &Path,
        shard: ShardId,
    ) -> Result<(Store, Receipts), BackupError> {
        let (mut loader, cut) = (Loader::new(rand::random()), self.shards[shard.index()].version);
        let mut receipts = Receipts::default();
        for wanted in [CHUNK..=CHUNK, CHUNK.next()..=cut] {
            self.read(dir, shard, |version, record| {
                if wanted.contains(&version) {
                    let (effects, chains) = self.split(record)?;
                    receipts.apply(chains).map_err(|error| error.to_string())?;
                    loader.apply(effects).map_err(|error| error.to_string())?;
                }
                Ok(())
            })?;
        }
        Ok((loader.finish(), receipts))
    }

    /// Gives `take` each record. The checksum is known to be right only if it returns `Ok`.
    fn read(
        &self,
        dir: &Path,
        shard: ShardId,
        mut take: impl FnMut(Version, &[u8]) -> Result<(), String>,
    ) -> Result<(), BackupError> {
        let (path, entry) = (shard_path(dir, shard), &self.shards[shard.index()]);
        let failed = |error: io::Error| match error.kind() {
            io::ErrorKind::UnexpectedEof => BackupError::damaged(&path, "it is cut short"),
            _ => BackupError::file(&path)(error),
        };
        let mut file = BufReader::new(File::open(&path).map_err(failed)?);
        let (mut hash, mut head, mut effects) = (Xxh3::new(), [[0; 8]; 2], Vec::new());
        while !file.fill_buf().map_err(failed)?.is_empty() {
            file.read_exact(head.as_flattened_mut()).map_err(failed)?;
            let [version, length] = head.map(u64::from_le_bytes);
            effects.clear();
            file.by_ref().take(length).read_to_end(&mut effects).map_err(failed)?;
            hash.update(head.as_flattened());
            hash.update(&effects);
            take(Version(version), &effects).map_err(|why| BackupError::damaged(&path, why))?;
        }
        match checksum(&hash, entry.version) == entry.checksum {
            true => Ok(()),
            false => Err(BackupError::damaged(&path, "its checksum is wrong")),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_command::{Command, encode_command};
    use tidemark_dpr::WallTime;
    use tidemark_store::Changes;
    use tidemark_worker::payload::pack;

    use super::*;

    fn set(store: &mut Store, value: &[u8]) -> Vec<u8> {
        let (mut command, mut changes) = (Vec::new(), Changes::default());
        encode_command(&mut command, &[b"SET", b"key", value]);
        let (command, _) = Command::parse(&command).unwrap();
        store.execute(command, WallTime(0), &mut changes, &mut Vec::new());
        changes.seal().0
    }

    #[test]
    fn chunks_load_before_blocks_and_nothing_after_the_cut_loads() {
        let (dir, shard, mut store) = (tempfile::tempdir().unwrap(), ShardId(0), Store::new(1));
        let (chunk, inside) = (set(&mut store, b"old"), set(&mut store, b"at the cut"));
        let (expected, beyond) = (store.digest(), set(&mut store, b"never committed"));
        let mut file = ShardFile::create(dir.path(), shard).unwrap();
        for (version, effects) in [(Version(7), inside), (CHUNK, chunk), (Version(8), beyond)] {
            file.append(version, &pack(effects, |_| ()).0).unwrap();
        }
        Manifest::write(dir.path(), String::new(), vec![file.finish(Version(7)).unwrap()], vec![])
            .unwrap();

        let mut manifest = Manifest::verify(dir.path()).unwrap();
        assert_eq!(manifest.load(dir.path(), shard).unwrap().0.digest(), expected);
        manifest.shards[0].version = Version(8);
        assert!(manifest.load(dir.path(), shard).is_err(), "the checksum covers the cut");
    }

    /// Of ten shards, of which the third is left out and only the first has a key.
    fn backup_with_a_gap(dir: &Path) -> Manifest {
        let entry = |shard| {
            let mut file = ShardFile::create(dir, shard).unwrap();
            if shard == ShardId(0) {
                file.append(CHUNK, &pack(set(&mut Store::new(1), b"value"), |_| ()).0).unwrap();
            }
            file.finish(Version(1)).unwrap()
        };
        let entries = ShardId::all(10).map(entry).collect();
        Manifest::write(dir, "today".into(), entries, vec![ShardId(2)]).unwrap()
    }

    #[test]
    fn a_flipped_bit_anywhere_in_the_manifest_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let text = serde_json::to_vec(&backup_with_a_gap(dir.path())).unwrap();
        for bit in 0..text.len() * 8 {
            let mut rotten = text.clone();
            rotten[bit / 8] ^= 1 << (bit % 8);
            fs::write(dir.path().join(MANIFEST), &rotten).unwrap();
            assert!(Manifest::verify(dir.path()).is_err(), "{}", String::from_utf8_lossy(&rotten));
        }
    }

    #[test]
    fn an_older_manifest_needs_no_checksum_but_may_leave_out_no_shard_that_has_data() {
        let dir = tempfile::tempdir().unwrap();
        let mut older = serde_json::to_value(backup_with_a_gap(dir.path())).unwrap();
        older.as_object_mut().unwrap().remove("checksum");
        for (left_out, is_whole) in [(2, true), (0, false), (10, false)] {
            older["left_out"][0] = left_out.into();
            fs::write(dir.path().join(MANIFEST), older.to_string()).unwrap();
            assert_eq!(Manifest::verify(dir.path()).is_ok(), is_whole, "{left_out}");
        }
    }

    #[test]
    fn a_check_refuses_effects_that_would_not_load_although_their_checksum_is_right() {
        let (dir, effects) = (tempfile::tempdir().unwrap(), set(&mut Store::new(1), b"value"));
        let mut file = ShardFile::create(dir.path(), ShardId(0)).unwrap();
        file.append(CHUNK, &pack(effects[..effects.len() - 1].into(), |_| ()).0).unwrap();
        Manifest::write(dir.path(), String::new(), vec![file.finish(Version(1)).unwrap()], vec![])
            .unwrap();
        assert!(matches!(Manifest::verify(dir.path()), Err(BackupError::Damaged { .. })));
    }
}
