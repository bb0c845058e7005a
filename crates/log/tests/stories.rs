//! One rule each, told with an owner and its copies on simulated disks.

mod common;

use common::{DIR, Rig, load, recover, replica};
use tidemark_dpr::{Epoch, NodeId, Position};
use tidemark_log::Recipient::{All, One};
use tidemark_log::{Limits, MemDisk, SnapshotPhase, Writer};
use tidemark_proto::copy::{Ack, Reply};
use tidemark_proto::{CopyState, Job};

const SMALL: Limits = Limits {
    retained_bytes: 64 << 10,
    log_window_bytes: 16 << 10,
    snapshot_window_bytes: 16 << 10,
    piece_bytes: 16 << 10,
};

#[test]
fn a_position_is_persisted_once_enough_copies_have_synced_it() {
    let (mut rig, disks) = Rig::in_memory::<2>(2);
    rig.stalled = Some(1);
    let a = rig.write("a");
    assert!(rig.writer.holds(NodeId(0), a) && !rig.writer.is_persisted(a));
    rig.stalled = None;
    rig.pump();
    assert!(rig.writer.is_persisted(a));
    assert!(disks.iter().all(|disk| recover(disk, a).unwrap() == ["a"]));
}

#[test]
fn undone_blocks_never_come_back() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    let undone = rig.write("b");
    rig.writer.roll_back(a);
    let c = rig.commit("c");
    assert_eq!(undone.offset, c.offset);
    assert!(!rig.writer.is_persisted(undone));
    assert_eq!(recover(&disk, c).unwrap(), ["a", "c"]);
}

#[test]
fn a_late_ack_for_an_undone_block_does_not_persist_its_replacement() {
    let (mut rig, _) = Rig::in_memory::<1>(1);
    let a = rig.commit("a");
    rig.stalled = Some(0);
    rig.write("b");
    let late = rig.replicas[0].run(std::mem::take(&mut rig.inboxes[0]));
    rig.writer.roll_back(a);
    let c = rig.write("c");
    late.into_iter().for_each(|ack| rig.writer.handle_ack(NodeId(0), ack, rig.now));
    assert!(!rig.writer.is_persisted(c));
}

#[test]
fn a_load_is_the_chunks_and_then_the_blocks_from_the_snapshots_begin() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit("a");
    rig.writer.begin_snapshot(All, rig.now);
    rig.writer.snapshot_chunk(All, "one".into(), rig.now);
    let b = rig.write("b");
    rig.writer.snapshot_chunk(All, "two".into(), rig.now);
    let c = rig.write("c");
    rig.writer.end_snapshot(All, rig.now);
    rig.pump();
    assert_eq!(recover(&disk, b).unwrap(), ["a", "b"]);
    assert_eq!(recover(&disk, c).unwrap(), ["one", "two", "b", "c"]);
}

#[test]
fn older_files_go_only_when_the_snapshots_end_is_committed() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    let b = rig.write("b");
    rig.snapshot(&["ab"]);
    assert_eq!(rig.writer.snapshot_phase(All), SnapshotPhase::Finishing);
    assert_eq!(recover(&disk, a).unwrap(), ["a"]);

    rig.writer.commit(b);
    rig.pump();
    assert_eq!(rig.writer.snapshot_phase(All), SnapshotPhase::Idle);
    assert_eq!(disk.file_count(), 1);
    assert_eq!(recover(&disk, b).unwrap(), ["ab"]);
}

#[test]
fn a_snapshot_that_a_rollback_cut_through_is_never_used() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    rig.writer.begin_snapshot(All, rig.now);
    rig.write("b");
    rig.writer.snapshot_chunk(All, "ab".into(), rig.now);
    rig.writer.end_snapshot(All, rig.now);
    rig.pump();
    rig.writer.roll_back(a);
    rig.commit("c");
    let d = rig.commit("d");
    assert_eq!(recover(&disk, d).unwrap(), ["a", "c", "d"]);
}

#[test]
fn a_rollback_aborts_a_snapshot_and_its_file_is_removed() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    rig.writer.begin_snapshot(All, rig.now);
    rig.writer.snapshot_chunk(All, "dirty".into(), rig.now);
    rig.pump();
    assert_eq!(disk.file_count(), 2);
    rig.writer.roll_back(a);
    assert_eq!(rig.writer.snapshot_phase(All), SnapshotPhase::Idle);
    rig.writer.end_snapshot(All, rig.now);
    rig.pump();
    assert_eq!(disk.file_count(), 1);
    assert_eq!(recover(&disk, a).unwrap(), ["a"]);
}

