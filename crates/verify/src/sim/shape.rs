//! What a seed decides before its run begins. Bounds are often tiny, so that rare paths are common.

use std::time::Duration;

use tidemark_coordinator::{FALL_BACK_AFTER, MAX_WITNESSES};
use tidemark_dpr::TombstoneLimits;
use tidemark_log::{Limits, SharedLogLimits};
use tidemark_node::OnCrash;
use tidemark_proto::Settings;
use tidemark_proto::channels::HopLimits;
use tidemark_worker::{GrantLimits, Tuning, WindowLimits};

use super::dice::Dice;
use super::run::LONGEST_COMMIT;
use crate::history::Extras;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// No faults. Every request must be served, and nothing rolled back.
    Calm,
    /// One thing at a time, of those that may cost time but never a rollback.
    Gentle,
    /// Anything, all at once.
    Storm,
}

#[derive(Clone, Debug)]
pub struct Shape {
    pub weather: Weather,
    /// How many workers each founding node runs.
    pub founders: Vec<u16>,
    /// The nodes' zones, repeated for as many nodes as there are. Empty if they have none.
    pub zones: &'static [u8],
    pub settings: Settings,
    // `Recover` tests that a killed worker loses nothing (journal/100-a-worker-that-dies.md). No
    // gain was measured. It is off here because the older tests were written for rollbacks
    // (journal/96-tests-that-changed-with-their-code.md). Choose it in a test of dying workers.
    pub on_crash: OnCrash,
    // Stories have none unless they ask, since most need a rollback to undo something
    // (journal/297-mirrors-by-default.md).
    pub has_mirrors: bool,
    /// Whether a worker's shards have followers however little data it has. Otherwise the default
    /// applies, which few stories reach. Two random seeds in three set it.
    pub has_followers: bool,
    /// With more than one, their store is shared.
    pub coordinators: usize,
    /// Half the seeds have only three, so that some nodes are not witnesses.
    pub max_witnesses: usize,
    pub evict_stalled_after: Option<Duration>,
    pub balance_above: Option<u64>,
    // This tests relays and level cuts on a small cluster (journal/54-relays.md). No gain was
    // measured. It is off because a real cluster of this size has neither. One seed in four turns
    // it on, and so should a story about relays.
    /// Whether it is run as a large cluster is, with level cuts, and relays if it has two nodes.
    pub is_large: bool,
    /// Whether a coordinator may do without a shared store, as it may unless it runs under `up`.
    pub may_fall_back: bool,
    /// Whether changes wait for a late store, as they do without `pass_late_etcd`.
    pub waits_for_store: bool,
    /// One seed in three has so few that its small commits are too heavy for a shared store.
    pub store_bytes_per_swap: usize,
    // This tests that moves respect a memory limit
    // (journal/bug-D36-a-cut-fills-the-other-nodes.md). No gain was measured. It is off as
    // `max_memory` is. Set it in a story about room for moves.
    /// The memory limit of a node, as the coordinator is told it.
    pub room_for_moves: Option<u64>,
    // This shows broken paths in the status (journal/581-healthy-through-every-gateway.md). It is off
    // because it decides nothing else, and its probes cost time. Set it in a story about that status.
    pub has_path_checks: bool,
    // This is off, at zero, as `min_checkpoint_ms` is (journal/107-commit-on-demand.md). One seed
    // in four raises it, and so should a story that needs uncommitted work. The gain was not
    // measured.
    /// A long one leaves commits to the timers, so that more is uncommitted when a fault comes.
    pub min_checkpoint: Duration,
    /// How long faults go on, and the longest gap between two.
    pub length: Duration,
    pub max_fault_gap_ms: u64,
    /// Whether wall clocks may be further apart than the one-second promise allows.
    pub has_wild_clocks: bool,
    pub max_latency_us: u64,
    pub max_disk_us: u64,
    pub max_store_us: u64,
    /// Whether the cluster is left idle, at the end, until all that it retains has expired.
    pub has_night: bool,
    /// Changes what each worker has drawn, for a story that needs a setting just so.
    pub retune: fn(Tuning) -> Tuning,
    pub op_timeout: Duration,
    /// How many shards a player that roams may use.
    pub roaming: usize,
    pub max_think_us: u64,
    /// How often a token player gives up on an attempt for no reason.
    pub impatience: f64,
    pub extras: Extras,
    /// Whether nodes now and then reach their memory limit, on top of a storm's other faults.
    pub has_memory_limits: bool,
    // This tests repeats that come very late (journal/bug-B3a-late-attempt-runs-twice.md). No gain
    // was measured. It is off in stories and in one seed of three, so that receipts stay unpinned,
    // as most are in real use. Turn it on to test tombstones.
    /// Whether a token's attempts may arrive at any time after it has been answered.
    pub has_late_attempts: bool,
    // No random run reached the code that does without the store until this was added
    // (journal/bug-D33-old-member-breaks-etcd.md). No other gain was measured. It is off because it
    // needs two copies and a shared store. One such storm in seven turns it on, and so should a
    // story about that code.
    /// Whether a shared store breaks for seconds at a time, and the coordinators soon do without it.
    pub has_brittle_store: bool,
    /// Whether workers host gateways, and some players reach them through a cluster library.
    pub has_cluster_clients: bool,
    // Real workers ask for two hops only when they have 128 clients (journal/871-two-hops.md). Four seeds in
    // 13 turn this on, and so should a story about them.
    /// Whether workers ask for them as soon as they have any.
    pub has_two_hops: bool,
}

