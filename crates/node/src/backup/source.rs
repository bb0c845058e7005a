//! What a restore loads: a backup, or a cut of an archive. Either gives each shard's keys and chains.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tidemark_archive::{Bucket, Index, Listed, Moment, NEXT_CUT_WITHIN, Timestamp, Url};
use tidemark_dpr::{Receipts, ShardId, WallTime};
use tidemark_store::{Loader, Store, check_effects};
use tidemark_worker::payload::apply;

use super::files::{MANIFEST, shard_name};
use super::{BackupError, Manifest, remote};

/// How many shards are in memory at once. An archive's take longest, since their logs are replayed.
const MAX_BACKUP_LOADS: usize = 1;
const MAX_ARCHIVE_LOADS: usize = 8;

pub enum Source {
    Backup {
        dir: PathBuf,
        manifest: Manifest,
        /// Holds `dir`, if the backup is on S3.
        download: Option<TempDir>,
    },
    Archive(Moment),
}

impl Source {
    /// Takes an archive's last cut at or before `at`, or its newest. A backup is verified here, and
    /// `progress` hears how many of its files have been fetched, and of how many.
    pub fn open(
        url: &Url,
        at: Option<WallTime>,
        progress: impl FnMut(usize, usize),
    ) -> Result<Source, BackupError> {
        let index = Index::new(Bucket::open(url)?);
        if index.last()?.is_some() {
            at.map_or(Ok(()), |at| index.await_time(at, NEXT_CUT_WITHIN))?;
            return Ok(Source::Archive(Moment::find(&index, at)?));
        }
        let files = index.bucket().list("")?;
        let is_of_backup = |it: &Listed| it.name == MANIFEST || it.name == shard_name(ShardId(0));
        match (url, at) {
            _ if !files.iter().any(is_of_backup) => Err(BackupError::Nothing(url.clone())),
            (_, Some(_)) => Err(BackupError::NoArchive(url.clone())),
            (Url::Directory(dir), None) => Source::backup(dir),
            (Url::S3 { .. }, None) => {
                let (download, manifest) = remote::download(index.bucket(), &files, progress)?;
                Ok(Source::Backup {
                    dir: download.path().into(),
                    manifest,
                    download: Some(download),
                })
            }
        }
    }

    pub fn backup(dir: &Path) -> Result<Source, BackupError> {
        Ok(Source::Backup { dir: dir.into(), manifest: Manifest::verify(dir)?, download: None })
    }

    pub fn shards(&self) -> usize {
        match self {
            Source::Backup { manifest, .. } => manifest.shards.len(),
            Source::Archive(moment) => moment.shards(),
        }
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Source::Backup { manifest, .. } => manifest.shards.iter().map(|it| it.bytes).sum(),
            Source::Archive(moment) => moment.bytes(),
        }
    }

    /// When its cut was committed.
    pub fn time(&self) -> String {
        match self {
            Source::Backup { manifest, .. } => manifest.taken_at.clone(),
            Source::Archive(moment) => Timestamp(moment.time).to_string(),
        }
    }

    pub fn left_out(&self) -> &[ShardId] {
        match self {
            Source::Backup { manifest, .. } => &manifest.left_out,
            Source::Archive(_) => &[],
        }
    }

    /// Checks that a shard would load. A backup's were checked when it was opened.
    pub fn verify(&self, shard: ShardId) -> Result<(), BackupError> {
        let Source::Archive(moment) = self else { return Ok(()) };
        Ok(moment.read(shard, &mut |payload| {
            apply(payload, &mut Receipts::default(), |it| check_effects(it).map(drop))
        })?)
    }

    /// Gives `take` each of these shards in order, with what it knew of chains. The next few are
    /// loaded meanwhile.
    pub(super) fn load_each(
        &self,
        mut shards: impl Iterator<Item = ShardId>,
        mut take: impl FnMut(Store, Receipts) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        let most = match self {
            Source::Backup { .. } => MAX_BACKUP_LOADS,
            Source::Archive(_) => {
                std::thread::available_parallelism()?.get().min(MAX_ARCHIVE_LOADS)
            }
        };
        std::thread::scope(|scope| {
            let mut loads = VecDeque::new();
            loop {
                let more = shards.by_ref().take(most - loads.len());
                loads.extend(more.map(|shard| scope.spawn(move || self.load(shard))));
                let Some(load) = loads.pop_front() else { return Ok(()) };
                let (store, receipts) = load.join().expect("a load does not panic")?;
                take(store, receipts)?;
            }
        })
    }

    fn load(&self, shard: ShardId) -> Result<(Store, Receipts), BackupError> {
        let moment = match self {
            Source::Backup { dir, manifest, .. } => {
                return manifest.load(dir, shard).map_err(BackupError::partial);
            }
            Source::Archive(moment) => moment,
        };
        let (mut loader, mut receipts) = (Loader::new(rand::random()), Receipts::default());
        moment.read(shard, &mut |payload| apply(payload, &mut receipts, |it| loader.apply(it)))?;
        Ok((loader.finish(), receipts))
    }
}
