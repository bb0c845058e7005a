//! What a backup asks of workers and is sent, and what a restore asks of the leader.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_dpr::{Epoch, ShardId, Version, WorldLine};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Serve this restore and nobody else, not even an earlier restore.
    Close,
    /// The cluster has no keys but a restore's, so the next restore may delete them.
    Fill,
    /// Serve everyone again.
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupAsk {
    /// Asks for a `Block` for each version sealed from now on, while these two stay as they are.
    Begin(ShardId, WorldLine, Epoch),
    /// Asks for the next `Chunk`, of this many steps of the snapshot.
    Next(ShardId, u8),
    Finish(ShardId),
    /// This many more bytes of effects have arrived on the link.
    Received(usize),
    /// Before any `Begin`: each chunk and block on this link is to be a payload as the log has them,
    /// whose receipts are those of chains. Otherwise they are bare effects.
    WithChains,
}

/// The chunks, and then the blocks up to any version at or after the end, give that version's
/// state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupPart {
    Chunk(Bytes),
    Block(Version, Bytes),
    /// The front of the next chunk or block on the link, which is too long to send at once.
    Piece(Bytes),
    /// There are no more chunks, and they show no write of a version after this.
    Ended(Version),
    /// Every version sealed between `Begin` and `Finish` has been sent.
    Finished,
}

impl BackupPart {
    /// The receiver must acknowledge these bytes.
    pub fn effects_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            BackupPart::Chunk(bytes) | BackupPart::Block(_, bytes) | BackupPart::Piece(bytes) => {
                Some(bytes)
            }
            BackupPart::Ended(_) | BackupPart::Finished => None,
        }
    }
}
