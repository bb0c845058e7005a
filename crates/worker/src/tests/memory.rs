//! Ways past a worker's memory limit.

use super::*;

const LIMIT_BYTES: usize = 4 << 20;
/// More than the write that crosses the limit and the reserve for refusals may take.
const SLACK_BYTES: usize = 6 << 20;

#[test]
fn uncommitted_work_counts_toward_the_memory_limit() {
    let mut rig = Rig::serving(Tuning::default().max_uncommitted_bytes);
    rig.has_token = false;
    rig.worker.limit_memory(Some(LIMIT_BYTES));
    let set = format!("set parcel {}", "x".repeat(1 << 20));
    assert!(rig.ask(1, &set).is_some());
    (2..20).for_each(|number| _ = rig.ask(number, &set));
    let shard = rig.worker.cx.shards.get(SHARD).unwrap();
    let bytes = shard.memory_bytes() + shard.uncommitted_bytes();
    assert!(bytes < LIMIT_BYTES + SLACK_BYTES, "the shard holds {bytes} bytes");
}

#[test]
#[should_panic(expected = "open bug E14b:")]
fn one_large_write_takes_no_more_than_the_memory_limit() {
    const LARGE_LIMIT_BYTES: usize = 16 << 20;
    let mut rig = Rig::limited(1);
    rig.worker.limit_memory(Some(LARGE_LIMIT_BYTES));
    assert!(rig.ask(1, &format!("set parcel {}", "x".repeat(15 << 20))).is_some());
    let shard = rig.worker.cx.shards.get(SHARD).unwrap();
    let bytes = shard.memory_bytes() + shard.uncommitted_bytes();
    assert!(
        bytes < LARGE_LIMIT_BYTES + SLACK_BYTES,
        "open bug E14b: the shard holds {bytes} bytes"
    );
}

impl Rig {
    /// With this many shards, no token, and the memory limit.
    pub(super) fn limited(shards: usize) -> Rig {
        Rig::limited_on(&mut empty_disks(shards))
    }

    pub(super) fn run_disks(&mut self, now: Now, disks: &mut [ShardDisk]) {
        while let Some(task) = self.worker.poll_disk() {
            let shard = task.shard;
            for done in disks[shard.index()].run(vec![task]) {
                self.worker.handle_disk(now, shard, done);
            }
        }
    }

    pub(super) fn limited_on(disks: &mut [ShardDisk]) -> Rig {
        let shards = disks.len();
        let mut rig = Rig::without_a_view(Tuning::default().max_uncommitted_bytes);
        (rig.view.settings.shards, rig.view.frontier) = (shards, Frontier::new(shards));
        rig.view.settings.lease = Duration::from_secs(60);
        rig.view.layout.shards = vec![rig.view.layout.shards[0].clone(); shards];
        rig.tell(rig.coordinator, CoordinatorToNode::Lead(Revision(1)));
        rig.announce();
        for _ in 0..shards {
            rig.worker.do_chores(Now::default());
            rig.run_disks(Now::default(), disks);
        }
        rig.view.layout.shards.iter_mut().for_each(|shard| shard.phase = Phase::Serving);
        rig.announce();
        rig.tell(
            rig.coordinator,
            CoordinatorToNode::Grant(RenewalRequest { number: 0, sent: Time(0), is_urgent: false }),
        );
        rig.tell(rig.visitor, ClientToWorker::Hello { client: ClientId(1), cluster: None });
        rig.has_token = false;
        rig.worker.limit_memory(Some(LIMIT_BYTES));
        rig
    }

    /// Sends a command to the shard of its key, and says whether it ran.
    pub(super) fn runs(&mut self, now: Time, number: u64, line: &str) -> bool {
        let (frame, mut routed) = (self.request(number, line), Vec::new());
        let Some(Ok(Frame::Request(request))) = Frames(&frame).next() else { panic!() };
        let slot = tidemark_command::slot_of(line.split(' ').nth(1).unwrap().as_bytes());
        let shard = tidemark_command::shard_of(slot, self.view.settings.shards);
        Request { shard, ..request }.encode(&mut routed);
        matches!(self.turn(now, &[routed])[0].0, Outcome::Ran(_))
    }

