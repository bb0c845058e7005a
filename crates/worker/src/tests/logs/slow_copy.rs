//! A shard with a second copy, on another node.

use tidemark_log::{Recipient, Replica};
use tidemark_proto::copy::{Job, Work};

use super::*;

const OTHER: NodeId = NodeId(1);

impl Bench {
    fn writer(&mut self) -> &mut Writer {
        &mut self.rig.worker.cx.shards.get_mut(SHARD).unwrap().writer
    }

    /// Returns the link to the new copy's host.
    fn add_copy(&mut self) -> Link {
        while self.rig.worker.links().poll_action().is_some() {}
        let address = SocketAddr::from(([127, 0, 0, 1], 2));
        let workers = vec![Some(Member { address, incarnation: Incarnation(2) })];
        self.rig.view.layout.nodes.insert(OTHER, Node { workers, is_draining: false });
        self.rig.view.layout.shards.iter_mut().for_each(|it| it.copies.push(OTHER));
        self.wait(1);
        let link_to_it = |action| match action {
            Action::Connect(link, to) if to == address => Some(link),
            _ => None,
        };
        std::iter::from_fn(|| self.rig.worker.links().poll_action()).find_map(link_to_it).unwrap()
    }

    fn take_jobs(&mut self, link: Link) -> Vec<(ShardId, Job)> {
        let sent = std::mem::take(self.rig.worker.links().out(link));
        let jobs = Frames(&sent).filter_map(|frame| {
            let Ok(Frame::Message(message)) = frame else { return None };
            let WorkerToWorker::Job(shard, .., job) = message.decode()? else { return None };
            Some((shard, job))
        });
        jobs.collect()
    }

    fn do_jobs(&mut self, link: Link, replica: &mut Replica) {
        let jobs = self.take_jobs(link).into_iter().map(|(_, job)| job).collect();
        self.do_jobs_of(SHARD, jobs, replica);
    }

    fn do_jobs_of(&mut self, shard: ShardId, jobs: Vec<Job>, replica: &mut Replica) {
        let writer = &mut self.rig.worker.cx.shards.get_mut(shard).unwrap().writer;
        replica.run(jobs).into_iter().for_each(|ack| writer.handle_ack(OTHER, ack, self.now.time));
    }
}

#[test]
fn a_stalled_copy_holds_up_a_snapshot_for_a_quarter_of_a_second() {
    let mut tuning = Tuning::default();
    tuning.log.snapshot_window_bytes = 16 << 10;
    let mut bench = Bench::new(1, tuning);
    let link = bench.add_copy();
    let mut replica = Replica::new(MemDisk::new().fs("shard"), bench.rig.view.cluster, SHARD);
    bench.do_jobs(link, &mut replica);
    (0..512).for_each(|key| assert!(bench.set(0, key, 16 * KIB)));
    let mut steps = 0..1000;
    while !bench.writer().takes_snapshot(Recipient::All, OTHER) {
        steps.next().expect("a snapshot is due");
        bench.do_jobs(link, &mut replica);
        bench.step();
    }
    let mut held_up = Duration::ZERO;
    while !bench.writer().takes_snapshot(Recipient::One(OTHER), OTHER) {
        steps.next().expect("the stalled copy is detached");
        held_up += STEP * bench.writer().slowest_in_snapshot().is_some().into();
        bench.step();
    }
    assert!((240..=260).contains(&held_up.as_millis()), "{held_up:?}");
    bench.wait(2);
    assert!(bench.files(0).iter().all(|(name, _)| name.ends_with(".snap")), "its own log is cut");
}

#[test]
fn a_refills_window_grows_with_the_logs_queue_to_four_times_its_size() {
    for (queued_kib, window_kib) in [(0, 64), (150, 150), (500, 256)] {
        // Its log is never cut, so its files are past the limit at which snapshots stop giving way.
        let mut tuning =
            Tuning { min_log_bytes: u64::MAX, snapshot_chunk_bytes: 14 * KIB, ..Tuning::default() };
        (tuning.snapshot_step_bytes, tuning.log.snapshot_window_bytes) = (KIB, 64 << 10);
        let mut bench = Bench::new(1, tuning);
        (0..2000).for_each(|key| assert!(bench.set(0, key, 250)));
        bench.wait(1);
        // This coordinator commits without reports.
        let shard = bench.rig.worker.cx.shards.get_mut(SHARD).unwrap();
        shard.reported.0 = shard.writer.committed();
        let link = bench.add_copy();
        let mut replica = Replica::new(MemDisk::new().fs("shard"), bench.rig.view.cluster, SHARD);
        bench.do_jobs(link, &mut replica);

        // From here on, neither disk answers.
        (0..queued_kib).for_each(|key| assert!(bench.set(0, key, KIB)));
        for _ in 0..200 {
            bench.now.time = bench.now.time + Duration::from_millis(1);
            bench.rig.worker.tick(bench.now);
        }
        let jobs = bench.take_jobs(link);
        let chunks =
            jobs.iter().map(|(_, job)| job).filter(|job| matches!(job.work, Work::Chunk(_)));
        let sent_kib =
            chunks.map(|job| job.work.bytes().next_multiple_of(4 * KIB)).sum::<usize>() / KIB;
        assert!(sent_kib.abs_diff(window_kib) < 32, "{sent_kib} KiB beside {queued_kib} KiB");
    }
}

#[test]
fn a_refill_that_commits_wait_for_hurries_the_one_under_way_and_passes_those_that_wait() {
    const URGENT: ShardId = ShardId(2);
    let mut bench = Bench::new(3, Tuning::default());
    (0..3 * 256).for_each(|key| assert!(bench.set(key % 3, key, 16 * KIB)));
    bench.wait(1);
    bench.stalled = Some(URGENT);
    assert!(bench.set(URGENT.index(), 0, 1));
    let link = bench.add_copy();
    let (disk, cluster) = (MemDisk::new(), bench.rig.view.cluster);
    let mut replicas: Vec<_> =
        ShardId::all(3).map(|it| Replica::new(disk.shard(it), cluster, it)).collect();

    // The urgent shard's copy is the last to say that it is empty, so another refill has begun by then.
    let (mut jobs, mut begun) = (Vec::new(), Vec::new());
    for step in 0..400 {
        jobs.extend(bench.take_jobs(link));
        for (shard, job) in jobs.extract_if(.., |(shard, _)| *shard != URGENT || step > 2) {
            if matches!(job.work, Work::Chunk(_)) && begun.iter().all(|&(it, _)| it != shard) {
                begun.push((shard, STEP * step));
            }
            bench.do_jobs_of(shard, vec![job], &mut replicas[shard.index()]);
        }
        bench.step();
    }
    assert_eq!(Vec::from_iter(begun.iter().map(|(shard, _)| shard.0)), [0, 2, 1]);
    // At the pace for late commits, the first would take half a second.
    assert!(begun[1].1 < Duration::from_millis(150), "{begun:?}");
}
