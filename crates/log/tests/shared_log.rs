//! Many shards that share one sync, and what the next process finds.

mod common;

use std::io;
use std::sync::Arc;

use common::{CLUSTER, load};
use tidemark_dpr::{Epoch, Incarnation, NodeId, Position, ShardId, Time};
use tidemark_log::Recipient::All;
use tidemark_log::{
    BlockFinder, Footprint, Fs, LoadError, MemDisk, ReadFile, ReadMeter, Replica, SharedLog,
    SharedLogDir, SharedLogId, SharedLogLimits, Stat, Volume, WriteFile, Writer,
};
use tidemark_proto::copy::Payload;
use tidemark_proto::{CopyState, Job};

const NODE: NodeId = NodeId(0);
const SHARDS: usize = 20;

/// A worker that owns every shard.
struct Process {
    shared_log_dir: SharedLogDir,
    shared_log: SharedLog,
    disk: MemDisk,
    shards: Vec<(Writer, Replica)>,
    now: Time,
}

impl Process {
    fn idle(disk: &MemDisk, worker: u16, incarnation: u64) -> Process {
        let id = SharedLogId { cluster: CLUSTER, worker, incarnation: Incarnation(incarnation) };
        let limits = SharedLogLimits { file_bytes: 8192, ..SharedLogLimits::default() };
        let shared_log_dir = SharedLogDir::new(Arc::new(disk.clone()), id, limits);
        let shared_log = SharedLog::new(shared_log_dir.clone());
        Process { shared_log_dir, shared_log, disk: disk.clone(), shards: Vec::new(), now: Time(0) }
    }

    fn founding(disk: &MemDisk) -> Process {
        let mut process = Process::idle(disk, 1, 1);
        for shard in 0..SHARDS {
            let mut replica = process.replica(shard);
            load(&mut replica, Position::default()).unwrap();
            let mut writer = Writer::new(Epoch(1), Position::default(), Footprint::default(), 1);
            writer.set_copies(&[NODE], Time(0));
            process.shards.push((writer, replica));
        }
        process.pump();
        process
    }

    fn replica(&self, shard: usize) -> Replica {
        let shard = ShardId(shard as u16);
        Replica::new(self.disk.shard(shard), CLUSTER, shard)
            .with_shared_log_dir(self.shared_log_dir.clone())
    }

    fn pump(&mut self) {
        let (mut writers, mut batches) = (Vec::new(), Vec::new());
        for (writer, replica) in &mut self.shards {
            let jobs: Vec<Job> = std::iter::from_fn(|| Some(writer.poll_job()?.1)).collect();
            if replica.can_stage(&jobs) {
                writers.push(writer);
                batches.push((replica, jobs));
            } else {
                replica
                    .run(jobs)
                    .into_iter()
                    .for_each(|ack| writer.handle_ack(NODE, ack, self.now));
            }
        }
        for (writer, acks) in
            writers.into_iter().zip(Replica::run_staged(&mut self.shared_log, batches))
        {
            acks.into_iter().for_each(|ack| writer.handle_ack(NODE, ack, self.now));
        }
    }

    /// Each shard writes `text` and its number. Returns where those that are persisted end.
    fn checkpoint(&mut self, text: &str) -> Vec<Position> {
        for (shard, (writer, _)) in self.shards.iter_mut().enumerate() {
            writer.append(format!("{text}{shard}").into());
        }
        self.pump();
        let writers = self.shards.iter().map(|(writer, _)| writer);
        writers.filter(|writer| writer.is_persisted(writer.tip())).map(Writer::tip).collect()
    }

    fn tidy(&mut self) -> bool {
        self.shared_log.release(self.shards.iter().filter_map(|(_, replica)| replica.pin()).min());
        self.shared_log.tidying().collect(1, SHARDS).unwrap();
        self.shared_log.tidying().tidy_own().unwrap()
    }
}

fn shared_log_files(disk: &MemDisk) -> Vec<String> {
    disk.dir("spool").list().unwrap().into_iter().map(|(name, _)| name).collect()
}

fn blocks(texts: &[&str], shard: usize) -> Vec<String> {
    texts.iter().map(|text| format!("{text}{shard}")).collect()
}

#[test]
fn one_sync_saves_a_small_block_of_every_shard_through_a_power_cut() {
    for seed in 0..20 {
        let disk = MemDisk::new();
        let (mut process, syncs) = (Process::founding(&disk), disk.syncs());
        let tips = ["a", "b", "c"].map(|text| process.checkpoint(text));
        assert_eq!((tips[2].len(), disk.syncs() - syncs), (SHARDS, 3));
        disk.power_loss(seed);
        let successor = Process::idle(&disk, 0, 2);
        for (shard, &tip) in tips[2].iter().enumerate() {
            assert_eq!(
                load(&mut successor.replica(shard), tip).unwrap(),
                blocks(&["a", "b", "c"], shard)
            );
        }
    }
}

