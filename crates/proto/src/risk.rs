//! The waits that `tidemark accept` can end.

use serde::{Deserialize, Serialize};
use tidemark_dpr::{NodeId, ShardId};

use crate::Point;

/// What an operator is shown before accepting [`Risk::LostCommits`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dispute {
    pub words: String,
    /// The last commit of each node that the words name.
    pub commits: Vec<Point>,
}

/// Something that the cluster waits for rather than guess, and that an operator may do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Risk {
    /// Every witness has restarted, and etcd, which may have a later record, does not answer.
    NoEtcd,
    /// With one copy, only one of two witnesses takes changes.
    OneWitness,
    /// With one copy, this node's disk is older than the one that it last ran on, or may be.
    OldDisk(NodeId),
    /// Every copy of this shard has failed to load it.
    LostShard(ShardId),
    /// Some nodes have shown commits that the store's history lacks.
    LostCommits,
    /// The cluster has started, and cannot read whether a standby was promoted from its archive.
    NoArchive,
}

impl Risk {
    /// What a coordinator says while it waits. `tidemark accept` acts only if it finds these words.
    pub fn advice(self) -> String {
        match self {
            Risk::NoEtcd => {
                "Every witness has restarted, so the cluster waits for etcd, which alone can show \
                 that their disks have not gone back to a snapshot. Start or reconnect etcd. If it is \
                 gone for good, or you know that the disks are the newest, run `tidemark accept no-etcd`".to_owned()
            }
            Risk::OneWitness => {
                "To go on meanwhile with only one machine, run `tidemark accept one-witness`".to_owned()
            }
            Risk::LostCommits => {
                "To give them up and keep the store's, run `tidemark accept lost-commits`".to_owned()
            }
            Risk::NoArchive => {
                "If the archive is away, and you know that no standby has been promoted, run `tidemark accept no-archive`".to_owned()
            }
            Risk::OldDisk(node) => format!("run `tidemark accept disk {node}`"),
            Risk::LostShard(_) => {
                "No copy has it. If the nodes were started from a snapshot or old disks, give up nothing: \
                 stop them, put their newest disks back, and see what the status then says. Only if its \
                 files are gone for good, run `tidemark restore BACKUP --shards N`, or `tidemark accept lost-shards` to start it empty".to_owned()
            }
        }
    }
}
