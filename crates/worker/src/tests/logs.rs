//! One worker whose disk answers at once, and whose logs must be kept short and sound.

use tidemark_command::{shard_of, slot_of};
use tidemark_log::Volume;

use super::*;

mod chains;
mod slow_copy;

const STEP: Duration = Duration::from_millis(5);
const KIB: usize = 1 << 10;
const MIB: u64 = 1 << 20;

/// It plays a coordinator that commits whatever may be.
struct Bench {
    rig: Rig,
    disk: MemDisk,
    disks: Vec<ShardDisk>,
    now: Now,
    serial: u64,
    /// How often a command is sent before it is given up.
    tries: usize,
    /// Unset to play another shard whose block finds no room, so that nothing is committed.
    commits: bool,
    /// The disk does none of this shard's tasks.
    stalled: Option<ShardId>,
}

impl Bench {
    fn new(shards: usize, tuning: Tuning) -> Bench {
        let mut rig = Rig::serving(usize::MAX);
        rig.worker = Worker::new(WorkerConfig { tuning, ..rig.worker.cx.config }, Now::default());
        rig.worker.tick(Now::default());
        let Some(Action::Connect(coordinator, _)) = rig.worker.links().poll_action() else {
            panic!("a worker first calls its coordinator")
        };
        (rig.coordinator, rig.visitor) = (coordinator, rig.worker.links().accept());
        rig.worker.handle_event(Now::default(), Event::Accepted(rig.visitor, Trust::Peer));
        rig.view = founded(rig.worker.cx.config.member);
        rig.view.layout.shards = vec![rig.view.layout.shards[0].clone(); shards];
        (rig.view.settings.shards, rig.view.frontier) = (shards, Frontier::new(shards));
        rig.tell(coordinator, CoordinatorToNode::Lead(Revision(1)));
        rig.announce();

        let disk = MemDisk::new();
        let disks = ShardId::all(shards).map(|shard| ShardDisk::new(disk.shard(shard))).collect();
        let (now, serial, stalled) = Default::default();
        let mut bench = Bench { rig, disk, disks, now, serial, tries: 400, commits: true, stalled };
        (0..3).for_each(|_| bench.step());
        bench.rig.view.layout.shards.iter_mut().for_each(|it| it.phase = Phase::Serving);
        bench.step();
        let hello = ClientToWorker::Hello { client: ClientId(1), cluster: None };
        bench.tell(bench.rig.visitor, hello);
        bench
    }

    fn tell(&mut self, link: Link, message: impl Message) {
        self.rig.worker.handle_event(self.now, Event::Received(link, message.to_frame()));
    }

    fn step(&mut self) {
        for _ in 0..5 {
            self.now.time = self.now.time + STEP / 5;
            self.rig.worker.tick(self.now);
            while let Some(task) = self.rig.worker.poll_disk() {
                let shard = task.shard;
                if self.stalled == Some(shard) {
                    continue;
                }
                for done in self.disks[shard.index()].run(vec![task]) {
                    self.rig.worker.handle_disk(self.now, shard, done);
                }
            }
        }
        let Rig { worker, view, coordinator, .. } = &mut self.rig;
        for shard in worker
            .cx
            .shards
            .iter()
            .filter(|it| self.commits && it.writer.may_commit(it.writer.tip()))
        {
            view.frontier.cut[shard.id] = Version(shard.versions.open().0 - 1);
        }
        view.revision.0 += 1;
        worker.links().out(*coordinator).clear();
        let (coordinator, feed) = (*coordinator, Feed::Whole(Box::new(view.clone())));
        self.tell(coordinator, CoordinatorToNode::Feed(feed));
        // It answers every renewal so far, as a lease that the wall clock has ended needs a new one.
        let renewal =
            RenewalRequest { number: u32::MAX.into(), sent: self.now.time, is_urgent: false };
        self.tell(coordinator, CoordinatorToNode::Grant(renewal));
    }

    fn wait(&mut self, seconds: u64) {
        (0..seconds * 200).for_each(|_| self.step());
    }

