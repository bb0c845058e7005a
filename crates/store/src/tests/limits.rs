//! What a request may take. Every refusal here is also checked to leave no trace.

use tidemark_command::{Command, Reply};
use tidemark_dpr::WallTime;

use super::{Shard, bulk, encode, load, words};
use crate::{Execution, Hint, Limits, MAX_WORK, Refusal};

const WORKER: Limits = Limits { work: MAX_WORK, ..Limits::NONE };

fn refusal(shard: &mut Shard, encoded: &[u8], limits: Limits) -> Option<Refusal> {
    shard.execute_within(encoded, limits).0.refusal
}

fn transaction(lines: impl IntoIterator<Item = String>) -> Vec<u8> {
    let commands = lines.into_iter().map(|line| words(&line));
    encode(&[b"exec".to_vec()].into_iter().chain(commands).collect::<Vec<_>>())
}

/// A set, hash, list, sorted set and stream of `count` elements that start with `stem`, and as many keys.
fn filled(count: usize, stem: &str) -> Shard {
    let mut shard = Shard::new(0);
    for n in 0..count {
        for line in ["sadd s #", "hset h # #", "rpush l #", "zadd z 0 #", "set # v", "xadd x * # v"]
        {
            shard.say(&line.replace('#', &format!("{stem}{n}")));
        }
    }
    shard.say("xgroup create x g 0");
    shard
}

/// These take longer the more elements there are. Those marked `+` also do the longer those are.
const WALKS: &str = "\
smembers s; hgetall h; hkeys h; hvals h; lrange l 0 -1; zrange z 0 -1; zrevrange z 0 -1
zrangebyscore z -inf +inf; zrangebylex z - +; +keys *x; +scan 0 count 9999 match *x
+sscan s 0 count 9999 match *x; +hscan h 0 count 9999 match *x; +zscan z 0 count 9999 match *x
+sunion s s; +sinter s s; +sdiff s s; +sintercard 2 s s; +sunionstore t s; +sinterstore t s
+sdiffstore t s; +zunion 1 z; +zinter 2 z s; +zdiff 2 z z; +zintercard 2 z z; +zunionstore t 1 s
+zinterstore t 1 z; +zdiffstore t 1 z; +zrangestore t z 0 -1; +copy s t; +copy h t; +copy l t
+copy z t; +lpop l 9999; +lmpop 1 l right count 9999; +zpopmin z 9999; spop s 9999
+zmpop 1 z max count 9999; srandmember s 9999; hrandfield h 9999; zrandmember z 9999; lpos l x
lrem l 0 x; linsert l before x y; +sort l alpha; +sort_ro s by none get {s}*; xrange x - +
xread streams x 0; xreadgroup group g c noack streams x >; xtrim x maxlen 0; +copy x t; xinfo stream x full count 0
georadius z -180 -85 9 km";

#[test]
fn a_walk_pays_for_each_element_and_for_the_bytes_that_it_reads() {
    let limits = Limits { work: 50_000, ..Limits::NONE };
    let (mut many, mut long) = (filled(3000, ""), filled(20, &"e".repeat(20_000)));
    for line in WALKS.split([';', '\n']).map(str::trim) {
        let command = words(line.trim_start_matches('+'));
        assert_eq!(refusal(&mut filled(20, ""), &command, limits), None, "{line}");
        assert_eq!(refusal(&mut many, &command, limits), Some(Refusal::Work), "{line}");
        if line.starts_with('+') {
            assert_eq!(refusal(&mut long, &command, limits), Some(Refusal::Work), "{line}");
        }
    }
}

#[test]
fn a_trim_spares_the_log_only_if_it_can_pay_for_that() {
    // A removal pays for the name of the key, and for the element.
    for (key, element) in [("k".repeat(200_000), "e".into()), ("k".into(), "e".repeat(100_000))] {
        let mut shard = Shard::new(0);
        shard.say(&format!("rpush {key}{}", format!(" {element}").repeat(3100)));
        shard.say(&format!("rpush {key} {}", "e".repeat(20_000)));
        let trim = words(&format!("ltrim {key} -1 -1"));
        assert_eq!(refusal(&mut shard, &trim, Limits { log_bytes: 0, ..WORKER }), None);
    }
}

#[test]
fn removing_all_or_most_of_anything_is_little_work() {
    let limits = Limits { work: 20_000, ..Limits::NONE };
    for (line, check, left) in [
        ("del s h l z x", "dbsize", 3000),
        ("flushall", "dbsize", 0),
        ("set z 1", "strlen z", 1),
        ("pexpireat h 1", "exists h", 0),
        ("ltrim l 5 7", "llen l", 3),
        ("ltrim l 5 7", "pexpiretime l", 500),
        ("zremrangebyrank z 1 -3", "zcard z", 3),
        ("zremrangebyrank z 1 -3", "pexpiretime z", 500),
        ("zremrangebyscore z -inf +inf", "exists z", 0),
    ] {
        let mut shard = filled(3000, "");
        _ = (shard.say("pexpireat l 500"), shard.say("pexpireat z 500"));
        assert_eq!(refusal(&mut shard, &words(line), Limits { memory_bytes: 0, ..limits }), None);
        assert_eq!(shard.say(check), Reply::Int(left), "{line}");
    }
}

