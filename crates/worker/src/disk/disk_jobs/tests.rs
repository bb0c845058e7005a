//! Disk jobs on a disk in memory: what shares a sync, and what becomes of the shared log.

use tidemark_dpr::{ClusterId, Epoch, Incarnation, NodeId, Position, Time};
use tidemark_log::Recipient::All;
use tidemark_log::{Footprint, MemDisk, Writer};
use tidemark_proto::{Member, WorkerId};

use super::*;
use crate::Tuning;
use crate::disk::Done;

const NODE: NodeId = NodeId(0);

/// A replica host, and the owners of its shards.
struct Rig {
    disk: MemDisk,
    disks: Disks,
    writers: Vec<Writer>,
    most_disk_jobs: usize,
    write_time: Duration,
    now: Time,
}

fn new_writer() -> Writer {
    let mut writer = Writer::new(Epoch(1), Position::default(), Footprint::default(), 1);
    writer.set_copies(&[NODE], Time(0));
    writer
}

impl Rig {
    fn new(shards: usize, shared_log: SharedLogLimits) -> Rig {
        let config = WorkerConfig {
            cluster_name: String::new(),
            worker: WorkerId { node: NODE, index: 0 },
            member: Member { address: ([127, 0, 0, 1], 1).into(), incarnation: Incarnation(1) },
            node_workers: 1,
            zone: None,
            supervisor: Incarnation(0),
            dead: Vec::new(),
            coordinators: Vec::new(),
            relays: Vec::new(),
            on_disk: Vec::new(),
            disk: Default::default(),
            mark: None,
            tuning: Tuning { shared_log, ..Tuning::default() },
        };
        let (disk, writers) = (MemDisk::new(), (0..shards).map(|_| new_writer()).collect());
        let disks = Disks::new(Arc::new(disk.clone()), &config);
        let (now, write_time) = (Time(0), Duration::ZERO);
        let mut rig = Rig { disk, disks, writers, most_disk_jobs: 0, now, write_time };
        rig.checkpoint(shards);
        rig
    }

    /// The first `busy` shards each persist a small block.
    fn checkpoint(&mut self, busy: usize) {
        self.writers[..busy].iter_mut().for_each(|writer| _ = writer.append(vec![7; 100].into()));
        while self.turn() {}
        for writer in &mut self.writers {
            assert!(writer.is_persisted(writer.tip()));
            writer.commit(writer.tip());
        }
    }

    fn tidy(&mut self) {
        let (shard, work) = (ShardId(0), Work::Tidy { collect: None });
        self.disks.handle_task(DiskTask { cluster: ClusterId(1), shard, work, arrival: 0 });
        self.checkpoint(0);
    }

    fn give_tasks(&mut self) {
        for (shard, writer) in (0..).map(ShardId).zip(&mut self.writers) {
            while let Some((_, job)) = writer.poll_job() {
                let work = Work::Job { origin: None, job };
                self.disks.handle_task(DiskTask { cluster: ClusterId(1), shard, work, arrival: 0 });
            }
        }
    }

    fn turn(&mut self) -> bool {
        self.give_tasks();
        let disk_jobs: Vec<_> = std::iter::from_fn(|| self.disks.poll_disk_job()).collect();
        let count = disk_jobs.len();
        self.most_disk_jobs = self.most_disk_jobs.max(count);
        for disk_job in disk_jobs {
            for (shard, done) in self.disks.handle_finished(disk_job.run(), self.write_time) {
                let (Done::Acks { acks, .. }, writer) = (done.0, &mut self.writers[shard.index()])
                else {
                    panic!("only jobs were given");
                };
                acks.into_iter().for_each(|ack| writer.handle_ack(NODE, ack, self.now));
            }
        }
        count > 0
    }

    fn shared_log_bytes(&self) -> u64 {
        self.disk.dir("spool").list().unwrap().iter().map(|(_, stat)| stat.size).sum()
    }
}

#[test]
fn neither_syncs_nor_threads_grow_with_the_shards() {
    for shards in [2, 50, 500] {
        let mut rig = Rig::new(shards, SharedLogLimits::default());
        let syncs = rig.disk.syncs();
        (0..20).for_each(|_| rig.checkpoint(shards));
        assert_eq!(rig.disk.syncs() - syncs, 20);
        assert!(rig.most_disk_jobs <= 2 * MAX_DISK_JOBS + 2);
    }
}