    /// Sends a command until it runs, for up to two seconds. Says whether it did. Its key is given
    /// a tag of that shard.
    fn run(&mut self, shard: usize, words: &[&[u8]]) -> bool {
        self.serial += 1;
        let (template, mut commands, mut bytes) = (self.rig.request(1, "ping"), vec![], vec![]);
        let Some(Ok(Frame::Request(template))) = Frames(&template).next() else { unreachable!() };
        let is_here =
            |tag: &String| shard_of(slot_of(tag.as_bytes()), self.disks.len()).index() == shard;
        let tag = (0..).map(|number| format!("{{{number}}}")).find(is_here).unwrap();
        let keys = match words[0] {
            b"flushall" | b"keys" => 1..1,
            b"copy" | b"rename" => 1..3,
            b"del" | b"unlink" => 1..words.len(),
            _ => 1..2,
        };
        let mut words: Vec<_> = words.iter().map(|word| word.to_vec()).collect();
        words[keys].iter_mut().for_each(|key| *key = [tag.as_bytes(), key].concat());
        encode_command(&mut commands, &words.iter().map(Vec::as_slice).collect::<Vec<_>>());
        let (shard, serial) = (ShardId(shard as u16), self.serial);
        Request { shard, serial, token: None, commands: &commands, ..template }.encode(&mut bytes);
        (0..self.tries).any(|_| {
            let replies = self.rig.turn_at(self.now, std::slice::from_ref(&bytes));
            let has_run = matches!(replies[0].0, Outcome::Ran(_));
            if !has_run {
                self.step();
            }
            has_run
        })
    }

    fn set(&mut self, shard: usize, key: usize, bytes: usize) -> bool {
        let value = vec![self.serial as u8; bytes];
        self.run(shard, &[b"set", key.to_string().as_bytes(), &value])
    }

    fn files(&self, shard: usize) -> Vec<(String, u64)> {
        let files = self.disk.shard(ShardId(shard as u16)).list().unwrap();
        files.into_iter().map(|(name, stat)| (name, stat.size)).collect()
    }

    fn file_bytes(&self, shard: usize) -> u64 {
        self.files(shard).iter().map(|(_, bytes)| bytes).sum()
    }

    fn is_all_committed(&self) -> bool {
        self.rig.worker.cx.shards.iter().all(|shard| shard.versions.oldest_uncommitted().is_none())
    }
}

#[test]
fn shards_that_are_always_due_for_their_effects_take_turns_at_compaction() {
    const SHARDS: usize = 6;
    let tuning = Tuning { max_log_effects: 1, min_log_bytes: u64::MAX, ..Tuning::default() };
    let mut bench = Bench::new(SHARDS, tuning);
    for turn in 0..1000 {
        (0..SHARDS).for_each(|shard| assert!(bench.set(shard, turn % 4, 10)));
        bench.step();
    }
    for shard in 0..SHARDS {
        assert!(bench.file_bytes(shard) < 200 << 10, "shard {shard}: {:?}", bench.files(shard));
    }
}

#[test]
fn small_busy_shards_do_not_keep_a_large_one_from_being_compacted() {
    let mut bench = Bench::new(5, Tuning { min_log_bytes: 50_000, ..Tuning::default() });
    for turn in 0..2000 {
        assert!(bench.set(0, turn % 128, 8 * KIB));
        (1..5).for_each(|shard| assert!(bench.set(shard, 0, 8 * KIB)));
        bench.step();
        assert!(bench.file_bytes(0) < 6 * MIB, "{:?}", bench.files(0));
    }
}

#[test]
fn data_that_only_grows_is_not_written_again() {
    let (mut bench, mut snapshots) = (Bench::new(1, Tuning::default()), Vec::new());
    for key in 0..3000 {
        assert!(bench.set(0, key, 16 * KIB));
        bench.step();
        snapshots
            .extend(bench.files(0).into_iter().map(|it| it.0).filter(|it| it.ends_with(".snap")));
    }
    snapshots.sort();
    snapshots.dedup();
    assert!(snapshots.len() <= 2, "{snapshots:?}");
}

#[test]
fn a_snapshot_outlasts_rollbacks_that_undo_nothing_in_its_shard() {
    let mut bench = Bench::new(1, Tuning::default());
    (0..128).for_each(|key| assert!(bench.set(0, key, 64 * KIB)));
    (0..20).for_each(|_| bench.step());
    for _ in 0..40 {
        let frontier = &mut bench.rig.view.frontier;
        let recovery = Recovery::new(frontier.cut.clone(), bench.now.wall);
        frontier.recoveries.insert(frontier.worldline, recovery.into());
        frontier.worldline = frontier.worldline.next();
        (0..20).for_each(|_| bench.step());
    }
    let files = bench.files(0);
    assert!(files[0].0.ends_with(".snap"), "{files:?}");
}