#[test]
fn a_refilled_copy_counts_only_from_its_snapshots_end_and_until_that_is_undone() {
    let (mut rig, [_, empty]) = Rig::in_memory(2);
    let a = rig.commit("a");
    empty.wipe();
    rig.restart(1, empty.fs(DIR));
    assert!(rig.writer.needs_refill());
    let b = rig.write("b");
    rig.snapshot(&["ab"]);
    assert!(rig.writer.is_persisted(b) && !rig.writer.is_persisted(a));

    rig.restart(1, empty.fs(DIR));
    assert!(rig.writer.is_persisted(b) && !rig.writer.is_persisted(a));
    assert_eq!(rig.state(1), CopyState::Refilling);

    rig.writer.roll_back(a);
    let c = rig.write("c");
    assert!(!rig.writer.is_persisted(c) && rig.writer.needs_refill());
    rig.snapshot(&["ac"]);
    let d = rig.commit("d");
    assert_eq!(rig.state(1), CopyState::Current);
    assert_eq!(recover(&empty, d).unwrap(), ["ac", "d"]);
}

#[test]
fn an_idle_copy_whose_files_are_deleted_stops_counting_and_is_refilled() {
    let (mut rig, [_, erased]) = Rig::in_memory(2);
    let a = rig.commit("a");
    rig.wait_ms(3_000);
    assert!(rig.writer.is_persisted(a) && !rig.writer.needs_refill());
    let mut intruder = erased.fs(DIR);
    for (name, _) in intruder.list().unwrap() {
        intruder.remove(&name).unwrap();
    }
    rig.wait_ms(1_100);
    assert!(!rig.writer.is_persisted(a) && rig.writer.needs_refill());
    rig.snapshot(&["A"]);
    assert_eq!(recover(&erased, a).unwrap(), ["A"]);
}

#[test]
fn a_snapshot_whose_end_cannot_commit_does_not_block_a_refill() {
    let (mut rig, [_, empty]) = Rig::in_memory(2);
    rig.commit("a");
    rig.write("b");
    rig.snapshot(&["ab"]);
    assert_eq!(rig.writer.snapshot_phase(All), SnapshotPhase::Finishing);
    empty.wipe();
    rig.restart(1, empty.fs(DIR));
    rig.snapshot(&["ab"]);
    assert!(rig.writer.is_persisted(rig.writer.tip()));
}

#[test]
fn a_copy_that_was_briefly_away_is_sent_only_what_it_missed() {
    let (mut rig, [_, _, disk]) = Rig::in_memory(2);
    rig.commit("a");
    rig.stalled = Some(2);
    let b = rig.commit("b");
    rig.stalled = None;
    rig.restart(2, disk.fs(DIR));
    assert!(rig.writer.holds(NodeId(2), b));
    assert_eq!(disk.bytes_used(), 2 * 4096);
}

#[test]
fn a_stalled_copy_delays_nothing_queues_little_and_is_refilled_later() {
    let (mut rig, [_, _, disk]) = Rig::in_memory(2);
    rig.take_over(Epoch(2), Position::default(), SMALL);
    rig.stalled = Some(2);
    for _ in 0..100 {
        rig.commit(&"x".repeat(4000));
    }
    assert_eq!(rig.inboxes[2].iter().map(Job::bytes).sum::<usize>(), 4 * 4000);
    assert!(!rig.writer.needs_refill());

    rig.stalled = None;
    rig.pump();
    rig.snapshot(&["all"]);
    assert_eq!(rig.state(2), CopyState::Current);
    assert_eq!(recover(&disk, rig.writer.tip()).unwrap(), ["all"]);
    assert_eq!(disk.file_count(), 1);
}