#[test]
fn a_frozen_disk_keeps_no_blocks_of_a_stream_that_its_owner_has_given_up() {
    let mut rig = Rig::new(1, SharedLogLimits::default());
    let queued_bytes = |rig: &mut Rig, now| {
        rig.writers[0].tick(now);
        while let Some((_, job)) = rig.writers[0].poll_job() {
            let work = Work::Job { origin: None, job };
            rig.disks.handle_task(DiskTask {
                cluster: ClusterId(1),
                shard: ShardId(0),
                work,
                arrival: 0,
            });
        }
        let tasks = &rig.disks.shard_queue(ShardId(0)).tasks;
        tasks.iter().filter_map(DiskTask::job).map(|(_, job)| job.bytes()).sum::<usize>()
    };
    rig.writers[0].append(vec![7; 1 << 20].into());
    assert_eq!(queued_bytes(&mut rig, Time(0)), 1 << 20);
    rig.writers[0].handle_link_down(NODE, Time(0));
    assert_eq!(queued_bytes(&mut rig, Time(0) + std::time::Duration::from_secs(1)), 0);
    rig.checkpoint(1);
}

#[test]
fn a_block_is_acknowledged_before_the_snapshot_that_follows_it_is_synced() {
    let mut rig = Rig::new(1, SharedLogLimits::default());
    rig.writers[0].begin_snapshot(All, Time(0));
    rig.checkpoint(1);
    let (syncs, tip) = (rig.disk.syncs(), rig.writers[0].append(vec![7; 100].into()));
    rig.writers[0].end_snapshot(All, Time(0));
    rig.turn();
    assert!(rig.writers[0].is_persisted(tip));
    assert_eq!(rig.disk.syncs() - syncs, 1);
    assert!(rig.turn() && rig.disk.syncs() - syncs > 1);
}

#[test]
fn a_backlog_waits_in_the_worker_and_not_in_the_disks_queue() {
    let mut rig = Rig::new(12, SharedLogLimits::default());
    rig.most_disk_jobs = 0;
    rig.writers.iter_mut().for_each(|writer| _ = writer.append(vec![7; 4 << 20].into()));
    rig.checkpoint(0);
    assert_eq!(rig.most_disk_jobs, MAX_NODE_WRITING_BYTES / (4 << 20));
}

#[test]
fn a_slow_disk_is_given_a_shorter_queue_until_it_is_quick_again() {
    let mut rig = Rig::new(20, SharedLogLimits::default());
    for (write_ms, limit_bytes) in [(30, MIN_NODE_WRITING_BYTES), (10, MAX_NODE_WRITING_BYTES)] {
        rig.write_time = Duration::from_millis(write_ms);
        for _ in 0..3 {
            rig.most_disk_jobs = 0;
            rig.writers.iter_mut().for_each(|writer| _ = writer.append(vec![7; 1 << 20].into()));
            rig.checkpoint(0);
        }
        assert_eq!(rig.most_disk_jobs, limit_bytes >> 20);
    }
}

#[test]
fn a_backlog_is_written_oldest_first_and_a_little_at_a_time() {
    let mut rig = Rig::new(2, SharedLogLimits::default());
    rig.disks.config.node_workers = 16;
    let mut ends = Vec::new();
    for shard in [0, 0, 0, 1, 0, 1] {
        ends.push((shard, rig.writers[shard].append(vec![7; 1 << 20].into())));
        rig.give_tasks();
    }
    for written in 1..=ends.len() {
        rig.turn();
        let is_persisted = ends.iter().map(|&(shard, end)| rig.writers[shard].is_persisted(end));
        assert!(is_persisted.eq((0..ends.len()).map(|index| index < written)), "{written}");
    }
}

#[test]
fn idle_shards_do_not_keep_the_shared_log_from_shrinking() {
    let limits = SharedLogLimits {
        file_bytes: 16 << 10,
        share_bytes: 8 << 10,
        ..SharedLogLimits::default()
    };
    let mut rig = Rig::new(40, limits);
    rig.checkpoint(40);
    let syncs = rig.disk.syncs();
    for _ in 0..1000 {
        rig.checkpoint(10);
        assert!(rig.shared_log_bytes() < 2 * rig.disks.shared_log_budget_bytes());
    }
    assert!(rig.disk.syncs() - syncs < 1300, "{} syncs", rig.disk.syncs() - syncs);
}