#[test]
fn overwrites_never_fill_a_disk_that_holds_the_data_and_a_snapshot() {
    for (shards, disk_bytes) in [(16, 13 * MIB), (4, 16 * MIB), (1, 24 * MIB)] {
        let mut bench = Bench::new(shards, Tuning::default());
        bench.disk.set_capacity(Some(disk_bytes));
        for turn in 0..1500 {
            assert!(bench.set(turn % shards, turn % 256, 32 * KIB), "{shards} shards, turn {turn}");
            bench.step();
        }
        bench.wait(1);
        assert!(bench.is_all_committed());
    }
}

#[test]
fn a_disk_that_the_data_has_filled_takes_deletions_and_then_writes_again() {
    for (shards, value_bytes) in [(1, 32 * KIB), (8, 32 * KIB), (2, 2048 * KIB)] {
        let mut bench = Bench::new(shards, Tuning::default());
        bench.disk.set_capacity(Some(24 * MIB));
        let is_taken = |&key: &usize| {
            (0..1 + value_bytes / (64 * KIB)).for_each(|_| bench.step());
            bench.set(key % shards, key, value_bytes)
        };
        let keys = (0..).take_while(is_taken).count();
        assert!(keys * value_bytes >= 8 << 20 && bench.is_all_committed(), "{keys} keys");
        for key in 0..keys / 2 {
            assert!(bench.run(key % shards, &[b"del", key.to_string().as_bytes()]));
        }
        assert!(bench.set(0, 0, value_bytes));
        bench.wait(1);
        assert!(bench.is_all_committed());
    }
}

/// Four shards on a disk of 24 MiB, each with a list or a sorted set `k`. They grow by 256 elements
/// a round, until a write is refused or the rounds are over.
fn with_large_values(command: &str, rounds: usize) -> Bench {
    let mut bench = Bench::new(4, Tuning::default());
    bench.disk.set_capacity(Some(24 * MIB));
    let is_taken = |&turn: &usize| {
        let mut words = vec![command.to_string(), "k".to_string()];
        for number in 256 * turn..256 * (turn + 1) {
            words.extend((command == "zadd").then(|| number.to_string()));
            words.push(format!("{number:0>250}"));
        }
        bench.step();
        bench.run(turn % 4, &words.iter().map(String::as_bytes).collect::<Vec<_>>())
    };
    (0..4 * rounds).take_while(is_taken).count();
    bench.wait(1);
    bench
}

impl Bench {
    /// Sends a command to each shard, with no pause after one that runs. Says how many did.
    fn run_on_each(&mut self, line: &str) -> usize {
        let words: Vec<_> = line.split(' ').map(str::as_bytes).collect();
        let shards = self.disks.len();
        let has_run = |&shard: &usize| {
            self.rig.stamp = self.rig.view.frontier.stamp();
            self.run(shard, &words)
        };
        (0..shards).filter(has_run).count()
    }

    fn assert_takes_writes(&mut self, after: &str) {
        self.wait(2);
        assert!(self.is_all_committed(), "the disk did not take what {after} logged");
        assert_eq!(self.run_on_each("set new 1"), self.disks.len(), "after {after}");
    }
}

#[test]
fn a_short_command_that_logs_much_waits_for_room_and_leaves_some_for_deletions() {
    for (line, rounds) in [("rename k old", 999), ("copy k old", 50), ("rpop k 12000", 999)] {
        let mut bench = with_large_values("rpush", rounds);
        let tries = std::mem::replace(&mut bench.tries, 5);
        bench.run_on_each(line);
        bench.tries = tries;
        bench.wait(2);
        assert!(bench.is_all_committed(), "the disk did not take what {line} logged");
        assert_eq!(bench.run_on_each("del k") + bench.run_on_each("del old"), 8, "{line}");
        bench.assert_takes_writes(line);
    }
}

#[test]
fn a_short_command_that_logs_much_runs_where_there_is_room() {
    let mut bench = with_large_values("rpush", 20);
    for line in ["copy k old", "rename old older", "setrange padded 500000 x"] {
        assert_eq!(bench.run_on_each(line), 4, "{line}");
        bench.assert_takes_writes(line);
    }
}

