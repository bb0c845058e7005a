//! Reasons to cut a log short that a random run is too brief to meet.

use std::time::Duration;

use tidemark_dpr::probe;
use tidemark_log::{Limits, SharedLogLimits};
use tidemark_worker::Tuning;

use super::{cluster_with, play};
use crate::sim::run::finish;

#[test]
fn a_log_with_many_effects_is_cut_before_its_size_calls_for_it() {
    let cuts = |seed, retune: fn(Tuning) -> Tuning| {
        let ((), paths) = probe::observe(None, || {
            let world = &mut cluster_with(seed, 3, 2, 1, |shape| shape.retune = retune);
            play(world, 5000);
            // It ends with a loss of power, so these snapshots are also loaded.
            finish(world).unwrap();
        });
        paths.get("worker: cuts a log only for its effects").copied().unwrap_or(0)
    };
    let in_all = |retune| (0..4).map(|seed| cuts(seed, retune)).sum::<u64>();
    // These logs have only a few effects in each sector.
    fn scaled(drawn: Tuning) -> Tuning {
        Tuning { min_log_bytes: 0, snapshot_bytes_per_effect: 4096, ..drawn }
    }
    assert!(in_all(|drawn| Tuning { max_log_effects: 10, ..scaled(drawn) }) >= 10);
    assert_eq!(in_all(scaled), 0);
}

/// The third disk falls behind again as soon as it is refilled, so some shard always wants a refill.
#[test]
fn a_slow_disk_with_no_node_to_spare_fills_neither_itself_nor_the_sound_ones() {
    for seed in 0..4 {
        let world = &mut cluster_with(seed, 3, 2, 1, |shape| {
            (shape.settings.shards, shape.roaming, shape.max_disk_us) = (12, 12, 4000);
            shape.founders = vec![1; 3];
            shape.retune = |_| Tuning {
                min_log_bytes: 50_000,
                snapshot_step_bytes: 256,
                snapshot_chunk_bytes: 512,
                log: Limits {
                    log_window_bytes: 8192,
                    retained_bytes: 8192,
                    snapshot_window_bytes: 8192,
                    ..Limits::default()
                },
                shared_log: SharedLogLimits { direct_bytes: 0, ..SharedLogLimits::default() },
                ..Tuning::default()
            };
        });
        world.env.machines[2].disk_delay = Duration::from_millis(400);
        for second in 0..60 {
            play(world, 1000);
            for (host, max_bytes) in [(0, 5 << 20), (1, 5 << 20), (2, 1 << 20)] {
                let bytes = world.env.machines[host].disk.bytes_used();
                assert!(bytes < max_bytes, "seed {seed}: {bytes} on node {host} at {second} s");
            }
        }
        world.env.machines[2].disk_delay = Duration::ZERO;
        finish(world).unwrap();
    }
}
