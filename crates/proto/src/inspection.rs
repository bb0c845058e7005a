//! What the web page asks of a few workers directly, so that none of it passes through the leader.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    /// Those of its shards, the hottest first.
    pub hot_keys: Vec<HotKey>,
    /// Unknown until it has a view.
    pub last_commit: Option<LastCommit>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotKey {
    /// About how many commands have named it first, in the last 10 to 20 s.
    pub calls: u64,
    pub shard: tidemark_dpr::ShardId,
    pub database: u8,
    /// Only the start of a long one.
    pub key: Vec<u8>,
}

/// Of two, the greater is the better informed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastCommit {
    /// The sum of the versions in the newest cut that the worker has.
    pub versions: u64,
    /// For how long it has had that cut.
    pub age: Duration,
}

impl Inspection {
    pub const MAX_HOT_KEYS: usize = 10;
}
