//! A shard's stable storage: its log, its snapshots and their copies.
//!
//! The log is a hash chain of **blocks**. Each names the [`Position`](tidemark_dpr::Position)
//! before it, and the coordinator's cut names the committed one. Recovery walks *backward* from
//! there, so undone blocks, torn tails and a deposed owner's writes need no cleaning up: they are
//! not ancestors. No file is ever truncated or rewritten.
//!
//! A **snapshot** is fuzzy: the owner reads its memory a chunk at a time while the log grows from
//! `begin` to `end`. Its chunks and the blocks from `begin` give the state at `end` or later, on a
//! chain that passes through both.
//!
//! There are two halves. The [`Writer`] lives with the shard's owner and does no I/O. It streams
//! [`Job`]s to a [`Replica`] on each node that keeps a copy, and learns from their [`Ack`]s which
//! positions would survive. A replica blocks on an [`Fs`]: [`DiskFs`] in production, [`MemDisk`]
//! in simulation. Small blocks of many shards share one sync by going through a [`SharedLog`] first.
//! Nothing here reads a clock or draws an unseeded random number.
//!
//! [`Job`]: tidemark_proto::Job
//! [`Ack`]: tidemark_proto::Ack

mod appender;
mod finder;
mod format;
mod fs;
mod hashed;
mod parity;
mod records;
mod replica;
mod salvage;
mod shared_log;
mod writer;

pub use finder::{BlockFinder, UNARCHIVED_DIR, open_committed, unarchived_name, unarchived_shard};
pub use format::{Footprint, chain, end_with};
pub use fs::{
    DiskFs, DiskImage, DiskProgress, DiskVolume, Fs, MemDisk, ReadFile, ReadMeter, SECTOR_BYTES,
    SharedMemory, Stamp, Stat, TailMemory, Volume, WriteFile, give_back_buffers, is_media_error,
    remake_in_place, shard_dir, write_in_place,
};
pub use hashed::{Hashed, Recent, RunningHash};
pub use replica::{LoadError, Replay, Replica, room_for};
pub use shared_log::{SharedLog, SharedLogDir, SharedLogId, SharedLogLimits, Tidying};
pub use writer::{Limits, Recipient, SnapshotPhase, Writer};
