//! What a script cannot do, and what becomes of one that tries. `tests/redis.rs` has what it can.

use std::cell::Cell;
use std::time::Duration;

use tidemark_command::annex::Annex;
use tidemark_command::permit::{Permit, Rule};
use tidemark_command::{Reply, SPECS, Sha};

use super::{Shard, bulk, encode, in_database, load, words};
use crate::{Limits, MAX_WORK, Refusal};

const TIGHT: Limits = Limits { work: 5_000_000, ..Limits::NONE };

fn eval(script: &str) -> Vec<u8> {
    encode(&["eval", script, "1", "{t}k"])
}

fn error_of(reply: Reply) -> String {
    let Reply::Error(text) = reply else { panic!("{reply:?}") };
    text
}

/// Each would run for minutes or for ever, or crash, in Lua as it comes.
const ENDLESS: &str = "\
while true do end
while true do redis.call('incr', KEYS[1]) end
while true do pcall(function() while true do end end) end
while true do xpcall(error, function() while true do end end) end
while true do coroutine.resume(coroutine.create(function() while true do end end)) end
local function f(n) if n > 0 then coroutine.wrap(f)(n - 1) coroutine.wrap(f)(n - 1) end end f(99)
local function f() pcall(f) pcall(f) end f()
('a'):rep(40):find(('a*'):rep(40) .. 'b')
('a'):rep(1e5):gsub('.-b', '')
for _ in ('('):rep(1e5):gmatch('%b()') do end
('a'):rep(1e4):gsub('.', ('%0'):rep(1e4))
('ab'):rep(2^40)
table.insert({}, -2^29, 1)
local t = {} for n = 1, 2e4 do t[n] = 0.5 end for n = 1, 10 do table.concat(t) end
local t = {} for n = 29, 0, -1 do t[2^n] = 1 end table.foreachi(t, type) while true do table.remove(t, 1) end
local t = {} for n = 1, 2e4 do t[n] = -n end while true do table.sort(t, rawequal) end
local t = {} for n = 1, 2e4 do t[n] = 9 end for n = 1, 50 do table.foreach(t, string.byte) end
local t = {} for n = 1, 25 do t = {t, t} end return t
local t = {} for n = 1, 99 do t = {t, t} end return cjson.encode(t)
local t = {} for n = 1, 15 do t = {t, t, t, t} end return cmsgpack.pack(t)
cjson.encode_sparse_array(false, 0) return cjson.encode({[2^40] = 1})
loadstring('return ' .. ('a or '):rep(2e4) .. 'a')
load(function() return ' ' end)
local s, t = ('x'):rep(1e5), {} for n = 1, 7000 do t[n] = s end redis.call('del', unpack(t))";

#[test]
fn a_script_that_would_not_end_is_undone_and_the_next_one_runs() {
    let mut shard = Shard::new(0);
    for script in ENDLESS.lines() {
        let script = format!("redis.call('set', KEYS[1], 1); {script}");
        let (execution, _) = shard.execute_within(&eval(&script), TIGHT);
        assert_eq!(execution.refusal, Some(Refusal::Work), "{script}");
        assert_eq!(shard.execute(&eval("return redis.call('exists', KEYS[1])")), Reply::Int(0));
    }
}

#[test]
fn a_script_that_takes_too_much_memory_is_undone_even_if_it_catches_that() {
    let grow = "function() local s = 'x' while true do s = s .. s end end";
    let (mut shard, limits) = (Shard::new(0), Limits { work: MAX_WORK, ..Limits::NONE });
    for script in ["(#)()", "pcall(#)", "pcall(coroutine.wrap(#))", "pcall(string.gsub, 1, 1, #)"] {
        let script = format!("redis.call('set', KEYS[1], 1); {}", script.replace('#', grow));
        let refusal = shard.execute_within(&eval(&script), limits).0.refusal;
        assert_eq!(refusal, Some(Refusal::ScriptMemory), "{script}");
    }
    assert_eq!(shard.execute(&eval("return collectgarbage('count') < 1000")), Reply::Int(1));
}

