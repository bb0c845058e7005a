//! Undo, replay and fuzzy snapshots, on random sequences of every command while time passes.
//! Some of the commands are refused part way.

use std::collections::BTreeMap;

use proptest::prelude::{ProptestConfig, any, proptest};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidemark_command::{Command, Database, Reply};
use tidemark_dpr::WallTime;

use super::generate::{CALLING_SCRIPT, FLUSHES, Generator, NEWER_TEMPLATES, TEMPLATES, templates};
use super::{Shard, bulk, encode, in_database, load, words};
use crate::ParallelLoader;
use crate::data::Kind;
use crate::effect::{Effect, Writer};
use crate::{Limits, Loader, Refusal, Store};

const ADDITIONS: &str = "debit K I; hdebit K M I; set K V ifeq V; !watch K M; !unwatch; time
slowlog reset; hotkeys 0; commandstats reset
memory usage K; object encoding K; xadd K ?maxlen,~,I 9-* M V; xclaim K C C I X X; script flush|kill; script load return
script exists V; eval_ro return 0; evalsha 63143b6f8007b98c53ca2149822777b3566f9241 0
evalsha_ro 63143b6f8007b98c53ca2149822777b3566f9241 0; fcall f 1 K; fcall_ro f 1 K
!publish K V; !spublish K V; !pubsub numsub K; function flush|list|delete,library";
const LIBRARY: &str = "#!lua name=library
    redis.register_function('f', function(keys) return redis.pcall('incr', keys[1]) end)";

struct Game {
    shard: Shard,
    rng: StdRng,
    generator: Generator,
    databases: &'static [u8],
}

impl Game {
    /// Each game has its own number of keys and members, and favours its own few commands.
    fn new(seed: u64) -> Game {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut all =
            [templates(TEMPLATES), templates(NEWER_TEMPLATES), templates(ADDITIONS)].concat();
        for _ in 0..8 {
            all.extend([all[rng.random_range(0..all.len())]; 20]);
        }
        let generator = Generator {
            keys: [1, 3, 30][rng.random_range(0..3)],
            members: [3, 14, 200][rng.random_range(0..3)],
            time: |rng| rng.random_range(-1..300),
            templates: all,
        };
        let databases = [&[0][..], &[0], &[15, 0, 3]][rng.random_range(0..3)];
        Game { shard: Shard::new(seed), rng, generator, databases }
    }

    fn command(&mut self) -> Vec<u8> {
        let in_exec = self.rng.random_ratio(1, 30);
        let mut one =
            || match (self.generator.command(&mut self.rng), self.rng.random_range(0..200)) {
                (_, 0) => encode(&["function", "load", "replace", LIBRARY]),
                (args, ..20) => encode(&[&CALLING_SCRIPT.map(String::from), &args[..]].concat()),
                (args, _) => encode(&args),
            };
        let bare = if in_exec { encode(&[b"exec".into(), one(), one(), one()]) } else { one() };
        in_database(self.databases[self.rng.random_range(0..self.databases.len())], &bare)
    }

    /// Otherwise `EVAL` keeps it even when it fails, and does not keep it at the memory limit.
    fn load_the_script(&mut self) {
        self.shard.execute(&encode(&["script", "load", CALLING_SCRIPT[1]]));
    }

    fn play(&mut self, most: usize) {
        for _ in 0..self.rng.random_range(0..=most) {
            self.shard.now_ms += self.rng.random_range(0..3);
            if self.rng.random_ratio(1, 20) {
                self.shard.expire(2);
            }
            let command = self.command();
            if self.rng.random_ratio(1, 8) {
                let limits = self.tight_limits();
                self.shard.execute_within(&command, limits);
            } else {
                self.shard.execute(&command);
            }
        }
    }

    fn tight_limits(&mut self) -> Limits {
        let (none, memory_bytes) = (Limits::NONE, self.shard.store.memory_bytes());
        match self.rng.random_range(0..4) {
            0 => Limits { memory_bytes: memory_bytes + self.rng.random_range(0..200), ..none },
            1 => Limits { reply_bytes: self.rng.random_range(0..30), ..none },
            _ => Limits { work: self.rng.random_range(0..4000), ..none },
        }
    }
}