#[test]
fn blocks_are_saved_from_memory_when_the_shared_log_is_deleted() {
    let mut rig = Rig::new(5, SharedLogLimits::default());
    rig.checkpoint(5);
    let mut shared_log = rig.disk.dir("spool");
    shared_log.list().unwrap().iter().for_each(|(name, _)| shared_log.remove(name).unwrap());
    rig.tidy();
    rig.disk.power_loss(0);
    let mut replica =
        tidemark_log::Replica::new(rig.disk.shard(ShardId(4)), ClusterId(1), ShardId(4));
    replica.load(rig.writers[4].tip(), &mut |_| Ok(())).unwrap();
}

#[test]
fn a_block_does_not_wait_behind_other_shards_loads_because_its_open_was_repeated() {
    let mut rig = Rig::new(0, SharedLogLimits::default());
    let mut writer = Writer::new(Epoch(1), Position::default(), Footprint::default(), 1);
    writer.set_copies(&[NODE], Time(0));
    let task =
        |shard, work| DiskTask { cluster: ClusterId(1), shard: ShardId(shard), work, arrival: 0 };
    let job = |job| task(0, Work::Job { origin: None, job });
    let finish = |disks: &mut Disks, writer: &mut Writer, disk_job: DiskJob| {
        for (_, done) in disks.handle_finished(disk_job.run(), Duration::ZERO) {
            let Done::Acks { acks, .. } = done.0 else { panic!("no load is run") };
            acks.into_iter().for_each(|ack| writer.handle_ack(NODE, ack, Time(0)));
        }
    };
    let (tip, (_, open)) = (writer.append(vec![7; 100].into()), writer.poll_job().unwrap());
    rig.disks.handle_task(job(open.clone()));
    let opening = rig.disks.poll_disk_job().unwrap();
    rig.disks.handle_task(job(open));
    (1..=2 * MAX_DISK_JOBS as u16)
        .for_each(|shard| rig.disks.handle_task(task(shard, Work::Read { can_wait: false })));
    while rig.disks.poll_disk_job().is_some() {}

    finish(&mut rig.disks, &mut writer, opening);
    rig.disks.handle_task(job(writer.poll_job().unwrap().1));
    let disk_job = rig.disks.poll_disk_job().unwrap();
    finish(&mut rig.disks, &mut writer, disk_job);
    assert!(writer.is_persisted(tip));
}

/// A volume whose shared log is on a disk of its own.
struct SharedLogApart {
    shared_log: MemDisk,
    rest: MemDisk,
}

impl Volume for SharedLogApart {
    fn dir(&self, name: &str) -> Box<dyn tidemark_log::Fs> {
        if name == "spool" { self.shared_log.dir(name) } else { self.rest.dir(name) }
    }

    fn read_file(&self, name: &str) -> std::io::Result<Vec<u8>> {
        self.rest.read_file(name)
    }

    fn overwrite(&self, name: &str, offset: usize, bytes: &[u8]) -> std::io::Result<()> {
        self.rest.overwrite(name, offset, bytes)
    }

    fn rename(&self, from: &str, to: &str) -> std::io::Result<()> {
        Volume::rename(&self.rest, from, to)
    }
}

#[test]
fn an_unwritable_shared_log_does_not_fail_one_small_block_after_another() {
    let (mut rig, shared_log) = (Rig::new(0, SharedLogLimits::default()), MemDisk::new());
    let volume = SharedLogApart { shared_log: shared_log.clone(), rest: rig.disk.clone() };
    rig.disks = Disks::new(Arc::new(volume), &rig.disks.config);
    rig.writers.resize_with(2, new_writer);
    (0..2).for_each(|_| rig.checkpoint(2));
    shared_log.set_read_only(true);
    let mut failures = 0;
    for _ in 0..5 {
        assert!(rig.writers[0].is_writable());
        let tip = rig.writers[0].append(vec![7; 100].into());
        while rig.turn() {}
        failures += usize::from(!rig.writers[0].is_persisted(tip));
        for _ in 0..100 {
            rig.now = rig.now + std::time::Duration::from_millis(100);
            rig.writers.iter_mut().for_each(|writer| writer.tick(rig.now));
            while rig.turn() {}
        }
        assert!(rig.writers[0].is_persisted(tip));
        rig.tidy();
    }
    assert!(failures <= 1, "{failures} blocks failed before they were persisted");

    // Once it is mended, blocks share its syncs again.
    shared_log.set_read_only(false);
    rig.tidy();
    let syncs = [rig.disk.syncs(), shared_log.syncs()];
    rig.checkpoint(2);
    assert_eq!([rig.disk.syncs(), shared_log.syncs()], [syncs[0], syncs[1] + 1]);
}
