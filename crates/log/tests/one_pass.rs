//! Loading in one pass gives what an ordinary load would, or gives up.

mod common;

use common::{DIR, Rig, load, replica};
use tidemark_dpr::Position;
use tidemark_log::MemDisk;

fn in_one_pass(disk: &MemDisk, target: Position) -> Option<Vec<String>> {
    let mut payloads = Vec::new();
    replica(disk.fs(DIR)).load_in_one_pass(target, &mut |payload| {
        payloads.push(String::from_utf8_lossy(payload).into_owned());
        Ok(())
    })?;
    Some(payloads)
}

/// A snapshot and a hundred blocks, with `undone` more rolled back in the middle and one at the end.
fn history(undone: usize) -> (MemDisk, Position) {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit("old");
    rig.snapshot(&["one", "two"]);
    for half in ["a", "b"] {
        let committed =
            (0..50).map(|n| rig.commit(&format!("{half}{n}").repeat(9))).last().unwrap();
        (0..if half == "a" { undone } else { 1 }).for_each(|_| _ = rig.write("x"));
        rig.writer.roll_back(committed);
    }
    (disk, rig.writer.committed())
}

#[test]
fn a_load_in_one_pass_steps_over_undone_blocks_and_reads_half_as_much() {
    let (disk, target) = history(20);
    let fewest_operations = |loads: &dyn Fn() -> bool| {
        let image = disk.image();
        let suffice = |&operations: &u64| {
            disk.restore(image.clone());
            disk.fail_after(operations);
            loads()
        };
        (0..).find(suffice).unwrap()
    };
    let once = fewest_operations(&|| in_one_pass(&disk, target).is_some());
    let twice = fewest_operations(&|| load(&mut replica(disk.fs(DIR)), target).is_ok());
    assert!(twice - once >= 2 * 100, "{once} and {twice}: a block is two reads");
    disk.heal();
    assert_eq!(in_one_pass(&disk, target), load(&mut replica(disk.fs(DIR)), target).ok());
}

#[test]
fn a_load_in_one_pass_gives_up_if_it_has_applied_an_undone_block() {
    let (disk, target) = history(40);
    assert_eq!(in_one_pass(&disk, target), None);
    assert_eq!(load(&mut replica(disk.fs(DIR)), target).unwrap().len(), 102);
}

#[test]
fn a_load_in_one_pass_gives_up_on_a_snapshot_that_shows_writes_past_the_target() {
    let (mut rig, [_, disk]) = Rig::in_memory(1);
    let a = rig.commit("a");
    disk.wipe();
    rig.restart(1, disk.fs(DIR));
    let to = rig.writer.wanted_refills().next().unwrap();
    rig.writer.begin_snapshot(to, rig.now);
    let b = rig.write("b");
    rig.writer.snapshot_chunk(to, "ab".into(), rig.now);
    rig.writer.end_snapshot(to, rig.now);
    rig.pump();
    assert_eq!(in_one_pass(&disk, b).unwrap(), ["ab", "b"]);

    // A later snapshot makes `a` recoverable, but not from the one that comes first.
    rig.writer.roll_back(a);
    rig.pump();
    rig.writer.begin_snapshot(to, rig.now);
    rig.writer.snapshot_chunk(to, "just a".into(), rig.now);
    rig.writer.end_snapshot(to, rig.now);
    rig.pump();
    assert_eq!(in_one_pass(&disk, a), None);
    assert_eq!(load(&mut replica(disk.fs(DIR)), a).unwrap(), ["just a"]);
}