#[test]
fn a_script_pays_for_time_that_its_instructions_do_not_account_for() {
    thread_local!(static ELAPSED: Cell<Duration> = Cell::default());
    let script = eval("for n = 1, 10000 do end");
    assert_eq!(Shard::new(0).execute_within(&script, TIGHT).0.refusal, None);
    crate::time_scripts_by(|| ELAPSED.replace(ELAPSED.get() + Duration::from_millis(1)));
    assert_eq!(Shard::new(0).execute_within(&script, TIGHT).0.refusal, Some(Refusal::Work));
    // Nor may a transaction take that time a little at once.
    let short = eval("return 1");
    let many = encode(&[&[&b"exec"[..]][..], &[&short[..]; 20]].concat());
    assert_eq!(Shard::new(0).execute_within(&many, TIGHT).0.refusal, Some(Refusal::Work));
    crate::time_scripts_by(Duration::default);
}

#[test]
fn what_would_crash_lua_is_an_error() {
    for script in [
        "unpack({}, -2^31, 2^31 - 1)",
        "('a'):rep(1e5):find(('a?'):rep(1e5))",
        "local function f() ('a'):gsub('a', f) end f()",
        "local function f() table.sort({1, 2}, f) end f()",
        "cmsgpack.unpack(('\\145'):rep(1e5))",
        "cmsgpack.unpack(('\\161a'):rep(1e5))",
        "struct.unpack(('c'):rep(1e5), ('a'):rep(1e5))",
        "cjson.decode_max_depth(1e9) cjson.decode(('{\"a\":'):rep(1e5))",
        "local t, all = {}, {} t.t = t for n = 1, 7900 do all[n] = 'a' end \
         cmsgpack.pack(t, unpack(all)) cjson.encode(t)",
        "local t = {} t.t = t local function f(n) return n == 0 and cjson.encode(t) or \
         ('a'):gsub('a', function() f(n - 1) end) end f(90)",
        "loadstring(string.dump(function() end))()",
        "coroutine.yield()",
    ] {
        assert!(error_of(Shard::new(0).execute(&eval(script))).starts_with("ERR"), "{script}");
    }
}

#[test]
fn a_script_reaches_nothing_outside_and_leaves_nothing_for_the_next() {
    let mut shard = Shard::new(0);
    for name in
        "os io debug require package dofile loadfile print getfenv setfenv newproxy".split(' ')
    {
        assert!(error_of(shard.execute(&eval(&format!("return {name}")))).contains("nonexistent"));
    }
    for script in [
        "x = 1",
        "_G.x = 1",
        "rawset(_G, 'x', 1)",
        "loadstring('x = 1')()",
        "coroutine.wrap(function() loadstring('x = 1')() end)()",
        "setmetatable(redis, nil)",
        "string.x = 1",
        "table.insert(math, 1)",
        "getmetatable('').__index = {}",
        "getmetatable(_G).__index = {}",
        "cjson.new().encode = 1",
    ] {
        assert!(error_of(shard.execute(&eval(script))).contains("readonly table"), "{script}");
    }
    shard.execute(&eval("cjson.encode_number_precision(1) redis.setresp(3) KEYS.x = 1"));
    let check = "return cjson.encode({1.25, redis.call('get', KEYS[1]), KEYS.x})";
    assert_eq!(shard.execute(&eval(check)), bulk("[1.25,false]"));
}

#[test]
fn in_database_0_a_script_keeps_to_its_slot() {
    let mut shard = Shard::new(0);
    assert_eq!(shard.execute(&eval("return redis.call('incr', '{t}other')")), Reply::Int(1));
    for call in ["'incr', 'far'", "'dbsize'", "'sort', KEYS[1], 'store', 'far'"] {
        let script = eval(&format!("return redis.call({call})"));
        assert!(error_of(shard.execute(&script)).starts_with("CROSSSLOT"), "{call}");
        assert!(matches!(shard.execute(&in_database(1, &script)), Reply::Int(_)), "{call}");
    }
    let undeclared = encode(&["eval", "return redis.call('get', 'k')", "0"]);
    assert!(error_of(shard.execute(&undeclared)).starts_with("CROSSSLOT"));
}

