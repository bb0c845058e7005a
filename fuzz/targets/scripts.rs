//! Any Lua into a store: it ends within its limits, gives one well-formed reply or leaves no trace,
//! and changes nothing that the next script sees of its sandbox.
//!
//! Few random texts compile. So the input is also read as calls of the libraries with arguments of
//! every type, which reaches the boundary between Lua and Rust directly.

#![no_main]

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use tidemark_command::{Command, Reply, encode_command};
use tidemark_fuzz::START;
use tidemark_store::{Changes, Hint, Limits, Store};

const LIMITS: Limits = Limits { work: 2_000_000, memory_bytes: 1 << 20, reply_bytes: 1 << 20, ..Limits::NONE };

const FUNCTIONS: &str = "\
redis.call redis.pcall redis.error_reply redis.status_reply redis.sha1hex redis.setresp \
redis.register_function cjson.encode cjson.decode cjson.encode_sparse_array cjson.encode_max_depth \
cjson.encode_number_precision cjson.encode_invalid_numbers cmsgpack.pack cmsgpack.unpack \
cmsgpack.unpack_one cmsgpack.unpack_limit struct.pack struct.unpack struct.size bit.tohex bit.band \
bit.rol bit.arshift string.find string.match string.gmatch string.gsub string.rep string.format \
string.sub string.byte string.upper table.insert table.remove table.sort table.concat unpack pcall \
xpcall error loadstring load rawset setmetatable getmetatable tostring tonumber select next \
coroutine.wrap coroutine.create coroutine.resume coroutine.yield math.random math.randomseed \
cjson.new cjson.new().encode cjson.new().encode_sparse_array rawget ipairs pairs assert table.maxn table.getn \
table.foreach table.foreachi string.char string.dump string.reverse math.ldexp math.fmod math.max";

const VALUES: &str = "nil true false KEYS[1] cjson.null _G redis 'get' 'set' 'xadd' 'sort' 'err' 'ok' \
    'map' 'set' 'double' 1/0 0/0 2^31 -2^31 2^53 2^63 -2^63 last 2^31-1 2^30-1 -1e9 7999 sparse large weak deep \
    '%99.99f' '%q' '%c' '%5s' '__index' '__call' '__concat' '__lt' '__mode' '__tostring'";

/// Tables whose length is over a billion, whose keys are scattered, and whose values may go at any
/// moment; and a function that calls another with the stack nearly full.
const PRELUDE: &str = "local ok, last \
    local sparse = {1, 1, [9 * 2^27] = 1 SPARSE} \
    local large, weak = {}, setmetatable({}, {__mode = 'kv'}) \
    for n = 1, 520 do large[-n], large['k' .. n], weak[n % 40] = n, n, {} end \
    local function deep(f, n) n = tonumber(n) or 0 if n < 190 then return select(2, pcall(deep, f, n + 1)) end return f() end";

#[derive(Arbitrary, Debug)]
enum Input<'a> {
    Source(&'a [u8]),
    Calls(Vec<Value<'a>>),
}

#[derive(Arbitrary, Debug)]
enum Value<'a> {
    Named(u8),
    Small(i8),
    Number(f64),
    Text(&'a [u8]),
    Function(u8),
    Array(Vec<Value<'a>>),
    Table(Vec<(Value<'a>, Value<'a>)>),
    Call(u8, Vec<Value<'a>>),
    Closure(Box<Value<'a>>),
}

impl Value<'_> {
    fn source(&self) -> String {
        let pick = |list: &str, n: u8| list.split_whitespace().cycle().nth(n.into()).unwrap().to_owned();
        let list = |all: &[Value]| all.iter().map(Value::source).collect::<Vec<_>>().join(",");
        match self {
            Value::Named(n) => pick(VALUES, *n),
            Value::Small(n) => n.to_string(),
            Value::Number(x) => format!("{x:e}"),
            Value::Text(bytes) => format!("'{}'", bytes.iter().map(|it| format!("\\{it}")).collect::<String>()),
            Value::Function(n) => pick(FUNCTIONS, *n),
            Value::Array(all) => format!("{{{}}}", list(all)),
            Value::Table(pairs) => {
                let field = |(key, value): &(Value, Value)| format!("[{}]={},", key.source(), value.source());
                format!("{{{}}}", pairs.iter().map(field).collect::<String>())
            }
            Value::Call(n, args) => format!("{}({})", pick(FUNCTIONS, *n), list(args)),
            Value::Closure(result) => format!("function() return {} end", result.source()),
        }
    }
}

/// The reply, unless it was refused.
fn eval(store: &mut Store, source: &[u8]) -> Option<Reply> {
    let (mut encoded, mut changes, mut reply) = (Vec::new(), Changes::default(), Vec::new());
    encode_command(&mut encoded, &[b"eval", source, b"1", b"key"]);
    let (command, before) = (Command::parse(&encoded).unwrap().0, store.digest());
    let execution =
        store.execute_within((command, []), &Hint::NONE, START.wall, &mut changes, &mut reply, LIMITS);
    if execution.refusal.is_some() {
        assert_eq!((store.digest(), changes.bytes(), reply.len()), (before, 0, 0));
        return None;
    }
    store.undo(changes.seal().1);
    assert_eq!(store.digest(), before);
    let (reply, rest) = Reply::decode(&reply).unwrap();
    assert!(rest.is_empty());
    Some(reply)
}

fuzz_target!(|input: Input| {
    let source = match input {
        Input::Source(source) => source.to_vec(),
        Input::Calls(calls) => {
            let step = |it: &Value| format!("ok, last = pcall(function() return {} end)\n", it.source());
            let sparse: String = (0..29).map(|power| format!(", [{}] = 1", 3 << power)).collect();
            let prelude = PRELUDE.replace("SPARSE", &sparse);
            format!("{prelude}\n{} return last", calls.iter().map(step).collect::<String>()).into()
        }
    };
    let mut store = Store::new(1);
    eval(&mut store, &source);
    let check = "return cjson.encode({next(_G) or next(redis) or 0.25, ('a'):upper(), redis.call('get', KEYS[1])})";
    assert_eq!(eval(&mut store, check.as_bytes()), Some(Reply::Bulk(br#"[0.25,"A",false]"#.into())));
});
