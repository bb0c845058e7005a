//! Backups: one committed cut of a running cluster, in a directory or on S3.
//!
//! [`take()`] asks each shard's owner for a fuzzy snapshot, and for every version that it seals from
//! then on. Once all snapshots have ended, any announced cut at or past their ends will do: the
//! chunks and the versions up to that cut give exactly its state, and a cut has no orphans.
//!
//! [`restore()`] takes a backup, or a cut of an archive. It
//! rebuilds each shard in its own memory and sends each key, as effects, to the shard
//! that is to hold it. So the new cluster may have any number of shards, nodes and copies. It is
//! closed to everyone else from before the first write until after the last is committed.
//!
//! A backup may leave out shards that do not serve, and [`restore_shards`] replaces only some. A [`Standby`] goes on restoring.
//!
//! A backup that falls 256 MiB behind a worker, or stalls while 48 MiB behind, reads that worker's
//! shards again. The fifth time, it fails.

mod chains;
mod code;
mod dividing;
mod files;
mod net;
mod notes;
mod promote;
mod remote;
mod restore;
mod shards;
mod source;
mod standby;
mod switchover;
mod take;
mod target;

use std::io;
use std::path::{Path, PathBuf};

use tidemark_archive::{ArchiveError, CutLabel, Url};
use tidemark_dpr::ShardId;