#[test]
fn blocks_that_a_snapshot_has_replaced_are_not_filed_again_after_a_crash() {
    for is_owner in [true, false] {
        let disk = MemDisk::new();
        let mut process = Process::founding(&disk);
        let file_bytes = || -> u64 {
            disk.shard(ShardId(0)).list().unwrap().iter().map(|(_, stat)| stat.size).sum()
        };
        let replaced = (0..10).map(|_| process.checkpoint(&"a".repeat(20_000))[0]).last().unwrap();
        process.shards[0].0.commit(replaced);
        process.shards[0].0.begin_snapshot(All, process.now);
        process.pump();
        process.shards[0].0.snapshot_chunk(All, "all".into(), process.now);
        process.shards[0].0.end_snapshot(All, process.now);
        (0..3).for_each(|_| process.pump());
        let tip = process.checkpoint("b")[0];
        assert!(file_bytes() < 50_000, "the log was cut");

        let mut successor = Process::idle(&disk, 0, 2);
        let mut replica = successor.replica(0);
        if is_owner {
            load(&mut replica, tip).unwrap();
        } else {
            let mut writer = Writer::new(Epoch(2), tip, Footprint::default(), 1);
            writer.set_copies(&[NODE], Time(0));
            successor.shards.push((writer, replica));
            successor.pump();
        }
        assert!(file_bytes() < 50_000, "{} bytes, as owner: {is_owner}", file_bytes());
        let mut alone = Replica::new(disk.shard(ShardId(0)), CLUSTER, ShardId(0));
        assert_eq!(load(&mut alone, tip).unwrap(), ["all", "b0"]);
    }
}

#[test]
fn a_large_block_is_written_once_and_after_those_that_were_staged() {
    let disk = MemDisk::new();
    let mut process = Process::founding(&disk);
    process.checkpoint("a");
    let (staged_bytes, large) = (process.shared_log.bytes(), "b".repeat(40_000));
    let tips = process.checkpoint(&large);
    assert_eq!(process.shared_log.bytes(), staged_bytes);
    let mut without_a_shared_log_dir = Replica::new(disk.shard(ShardId(3)), CLUSTER, ShardId(3));
    assert_eq!(load(&mut without_a_shared_log_dir, tips[3]).unwrap(), blocks(&["a", &large], 3));
}

#[test]
fn a_shared_log_file_stays_until_the_last_of_its_blocks_is_filed() {
    let disk = MemDisk::new();
    let mut process = Process::founding(&disk);
    let _ = ["a", "b", "c", "d", "e"].map(|text| process.checkpoint(text));
    for shard in 0..SHARDS {
        assert!(process.tidy());
        assert_eq!(shared_log_files(&disk).len(), 3);
        process.shards[shard].1.file_staged().unwrap();
    }
    assert!(process.tidy());
    assert_eq!(shared_log_files(&disk).len(), 1);
}

#[test]
fn a_dead_workers_shared_log_stays_until_no_shard_needs_it_even_if_its_index_is_gone() {
    let disk = MemDisk::new();
    let tips = Process::founding(&disk).checkpoint("a");
    let mut successor = Process::idle(&disk, 0, 2);
    for (shard, &tip) in tips.iter().enumerate() {
        successor.tidy();
        assert_eq!(load(&mut successor.replica(shard), tip).unwrap(), blocks(&["a"], shard));
    }
    successor.tidy();
    assert_eq!(shared_log_files(&disk), [""; 0]);
    disk.power_loss(0);
    assert_eq!(load(&mut Process::idle(&disk, 0, 3).replica(7), tips[7]).unwrap(), ["a7"]);
}

#[test]
fn a_living_workers_shared_log_is_not_anothers_to_collect() {
    let disk = MemDisk::new();
    let mut process = Process::founding(&disk);
    process.checkpoint("a");
    process.shards.iter_mut().for_each(|(_, replica)| replica.let_go());
    Process::idle(&disk, 0, 2).shared_log.tidying().collect(2, SHARDS).unwrap();
    assert_eq!(shared_log_files(&disk).len(), 1);
}