#[test]
fn a_pattern_that_takes_quadratic_time_is_refused() {
    let mut shard = Shard::new(0);
    shard.say(&format!("sadd s {}", "a".repeat(1_000_000)));
    for pattern in ["*#b", "*[#]b"].map(|it| it.replace('#', &"a".repeat(500_000))) {
        let scan = words(&format!("sscan s 0 match {pattern}"));
        assert_eq!(refusal(&mut shard, &scan, WORKER), Some(Refusal::Work));
    }
    assert_eq!(refusal(&mut shard, &words("sscan s 0 match *a*b"), WORKER), None);
}

#[test]
fn each_element_pays_for_a_long_key_name() {
    let (mut shard, name) = (Shard::new(0), "k".repeat(100_000));
    let limits = Limits { work: 1_000_000, ..Limits::NONE };
    for (verb, cell) in [("rpush", " x"), ("sadd", " x"), ("hset", " x y"), ("zadd", " 1 x")] {
        let command = words(&format!("{verb} {name}{}", cell.repeat(100)));
        assert_eq!(refusal(&mut shard, &command, limits), Some(Refusal::Work), "{verb}");
    }
}

#[test]
fn a_short_transaction_cannot_take_gigabytes_even_if_it_deletes_them_again() {
    let mut shard = Shard::new(0);
    shard.say("set gold 10");
    for after in ["get #", "del #"] {
        let round =
            |n: usize| ["setrange # 67000000 x", after].map(|it| it.replace('#', &n.to_string()));
        let command =
            transaction(["debit gold 1".into()].into_iter().chain((0..50).flat_map(round)));
        assert_eq!(refusal(&mut shard, &command, WORKER), Some(Refusal::Work));
    }
    assert_eq!(shard.say("get gold"), bulk("10"));
    assert_eq!(refusal(&mut shard, &words("setrange k 67000000 x"), WORKER), None);
    assert!(shard.changes.effects() > 100_000, "it would not hasten a compaction");
}

#[test]
fn a_request_copies_only_so_much_however_few_elements_hold_it() {
    let mut shard = Shard::new(0);
    for member in [b'a', b'b', b'c'] {
        shard.execute(&encode(&[b"sadd".to_vec(), b"big".to_vec(), vec![member; 43 << 20]]));
    }
    shard.say("set old 1");
    for line in ["copy big old replace", "sunionstore old big", "zunionstore old 1 big"] {
        assert_eq!(refusal(&mut shard, &words(line), WORKER), Some(Refusal::Work), "{line}");
    }
    shard.say("spop big 2");
    let twice = transaction(["copy big x".into(), "copy big y".into()]);
    assert_eq!(refusal(&mut shard, &twice, WORKER), Some(Refusal::Work));
    assert_eq!(refusal(&mut shard, &words("copy big x"), WORKER), None);
}

#[test]
fn growth_is_refused_as_it_passes_the_limit_on_memory() {
    let mut shard = filled(1000, "");
    let limits = Limits { memory_bytes: shard.store.memory_bytes() + 10_000, ..WORKER };
    for command in [
        words("setrange k 20000 x"),
        words(&format!("set k {}", "x".repeat(20_000))),
        words(&format!("rename 1 {}", "x".repeat(20_000))),
        words(&format!("smove s {} 1", "x".repeat(20_000))),
        words("copy z t"),
        transaction((0..1000).map(|n| format!("set new{n} {n:050}"))),
    ] {
        let (execution, _) = shard.execute_within(&command, limits);
        assert_eq!(execution.refusal, Some(Refusal::Memory), "{}", command.escape_ascii());
    }
    for line in ["setrange k 5000 x", "rename z t"] {
        assert_eq!(refusal(&mut shard, &words(line), limits), None, "{line}");
    }
}

#[test]
fn what_a_transaction_writes_and_deletes_again_keeps_to_the_limit_on_memory_too() {
    let limits = Limits { memory_bytes: 1_000_000, ..WORKER };
    for write in ["setrange new 300000 x", "copy old new"] {
        let mut shard = Shard::new(0);
        shard.say("setrange old 300000 x");
        let rounds = |n| transaction([write, "del new"].repeat(n).into_iter().map(String::from));
        assert_eq!(refusal(&mut shard, &rounds(10), limits), Some(Refusal::Work), "{write}");
        assert_eq!(refusal(&mut shard, &rounds(2), limits), None, "{write}");
    }
}

