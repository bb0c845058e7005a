//! Backups: one committed cut of a running cluster, in a directory.
//!
//! [`take()`] asks each shard's owner for a fuzzy snapshot, and for every version that it seals
//! from then on. Once all snapshots have ended, any announced cut at or past their ends will do:
//! the chunks and the versions up to that cut give exactly its state, and nothing in a cut depends
//! on anything outside it.
//!
//! [`restore()`] rebuilds each shard in its own memory and sends each key, as effects, to the shard
//! that is to hold it. So the new cluster may have any number of shards, nodes and copies. It is
//! closed to everyone else from before the first write until after the last is committed.
//! Chains that the cut left unfinished are ended meanwhile.

mod chains;
mod files;
mod restore;
mod take;
mod target;

use std::io;
use std::path::{Path, PathBuf};

use tidemark_proto::Format;

pub use self::files::Manifest;
pub use self::restore::restore;
pub use self::take::take;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("cannot use {path}: {error}")]
    File { path: PathBuf, error: io::Error },
    #[error("{0} is not empty; choose a new directory")]
    DirectoryInUse(PathBuf),
    #[error("{0} has no manifest, so it is not a finished backup; take the backup again")]
    Unfinished(PathBuf),
    #[error("{path} is damaged: {why}; use another backup")]
    Damaged { path: PathBuf, why: String },
    #[error("the backup has format {0}, and {1} reads only up to {2}; upgrade it")]
    TooNew(Format, &'static str, Format),
    #[error("the cluster is not serving: {0}; see `tidemark status`")]
    NotServing(String),
    #[error("the backup was interrupted: {0}")]
    Interrupted(String),
    #[error(
        "the cluster already has keys or functions; restore into a new one, or empty it with \
         FLUSHALL and FUNCTION FLUSH"
    )]
    ClusterInUse,
    #[error("the restore stopped part way: {0}. Run it again; no client sees part of a backup")]
    Partial(String),
    #[error(
        "the restore stopped part way, at its last step: {0}. If the cluster is still closed, run \
         it again. If not, the cluster holds this backup or that of a restore which was run since"
    )]
    Unconfirmed(String),
    #[error(
        "the cluster holds an unfinished restore, so there is nothing to back up; finish the restore"
    )]
    Restoring,
    #[error(transparent)]
    Connect(#[from] tidemark_client::ConnectError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl BackupError {
    fn file(path: &Path) -> impl FnOnce(io::Error) -> BackupError {
        move |error| BackupError::File { path: path.into(), error }
    }

    fn partial(why: impl ToString) -> BackupError {
        BackupError::Partial(why.to_string())
    }

    fn damaged(path: &Path, why: impl ToString) -> BackupError {
        BackupError::Damaged { path: path.into(), why: why.to_string() }
    }
}
