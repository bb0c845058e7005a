//! What tools ask about how a key is held, and what a shard has been doing.

use std::cmp::Reverse;

use tidemark_command::reply::Item;
use tidemark_command::{Args, Keys};

use super::subcommand::{self, Subcommand};
use super::{Fail, Family, Out, Outcome, SYNTAX, fail, read};
use crate::data::{Entry, Kind, Scalar, Value};
use crate::db::Db;

pub const FAMILY: Family = Family {
    title: "Inspection",
    commands: &[
        read("memory", -2, memory)
            .keys(Keys::Second)
            .doc("USAGE key [SAMPLES n]", "Returns the bytes that a key and its value take.")
            .differs("It counts the whole value at no cost, so `SAMPLES` is ignored."),
        read("object", -2, object)
            .keys(Keys::Second)
            .doc("ENCODING|FREQ|REFCOUNT key", "Says how a value is held.")
            .differs(
                "The encoding is the name of Redis's nearest one. `FREQ` is the key's figure in \
                 `HOTKEYS`, or 0. Nothing is shared, so `REFCOUNT` is 1. `IDLETIME` is an error, as in \
                 Redis when that counts uses.",
            ),
        read("slowlog", -2, slowlog)
            .keys(Keys::Everything)
            .doc("GET [count]|LEN|RESET", "Lists the commands that took about a millisecond or more.")
            .differs(
                "Each shard keeps its last 16. A duration is worked out from the work done, an id \
                 is a time in milliseconds, and no client is named.",
            ),
        read("hotkeys", -1, hotkeys)
            .keys(Keys::Everything)
            .doc("[count]", "Lists the busiest keys, each as its recent commands, name and database.")
            .differs("Ours. It gives the busiest keys, each as its count, name and database. One command in 128 is sampled, and the counts halve every 10 s."),
        read("commandstats", -1, commandstats)
            .keys(Keys::Everything)
            .doc("[RESET]", "Counts the commands that each shard has run since it was loaded.")
            .differs("Ours. It counts commands for `INFO commandstats`, and times none."),
    ],
};

const NO_IDLE_TIME: Fail = fail("ERR idle time not tracked; OBJECT FREQ says how busy a key is");

/// A key's share of its table.
const BUCKET_BYTES: usize = 12;

fn memory(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    subcommand::run("memory", &[Subcommand("usage", -3, "key [SAMPLES n]", usage)], db, args, out)
}

fn usage(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let name = args.bytes();
    while let Some(word) = args.word() {
        if word.get() != b"samples" || args.int()? < 0 {
            return Err(SYNTAX);
        }
    }
    describe(db, name, out, |entry, out| Ok(out.count(entry.memory_bytes() + BUCKET_BYTES)))
}

fn object(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    const SUBCOMMANDS: &[Subcommand] = &[
        Subcommand("encoding", 3, "key", |db, mut args, out| {
            describe(db, args.bytes(), out, |entry, out| Ok(out.bulk(encoding(entry).as_bytes())))
        }),
        Subcommand("freq", 3, "key", |db, mut args, out| {
            let (name, database, now_ms) = (args.bytes(), db.database(), db.now_ms);
            let calls = db.activity().heat(database, name, now_ms);
            describe(db, name, out, |_, out| Ok(out.int(calls as i64)))
        }),
        Subcommand("refcount", 3, "key", |db, mut args, out| {
            describe(db, args.bytes(), out, |_, out| Ok(out.int(1)))
        }),
        Subcommand("idletime", 3, "key", |db, mut args, out| {
            describe(db, args.bytes(), out, |_, _| Err(NO_IDLE_TIME))
        }),
    ];
    subcommand::run("object", SUBCOMMANDS, db, args, out)
}

fn slowlog(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    const SUBCOMMANDS: &[Subcommand] = &[
        Subcommand("get", -2, "[count]", |db, args, out| {
            let newest = db.activity().slow_commands.iter().rev().take(most(args)?);
            let done = out.array(newest.len());
            for command in newest {
                out.array(6);
                out.int(command.at_ms);
                out.int(command.at_ms / 1000);
                out.count(command.work / 1000);
                out.bulks(Item::Array, &command.words);
                out.bulk(b"");
                out.bulk(b"");
            }
            Ok(done)
        }),
        Subcommand("len", 2, "", |db, _, out| Ok(out.count(db.activity().slow_commands.len()))),
        Subcommand("reset", 2, "", |db, _, out| {
            db.activity().slow_commands.clear();
            Ok(out.ok())
        }),
    ];
    subcommand::run("slowlog", SUBCOMMANDS, db, args, out)
}

fn hotkeys(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let now_ms = db.now_ms;
    let mut keys: Vec<_> = db.activity().hot_keys(now_ms).collect();
    keys.sort_by_key(|&(calls, ..)| Reverse(calls));
    keys.truncate(most(args)?);
    let done = out.array(keys.len());
    for (calls, database, key) in keys {
        out.array(3);
        out.int(calls as i64);
        out.bulk(key);
        out.int(database.number());
    }
    Ok(done)
}

fn commandstats(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    if let Some(word) = args.word() {
        if word.get() != b"reset" || args.len() > 0 {
            return Err(SYNTAX);
        }
        db.activity().reset_calls();
        return Ok(out.ok());
    }
    let done = out.array(db.activity().calls().count());
    for (name, calls) in db.activity().calls() {
        out.array(2);
        out.int(calls as i64);
        out.bulk(name.as_bytes());
    }
    Ok(done)
}

/// A last argument that may limit a list. -1 is no limit.
fn most(mut args: Args) -> Result<usize, Fail> {
    match args.len() {
        0 => Ok(usize::MAX),
        1 => Ok(args.int()?.try_into().unwrap_or(usize::MAX)),
        _ => Err(SYNTAX),
    }
}

fn describe(
    db: &mut Db,
    name: &[u8],
    out: &mut Out,
    reply: impl FnOnce(&Entry, &mut Out) -> Outcome,
) -> Outcome {
    let key = db.key(name);
    match db.entry(key) {
        Some(entry) => reply(entry, out),
        None => Ok(out.nil()),
    }
}

fn encoding(entry: &Entry) -> &'static str {
    match (entry.value(), entry.kind()) {
        (Value::String(Scalar::Int(_)), _) => "int",
        (Value::String(_), _) if entry.is_pooled() => "embstr",
        (Value::Packed(..), _) => "listpack",
        (_, Kind::String) => "raw",
        (_, Kind::Hash | Kind::Set) => "hashtable",
        (_, Kind::List) => "quicklist",
        (_, Kind::Zset) => "skiplist",
        (_, Kind::Stream) => "stream",
    }
}