impl Shape {
    pub fn draw(dice: &mut Dice) -> Shape {
        let weather = match dice.within(0..20) {
            0 => Weather::Calm,
            1..4 => Weather::Gentle,
            _ => Weather::Storm,
        };
        let is_storm = weather == Weather::Storm;
        let copies = dice.pick(&[1, 2]);
        let nodes =
            if copies == 2 { dice.pick(&[3, 3, 4, 5]) } else { dice.pick(&[1, 2, 2, 3, 4]) };
        let shards = dice.pick(&[1, 2, 2, 3, 3, 4, 4, 5, 6, 8]);
        let mut millis = |in_storm: &[u64], otherwise| {
            Duration::from_millis(if is_storm { dice.pick(in_storm) } else { otherwise })
        };
        let settings = Settings {
            shards,
            copies,
            max_loss: millis(&[100, 300, 1000], 1000),
            session_ttl: millis(&[2000, 86_400_000, 86_400_000, 86_400_000], 86_400_000),
            lease: millis(&[100, 300, 600], 600),
        };
        let (op_timeout, evict) = (millis(&[150, 500, 2000], 5000), millis(&[0, 500, 4000], 4000));
        let is_forgetful = settings.session_ttl < Duration::from_secs(60);
        Shape {
            weather,
            founders: (0..nodes).map(|_| dice.pick(&[1, 1, 2])).collect(),
            zones: &[],
            settings,
            on_crash: OnCrash::Rollback,
            has_mirrors: false,
            has_followers: false,
            coordinators: dice.pick(&[1, nodes.min(3)]),
            max_witnesses: MAX_WITNESSES,
            evict_stalled_after: Some(evict).filter(|after| !after.is_zero()),
            balance_above: dice.pick(&[None, Some(1), Some(1)]),
            is_large: false,
            may_fall_back: true,
            waits_for_store: true,
            store_bytes_per_swap: tidemark_coordinator::ETCD_BYTES_PER_SWAP,
            room_for_moves: None,
            has_path_checks: false,
            min_checkpoint: Duration::ZERO,
            length: dice.millis(1000..8000),
            max_fault_gap_ms: dice.pick(&[100, 400, 1600, 1600]),
            has_wild_clocks: is_storm && dice.chance(0.12),
            max_latency_us: dice.pick(&[100, 1000, 6000]),
            max_disk_us: dice.pick(&[400, 4000, 30_000]),
            max_store_us: dice.pick(&[400, 4000, 20_000]),
            has_night: is_forgetful && dice.chance(0.02),
            retune: |tuning| tuning,
            op_timeout,
            roaming: dice.pick(&[1, shards, shards, shards]),
            max_think_us: dice.pick(&[50_000, 200_000, 400_000]),
            impatience: dice.pick(&[0.0, 0.05, 0.3]),
            extras: Extras {
                has_chains: false,
                has_expiry: dice.chance(0.5),
                has_deletions: true,
                has_transactions: dice.chance(0.5),
                has_other_types: false,
                has_scripts: false,
                has_queues: false,
                has_brief_names: true,
            },
            has_memory_limits: is_storm && dice.chance(0.25),
            has_late_attempts: false,
            has_brittle_store: false,
            has_cluster_clients: false,
            has_two_hops: false,
        }
    }

    /// Mirrors need two copies.
    pub fn draw_with_mirrors(dice: &mut Dice) -> Shape {
        let mut shapes = std::iter::repeat_with(|| Shape::draw(dice));
        let shape = shapes.find(|it| it.settings.copies > 1).expect("there is no end of them");
        Shape { has_mirrors: true, ..shape }
    }

