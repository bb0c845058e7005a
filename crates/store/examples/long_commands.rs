//! Holds the prices in `limits.rs` against the processor. It runs the longest commands of each kind
//! under a worker's limits, and prints what each was charged beside the time that it took. A
//! million units should take about a millisecond or less.
//!
//!     cargo run --release -p tidemark-store --example long_commands [WORD]
//!
//! With a word, it runs only the rows that contain it.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidemark_command::{Command, encode_command};
use tidemark_dpr::WallTime;
use tidemark_store::{Changes, Hint, Limits, MAX_WORK, Store};

#[path = "../../cli/src/heap/allocator.rs"]
mod allocator;
#[allow(dead_code, reason = "no thread keeps a stock here")]
#[path = "../../cli/src/heap/slabs.rs"]
mod slabs;
#[allow(dead_code, reason = "no thread trims the heap here")]
#[path = "../../cli/src/heap/trim.rs"]
mod trim;

/// In a line, `N*a,b` is those arguments `N` times with `#` counting up, and `N^a` is one argument
/// of `N` letters. A line that starts `N@` is a transaction of `N` rounds of the commands after it.
const DATA: &str = "\
sadd s1 1000000*m#; sadd s5 5000000*m#; sadd half 500000*m#; sadd small 128*member#
sadd a 1000000^a; rpush l1 1000000*m#; rpush l5 5000000*m#; hset h1 1000000*f#,v#
zadd z1 1000000*#.5,m#; zadd z5 2500000*#,m#; zadd z5 2500000*#,n#
zadd tied 300000*0,a-long-common-prefix-#; zadd day 200000*#7,player:#7
mset 1000000*k#,v; set big 60000000^x; 1000000@set t# v ex 1000
sadd sparse 3000000*m#; srem sparse 2999000*m#
1000000@xadd x * f# v; xgroup create x new 0; xgroup create x read 0; xreadgroup group read c streams x >
geoadd geo 500000*1.#,2.#,m#; rpush numbers 500000*#7; set short 7000^x";

const ROWS: &str = "\
smembers s1; smembers s5; lrange l1 0 -1; lrange l5 0 -1; hgetall h1; zrange z1 0 -1 withscores
zrange z5 0 -1; get big; set new 67000000^x; set big 67000000^x; setrange new 67000000 x
rename big new; rename s1 new; rename l1 new; rename z1 new; copy half new; copy s5 new
sadd new 1000000*m#; rpush new 1000000*m#; hset new 500000*f#,v#; zadd new 500000*#,m#
zadd z5 500000*#7,m#; mset 500000*n#,v; del 1000000*k#; del 1000000*t#; mget 1000000*k#
srem s5 1000000*m#; zrem z5 500000*m#; zmscore z5 1000000*m#; smismember small 1000000*member127
sunion s1 half; sunion s5; sinter s1 s5; sdiff s5 s1; sunionstore new half; sunionstore new s1
zunion 1 z1; zunion 2 tied tied; zunionstore new 1 tied; zunionstore new 1 z5; zinter 2 z1 z5
zunionstore new 7 day day day day day day day; zunionstore new 2 z1 tied; copy z1 new; zintercard 2 z1 z5 limit 5
zrangestore new z5 0 600000; zremrangebyrank z5 0 600000; zremrangebyrank z5 100 -1
zpopmin z5 600000; ltrim l5 0 99; ltrim l5 2000000 -1; lpop l5 1000000; spop s5 500000
linsert l1 before m500000 x; lrem l1 0 m500000; lrem l5 0 absent; lpos l5 absent
srandmember s5 -1000000; srandmember s1 900000; zrandmember z5 -1000000; zscan z1 0 count 9999999
sscan s5 0 count 9999999; scan 0 count 9999999; keys *; keys *a*b*c; del s5 z5 l5; flushall
sscan a 0 match *500000^ab; 50@setrange n# 67000000 x; 50@setrange n 67000000 x|del n
9999@expire big 99|persist big; 1000000@incr n#; 1000000@zincrby z5 # m#; 1000000@zrank z5 m#7
1000000@incrbyfloat n 0.1; 1000000@hincrby h1 f#x 1; 1000000@lindex l5 #7; 300000@sadd n# m
300000@zadd n# 1 m; 1000000@zcount z5 #7 +inf; 1000000@expire k# #7
99999@smembers sparse; 999999@srandmember sparse; rpush 1000000^k 9999*m#
xrange x - +; xtrim x maxlen 500000; 500000@xadd x * f v; xreadgroup group new c streams x >
xautoclaim x read d 0 0 count 999999; xgroup destroy x read; xpending x read - + 999999
bitcount big; bitpos big 0; bitop xor new big big; 99999@pfadd new #; 99999@pfadd n# a
spop s1 900000; spop s5 1000000; xautoclaim x read d 0 0 count 70000; xreadgroup group new c count 70000 streams x >
zadd new 500000*7.4109846876186981626485318e-324,m; zadd new 500000*1.2345678901234567890123#,m
99999@geoadd new 1e308 1e308 m; geopos geo 300000*m#
99999@pfcount new; sort numbers; sort numbers limit 0 10; sort l1 alpha; georadius geo 1 2 999 km asc withcoord; lcs short short";