/// Lets every deadline pass, and so checks that each key that has one also has an alarm.
fn digest_at_the_end_of_time(store: Store) -> u64 {
    let mut shard = Shard { store, now_ms: u64::MAX, ..Shard::new(0) };
    while shard.expire(100) {}
    let digest = shard.store.digest();
    for database in Database::all() {
        shard.execute(&in_database(database.number(), &words("keys *")));
    }
    assert_eq!(shard.store.digest(), digest, "an expired key had no alarm");
    let mut count_in = |database, kind: &str| {
        let scan = words(&format!("scan 0 count 10000 type {kind}"));
        let reply = shard.execute(&in_database(database, &scan));
        let Reply::Array(page) = &reply else { panic!("{reply:?}") };
        let Reply::Array(keys) = &page[1] else { panic!("{reply:?}") };
        keys.len()
    };
    let mut count = |kind| (0..16).map(|database| count_in(database, kind)).sum::<usize>();
    const { assert!(crate::data::ROOT_BYTES >= 240, "earlier releases left that out of a list") };
    let root_bytes = (count("list") + count("zset")) * crate::data::ROOT_BYTES;
    let node_bytes = count("stream") * crate::data::NODE_BYTES;
    assert_eq!(shard.store.once_uncounted_bytes(), root_bytes + node_bytes);
    digest
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]

    #[test]
    fn a_store_that_was_loaded_in_parts_goes_on_and_a_damaged_block_fails_the_load(seed in any::<u64>()) {
        let (mut game, mut log) = (Game::new(seed), Vec::new());
        for _ in 0..2 {
            for _ in 0..20 {
                game.play(20);
                log.push(game.shard.changes.seal().0);
            }
            let loaded = load(seed & !1, &log.iter().map(|it| &it[..]).collect::<Vec<_>>());
            assert_eq!(loaded.digest(), game.shard.store.digest());
            game.shard.store = loaded;
        }
        let mut loader = ParallelLoader::new(seed, if seed & 1 == 0 { || 8 } else { || 1 });
        log.insert(game.rng.random_range(0..=log.len()), vec![u8::MAX]);
        log.iter().for_each(|block| _ = loader.apply(block));
        assert!(loader.finish().is_none());
        digest_at_the_end_of_time(game.shard.store);
    }

    #[test]
    fn undo_returns_to_each_earlier_state_and_the_store_goes_on(seed in any::<u64>()) {
        let mut game = Game::new(seed);
        let mut sealed = Vec::new();
        for _ in 0..80 {
            let before = game.shard.store.digest();
            game.play(20);
            sealed.push((before, game.shard.changes.seal()));
            while game.rng.random_ratio(1, 3) && let Some((before, (_, undo))) = sealed.pop() {
                game.shard.store.undo(undo);
                assert_eq!(game.shard.store.digest(), before);
            }
        }
        let mut replayed = Store::new(!seed);
        sealed.iter().for_each(|(_, (redo, _))| replayed.apply(redo).unwrap());
        assert_eq!(replayed.digest(), game.shard.store.digest());
        assert_eq!(replayed.once_uncounted_bytes(), game.shard.store.once_uncounted_bytes());
        assert_eq!(digest_at_the_end_of_time(replayed), digest_at_the_end_of_time(game.shard.store));
    }

    #[test]
    fn a_request_that_is_not_accepted_leaves_no_trace(seed in any::<u64>()) {
        let mut game = Game::new(seed);
        let empty = game.shard.store.digest();
        for _ in 0..100 {
            game.play(10);
            let commands = [game.command(), game.command()];
            let mut commands = commands.iter().filter_map(|it| Some(Command::parse(it).ok()?.0));
            let Some(first) = commands.next() else { continue };
            let commands = (first, commands);
            let Shard { store, changes, now_ms, .. } = &mut game.shard;
            let (before, mut reply) = ((store.digest(), changes.redo_len()), Vec::new());
            let now = WallTime(*now_ms);
            let execution = store.execute_if(commands, now, changes, &mut reply, Limits::NONE, |_| false);
            assert_eq!((execution.refusal, reply.len()), (Some(Refusal::Memory), 0));
            assert_eq!((store.digest(), changes.redo_len()), before);
        }
        let ((redo, undo), mut replayed) = (game.shard.changes.seal(), Store::new(!seed));
        replayed.apply(&redo).unwrap();
        assert_eq!(replayed.digest(), game.shard.store.digest());
        game.shard.store.undo(undo);
        assert_eq!(game.shard.store.digest(), empty);
    }

    #[test]
    fn a_fuzzy_snapshot_and_its_redo_give_the_live_state(seed in any::<u64>()) {
        let mut game = Game::new(seed);
        for _ in 0..4 {
            game.play(600);
            game.shard.changes.seal();
            let (overlap, budget) = (game.rng.random_range(0..8), game.rng.random_range(0..80));
            game.play(overlap);
            let (mut cursor, mut snapshot) = (game.shard.begin_snapshot(), Vec::new());
            while !game.shard.store.snapshot_step(&mut cursor, &mut snapshot, budget) {
                game.play(overlap);
            }
            game.play(overlap);
            let (redo, mut applied) = (game.shard.changes.seal().0, Store::new(!seed));
            applied.apply(&snapshot).unwrap();
            applied.apply(&redo).unwrap();
            assert_eq!(applied.digest(), game.shard.store.digest());
            let loaded = load(!seed, &[&snapshot, &redo]);
            assert_eq!(loaded.digest(), game.shard.store.digest());
            game.shard.store = loaded;
        }
        digest_at_the_end_of_time(game.shard.store);
    }

    #[test]
    fn an_export_is_imported_exactly_and_is_logged_both_ways(seed in any::<u64>()) {
        let (mut game, mut target) = (Game::new(seed), Shard { now_ms: 0, ..Shard::new(!seed) });
        game.play(600);
        for mut key in game.shard.store.export() {
            let mut is_done = false;
            while !is_done {
                let mut batch = Vec::new();
                is_done = key.write(&mut batch, game.rng.random_range(0..80));
                target.store.import(&batch, &mut target.changes).unwrap();
                if key.database() == Database::SCRIPTS {
                    continue;
                }
                let pttl = encode(&[b"pttl", key.name()]);
                let pttl = target.execute(&in_database(key.database().number(), &pttl));
                assert!(is_done || pttl == Reply::Int(-1), "it could expire when half written");
            }
        }
        assert_eq!(target.store.digest(), game.shard.store.digest());
        let (redo, undo) = target.changes.seal();
        assert_eq!(load(seed, &[&redo]).digest(), game.shard.store.digest());
        target.store.undo(undo);
        assert!(target.store.is_empty());
    }

    #[test]
    fn a_read_or_a_failed_command_changes_nothing(seed in any::<u64>()) {
        let mut game = Game::new(seed);
        for _ in 0..500 {
            game.load_the_script();
            let (command, before) = (game.command(), game.shard.changes.bytes());
            let failed = matches!(game.shard.execute(&command), Reply::Error(_));
            if failed || !Command::parse(&command).is_ok_and(|(it, _)| it.is_write()) {
                assert_eq!(game.shard.changes.bytes(), before, "{}", command.escape_ascii());
            }
        }
    }

    #[test]
    fn a_random_key_costs_no_live_key_wherever_the_clock_jumps(seed in any::<u64>()) {
        let (mut rng, mut shard, mut log) = (StdRng::seed_from_u64(seed), Shard::new(seed), vec![]);
        let mut deadlines = BTreeMap::new();
        for _ in 0..20 {
            shard.now_ms = 1;
            for _ in 0..[0, 1, 3, 100][rng.random_range(0..4)] {
                let (key, at) = (rng.random_range(0..200).to_string(), rng.random_range(2..9));
                shard.say(&format!("set {key} v pxat {}", rng.random_range(2..9)));
                shard.say(&format!("pexpireat {key} {at}"));
                deadlines.insert(key, at);
            }
            log.extend(shard.changes.seal().0);
            shard.now_ms = rng.random_range(1..10);
            let (before, reply) = (shard.store.digest(), shard.say("randomkey"));
            let mut live = deadlines.iter().filter(|(_, at)| **at > shard.now_ms);
            if reply == Reply::Nil {
                assert!(live.next().is_none() && shard.store.is_empty());
            } else {
                assert!(live.any(|(key, _)| reply == bulk(key)) && shard.store.digest() == before);
            }
            let (redo, undo) = shard.changes.seal();
            if rng.random() {
                shard.store.undo(undo);
                assert_eq!(shard.store.digest(), before);
            } else {
                log.extend(redo);
                deadlines.retain(|_, _| reply != Reply::Nil);
            }
            assert_eq!(load(!seed, &[&log]).digest(), shard.store.digest());
        }
        assert_eq!(digest_at_the_end_of_time(shard.store), 0);
    }

    #[test]
    fn a_command_under_limits_is_refused_or_does_all_that_it_would_without(seed in any::<u64>()) {
        let [mut free, mut held] = [(); 2].map(|()| Game::new(seed));
        [&mut free, &mut held].into_iter().for_each(|game| game.play(300));
        loop {
            [&mut free, &mut held].into_iter().for_each(Game::load_the_script);
            let (command, limits) = (held.command(), held.tight_limits());
            let (execution, reply) = held.shard.execute_within(&command, limits);
            // After a refusal the two may differ in chance, and in the order of fields.
            if execution.refusal.is_some() {
                break;
            }
            assert_eq!(reply, free.shard.execute_within(&command, Limits::NONE).1);
            // A transaction may have flushed the script and then run it.
            if command.windows(6).any(|word| word == b"script") {
                [&mut free, &mut held].into_iter().for_each(Game::load_the_script);
            }
            assert_eq!(held.shard.store.digest(), free.shard.store.digest(), "{}", command.escape_ascii());
        }
    }

    #[test]
    fn one_seed_gives_one_history(seed in any::<u64>()) {
        let [a, b] = [(); 2].map(|()| {
            let mut game = Game::new(seed);
            game.play(300);
            game.shard.changes.seal().0
        });
        assert_eq!(a, b);
    }

    #[test]
    fn damaged_redo_causes_no_panic_then_or_later(seed in any::<u64>()) {
        let mut game = Game::new(seed);
        game.play(300);
        let (mut redo, mut loader) = (game.shard.changes.seal().0, Loader::new(seed));
        for _ in 0..redo.len().min(5) {
            let at = game.rng.random_range(0..redo.len());
            redo[at] ^= 1 << game.rng.random_range(0..8);
            _ = game.shard.store.apply(&redo);
            _ = loader.apply(&redo);
        }
        game.play(300);
        game.shard.store = loader.finish();
        game.play(300);
    }
}

