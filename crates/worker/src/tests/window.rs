//! Large writes to disks that take nothing. Of two shards, the first has the tag {b}, and the second {a}.

use super::*;

/// Fills the window with writes to the first shard.
fn filled() -> Rig {
    let mut rig = Rig::limited(2);
    rig.worker.limit_memory(None);
    rig.worker.requests.budget.disks.limits.extra_bytes = 1 << 20;
    rig.worker.tend(Now::default());
    let set = format!("set {{b}} {}", "x".repeat(100_000));
    assert_eq!((1..100).filter(|&number| rig.runs(Time(0), number, &set)).count(), 10);
    rig
}

#[test]
fn large_writes_wait_for_the_disk_while_small_ones_and_reads_run() {
    let mut rig = filled();
    assert!(rig.runs(Time(0), 100, "incr {b}coins") && rig.runs(Time(0), 101, "get {b}"));
    let open = rig.worker.cx.highest;
    rig.worker.tend(Now::default());
    assert!(rig.worker.cx.highest > open, "an idle disk is given the version at once");
}

#[test]
fn a_shard_whose_disks_have_stalled_leaves_the_window_to_the_others() {
    let (mut rig, set) = (filled(), format!("set {{a}} {}", "x".repeat(2000)));
    rig.worker.tend(Now::default());
    assert!(!rig.runs(Time(0), 100, &set));
    let time = Time(0) + rig.view.settings.max_loss;
    rig.worker.tend(Now { time, ..Now::default() });
    assert!((101..200).all(|number| rig.runs(time, number, &set)));
}

#[test]
fn only_large_writes_wait_for_a_copy_that_is_outrun() {
    let mut rig = Rig::limited(2);
    let large_bytes = Tuning::default().log.large_write_bytes();
    assert_eq!(large_bytes, Tuning::default().window.large_write_bytes);
    let large = format!("set {{b}} {}", "x".repeat(1024));
    for (number, line, runs) in [(1, "incr {b}coins", true), (2, &large, false)] {
        rig.worker.cx.shards.get_mut(SHARD).unwrap().files.deferred_write_bytes = Some(large_bytes);
        assert_eq!(rig.runs(Time(0), number, line), runs);
    }
}
