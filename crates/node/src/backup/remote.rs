//! A backup on S3 has the same files as one in a directory. They pass through a temporary directory,
//! since a rollback cuts a file short while it is taken, and a restore reads each three times.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::TempDir;
use tidemark_archive::{Bucket, Listed};
use tidemark_dpr::ShardId;

use super::files::{MANIFEST, shard_name};
use super::{BackupError, Manifest};

/// It will hold every key, so only its owner may read it.
pub(super) fn temporary_directory() -> Result<TempDir, BackupError> {
    let private = std::fs::Permissions::from_mode(0o700);
    let made = tempfile::Builder::new().prefix("tidemark-backup-").permissions(private).tempdir();
    made.map_err(BackupError::file(&std::env::temp_dir()))
}

pub(super) fn require_empty(bucket: &Bucket) -> Result<(), BackupError> {
    let is_empty = bucket.list("")?.is_empty() && bucket.folders("")?.is_empty();
    if is_empty { Ok(()) } else { Err(BackupError::DirectoryInUse(bucket.place("").into())) }
}

/// Of two backups that both found the place empty, only one can make the first object. The manifest
/// goes last.
pub(super) fn upload(
    dir: &Path,
    manifest: &Manifest,
    bucket: &Bucket,
    mut progress: impl FnMut(usize, usize),
) -> Result<(), BackupError> {
    let claim = rand::random::<u128>().to_string();
    if !bucket.put_new(&shard_name(ShardId(0)), claim.into())? {
        return Err(BackupError::DirectoryInUse(bucket.place("").into()));
    }
    let names = || ShardId::all(manifest.shards.len()).map(shard_name).chain([MANIFEST.into()]);
    let uploaded = names().enumerate().try_for_each(|(done, name)| {
        progress(done, manifest.shards.len());
        bucket.upload(&dir.join(&name), &name)
    });
    if uploaded.is_err() {
        // So that the URL can be used again. If this fails too, the next backup says what is there.
        let _ = bucket.clone().reporting_failures().delete(names());
    }
    Ok(uploaded?)
}

/// Fetches a backup's `files`, and verifies them.
pub(super) fn download(
    bucket: &Bucket,
    files: &[Listed],
    mut progress: impl FnMut(usize, usize),
) -> Result<(TempDir, Manifest), BackupError> {
    if !files.iter().any(|it| it.name == MANIFEST) {
        return Err(BackupError::Unfinished(bucket.place("").into()));
    }
    let dir = temporary_directory()?;
    let files = Vec::from_iter(
        files.iter().filter(|it| it.name == MANIFEST || it.name.starts_with("shard-")),
    );
    for (done, file) in files.iter().enumerate() {
        progress(done, files.len() - 1);
        bucket.download(file, &dir.path().join(&file.name))?;
    }
    let manifest = Manifest::verify(dir.path()).map_err(|error| match error {
        BackupError::Damaged { path, why } => {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            BackupError::Damaged { path: bucket.place(&name).into(), why }
        }
        other => other,
    })?;
    Ok((dir, manifest))
}