#[test]
fn a_snapshots_window_can_be_widened_and_never_falls_below_the_usual() {
    let (mut rig, _) = Rig::in_memory::<1>(1);
    rig.take_over(Epoch(2), Position::default(), SMALL);
    rig.commit("a");
    rig.writer.begin_snapshot(All, rig.now);
    for (bytes, phase) in [(0, SnapshotPhase::WantsChunk), (16 << 10, SnapshotPhase::Blocked)] {
        rig.writer.snapshot_chunk(All, vec![0; bytes + 1].into(), rig.now);
        rig.writer.widen_snapshot_window(All, 1 << 20);
        assert_eq!(rig.writer.snapshot_phase(All), SnapshotPhase::WantsChunk);
        rig.writer.widen_snapshot_window(All, 0);
        assert_eq!(rig.writer.snapshot_phase(All), phase);
    }
}

#[test]
fn a_copy_that_blocks_a_snapshot_for_ten_seconds_is_left_out_of_it() {
    let (mut rig, [_, disk]) = Rig::in_memory(1);
    rig.take_over(Epoch(2), Position::default(), SMALL);
    let a = rig.commit("a");
    rig.stalled = Some(1);
    rig.writer.begin_snapshot(All, rig.now);
    rig.writer.snapshot_chunk(All, vec![0; 16 << 10].into(), rig.now);
    rig.wait_ms(9900);
    assert_eq!(rig.writer.snapshot_phase(All), SnapshotPhase::Blocked);
    rig.wait_ms(200);
    assert_eq!(rig.writer.snapshot_phase(All), SnapshotPhase::WantsChunk);

    rig.writer.end_snapshot(All, rig.now);
    rig.stalled = None;
    rig.pump();
    assert_eq!((rig.state(1), disk.file_count()), (CopyState::Current, 1));
    assert_eq!(recover(&disk, a).unwrap(), ["a"]);
}

#[test]
fn a_detached_copy_ends_its_snapshot_while_the_others_are_compacted_again() {
    let (mut rig, [sound, _, slow]) = Rig::in_memory(2);
    let limits = Limits { snapshot_window_bytes: 8192, ..Limits::default() };
    rig.take_over(Epoch(2), Position::default(), limits);
    let (node, first) = (NodeId(2), "1".repeat(16 << 10));
    rig.commit("a");
    rig.stalled = Some(2);
    rig.writer.begin_snapshot(All, rig.now);
    rig.writer.snapshot_chunk(All, first.as_str().into(), rig.now);
    assert_eq!(rig.writer.slowest_in_snapshot(), None, "all are as slow");
    rig.pump();
    assert_eq!(rig.writer.slowest_in_snapshot(), Some(node));
    rig.writer.detach_from_snapshot(node);
    rig.writer.end_snapshot(All, rig.now);
    let b = rig.commit("b");
    rig.snapshot(&["ab"]);
    assert_eq!((recover(&sound, b).unwrap(), sound.file_count()), (vec!["ab".to_owned()], 1));

    rig.stalled = None;
    rig.writer.snapshot_chunk(One(node), "2".into(), rig.now);
    rig.writer.end_snapshot(One(node), rig.now);
    rig.pump();
    assert_eq!(recover(&slow, b).unwrap(), [&first, "2", "b"]);
    assert_eq!([NodeId(0), node].map(|it| rig.writer.uncompacted_bytes(it)), [None, Some(1)]);
}

#[test]
fn a_copy_whose_host_answers_but_whose_disk_hangs_in_opening_has_failed() {
    for (bytes_a_second, has_failed) in [(0, true), (1, false)] {
        let (mut rig, _) = Rig::in_memory::<1>(1);
        rig.stalled = Some(0);
        rig.take_over(Epoch(2), Position::default(), SMALL);
        let stream = rig.inboxes[0][0].stream;
        for second in 0..4 {
            let reply = Reply::Reading { bytes_read: second * bytes_a_second };
            rig.writer.handle_ack(NodeId(0), Ack { stream, reply }, rig.now);
            rig.wait_ms(1000);
        }
        assert_eq!(matches!(rig.state(0), CopyState::Failed(_)), has_failed);
    }
}

#[test]
fn a_copy_that_hangs_soon_stops_asking_for_fewer_versions() {
    let (mut rig, _) = Rig::in_memory::<3>(2);
    rig.stalled = Some(2);
    (0..1100).for_each(|_| _ = rig.commit("x"));
    assert!(rig.writer.is_copy_behind());
    rig.wait_ms(600);
    assert!(!rig.writer.is_copy_behind());
}

