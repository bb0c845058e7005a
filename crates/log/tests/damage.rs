//! One copy, small damage, and no owner left to repair it from memory.

mod common;

use std::ops::Range;

use common::{DIR, Rig, load, recover, replica};
use tidemark_dpr::{Epoch, Position};
use tidemark_log::Recipient::All;
use tidemark_log::{Limits, MemDisk, SECTOR_BYTES};

const SNAPSHOT: &str = "000000000002.snap";
const SEGMENT: &str = "000000000003.log";

fn text(bytes: usize, seed: usize) -> String {
    (0..bytes).map(|at| char::from(b'a' + ((at * at / 7 + seed) % 23) as u8)).collect()
}

/// A disk with a snapshot and then a segment, of payloads with these sizes.
fn written(chunks: &[usize], blocks: &[usize]) -> (MemDisk, Position, Vec<String>) {
    let (mut rig, [disk]) = Rig::in_memory(1);
    let texts: Vec<_> = chunks.iter().chain(blocks).zip(0..).map(|(&n, at)| text(n, at)).collect();
    let (chunks, blocks) = texts.split_at(chunks.len());
    rig.commit("replaced by the snapshot");
    rig.snapshot(&chunks.iter().map(String::as_str).collect::<Vec<_>>());
    blocks.iter().for_each(|block| _ = rig.commit(block));
    // Or a loss of power could bring back the log from before the snapshot.
    disk.fs(DIR).sync_dir().unwrap();
    (disk, rig.writer.tip(), texts)
}

fn copy_of(disk: &MemDisk) -> MemDisk {
    let copy = MemDisk::new();
    copy.restore(disk.image());
    copy
}

fn rotten(disk: &MemDisk, name: &str, place: Range<usize>) -> MemDisk {
    let copy = copy_of(disk);
    copy.rot(DIR, name, |bytes| bytes[place].iter_mut().for_each(|byte| *byte ^= 0x10));
    copy
}

fn size(disk: &MemDisk, name: &str) -> usize {
    disk.fs(DIR).open(name).unwrap().size() as usize
}

/// A new owner, which has loaded `end`.
fn successor(disk: &MemDisk, end: Position) -> Rig {
    let (mut rig, _) = Rig::in_memory::<1>(1);
    rig.replicas[0] = replica(disk.fs(DIR));
    load(&mut rig.replicas[0], end).unwrap();
    rig.take_over(Epoch(2), end, Limits::default());
    rig
}

fn scrub_finds_damage(rig: &mut Rig) -> bool {
    rig.writer.scrub(u64::MAX);
    rig.wait_ms(100);
    rig.writer.needs_refill()
}

#[test]
fn a_bad_sector_under_a_failed_sync_costs_none_of_the_blocks_before_it() {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit("a");
    disk.fail_syncs(true);
    rig.write("b");
    disk.heal();
    disk.break_sector_at(DIR, "000000000001.log", 1);
    rig.wait_ms(3000);
    let c = rig.commit("c");
    assert_eq!(load(&mut replica(disk.fs(DIR)), c).unwrap(), ["a", "b", "c"]);
}

#[test]
fn a_bad_first_sector_is_found_by_a_scrub_and_costs_none_of_the_blocks_after_it() {
    let disk = MemDisk::new();
    let mut rig = successor(&disk, Position::default());
    let a = rig.commit("a");
    disk.break_sector_at(DIR, "000000000001.log", 0);
    assert_eq!(recover(&disk, a).unwrap(), ["a"]);
    assert!(scrub_finds_damage(&mut rig));
}

#[test]
fn a_flipped_bit_anywhere_is_found_by_a_scrub_and_mended_by_a_load() {
    let (disk, end, texts) = written(&[300], &[1, 3950, 200]);
    for name in [SNAPSHOT, SEGMENT] {
        for at in 0..size(&disk, name) {
            let disk = copy_of(&disk);
            let mut rig = successor(&disk, end);
            assert!(!scrub_finds_damage(&mut rig));
            disk.rot(DIR, name, |bytes| bytes[at] ^= 1 << (at % 8));
            assert!(scrub_finds_damage(&mut rig), "{name} at {at}");
            assert!(recover(&disk, end).is_ok_and(|it| it == texts), "{name} at {at}");
        }
    }
}

#[test]
fn a_bit_that_flips_anywhere_while_nobody_runs_calls_for_a_repair() {
    for (blocks, step) in [(&[1, 3950, 200][..], 1), (&[1, 270_000], 997)] {
        let (disk, end, _) = written(&[300], blocks);
        for name in [SNAPSHOT, SEGMENT] {
            for at in (0..size(&disk, name)).step_by(step) {
                let rig = successor(&rotten(&disk, name, at..at + 1), end);
                assert!(rig.writer.needs_refill(), "{name} at {at}");
            }
        }
    }
}

