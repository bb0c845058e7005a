//! What each simple step needs of its keys in order to succeed, and which such needs a write may break.
//!
//! A write that is not listed here may break anything. That is always safe. The list only lets the
//! common writes share a busy key.

use tidemark_command::{Command, Keys, parse_int};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A set of properties of a key, or of a hash's field. One that is absent has them all.
pub type Properties = u8;

/// Nobody else has written it. Only a counter or a stream near the end of its range needs that.
pub const UNCHANGED: Properties = 1 << 0;
/// An integer that was below [`COUNTER_RANGE`] in size when it was last checked or set.
pub const COUNTER: Properties = 1 << 1;
pub const HASH: Properties = 1 << 2;
const LIST: Properties = 1 << 3;
const SET: Properties = 1 << 4;
const ZSET: Properties = 1 << 5;
/// A stream that has ids left.
const STREAM: Properties = 1 << 6;
pub const PROPERTIES: usize = 7;
/// Only in a hold that 0.3.0 logged, for a step whose work grew with its key.
pub const FORMERLY_BOUNDED: Properties = 1 << 7;
const ALL: Properties = Properties::MAX;

/// A counter cannot overflow until it has moved by this much.
pub const COUNTER_RANGE: u64 = 1 << 62;
/// Stands for the whole shard.
pub const EVERY_KEY: u64 = 0;

#[derive(Clone, Copy, Debug)]
pub struct Access {
    /// The hash of a key or a field. Two with one hash, as in two databases, only wait for each other.
    pub id: u64,
    pub needs: Properties,
    pub breaks: Properties,
    /// How far it moves a counter.
    pub amount: u64,
}

impl Access {
    /// It needs the key unchanged, and may break anything.
    pub fn alone(id: u64) -> Access {
        Access { id, needs: UNCHANGED, breaks: ALL, amount: 0 }
    }

    pub fn conflicts_with(self, needs: Properties, breaks: Properties) -> bool {
        self.needs & breaks != 0 || self.breaks & needs != 0
    }
}

/// Ids are logged, so they must not follow the store's seed, which changes with the key for tokens.
pub fn id_of(key: &[u8]) -> u64 {
    xxh3_64(key).max(EVERY_KEY + 1)
}

pub fn is_counter(number: i64) -> bool {
    number.unsigned_abs() < COUNTER_RANGE
}

/// Whether a step fails if its key is a hash.
pub fn needs_other_than_hash(step: Command) -> bool {
    let mut needs = 0;
    if step.keys().nth(1).is_none() {
        for_each(step, |it| needs |= it.needs);
    }
    needs & HASH == 0 && needs & !UNCHANGED != 0
}

/// Whether it is a transaction or a script.
pub fn is_compound(command: Command) -> bool {
    matches!(command.spec().keys, Keys::Script | Keys::Nested)
}

/// Visits the accesses of a write. A transaction or a script has none but those of its commands.
pub fn for_each(command: Command, mut visit: impl FnMut(Access)) {
    if is_compound(command) {
        return;
    }
    let (name, mut args) = (command.spec().name, command.args());
    let keys = command.keys().chain(command.destination()).map(id_of);
    let key = id_of(args.next().unwrap_or_default());
    let field = |name: &[u8]| xxh3_64_with_seed(name, key).max(EVERY_KEY + 1);

    let within = |id, kind: Properties| Access { id, needs: kind, breaks: ALL & !kind, amount: 0 };
    let removal = |id| Access { id, needs: 0, breaks: UNCHANGED, amount: 0 };
    let assignment = |id, value: &[u8]| {
        let kind = if parse_int(value).is_some_and(is_counter) { COUNTER } else { 0 };
        Access { needs: 0, ..within(id, kind) }
    };
    let addition = |id, amount: Option<&[u8]>| {
        let amount = amount.map_or(Some(1), parse_int).map_or(0, i64::unsigned_abs);
        Access { amount, ..within(id, COUNTER) }
    };

    match name {
        "publish" | "spublish" | "watch" => {}
        "del" | "unlink" | "persist" | "expire" | "pexpire" | "expireat" | "pexpireat"
        | "getdel" | "lpop" | "rpop" | "blpop" | "brpop" | "spop" | "zpopmin" | "zpopmax"
        | "bzpopmin" | "bzpopmax" | "xtrim" | "xdel" | "xack" | "xreadgroup" => {
            keys.map(removal).for_each(visit)
        }
        "set" => visit(assignment(key, args.bytes())),
        "setnx" | "setex" | "psetex" => visit(assignment(key, args.last().unwrap_or_default())),
        "mset" => {
            let values = command.args().pairs().map(|(_, value)| value);
            keys.zip(values).for_each(|(key, value)| visit(assignment(key, value)));
        }
        "incr" | "decr" | "incrby" | "decrby" | "debit" => visit(addition(key, args.next())),
        "hincrby" | "hdebit" => {
            visit(within(key, HASH));
            visit(addition(field(args.bytes()), args.next()));
        }
        "hset" | "hmset" | "hsetnx" => {
            visit(within(key, HASH));
            args.pairs().for_each(|(name, value)| visit(assignment(field(name), value)));
        }
        "hdel" => visit(within(key, HASH)),
        "lpush" | "rpush" | "lpushx" | "rpushx" | "ltrim" | "lrem" => visit(within(key, LIST)),
        "sadd" | "srem" => visit(within(key, SET)),
        "zadd" | "zincrby" | "zrem" | "zremrangebyrank" | "zremrangebyscore" => {
            visit(within(key, ZSET));
        }
        "xadd" if leaves_id_to_stream(command) => visit(within(key, STREAM)),
        _ => keys.map(Access::alone).for_each(visit),
    }
}

/// Whether an `XADD` has `*` for its id.
fn leaves_id_to_stream(command: Command) -> bool {
    let mut words = command.args().skip(1).filter(|&it| it != b"~" && it != b"=");
    while let Some(word) = words.next() {
        let is = |option: &str| word.eq_ignore_ascii_case(option.as_bytes());
        if is("maxlen") || is("minid") || is("limit") {
            words.next();
        } else if !is("nomkstream") {
            return word == b"*";
        }
    }
    false
}
