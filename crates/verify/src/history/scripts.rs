//! The workload's commands as Lua scripts. Each gives the reply that the plain command would, so the
//! checker holds scripts, streams and bitmaps to the same promises without knowing of them.
//!
//! A script that writes has several effects, and every later one checks that they all survived or
//! none did. The scripts have no spaces, for some tests pass commands around as lines of words.

use super::Words;

#[derive(Clone, Copy)]
pub enum Scripting {
    /// A script calls the command, and calls it again for the key's twin if it has one.
    Call,
    /// A list is a stream, each of whose entries is delivered to a consumer and left pending.
    Stream,
    /// A register is a field of a bitmap.
    Bitfield,
}

/// A balance may be too large for Lua's numbers, so it is read back as text.
const CALL: &str = "
    local replies = {}
    for at, key in ipairs(KEYS) do
        replies[at] = redis.pcall(ARGV[1], key, unpack(ARGV, 2))
        if type(replies[at]) == 'number' and replies[at] > 2^52 then
            replies[at] = #ARGV == 3 and redis.call('HGET', key, ARGV[2]) or redis.call('GET', key)
        end
    end
    return #KEYS == 1 and replies[1] or #KEYS > 1 and replies";

/// A group that is destroyed and made again is given every entry anew.
const PUSH: &str = "
    if ARGV[1] % 7 == 0 then redis.pcall('XGROUP', 'DESTROY', KEYS[1], 'g') end
    redis.pcall('XGROUP', 'CREATE', KEYS[1], 'g', 0, 'MKSTREAM')
    redis.call('XADD', KEYS[1], '*', 'v', ARGV[1])
    redis.call('XREADGROUP', 'GROUP', 'g', 'c' .. ARGV[1] % 3, 'STREAMS', KEYS[1], '>')";

const LENGTH: &str = "
    local len = redis.call('XLEN', KEYS[1])
    return (len == 0 or redis.call('XPENDING', KEYS[1], 'g')[1] == len) and len or {ok = 'torn'}";

const RANGE: &str = "
    local entries, values = redis.call('XRANGE', KEYS[1], '-', '+'), {}
    for at = ARGV[1] == '0' and 1 or math.max(#entries, 1), #entries do
        values[#values + 1] = entries[at][2][2]
    end
    return values";

const READ: &str = "
    local old = redis.call('EXISTS', KEYS[1]) == 1 and redis.call('BITFIELD_RO', KEYS[1], 'GET', 'i60', 5)[1]";

const WRITE: &str = "
    redis.call('BITFIELD', KEYS[1], 'SET', 'i60', 5, ARGV[1])
    if ARGV[2] ~= 'GET' then return {ok = 'OK'} end";

const DELETE: &str = " redis.call('DEL', KEYS[1])";
const GIVE_OLD: &str = " return old";

fn eval(is_write: bool, script: &str, keys: &[&str], args: &[&str]) -> Words {
    // An empty comment separates words as well as a space does.
    let script = script.split_whitespace().collect::<Vec<_>>().join("--[[]]");
    let head = [if is_write { "EVAL" } else { "EVAL_RO" }, &script, &keys.len().to_string()];
    Words([&head[..], keys, args].concat().into_iter().map(String::from).collect())
}

/// The command, from a script.
pub fn calling(words: Vec<String>, has_twin: bool) -> Words {
    let (name, twin) = (words[0].as_str(), format!("{}:twin", words[1]));
    let is_write = !matches!(name, "GET" | "HGET" | "LLEN" | "LRANGE");
    let args: Vec<_> = [name].into_iter().chain(words[2..].iter().map(String::as_str)).collect();
    eval(is_write, CALL, &[words[1].as_str(), &twin][..1 + usize::from(has_twin)], &args)
}

impl Scripting {
    /// What stands for this command, if the key is not of the usual type.
    pub fn in_another_type(self, name: &str, key: &str, args: &[&str]) -> Option<Words> {
        Some(match (self, name) {
            (Scripting::Call, _) => return None,
            (Scripting::Stream, "RPUSH") => eval(true, &[PUSH, LENGTH].concat(), &[key], args),
            (Scripting::Stream, "LLEN") => eval(false, LENGTH, &[key], args),
            (Scripting::Stream, _) => eval(false, RANGE, &[key], args),
            (Scripting::Bitfield, "SET") => {
                eval(true, &[READ, WRITE, GIVE_OLD].concat(), &[key], args)
            }
            (Scripting::Bitfield, "GETDEL") => {
                eval(true, &[READ, DELETE, GIVE_OLD].concat(), &[key], args)
            }
            (Scripting::Bitfield, _) => eval(false, &[READ, GIVE_OLD].concat(), &[key], args),
        })
    }
}