#[test]
fn a_shard_that_is_let_go_is_whole_in_its_own_directory() {
    let disk = MemDisk::new();
    let mut process = Process::founding(&disk);
    let tips = process.checkpoint("a");
    process.shards[4].1.let_go();
    shared_log_files(&disk).iter().for_each(|name| disk.dir("spool").remove(name).unwrap());
    let successor = Process::idle(&disk, 0, 2);
    assert_eq!(load(&mut successor.replica(4), tips[4]).unwrap(), ["a4"]);
    assert!(matches!(load(&mut successor.replica(5), tips[5]), Err(LoadError::Behind { .. })));
}

#[test]
fn a_shard_that_is_let_go_on_a_full_disk_is_left_for_its_successor_to_file() {
    let disk = MemDisk::new();
    let mut process = Process::founding(&disk);
    let tips = process.checkpoint("a");
    let replica = &mut process.shards[4].1;
    disk.set_full(true);
    replica.let_go();
    disk.heal();
    let bytes = disk.bytes_used();
    replica.file_staged().unwrap();
    assert_eq!((replica.pin(), disk.bytes_used()), (Some(1), bytes));
    assert_eq!(load(&mut Process::idle(&disk, 0, 2).replica(4), tips[4]).unwrap(), ["a4"]);
    replica.file_staged().unwrap();
    assert_eq!(replica.pin(), None);
}

#[test]
fn a_paused_worker_acknowledges_nothing_for_a_shard_that_another_has_taken_over() {
    let disk = MemDisk::new();
    let mut paused = Process::founding(&disk);
    let tips = paused.checkpoint("a");
    assert_eq!(load(&mut Process::idle(&disk, 0, 2).replica(0), tips[0]).unwrap(), ["a0"]);
    assert_eq!(paused.checkpoint("b").len(), SHARDS - 1);
    assert!(matches!(paused.shards[0].0.copies().next().unwrap().state, CopyState::Failed(_)));
}

#[test]
fn after_a_failed_sync_or_a_full_disk_the_blocks_are_written_again_elsewhere() {
    for spoil in [MemDisk::fail_syncs, MemDisk::set_full] {
        let disk = MemDisk::new();
        let mut process = Process::founding(&disk);
        process.checkpoint("a");
        spoil(&disk, true);
        assert_eq!(process.checkpoint("b"), []);
        disk.heal();
        process.now = Time(1_000_000_000);
        process.shards.iter_mut().for_each(|(writer, _)| writer.tick(process.now));
        process.pump();
        let tips = process.checkpoint("c");
        disk.power_loss(0);
        let loaded = load(&mut Process::idle(&disk, 0, 2).replica(9), tips[9]);
        assert_eq!(loaded.unwrap(), blocks(&["a", "b", "c"], 9));
    }
}

#[test]
fn a_shared_log_file_that_is_deleted_behind_its_back_is_noticed() {
    let disk = MemDisk::new();
    let mut process = Process::founding(&disk);
    process.checkpoint("a");
    disk.dir("spool").remove(&shared_log_files(&disk)[0]).unwrap();
    assert!(!process.tidy());
}

#[test]
fn a_shared_log_file_that_is_replaced_by_one_as_large_is_noticed() {
    for victim in 0..2 {
        let disk = MemDisk::new();
        let mut process = Process::founding(&disk);
        let _ = ["a", "b", "c"].map(|text| process.checkpoint(text));
        assert!(process.tidy());
        let (mut intruder, name) = (disk.dir("spool"), &shared_log_files(&disk)[victim]);
        intruder.remove(name).unwrap();
        intruder.create(name).unwrap().append(&[&[0; 8192]]).unwrap();
        assert!(!process.tidy());
    }
}

#[test]
fn blocks_stop_counting_if_their_marker_goes_or_their_shared_log_goes_and_they_cannot_be_filed() {
    for (dir, is_lost) in [("shard-4", true), ("spool", true), ("shard-5", false)] {
        let disk = MemDisk::new();
        let mut process = Process::founding(&disk);
        let tip = process.checkpoint("a")[4];
        let mut intruder = disk.dir(dir);
        for (name, _) in intruder.list().unwrap() {
            if dir == "spool" || name.ends_with(".spool") {
                intruder.remove(&name).unwrap();
            }
        }
        if dir != "shard-4" {
            disk.set_full(true);
            process.shards[4].1.file_staged().unwrap_err();
        }
        process.now = Time(1_100_000_000);
        process.shards[4].0.tick(process.now);
        process.pump();
        process.pump();
        assert_eq!(process.shards[4].0.is_persisted(tip), !is_lost, "{dir}");
    }
}

