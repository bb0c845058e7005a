//! When large writes wait for the third copy of a shard, and more blocks are kept for it.

mod common;

use common::Rig;
use tidemark_dpr::{Epoch, NodeId, Position};
use tidemark_log::{Limits, Recipient};
use tidemark_proto::CopyState;

const TWO_BLOCKS: u64 = 8 << 10;

/// Its third copy has been left behind, and refilled.
fn refilled() -> Rig {
    refilled_with(64 << 10)
}

fn refilled_with(retained_bytes: u64) -> Rig {
    let (mut rig, _) = Rig::in_memory::<3>(2);
    let limits = Limits { retained_bytes, log_window_bytes: 4096, ..Limits::default() };
    rig.take_over(Epoch(2), Position::default(), limits);
    leave_behind(&mut rig);
    rig
}

fn leave_behind(rig: &mut Rig) {
    rig.stalled = Some(2);
    (0..20).for_each(|_| _ = rig.commit("x"));
    rig.stalled = None;
    rig.pump();
    assert!(rig.writer.needs_refill());
    rig.snapshot(&["all"]);
}

/// Keeps two blocks ahead of the third disk. That takes one in `third_ms`, and the others in 100 ms.
/// Returns for how many milliseconds large writes had to wait.
fn waited_ms(rig: &mut Rig, seconds: u64, third_ms: u64) -> u64 {
    let (mut waited_ms, mut busy_ms, mut ends) = (0, [0; 3], [rig.writer.tip(); 2]);
    for _ in 0..seconds * 100 {
        rig.now = rig.now + std::time::Duration::from_millis(10);
        for (node, block_ms) in [100, 100, third_ms].into_iter().enumerate() {
            busy_ms[node] += if rig.inboxes[node].is_empty() { 0 } else { 10 };
            if busy_ms[node] == block_ms {
                busy_ms[node] = 0;
                for ack in rig.replicas[node].run(std::mem::take(&mut rig.inboxes[node])) {
                    rig.writer.handle_ack(NodeId(node as u16), ack, rig.now);
                }
            }
        }
        while rig.writer.holds(NodeId(2), ends[0]) {
            ends = [ends[1], rig.writer.append(vec![0; 8 << 10].into())];
        }
        while let Some((node, job)) = rig.writer.poll_job() {
            rig.inboxes[usize::from(node.0)].push(job);
        }
        rig.writer.tick(rig.now);
        waited_ms += if rig.writer.deferred_write_bytes().is_some() { 10 } else { 0 };
    }
    rig.commit("x");
    waited_ms
}

#[test]
fn nothing_waits_for_a_slower_disk() {
    let rig = &mut refilled();
    assert!(waited_ms(rig, 1, 150) < 500, "it takes a few blocks to measure the speeds");
    assert_eq!(waited_ms(rig, 5, 150), 0);
}

#[test]
fn a_copy_as_fast_as_the_others_is_waited_for_while_those_are_busy_too() {
    assert!(waited_ms(&mut refilled(), 30, 100) > 25_000);
}

#[test]
fn a_copy_costs_the_other_disks_ten_seconds_however_often_it_is_left_behind() {
    let rig = &mut refilled();
    // They are idle for a sixth of the time.
    assert!((55_000..65_000).contains(&waited_ms(rig, 100, 120)));
    leave_behind(rig);
    assert_eq!(waited_ms(rig, 2, 100), 0);
}

#[test]
fn a_copy_that_has_long_kept_up_is_like_one_that_was_never_left_behind() {
    for seconds in [1, 70] {
        let rig = &mut refilled();
        waited_ms(rig, seconds, 120);
        rig.wait_ms(30_100);
        assert_eq!(waited_ms(rig, 2, 100), 0);
        leave_behind(rig);
        assert!(waited_ms(rig, 5, 100) > 1000);
    }
}

/// The third disk stalls for `millis`, and then while the others commit so many `blocks`.
fn stall(rig: &mut Rig, millis: u64, blocks: usize) {
    rig.stalled = Some(2);
    rig.write("x");
    rig.wait_ms(millis);
    (0..blocks).for_each(|_| _ = rig.commit("x"));
    rig.stalled = None;
}

#[test]
fn a_refill_outlasts_eight_times_the_blocks_that_are_usually_kept() {
    for (blocks, is_refilled) in [(16, true), (17, false)] {
        let (rig, third) = (&mut refilled_with(TWO_BLOCKS), Recipient::One(NodeId(2)));
        stall(rig, 0, 20);
        rig.pump();
        rig.writer.begin_snapshot(third, rig.now);
        // These disks take no time, so the one that has taken the most counts as the fastest.
        rig.writer.snapshot_chunk(third, vec![0; 1 << 20].into(), rig.now);
        rig.pump();
        stall(rig, 0, blocks);
        rig.writer.end_snapshot(third, rig.now);
        rig.pump();
        assert_eq!(rig.state(2) == CopyState::Current, is_refilled, "{blocks} blocks");
        assert_eq!(rig.writer.retained_bytes(), 0);
    }
}

#[test]
fn no_more_is_kept_for_a_copy_that_is_silent_or_slower_or_has_used_its_time() {
    for (seconds, third_ms, silent_ms, is_kept) in
        [(5, 100, 0, true), (5, 100, 510, false), (5, 150, 0, false), (100, 120, 0, false)]
    {
        let rig = &mut refilled_with(TWO_BLOCKS);
        waited_ms(rig, seconds, third_ms);
        stall(rig, silent_ms, 3);
        rig.pump();
        assert_eq!(!rig.writer.needs_refill(), is_kept, "{seconds} s, {third_ms}, {silent_ms} ms");
    }
}

#[test]
fn a_workers_budget_holds_for_a_copy_that_is_catching_up() {
    let rig = &mut refilled_with(TWO_BLOCKS);
    waited_ms(rig, 5, 100);
    stall(rig, 0, 8);
    assert!(rig.writer.retained_bytes() > 2 * TWO_BLOCKS);
    rig.writer.trim_to(2 * TWO_BLOCKS);
    assert!(rig.writer.retained_bytes() <= 2 * TWO_BLOCKS);
}