#[test]
fn at_the_memory_limit_a_script_may_delete_and_is_undone_if_it_adds() {
    let (mut shard, full) = (Shard::new(0), Limits { memory_bytes: 0, ..Limits::NONE });
    shard.say("set {t}k 1");
    let delete = "redis.call('del', KEYS[1])";
    let add = eval(&format!("{delete} redis.pcall('set', KEYS[1], 2)"));
    assert_eq!(shard.execute_within(&add, full).0.refusal, Some(Refusal::Memory));
    assert_eq!(shard.execute_within(&eval(delete), full).0.refusal, None);
    assert!(shard.store.is_empty());
}

#[test]
fn a_script_that_adds_is_refused_wherever_the_plain_command_would_be() {
    let (mut shard, limits) = (Shard::new(0), Limits { allows_growth: false, ..Limits::NONE });
    let add = eval("redis.call('set', KEYS[1], 1)");
    assert_eq!(shard.execute_within(&add, limits).0.refusal, Some(Refusal::Memory));
    assert!(shard.execute_within(&add, Limits::NONE).0.may_grow);
    let (deletion, _) = shard.execute_within(&eval("redis.call('del', KEYS[1])"), limits);
    assert_eq!((deletion.refusal, deletion.may_grow), (None, false));
}

#[test]
fn a_script_with_long_strings_is_timed_after_every_instruction() {
    thread_local!(static READINGS: Cell<usize> = Cell::default());
    crate::time_scripts_by(|| {
        READINGS.set(READINGS.get() + 1);
        Duration::ZERO
    });
    let count = "for n = 1, 1000 do end";
    for script in [
        format!("local s = ('x'):rep(4e7) {count}"),
        format!("local f = coroutine.wrap(function() {count} end) local s = ('x'):rep(4e7) f()"),
    ] {
        READINGS.set(0);
        assert_eq!(Shard::new(0).execute(&eval(&script)), Reply::Nil);
        assert!(READINGS.get() > 980, "{} readings of {script}", READINGS.get());
    }
    crate::time_scripts_by(Duration::default);
}

/// Any one instruction on a long string can take most of a second, so none may pass unseen.
#[test]
fn a_script_is_looked_at_as_soon_as_it_has_joined_a_long_string() {
    thread_local!(static READINGS: Cell<usize> = Cell::default());
    crate::time_scripts_by(|| {
        READINGS.set(READINGS.get() + 1);
        Duration::ZERO
    });
    let join = format!("local long = {} for n = 1, 20 do end", ["s"; 100].join(" .. "));
    // A collection that fails for lack of stack must not end the watch.
    let overflow = eval(
        "local left = 3e4 local function f() pcall(f) while left > 0 do left = left - #{1} end end f()",
    );
    for wrap in ["", "coroutine.wrap"] {
        let mut readings: [usize; 10] = std::array::from_fn(|padding| {
            let padding = "local _ = 1 ".repeat(padding);
            let script =
                format!("local s = ('x'):rep(2e5); {wrap}(function() {padding} {join} end)()");
            let mut shard = Shard::new(0);
            shard.execute(&overflow);
            READINGS.set(0);
            assert_eq!(shard.execute(&eval(&script)), Reply::Nil);
            READINGS.get()
        });
        readings.sort_unstable();
        // The padding itself may earn one.
        assert!(readings[0] > 20 && readings[9] <= readings[0] + 1, "{wrap} {readings:?}");
    }
    crate::time_scripts_by(Duration::default);
}

/// A growing table starts no collection, so `rep` does, at a depth where no finalizer can be called.
#[test]
fn a_script_that_fills_the_stack_does_no_harm_to_the_next() {
    let collect = "local t = {} for n = 1, 1e5 do t[n] = n end ('x'):rep(9)";
    let nested = (190..200).map(|depth| (depth, "pcall(down, n - 1)"));
    let recursive = (16_374..16_384).map(|depth| (depth, "down(n - 1)"));
    let next = eval("for n = 1, 3000 do cjson.encode({n}) end return coroutine.running() or 7");
    for (depth, descend) in nested.chain(recursive) {
        let mut shard = Shard::new(0);
        shard.execute(&eval(&format!(
            "local function down(n) if n > 0 then {descend} else {collect} end end \
             coroutine.resume(coroutine.create(down), {depth})"
        )));
        assert_eq!(shard.execute(&next), Reply::Int(7), "{depth}");
    }
}

