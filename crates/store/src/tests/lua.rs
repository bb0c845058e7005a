//! Where Lua's own C, or state outside its heap, could get past the sandbox.

use tidemark_command::Reply;

use super::{Shard, bulk, encode};
use crate::{Limits, Refusal};

fn eval(script: &str) -> Reply {
    Shard::new(0).execute(&encode(&["eval", script, "0"]))
}

fn load(shard: &mut Shard, name: &str, code: &str) -> Reply {
    shard.execute(&encode(&["function", "load", &format!("#!lua name={name}\n{code}")]))
}

#[test]
fn unpacking_up_to_a_huge_length_is_an_error() {
    let keys: String = (0..29).map(|power| format!(", [{}] = 1", 3 << power)).collect();
    let script =
        format!("local t = {{1, 1, [9 * 2^27] = 1 {keys}}} assert(#t > 1e9) unpack(t, -1e9)");
    assert!(matches!(eval(&script), Reply::Error(text) if text.contains("too many results")));
}

/// A table's order shows which of its keys collide.
#[test]
fn nobody_can_foresee_which_keys_of_a_large_table_collide_but_a_small_one_keeps_its_order() {
    for key in ["2^52 + n * 262143", "'k' .. n"] {
        let order_of = |count: usize| {
            eval(&format!(
                "local t = {{}} for n = 1, {count} do t[{key}] = n end \
                 local u = {{}} for n = 1, {count} do assert(t[{key}] == n) u[{key}] = n end \
                 return cjson.encode(t) == cjson.encode(u) and 'same' or 'other'"
            ))
        };
        assert_eq!([1024, 1025].map(order_of), [bulk("same"), bulk("other")], "{key}");
    }
}

#[test]
fn descriptions_are_bounded_and_count_as_the_engines_memory() {
    let mut shard = Shard::new(0);
    let register = |count: usize| {
        format!(
            "local text = ('x'):rep(65536) for n = 1, {count} do redis.register_function\
             {{function_name = 'f' .. n, callback = type, description = text}} end"
        )
    };
    assert!(matches!(load(&mut shard, "all", &register(1024)), Reply::Error(_)));
    let counter = "local n = 0 redis.register_function('f1', function() n = n + 1 return n end)";
    load(&mut shard, "first", counter);
    assert_eq!(shard.say("fcall f1 0"), Reply::Int(1));
    for name in 0..10 {
        assert!(matches!(load(&mut shard, &format!("l{name}"), &register(16)), Reply::Error(_)));
    }
    assert_eq!(shard.say("fcall f1 0"), Reply::Int(1), "the engine was kept with 10 MiB");
}

#[test]
fn a_call_that_is_undone_leaves_nothing_in_its_librarys_variables() {
    let mut shard = Shard::new(0);
    for name in ["undone", "other"] {
        let code = format!(
            "local n = 0 redis.register_function('{name}', function() n = n + 1 return n end)"
        );
        load(&mut shard, name, &code);
    }
    assert_eq!(shard.say("fcall other 0"), Reply::Int(1));
    let (call, limits) =
        (encode(&["fcall", "undone", "0"]), Limits { reply_bytes: 0, ..Limits::NONE });
    assert_eq!(shard.execute_within(&call, limits).0.refusal, Some(Refusal::Reply));
    assert_eq!([shard.execute(&call), shard.say("fcall other 0")], [Reply::Int(1), Reply::Int(2)]);
}

/// Each script has a collection fall a little earlier, so that some fall while the table is written.
#[test]
fn a_weak_table_is_written_with_as_many_entries_as_it_is_said_to_have() {
    for end in ["return map", "return set", "cmsgpack.unpack(cmsgpack.pack(t))"] {
        for slack in 0..40 {
            let script = format!(
                "local function heap() return collectgarbage('count') end \
                 local t, keep = setmetatable({{}}, {{__mode = 'v'}}), {{}} \
                 for n = 1, 10 do keep[n] = {{}} t[-n] = keep[n] end \
                 local map, set = {{map = t}}, {{set = t}} \
                 local function cycle() local last, n = heap(), 0 while true do \
                   local _ = {{}} n = n + 1 if heap() < last then return n end last = heap() end end \
                 cycle() cycle() local n = cycle() \
                 for n = 1, 10 do keep[n] = nil end \
                 for _ = 1, n - {slack} do local _ = {{}} heap() end {end}"
            );
            assert!(!matches!(eval(&script), Reply::Error(_)), "{end}, {slack}");
        }
    }
}

/// The replies are those of Valkey 9.1.
#[test]
fn uncommon_scripts_give_what_they_do_in_redis() {
    for (script, reply) in [
        ("return cjson.encode({[1700000000123] = 'sword'})", r#"{"1700000000123":"sword"}"#),
        (
            "local own = cjson.new() own.encode_number_precision(3) \
             return own.encode(123456) .. ' ' .. cjson.encode(123456) .. ' ' .. own.new().encode(1234)",
            "1.23e+05 123456 1234",
        ),
        ("return (select(2, pcall(error, 'not enough memory')))", "not enough memory"),
        ("return type(rawget(_G, 'redis')) .. type(rawget(_G, 'none'))", "tablenil"),
    ] {
        assert_eq!(eval(script), bulk(reply));
    }
}

/// A finalizer that could not be called would never free what an error holds outside Lua's heap.
#[test]
fn finalizers_run_even_where_the_stack_is_full() {
    for descend in ["local _, n = pcall(down, depth + 1)", "local n = down(depth + 1)"] {
        let script = format!(
            "local deepest, last = 0 local function down(depth) \
               if depth == last then for _ = 1, 1e5 do local _ = {{}} end return 7 end \
               deepest = depth {descend} return n end \
             local result for _ = 1, 2 do result = select(2, pcall(down, 1)) last = deepest end return result"
        );
        assert_eq!(eval(&script), Reply::Int(7), "{descend}");
    }
}
