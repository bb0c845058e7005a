//! Every snapshot ends, is about the size of the data, and is exact, whatever is written meanwhile.

use std::collections::BTreeSet;

use proptest::prelude::{ProptestConfig, any, proptest};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::generate::{Generator, NEWER_TEMPLATES, TEMPLATES, templates};
use super::{Shard, encode, load, snapshot_at_rest};
use crate::effect::{Effect, Reader};

/// How many cells or keys each writer keeps.
const SIZE: i64 = 200;

/// Each is run for n = 0, 1, 2 and so on. `N` stands for n, `O` for the n of `SIZE` turns ago, and
/// `R` for n modulo `SIZE`. None lets the data grow.
const STEADY_WRITERS: &[&str] = &[
    "zadd z N mR",
    "zadd z -N mR",
    "zadd z inf last; zadd z N mR",
    "zadd z 0 mN; zrem z mO",
    "zadd z N mN; zremrangebyscore z -inf O",
    "rpush l N; ltrim l -200 -1",
    "lpush l N; ltrim l 0 199",
    "rpush l N; ltrim l -200 -1; lmove l l right left; lmove l l right left",
    "hset h fN N; hdel h fO",
    "hsetex h px 200 fields 1 fN N",
    "hset h fR N; hpexpire h 150 fields 1 fR; rename h hN; rename hN h",
    "sadd s mN; srem s mO",
    "set kN N; del kO",
    "set kN N px 200",
    "zadd zN 1 a 2 b; rpush lN a b; del zO lO",
    "del kR; rpush kR a b; del kR; zadd kR N a 1 b; pexpire kR 100000",
    "zadd z0 N mR; rename z0 zN; rename zN z0",
    "rename kO kN; zadd kN N a 1 b",
    "rpush l N; rename l m; rpush l x; rename m l; ltrim l -200 -1",
    "rpush l N N; linsert l before N x; lrem l 0 O; lrem l 1 x",
];

/// These make the data grow for ever.
const GROWING_WRITERS: &[&str] = &[
    "zadd z N mN",
    "rpush l N",
    "lpush l N",
    "hset h fN N",
    "sadd s mN",
    "append kR x",
    "set kN N",
    "rpush tN a b c; rename tN lN",
    "set kN N; hset h fN N; zadd z N mN; rpush l N",
];

struct Adversary {
    shard: Shard,
    writers: Vec<&'static str>,
    turn: i64,
}

impl Adversary {
    fn new(seed: u64, writers: Vec<&'static str>) -> Adversary {
        let mut adversary = Adversary { shard: Shard::new(seed), writers, turn: 1000 };
        adversary.write(SIZE as usize);
        adversary.shard.changes.seal();
        adversary
    }

    fn write(&mut self, turns: usize) {
        for _ in 0..turns {
            let n = self.turn;
            for (writer, lines) in self.writers.iter().enumerate() {
                for line in lines.split("; ") {
                    // Each writer has keys of its own.
                    let mut words: Vec<_> = line.split(' ').map(String::from).collect();
                    let has_many_keys = matches!(&*words[0], "del" | "rename" | "lmove");
                    let keys = if has_many_keys { words.len().min(3) } else { 2 };
                    words[1..keys].iter_mut().for_each(|key| *key = format!("{writer}:{key}"));
                    for (letter, value) in [("N", n), ("O", n - SIZE), ("R", n % SIZE)] {
                        let value = value.to_string();
                        words.iter_mut().for_each(|word| *word = word.replace(letter, &value));
                    }
                    self.shard.execute(&encode(&words));
                }
            }
            self.shard.now_ms += 1;
            self.shard.expire(10);
            self.turn += 1;
        }
    }