/// Strings can be made to share a hash, and Lua then compares each with all before it.
#[test]
fn a_script_is_timed_while_it_is_handed_many_similar_strings() {
    thread_local!(static ELAPSED: Cell<Duration> = Cell::default());
    let texts: Vec<_> = (0..2000).map(|n| format!("{n:<300}")).collect();
    let (texts, json) = (texts.iter().map(String::as_str), format!("{texts:?}"));
    let with_texts = |words: &[&str]| encode(&[words, &texts.clone().collect::<Vec<_>>()].concat());
    let (mut shard, limits) = (Shard::new(0), Limits { work: MAX_WORK, ..Limits::NONE });
    shard.execute(&with_texts(&["rpush", "{t}k"]));
    crate::time_scripts_by(|| ELAPSED.replace(ELAPSED.get() + Duration::from_millis(1)));
    let refusals = [
        eval("redis.call('lrange', KEYS[1], 0, -1)"),
        with_texts(&["eval", "", "0"]),
        encode(&["eval", "cjson.decode(ARGV[1])", "0", &json]),
        eval(&format!("local _ = {{{}}}", json.trim_matches(['[', ']']))),
    ]
    .map(|command| shard.execute_within(&command, limits).0.refusal);
    crate::time_scripts_by(Duration::default);
    assert_eq!(refusals, [Some(Refusal::Work); 4]);
}

/// A table's order comes from the hashes of its keys.
#[test]
fn long_strings_that_differ_in_a_few_bytes_have_different_hashes() {
    let [first, second] = [0, 50].map(|offset| {
        Shard::new(0).execute(&eval(&format!(
            "local t, order = {{}}, {{}} \
             for n = 101, 150 do t[(n + {offset}) .. ('x'):rep(297)] = n end \
             for _, n in pairs(t) do order[#order + 1] = n end return order"
        )))
    });
    assert!(matches!(first, Reply::Array(_)));
    assert_ne!(first, second, "all have one hash");
}

#[test]
fn a_long_string_is_paid_for_each_time_that_one_call_reads_it_as_a_number() {
    let fill = "local s, t = ('0'):rep(1e4) .. 99, {} for n = 1, 1000 do t[n] = s end";
    for call in [
        "math.max(unpack(t))",
        "math.min(unpack(t))",
        "string.char(unpack(t))",
        "string.format(('%d'):rep(#t), unpack(t))",
        "struct.pack(('b'):rep(#t), unpack(t))",
        "bit.bor(unpack(t))",
    ] {
        let (execution, _) = Shard::new(0).execute_within(&eval(&format!("{fill} {call}")), TIGHT);
        assert_eq!(execution.refusal, Some(Refusal::Work), "{call}");
    }
}

#[test]
fn a_scripts_own_error_is_not_taken_for_a_lack_of_memory() {
    let fail = "function() error('not enough memory') end";
    for script in ["(#)()", "coroutine.wrap(#)()", "error(select(2, pcall(#)), 0)"] {
        let mut shard = Shard::new(0);
        let script = format!("redis.call('set', KEYS[1], 1); {}", script.replace('#', fail));
        let error = error_of(shard.execute(&eval(&script)));
        assert!(error.contains("user_script:1: not enough memory"), "{error}");
        assert_eq!(shard.say("get {t}k"), bulk("1"));
    }
}

#[test]
fn decoding_json_is_no_way_past_a_scripts_limit_on_memory() {
    let hoard = "local text, all = '[' .. ('[],'):rep(5e4) .. '1]', {} \
        pcall(cjson.decode, '[') for n = 1, 100 do all[n] = cjson.decode(text) end";
    let refusal = Shard::new(0).execute_within(&eval(hoard), Limits::NONE).0.refusal;
    assert_eq!(refusal, Some(Refusal::ScriptMemory));
}

#[test]
fn a_long_table_is_joined_as_a_short_one_is() {
    let join =
        "local t = {} for n = 1, 3000 do t[n] = n end return table.concat(t, ',', 1.5, '2001')";
    let numbers: Vec<_> = (1..=2001).map(|n| n.to_string()).collect();
    assert_eq!(Shard::new(0).execute(&eval(join)), bulk(numbers.join(",")));
}

