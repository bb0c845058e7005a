//! Copies with bad sectors or no room, and what their owner may do meanwhile.

mod common;

use common::{DIR, Rig, load, recover, replica};
use tidemark_dpr::{Epoch, NodeId, Position};
use tidemark_log::Recipient::All;
use tidemark_log::{Limits, LoadError, MemDisk};
use tidemark_proto::CopyState;

/// One file has a bad sector, and a scrub has found it.
fn find_bad_sector(rig: &mut Rig, disk: &MemDisk) {
    assert!(disk.break_sector(0, |_, _| true));
    rig.writer.scrub(u64::MAX);
    rig.wait_ms(100);
}

#[test]
fn the_only_copy_commits_no_write_while_it_is_repaired() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    find_bad_sector(&mut rig, &disk);
    let b = rig.write("b");
    rig.wait_ms(3000);
    assert!(!rig.writer.may_commit(b) && !rig.writer.is_writable());
    assert!(rig.writer.may_commit(a), "reads commit");
    assert!(rig.writer.is_only_in_memory() && rig.writer.needs_refill());

    // A repair that is cut short takes no committed block with it.
    rig.writer.begin_snapshot(All, rig.now);
    let c = rig.write("c");
    assert!(!rig.writer.may_commit(c));
    rig.writer.roll_back(a);
    rig.wait_ms(100);
    disk.mend_sectors();
    assert_eq!(recover(&disk, a).unwrap(), ["a"]);

    rig.snapshot(&["all"]);
    assert!(rig.writer.is_persisted(a) && rig.writer.is_writable());
    assert_eq!((recover(&disk, a).unwrap(), disk.file_count()), (vec!["all".to_owned()], 1));
}

#[test]
fn a_copy_that_never_had_the_log_commits_nothing_until_it_is_refilled() {
    let (mut rig, [first, second]) = Rig::in_memory(1);
    let a = rig.commit("a");
    second.wipe();
    rig.restart(1, second.fs(DIR));
    rig.take_over(Epoch(2), a, Limits::default());
    first.set_full(true);
    rig.writer.begin_snapshot(All, rig.now);
    let b = rig.write("b");
    for _ in 0..300 {
        rig.wait_ms(10);
        assert!(!rig.writer.may_commit(b));
    }
}

#[test]
fn a_new_copy_whose_refill_was_rolled_back_does_not_stand_in_for_a_sound_one() {
    let (mut rig, [first, second]) = Rig::in_memory(1);
    let a = rig.commit("a");
    second.wipe();
    rig.restart(1, second.fs(DIR));
    rig.take_over(Epoch(2), a, Limits::default());
    rig.write("undone");
    rig.snapshot(&["a undone"]);
    rig.writer.roll_back(a);
    first.set_full(true);
    let b = rig.write("b");
    for _ in 0..300 {
        rig.wait_ms(10);
        assert!(!rig.writer.may_commit(b));
    }
}

#[test]
fn with_two_copies_a_damaged_one_never_counts() {
    let (mut rig, [disk, _]) = Rig::in_memory(2);
    rig.commit("a");
    find_bad_sector(&mut rig, &disk);
    let b = rig.write("b");
    rig.wait_ms(1000);
    assert!(!rig.writer.may_commit(b) && !rig.writer.is_only_in_memory());
}

#[test]
fn a_repair_outlasts_a_pause_of_its_disk() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    find_bad_sector(&mut rig, &disk);
    rig.writer.begin_snapshot(All, rig.now);
    rig.stalled = Some(0);
    rig.writer.snapshot_chunk(All, vec![b'x'; 4 << 20].into(), rig.now);
    rig.wait_ms(5000);
    rig.stalled = None;
    rig.writer.end_snapshot(All, rig.now);
    rig.pump();
    assert!(rig.writer.is_persisted(a));
}

#[test]
fn a_file_that_cannot_be_read_after_a_restart_is_kept_until_it_has_been_replaced() {
    let (mut rig, [disk, _, _]) = Rig::in_memory(2);
    let a = rig.commit("a");
    assert!(disk.break_sector(0, |_, _| true));
    assert!(matches!(load(&mut replica(disk.fs(DIR)), a), Err(LoadError::Unreadable { .. })));
    rig.restart(0, disk.fs(DIR));
    assert_eq!((rig.state(0), disk.file_count()), (CopyState::Refilling, 1));

    rig.snapshot(&["a again"]);
    assert_eq!((rig.state(0), disk.file_count()), (CopyState::Current, 1));
    assert_eq!(recover(&disk, a).unwrap(), ["a again"]);
}

#[test]
fn a_scrub_survives_a_change_to_the_file_that_it_is_in() {
    for seed in 0..20 {
        let (mut rig, [disk]) = Rig::in_memory(1);
        (0..8).for_each(|_| _ = rig.write("a"));
        rig.writer.scrub(24 << 10);
        rig.pump();
        disk.meddle(seed);
        rig.wait_ms(1100);
        let b = rig.write("b");
        rig.writer.scrub(u64::MAX);
        rig.wait_ms(100);
        assert!(rig.writer.is_persisted(b), "seed {seed}");
    }
}

#[test]
fn an_idle_copy_says_when_its_disk_has_no_room_whatever_is_left() {
    for room in [0, 4096, 8192, 500_000] {
        let (mut rig, [disk]) = Rig::in_memory(1);
        let a = rig.commit("a");
        disk.set_capacity(Some(disk.bytes_used() + room));
        rig.wait_ms(1100);
        assert!(!rig.writer.is_writable() && rig.writer.holds(NodeId(0), a));
        disk.heal();
        rig.wait_ms(1100);
        assert!(rig.writer.is_writable());
    }
}

