//! Sends the same random commands to a store and to a real `redis-server`, and compares replies.
//! Skipped, with a message, where there is no Redis 7.0.

#[path = "../src/tests/generate.rs"]
mod generate;
#[path = "redis/lua.rs"]
mod lua;
#[path = "redis/valkey.rs"]
mod valkey;

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{self, Child, Stdio};
use std::time::{Duration, SystemTime};

use generate::{CALLING_SCRIPT, Generator, TEMPLATES, templates};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidemark_command::{Command, Database, Reply, encode_command, format_double};
use tidemark_dpr::WallTime;
use tidemark_store::{Changes, Store};

/// Nothing is allowed to expire this soon, since the two clocks are not read together.
const SOON_MS: u64 = 3_600_000;

/// Chance decides the first. Redis has its own errors for the others' subcommands in a script, and
/// `FLUSHALL` is for every shard.
const NOT_SCRIPTED: [&str; 4] = ["spop", "xgroup", "xinfo", "flushall"];

/// A RESP value: its type byte, with its text or its elements.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Resp {
    Text(char, String),
    Many(char, Vec<Resp>),
}

struct Redis {
    server: Child,
    link: BufReader<UnixStream>,
    _dir: tempfile::TempDir,
}

impl Redis {
    fn start() -> Option<Redis> {
        let redis = Redis::start_if_there("redis-server", "7.0");
        // `TIDEMARK_RUN_EVERY_TEST` makes a skipped check fail
        // (journal/111-making-ci-dependable.md). No gain was measured. It is off so that a
        // machine without root or a tool can run the rest. Set it where everything must run, as
        // `.ci/run` does.
        let may_skip = std::env::var_os("TIDEMARK_RUN_EVERY_TEST").is_none();
        assert!(redis.is_some() || may_skip, "no test may be skipped, and this one needs Redis");
        redis
    }

    fn start_if_there(program: &str, release: &str) -> Option<Redis> {
        let version = process::Command::new(program).arg("--version").output();
        let wanted = format!("v={release}.");
        if !version.is_ok_and(|output| String::from_utf8_lossy(&output.stdout).contains(&wanted)) {
            // The test runner would hide an `eprintln!`.
            let test = std::thread::current().name().unwrap_or_default().to_owned();
            let said = format!("SKIPPED {test}: {program} {release} is not on the PATH\n");
            std::io::stderr().write_all(said.as_bytes()).unwrap();
            return None;
        }
        let dir = tempfile::tempdir().unwrap();
        let socket = dir.path().join("socket");
        let mut server = process::Command::new(program);
        server.args(["--port", "0", "--save", "", "--unixsocket"]).arg(&socket);
        let server = server.current_dir(&dir).stdout(Stdio::null()).spawn().unwrap();
        let link = (0..3000).find_map(|_| {
            std::thread::sleep(Duration::from_millis(10));
            UnixStream::connect(&socket).ok()
        });
        Some(Redis { server, link: BufReader::new(link.expect("Redis did not start")), _dir: dir })
    }

    fn ask(&mut self, args: &[impl AsRef<str>]) -> Resp {
        let mut request = format!("*{}\r\n", args.len());
        request.extend(args.iter().map(AsRef::as_ref).map(|a| format!("${}\r\n{a}\r\n", a.len())));
        self.link.get_mut().write_all(request.as_bytes()).unwrap();
        self.read()
    }

    fn read(&mut self) -> Resp {
        let mut line = String::new();
        self.link.read_line(&mut line).unwrap();
        let (kind, text) = (line.as_bytes()[0] as char, &line[1..line.len() - 2]);
        match (kind, text.parse::<usize>()) {
            ('$', Ok(len)) => {
                let mut bytes = vec![0; len + 2];
                self.link.read_exact(&mut bytes).unwrap();
                Resp::Text('=', String::from_utf8_lossy(&bytes[..len]).into())
            }
            ('*' | '~', Ok(len)) => Resp::Many(kind, (0..len).map(|_| self.read()).collect()),
            ('%', Ok(len)) => Resp::Many(kind, (0..2 * len).map(|_| self.read()).collect()),
            _ => Resp::Text(kind, text.into()),
        }
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        _ = self.server.kill();
        _ = self.server.wait();
    }
}

