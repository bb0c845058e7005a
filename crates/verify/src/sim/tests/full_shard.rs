//! Many writers at one shard, whose bound on uncommitted bytes is tiny.

use tidemark_server::worker::Tuning;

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
#[should_panic(expected = "open bug E16:")]
fn a_full_shard_times_no_command_out_without_a_fault() {
    fn bounded<const BYTES: usize>(tuning: Tuning) -> Tuning {
        Tuning { checkpoint: Duration::from_millis(150), max_uncommitted_bytes: BYTES, ..tuning }
    }
    let mut failures = 0;
    for seed in 0..3 {
        play_with(seed, bounded::<{ 1 << 20 }>).unwrap();
        if let Err(report) = play_with(seed, bounded::<1000>) {
            assert!(report.contains("a request was not served"), "{report}");
            failures += 1;
        }
    }
    assert!(failures == 0, "open bug E16: commands timed out in {failures} runs");
}

/// This seed is among CI's, and `.ci/run` leaves it to this test. A change to the servers may give it
/// another story. Then delete this test, and give the seed back to `.ci/run`.
#[test]
#[should_panic(expected = "open bug E16:")]
fn a_full_shard_times_no_sessions_command_out_in_a_random_run() {
    let campaign = Campaign { on_crash: OnCrash::Recover, ..Campaign::default() };
    let Err(report) = campaign.run_one(1_034_012).0 else { return };
    let is_one_timeout = report.contains("a request was not served, with no fault to excuse it")
        && report.contains("Connection 7 #16: RPUSH {1}95:507 3600001 -> TRYAGAIN")
        && report.contains("\n1 VIOLATIONS");
    assert!(!is_one_timeout, "open bug E16: a command timed out with no fault");
    panic!("{report}");
}
