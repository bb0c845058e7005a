//! What a tail holds while one shard cannot commit.

use std::fs::File;
use std::os::unix::fs::MetadataExt;

use tidemark_dpr::{Receipts, Versions};
use tidemark_log::{Footprint, SharedMemory};
use tidemark_store::Store;

use super::*;
use crate::tail::Tail;

const STALLED: ShardId = ShardId(1);

fn open(file: &File) -> Tail {
    Tail::open(Box::new(SharedMemory::map(file.try_clone().unwrap()).unwrap()), Time(0))
}

#[test]
fn a_shard_that_cannot_commit_keeps_no_other_shards_committed_writes_in_the_tail() {
    let file = SharedMemory::create_file().unwrap();
    let mut rig = Rig::without_a_view(usize::MAX);
    rig.worker.requests.budget.disks.limits.extra_bytes = 1 << 30;
    rig.worker.ownership.tail = Some(open(&file));
    rig.serve();
    rig.tell(rig.visitor, ClientToWorker::Hello { client: ClientId(1), cluster: None });
    // A second shard has one version, which never commits.
    let (start, empty) = (Position::default(), (Store::new(0), Receipts::default()));
    let versions = Versions::new(STALLED, 2, Version(0), start);
    let writer = Writer::new(Epoch(1), start, Footprint::default(), 1);
    let mut stalled = Shard::new(STALLED, Epoch(1), empty, versions, writer);
    stalled.tail = Some(Default::default());
    stalled.versions.record(None, Time(0));
    rig.worker.cx.shards.insert(stalled);

    let write = format!("set text {}", "x".repeat(100_000));
    for number in 1..=1000 {
        assert!(rig.ask(number, &write).is_some());
        let shard = rig.worker.cx.shards.get_mut(SHARD).unwrap();
        let version = shard.versions.open();
        shard.seal(Time(0));
        shard.commit(version, &mut Vec::new());
        rig.worker.cx.shards.note_moved_on();
    }
    rig.worker.cx.view.as_mut().unwrap().settings.shards = 2;
    rig.worker.links();
    let taken_mib = file.metadata().unwrap().blocks() >> 11;
    assert!(taken_mib < 20, "{taken_mib} MiB");
    let inherited = open(&file).take_inheritance().unwrap().shards;
    let uncommitted = inherited.iter().filter(|it| it.versions.oldest_uncommitted().is_some());
    assert_eq!(uncommitted.map(|shard| shard.id).collect::<Vec<_>>(), [STALLED]);
}