    /// Commits what the worker has sealed.
    fn commit(&mut self) {
        self.worker.tend(tidemark_dpr::Now::default());
        for shard in ShardId::all(self.view.settings.shards) {
            self.view.frontier.cut[shard] = Version(self.worker.cx.highest.0 - 1);
        }
        self.announce();
    }
}

#[test]
fn writes_of_any_size_on_many_shards_wait_for_a_commit_that_needs_no_timer() {
    for value_bytes in [10_000, 1 << 20] {
        let (mut rig, value, mut numbers) = (Rig::limited(16), "x".repeat(value_bytes), 1..);
        let mut runs = |rig: &mut Rig, line: &str| rig.runs(Time(0), numbers.next().unwrap(), line);
        for key in 0..(20 << 20) / value_bytes {
            if runs(&mut rig, &format!("set {key} {value}")) {
                runs(&mut rig, &format!("del {key}"));
            }
        }
        let bytes: usize = rig.worker.cx.shards.iter().map(Shard::uncommitted_bytes).sum();
        assert!((1 << 20..5 << 20).contains(&bytes), "{bytes} bytes are uncommitted");
        assert!((0..100).all(|key| runs(&mut rig, &format!("exists {key}"))));
        rig.commit();
        assert!(runs(&mut rig, &format!("set parcel {value}")));
    }
}

#[test]
fn a_shard_that_cannot_commit_keeps_no_write_from_the_others() {
    // Of two shards, the first has the tag {b}, and the second has {a}.
    let (mut rig, value) = (Rig::limited(2), "x".repeat(1 << 20));
    assert!(rig.runs(Time(0), 1, &format!("set {{b}} {value}{value}{value}")));
    assert!(rig.runs(Time(0), 2, "incr {b}coins"), "a short write may follow a long one");
    assert!(rig.runs(Time(0), 3, "del {b}"));
    assert!(rig.runs(Time(0), 4, "incr {a}") && rig.runs(Time(0), 5, "del {a}"));
    let set = format!("set {{a}} {value}");
    assert!(!rig.runs(Time(0), 6, &set));
    rig.worker.cx.shards.get_mut(ShardId(1)).unwrap().seal(Time(0));
    rig.view.frontier.cut[ShardId(1)] =
        Version(rig.worker.cx.shards.get(ShardId(1)).unwrap().versions.open().0 - 1);
    rig.announce();
    assert!(rig.runs(Time(0) + rig.view.settings.max_loss, 6, &set));
}

#[test]
fn overdue_writes_pass_those_that_take_all_the_room_after_each_commit_but_not_by_much() {
    let (short, long) = ("x".repeat(50_000), "x".repeat(250_000));
    for (value, most) in [(&short, 30), (&long, 6)] {
        let (mut rig, mut numbers) = (Rig::limited(16), 1..);
        let mut set = |rig: &mut Rig, key: usize, value: &str| {
            rig.runs(Time(0), numbers.next().unwrap(), &format!("set {} {value}", key % 8))
        };
        for _ in 0..3 {
            rig.versions_waited = 0;
            (0..100).for_each(|key| _ = set(&mut rig, key, &short));
            assert!(!set(&mut rig, 0, value));
            rig.versions_waited = Request::MAX_VERSIONS_WAITED;
            let ran = (0..100).filter(|&key| set(&mut rig, key, value)).count();
            assert!((1..=most).contains(&ran), "{ran} writes of {} bytes ran", value.len());
            rig.tell(
                rig.coordinator,
                CoordinatorToNode::Highest(WorldLine(1), rig.worker.cx.highest.next()),
            );
            rig.commit();
        }
    }
}

