//! What a backup asks of workers and is sent, and what a restore asks of the leader.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_dpr::{Epoch, ShardId, Version, WorldLine};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Serve this restore and nobody else, not even an earlier restore.
    Close,
    /// The cluster has no keys but a restore's, so the next restore may delete them.
    Fill,
    /// Serve everyone again.
    Open,
    /// As `Close`, for a restore of only these shards, which are in order.
    CloseFor(Vec<ShardId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupAsk {
    /// Asks for a `Block` for each version sealed from now on, while the epoch lasts. If the worker
    /// is in another world-line, it says `RolledBack` first.
    Begin(ShardId, WorldLine, Epoch),
    /// Asks for the next `Chunk`, of this many steps of the snapshot.
    Next(ShardId, u8),
    /// Asks for a `Finished`. The blocks go on until the link is closed.
    Finish(ShardId),
    /// This many more bytes of effects have arrived on the link.
    Received(usize),
}

/// The chunks, and then the blocks up to any version at or after the end, give that version's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupPart {
    /// It shows no write of a version after this.
    Chunk(Version, Bytes),
    Block(Version, Bytes),
    /// The front of the next chunk or block on the link, which is too long to send at once.
    Piece(Bytes),
    /// There are no more chunks, and they show no write of a version after this.
    Ended(Version),
    /// Every version sealed between `Begin` and `Finish` has been sent.
    Finished,
    /// The shard has begun this world-line. Its chunks, blocks and end of any version after this are
    /// void, and the snapshot goes on from the last chunk that stands.
    RolledBack(WorldLine, Version),
}

impl BackupPart {
    /// The receiver must acknowledge these bytes.
    pub fn effects_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            BackupPart::Chunk(_, bytes)
            | BackupPart::Block(_, bytes)
            | BackupPart::Piece(bytes) => Some(bytes),
            BackupPart::Ended(_) | BackupPart::Finished | BackupPart::RolledBack(..) => None,
        }
    }
}
