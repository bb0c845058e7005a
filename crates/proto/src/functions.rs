//! How workers finish a change to the functions that its gateway has left half done.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_dpr::{Epoch, ShardId, WorldLine};

/// The sender has a committed catalog of this version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionsOffer {
    pub version: u64,
    /// Only once the receiver has said that it is behind.
    pub catalog: Option<Bytes>,
}

/// The answer to an offer that has no catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionsHeld {
    pub worldline: WorldLine,
    /// The sender's shards that have that version, or a later one.
    pub shards: Vec<(ShardId, Epoch)>,
    /// Whether it has any others.
    pub is_behind: bool,
}