#[test]
fn a_client_that_keeps_changing_its_id_is_held_to_the_memory_limit() {
    let bytes_with_ids = |ids: u64| {
        let mut rig = Rig::serving(usize::MAX);
        rig.has_token = false;
        rig.worker.limit_memory(Some(LIMIT_BYTES));
        rig.ask(1, "setrange parcel 65535 x");
        for number in 2..300 {
            rig.visitor = rig.worker.links().accept();
            rig.worker.handle_event(Now::default(), Event::Accepted(rig.visitor, Trust::Client));
            let client = ClientId((number % ids).into());
            rig.tell(rig.visitor, ClientToWorker::Hello { client, cluster: None });
            // This is a write, so its reply stays in a receipt.
            rig.ask(number, "getex parcel");
        }
        rig.worker.cx.shards.get(SHARD).unwrap().memory_bytes()
    };
    assert!(bytes_with_ids(1) < LIMIT_BYTES);
    let bytes = bytes_with_ids(300);
    assert!(bytes < LIMIT_BYTES + SLACK_BYTES, "the shard holds {bytes} bytes");
}

impl Rig {
    fn become_client(&mut self, id: u128) {
        self.worker.handle_event(Now::default(), Event::Accepted(self.visitor, Trust::Client));
        self.tell(self.visitor, ClientToWorker::Hello { client: ClientId(id), cluster: None });
    }

    /// Sends a request in the last slot, which takes the most memory.
    fn in_last_slot(&mut self, attempt: Attempt, number: u64, line: &str) -> (Outcome, Vec<u8>) {
        let (frame, mut moved) = (self.attempt(attempt, number, line), Vec::new());
        let Some(Ok(Frame::Request(request))) = Frames(&frame).next() else { panic!() };
        Request { slot: tidemark_dpr::MAX_SLOTS as u16 - 1, ..request }.encode(&mut moved);
        self.turn(Time(0), &[moved]).remove(0)
    }

    /// Sends a write under each of many ids, and returns the memory that the shard then takes.
    fn flood(&mut self, attempt: Attempt, line: &str) -> usize {
        for id in 1000..1600 {
            self.become_client(id);
            self.in_last_slot(attempt, 1, line);
            self.tell(
                self.coordinator,
                CoordinatorToNode::Highest(WorldLine(1), self.worker.cx.highest.next()),
            );
            self.commit();
        }
        self.worker.cx.shards.get(SHARD).unwrap().memory_bytes()
    }
}

#[test]
fn no_kind_of_write_under_new_ids_keeps_a_new_client_from_deleting() {
    let floods = [
        (Attempt::First, "getex parcel"),
        (Attempt::First, "del nothing"),
        (Attempt::First, "expire parcel 1000"),
        (Attempt::Again, "incr coins"),
    ];
    for (attempt, line) in floods {
        let mut rig = Rig::limited(1);
        rig.ask(1, "setrange parcel 65535 x;zadd board 1 ann 2 bob");
        let bytes = rig.flood(attempt, line);
        assert!((LIMIT_BYTES..LIMIT_BYTES + SLACK_BYTES).contains(&bytes), "{line}: {bytes}");
        rig.become_client(2);
        let first = rig.in_last_slot(Attempt::First, 1, "zpopmin board");
        assert!(matches!(first.0, Outcome::Ran(_)), "{line}: {first:?}");
        assert_eq!(rig.in_last_slot(Attempt::Again, 1, "zpopmin board"), first);
        assert_eq!(rig.ask(2, "zcard board"), Some(Reply::Int(1)));
        assert_eq!(rig.ask(3, "del nothing"), Some(Reply::Int(0)), "it has slots now");
    }
}

#[test]
fn small_deletions_under_new_ids_are_bounded_too() {
    let mut rig = Rig::limited(1);
    rig.ask(1, &format!("setrange parcel 65535 x;rpush list{}", " x".repeat(1000)));
    let bytes = rig.flood(Attempt::First, "lpop list");
    assert!(bytes < LIMIT_BYTES + 2 * SLACK_BYTES, "{bytes}");
    rig.become_client(2);
    assert_eq!(rig.ask(1, "del parcel"), Some(Reply::Int(1)), "that pays for its receipt");
}

