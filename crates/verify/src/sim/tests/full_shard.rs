//! Many writers at one shard, whose bound on uncommitted bytes is tiny.

use tidemark_worker::Tuning;

use super::*;
use crate::sim::run::add_plain_players;

/// A run with no fault, and a timeout that is longer than any commit takes.
fn play_with(seed: u64, retune: fn(Tuning) -> Tuning) -> Result<(), String> {
    let world = &mut cluster_with(seed, 1, 1, 1, |shape| {
        shape.settings.shards = 1;
        shape.roaming = 1;
        shape.op_timeout = Duration::from_millis(500);
        shape.min_checkpoint = Duration::from_secs(3600);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (6000, 30_000, 20_000);
        shape.retune = retune;
    });
    // The story's beginning excuses timeouts for this long.
    world.run_for(world.env.history.recovery);
    add_plain_players(world);
    play(world, 2000);
    finish(world).map(drop)
}

#[test]
fn a_full_shard_times_no_command_out_without_a_fault() {
    fn bounded<const BYTES: usize>(tuning: Tuning) -> Tuning {
        Tuning { checkpoint: Duration::from_millis(150), max_uncommitted_bytes: BYTES, ..tuning }
    }
    for seed in 0..3 {
        play_with(seed, bounded::<{ 1 << 20 }>).unwrap();
        play_with(seed, bounded::<1000>).unwrap();
    }
}