#[test]
fn a_copy_is_late_with_a_block_only_a_second_after_it_was_committed() {
    let (mut rig, _) = Rig::in_memory::<3>(2);
    rig.stalled = Some(2);
    rig.commit("large");
    for (wait_ms, late_bytes) in [(990, 0), (1020, 5)] {
        rig.wait_ms(wait_ms);
        let copy = rig.writer.copies().nth(2).unwrap();
        assert_eq!((copy.lag_bytes, copy.late_bytes), (5, late_bytes));
    }
}

#[test]
fn a_spare_disk_that_fails_its_writes_is_sent_no_blocks_until_it_works() {
    let (mut rig, [_, _, disk]) = Rig::in_memory(2);
    disk.fail_syncs(true);
    let a = rig.commit("a");
    for _ in 0..1000 {
        rig.stalled = Some(2);
        rig.wait_ms(10);
        assert_eq!(rig.inboxes[2].iter().map(Job::bytes).sum::<usize>(), 0);
        rig.stalled = None;
        rig.pump();
    }
    disk.heal();
    rig.wait_ms(1100);
    assert!(rig.writer.holds(NodeId(2), a));
}

#[test]
fn a_block_whose_sync_failed_is_written_again_to_another_file() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit("a");
    disk.fail_syncs(true);
    let b = rig.write("b");
    assert!(!rig.writer.is_persisted(b));
    disk.heal();
    rig.wait_ms(100);
    assert!(rig.writer.is_persisted(b));
    assert_eq!(disk.file_count(), 2);
    assert_eq!(recover(&disk, b).unwrap(), ["a", "b"]);
}

#[test]
fn a_restarted_copy_claims_only_what_would_survive_a_power_cut() {
    for operations in 0..8 {
        let (mut rig, [disk]) = Rig::in_memory(1);
        disk.fail_after(operations);
        let a = rig.write("a");
        disk.heal();
        rig.restart(0, disk.fs(DIR));
        rig.wait_ms(100);
        assert!(rig.writer.is_persisted(a));
        let image = disk.image();
        for seed in 0..20 {
            disk.restore(image.clone());
            disk.power_loss(seed);
            assert_eq!(recover(&disk, a).unwrap(), ["a"]);
        }
    }
}

#[test]
fn a_full_disk_is_reported_gathers_no_files_and_recovers_by_itself() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    disk.set_full(true);
    let b = rig.write("b");
    rig.wait_ms(20_000);
    assert!(matches!(rig.state(0), CopyState::Failed(why) if why.contains("free some space")));
    assert!(!rig.writer.is_writable() && !rig.writer.is_persisted(b));
    assert_eq!(load(&mut replica(disk.fs(DIR)), a).unwrap(), ["a"]);
    assert_eq!(disk.file_count(), 1);

    disk.heal();
    rig.wait_ms(2100);
    assert!(rig.writer.is_persisted(b) && rig.writer.is_writable());
    assert_eq!(rig.state(0), CopyState::Current);
}

#[test]
fn a_deposed_owner_is_refused_even_after_the_copy_restarts() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    let deposed = rig.take_over(Epoch(2), a, Limits::default());
    let b = rig.commit("b");

    rig.writer = deposed;
    let stale = rig.write("stale");
    assert!(!rig.writer.is_persisted(stale));
    rig.restart(0, disk.fs(DIR));
    rig.wait_ms(1000);
    assert!(matches!(rig.state(0), CopyState::Failed(why) if why.contains("epoch 2")));
    assert!(recover(&disk, stale).is_err());
    assert_eq!(recover(&disk, b).unwrap(), ["a", "b"]);
}

#[test]
fn a_prune_spares_whatever_could_follow_the_position_that_it_names() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    let b = rig.commit("b");
    // An owner that passes the fence and yet believes that only `a` is committed.
    rig.take_over(Epoch(2), a, Limits::default());
    rig.snapshot(&["just a"]);
    assert_eq!(load(&mut replica(disk.fs(DIR)), b).unwrap(), ["just a", "b"]);
}

#[test]
fn a_prune_spares_an_older_segment_that_alone_holds_a_block_after_the_snapshot() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    rig.write("b");
    rig.writer.roll_back(a);
    rig.pump();
    rig.snapshot(&["just a"]);
    // The same block again gives the same position, which the copy finds in its first segment.
    let b = rig.writer.append("b".into());
    rig.restart(0, disk.fs(DIR));
    assert!(rig.writer.is_persisted(b));
    rig.writer.commit(b);
    rig.restart(0, disk.fs(DIR));
    assert_eq!(recover(&disk, b).unwrap(), ["just a", "b"]);
}