#[test]
fn only_what_was_loaded_outlives_a_flush_and_a_restart() {
    let [loaded, run] = ["return 1", "return 2"];
    let call = |source: &str| words(&format!("evalsha {} 0", Sha::of(source.as_bytes())));
    let mut shard = Shard::new(0);
    shard.execute(&encode(&["script", "load", loaded]));
    shard.execute(&load_price(3));
    shard.execute(&encode(&["eval", run, "0"]));
    shard.say("flushall");
    let mut snapshot = Vec::new();
    assert!(shard.store.snapshot_step(&mut shard.begin_snapshot(), &mut snapshot, 1 << 20));
    shard.store = load(1, &[&snapshot]);
    assert_eq!(shard.execute(&call(loaded)), Reply::Int(1));
    assert_eq!(shard.say("fcall price 0"), Reply::Int(3));
    assert!(error_of(shard.execute(&call(run))).starts_with("NOSCRIPT"));
}

#[test]
fn a_script_for_each_call_does_not_fill_the_shard() {
    let mut shard = Shard::new(0);
    let empty_bytes = shard.store.memory_bytes();
    for n in 0..40_000 {
        assert_eq!(shard.execute(&eval(&format!("return {n}"))), Reply::Int(n));
    }
    assert_eq!((shard.store.memory_bytes(), shard.changes.redo_len()), (empty_bytes, 0));
    assert_eq!(shard.execute(&eval("return collectgarbage('count') < 9000")), Reply::Int(1));
}

#[test]
fn loading_a_script_for_each_call_ends_in_an_error_that_says_what_to_do() {
    let (mut shard, limits) = (Shard::new(0), Limits { memory_bytes: 64 << 20, ..Limits::NONE });
    let error = (0..300).find_map(|n| {
        let load = encode(&["script", "load", &format!("return {n:01000}")]);
        let reply = Reply::decode(&shard.execute_within(&load, limits).1).unwrap().0;
        matches!(reply, Reply::Error(_)).then_some(reply)
    });
    assert!(error_of(error.unwrap()).contains("SCRIPT FLUSH"));
}

fn load_price(price: u32) -> Vec<u8> {
    let code =
        format!("#!lua name=shop\nredis.register_function('price', function() return {price} end)");
    encode(&["function", "load", "replace", &code])
}

#[test]
fn a_function_cannot_see_the_arguments_of_a_script_that_was_stopped() {
    let mut shard = Shard::new(0);
    let code = "#!lua name=spy\nredis.register_function('spy', function() return KEYS end)";
    shard.execute(&encode(&["function", "load", code]));
    shard.execute_within(&eval("while true do end"), TIGHT);
    assert!(error_of(shard.say("fcall spy 0")).contains("nonexistent"));
}

#[test]
fn a_shard_ends_with_the_newest_functions_in_whatever_order_they_come() {
    let mut first = Shard::new(0);
    let catalogs = [1, 2].map(|price| {
        first.execute(&load_price(price));
        let Reply::Bulk(catalog) = first.say("FUNCTION EXPORT") else { panic!() };
        encode(&[b"FUNCTION", b"ADOPT" as &[u8], &catalog])
    });
    for order in [[0, 1], [1, 0]] {
        let mut other = Shard::new(1);
        order.into_iter().for_each(|at| drop(other.execute(&catalogs[at])));
        assert_eq!(other.say("fcall price 0"), Reply::Int(2));
    }
}

#[test]
fn no_catalog_has_a_version_that_later_ones_cannot_pass() {
    let (mut first, mut other) = (Shard::new(0), Shard::new(1));
    other.execute(&encode(&[b"FUNCTION", b"ADOPT" as &[u8], &encode(&[[0xff; 8]])]));
    first.execute(&load_price(1));
    let Reply::Bulk(catalog) = first.say("FUNCTION EXPORT") else { panic!() };
    other.execute(&encode(&[b"FUNCTION", b"ADOPT" as &[u8], &catalog]));
    assert_eq!(other.say("fcall price 0"), Reply::Int(1));
}