#[test]
fn a_command_whose_reply_is_too_long_changes_nothing() {
    let mut shard = Shard::new(0);
    shard.say(&format!("rpush l{}", " x".repeat(400)));
    for command in [
        transaction(vec!["lpos l x count 0".into(); 100]),
        words(&format!("smismember s{}", " x".repeat(1000))),
        words("lpop l 400"),
    ] {
        let limits = Limits { reply_bytes: 1000, ..WORKER };
        assert_eq!(refusal(&mut shard, &command, limits), Some(Refusal::Reply));
    }
    let quotes_an_option = words(&format!("expire l 1 {}", "x".repeat(1000)));
    let (_, reply) =
        shard.execute_within(&quotes_an_option, Limits { reply_bytes: 1000, ..WORKER });
    assert!(reply.len() <= 1000, "{}", reply.len());
}

#[test]
fn a_step_of_expiry_ends_early_among_long_names() {
    let mut shard = Shard::new(0);
    (0..20).for_each(|n| _ = shard.say(&format!("set {n}{} v pxat 5", "k".repeat(500_000))));
    shard.now_ms = 5;
    assert!(shard.expire(100) && shard.store.len() > 15);
    while shard.expire(100) {}
    assert!(load(1, &[shard.changes.redo()]).is_empty());
}

/// Takes no digest first, which would sort the leaves that the command should.
fn execute_cold(shard: &mut Shard, encoded: &[u8], limits: Limits) -> Execution {
    let (command, _) = Command::parse(encoded).unwrap();
    shard.store.execute_within(
        (command, []),
        &Hint::NONE,
        WallTime(1),
        &mut shard.changes,
        &mut Vec::new(),
        limits,
    )
}

#[test]
fn whatever_orders_long_members_with_tied_scores_pays_for_comparing_them() {
    let work_with = |is_tied: bool, lines: &[String]| {
        let mut shard = Shard::new(0);
        shard.say("zadd z 99 short");
        for n in 0..40 {
            let (score, member) = (if is_tied { 0 } else { n }, "m".repeat(50_000));
            shard.say(&format!("zadd z {score} {member}{}", n * 7 % 40));
        }
        let command = transaction(lines.iter().cloned());
        execute_cold(&mut shard, &command, Limits::NONE).work
    };
    let shorts = (0..8).map(|n| format!("zadd z -{} s{n}", n + 1));
    for lines in [
        vec!["zrange z -1 -1".into()],
        vec!["zrandmember z".into()],
        vec!["zscan z 0 match x".into()],
        vec!["zpopmax z".into()],
        vec!["zintercard 1 z".into()],
        shorts.collect(),
    ] {
        let (tied, apart) = (work_with(true, &lines), work_with(false, &lines));
        assert!(tied > apart + 10_000, "{}: {tied} and {apart}", lines[0]);
    }
}

#[test]
fn a_read_that_is_refused_among_tied_scores_leaves_their_order_right() {
    let mut shard = Shard::new(0);
    let member = |n: usize| format!("{}{n}", "m".repeat(50_000));
    [3, 1, 2, 0].into_iter().for_each(|n| _ = shard.say(&format!("zadd z 0 {}", member(n))));
    let (first, limits) = (words("zrange z 0 0"), Limits { work: 10_000, ..Limits::NONE });
    assert_eq!(execute_cold(&mut shard, &first, limits).refusal, Some(Refusal::Work));
    assert_eq!(shard.execute(&first), Reply::Array(vec![bulk(member(0))]));
}

#[test]
fn many_draws_among_tied_scores_sort_each_leaf_once() {
    let mut shard = filled(200, "player:");
    let work = shard.execute_within(&words("zrandmember z -5000"), Limits::NONE).0.work;
    assert!(work < 5000 * 420, "{work}");
}

/// The bound is to these keys what a worker's is to 1.5 million.
#[test]
fn a_random_key_is_found_among_more_expired_ones_than_one_command_could_delete() {
    const KEYS: usize = 15_000;
    let limits = Limits { work: crate::MAX_WORK / 100, ..Limits::NONE };
    let mut shard = Shard::new(0);
    (0..KEYS).for_each(|n| _ = shard.say(&format!("set {n} v px 10")));
    shard.say("set last v px 20");
    for (now_ms, expected) in [(15, bulk("last")), (25, Reply::Nil)] {
        shard.now_ms = now_ms;
        let (execution, reply) = shard.execute_within(&words("randomkey"), limits);
        assert_eq!(execution.refusal, None);
        assert_eq!(Reply::decode(&reply).unwrap().0, expected);
    }
    // What was seen to be gone does not come back with a clock that is behind.
    shard.now_ms = 1;
    assert_eq!(shard.say("exists 0 last"), Reply::Int(0));
}

#[test]
fn a_draw_whose_reply_was_too_long_is_made_again_as_it_was() {
    let (mut shard, long) = (Shard::new(0), "x".repeat(2000));
    shard.say("sadd other a b c");
    let mut long_draws = 0;
    for _ in 0..400 {
        shard.say(&format!("sadd s short {long}"));
        let limits = Limits { reply_bytes: 1000, ..Limits::NONE };
        if refusal(&mut shard, &words("spop s"), limits).is_some() {
            shard.say("srandmember other");
            long_draws += usize::from(shard.say("spop s") == bulk(&long));
        }
    }
    assert!((160..240).contains(&long_draws), "{long_draws} of 400");
}
