//! When large writes wait for the third copy of a shard.

mod common;

use common::Rig;
use tidemark_dpr::{Epoch, NodeId, Position};
use tidemark_log::Limits;

/// Its third copy has been left behind, and refilled.
fn refilled() -> Rig {
    let (mut rig, _) = Rig::in_memory::<3>(2);
    let limits = Limits { retained_bytes: 64 << 10, log_window_bytes: 4096, ..Limits::default() };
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