fn render(reply: &Reply, resp3: bool) -> Resp {
    let one = |reply| render(reply, resp3);
    let flat = |pairs: &[(Reply, Reply)]| {
        pairs.iter().flat_map(|(a, b)| [render(a, resp3), render(b, resp3)]).collect()
    };
    let kind = |resp3_kind, resp2_kind| if resp3 { resp3_kind } else { resp2_kind };
    match reply {
        Reply::Nil | Reply::NilArray if resp3 => Resp::Text('_', String::new()),
        Reply::Nil => Resp::Text('$', "-1".into()),
        Reply::NilArray => Resp::Text('*', "-1".into()),
        Reply::Status(text) => Resp::Text('+', text.clone()),
        Reply::Error(text) => Resp::Text('-', text.clone()),
        Reply::Int(n) => Resp::Text(':', n.to_string()),
        Reply::Bulk(bytes) => Resp::Text('=', String::from_utf8_lossy(bytes).into()),
        Reply::Double(x) => {
            let mut text = Vec::new();
            format_double(&mut text, *x);
            Resp::Text(kind(',', '='), String::from_utf8(text).unwrap())
        }
        Reply::Array(all) => Resp::Many('*', all.iter().map(one).collect()),
        Reply::Set(all) => Resp::Many(kind('~', '*'), all.iter().map(one).collect()),
        Reply::Map(pairs) => Resp::Many(kind('%', '*'), flat(pairs)),
        Reply::Pairs(pairs) if resp3 => {
            Resp::Many('*', pairs.chunks(1).map(|pair| Resp::Many('*', flat(pair))).collect())
        }
        Reply::Pairs(pairs) => Resp::Many('*', flat(pairs)),
    }
}

/// Takes out what Redis leaves open: order where there is none, and which elements chance picks.
fn canonical(args: &[String], reply: Resp) -> Resp {
    let has = |words: &[&str]| args.iter().any(|arg| words.contains(&arg.as_str()));
    let name = args[0].as_str();
    let is_search = name.starts_with("georadius") || name == "geosearch";
    let sorted = |all: &[Resp], width: usize| {
        let mut groups: Vec<_> = all.chunks(width).collect();
        groups.sort();
        groups.concat()
    };
    match (name, reply) {
        (
            "spop" | "srandmember" | "hrandfield" | "zrandmember" | "randomkey",
            Resp::Text(kind @ ('=' | ','), _),
        ) => Resp::Text(kind, String::new()),
        (_, Resp::Text(',', digits)) if name.starts_with("geo") => Resp::Text('=', digits),
        (_, text @ Resp::Text(..)) => text,
        (_, Resp::Many(kind, mut all)) => {
            without_timings(name, &mut all);
            let all: Vec<_> = all.into_iter().map(|one| canonical(args, one)).collect();
            let is_page = name.ends_with("scan") && !matches!(all[..], [_, Resp::Many(..)]);
            Resp::Many(
                kind,
                match name {
                    "hgetall" => sorted(&all, 2),
                    "hscan" | "zscan" if is_page && !has(&["novalues", "noscores"]) => {
                        sorted(&all, 2)
                    }
                    _ if is_page => sorted(&all, 1),
                    "hkeys" | "hvals" | "smembers" | "sinter" | "sunion" | "sdiff" | "keys" => {
                        sorted(&all, 1)
                    }
                    _ if is_search && !has(&["asc", "desc", "count"]) => sorted(&all, 1),
                    _ => all,
                },
            )
        }
    }
}

/// Takes out times, and figures about how Redis holds a stream.
fn without_timings(name: &str, all: &mut Vec<Resp>) {
    let is_open = |it: &Resp| match it {
        Resp::Text(_, field) => {
            ["idle", "seen-time", "radix"].iter().any(|it| field.starts_with(it))
        }
        Resp::Many(..) => false,
    };
    match (name, &all[..]) {
        // A pending entry.
        (
            "xpending" | "xinfo",
            [Resp::Text('=', id), .., Resp::Text(':', _), Resp::Text(':', _)],
        ) if id.contains('-') => {
            all.remove(all.len() - 2);
        }
        ("xinfo", _) => {
            *all = all.chunks(2).filter(|it| !is_open(&it[0])).collect::<Vec<_>>().concat()
        }
        _ => {}
    }
}