#[test]
fn a_repeat_whose_refusal_cannot_be_recorded_is_not_told_that_it_will_never_run() {
    let mut rig = Rig::limited(1);
    rig.become_client(2);
    rig.ask(1, "set parcel x");
    rig.flood(Attempt::First, "del nothing");
    rig.become_client(3);
    for line in ["incr coins", "expire parcel 1000"] {
        assert_eq!(rig.in_last_slot(Attempt::Again, 1, line).0, Outcome::OutOfMemory);
    }
    assert_eq!(rig.ask(2, "ttl parcel"), Some(Reply::Int(-1)), "the write was not undone");
    rig.become_client(2);
    assert_eq!(rig.in_last_slot(Attempt::Again, 2, "incr coins").0, Outcome::Refused);
    rig.worker.limit_memory(None);
    assert_eq!(rig.in_last_slot(Attempt::First, 2, "incr coins").0, Outcome::Refused);
}

#[test]
fn attempts_in_any_order_agree_while_the_room_for_slots_comes_and_goes() {
    let mut rig = Rig::limited(1);
    rig.ask(1, &format!("rpush list{}", " x".repeat(2000)));
    let lines = ["lpop list", "lpop list;incr coins", "lpop list;getex parcel"];
    rig.ask(2, "setrange parcel 65535 x");
    let length = |rig: &mut Rig| rig.ask(3, "llen list");
    let mut outcomes = [0; 3];
    for id in 0..600 {
        rig.become_client(2000 + id);
        let (Some(Reply::Int(before)), mut settled) = (length(&mut rig), None) else { panic!() };
        for turn in 0..3 {
            let draw = xxhash_rust::xxh3::xxh3_64(&(3 * id + turn).to_le_bytes()) as usize;
            rig.worker.limit_memory([None, Some(0), Some(LIMIT_BYTES)][draw % 3]);
            let attempt = if turn == id / 3 % 3 { Attempt::First } else { Attempt::Again };
            let answer = rig.in_last_slot(attempt, 1, lines[id as usize % 3]);
            if settled.is_none() && answer.0 != Outcome::OutOfMemory {
                settled = Some(answer.clone());
            }
            assert!(settled.as_ref().is_none_or(|it| *it == answer));
            let has_run = matches!(answer.0, Outcome::Ran(_));
            assert_eq!(length(&mut rig), Some(Reply::Int(before - i64::from(has_run))));
            outcomes[match answer.0 {
                Outcome::Ran(_) => 0,
                Outcome::Refused => 1,
                Outcome::OutOfMemory => 2,
                other => panic!("{other:?}"),
            }] += 1;
            rig.tell(
                rig.coordinator,
                CoordinatorToNode::Highest(WorldLine(1), rig.worker.cx.highest.next()),
            );
            rig.commit();
        }
    }
    assert!(outcomes.iter().all(|&count| count > 0), "{outcomes:?}");
}

