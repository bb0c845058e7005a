//! A chain's checks and holds, against what random commands do to random data.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidemark_command::chain::{Role, Step, require_simple};
use tidemark_command::{Command, Reply};
use tidemark_dpr::WallTime;

use super::generate::{Generator, NEWER_TEMPLATES, TEMPLATES, templates};
use super::{Shard, encode, words};
use crate::{Hold, Limits, Refusal, Rehearsal, StepFailure, StepRunner};

const AS_A_REQUEST: Limits = Limits { keeps_holds: true, ..Limits::NONE };
const DEPEND_ON_DATA: &[&str] = &["WRONGTYPE", "INSUFFICIENT", "would overflow", "not an integer"];

fn generator(keys: usize) -> Generator {
    let more = "xadd K 7-*|* M V; incrby K 4000000000000000000|-4000000000000000000; del K";
    let templates = [TEMPLATES, NEWER_TEMPLATES, more].map(templates).concat();
    Generator { keys, members: 3, time: |rng| rng.random_range(-1..30), templates }
}

fn parsed(encoded: &[u8]) -> Command<'_> {
    Command::parse(encoded).unwrap().0
}

fn is_simple(encoded: &[u8]) -> bool {
    Command::parse(encoded).is_ok_and(|(command, _)| require_simple(command).is_ok())
}

impl Shard {
    fn rehearse(&mut self, steps: &[Vec<u8>]) -> Rehearsal {
        let steps: Vec<_> = steps.iter().map(|it| parsed(it)).collect();
        let on = (&mut self.store, &mut self.changes);
        Rehearsal::of((&[], &steps), on, WallTime(self.now_ms), Limits::NONE)
    }

    fn run_step(&mut self, hold: &Hold, step: &[u8]) -> Reply {
        let (step, mut result) = (Step { command: parsed(step), role: Role::Forward }, Vec::new());
        let time = hold.time_of(&[step.command], WallTime(self.now_ms));
        let on = (&mut self.store, &mut self.changes);
        StepRunner::default().run(step, on, (time, Limits::NONE), |_| true, &mut result);
        Reply::decode(&result).unwrap().0
    }
}

#[test]
fn a_step_is_refused_if_and_only_if_its_arguments_are_wrong_whatever_the_data() {
    let (mut runner, generator, mut refused) = (StepRunner::default(), generator(3), 0);
    for seed in 0..400 {
        let (mut shard, rng) = (Shard::new(seed), &mut StdRng::seed_from_u64(seed));
        for _ in 0..1000 {
            let words = generator.command(rng);
            let (encoded, effects) = (encode(&words), shard.changes.effects());
            let reply = shard.execute(&encoded);
            if !is_simple(&encoded) {
                continue;
            }
            if let Err(error) = runner.check_arguments(parsed(&encoded), WallTime(shard.now_ms)) {
                assert_eq!(shard.changes.effects(), effects, "{words:?}: {error}");
                refused += 1;
            } else if let Reply::Error(error) = reply {
                let is_known = DEPEND_ON_DATA.iter().any(|words| error.contains(words));
                assert!(is_known, "{words:?} passed: {error}");
            }
        }
    }
    assert!(refused > 1000, "{refused}");
}

/// The clock also goes back, as it may in a failover or a restore.
#[test]
fn steps_that_passed_their_check_succeed_whatever_others_and_the_clock_do() {
    let (generator, mut passed, mut waits) = (generator(1), 0, 0);
    for seed in 0..300 {
        let (mut shard, rng) = (Shard::new(seed), &mut StdRng::seed_from_u64(seed));
        // Most commands meet at one of two keys.
        let draw = |rng: &mut StdRng| {
            let mut words = generator.command(rng);
            let key = words.get_mut(1).filter(|_| rng.random_bool(0.9));
            key.into_iter().for_each(|key| *key = format!("k{}", rng.random_range(0..2)));
            encode(&words)
        };
        shard.now_ms = 1 << 20;
        for _ in 0..200 {
            let count = rng.random_range(1..5);
            let steps: Vec<_> = std::iter::repeat_with(|| draw(rng))
                .filter(|it| is_simple(it))
                .take(count)
                .collect();
            let Rehearsal { failure: None, hold, .. } = shard.rehearse(&steps) else {
                shard.execute(&draw(rng));
                continue;
            };
            shard.store.holds().restore(&hold);
            for step in &steps {
                for _ in 0..rng.random_range(0..12) {
                    let (ran, _) = shard.execute_within(&draw(rng), AS_A_REQUEST);
                    waits += usize::from(ran.refusal == Some(Refusal::Held));
                }
                shard.now_ms = shard.now_ms.saturating_add_signed(rng.random_range(-20..25));
                let reply = shard.run_step(&hold, step);
                assert!(
                    !matches!(reply, Reply::Error(_)),
                    "seed {seed}: {}: {reply:?}",
                    step.escape_ascii()
                );
            }
            shard.store.holds().remove(hold);
            shard.now_ms += rng.random_range(0..20);
            passed += 1;
        }
    }
    assert!(passed > 10_000 && waits > 10_000, "{passed} chains, and {waits} writes that waited");
}

#[test]
fn what_had_expired_at_the_check_does_not_come_back_by_a_slower_clock() {
    let others: String = (0..400).map(|field| format!(" {field} x")).collect();
    for step in ["incr word", "hincrby hash word 1", "rpush hash x"].map(words) {
        let mut shard = Shard::new(0);
        shard.say("set word x px 5");
        shard.say(&format!("hsetex hash px 4 fields 400{others}"));
        shard.say("hsetex hash px 5 fields 1 word x");
        shard.now_ms += 5;
        let Rehearsal { failure, hold, .. } = shard.rehearse(std::slice::from_ref(&step));
        shard.now_ms -= 1;
        assert_eq!((failure, shard.run_step(&hold, &step)), (None, Reply::Int(1)));
    }
}