    /// The usual wait is longer than any random fault.
    pub fn fall_back_after(&self) -> Duration {
        if self.has_brittle_store { Duration::from_secs(1) } else { FALL_BACK_AFTER }
    }

    /// Whether workers keep next to no tombstones, so that an attempt need not be very late to matter.
    pub fn forgets_tombstones(&self) -> bool {
        self.has_late_attempts && self.has_memory_limits
    }

    /// Makes a worker of such a run forgetful, and gives it no reserve for refusals half the time.
    /// In a storm, a third of the workers take most writes for large, and have a tiny window.
    /// A third end a stream to their mirror at a piece of a few writes, or of one.
    pub fn tighten(&self, mut tuning: Tuning, dice: &mut Dice) -> Tuning {
        tuning.mirrors = self.has_mirrors;
        if self.has_two_hops {
            let (period, workers) = (dice.millis(20..200), dice.pick(&[2, 2, 4]));
            tuning.hops = HopLimits { period, ends: 1, workers, packets_per_s: 0, busy_percent: 0 };
        }
        if self.forgets_tombstones() {
            tuning.tombstones = TombstoneLimits { min_life: dice.millis(1..100), spare_bytes: 0 };
            tuning.refusal_reserve_bytes *= dice.within(0..2);
        }
        if matches!(self.weather, Weather::Storm) && tuning.snapshot_chunk_bytes == 512 {
            tuning.window = WindowLimits { large_write_bytes: 16, extra_bytes: 200 };
        }
        if matches!(self.weather, Weather::Storm) && tuning.snapshot_step_bytes == 256 {
            tuning.max_mirrored_piece_bytes =
                if tuning.snapshot_chunk_bytes == 64 { 60 } else { 300 };
        }
        if matches!(self.weather, Weather::Storm) && tuning.min_log_bytes == 50_000 {
            tuning.grants =
                GrantLimits { max_batches_per_s: 50.0, min_throttled_bytes_per_s: 2000.0 };
        }
        tuning
    }
}

/// Each worker process gets its own.
pub fn draw_tuning(dice: &mut Dice) -> Tuning {
    let usual = Tuning::default();
    let tuning = Tuning {
        checkpoint: dice.millis(10..160),
        max_uncommitted_bytes: dice.pick(&[1000, 1 << 20, 1 << 20]),
        min_log_bytes: dice.pick(&[10_000, 50_000, 200_000]),
        snapshot_step_bytes: dice.pick(&[64, 256, 4096]),
        snapshot_chunk_bytes: dice.pick(&[64, 512, 8192]),
        scrub_every: dice.millis(100..400),
        scrub_step_bytes: dice.pick(&[30_000, usual.scrub_step_bytes]),
        log: Limits {
            retained_bytes: dice.pick(&[0, 20_000, usual.log.retained_bytes]),
            log_window_bytes: dice.pick(&[8192, usual.log.log_window_bytes]),
            snapshot_window_bytes: dice.pick(&[4096, 16_384, usual.log.snapshot_window_bytes]),
            piece_bytes: dice.pick(&[200, usual.log.piece_bytes]),
        },
        shared_log: SharedLogLimits {
            direct_bytes: dice.pick(&[
                0,
                300,
                usual.shared_log.direct_bytes,
                usual.shared_log.direct_bytes,
            ]),
            held_bytes: dice.pick(&[2000, usual.shared_log.held_bytes]),
            file_bytes: dice.pick(&[8192, 40_000, usual.shared_log.file_bytes]),
            share_bytes: dice.pick(&[4096, usual.shared_log.share_bytes]),
        },
        ..usual
    };
    let Limits { retained_bytes, log_window_bytes, snapshot_window_bytes, .. } = tuning.log;
    // With the least of both, a snapshot would take longer than the run.
    let is_too_slow = (tuning.snapshot_chunk_bytes, snapshot_window_bytes) == (64, 4096);
    // A copy can keep up only if the log is retained for as long as its window may hold it back.
    let is_left_behind = (retained_bytes, log_window_bytes) == (0, 8192);
    if is_too_slow || is_left_behind { draw_tuning(dice) } else { tuning }
}

/// With the smallest bounds a shard takes about one chain for each commit, and the players queue for
/// several. So those are kept for runs that allow the time, or that excuse every timeout.
pub fn tune_for_chains(tuning: &mut Tuning, op_timeout: Duration, dice: &mut Dice) {
    if (LONGEST_COMMIT..2 * LONGEST_COMMIT).contains(&op_timeout) {
        tuning.max_uncommitted_bytes = tuning.max_uncommitted_bytes.max(16_000);
    } else if dice.chance(0.2) {
        tuning.max_unsettled_chains = 4;
    }
}