#[test]
fn a_rollback_withdraws_a_snapshot_that_a_slow_copy_has_yet_to_be_sent() {
    let (mut rig, _) = Rig::in_memory::<1>(1);
    let a = rig.commit("a");
    rig.writer.append("b".into());
    rig.writer.begin_snapshot(All, rig.now);
    rig.writer.end_snapshot(All, rig.now);
    rig.writer.roll_back(a);
    rig.commit("c");
    assert_eq!(rig.state(0), CopyState::Current);
}

#[test]
fn jobs_lost_without_notice_are_sent_again() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.writer.append("a".into());
    while rig.writer.poll_job().is_some() {}
    rig.wait_ms(1100);
    assert!(rig.writer.is_persisted(a));

    rig.replicas[0] = replica(disk.fs(DIR));
    let b = rig.write("b");
    assert!(rig.writer.is_persisted(b));
}

#[test]
fn a_repeated_open_answered_from_another_disk_is_noticed() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    rig.stalled = Some(0);
    rig.restart(0, disk.fs(DIR));
    rig.wait_ms(100);
    let [first, repeat] = std::mem::take(&mut rig.inboxes[0]).try_into().unwrap();
    for mut copy in [(replica(disk.fs(DIR)), first), (replica(MemDisk::new().fs(DIR)), repeat)] {
        for ack in copy.0.run(vec![copy.1]) {
            rig.writer.handle_ack(NodeId(0), ack, rig.now);
        }
    }
    assert!(!rig.writer.is_persisted(a));
}

#[test]
fn a_payload_damaged_in_transit_is_refused_and_sent_again() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.writer.append("abc".into());
    let mut frame = postcard::to_stdvec(&rig.writer.poll_job().unwrap().1).unwrap();
    let payload = frame.windows(3).position(|bytes| bytes == b"abc").unwrap();
    frame[payload] ^= 1;
    rig.inboxes[0].push(postcard::from_bytes(&frame).unwrap());
    rig.pump();
    assert!(matches!(rig.state(0), CopyState::Failed(why) if why.contains("damaged")));
    rig.wait_ms(100);
    assert_eq!(recover(&disk, a).unwrap(), ["abc"]);
}

#[test]
fn the_owners_footprint_is_the_size_of_the_files() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit(&"a".repeat(10_000));
    assert_eq!(rig.writer.footprint().log_bytes, disk.bytes_used());
    rig.snapshot(&["one", &"two".repeat(3000)]);
    let b = rig.commit("b");
    let footprint = rig.writer.footprint();
    assert_eq!(footprint.snapshot_bytes + footprint.log_bytes, disk.bytes_used());

    let loaded = rig.replicas[0].load(b, &mut |_| Ok(())).unwrap();
    assert_eq!(loaded.snapshot_bytes + loaded.log_bytes, disk.bytes_used());
    assert_eq!(loaded.snapshot_bytes, footprint.snapshot_bytes);
}

#[test]
fn a_block_or_chunk_of_any_size_goes_in_bounded_jobs_and_counts_only_when_whole() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.take_over(Epoch(2), Position::default(), SMALL);
    let text = |from: u32| (from..from + 40_000).map(|n| n.to_string()).collect::<String>();
    rig.writer.begin_snapshot(All, rig.now);
    rig.writer.snapshot_chunk(All, text(0).into(), rig.now);
    let end = rig.writer.append(text(7).into());
    rig.writer.end_snapshot(All, rig.now);
    while !rig.writer.is_persisted(end) {
        let jobs: Vec<_> = std::iter::from_fn(|| Some(rig.writer.poll_job()?.1)).collect();
        assert!(!jobs.is_empty() && jobs.iter().all(|job| job.bytes() <= SMALL.piece_bytes));
        assert!(jobs.iter().map(Job::bytes).sum::<usize>() <= 2 * SMALL.piece_bytes);
        for ack in rig.replicas[0].run(jobs) {
            rig.writer.handle_ack(NodeId(0), ack, rig.now);
        }
    }
    assert!(recover(&disk, end).unwrap() == [text(0), text(7)]);
}

