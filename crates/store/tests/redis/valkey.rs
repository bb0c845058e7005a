//! What is newer than Redis 7.0, compared with Valkey 9.1: live if it is on the `PATH`, and always
//! with answers that were recorded from it.

use rand::SeedableRng;
use rand::rngs::StdRng;
use tidemark_store::Store;

use super::generate::{Generator, NEWER_TEMPLATES, templates};
use super::{Redis, Resp, canonical, distant_time, is_same, now_ms, render, run_at};

const ANSWERS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/redis/valkey-answers.txt");
/// The store's clock for the recorded answers. Every deadline in them is far from it.
const RECORDED_AT_MS: u64 = 1_800_000_000_000;

/// Older commands that make the data, or that keep, drop or carry a field's deadline, or print a score.
const COMPANY: &str = "\
!hset K M V *M,V; !hset K M V *M,V; !hmset K M V; !hsetnx K M V; !hincrby K M 1; !hdel K M *M
!hincrbyfloat floats M 0.5; !hpexpireat floats 9000000000000 fields 1 M; !hpexpiretime floats fields F
!hgetall K; !hlen K; !rename K K; !renamenx K K; !copy K K ?replace; !del K; !type K; !set K V
!pexpiretime K; !get K; !zadd K N M *N,M; !zadd K E M; !zrange K 0 -1 withscores; !zscore K M
!zpopmin K; !rpush K M *M; !sadd K M";

fn commands(
    seed: u64,
    time: fn(&mut dyn rand::RngCore) -> i64,
) -> impl Iterator<Item = Vec<String>> {
    let templates = [templates(NEWER_TEMPLATES), templates(COMPANY)].concat();
    let generator = Generator { keys: 2, members: 5, time, templates };
    let mut rng = StdRng::seed_from_u64(seed);
    std::iter::repeat_with(move || generator.command(&mut rng)).filter(|args| !is_left_open(args))
}

/// Where a command has no options, Valkey takes any word for `FIELDS`, and its error for a wrong count
/// varies with the command. We insist on the word, and always say that the count is wrong.
fn is_left_open(args: &[String]) -> bool {
    let names = ["httl", "hpttl", "hexpiretime", "hpexpiretime", "hpersist", "hgetdel"];
    let is_right = matches!(args, [_, _, word, n, fields @ ..] if word == "fields" && *n == fields.len().to_string());
    names.contains(&args[0].as_str()) && !is_right
}

fn start() -> Option<Redis> {
    Redis::start_if_there("valkey-server", "9.1")
}

#[test]
fn replies_are_those_of_a_running_valkey() {
    for resp3 in [false, true] {
        let Some(mut valkey) = start() else { return };
        valkey.ask(&["hello", if resp3 { "3" } else { "2" }]);
        let (mut store, mut differences) = (Store::new(1), Vec::new());
        for args in commands(resp3.into(), distant_time).take(40_000) {
            let Some(reply) = run_at(&mut store, &args, now_ms()) else { continue };
            let [ours, theirs] =
                [render(&reply, resp3), valkey.ask(&args)].map(|it| canonical(&args, it));
            if !is_same(&args[0], &ours, &theirs, false) {
                differences.push(format!("{args:?}\n    ours: {ours:?}\n  Valkey: {theirs:?}"));
                store = Store::new(1);
                valkey.ask(&["flushall"]);
            }
        }
        assert!(differences.is_empty(), "{}", differences[..differences.len().min(12)].join("\n"));
    }
}

fn shown(reply: &Resp) -> String {
    match reply {
        Resp::Text(kind, text) => format!("{kind}{text}"),
        Resp::Many(_, all) => format!("[{}]", all.iter().map(shown).collect::<Vec<_>>().join(" ")),
    }
}

/// Each line is a command, a tab and its reply. None of the replies depends on the clock.
fn record() -> String {
    use rand::Rng;
    let mut valkey = start().expect("recording needs valkey-server 9.1");
    let time = |rng: &mut dyn rand::RngCore| match rng.random_range(0..10) {
        0 => [0, -1, i64::MAX][rng.random_range(0..3)],
        _ => rng.random_range(1..1000) << 43,
    };
    let is_relative =
        |it: &String| ["ex", "px", "hexpire", "hpexpire", "httl", "hpttl"].contains(&it.as_str());
    let is_plain = |args: &Vec<String>| !args.iter().any(|it| is_relative(it) || it.len() > 30);
    let line = |args: Vec<String>| {
        format!("{}\t{}\n", args.join(" "), shown(&canonical(&args, valkey.ask(&args))))
    };
    commands(2, time).filter(is_plain).take(1500).map(line).collect()
}

#[test]
fn replies_are_those_that_valkey_gave() {
    // `RECORD_ANSWERS` asks Valkey afresh. It is off so that this test needs no Valkey. Set it after
    // adding a command to the templates (journal/194-what-valkey-9-has.md). No gain was measured.
    if std::env::var_os("RECORD_ANSWERS").is_some() {
        std::fs::write(ANSWERS, record()).unwrap();
    }
    let (mut store, answers) = (Store::new(1), std::fs::read_to_string(ANSWERS).unwrap());
    assert!(answers.lines().count() > 1000);
    for (number, line) in (1..).zip(answers.lines()) {
        let (command, expected) = line.split_once('\t').unwrap();
        let args: Vec<_> = command.split(' ').map(String::from).collect();
        let reply = render(&run_at(&mut store, &args, RECORDED_AT_MS).unwrap(), false);
        assert_eq!(shown(&canonical(&args, reply)), expected, "line {number}: {command}");
    }
}

#[test]
fn the_least_rank_is_refused_and_the_last_second_is_rounded_up() {
    let mut store = Store::new(1);
    let mut say = |line: &str| {
        let args: Vec<_> = line.split(' ').map(String::from).collect();
        shown(&render(&run_at(&mut store, &args, RECORDED_AT_MS).unwrap(), false))
    };
    say("rpush l a b a");
    assert!(say("lpos l a rank -9223372036854775808").starts_with("-ERR value is out of range"));
    say("pexpireat l 9223372036854775807");
    assert_eq!(say("expiretime l"), ":9223372036854776");
}