#[test]
fn amounts_that_would_overflow_a_counter_that_had_expired_are_refused() {
    let (mut shard, step) = (Shard::new(0), words("incrby k 4000000000000000000"));
    shard.say("set k -4000000000000000000 px 5");
    assert_eq!(shard.rehearse(&[step.clone(), step.clone()]).failure, None);
    let failure = shard.rehearse(&[words("incr other"), step.clone(), step.clone(), step]).failure;
    assert!(matches!(failure, Some((1, StepFailure::Error(it))) if it.contains("add up")));
}

#[test]
fn a_counter_near_its_limit_stays_unchanged_for_as_long_as_it_may_be_paid_back() {
    let mut shard = Shard::new(0);
    shard.say("set bank 9223372036854775807");
    let hold = shard.rehearse(&[words("debit bank 30")]).hold.for_pay_backs();
    shard.say("debit bank 30");
    shard.store.holds().restore(&hold);
    let (ran, _) = shard.execute_within(&words("incrby bank 30"), AS_A_REQUEST);
    assert_eq!(ran.refusal, Some(Refusal::Held));
}

#[test]
fn a_chain_reserves_what_it_adds_whatever_it_frees() {
    let (mut shard, value) = (Shard::new(0), "x".repeat(100_000));
    shard.say(&format!("set old {value}"));
    let steps = [words("del old"), words(&format!("set new {value}"))];
    assert!(shard.rehearse(&steps).memory_bytes >= value.len());
}

#[test]
fn a_chain_reserves_what_small_elements_take_whatever_it_frees() {
    let mut shard = Shard::new(0);
    shard.say(&format!("set old {}", "x".repeat(1 << 20)));
    let add = (0..5000).fold("sadd new".to_string(), |line, it| format!("{line} m{it}"));
    let alone = shard.rehearse(&[words(&add)]).memory_bytes;
    assert!(alone > 2 * add.len());
    for steps in [["del old", &add], [&add, "del old"]] {
        assert!(shard.rehearse(&steps.map(words)).memory_bytes >= alone * 9 / 10);
    }
}

#[test]
fn an_imported_name_lives_its_seconds_whichever_cluster_is_older() {
    for (began, uptime) in [(9000, 10u64), (10, 9000)] {
        let (mut old, mut new, mut effects) = (Shard::new(0), Shard::new(1), Vec::new());
        let outcome = format!("ONCE 0\n-ERR no\n@{began}+600");
        let mut closing = Vec::new();
        tidemark_command::encode_command(
            &mut closing,
            &[b"setex", b"order", b"600", outcome.as_bytes()],
        );
        old.execute(&closing);
        old.store.export().for_each(|mut key| while !key.write(&mut effects, usize::MAX) {});
        let served = |seconds: u64| Some(std::time::Duration::from_secs(uptime + seconds));
        *new.store.uptime() = served(0);
        new.store.import(&effects, &mut new.changes).unwrap();
        let mut reloaded = crate::Store::new(2);
        reloaded.apply(&new.changes.seal().0).unwrap();
        assert_eq!(reloaded.digest(), new.store.digest());
        (*new.store.uptime(), new.now_ms) = (served(100), 7_200_000);
        assert_eq!(new.say("ttl order"), Reply::Int(500));
        (*new.store.uptime(), new.now_ms) = (served(600), 7_700_001);
        assert_eq!(new.say("exists order"), Reply::Int(0));
    }
}

#[test]
fn an_earlier_releases_step_has_its_shard_to_itself_and_its_key_does_not_expire() {
    for (setup, read) in [
        ("set offer sword px 5", "get offer"),
        ("hsetex offer px 5 fields 1 sword 1", "hlen offer"),
    ] {
        let (mut shard, mut logged) = (Shard::new(0), Vec::new());
        let steps = ["copy offer spare", "rename spare owned", "set lease ann px 9"].map(words);
        shard.say(setup);
        shard.rehearse(&steps).hold.encode(&mut logged);
        let hold = Hold::decode(&logged);
        shard.store.holds().restore(&hold);
        shard.now_ms = 5000;
        assert_eq!((shard.expire(10), shard.store.next_expiry()), (false, None));
        for line in [read, "del offer", "flushall", "keys *"] {
            let (ran, _) = shard.execute_within(&words(line), AS_A_REQUEST);
            assert_eq!(ran.refusal, Some(Refusal::Held), "{line}");
        }
        let ok = Reply::Status("OK".into());
        assert_eq!(steps.map(|it| shard.run_step(&hold, &it)), [Reply::Int(1), ok.clone(), ok]);
        shard.store.holds().remove(hold);
        shard.expire(10);
        assert_eq!((shard.store.len(), shard.say("pttl lease")), (1, Reply::Int(9)));
    }
}

#[test]
fn a_hold_that_an_earlier_release_logged_for_a_trim_is_exclusive_and_one_for_a_push_is_not() {
    const LIST: u8 = 1 << 3;
    for (needs, is_exclusive) in [(LIST | 1 << 7, true), (LIST, false)] {
        // The key's id, what it needs and breaks, its amount, and then the time of the check.
        let logged = [&7u64.to_le_bytes()[..], &[needs, 0b0111_0111, 0, 1]].concat();
        let mut shard = Shard::new(0);
        shard.store.holds().restore(&Hold::decode(&logged));
        assert_eq!(shard.store.holds().are_exclusive(), is_exclusive);
    }
}
