//! Real files that are deleted, cut short or replaced under a running copy.

mod common;

use std::fs::{self, File};
use std::path::Path;
use std::time::UNIX_EPOCH;

use common::{DIR, Rig, load, replica};
use tidemark_dpr::NodeId;
use tidemark_log::Recipient::All;
use tidemark_log::{DiskFs, MemDisk, SnapshotPhase};
use tidemark_proto::CopyState;

const MEDDLINGS: [fn(&Path); 4] = [delete, cut_short, swap, overwrite];

fn delete(path: &Path) {
    fs::remove_file(path).unwrap();
}

fn cut_short(path: &Path) {
    File::options().write(true).open(path).unwrap().set_len(0).unwrap();
}

/// The file itself lives on under another name, so writes to it go on working.
fn swap(path: &Path) {
    let size = path.metadata().unwrap().len();
    fs::rename(path, path.with_extension("aside")).unwrap();
    File::create(path).unwrap().set_len(size + (1 << 20)).unwrap();
}

/// As `cp -p` would, from an old backup.
fn overwrite(path: &Path) {
    let size = path.metadata().unwrap().len();
    let file = File::create(path).unwrap();
    file.set_len(size).and_then(|()| file.set_modified(UNIX_EPOCH)).unwrap();
}

/// Harms the file that holds `text` in a copy that writes every `gap_ms`, and has it refilled.
fn story(meddle: fn(&Path), text: &str, gap_ms: u64) {
    let dir = tempfile::tempdir().unwrap();
    let on_disk = || replica(Box::new(DiskFs::new(dir.path().to_owned())));
    let mut rig = Rig::new(vec![on_disk(), replica(MemDisk::new().fs(DIR))], 1);
    rig.commit("pruned");
    rig.snapshot(&["in the snapshot"]);
    rig.commit("in the open segment");
    let holds_text = |path: &_| String::from_utf8_lossy(&fs::read(path).unwrap()).contains(text);
    let mut paths = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
    meddle(&paths.find(holds_text).unwrap());

    for _ in 0..1200 / gap_ms {
        rig.wait_ms(gap_ms);
        rig.commit("more");
    }
    assert!(!rig.writer.holds(NodeId(0), rig.writer.tip()) && rig.writer.needs_refill());
    rig.snapshot(&["all"]);
    let tip = rig.commit("last");
    assert_eq!(rig.state(0), CopyState::Current);
    assert_eq!(load(&mut on_disk(), tip).unwrap(), ["all", "last"]);
}

#[test]
fn a_copy_that_loses_an_old_file_stops_counting_and_is_refilled_whether_busy_or_idle() {
    for meddle in MEDDLINGS {
        story(meddle, "in the snapshot", 100);
        story(meddle, "in the snapshot", 1200);
    }
}

#[test]
fn writing_to_a_segment_does_not_hide_that_it_was_deleted_cut_short_or_swapped() {
    for meddle in [delete, cut_short, swap] {
        story(meddle, "in the open segment", 100);
    }
}

#[test]
fn a_copys_own_writes_are_not_taken_for_meddling() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::new(vec![replica(Box::new(DiskFs::new(dir.path().to_owned())))], 1);
    for _ in 0..3 {
        rig.commit("a");
        rig.writer.begin_snapshot(All, rig.now);
        rig.writer.snapshot_chunk(All, "A".into(), rig.now);
        rig.commit("b");
        // A stream that reopened would have lost its snapshot.
        rig.wait_ms(1100);
        assert_eq!(rig.writer.snapshot_phase(All), SnapshotPhase::WantsChunk);
        rig.writer.end_snapshot(All, rig.now);
    }
}
