//! Finding out whether a node's log of a shard reaches a position, for `tidemark rewind` and for a
//! coordinator whose store it has rewound. Nothing is written.

use std::sync::Arc;

use tidemark_dpr::{ClusterId, Incarnation, ShardId};
use tidemark_log::{LoadError, Replica, SharedLogDir, SharedLogId, SharedLogLimits, Volume};
use tidemark_proto::LogCheck;

pub struct LogReader {
    volume: Arc<dyn Volume>,
    shared_log_dir: SharedLogDir,
}

impl LogReader {
    pub fn new(volume: Arc<dyn Volume>, cluster: ClusterId) -> LogReader {
        let reader = SharedLogId { cluster, worker: 0, incarnation: Incarnation(0) };
        LogReader {
            shared_log_dir: SharedLogDir::new(volume.clone(), reader, SharedLogLimits::default()),
            volume,
        }
    }

    /// Blocks.
    pub fn has_files(&self, shard: ShardId) -> bool {
        self.volume.shard(shard).list().is_ok_and(|files| !files.is_empty())
    }

    /// Blocks.
    pub fn check(&self, LogCheck { cluster, shard, position }: LogCheck) -> Result<(), LoadError> {
        let replica = Replica::new(self.volume.shard(shard), cluster, shard);
        replica.with_shared_log_dir(self.shared_log_dir.clone()).check(position)
    }
}