#[test]
fn a_restore_goes_on_in_shards_that_were_loaded_with_what_earlier_releases_did_not_count() {
    let mut rig = Rig::limited(1);
    rig.view.restore = Some(Restore { id: RestoreId(1), is_filling: true, shards: vec![] });
    rig.announce();
    rig.tell(rig.visitor, TrustedToWorker::Restoring(RestoreId(1)));
    let fill = |rig: &mut Rig, effect: &[u8]| {
        let store = &mut rig.worker.cx.shards.get_mut(SHARD).unwrap().store;
        store.apply(b"\x15\x00").expect("it is cleared");
        let mut keys = 0u32..;
        while store.memory_bytes() <= import::memory_limit(LIMIT_BYTES) {
            let (opcode, operands) = effect.split_at(1);
            let key = keys.next().unwrap().to_le_bytes();
            store.apply(&[opcode, &[4], &key, operands].concat()).unwrap();
        }
    };
    let is_taken = |rig: &mut Rig, number| {
        let piece = import::Piece { batch: number, offset: 0, batch_bytes: 0, bytes: &[] }.encode();
        let (frame, mut bytes) = (rig.request(number, "ping"), Vec::new());
        let Some(Ok(Frame::Request(request))) = Frames(&frame).next() else { panic!() };
        Request { commands: &piece, ..request }.encode(&mut bytes);
        matches!(rig.turn(Time(0), &[bytes])[0].0, Outcome::Ran(_))
    };
    fill(&mut rig, b"\x13\x00\x01x");
    assert!(is_taken(&mut rig, 1), "lists of one element counted for much less");
    fill(&mut rig, &[b"\x13\x00\x80\x80\x04".as_slice(), &[0; 64 << 10]].concat());
    rig.worker.limit_memory(Some(0));
    assert!(!is_taken(&mut rig, 2), "long elements always counted");
}

#[test]
fn commands_that_are_allowed_at_the_limit_add_no_more_than_the_slack() {
    const KEYS: u64 = 60_000;
    let long = "n".repeat(200);
    for (line, undo) in [
        ("expire k# 1000", "persist k0"),
        ("getex k# ex 1000", "getex k0 persist"),
        (&format!("rename k# {long}#"), &format!("rename {long}0 k0")),
        (&format!("smove set {long}# #"), &format!("smove {long}0 set 0")),
    ] as [(&str, &str); 4]
    {
        let mut rig = Rig::limited(1);
        rig.worker.limit_memory(None);
        let mut number = 0;
        let mut ask = |rig: &mut Rig, line: &str| {
            number += 1;
            let reply = rig.ask(number, line);
            rig.tell(
                rig.coordinator,
                CoordinatorToNode::Highest(WorldLine(1), rig.worker.cx.highest.next()),
            );
            rig.commit();
            reply
        };
        let ask_each = |rig: &mut Rig, ask: &mut dyn FnMut(&mut Rig, &str), line: &str| {
            for first in (0..KEYS).step_by(100) {
                let lines = (first..first + 100).map(|n| line.replace('#', &n.to_string()));
                ask(rig, &lines.collect::<Vec<_>>().join(";"));
            }
        };
        let bytes = |rig: &Rig| rig.worker.cx.shards.get(SHARD).unwrap().memory_bytes();
        ask_each(&mut rig, &mut |rig, line| _ = ask(rig, line), "set k# v;sadd set #");
        let limit = bytes(&rig);
        rig.worker.limit_memory(Some(limit));
        ask_each(&mut rig, &mut |rig, line| _ = ask(rig, line), line);
        let added = bytes(&rig) - limit;
        assert!((1 << 20..(2 << 20) + (64 << 10)).contains(&added), "{line}: {added}");

        rig.worker.limit_memory(Some(1));
        for line in [undo, "rename k59999 j59999", "expire j59999 0", "del set"] {
            assert!(ask(&mut rig, line).is_some_and(|it| !matches!(it, Reply::Error(_))), "{line}");
        }
    }
}

#[test]
fn a_worker_that_was_left_far_past_its_limit_still_delivers_a_stream() {
    let mut rig = Rig::serving(usize::MAX);
    rig.has_token = false;
    let ballast = format!("setrange ballast {} x", 4 * LIMIT_BYTES);
    for (number, line) in (1..).zip([&ballast, "xadd s * a 1", "xgroup create s g 0"]) {
        assert!(rig.ask(number, line).is_some());
    }
    rig.worker.limit_memory(Some(LIMIT_BYTES));
    assert_eq!(rig.ask(4, "set a 1"), None);
    assert!(
        rig.ask(5, "xreadgroup group g c streams s >")
            .is_some_and(|it| !matches!(it, Reply::Error(_)))
    );
}