#[test]
fn trimming_every_shard_of_a_full_disk_lets_writes_resume() {
    for (command, line) in [
        ("rpush", "ltrim k -5000 -1"),
        ("zadd", "zremrangebyrank k 0 -5000"),
        ("zadd", "zremrangebyrank k 0 8000"),
    ] {
        let mut bench = with_large_values(command, 999);
        assert_eq!(bench.run_on_each(line), 4, "{line}");
        bench.assert_takes_writes(line);
    }
}

#[test]
fn a_list_can_be_trimmed_on_a_disk_that_has_no_room_for_what_it_keeps() {
    let mut bench = with_large_values("rpush", 64);
    bench.disk.set_capacity(Some(bench.disk.bytes_used() + 3 * MIB));
    assert!(bench.run(0, &[b"lpop", b"k"]));
    bench.wait(1);
    assert_eq!(bench.run_on_each("ltrim k -4000 -1"), 4);
    bench.assert_takes_writes("ltrim");
}

#[test]
fn members_can_be_popped_on_a_disk_that_has_no_room_for_a_snapshot() {
    let mut bench = with_large_values("zadd", 64);
    bench.disk.set_capacity(Some(bench.disk.bytes_used() + 4 * MIB));
    for _ in 0..3 {
        assert_eq!(bench.run_on_each("zpopmin k 100"), 4);
        bench.wait(1);
    }
}

#[test]
fn a_stream_of_removals_that_name_their_members_does_not_outrun_compaction() {
    let mut bench = with_large_values("zadd", 999);
    for turn in 0..4 * 32 {
        let mut words = vec!["zrem".to_string(), "k".to_string()];
        words.extend((256 * turn..256 * (turn + 1)).map(|number| format!("{number:0>250}")));
        bench.rig.stamp = bench.rig.view.frontier.stamp();
        assert!(bench.run(turn % 4, &words.iter().map(String::as_bytes).collect::<Vec<_>>()));
    }
    bench.assert_takes_writes("zrem");
}

#[test]
#[should_panic(expected = "open bug D59:")]
fn popping_most_members_frees_a_disk_on_which_a_snapshot_just_fails_to_fit() {
    let mut bench = with_large_values("zadd", 64);
    bench.disk.set_capacity(Some(bench.disk.bytes_used() + 5 * MIB));
    bench.tries = 100;
    let rounds = (0..120).take_while(|_| bench.run_on_each("zpopmin k 100") == 4).count();
    assert_eq!(bench.run_on_each("del none"), 4, "keys can still be deleted");
    assert!(rounds == 120, "open bug D59: pops were refused after {rounds} rounds");
}

#[test]
fn padding_counts_against_the_disk_before_a_snapshot_writes_it_out() {
    let mut bench = Bench::new(1, Tuning::default());
    bench.disk.set_capacity(Some(24 * MIB));
    assert!(bench.set(0, 0, 10));
    let is_taken = |key: &usize| {
        bench.step();
        bench.run(0, &[b"setrange", key.to_string().as_bytes(), b"1000000", b"x"])
    };
    let keys = (0..40).take_while(is_taken).count();
    assert!((6..12).contains(&keys), "{keys} MB, which must fit twice");
    (0..keys / 2).for_each(|key| assert!(bench.run(0, &[b"del", key.to_string().as_bytes()])));
    bench.assert_takes_writes("setrange");
}

#[test]
fn keys_that_are_logged_in_short_keep_room_for_a_snapshot_that_has_them_in_full() {
    let mut bench = Bench::new(1, Tuning { min_log_bytes: u64::MAX, ..Tuning::default() });
    bench.disk.set_capacity(Some(24 * MIB));
    let is_taken = |batch: &usize| {
        let key = |n| format!("{{0}}season:achievement:the-tidewater-lighthouse:{batch:04}{n:04}");
        let keys: Vec<_> = (0..2000).map(key).collect();
        let pairs = keys.iter().flat_map(|key| [key.as_bytes(), b"1"]);
        bench.step();
        bench.run(0, &[&b"mset"[..]].into_iter().chain(pairs).collect::<Vec<_>>())
    };
    assert!((0..400).take_while(is_taken).count() < 400);
    let (store, mut snapshot) = (&bench.rig.worker.cx.shards.get(SHARD).unwrap().store, Vec::new());
    assert!(store.snapshot_step(
        &mut store.begin_snapshot(&Default::default()),
        &mut snapshot,
        usize::MAX
    ));
    let bytes = bench.file_bytes(0) + snapshot.len() as u64;
    assert!((12 * MIB..24 * MIB).contains(&bytes), "{bytes} bytes with the next snapshot");
}

