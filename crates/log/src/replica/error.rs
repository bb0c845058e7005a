//! Why a copy could not be loaded or written, and what to do about it.

use std::io;

use tidemark_dpr::{ClusterId, Position, ShardId};

use crate::format::FORMAT_VERSION;

/// A commit does not wait for every copy, so a sound disk may lack one. A damaged one may still take
/// other shards' writes, which no earlier copy of it has.
const IF_LACKING: &str = "if the shard has other copies this one may only have lagged, so start or \
                          reconnect their nodes; if none has it all, restore this disk's copy of \
                          the shard, and overwrite nothing else, since other shards may be newer here";

/// Why [`Replica::load`](crate::Replica::load) failed. Whatever it had applied must be thrown away.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(
        "shard {shard}: the log in {dir} ends at byte {ends_at} but {} is committed; {IF_LACKING}",
        target.offset
    )]
    Behind { shard: ShardId, dir: String, ends_at: u64, target: Position },

    #[error(
        "shard {shard}: the log in {dir} is damaged or incomplete: nothing intact leads to byte \
         {breaks_at}, and {} is committed; {IF_LACKING}",
        target.offset
    )]
    Broken { shard: ShardId, dir: String, breaks_at: u64, target: Position },

    #[error(
        "shard {shard}: {file} no longer matches its checksums; check the disk, and load again or \
         start a node that holds a copy"
    )]
    Damaged { shard: ShardId, file: String },

    #[error(
        "shard {shard}: {file} could not be read back: {reason}; what it held is being written \
         again from memory, and the disk should be checked"
    )]
    Rotten { shard: ShardId, file: String, reason: String },

    #[error(
        "shard {shard}: {file} belongs to shard {its_shard} of cluster {its_cluster}, and \
         this is cluster {cluster}; mount the right disk or move those files away"
    )]
    Foreign {
        shard: ShardId,
        file: String,
        cluster: ClusterId,
        its_cluster: ClusterId,
        its_shard: ShardId,
    },

    #[error(
        "shard {shard}: {file} has format {format} and this build reads 1 to {FORMAT_VERSION}; \
         run the release that wrote it"
    )]
    Format { shard: ShardId, file: String, format: u32 },

    #[error("shard {shard}: cannot read {path}: {error}; check the disk and its permissions")]
    Unreadable { shard: ShardId, path: String, error: io::Error },

    #[error("shard {shard}: cannot write {path}: {error}; free some space or replace the disk")]
    Unwritable { shard: ShardId, path: String, error: io::Error },

    #[error(
        "shard {shard}: {file} is intact but its contents were rejected: {reason}; run the \
         release that wrote it"
    )]
    Rejected { shard: ShardId, file: String, reason: String },
}
