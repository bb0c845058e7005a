//! Finding committed blocks in files that are still being written.

mod common;

use std::sync::Arc;

use common::*;
use tidemark_dpr::{Epoch, Position};
use tidemark_log::{
    BlockFinder, MemDisk, ReadMeter, UNARCHIVED_DIR, Volume, end_with, unarchived_name,
};
use tidemark_proto::copy::Payload;

fn finder(disk: &MemDisk, meter: &ReadMeter) -> BlockFinder {
    BlockFinder::new(Arc::new(disk.clone()), CLUSTER, meter.clone())
}

fn read(finder: &mut BlockFinder, from: Position, to: Position) -> Vec<String> {
    let mut blocks = Vec::new();
    let mut give = |_, block: Payload| {
        blocks.push(String::from_utf8_lossy(&block.bytes).into_owned());
        Ok(())
    };
    finder.begin_round();
    finder.read(SHARD, from, to, &mut give).unwrap();
    blocks
}

#[test]
fn undone_blocks_and_a_mirrors_partial_block_are_passed_over() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let finder = &mut finder(&disk, &ReadMeter::default());
    let first = rig.commit("a");
    rig.write("undone");
    assert_eq!(read(finder, Position::default(), first), ["a"]);
    rig.writer.roll_back(first);
    rig.wait_ms(20);
    let second = rig.commit("b");
    let partial = rig.replicas[0].keep(Epoch(1), vec![second], vec![Payload::new("who")]).unwrap();
    assert_eq!(partial, end_with(second, &Payload::new("who")));
    let third = rig.commit("whole");
    rig.write("uncommitted");
    assert_eq!(read(finder, first, third), ["b", "whole"]);
    assert!(read(finder, partial, third).is_empty(), "the log does not pass through it");
}

#[test]
fn each_block_is_read_once() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let (meter, block) = (ReadMeter::default(), "x".repeat(10_000));
    let (mut finder, mut from) = (finder(&disk, &meter), Position::default());
    for _ in 0..50 {
        let to = rig.commit(&block);
        assert_eq!(read(&mut finder, std::mem::replace(&mut from, to), to).len(), 1);
    }
    assert!(meter.bytes() < 52 * 10_000, "{}", meter.bytes());
}

#[test]
fn a_log_that_has_been_cut_gives_its_end_and_the_rest_is_found_among_the_unarchived() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit("a");
    let (name, stat) = disk.fs(DIR).list().unwrap().remove(0);
    let mut bytes = vec![0; stat.size as usize];
    disk.fs(DIR).open(&name).unwrap().read_at(0, &mut bytes).unwrap();
    rig.snapshot(&["chunk"]);
    let end = rig.commit("b");
    let finder = &mut finder(&disk, &ReadMeter::default());
    assert_eq!(read(finder, Position::default(), end), ["b"]);

    let kept = unarchived_name(SHARD, &name, stat.stamp.inode).unwrap();
    disk.dir(UNARCHIVED_DIR).create(&kept).unwrap().append(&[&bytes]).unwrap();
    assert_eq!(read(finder, Position::default(), end), ["a", "b"]);
}