pub use self::files::Manifest;
pub use self::promote::{Opened, Standby, open_without_archive};
pub use self::restore::restore;
pub use self::shards::{
    abandon_restore, lost_shards, restore_shards, share_code, start_empty, unfinished_restore,
};
pub use self::source::Source;
pub use self::standby::{Progress, follow};
pub use self::switchover::{switch_over, undo_switchover};
pub use self::take::{take, take_to};

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("cannot use {path}: {error}")]
    File { path: PathBuf, error: io::Error },
    #[error("{0} is not empty; choose a new directory")]
    DirectoryInUse(PathBuf),
    #[error("{0} has no manifest, so it is not a finished backup")]
    Unfinished(PathBuf),
    #[error("{0} holds no backup, and no archived cut")]
    Nothing(Url),
    #[error("{0} is not an archive, so it takes no --at")]
    NoArchive(Url),
    #[error("that is this cluster's own archive; a standby is another, new cluster")]
    OwnArchive,
    #[error(
        "the cluster is no standby, or is open already; `tidemark restore URL --follow` makes one"
    )]
    NoStandby,
    #[error("the cluster's restore has not said which archive it follows; give that URL")]
    UnknownArchive,
    #[error(
        "nothing was promoted, since the last cut cannot be loaded: {0}. To open the standby as of an \
         earlier time, run `tidemark restore URL --at TIME`, or `tidemark promote --archive-is-lost` to keep what it has"
    )]
    NotPromoted(String),
    #[error(
        "nothing was promoted, since the old cluster still adds cuts, the last at {0}. Promoting would close it \
         for good, and lose the last seconds that it confirms. Run `tidemark switchover`, which loses \
         nothing, or stop it first, or give --yes"
    )]
    SourceServes(CutLabel),
    #[error(
        "nothing was promoted: {0}. If the archive is gone with its source, `tidemark promote --archive-is-lost` opens the standby with what it has"
    )]
    ArchiveAway(ArchiveError),
    #[error(
        "nothing was promoted, since the standby's follower still reads the archive; run `tidemark promote` beside that"
    )]
    StillFollowing,
    #[error(
        "nothing was promoted, since the standby has only part of a cut, so a credit may lack its debit \
         and keys may be missing. If the archive will never be back, add --torn to open it as it is"
    )]
    Torn,
    #[error(
        "this standby was opened without its archive, and follows it no more. To close the old cluster, \
         run `tidemark promote {0} --yes`"
    )]
    OpenWithoutMark(Url),
    #[error(
        "the standby was opened without its archive, so it may lack the old cluster's last commits; keep \
         that cluster's disks and its archive. To close it for good, run `tidemark promote {0} --yes` on the standby"
    )]
    NotSwitchedOver(Url),
    #[error("the standby follows another cluster's archive")]
    OtherArchive,
    #[error(
        "the standby follows {0}, but the cluster's archive is {1}; run `restore --follow` on that"
    )]
    OtherUrl(Url, Url),
    #[error("the cluster has no `archive`, so no standby can follow it")]
    NothingToFollow,
    #[error(
        "the config does not name the archive that this cluster last wrote to, which shows whether \
         a standby has been promoted; give it that `archive`"
    )]
    NotItsArchive,
    #[error("nothing was closed, since {0}")]
    TooEarlyToSwitch(String),
    #[error(
        "the switchover stopped, and the old cluster may be closed: {0}. Run it again, or with --undo"
    )]
    SwitchoverStopped(String),
    #[error(
        "the cluster stays closed, since its archive cannot show that no standby is promoted: {0}. Mend \
         that, or make sure yourself and add --archive-is-lost"
    )]
    NotUndone(ArchiveError),
    #[error(
        "a standby has been promoted, so this cluster stays closed; run the switchover again if that is not open"
    )]
    Promoted,
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("{path} is damaged: {why}; use another backup")]
    Damaged { path: PathBuf, why: String },
    #[error("the cluster is not serving: {0}; see `tidemark status`")]
    NotServing(String),
    #[error(
        "another cluster has the address of one of the config's nodes; delete that node from it"
    )]
    OtherCluster,
    #[error(
        "shards {0} are out of service; see `tidemark status`. To back up only the others, add \
         --without {0}"
    )]
    OutOfService(String),
    #[error("shards {0} are lost. To restore only those, and keep the others, add --shards {0}")]
    Lost(String),
    #[error(
        "a restore of shards {0} is unfinished, so the cluster stays closed; run it again, with \
         --shards {0}"
    )]
    RestoringShards(String),
    #[error("there is no shard {0}, since the cluster has {1}")]
    NoSuchShard(ShardId, usize),
    #[error("that backup was taken without shard {0}; use an earlier one")]
    LeftOut(ShardId),
    #[error(
        "some shards may lack scripts and functions ({0}); see `tidemark status`, and run this again"
    )]
    NoFunctions(String),
    #[error("the backup was interrupted: {0}")]
    Interrupted(String),
    #[error("the backup was interrupted too often: {0}")]
    GivenUp(String),
    #[error(
        "the cluster already has keys or functions; restore into a new one, or empty it with FLUSHALL and FUNCTION FLUSH"
    )]
    ClusterInUse,
    #[error("the restore stopped part way: {0}. Run it again; no client sees part of a backup")]
    Partial(String),
    #[error(
        "the restore stopped part way: {0}. Run it again; no client sees part of a backup. If it cannot \
         finish, `tidemark accept lost-shards` opens the cluster with those shards empty"
    )]
    PartialShards(String),
    #[error("the cluster may still be closed: {0}; see `tidemark status`, and run this again")]
    NotAbandoned(String),
    #[error(
        "nothing was emptied, since that restore has ended or another has begun; see `tidemark status`"
    )]
    RestoreMovedOn,
    #[error(
        "every key was restored and committed, but it is not known whether the cluster has opened: \
         {0}. Another restore would undo what clients have written since, so run one only if \
         `tidemark status` asks for it"
    )]
    MayBeOpen(String),
    #[error("the cluster holds an unfinished restore, so it has no cut worth keeping")]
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

    fn out_of_service(mut shards: Vec<ShardId>, left_out: &[ShardId]) -> BackupError {
        shards.extend(left_out);
        shards.sort_unstable();
        BackupError::OutOfService(crate::admin::runs(&shards))
    }

    fn partial(why: impl ToString) -> BackupError {
        BackupError::Partial(why.to_string())
    }

    fn damaged(path: &Path, why: impl ToString) -> BackupError {
        BackupError::Damaged { path: path.into(), why: why.to_string() }
    }
}