/// Each is run for ever, with `s` a string of 8 MB and `t` a table of 100,000 numbers.
const SCRIPTS: &str = "\
n = n + 1; redis.call('incr', KEYS[1]); redis.call('ping'); n = {n}; n = tostring(#t); pcall(error)
pcall(redis.call, 'no'); cjson.decode(cjson.encode(t)); cmsgpack.unpack(cmsgpack.pack(t)); bit.bxor(1, 2)
table.sort(t); table.insert(t, 1, 1); s:find('a-b'); s:gsub('x', 'y'); s:upper(); n = s .. 'a'; n = s < s
table.concat(t); table.maxn(t); tonumber(s); coroutine.wrap(function() end)(); loadstring('return 1')";

fn encode(line: &str, round: usize) -> Vec<u8> {
    let mut args: Vec<Vec<u8>> = Vec::new();
    let count = |word: &str, mark| {
        let (count, rest) = word.split_once(mark)?;
        Some((count.parse::<usize>().ok()?, rest.to_owned()))
    };
    if let Some((rounds, lines)) = count(line, '@') {
        args.push(b"exec".into());
        (0..rounds).for_each(|n| args.extend(lines.split('|').map(|line| encode(line, n))));
    } else {
        for word in line.split(' ') {
            let (star, bare) = word.strip_prefix('*').map_or(("", word), |bare| ("*", bare));
            let fill = |word: &str, n: usize| word.replace('#', &n.to_string()).into_bytes();
            if let Some((times, words)) = count(word, '*') {
                (0..times).for_each(|n| args.extend(words.split(',').map(|word| fill(word, n))));
            } else if let Some((times, text)) = count(bare, '^') {
                args.push([star, &text[..1].repeat(times), &text[1..]].concat().into());
            } else {
                args.push(fill(word, round));
            }
        }
    }
    let mut encoded = Vec::new();
    encode_command(&mut encoded, &args.iter().map(Vec::as_slice).collect::<Vec<_>>());
    encoded
}

fn encode_script(step: &str) -> Vec<u8> {
    let script = format!(
        "local n, s, t = 0, ('x'):rep(8e6), {{}} for n = 1, 1e5 do t[n] = n end while true do {step} end"
    );
    let mut encoded = Vec::new();
    encode_command(&mut encoded, &[b"eval", script.as_bytes(), b"1", b"k"]);
    encoded
}

/// As cheap to read as a worker's clock for scripts, and the same on an idle machine.
fn coarse_time() -> Duration {
    clock_gettime(ClockId::MonotonicCoarse).try_into().unwrap()
}

fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.split([';', '\n']).map(str::trim)
}

/// The thread's own time, which a busy machine disturbs less.
fn time<T>(run: impl FnOnce() -> T) -> (T, u128) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (start, result) = (now(), run());
    (result, (now() - start).as_millis())
}

fn main() {
    let (word, mut store) = (std::env::args().nth(1).unwrap_or_default(), Store::new(1));
    for encoded in lines(DATA).map(|line| encode(line, 0)) {
        let command = Command::parse(&encoded).unwrap().0;
        store.execute(command, WallTime(1), &mut Changes::default(), &mut Vec::new());
    }
    let limits = Limits { work: MAX_WORK, reply_bytes: 128 << 20, ..Limits::NONE };
    println!("{:48} {:>8} {:>6} {:>8} {:>6}", "", "millions", "ms", "undo ms", "MiB");
    tidemark_store::time_scripts_by(coarse_time);
    let scripts = lines(SCRIPTS).map(|line| (format!("eval {line}"), encode_script(line)));
    let chosen = lines(ROWS).filter(|line| line.contains(&word));
    let commands = chosen.map(|line| (line.to_owned(), encode(line, 0)));
    for (line, encoded) in commands.chain(scripts.filter(|(line, _)| line.contains(&word))) {
        let (mut changes, mut reply) = (Changes::default(), Vec::new());
        let command = Command::parse(&encoded).unwrap().0;
        let before = store.memory_bytes();
        let (execution, ms) = time(|| {
            store.execute_within(
                (command, []),
                &Hint::NONE,
                WallTime(1),
                &mut changes,
                &mut reply,
                limits,
            )
        });
        let grown = (store.memory_bytes() + changes.bytes()).saturating_sub(before) >> 20;
        let ((), undo_ms) = time(|| store.undo(changes.seal().1));
        while store.take_garbage().is_some() {}
        let refusal = execution.refusal.map_or(String::new(), |why| format!("refused: {why:?}"));
        println!(
            "{line:48} {:8} {ms:6} {undo_ms:8} {grown:6} {refusal}",
            execution.work / 1_000_000
        );
    }
}
