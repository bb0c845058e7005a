//! Bad input is an error, never a panic and never a wrong answer.

mod common;

use common::{DIR, Rig, load, recover, replica};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tidemark_dpr::{NodeId, Position};
use tidemark_log::MemDisk;

/// A copy with a snapshot, the blocks before it and blocks after it.
fn healthy() -> (Rig, MemDisk, Position) {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit("a");
    rig.write("b");
    rig.snapshot(&["one", "two"]);
    rig.write("c");
    let end = rig.write("d");
    (rig, disk, end)
}

fn put(disk: &MemDisk, name: &str, bytes: &[u8]) {
    disk.fs(DIR).remove(name).unwrap();
    disk.fs(DIR).create(name).unwrap().append(&[bytes]).unwrap();
}

fn get(disk: &MemDisk, name: &str) -> Vec<u8> {
    let mut file = disk.fs(DIR).open(name).unwrap();
    let mut bytes = vec![0; file.size() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn files_of_arbitrary_bytes_neither_load_nor_get_in_the_way(
        files in vec(("0{11}[4-9]\\.(log|snap)|[0-9+]{1,22}\\.log|.*", vec(any::<u8>(), 0..9000)), 1..4),
    ) {
        let (_, disk, end) = healthy();
        let bare = MemDisk::new();
        for (name, bytes) in &files {
            put(&bare, name, bytes);
            if disk.fs(DIR).open(name).is_err() {
                put(&disk, name, bytes);
            }
        }
        prop_assert!(load(&mut replica(bare.fs(DIR)), end).is_err());
        prop_assert_eq!(recover(&disk, end).unwrap(), ["one", "two", "c", "d"]);
    }

    #[test]
    fn a_spliced_file_loads_rightly_or_not_at_all(
        edits in vec((any::<Index>(), 0..4usize, 0..160usize, 0..60usize, vec(any::<u8>(), 0..60)), 1..4),
    ) {
        let (_, disk, end) = healthy();
        for (file, sector, within, cut, insert) in edits {
            let (name, _) = file.get(&disk.fs(DIR).list().unwrap()).clone();
            let mut bytes = get(&disk, &name);
            let at = (sector * 4096 + within) % bytes.len();
            bytes.splice(at..bytes.len().min(at + cut), insert);
            put(&disk, &name, &bytes);
        }
        if let Ok(loaded) = load(&mut replica(disk.fs(DIR)), end) {
            prop_assert!(loaded == ["one", "two", "c", "d"] || loaded == ["a", "b", "c", "d"]);
        }
    }
}

#[test]
fn no_garbled_byte_in_a_job_makes_a_position_persisted() {
    let sent = || {
        let (mut rig, disk, _) = healthy();
        let end = rig.writer.append("e".into());
        let frame = postcard::to_stdvec(&rig.writer.poll_job().unwrap().1).unwrap();
        (rig, disk, end, frame)
    };
    for at in 0..sent().3.len() {
        for byte in 0..=u8::MAX {
            let (mut rig, disk, end, mut frame) = sent();
            frame[at] = byte;
            for ack in rig.replicas[0].run(postcard::from_bytes(&frame).into_iter().collect()) {
                rig.writer.handle_ack(NodeId(0), ack, rig.now);
            }
            assert!(!rig.writer.is_persisted(end) || recover(&disk, end).is_ok(), "{at}: {byte}");
        }
    }
}
