//! What a cluster holds, and which of its commands were slow, for `INFO` and `SLOWLOG`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ShardId, WallTime};

use crate::ShardState;
use crate::format::extensible;

extensible!(Usage, SlowCommand);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Usage {
    /// Those that have keys.
    pub databases: BTreeMap<u8, KeyCount>,
    pub memory_bytes: u64,
    /// Oldest first.
    pub slow_commands: Vec<SlowCommand>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCount {
    pub keys: u64,
    pub expiring: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SlowCommand {
    pub at: WallTime,
    pub shard: ShardId,
    /// An estimate from the work counted, not a measured time. It is about what the request takes
    /// on a fast machine.
    pub work_us: u64,
    /// The first bytes of the command's first few words.
    pub words: Vec<Vec<u8>>,
}

impl Usage {
    const MAX_SLOW_COMMANDS: usize = 128;

    pub fn add_slow_commands(&mut self, commands: &[SlowCommand]) {
        self.slow_commands.extend_from_slice(commands);
        self.slow_commands
            .drain(..self.slow_commands.len().saturating_sub(Self::MAX_SLOW_COMMANDS));
    }

    pub fn with_shards<'a>(mut self, shards: impl Iterator<Item = &'a ShardState>) -> Usage {
        for shard in shards {
            self.memory_bytes += shard.memory_bytes;
            for (database, count) in &shard.databases {
                let total = self.databases.entry(*database).or_default();
                (total.keys, total.expiring) =
                    (total.keys + count.keys, total.expiring + count.expiring);
            }
        }
        self
    }
}