/// One of sixteen workers that write to a disk of `mib`. The others are idle.
fn one_of_sixteen(mib: u64) -> Bench {
    let mut bench = Bench::new(16, Tuning::default());
    bench.rig.worker.cx.config.node_workers = 16;
    bench.disk.set_capacity(Some(mib * MIB));
    assert!(bench.set(0, 0, 30 * KIB));
    bench.wait(1);
    bench
}

#[test]
fn padding_is_counted_once_however_many_workers_share_the_disk() {
    let mut bench = one_of_sixteen(128);
    for key in 0..16 {
        bench.rig.stamp = bench.rig.view.frontier.stamp();
        let name = format!("padded{key}");
        assert!(bench.run(0, &[b"setrange", name.as_bytes(), b"1000000", b"x"]), "{name}");
        bench.wait(1);
    }
    bench.assert_takes_writes("setrange");
    assert!(bench.file_bytes(0) > 8 * MIB, "the other workers cannot see the room that it takes");
}

#[test]
fn one_command_may_log_more_than_its_workers_share_of_the_disk() {
    let mut bench = one_of_sixteen(128);
    for _ in 0..100 {
        assert!(bench.run(0, &[b"rpush", b"k", &[0; 100 * KIB]]));
        bench.step();
    }
    for _ in 0..200 {
        bench.tell(bench.rig.coordinator, CoordinatorToNode::OthersMayLog(150 * MIB));
        bench.step();
    }
    assert!(!bench.run(0, &[b"copy", b"k", b"old"]), "the others may be doing the same");
    for words in [[&b"copy"[..], b"k", b"old"], [b"copy", b"old", b"older"]] {
        bench.wait(2);
        bench.rig.stamp = bench.rig.view.frontier.stamp();
        assert!(bench.run(0, &words));
    }
    bench.assert_takes_writes("copy");
}

#[test]
fn one_request_may_pass_its_workers_share_only_by_the_size_of_its_shard() {
    let mut bench = one_of_sixteen(128);
    assert!(bench.run(0, &[b"set", b"k", &[0; 2048 * KIB]]));
    bench.wait(2);
    let tag = (0..).find(|tag: &u32| shard_of(slot_of(tag.to_string().as_bytes()), 16) == SHARD);
    let copies = (0..8).map(|n| format!("copy {{{0}}}k {{{0}}}{n}", tag.unwrap()));
    (bench.rig.stamp, bench.rig.session) = (bench.rig.view.frontier.stamp(), SessionId(8));
    let request = bench.rig.request(1, &copies.collect::<Vec<_>>().join(";"));
    let outcome = bench.rig.turn(bench.now.time, &[request])[0].0;
    assert_eq!(outcome, Outcome::Deferred, "sixteen of these would overrun the disk");
    assert!(bench.run(0, &[b"setrange", b"padded", b"20000000", b"x"]), "padding is not logged");
}

#[test]
fn a_workers_share_of_the_disk_leaves_room_for_a_snapshot_of_what_it_adds() {
    let mut bench = one_of_sixteen(128);
    assert!(bench.run(0, &[b"set", b"k", &[0; 512 * KIB]]));
    bench.wait(2);
    bench.rig.stamp = bench.rig.view.frontier.stamp();
    // Only the first may wait, for a look at the disk.
    let is_taken = |key: &u64| {
        let is_taken = bench.run(0, &[b"copy", b"k", key.to_string().as_bytes()]);
        bench.tries = 1;
        is_taken
    };
    let added_bytes = (1..).take_while(is_taken).count() as u64 * MIB / 2;
    assert!(added_bytes >= 2 * MIB, "only {added_bytes} bytes were taken");
    assert!(2 * 16 * added_bytes <= 128 * MIB, "sixteen times {added_bytes} do not fit twice");
}

