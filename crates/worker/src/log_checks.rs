//! Finding out whether a node's log of a shard reaches a position, for `tidemark rewind` and for a
//! coordinator whose store it has rewound. Nothing is written.

use std::sync::Arc;

use tidemark_dpr::{ClusterId, Incarnation};
use tidemark_log::{LoadError, Replica, Shelf, SpoolId, SpoolLimits, Volume};
use tidemark_proto::LogCheck;

pub struct LogReader {
    volume: Arc<dyn Volume>,
    shelf: Shelf,
}

impl LogReader {
    pub fn new(volume: Arc<dyn Volume>, cluster: ClusterId) -> LogReader {
        let reader = SpoolId { cluster, worker: 0, incarnation: Incarnation(0) };
        LogReader { shelf: Shelf::new(volume.clone(), reader, SpoolLimits::default()), volume }
    }

    /// Blocks.
    pub fn check(&self, LogCheck { cluster, shard, position }: LogCheck) -> Result<(), LoadError> {
        let replica = Replica::new(self.volume.shard(shard), cluster, shard);
        replica.with_shelf(self.shelf.clone()).rehearse(position, &mut |_| Ok(()))
    }
}
