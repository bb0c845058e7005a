//! What a mirror sends to copies, and what a replica host and an owner hold for them.

use tidemark_dpr::MirrorStream;
use tidemark_proto::{Keep, Pieces, StopMirror, ToMirror};

use super::*;
use crate::tail::put_work;

const SHARDS: usize = 32;
const MIB: usize = 1 << 20;

impl Rig {
    /// It keeps every shard's one copy, and its visitor is an owner or a mirror.
    fn visited_by_a_worker() -> Rig {
        let mut rig = Rig::limited(SHARDS);
        rig.tell(rig.visitor, WorkerToWorker::JobsFor(rig.view.cluster, Incarnation(1)));
        while rig.worker.links().poll_action().is_some() {}
        rig
    }

    fn stream(&self, number: u64) -> MirrorStream {
        let epoch = self.view.layout.shards[0].epoch;
        MirrorStream { worldline: WorldLine(1), epoch, number, mirror: Incarnation(1) }
    }

    fn keeps_on(&mut self, link: Link) -> Vec<Keep> {
        let sent = std::mem::take(self.worker.links().out(link));
        let keeps = Frames(&sent).filter_map(|frame| {
            let Ok(Frame::Message(message)) = frame else { return None };
            let ToMirror::Keep(keep) = message.decode()? else { return None };
            Some(keep)
        });
        keeps.collect()
    }

    /// Has it stop a stream of 1 MiB for each shard. Returns its link to their copies, if it opens one.
    fn stop_streams(&mut self, before: impl FnOnce(&mut Rig)) -> Option<Link> {
        let streams: Vec<_> = ShardId::all(SHARDS).map(|shard| (shard, self.stream(1))).collect();
        for &(shard, stream) in &streams {
            self.tell(self.visitor, ToMirror::Begin(shard, stream, Position::default()));
            let (mut records, mut frame) = (Vec::new(), Vec::new());
            put_work(&mut records, shard, Version(1), [MIB, 0]);
            records.resize(records.len() + MIB, 0);
            Pieces(&records).encode(&mut frame);
            self.worker.handle_event(Now::default(), Event::Received(self.visitor, frame.into()));
        }
        before(self);
        self.tell(
            self.coordinator,
            CoordinatorToNode::StopMirror(StopMirror { streams, insists: true }),
        );
        let mut actions = std::iter::from_fn(|| self.worker.links().poll_action());
        actions.find_map(|it| if let Action::Connect(link, _) = it { Some(link) } else { None })
    }

    /// Answers each with the position that `held` picks, and returns what is sent next.
    fn answer_keeps(
        &mut self,
        link: Link,
        keeps: &[Keep],
        held: impl Fn(&Keep) -> Position,
    ) -> Vec<Keep> {
        for keep in keeps {
            self.tell(link, FromMirror::Kept(keep.shard, keep.stream, Some(held(keep))));
        }
        self.worker.tend(Now::default());
        self.keeps_on(link)
    }
}

#[test]
fn a_mirror_sends_a_copy_only_what_it_lacks_and_a_window_at_a_time() {
    let mut rig = Rig::visited_by_a_worker();
    let link = rig.stop_streams(|_| {}).unwrap();
    let questions = rig.keeps_on(link);
    assert!(questions.len() == SHARDS && questions.iter().all(|it| it.blocks.is_empty()));
    let end = questions[0].positions[1];
    let mut keeps = rig.answer_keeps(link, &questions, |it| it.positions[it.shard.index() % 2]);
    for _ in 0..2 {
        assert!(keeps.len() == 8 && keeps.iter().all(|it| it.shard.index() % 2 == 0));
        keeps = rig.answer_keeps(link, &keeps, |_| end);
    }
    assert!(keeps.is_empty());
}

#[test]
fn a_stream_that_has_ended_and_is_committed_needs_no_copy() {
    let link = Rig::visited_by_a_worker().stop_streams(|rig| {
        rig.worker.handle_event(Now::default(), Event::Closed(rig.visitor));
        rig.view.frontier.cut = [Version(1); SHARDS].into_iter().collect();
        rig.announce();
    });
    assert_eq!(link, None);
}

#[test]
fn a_disk_that_hangs_is_given_one_mirrors_blocks_for_a_shard_however_many_streams_end() {
    let mut rig = Rig::visited_by_a_worker();
    let tasks_for = |rig: &mut Rig, numbers: std::ops::Range<u64>| {
        for number in numbers {
            let (stream, revision) = (rig.stream(number), rig.view.revision);
            let (positions, blocks) = (vec![Position::default()], Vec::new());
            rig.tell(
                rig.visitor,
                ToMirror::Keep(Keep { shard: SHARD, stream, revision, positions, blocks }),
            );
        }
        let tasks = std::iter::from_fn(|| rig.worker.poll_disk());
        tasks.filter(|it| matches!(it.work, disk::Work::Keep { .. })).collect::<Vec<_>>()
    };
    let hung = tasks_for(&mut rig, 1..100);
    assert_eq!(hung.len(), 1);
    for done in ShardDisk::new(MemDisk::new().fs("shard")).run(hung) {
        rig.worker.handle_disk(Now::default(), SHARD, done);
    }
    assert_eq!(tasks_for(&mut rig, 100..101).len(), 1);
}

#[test]
fn all_shards_together_keep_an_eighth_of_the_memory_limit_for_a_copy_that_is_away() {
    let mut rig = Rig::visited_by_a_worker();
    rig.worker.limit_memory(Some(128 * MIB));
    let mut most = 0;
    for _ in 0..8 {
        for shard in rig.worker.cx.shards.iter_mut() {
            let end = shard.writer.append(vec![1; MIB / 4].into());
            shard.writer.commit(end);
        }
        rig.announce();
        most = most
            .max(rig.worker.cx.shards.iter().map(|it| it.writer.retained_bytes() as usize).sum());
    }
    assert!((15 * MIB..=16 * MIB).contains(&most), "{most} bytes");
}
