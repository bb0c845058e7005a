//! What a worker is told at start-up.

use std::time::Duration;

use tidemark_dpr::{Incarnation, ShardId};
use tidemark_log::{Limits, SharedLogLimits};
use tidemark_membership::Routes;
use tidemark_proto::{DiskOrigin, Mark, Member, Timing, WorkerId, Zone};

/// A node's workers divide this fraction of its memory limit, and each gets at least so much.
const BUFFER_DIVISOR: usize = 16;
const MIN_BUFFER_BYTES: usize = 32 << 20;

#[derive(Clone, Debug)]
pub struct Tuning {
    /// The longest that an operation waits for its version to be sealed.
    pub checkpoint: Duration,
    /// A shard is `Busy` while its uncommitted log and undo take more than this.
    pub max_uncommitted_bytes: usize,
    /// Commands that may grow the data are refused while the node's shards take more. Without a
    /// [`NodeMemory`](super::NodeMemory), only this worker's are counted.
    pub max_memory_bytes: Option<usize>,
    /// How much the worker's shards together may hold uncommitted before large writes wait. They
    /// may keep twice as much for copies that lag. Each shard's own bounds add up to gigabytes.
    pub buffer_bytes: Option<usize>,
    /// A shard begins no chain this many numbers after its oldest whose closing is not committed.
    /// That bounds its records, and its steps' receipts on other shards.
    pub max_unsettled_chains: u64,
    /// A shard's log is not compacted while it is shorter than this.
    pub min_log_bytes: u64,
    /// A log with more effects than this is cut for the sake of the next load, whatever its size.
    pub max_log_effects: u64,
    /// How much of a snapshot is read from memory between two batches of requests.
    pub snapshot_step_bytes: usize,
    pub snapshot_chunk_bytes: usize,
    /// How often one of this worker's shards has some of its files read back, and how much.
    pub scrub_every: Duration,
    pub scrub_step_bytes: u64,
    /// Whether subscribers get a message before it is committed.
    pub publishes_early: bool,
    pub log: Limits,
    pub shared_log: SharedLogLimits,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            checkpoint: Duration::from_millis(50),
            max_uncommitted_bytes: 32 << 20,
            max_memory_bytes: None,
            buffer_bytes: None,
            max_unsettled_chains: 1 << 16,
            min_log_bytes: 1 << 20,
            max_log_effects: 2_000_000,
            snapshot_step_bytes: 16 << 10,
            snapshot_chunk_bytes: 512 << 10,
            scrub_every: Duration::from_secs(2),
            scrub_step_bytes: 1 << 20,
            publishes_early: false,
            log: Limits::default(),
            shared_log: SharedLogLimits::default(),
        }
    }
}

impl Tuning {
    /// For one of the `workers` of a node that has this limit. Its buffers are sized to suit.
    #[must_use]
    pub fn with_memory_limit(self, bytes: usize, workers: u16) -> Tuning {
        let share = (bytes / BUFFER_DIVISOR / usize::from(workers)).max(MIN_BUFFER_BYTES);
        Tuning { max_memory_bytes: Some(bytes), buffer_bytes: Some(share), ..self }
    }
}

#[derive(Clone, Debug)]
pub struct WorkerConfig {
    pub worker: WorkerId,
    pub member: Member,
    pub node_workers: u16,
    pub zone: Option<Zone>,
    /// Earlier processes that are known to have exited.
    pub dead: Vec<Incarnation>,
    /// To each coordinator.
    pub routes: Vec<Routes>,
    pub timing: Timing,
    /// The shards that had a directory on this node's disk at start-up.
    pub on_disk: Vec<ShardId>,
    pub disk: DiskOrigin,
    /// The newest mark that this node had at start-up.
    pub mark: Option<Mark>,
    pub tuning: Tuning,
}

impl WorkerConfig {
    /// Keys the shard's hash tables.
    pub(super) fn seed_for(&self, shard: ShardId) -> u64 {
        self.member.incarnation.0 ^ u64::from(shard.0)
    }
}