#[test]
fn any_run_of_64_rotten_bytes_in_a_small_write_is_mended() {
    let (disk, end, texts) = written(&[], &[5000]);
    for at in 0..=96 + 5000 - 64 {
        let loaded = recover(&rotten(&disk, SEGMENT, at..at + 64), end);
        assert!(loaded.is_ok_and(|it| it == texts), "at {at}");
    }
}

#[test]
fn a_run_that_reaches_into_the_parity_or_the_next_write_is_mended() {
    // The long write ends just short of a sector's end, and so of its wide parity.
    let long = (0..128).step_by(16).map(|less| (66 * SECTOR_BYTES - 96 - less, 66 * SECTOR_BYTES));
    for (bytes, border) in [(100, 200), (3700, 4096), (3750, 4096)].into_iter().chain(long) {
        let (disk, end, texts) = written(&[], &[bytes, 100]);
        for at in (border - 200..border + 200).step_by(if bytes > 4096 { 7 } else { 1 }) {
            let loaded = recover(&rotten(&disk, SEGMENT, at..at + 64), end);
            assert!(loaded.is_ok_and(|it| it == texts), "{bytes} bytes, at {at}");
        }
    }
}

#[test]
fn any_one_sector_of_a_full_stripe_may_be_unreadable_blank_or_wrong() {
    let blocks = [[10, 9000, 4048, 30_000].repeat(6), vec![270_000]].concat();
    let (disk, end, texts) = written(&[270_000], &blocks);
    // The snapshot's end begins a stripe that is never filled.
    for (name, unfilled) in [(SNAPSHOT, 1), (SEGMENT, 0)] {
        for sector in 0..size(&disk, name) / SECTOR_BYTES - unfilled {
            let place = sector * SECTOR_BYTES..(sector + 1) * SECTOR_BYTES;
            let (unreadable, blank) = (copy_of(&disk), copy_of(&disk));
            unreadable.break_sector_at(DIR, name, sector as u64);
            blank.rot(DIR, name, |bytes| bytes[place.clone()].fill(0));
            for disk in [unreadable, blank, rotten(&disk, name, place)] {
                assert!(recover(&disk, end).is_ok_and(|it| it == texts), "{name}: {sector}");
            }
        }
    }
}

#[test]
fn each_write_is_mended_by_itself() {
    let (disk, end, texts) = written(&[], &[500; 8]);
    disk.rot(DIR, SEGMENT, |bytes| bytes[200..].iter_mut().step_by(4096).for_each(|it| *it = 0));
    assert_eq!(recover(&disk, end).unwrap(), texts);
}

#[test]
fn damage_beyond_the_parity_is_refused() {
    let (disk, end, _) = written(&[], &[1000]);
    for apart in 128..400 {
        let once = rotten(&disk, SEGMENT, 200..201);
        assert!(recover(&rotten(&once, SEGMENT, 200 + apart..201 + apart), end).is_err());
    }
}

#[test]
fn a_copy_that_was_mended_does_not_count_until_it_is_written_again_however_often_that_is_cut_short()
{
    for name in [SNAPSHOT, SEGMENT] {
        let (disk, end, texts) = written(&[300], &[300]);
        let disk = rotten(&disk, name, 60..61);
        for _ in 0..3 {
            let mut rig = successor(&disk, end);
            assert!(!rig.writer.is_persisted(end) && rig.writer.needs_refill());
            rig.writer.begin_snapshot(All, rig.now);
            rig.writer.snapshot_chunk(All, "half".into(), rig.now);
            rig.pump();
            assert_eq!(recover(&disk, end).unwrap(), texts);
        }
        let mut rig = successor(&disk, end);
        rig.snapshot(&["all"]);
        assert!(rig.writer.is_persisted(end));
        assert_eq!((recover(&disk, end).unwrap(), disk.file_count()), (vec!["all".to_owned()], 1));
    }
}

#[test]
fn a_torn_write_that_was_never_committed_calls_for_no_repair_even_if_it_can_be_mended() {
    for sectors in [1, 2] {
        let (mut rig, [disk]) = Rig::in_memory(1);
        let a = rig.commit("a");
        rig.write(&text(300_000, 0));
        disk.rot(DIR, "000000000001.log", |bytes| bytes[8192..][..sectors * 4096].fill(0));
        let mut rig = successor(&disk, a);
        assert!(!scrub_finds_damage(&mut rig) && rig.writer.is_persisted(a));
    }
}