    /// Takes a snapshot in which every other step is undone, with the writes around it.
    fn check_snapshot_through_undos(mut self, budget: usize) {
        let (mut cursor, mut snapshot, mut redo) =
            (self.shard.begin_snapshot(), Vec::new(), Vec::new());
        for step in 0.. {
            let turn = self.turn;
            self.write(if step % 8 == 0 { SIZE as usize } else { 2 });
            self.shard.store.snapshot_step(&mut cursor.clone(), &mut Vec::new(), budget);
            if step % 3 == 0 {
                self.shard.execute(&encode(&["flushall".to_owned()]));
            }
            let undo = self.shard.changes.seal().1;
            self.shard.store.undo(undo);
            self.turn = turn;
            if self.shard.store.snapshot_step(&mut cursor, &mut snapshot, budget) {
                break;
            }
            self.write(1);
            redo.extend(self.shard.changes.seal().0);
        }
        let digest = load(1, &[&snapshot, &redo]).digest();
        assert_eq!(digest, self.shard.store.digest(), "{:?}", self.writers);
    }

    /// Takes a snapshot with this many turns after each step, and checks it. It may come to
    /// `most` times the size of a snapshot of the data at rest.
    fn check_snapshot(mut self, budget: usize, turns: usize, most: f64) {
        let (mut cursor, mut snapshot) = (self.shard.begin_snapshot(), Vec::new());
        let (mut data_bytes, mut steps) =
            (snapshot_at_rest(&self.shard.store, budget).len(), 0usize);
        let writers = self.writers.clone();
        loop {
            let is_done = self.shard.store.snapshot_step(&mut cursor, &mut snapshot, budget);
            steps += 1;
            if is_done || steps.is_power_of_two() {
                data_bytes = data_bytes.max(snapshot_at_rest(&self.shard.store, budget).len());
                let size = snapshot.len() as f64 / data_bytes as f64;
                assert!(size < most, "{writers:?}: {size} times the data after {steps} steps");
            }
            assert!(steps < 1 << 14, "{writers:?}: it does not end");
            if is_done {
                break;
            }
            self.write(turns);
        }
        let mut written = BTreeSet::new();
        for (key, effect) in Reader::new(&snapshot).map(Result::unwrap) {
            let cell = match effect {
                Effect::Open(_) | Effect::FieldDeadline(..) => continue,
                Effect::Field(_, name, _) | Effect::Score(name, _) => name.to_vec(),
                Effect::Element(index, _) => format!("{index:?}").into_bytes(),
                _ => Vec::new(),
            };
            assert!(written.insert((key, cell)), "{writers:?}: {effect:?} is written twice");
        }
        let redo = self.shard.changes.seal().0;
        assert_eq!(load(1, &[&snapshot, &redo]).digest(), self.shard.store.digest(), "{writers:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn writers_of_any_speed_leave_a_snapshot_the_size_of_the_data(seed in any::<u64>()) {
        let mut rng = StdRng::seed_from_u64(seed);
        for writer in STEADY_WRITERS {
            let (budget, turns) = (rng.random_range(100..300), rng.random_range(1..150));
            Adversary::new(seed, vec![writer]).check_snapshot(budget, turns, 2.0);
        }
        let some = [(); 3].map(|()| STEADY_WRITERS[rng.random_range(0..STEADY_WRITERS.len())]);
        Adversary::new(seed, some.into()).check_snapshot(400, 50, 2.0);
    }

    /// A worker reads a snapshot at least half as fast as its log grows, and so does a backup.
    #[test]
    fn a_snapshot_ends_although_the_data_grows_twice_as_fast_as_it_is_read(seed in any::<u64>()) {
        for writer in GROWING_WRITERS {
            let mut adversary = Adversary::new(seed, vec![writer]);
            adversary.write(20);
            let logged_bytes = adversary.shard.changes.seal().0.len();
            adversary.check_snapshot(logged_bytes / 2, 20, 1.05);
        }
    }

    #[test]
    fn a_snapshot_ends_although_its_table_is_replaced_after_every_step(seed in any::<u64>()) {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut shard, mut snapshot) = (Shard::new(seed), Vec::new());
        let mut cursor = shard.begin_snapshot();
        let has_ended = (0..1000).any(|turn| {
            shard.say("flushall");
            (0..rng.random_range(5..100)).for_each(|n| _ = shard.say(&format!("set {turn}:{n} v")));
            shard.store.snapshot_step(&mut cursor, &mut snapshot, 1)
        });
        assert!(has_ended);
        assert_eq!(load(1, &[&snapshot, &shard.changes.seal().0]).digest(), shard.store.digest());
    }
}