#[test]
fn what_was_staged_during_a_refill_that_never_ended_is_not_filed() {
    let disk = MemDisk::new();
    let mut process = Process::founding(&disk);
    let (writer, _) = &mut process.shards[4];
    let elsewhere = Position { offset: 100, checksum: 1 };
    *writer = Writer::new(Epoch(2), elsewhere, Footprint::default(), 1);
    writer.set_copies(&[NODE], Time(0));
    for attempt in 1..=5 {
        process.pump();
        process.shards[4].0.begin_snapshot(All, process.now);
        process.pump();
        process.checkpoint("a");
        process.checkpoint("b");
        assert!(process.shards[4].1.pin().is_some());
        process.shards[4].0.handle_link_down(NODE, process.now);
        process.now = Time(attempt * 100_000_000);
        process.shards[4].0.tick(process.now);
    }
    process.pump();
    process.shards[4].1.let_go();
    assert_eq!(disk.shard(ShardId(4)).list().unwrap(), []);
}

#[test]
fn a_marker_stays_until_the_copy_is_known_to_be_whole_without_its_shared_log() {
    for is_committed in [true, false] {
        let disk = MemDisk::new();
        let tip = Process::founding(&disk).checkpoint("a")[0];
        disk.misread(Some(".log"));
        // A successor opens a stream for a tail, and has loaded nothing. If the block is not yet
        // committed, the report that its predecessor made may still commit it.
        let mut migration_target = Process::idle(&disk, 1, 2);
        let base = if is_committed { tip } else { Position::default() };
        let mut writer = Writer::new(Epoch(1), base, Footprint::default(), 1).with_generation(1);
        writer.append("a0".into());
        writer.set_copies(&[NODE], Time(0));
        migration_target.shards.push((writer, migration_target.replica(0)));
        migration_target.pump();
        disk.misread(None);
        assert_eq!(load(&mut Process::idle(&disk, 1, 3).replica(0), tip).unwrap(), ["a0"]);
    }
}

#[test]
fn a_bad_sector_in_a_shared_log_costs_no_other_block_and_a_flipped_bit_costs_none() {
    let disk = MemDisk::new();
    let mut process = Process::founding(&disk);
    let [tips, _] = ["a", "b"].map(|text| process.checkpoint(text));
    let [file] = &shared_log_files(&disk)[..] else { panic!("two writes fill one file") };
    disk.break_sector_at("spool", file, 1);
    disk.rot("spool", file, |bytes| bytes[500] ^= 1);
    let successor = Process::idle(&disk, 0, 2);
    for (shard, &tip) in tips.iter().enumerate() {
        assert_eq!(load(&mut successor.replica(shard), tip).unwrap(), blocks(&["a"], shard));
    }
}

/// A copy's directory on a node with an archive. Its segments stay where they are.
struct Keeping(Box<dyn Fs>);

impl Fs for Keeping {
    fn keeps_unarchived(&self) -> bool {
        true
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        if name.ends_with(".log") { Ok(()) } else { self.0.remove(name) }
    }

    fn location(&self) -> String {
        self.0.location()
    }

    fn list(&mut self) -> io::Result<Vec<(String, Stat)>> {
        self.0.list()
    }

    fn create(&mut self, name: &str) -> io::Result<Box<dyn WriteFile>> {
        self.0.create(name)
    }

    fn open(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        self.0.open(name)
    }

    fn sync_dir(&mut self) -> io::Result<()> {
        self.0.sync_dir()
    }

    fn remove_dir(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&mut self) -> Option<u64> {
        None
    }
}

#[test]
fn the_archive_finds_a_staged_block_even_after_its_copy_and_shared_log_are_deleted() {
    let (disk, shard) = (MemDisk::new(), ShardId(3));
    let process = &mut Process::founding(&disk);
    let tip = ["a", "b"].map(|text| process.checkpoint(text))[1][3];
    let find = || {
        let mut finder = BlockFinder::new(Arc::new(disk.clone()), CLUSTER, ReadMeter::default());
        let mut found = Vec::new();
        let mut give = |_, block: Payload| {
            found.push(String::from_utf8_lossy(&block.bytes).into_owned());
            Ok(())
        };
        finder.begin_round();
        finder.read(shard, Position::default(), tip, &mut give).map(|()| found).unwrap()
    };
    assert_eq!(find(), blocks(&["a", "b"], 3));

    let copy = Replica::new(Box::new(Keeping(disk.shard(shard))), CLUSTER, shard);
    copy.with_shared_log_dir(Process::idle(&disk, 1, 2).shared_log_dir).discard().unwrap();
    shared_log_files(&disk).iter().for_each(|name| disk.dir("spool").remove(name).unwrap());
    assert_eq!(find(), blocks(&["a", "b"], 3));
}