#[test]
fn a_disk_that_failed_a_write_is_not_writable_again_until_what_waits_would_work() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    disk.set_capacity(Some(3 << 20));
    rig.write(&"x".repeat(4 << 20));
    rig.wait_ms(5000);
    assert!(!rig.writer.is_writable() && disk.bytes_used() == 0);

    rig.writer.roll_back(Position::default());
    disk.heal();
    disk.fail_syncs(true);
    rig.wait_ms(5000);
    assert!(!rig.writer.is_writable());
    disk.heal();
    rig.wait_ms(2100);
    assert!(rig.writer.is_writable());
}

#[test]
fn an_owner_that_has_loaded_nothing_causes_no_misread_snapshot_to_be_deleted() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    rig.snapshot(&["all of a"]);
    disk.misread(Some(".snap"));
    rig.replicas[0] = replica(disk.fs(DIR));
    rig.take_over(Epoch(2), a, Limits::default());
    rig.wait_ms(3000);
    disk.misread(None);
    assert_eq!(load(&mut replica(disk.fs(DIR)), a).unwrap(), ["all of a"]);
}

#[test]
fn a_misread_snapshot_is_kept_while_the_one_that_follows_it_may_be_rolled_back() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    rig.snapshot(&["all of a"]);
    let b = rig.write("b");
    rig.snapshot(&["all of b"]);
    disk.misread(Some("2.snap"));
    rig.restart(0, disk.fs(DIR));
    assert!(rig.writer.is_persisted(b) && !rig.writer.is_persisted(a));
    disk.misread(None);
    assert_eq!(load(&mut replica(disk.fs(DIR)), a).unwrap(), ["all of a"]);
}

#[test]
fn a_snapshot_that_cannot_be_read_back_replaces_nothing() {
    for chunks in [1, 12] {
        let (mut rig, [disk]) = Rig::in_memory(1);
        let a = rig.commit("a");
        rig.writer.begin_snapshot(All, rig.now);
        for chunk in 0..chunks {
            rig.writer.snapshot_chunk(All, vec![b'x'; 512 << 10].into(), rig.now);
            rig.pump();
            assert!(chunk > 0 || disk.break_sector(0, |_, name| name.ends_with(".snap")));
        }
        rig.writer.end_snapshot(All, rig.now);
        rig.wait_ms(200);
        assert_eq!(disk.file_count(), 1);
        assert_eq!(load(&mut replica(disk.fs(DIR)), a).unwrap(), ["a"]);
        assert_eq!(rig.state(0), CopyState::Current);
    }
}

#[test]
fn a_read_only_file_system_is_loaded_and_vouches_for_nothing_that_it_could_not_sync() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    // The block is written, and the file system gives up before it is synced.
    disk.fail_after(1);
    let b = rig.write("b");
    disk.heal();
    disk.set_read_only(true);
    let mut successor = replica(disk.fs(DIR));
    assert_eq!(load(&mut successor, a).unwrap(), ["a"]);

    rig.restart(0, disk.fs(DIR));
    for _ in 0..300 {
        rig.wait_ms(10);
        assert!(!rig.writer.is_persisted(b));
    }
    rig.writer.roll_back(a);
    rig.wait_ms(2100);
    assert!(rig.writer.is_persisted(a) && !rig.writer.is_writable());
}

#[test]
fn a_probe_is_waited_for_however_long_it_takes_and_no_older_answer_will_do() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit("a");
    rig.stalled = Some(0);
    rig.write("b");
    let older = rig.replicas[0].run(std::mem::take(&mut rig.inboxes[0]));
    disk.wipe();
    rig.writer.probe(rig.now);
    rig.wait_ms(10_000);
    assert!(rig.writer.is_probing());
    older.into_iter().for_each(|ack| rig.writer.handle_ack(NodeId(0), ack, rig.now));
    assert!(rig.writer.is_probing());
    rig.stalled = None;
    rig.pump();
    assert!(!rig.writer.is_probing() && rig.writer.is_only_in_memory());
}

#[test]
fn a_probe_does_not_wait_for_a_copy_that_is_out_of_reach() {
    let (mut rig, _) = Rig::in_memory::<1>(1);
    rig.commit("a");
    rig.stalled = Some(0);
    rig.writer.probe(rig.now);
    rig.writer.handle_link_down(NodeId(0), rig.now);
    rig.wait_ms(1000);
    assert!(!rig.writer.is_probing());
}

#[test]
fn a_write_that_was_too_large_leaves_the_disk_writable_once_it_is_rolled_back() {
    for bytes in [4 << 20, (3 << 20) - 100_000] {
        let (mut rig, [disk]) = Rig::in_memory(1);
        disk.set_capacity(Some(3 << 20));
        let a = rig.commit("a");
        rig.write(&"x".repeat(bytes));
        rig.wait_ms(4000);
        rig.writer.roll_back(a);
        rig.wait_ms(2100);
        assert!(rig.writer.is_writable());
        rig.commit("b");
    }
}

#[test]
fn a_copy_that_awaits_a_refill_is_pardoned_an_old_failure_but_only_once() {
    let (mut rig, [disk, _, _]) = Rig::in_memory(2);
    let a = rig.commit("a");
    disk.wipe();
    rig.restart(0, disk.fs(DIR));
    rig.take_over(Epoch(2), a, Limits::default());
    for is_pardoned in [true, false] {
        disk.set_full(true);
        rig.snapshot(&["a"]);
        disk.set_full(false);
        rig.wait_ms(2500);
        assert!(matches!(rig.state(0), CopyState::Failed(_)));
        rig.wait_ms(5000);
        assert_eq!(rig.state(0) == CopyState::Refilling, is_pardoned);
    }
    rig.snapshot(&["a"]);
    assert_eq!(rig.state(0), CopyState::Current);
}