/// By how much a shard's files pass its log, two seconds after commits stop with a snapshot due.
fn room_held_while_commits_are_stopped() -> u64 {
    let mut bench = Bench::new(1, Tuning { min_log_bytes: u64::MAX, ..Tuning::default() });
    (0..40).for_each(|key| assert!(bench.set(0, key % 8, 128 * KIB)));
    bench.wait(1);
    bench.commits = false;
    assert!(bench.set(0, 0, 10));
    bench.wait(1);
    let log_bytes = bench.file_bytes(0);
    bench.disk.set_capacity(Some(bench.disk.bytes_used() + 4 * MIB));
    bench.wait(3);
    let held_bytes = bench.file_bytes(0).saturating_sub(log_bytes);
    bench.commits = true;
    bench.wait(3);
    assert!(bench.file_bytes(0) < 2 * MIB, "the log is cut once commits go on");
    held_bytes
}

#[test]
fn a_snapshot_gives_its_room_back_to_a_short_disk_while_nothing_is_committed() {
    assert!(room_held_while_commits_are_stopped() < 64 * KIB as u64);
    if cfg!(debug_assertions) {
        let bug = Some("keep a snapshot that stops the log");
        assert!(
            tidemark_dpr::probe::observe(bug, room_held_while_commits_are_stopped).0 >= MIB / 2
        );
    }
}

#[test]
fn an_idle_worker_does_not_give_out_room_that_the_others_have_just_taken() {
    let mut bench = one_of_sixteen(128);
    assert!(bench.run(0, &[b"set", b"k", &[0; 2048 * KIB]]));
    bench.wait(2);
    bench.disk.set_capacity(Some(bench.disk.bytes_used() + 2 * MIB));
    bench.rig.stamp = bench.rig.view.frontier.stamp();
    bench.run(0, &[b"copy", b"k", b"old"]);
    bench.wait(2);
    assert!(bench.is_all_committed(), "the disk did not take what COPY logged");
}

#[test]
fn a_disk_with_no_room_to_lend_takes_a_deletion_of_many_keys() {
    for command in ["del", "unlink"] {
        let mut bench = Bench::new(1, Tuning::default());
        let names: Vec<_> = (0..4000).map(|key| format!("session:{key:032}")).collect();
        names.iter().for_each(|name| assert!(bench.run(0, &[b"set", name.as_bytes(), &[0; KIB]])));
        bench.wait(1);
        bench.disk.set_capacity(Some(bench.disk.bytes_used() + 3 * MIB / 2));
        for batch in names.chunks(500) {
            bench.wait(1);
            let names = batch.iter().map(String::as_bytes);
            let words: Vec<_> = [command.as_bytes()].into_iter().chain(names).collect();
            assert!(bench.run(0, &words), "{command}");
        }
        bench.assert_takes_writes(command);
    }
}

/// Fills a disk of 16 MiB with keys whose names are most of their size. Returns each shard's names.
fn with_long_names(options: &[&[u8]]) -> (Bench, Vec<String>) {
    let mut bench = Bench::new(32, Tuning::default());
    bench.disk.set_capacity(Some(16 * MIB));
    let is_taken = |name: &String| {
        bench.step();
        bench.rig.stamp = bench.rig.view.frontier.stamp();
        (0..32).all(|shard| bench.run(shard, &[&[b"set", name.as_bytes(), b"1"], options].concat()))
    };
    let names = (0..).map(|key| format!("{key:0>1000}")).take_while(is_taken).collect();
    bench.wait(1);
    (bench, names)
}

impl Bench {
    fn has_room_to_flush(&self) -> bool {
        self.disk.bytes_used() <= 15 * MIB
            && self.rig.worker.cx.shards.iter().all(|it| it.is_writable)
    }
}

#[test]
fn keys_that_expire_together_do_not_outrun_compaction() {
    let (mut bench, _) = with_long_names(&[b"pxat", b"1000"]);
    bench.now.wall.0 = 2000;
    for _ in 0..2000 {
        bench.step();
        assert!(bench.has_room_to_flush(), "{} bytes are used", bench.disk.bytes_used());
    }
    assert!(bench.rig.worker.cx.shards.iter().all(|shard| shard.store.is_empty()));
    bench.assert_takes_writes("expiry");
}

