//! What a coordinator is told at its start.

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::NodeId;
use tidemark_proto::Settings;

use crate::{SealingKey, Site};

/// At its defaults etcd keeps 100,000 writes in memory, and takes about twice their size for that.
pub const ETCD_BYTES_PER_SWAP: usize = 3000;
/// A worker loads this much in about the time of a commit, so its shards need no followers.
pub const FOLLOW_ABOVE_BYTES: u64 = 16 << 20;

#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    pub node: NodeId,
    /// Its place among the coordinators. Standbys take over in this order.
    pub rank: usize,
    /// Where the other coordinators listen.
    pub colleagues: Vec<SocketAddr>,
    pub site: Site,
    pub settings: Settings,
    /// If not, `copies` only follows from how many nodes are listed now, and the record's number holds.
    pub sets_copies: bool,
    /// How many workers each founding node runs, from node 0.
    pub founders: Vec<u16>,
    // This spares a throwaway cluster the step of `tidemark init`. It is off because a disk that is not
    // mounted looks blank (journal/bug-A88-blank-disk-founds-a-cluster.md). `up` and `TIDEMARK_INIT=1`
    // turn it on.
    /// Whether blank nodes with a blank store begin a cluster by themselves.
    pub founds_unasked: bool,
    /// Every node in the config, which may no longer have every founder.
    pub nodes: Vec<NodeId>,
    /// Whether other coordinators can reach the store.
    pub is_store_shared: bool,
    // This keeps a cluster with two copies serving while etcd is broken, after an outage of ten
    // seconds (journal/bug-D33-old-member-breaks-etcd.md). No other gain was measured. `tidemark
    // node` turns it on. Leave it off under `up`, whose witnesses share a disk, so that only the
    // store shows if that has gone back (journal/bug-A26-old-disk-while-etcd-is-down.md).
    /// How long there must have been no leader before it does without a shared store that fails.
    /// If `None`, it never does.
    pub fall_back_after: Option<Duration>,
    /// Whether changes wait that long too, for a store that is late. `Knobs` in node/config.rs has the trade.
    pub waits_for_store: bool,
    /// How long a shard's disks may stall before it is taken out of service, at the price of a
    /// rollback. Until then, and for ever if `None`, requests wait at the bounds.
    pub evict_stalled_after: Option<Duration>,
    /// The units of load a second above which even a worker with short turns is relieved of shards.
    /// With `None`, no worker is.
    pub balance_above: Option<u64>,
    /// The shards of a worker with this much data each have a follower.
    pub follow_above_bytes: u64,
    // The limit is off unless `max_memory` is set. `Knobs` in node/config.rs says what it gains,
    // why it is off and when to set it (journal/bug-E14a-uncommitted-work-is-not-counted.md).
    /// The limit on each node's data, if there is one.
    pub max_memory_bytes: Option<u64>,
    /// A waiting session ends no version that has been open for less than this.
    pub min_checkpoint: Duration,
    /// With more workers than this, cuts are rationed, and a standby learns from a needless takeover.
    pub large_above: usize,
    /// The simulator lowers it, so that its small clusters have nodes that are not witnesses.
    pub max_witnesses: usize,
    /// How much of the commits' positions a swap may bring a shared store, on average.
    pub store_bytes_per_swap: usize,
    /// Encrypts the record's key for tokens.
    pub sealing_key: SealingKey,
    /// From the peer secrets that this node had before.
    pub former_sealing_keys: Vec<SealingKey>,
    /// Secret and random. It names this process, and any cluster that it founds.
    pub entropy: [u8; 32],
}