#[test]
fn the_pieces_of_an_undone_block_are_not_joined_to_the_next() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.take_over(Epoch(2), Position::default(), SMALL);
    let a = rig.commit("a");
    rig.stalled = Some(0);
    rig.write(&"b".repeat(100_000));
    rig.writer.roll_back(a);
    rig.stalled = None;
    let c = rig.commit("c");
    assert_eq!(recover(&disk, c).unwrap(), ["a", "c"]);
}

#[test]
fn a_passing_error_in_a_scrub_destroys_nothing() {
    for operations in 0..5 {
        let (mut rig, [disk]) = Rig::in_memory(1);
        let a = rig.commit("a");
        disk.fail_after(operations);
        rig.writer.scrub(1 << 20);
        rig.pump();
        disk.heal();
        rig.wait_ms(200);
        assert!(rig.writer.is_persisted(a) || rig.writer.needs_refill());
        assert_eq!(recover(&disk, a).unwrap(), ["a"]);
    }
}

#[test]
fn a_copy_that_is_left_behind_again_and_again_is_called_slow_until_a_refill_works() {
    let (mut rig, _) = Rig::in_memory::<3>(2);
    rig.take_over(Epoch(2), Position::default(), SMALL);
    let fall_behind = |rig: &mut Rig| {
        rig.stalled = Some(2);
        (0..100).for_each(|_| _ = rig.commit("x"));
        rig.stalled = None;
        rig.pump();
    };
    fall_behind(&mut rig);
    assert_eq!(rig.state(2), CopyState::Refilling);
    rig.writer.begin_snapshot(One(NodeId(2)), rig.now);
    fall_behind(&mut rig);
    assert!(matches!(rig.state(2), CopyState::Failed(why) if why.contains("slower than")));
    rig.snapshot(&["all"]);
    assert_eq!(rig.state(2), CopyState::Current);
}

#[test]
fn a_new_owner_sends_a_copy_the_recent_blocks_that_it_lacks_and_refills_one_further_behind() {
    for (recent_blocks, is_refilled) in [(3, false), (2, false), (1, true)] {
        let (mut rig, [_, _, disk]) = Rig::in_memory(2);
        rig.commit("a");
        rig.stalled = Some(2);
        let [_, c] = ["b", "c"].map(|text| rig.commit(text));
        rig.write("undone");
        rig.inboxes[2].clear();
        rig.stalled = None;

        let footprint = rig.replicas[0].load(c, &mut |_| Ok(())).unwrap();
        let recent = rig.replicas[0].recent(c, recent_blocks * 4096);
        rig.writer = Writer::new(Epoch(2), c, footprint, 2).with_recent(recent);
        rig.writer.set_copies(&[0, 1, 2].map(NodeId), rig.now);
        rig.pump();
        let d = rig.commit("d");
        assert_eq!(rig.writer.needs_refill(), is_refilled);
        assert!(is_refilled || recover(&disk, d).unwrap() == ["a", "b", "c", "d"]);
    }
}

#[test]
fn a_copy_that_is_taken_back_is_read_whole_though_a_sync_failed_in_it_before_it_was_let_go() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit("a");
    // The write reaches the disk, and its sync is reported as failed.
    disk.fail_after(1);
    let b = rig.write("b");
    disk.heal();
    rig.replicas[0].let_go();
    let mut first_replica_host = std::mem::replace(&mut rig.replicas[0], replica(disk.fs(DIR)));
    rig.wait_ms(100);
    assert!(rig.writer.is_persisted(b));
    rig.replicas[0].let_go();
    assert_eq!(load(&mut first_replica_host, b).unwrap(), ["a", "b"]);
}

/// Or they would fill the disk, and then no refill could ever end and let them be pruned.
#[test]
fn refills_that_never_end_leave_nothing_behind_and_take_nothing_older_with_them() {
    let (mut rig, [_, _, disk]) = Rig::in_memory(2);
    rig.take_over(Epoch(2), Position::default(), SMALL);
    let a = rig.commit("a");
    let fall_behind = |rig: &mut Rig| {
        rig.stalled = Some(2);
        (0..100).for_each(|_| _ = rig.commit("x"));
        rig.stalled = None;
        rig.pump();
        assert!(rig.writer.needs_refill());
    };
    fall_behind(&mut rig);
    let bytes = disk.bytes_used();
    for _ in 0..5 {
        rig.writer.begin_snapshot(One(NodeId(2)), rig.now);
        rig.commit("meanwhile");
        fall_behind(&mut rig);
    }
    assert_eq!(disk.bytes_used(), bytes);
    assert_eq!(recover(&disk, a).unwrap(), ["a"]);
}

