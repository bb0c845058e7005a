//! What each write needs of its keys in order to succeed, and which such needs of others it may break.
//!
//! A command that is not listed here needs its keys unchanged, and may break anything. That is always
//! safe. The list only lets the common writes share a busy key.

use tidemark_command::{Command, Keys, args, parse_int};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A set of properties of a key, or of a hash's field. One that is absent has all but [`UNCHANGED`].
pub type Properties = u8;

pub const UNCHANGED: Properties = 1 << 0;
/// An integer that was below [`COUNTER_RANGE`] in size when it was last checked or set.
pub const COUNTER: Properties = 1 << 1;
pub const HASH: Properties = 1 << 2;
const LIST: Properties = 1 << 3;
const SET: Properties = 1 << 4;
const ZSET: Properties = 1 << 5;
/// A stream that has ids left.
const STREAM: Properties = 1 << 6;
/// A collection that has grown by too little since it was checked for a trim to be much more work.
pub const BOUNDED: Properties = 1 << 7;
pub const PROPERTIES: usize = 8;
const ALL: Properties = Properties::MAX;

/// A counter cannot overflow until it has moved by this much.
pub const COUNTER_RANGE: u64 = 1 << 62;
/// A collection is [`BOUNDED`] until what was added to it would take about this much work to remove.
const MAX_ADDED_WORK: u64 = 1 << 27;
/// A command with more arguments than this may end that by itself, or need it.
const MANY_ARGS: usize = 256;
/// Stands for all of a shard's keys, as a flush names them.
pub const EVERY_KEY: u64 = 0;

#[derive(Clone, Copy, Debug)]
pub struct Access {
    /// The hash of a key or a field. Two with one hash, as in two databases, only wait for each other.
    pub id: u64,
    pub needs: Properties,
    pub breaks: Properties,
    /// How far it moves a counter, or how much it adds to a collection, out of [`COUNTER_RANGE`].
    pub amount: u64,
}

impl Access {
    /// It needs the key unchanged, and may break anything.
    pub fn alone(id: u64) -> Access {
        Access { id, needs: UNCHANGED, breaks: ALL, amount: 0 }
    }

    /// Whether the steps that it sums up could fail each other, or overflow a counter, on other data.
    pub fn is_at_risk(self) -> bool {
        self.needs & self.breaks & !UNCHANGED != 0
            || self.needs & COUNTER != 0 && self.amount >= COUNTER_RANGE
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

/// Whether its work grows with what others add to its key.
pub fn is_trim(command: Command) -> bool {
    let mut needs = 0;
    for_each(command, |it| needs |= it.needs);
    needs & BOUNDED != 0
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
    let count = args.len();
    let is_large = count > MANY_ARGS;
    let keeping = |kind| Access { needs: kind, ..within(key, kind | BOUNDED) };
    let trim = |kind| within(key, kind | BOUNDED);
    let removing = |kind| if is_large { trim(kind) } else { keeping(kind) };
    let adding = |kind| {
        let work = (1024 * count + 8 * command.as_bytes().len()) as u64;
        let amount = work.saturating_mul(COUNTER_RANGE / MAX_ADDED_WORK);
        Access { amount, ..if is_large { within(key, kind) } else { keeping(kind) } }
    };
    let removal = |id| Access { id, needs: 0, breaks: UNCHANGED, amount: 0 };
    let assignment = |id, value: &[u8]| {
        let kind = if parse_int(value).is_some_and(is_counter) { COUNTER } else { 0 };
        Access { needs: 0, ..within(id, kind) }
    };
    let addition = |id, amount: Option<&[u8]>| {
        let amount = amount.map_or(Some(1), parse_int).map_or(0, i64::unsigned_abs);
        Access { amount, ..within(id, COUNTER) }
    };
    let has_word = |word: &[u8]| command.args().skip(2).any(|it| it.eq_ignore_ascii_case(word));

    match name {
        "publish" | "spublish" | "watch" => {}
        "flushall" | "flushdb" => visit(removal(EVERY_KEY)),
        "del" | "unlink" | "persist" => keys.map(removal).for_each(visit),
        "expire" | "pexpire" | "expireat" | "pexpireat" if args.len() == 1 => visit(removal(key)),
        "set" if !has_word(b"get") && !has_word(b"ifeq") => visit(assignment(key, args.bytes())),
        "setnx" | "setex" | "psetex" => visit(assignment(key, args.last().unwrap_or_default())),
        "mset" => {
            let values = command.args().pairs().map(|(_, value)| value);
            keys.zip(values).for_each(|(key, value)| visit(assignment(key, value)));
        }
        "incr" | "decr" | "incrby" | "decrby" | "debit" => visit(addition(key, args.next())),
        "hincrby" | "hdebit" => {
            visit(adding(HASH));
            visit(addition(field(args.bytes()), args.next()));
        }
        "hset" | "hmset" | "hsetnx" => {
            visit(adding(HASH));
            args.pairs().for_each(|(name, value)| visit(assignment(field(name), value)));
        }
        "hdel" => visit(removing(HASH)),
        "lpush" | "rpush" | "lpushx" | "rpushx" => visit(adding(LIST)),
        "ltrim" => visit(trim(LIST)),
        // Its work depends on where its element is, which even a pop can change.
        "lrem" => visit(Access { needs: LIST | UNCHANGED, ..keeping(LIST) }),
        "sadd" => visit(adding(SET)),
        "srem" => visit(removing(SET)),
        "zrem" => visit(removing(ZSET)),
        "zremrangebyrank" | "zremrangebyscore" => visit(trim(ZSET)),
        "zadd" if !command.args().any(|it| it.eq_ignore_ascii_case(b"incr")) => {
            visit(adding(ZSET));
        }
        // Only two infinities can add up to something that is no score.
        "zincrby" if args::parse_float(args.bytes()).is_some_and(f64::is_finite) => {
            visit(adding(ZSET));
        }
        "xadd" if leaves_id_to_stream(command) => {
            let needs = if trims_stream(command) { STREAM | BOUNDED } else { STREAM };
            visit(Access { needs, ..adding(STREAM) });
        }
        // What these take decides how long their replies are.
        "lpop" | "rpop" | "blpop" | "brpop" | "spop" | "zpopmin" | "zpopmax" | "bzpopmin"
        | "bzpopmax" | "getdel" | "xtrim" | "xdel" | "xack" | "xreadgroup" => {
            keys.for_each(|key| visit(Access { needs: UNCHANGED, ..removal(key) }));
        }
        _ => keys.map(Access::alone).for_each(visit),
    }
}

/// For an `XADD` that has `*` for its id.
fn trims_stream(command: Command) -> bool {
    let mut options = command.args().skip(1).take_while(|&it| it != b"*");
    options.any(|it| !it.eq_ignore_ascii_case(b"nomkstream"))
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