/// No command leaves a collection empty, but damaged redo can.
#[test]
fn no_command_panics_on_an_empty_collection() {
    let Game { generator, mut rng, .. } = Game::new(0);
    let generator = Generator { keys: 1, ..generator };
    for kind in [Kind::Hash, Kind::Set, Kind::List, Kind::Zset, Kind::Stream] {
        let (mut redo, mut writer) = (Vec::new(), Writer::default());
        for key in ["h0", "k0", "l0", "s0", "x0", "z0"] {
            writer.write(&mut redo, key.as_bytes(), Effect::Open(kind));
        }
        for template in generator.templates.repeat(20) {
            let mut shard = Shard::new(0);
            shard.store.apply(&redo).unwrap();
            shard.execute(&encode(&generator.expand(template.trim_start_matches('!'), &mut rng)));
        }
    }
}

#[test]
fn every_command_has_a_template() {
    let all =
        [TEMPLATES, NEWER_TEMPLATES, FLUSHES, ADDITIONS, "exec; eval"].map(templates).concat();
    let names: Vec<_> = all.iter().map(|t| t.trim_start_matches('!').split(' ').next()).collect();
    for spec in tidemark_command::SPECS {
        assert!(names.contains(&Some(spec.name)), "add {} to generate.rs", spec.name);
    }
}