/// The store's reply, or `None`, with the command undone, if it made something expire soon.
fn run(store: &mut Store, args: &[String]) -> Option<Reply> {
    run_at(store, args, now_ms())
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn run_at(store: &mut Store, args: &[String], now: u64) -> Option<Reply> {
    let (mut encoded, mut reply, mut changes) = (Vec::new(), Vec::new(), Changes::default());
    // A numbered database lets a command use any keys, as Redis does.
    Database::new(1).unwrap().write_prefix(&mut encoded);
    encode_command(&mut encoded, &args.iter().map(String::as_bytes).collect::<Vec<_>>());
    match Command::parse(&encoded) {
        Ok((command, _)) => store.execute(command, WallTime(now), &mut changes, &mut reply),
        Err(error) => return Some(Reply::Error(error.to_string())),
    }
    if store.next_expiry().is_some_and(|at| at.0 < now + SOON_MS) {
        store.undo(changes.seal().1);
        return None;
    }
    Some(Reply::decode(&reply).unwrap().0)
}

/// Runs the command in Redis too; but if chance chose what `SPOP` took, takes the same there.
fn follow(redis: &mut Redis, args: &[String], ours: &Reply) -> Resp {
    let taken = match ours {
        Reply::Set(members) if args[0] == "spop" && !members.is_empty() => &members[..],
        Reply::Bulk(_) if args[0] == "spop" => std::slice::from_ref(ours),
        _ if !is_blocking(args) => return redis.ask(args),
        // The store never waits, and inside a transaction nor does Redis.
        _ => {
            _ = [redis.ask(&["multi"]), redis.ask(args)];
            let Resp::Many(_, mut replies) = redis.ask(&["exec"]) else { panic!("{args:?}") };
            return replies.remove(0);
        }
    };
    redis.ask(&["copy", &args[1], "spare"]);
    let reply = redis.ask(&[&["spop".into(), "spare".into()], &args[2..]].concat());
    redis.ask(&["del", "spare"]);
    for member in taken {
        let Resp::Text(_, member) = render(member, false) else { panic!("{ours:?}") };
        assert_eq!(redis.ask(&["srem", &args[1], &member]), Resp::Text(':', "1".into()));
    }
    reply
}

fn is_blocking(args: &[String]) -> bool {
    let mut encoded = Vec::new();
    encode_command(&mut encoded, &args.iter().map(String::as_bytes).collect::<Vec<_>>());
    Command::parse(&encoded).is_ok_and(|(command, _)| command.timeout().is_some())
}

/// With `has_long_scores`, theirs prints a score with 17 digits, and ours must be that very number.
fn is_same(name: &str, ours: &Resp, theirs: &Resp, has_long_scores: bool) -> bool {
    match (ours, theirs) {
        (Resp::Many(a, ours), Resp::Many(b, theirs)) if a == b && ours.len() == theirs.len() => {
            ours.iter().zip(theirs).all(|(a, b)| is_same(name, a, b, has_long_scores))
        }
        (Resp::Text(a @ ('=' | ','), ours), Resp::Text(b, theirs)) if a == b && ours != theirs => {
            let mut short = Vec::new();
            theirs.parse().into_iter().for_each(|x| format_double(&mut short, x));
            has_long_scores && !short.is_empty() && short == ours.as_bytes()
        }
        _ => ours == theirs || same_time(name, ours, theirs),
    }
}

/// Whether Valkey gives these arguments a meaning, or an error, that Redis 7.0 does not.
fn is_newer(args: &[String]) -> bool {
    matches!((args[0].as_str(), args.len()), ("zrank" | "zrevrank", 4..) | ("bitcount", 3))
}

fn distant_time(rng: &mut dyn rand::RngCore) -> i64 {
    match rng.random_range(0..10) {
        0 => [0, -1, i64::MAX, i64::MIN][rng.random_range(0..4)],
        _ => rng.random_range(1 << 24..1 << 44),
    }
}

fn same_time(name: &str, ours: &Resp, theirs: &Resp) -> bool {
    let (Resp::Text(':', a), Resp::Text(':', b)) = (ours, theirs) else { return false };
    let (a, b) = (a.parse::<u64>().unwrap_or(0), b.parse::<u64>().unwrap_or(0));
    let slack = if name.trim_start_matches('h').starts_with('p') { 60_000 } else { 60 };
    (name.ends_with("ttl") || name.ends_with("expiretime")) && a.min(b) > 0 && a.abs_diff(b) < slack
}

fn compare(resp3: bool, seed: u64, members: usize, extra: &'static str) {
    let Some(mut redis) = Redis::start() else { return };
    redis.ask(&["hello", if resp3 { "3" } else { "2" }]);
    let generator = Generator {
        keys: 3,
        members,
        time: distant_time,
        templates: [templates(TEMPLATES), templates(extra)].concat(),
    };
    let (mut store, mut rng) = (Store::new(seed), StdRng::seed_from_u64(seed));
    let mut differences = Vec::new();
    for _ in 0..60_000 {
        let args = generator.command(&mut rng);
        // A cursor other than 0, or a page of less than everything, is each server's own affair.
        let paged = |arg: &String| ["-1", "2", ""].contains(&arg.as_str());
        if args[0].ends_with("scan") && (args.iter().any(paged) || !args.contains(&"1000".into())) {
            continue;
        }
        if is_newer(&args) {
            continue;
        }
        let is_scripted = rng.random_ratio(1, 8) && !NOT_SCRIPTED.contains(&args[0].as_str());
        let script = CALLING_SCRIPT.map(String::from).into_iter().filter(|_| is_scripted);
        let sent: Vec<_> = script.chain(args.clone()).collect();
        let Some(mut reply) = run(&mut store, &sent) else { continue };
        if let (Reply::Map(streams), true) = (&reply, args[0].starts_with("xread") && !resp3) {
            let pair = |(key, entries)| Reply::Array(vec![key, entries]);
            reply = Reply::Array(streams.iter().cloned().map(pair).collect());
        }
        let theirs = canonical(&args, follow(&mut redis, &sent, &reply));
        if args[0] == "set" && args.len() > 3 {
            // Redis counts a key that was set with a deadline in the past until it is touched.
            redis.ask(&["exists", &args[1]]);
        }
        let ours = canonical(&args, render(&reply, resp3));
        if !is_same(&args[0], &ours, &theirs, args[0].contains('z')) {
            differences.push(format!("{args:?}\n   ours: {ours:?}\n  Redis: {theirs:?}"));
            store = Store::new(seed);
            redis.ask(&["flushall"]);
        }
    }
    assert!(differences.is_empty(), "{}", differences[..differences.len().min(12)].join("\n"));
}

#[test]
fn replies_are_those_of_redis_in_resp2() {
    compare(false, 1, 14, "type K");
}

#[test]
fn replies_are_those_of_redis_in_resp3() {
    compare(true, 2, 14, "type K");
}

#[test]
fn replies_are_those_of_redis_for_busy_streams() {
    let streams =
        templates(TEMPLATES).into_iter().filter(|it| it.trim_matches('!').starts_with('x'));
    let streams: Vec<_> = streams.chain(["!del x0|x1:longer|none|none|none"]).collect();
    compare(false, 4, 14, vec![streams.join(";"); 30].join(";").leak());
}

#[test]
fn replies_are_those_of_redis_for_large_collections() {
    let grow = "hset K *M,V *M,V *M,V M V; sadd K *M *M *M M; zadd K *N,M *N,M *N,M N M
        !pfadd P *U *U *U *U *U *U *U *U; !geoadd places G M *G,M";
    compare(true, 3, 400, [grow; 40].join(";").leak());
}

/// The commands, split at `;` and spaces, whose replies are not those of Redis.
fn differing(commands: &str) -> Option<Vec<String>> {
    let (mut redis, mut store) = (Redis::start()?, Store::new(1));
    let differs = |command: &String| {
        let args: Vec<_> = command.split(' ').map(String::from).collect();
        !is_same(
            &args[0],
            &render(&run(&mut store, &args).unwrap(), false),
            &redis.ask(&args),
            true,
        )
    };
    Some(commands.split("; ").map(String::from).filter(differs).collect())
}

#[test]
fn a_huge_database_number_and_an_option_for_an_amount_get_the_errors_of_redis() {
    let commands = "copy a b db 4294967296; copy a b db -2147483649; copy a b db 2147483647; \
                    zincrby z nx m; zincrby z INCR m; zincrby z ch 1; zincrby z inf m; zincrby z x m";
    assert_eq!(differing(commands).unwrap_or_default(), [""; 0]);
}

#[test]
fn a_scan_of_a_small_sorted_set_prints_large_whole_scores_as_redis_does() {
    let commands = format!(
        "zadd z 1e17 a 4611686018427387904 b -4611686018427387904 c 5e18 d 0.5 e inf f; \
         zscan z 0; zscore z a; zadd long 1e17 {}; zscan long 0",
        "m".repeat(65)
    );
    assert_eq!(differing(&commands).unwrap_or_default(), [""; 0]);
}

/// As many members as Redis packs, with this score.
fn packed_members(score: &str) -> String {
    (0..128).map(|n| format!("{score} m{n:03}")).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_zero_score_keeps_its_sign_where_it_does_in_redis() {
    let (long, many) = ("m".repeat(65), packed_members("0"));
    let commands = format!(
        "zadd z 0 a 0 b; zunion 1 z weights -1 withscores; zinter 2 z z weights -1 -1 withscores; \
         zunion 2 z z weights -1 1 aggregate max withscores; \
         zunion 2 z z weights 1 -1 aggregate min withscores; \
         zunionstore small 1 z weights -1; zscore small a; \
         zincrby z -0 c; zadd z incr -0 d; zrange z 0 -1 withscores; \
         zadd z -0 {long} -0 e 0 f -0 g; zadd z ch -0 a 0 e; zincrby z 0 e; zincrby z -0 e; \
         zadd z gt ch 0 g; zrange z 0 -1 withscores; zscan z 0 match e count 1000; \
         zadd many {many} 0 z; zunionstore many 1 many weights -1; zscore many m000; \
         zrangestore part many 0 -1; zrange part 0 -1 withscores; \
         zrangestore part many 0 127; zrange part 0 -1 withscores; \
         zrangestore part many 0 0 byscore; zrange part 0 -1 withscores; \
         zrangestore part many + - bylex rev; zrange part 0 -1 withscores"
    );
    assert_eq!(differing(&commands).unwrap_or_default(), [""; 0]);
}

#[test]
fn a_sorted_set_that_was_once_large_is_scanned_as_in_redis() {
    let (long, many) = ("m".repeat(65), packed_members("1"));
    let huge = (0..5000).map(|n| format!("1 {n}")).collect::<Vec<_>>().join(" ");
    for (add, remove) in [
        (format!("0 {long}"), format!("zrem z {long}")),
        (format!("0 {long}"), "zpopmin z".into()),
        (many.clone(), "zrem z m000".into()),
        (many.clone(), "zremrangebyrank z 0 5".into()),
        (many, "zmpop 1 z min count 128".into()),
        (huge, "zremrangebyscore z 1 1".into()),
    ] {
        let scan = |key| format!("zadd {key} -0 b; zscan {key} 0 match b count 1000; zrem {key} b");
        let commands = format!(
            "zadd z 1e17 a {add}; {remove}; {}; copy z y; rename y x; {}; \
             zunionstore x 1 x; {}; del z; zadd z 1e17 a; {}",
            scan("z"),
            scan("x"),
            scan("x"),
            scan("z"),
        );
        assert_eq!(differing(&commands).unwrap_or_default(), [""; 0], "{remove}");
    }
}

#[test]
fn replies_are_those_of_redis_for_zeros_and_sets_that_grow_and_shrink() {
    // Unspoilt, or a stray key would get unequal scores, and then a range by name has no right answer.
    let zeros = "!zadd K *-0,M *0,M -0|0|1e17 M; !zadd K ?gt|lt ?ch ?incr -0|0 M; !zincrby K -0|0 M; \
                 !zunionstore K 2 K K weights -1|1|0 -1|-0 ?aggregate,min|aggregate,max; \
                 !zinter 2 K K weights -1|1 -1|1 ?aggregate,min|aggregate,max withscores; \
                 !zrangestore K K 0,-1|-inf,inf,byscore|inf,-inf,byscore,rev; \
                 !zrange K 0 -1 withscores; !zscan K 0 count 1000; !zpopmax K I; \
                 !zrank K M; !zcount K S S";
    for members in [12, 30, 400] {
        compare(true, 4, members, [zeros; 20].join(";").leak());
    }
}
