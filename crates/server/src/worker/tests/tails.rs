//! What a tail holds while one shard cannot commit.

use std::fs::File;
use std::os::unix::fs::MetadataExt;

use tidemark_dpr::{Receipts, Versions};
use tidemark_log::Footprint;
use tidemark_store::Store;

use super::*;

const STALLED: ShardId = ShardId(1);

fn open(file: &File) -> Tail {
    Tail::open(Box::new(SharedMemory::map(file.try_clone().unwrap()).unwrap()), Time(0))
}

#[test]
fn a_shard_that_cannot_commit_keeps_no_other_shards_committed_writes_in_the_tail() {
    let file = SharedMemory::create_file().unwrap();
    let mut rig = Rig::without_a_view(usize::MAX);
    rig.worker.tail = Some(open(&file));
    rig.serve();
    rig.tell(rig.visitor, Message::Hello { client: ClientId(1), cluster: None });
    // A second shard has one version, which never commits.
    let (start, empty) = (Position::default(), (Store::new(0), Receipts::default()));
    let versions = Versions::new(STALLED, 2, Version(0), start);
    let writer = Writer::new(Tenure(1), start, Footprint::default(), 1);
    let mut stalled = Shard::new(STALLED, Tenure(1), empty, versions, writer);
    stalled.tail = Some(Default::default());
    stalled.versions.record(None, Time(0));
    rig.worker.shards.insert(stalled);

    let write = format!("set text {}", "x".repeat(100_000));
    for number in 1..=1000 {
        assert!(rig.ask(number, &write).is_some());
        let shard = rig.worker.shards.get_mut(SHARD).unwrap();
        let version = shard.versions.open();
        shard.seal(Time(0));
        shard.commit(version, &mut Vec::new());
        rig.worker.shards.note_moved_on();
    }
    rig.worker.view.as_mut().unwrap().settings.shards = 2;
    rig.worker.links();
    let taken_mib = file.metadata().unwrap().blocks() >> 11;
    assert!(taken_mib < 20, "{taken_mib} MiB");
    let inherited = open(&file).take_inheritance().unwrap().shards;
    let uncommitted = inherited.iter().filter(|it| it.versions.oldest_uncommitted().is_some());
    assert_eq!(uncommitted.map(|shard| shard.id).collect::<Vec<_>>(), [STALLED]);
}

/// What a worker saves that has answered one write, and stops while nothing commits.
fn saved_by_a_stop() -> Vec<u8> {
    let mut rig = Rig::serving(usize::MAX);
    assert!(rig.ask(1, "set gold 93").is_some());
    rig.worker.exit = Some(Exit::Stopped);
    let (file, now) = (TailFile::new(std::sync::Arc::new(MemDisk::new()), 0), Now::default());
    file.write(&rig.worker.tail_to_save(now).unwrap(), || {}).unwrap();
    file.read().unwrap()
}

fn started_with(saved: &[u8]) -> Rig {
    let mut rig = Rig::started_as(Incarnation(2), usize::MAX);
    rig.worker = rig.worker.with_saved_tail(saved, Now::default());
    rig
}

#[test]
fn a_saved_tail_with_any_bit_flipped_or_cut_short_is_not_offered() {
    let saved = saved_by_a_stop();
    assert!(started_with(&saved).worker.is_yet_to_adopt());
    for at in 0..saved.len() {
        let mut flipped = saved.clone();
        flipped[at] ^= 1;
        assert!(!started_with(&flipped).worker.is_yet_to_adopt(), "byte {at}");
        assert!(!started_with(&saved[..at]).worker.is_yet_to_adopt(), "{at} bytes");
    }
}

#[test]
fn the_offer_of_another_historys_saved_tail_is_taken_back_before_any_pulse() {
    let is_still_offered = |change: fn(&mut View)| {
        let mut rig = started_with(&saved_by_a_stop());
        rig.view.layout.nodes.values_mut().for_each(|node| node.workers.fill(None));
        change(&mut rig.view);
        rig.tell(rig.coordinator, Message::Lead(Revision(1)));
        rig.announce();
        assert_eq!(rig.worker.uplink.has_leader(), rig.worker.is_yet_to_adopt());
        rig.worker.is_yet_to_adopt()
    };
    assert!(is_still_offered(|view| view.eras.begin(tidemark_wire::EraId(1), &view.frontier)));
    assert!(!is_still_offered(
        |view| view.eras = tidemark_wire::Eras::only(tidemark_wire::EraId(1))
    ));
    assert!(!is_still_offered(|view| view.frontier.worldline = WorldLine(2)));
}
