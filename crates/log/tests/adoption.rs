//! A dead worker's successor saves its blocks without waiting for the only copy to read its files.

mod common;

use common::{DIR, Rig, recover, replica};
use tidemark_dpr::{Epoch, NodeId, Position};
use tidemark_log::{Footprint, MemDisk, ReadMeter, Writer};

const BLOCK_BYTES: usize = 100 << 10;
const BLOCKS: usize = 200;

fn long_log<const N: usize>(needed: usize) -> (Rig, [MemDisk; N]) {
    let (mut rig, disks) = Rig::in_memory(needed);
    rig.commit("pruned");
    rig.snapshot(&["snapshot"]);
    (0..BLOCKS).for_each(|_| _ = rig.commit(&"x".repeat(BLOCK_BYTES)));
    (rig, disks)
}

/// Restarts every copy, and has a successor offer one more block. Gives its end and the bytes read.
fn adopt(rig: &mut Rig, disks: &[MemDisk], needed: usize) -> (Position, u64) {
    let meter = ReadMeter::default();
    rig.replicas = disks.iter().map(|it| replica(it.fs(DIR)).with_meter(meter.clone())).collect();
    let committed = rig.writer.committed();
    rig.writer = Writer::new(Epoch(1), committed, Footprint::default(), needed).adopted(1);
    let end = rig.writer.append("from the tail".into());
    let nodes: Vec<_> = (0..disks.len() as u16).map(NodeId).collect();
    rig.writer.set_copies(&nodes, rig.now);
    rig.pump();
    (end, meter.bytes())
}

#[test]
fn the_only_copy_takes_a_tail_after_reading_only_its_last_records() {
    let (mut rig, disks) = long_log::<1>(1);
    rig.write("from the tail");
    let (end, bytes_read) = adopt(&mut rig, &disks, 1);
    assert!(rig.writer.is_persisted(end));
    assert!(bytes_read < (BLOCKS * BLOCK_BYTES / 10) as u64, "{bytes_read}");

    // Probes find nothing amiss, a commit prunes nothing, and the same process can load it all.
    rig.writer.commit(end);
    rig.wait_ms(3000);
    assert!(rig.writer.is_persisted(end));
    assert_eq!(recover(&disks[0], end).unwrap().len(), BLOCKS + 2);
    assert_eq!(common::load(&mut rig.replicas[0], end).unwrap().len(), BLOCKS + 2);
}

#[test]
fn an_older_or_empty_directory_does_not_take_a_tail() {
    let (mut rig, disks) = long_log::<1>(1);
    let older = disks[0].image();
    rig.commit("the last committed block");
    for image in [older, MemDisk::new().image()] {
        disks[0].restore(image);
        let (end, _) = adopt(&mut rig, &disks, 1);
        rig.wait_ms(1000);
        assert!(!rig.writer.may_commit(end));
    }
}

#[test]
fn with_two_copies_each_verifies_its_files_before_it_counts() {
    let (mut rig, disks) = long_log::<2>(2);
    assert!(disks[1].break_sector(1, |_, name| name.ends_with(".snap")));
    let (end, _) = adopt(&mut rig, &disks, 2);
    assert!(rig.writer.holds(NodeId(0), end) && !rig.writer.holds(NodeId(1), end));
}