#[test]
fn expiry_and_a_stream_of_removals_share_the_throttle() {
    let mut bench = Bench::new(1, Tuning::default());
    for name in (0..8000).map(|key| format!("{key:0>40}")) {
        assert!(bench.run(0, &[b"set", name.as_bytes(), &[0; KIB], b"pxat", b"1000"]));
    }
    let lasting = [b'k'; 1000];
    assert!(bench.run(0, &[b"set", &lasting, b"1"]));
    bench.wait(3);
    // No snapshot fits until most of the keys have gone.
    bench.disk.set_capacity(Some(bench.disk.bytes_used() + 3 * MIB));
    bench.wait(2);
    let keys = |bench: &Bench| bench.rig.worker.cx.shards.get(SHARD).unwrap().store.len();
    // This logs a name and frees nothing. It is sent as often as the throttle takes it.
    let prolong = |bench: &mut Bench| {
        bench.rig.stamp = bench.rig.view.frontier.stamp();
        let deadline = (9000 + bench.serial).to_string();
        bench.run(0, &[b"pexpireat", &lasting, deadline.as_bytes()])
    };
    (0..200).for_each(|_| assert!(prolong(&mut bench)));
    bench.now.wall.0 = 2000;
    let mut taken = 0;
    while keys(&bench) > 2000 {
        assert!(taken < 800 && prolong(&mut bench), "{} keys are left", keys(&bench));
        taken += 1;
    }
    assert!(taken > 50, "the clients have a share too, but had only {taken} turns");
    bench.assert_takes_writes("expiry");
}

#[test]
fn reads_that_meet_expired_keys_do_not_outrun_compaction() {
    let (mut bench, _) = with_long_names(&[b"pxat", b"1000"]);
    bench.now.wall.0 = 2000;
    for shard in 0..32 {
        assert!(bench.run(shard, &[b"keys", b"*"]));
    }
    for _ in 0..200 {
        bench.step();
        assert!(bench.has_room_to_flush(), "{} bytes are used", bench.disk.bytes_used());
    }
    bench.assert_takes_writes("keys");
}

#[test]
fn a_stream_of_deletions_does_not_outrun_compaction() {
    let (mut bench, names) = with_long_names(&[]);
    for batch in names.chunks(20) {
        assert_eq!(bench.run_on_each(&format!("del {}", batch.join(" "))), 32);
        bench.step();
        assert!(bench.has_room_to_flush(), "{} bytes are used", bench.disk.bytes_used());
    }
    bench.assert_takes_writes("del");
}

#[test]
fn deletions_leave_room_for_a_flush_where_no_snapshot_fits() {
    let mut bench = Bench::new(1, Tuning::default());
    let names: Vec<_> = (0..8000).map(|key| format!("{key:0>1000}")).collect();
    names.iter().for_each(|name| assert!(bench.run(0, &[b"set", name.as_bytes(), b"1"])));
    bench.wait(3);
    bench.disk.set_capacity(Some(bench.disk.bytes_used() + 2 * MIB));
    assert!(bench.run(0, &[b"del", b"none"]));
    bench.wait(1);
    let is_taken = |batch: &&[String]| bench.run_on_each(&format!("del {}", batch.join(" "))) == 1;
    assert!(names.chunks(50).take(60).take_while(is_taken).count() > 10);
    bench.wait(1);
    assert_eq!(bench.run_on_each(&format!("del {}", names[7999])), 1, "a short one still runs");
    assert!(bench.run(0, &[b"flushall"]));
    bench.assert_takes_writes("flushall");
}

#[test]
fn streams_of_small_pops_and_then_of_small_deletions_leave_room_for_a_flush() {
    let mut bench = with_large_values("zadd", 64);
    (0..400).for_each(|key| assert!(bench.set(0, key, 10)));
    bench.wait(1);
    bench.disk.set_capacity(Some(bench.disk.bytes_used() + 2 * MIB));
    bench.wait(2);
    let mut runs = |words: &[&[u8]]| {
        bench.step();
        bench.rig.stamp = bench.rig.view.frontier.stamp();
        bench.run(0, words)
    };
    assert!((1..9999).contains(&(0..9999).take_while(|_| runs(&[b"zpopmin", b"k"])).count()));
    let deletes = |key: &usize| runs(&[b"del", (key % 400).to_string().as_bytes()]);
    assert!((400..9999).contains(&(0..9999).take_while(deletes).count()));
    assert!(runs(&[b"del", b"k"]), "a large key can still be deleted");
    assert_eq!(bench.run_on_each("flushall"), 4);
    bench.assert_takes_writes("flushall");
}