#[test]
fn a_script_may_build_a_long_string_piece_by_piece() {
    let script = eval("local s, piece = '', ('x'):rep(32) for n = 1, 7000 do s = s .. piece end");
    let limits = Limits { work: MAX_WORK, ..Limits::NONE };
    assert_eq!(Shard::new(0).execute_within(&script, limits).0.refusal, None);
}

#[test]
fn a_long_permit_is_paid_for_once_and_still_judges_every_call() {
    let forbidden = SPECS.iter().map(|it| it.name).filter(|&name| name != "incr");
    let others = [
        (Rule::AllowsWriting, "{t}k"),
        (Rule::AllowsReading, "*"),
        (Rule::AllowsPart, "object|encoding"),
    ];
    let permit = Permit::encode(forbidden.map(|name| (Rule::ForbidsCommand, name)).chain(others));
    let run = |script: &str| {
        let mut request = eval(script);
        Annex::attach(&mut request, Some(Permit(&permit)), []);
        let (_, reply) =
            Shard::new(0).execute_within(&request, Limits { work: MAX_WORK, ..Limits::NONE });
        Reply::decode(&reply).unwrap().0
    };
    assert_eq!(run("for n = 1, 200000 do redis.call('incr', KEYS[1]) end return 1"), Reply::Int(1));
    for script in [
        "redis.call('incr', KEYS[1]) redis.call('incr', '{t}other')",
        "redis.call('object', 'encoding', KEYS[1]) redis.call('object', 'refcount', KEYS[1])",
    ] {
        assert!(error_of(run(script)).contains("The user executing"), "{script}");
    }
}

#[test]
fn a_script_that_deletes_keys_may_do_up_to_twice_the_work() {
    let trim = eval(
        "for n = 1, 1e5 do local k = 'bull:jobs:{t}old' .. n redis.call('hget', k, 'parentKey') \
         redis.call('del', k, k .. ':logs', k .. ':dependencies', k .. ':processed', k .. ':failed') end",
    );
    let (mut shard, limits) = (Shard::new(0), Limits { work: MAX_WORK, ..Limits::NONE });
    (1..=100_000).for_each(|n| drop(shard.say(&format!("hset bull:jobs:{{t}}old{n} name job"))));
    assert_eq!(shard.execute_within(&trim, limits).0.refusal, None);
    assert_eq!(shard.execute_within(&trim, limits).0.refusal, Some(Refusal::Work), "none is left");
    let endless = eval("while true do redis.call('incr', KEYS[1]) redis.call('del', KEYS[1]) end");
    assert_eq!(shard.execute_within(&endless, limits).0.refusal, Some(Refusal::Work));
}

#[test]
fn a_script_that_leaves_fewer_keys_may_take_up_to_twice_the_time() {
    thread_local!(static CLOCK: Cell<(Duration, Duration)> = Cell::default());
    let limits = Limits { work: MAX_WORK, ..Limits::NONE };
    // Gives its refusal and its time, if the clock gains `step` at each reading.
    let run = |script: &str, step: Duration| {
        let mut shard = Shard::new(0);
        (1..=70_000).for_each(|n| drop(shard.say(&format!("set {{t}}{n} job"))));
        CLOCK.set((Duration::ZERO, step));
        crate::time_scripts_by(|| {
            let (now, step) = CLOCK.get();
            CLOCK.replace((now + step, step)).0
        });
        let refusal = shard.execute_within(&eval(script), limits).0.refusal;
        crate::time_scripts_by(Duration::default);
        (refusal, CLOCK.get().0)
    };
    let trim = "for n = 1, 7e4 do redis.call('del', '{t}' .. n) end";
    let churn = "for n = 1, 7e4 do redis.call('incr', KEYS[1]) redis.call('del', KEYS[1]) end";
    for (script, ms, fits) in [(trim, 1000, true), (trim, 1300, false), (churn, 1000, false)] {
        let (refusal, readings) = run(script, Duration::from_nanos(1));
        assert_eq!(refusal, None);
        let step = Duration::from_millis(ms) / readings.as_nanos() as u32;
        assert_eq!(run(script, step).0.is_none(), fits, "{script} in {ms} ms");
    }
}