#[test]
fn a_copy_that_is_left_out_of_every_snapshot_is_compacted_by_its_own() {
    let (mut rig, [_, disk]) = Rig::in_memory(1);
    rig.take_over(Epoch(2), Position::default(), SMALL);
    let (node, chunk) = (NodeId(1), || vec![0; 16 << 10].into());
    for _ in 0..6 {
        rig.commit(&"a".repeat(100_000));
        rig.stalled = Some(1);
        rig.writer.begin_snapshot(All, rig.now);
        rig.writer.snapshot_chunk(All, chunk(), rig.now);
        rig.wait_ms(10_100);
        assert!(!rig.writer.takes_snapshot(All, node));
        rig.stalled = None;
        rig.pump();
        rig.writer.end_snapshot(All, rig.now);
        rig.wait_ms(100);
        assert_eq!(rig.writer.uncompacted_bytes(node), Some(100_000));

        rig.writer.begin_snapshot(One(node), rig.now);
        rig.writer.snapshot_chunk(One(node), chunk(), rig.now);
        rig.writer.end_snapshot(One(node), rig.now);
        rig.wait_ms(100);
        assert_eq!(rig.writer.uncompacted_bytes(node), None);
        assert!(disk.bytes_used() < 200_000, "{} bytes", disk.bytes_used());
    }
}

#[test]
fn a_stale_copy_is_emptied_for_its_refill_only_if_it_has_no_room_and_others_hold_the_shard() {
    for (has_room, is_held) in [(false, true), (true, true), (false, false)] {
        let (mut rig, [first, _, stale]) = Rig::in_memory(2);
        rig.take_over(Epoch(2), Position::default(), SMALL);
        let a = rig.commit("a");
        rig.stalled = Some(2);
        (0..100).for_each(|_| _ = rig.commit("x"));
        rig.stalled = None;
        rig.pump();
        if !is_held {
            first.wipe();
            rig.restart(0, first.fs(DIR));
        }
        rig.writer.begin_snapshot_within(One(NodeId(2)), |_| has_room, rig.now);
        rig.pump();
        assert_eq!(load(&mut replica(stale.fs(DIR)), a).is_ok(), has_room || !is_held);
    }
}

#[test]
fn a_stale_copy_is_not_emptied_until_all_that_it_vouched_for_is_committed() {
    for is_committed in [false, true] {
        let (mut rig, [_, _, stale]) = Rig::in_memory(2);
        rig.take_over(Epoch(2), Position::default(), SMALL);
        let (a, old_files) = (rig.commit("a"), stale.image());
        (0..100).for_each(|_| _ = rig.commit("x"));
        let b = rig.write("b");
        if is_committed {
            rig.writer.commit(b);
        }
        // The owner cannot tell this from a misread of files that still hold `b`.
        stale.restore(old_files);
        rig.restart(2, stale.fs(DIR));
        assert!(rig.writer.needs_refill());
        rig.writer.begin_snapshot_within(One(NodeId(2)), |_| false, rig.now);
        rig.pump();
        assert_eq!(load(&mut replica(stale.fs(DIR)), a).is_ok(), !is_committed);
    }
}

#[test]
fn a_copy_that_has_filled_its_disk_is_refilled_once_the_data_has_shrunk() {
    let (mut rig, [_, _, small]) = Rig::in_memory(2);
    small.set_capacity(Some(2 << 20));
    (0..12).for_each(|_| _ = rig.commit(&"x".repeat(200 << 10)));
    let deletion = rig.commit("delete all");
    rig.wait_ms(1000);
    assert!(!rig.writer.needs_refill(), "room may yet be made");
    rig.wait_ms(10_000);
    assert!(rig.writer.needs_refill());
    rig.snapshot(&["nothing"]);
    rig.wait_ms(3000);
    assert!(rig.writer.holds(NodeId(2), deletion) && small.bytes_used() < 100 << 10);
    assert!(rig.writer.copies().all(|copy| copy.state == CopyState::Current));
}