#[test]
fn a_long_name_adds_little_to_a_snapshot() {
    let name = "n".repeat(2000);
    for line in ["rpush K N", "sadd K N", "hset K N v", "zadd K 1 N"] {
        let [short, long] = ["k", &name].map(|key| {
            let mut shard = Shard::new(0);
            for n in 0..10_000 {
                shard.say(&line.replace('N', &n.to_string()).replace('K', key));
            }
            snapshot_at_rest(&shard.store, 1000).len()
        });
        assert!(long < short + short / 8 + 2 * name.len(), "{line}: {long} against {short}");
    }
}

#[test]
fn a_step_overruns_its_budget_by_one_cell_however_large_they_are() {
    for line in ["rpush k N", "sadd k N", "hset k N v", "zadd k 1 N", "set N v"] {
        let mut shard = Shard::new(0);
        (0..20).for_each(|n| {
            _ = shard.say(&line.replace('N', &format!("{n:1000}").replace(' ', "-")))
        });
        let (mut cursor, mut is_done) = (shard.begin_snapshot(), false);
        while !is_done {
            let mut step = Vec::new();
            is_done = shard.store.snapshot_step(&mut cursor, &mut step, 100);
            assert!(step.len() < 1100, "{line}: {}", step.len());
        }
    }
}

#[test]
fn no_command_logs_a_name_for_each_cell_that_it_changes() {
    const NAME_BYTES: usize = 10_000;
    let (mut shard, mut rng) = (Shard::new(0), StdRng::seed_from_u64(0));
    let templates = [templates(TEMPLATES), templates(NEWER_TEMPLATES)].concat();
    let generator = Generator { keys: 2, members: 60, time: |_| 1 << 40, templates };
    for _ in 0..20_000 {
        let (mut args, mut names) = (generator.command(&mut rng), 0);
        for arg in &mut args[1..] {
            if matches!(arg.as_bytes(), [b'h' | b'l' | b's' | b'z' | b'k', b'0' | b'1']) {
                (*arg, names) = (arg.repeat(NAME_BYTES / 2), names + 1);
            }
        }
        let held_bytes = shard.store.memory_bytes();
        shard.execute(&encode(&args));
        let freed_bytes = held_bytes.saturating_sub(shard.store.memory_bytes());
        let (redo, undo) = shard.changes.seal();
        let logged = redo.len() / NAME_BYTES;
        assert!(logged <= 2 * names, "{}: {logged} names in the redo", args[0]);
        let kept = undo.bytes().saturating_sub(freed_bytes) / NAME_BYTES;
        assert!(kept <= 4 * names + 1, "{}: {kept} names in the undo", args[0]);
    }
}

#[test]
fn a_snapshot_goes_on_from_an_earlier_cursor_after_an_undo() {
    for (seed, &writer) in (0..).zip(STEADY_WRITERS.iter().chain(GROWING_WRITERS)) {
        Adversary::new(seed, vec![writer]).check_snapshot_through_undos(200);
    }
}

/// A worker keeps only that much room on its disks for the next snapshot.
#[test]
fn a_snapshot_is_no_larger_than_the_log_that_it_replaces() {
    let (mut shard, mut log_bytes) = (Shard::new(0), 0);
    for kind in ('a'..='z').flat_map(|first| ('a'..='z').map(move |second| [first, second])) {
        let kind = String::from_iter(kind);
        (0..50).for_each(|n| _ = shard.say(&format!("set season:achievement:{kind}:{{{n:06}}} 1")));
        log_bytes += shard.changes.omitted_bytes() + shard.changes.seal().0.len();
    }
    let mut snapshot = Vec::new();
    assert!(shard.store.snapshot_step(&mut shard.begin_snapshot(), &mut snapshot, usize::MAX));
    assert!(snapshot.len() <= log_bytes, "{} against {log_bytes}", snapshot.len());
}