/// Small keys take much more memory than their snapshot does.
#[test]
fn a_snapshot_that_may_not_fit_is_tried_when_nothing_else_would_free_the_disk() {
    let mut bench = Bench::new(1, Tuning { min_log_bytes: u64::MAX, ..Tuning::default() });
    for turn in 0..6 {
        for hundred in 0..400 {
            let words: Vec<_> = (0..100).map(|n| format!("{hundred}:{n}")).collect();
            let value = [turn; 8];
            let pairs = words.iter().flat_map(|key| [key.as_bytes(), &value]);
            assert!(bench.run(0, &[&b"mset"[..]].into_iter().chain(pairs).collect::<Vec<_>>()));
        }
        bench.wait(1);
    }
    let (before, shard) = (bench.disk.bytes_used(), bench.rig.worker.cx.shards.get(SHARD).unwrap());
    bench.disk.set_capacity(Some(before + before.min(shard.memory_bytes() as u64)));
    bench.wait(5);
    assert!(bench.disk.bytes_used() < before / 2 && bench.set(0, 0, 10));
}

#[test]
fn a_worker_leaves_room_for_a_snapshot_of_another_workers_larger_shard() {
    let mut bench = Bench::new(8, Tuning::default());
    bench.disk.set_capacity(Some(24 * MIB));
    let is_taken = |&key: &usize| {
        bench.tell(bench.rig.coordinator, CoordinatorToNode::KeepRoomFor(10 * MIB));
        bench.step();
        bench.set(key % 8, key, 32 * KIB)
    };
    assert!((0..).take_while(is_taken).count() > 200);
    assert!(bench.disk.bytes_used() < 12 * MIB);
    bench.wait(2);
    assert!(bench.set(0, 0, 32 * KIB), "that shard may have gone");
}

#[test]
fn the_scrub_reads_half_a_megabyte_a_second_however_unevenly_the_shards_are_filled() {
    let mut bench = Bench::new(16, Tuning::default());
    (0..128).for_each(|key| assert!(bench.set(0, key, 64 * KIB)));
    bench.wait(3);
    for seed in 0..3 {
        let before = bench.files(0);
        assert!(bench.disk.break_sector(seed, |dir, _| dir == "shard-0"));
        bench.wait(30);
        assert_ne!(bench.files(0), before, "seed {seed}");
    }
}

#[test]
fn many_small_shards_leave_room_to_file_what_a_shared_log_may_hold() {
    const SHARDS: usize = 32;
    const CAPACITY: u64 = 16 * MIB;
    let mut bench = Bench::new(SHARDS, Tuning::default());
    bench.disk.set_capacity(Some(CAPACITY));
    // Until the first snapshots, all that is logged might still be in a shared log.
    for key in 0.. {
        if !bench.set(key % SHARDS, key, 20 * KIB) {
            break;
        }
        bench.step();
        let logs = bench.rig.worker.cx.shards.iter().map(|it| it.writer.footprint().log_bytes);
        let unfiled =
            logs.sum::<u64>().min(SharedLogLimits::default().allowance_bytes(SHARDS as u64));
        let free = CAPACITY - bench.disk.bytes_used();
        assert!(free > unfiled, "{free} bytes are free, and {unfiled} may have to be filed");
    }
}

#[test]
fn many_short_logs_are_cut_once_together_they_bring_a_disk_to_its_reserve() {
    const SHARDS: usize = 128;
    let mut bench = Bench::new(SHARDS, Tuning::default());
    bench.disk.set_capacity(Some(10 * MIB));
    for turn in 0..12 * SHARDS {
        assert!(bench.set(turn % SHARDS, 0, 8 * KIB), "write {turn}");
        bench.step();
    }
}

#[test]
fn a_copy_that_holds_nothing_lends_no_room_to_the_disk_that_takes_the_writes() {
    let mut bench = Bench::new(1, Tuning::default());
    bench.disk.set_capacity(Some(16 * MIB));
    let layout = &mut bench.rig.view.layout;
    let mut away = layout.nodes[&NodeId(0)].clone();
    away.workers.fill(None);
    layout.nodes.insert(NodeId(1), away);
    layout.shards[0].copies.push(NodeId(1));
    bench.step();
    for key in 0.. {
        if !bench.set(0, key, 64 * KIB) {
            break;
        }
        bench.step();
    }
    assert!(bench.is_all_committed() && bench.run(0, &[b"del", b"0"]));
}
