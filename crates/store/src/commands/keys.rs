//! Keys of any type, the keyspace as a whole, and transactions.

use super::args::Word;
use super::scan::{self, Scan};
use super::{
    Fail, Family, NO_SUCH_KEY, Out, Outcome, SYNTAX, fail, grow, read, write, wrong_arity,
};
use crate::command::{Args, Keys};
use crate::data::{Entry, Key};
use crate::db::Db;
use crate::effect::{Effect, Reader, Writer};
use crate::reply::Item;
use crate::snapshot;

const COPIES: &str =
    "Takes time in proportion to the size of the value, and refuses one over 128 MiB.";
const EACH_SHARD: &str = "Runs on each shard in turn, so it is not atomic across the cluster.";

pub const FAMILY: Family = Family {
    title: "Keys and transactions",
    commands: &[
        write("del", -2, del).keys(Keys::Every(1)).doc("key…", "Deletes keys."),
        write("unlink", -2, del).keys(Keys::Every(1)).doc("key…", "The same as `DEL`."),
        read("exists", -2, exists).keys(Keys::Every(1)).doc("key…", "Counts the keys that exist."),
        read("touch", -2, exists).keys(Keys::Every(1)).doc("key…", "The same as `EXISTS`."),
        read("type", 2, kind).doc("key", "Returns a key's type."),
        write("rename", 3, |db, args, out| rename(db, args, true).map(|_| out.ok()))
            .keys(Keys::First(2))
            .doc("key newkey", "Renames a key.")
            .differs(COPIES),
        write("renamenx", 3, |db, args, out| rename(db, args, false).map(|moved| out.int(moved)))
            .keys(Keys::First(2))
            .doc("key newkey", "Renames a key if the new name is free.")
            .differs(COPIES),
        grow("copy", -3, copy).keys(Keys::First(2)).doc("key newkey [REPLACE]", "Copies a key."),
        read("dbsize", 1, |db, _, out| Ok(out.count(db.table().len())))
            .keys(Keys::Shard)
            .doc("", "Counts keys.")
            .differs(EACH_SHARD),
        read("keys", 2, keys)
            .keys(Keys::Shard)
            .doc("pattern", "Lists keys, stopping each shard while it does. Prefer `SCAN`.")
            .differs(EACH_SHARD),
        read("scan", -2, scan)
            .keys(Keys::Shard)
            .doc("cursor [MATCH pattern] [COUNT n] [TYPE type]", "Lists keys a few at a time.")
            .differs("A walk may miss keys if its shard restarts or moves meanwhile."),
        read("randomkey", 1, randomkey).keys(Keys::Shard).doc("", "Returns some key."),
        write("flushall", -1, flush)
            .keys(Keys::Shard)
            .doc("[ASYNC|SYNC]", "Deletes every key.")
            .differs(EACH_SHARD),
        write("flushdb", -1, flush)
            .keys(Keys::Shard)
            .doc("[ASYNC|SYNC]", "The same as `FLUSHALL`.")
            .differs(EACH_SHARD),
        grow("exec", -1, exec)
            .keys(Keys::Nested)
            .doc("", "Runs the commands queued since `MULTI` as one operation.")
            .differs("All their keys must be in one slot."),
        read("ping", -1, ping).keys(Keys::None).doc("[message]", "Answers."),
        read("echo", 2, ping).keys(Keys::None).doc("message", "Returns the message."),
    ],
};

fn del(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let deleted = args.filter(|name| {
        let key = db.key(name);
        db.delete(key)
    });
    Ok(out.count(deleted.count()))
}

fn exists(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    Ok(out.count(args.filter(|name| is_live(db, name)).count()))
}

fn is_live(db: &mut Db, name: &[u8]) -> bool {
    let key = db.key(name);
    db.exists(key)
}

fn kind(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    Ok(out.item(Item::Status(db.entry(key).map_or("none", |entry| entry.kind().name()))))
}

/// Returns whether the key moved.
fn rename(db: &mut Db, mut args: Args, replace: bool) -> Result<bool, Fail> {
    let (from, to) = (db.key(args.bytes()), db.key(args.bytes()));
    if !db.exists(from) {
        return Err(NO_SUCH_KEY);
    }
    Ok(from.name != to.name && duplicate(db, from, to, replace)? && db.delete(from))
}

fn copy(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (from, to) = (db.key(args.bytes()), db.key(args.bytes()));
    let mut replace = false;
    while let Some(word) = args.word() {
        match word.get() {
            b"replace" => replace = true,
            b"db" if args.int()? == 0 => {}
            b"db" => return Err(fail("ERR DB index is out of range")),
            _ => return Err(SYNTAX),
        }
    }
    if from.name == to.name {
        return Err(fail("ERR source and destination objects are the same"));
    }
    Ok(out.int(duplicate(db, from, to, replace)?))
}

/// Copies cell by cell. An effect that said "what that key holds" would not be idempotent.
fn duplicate(db: &mut Db, from: Key, to: Key, replace: bool) -> Result<bool, Fail> {
    let Some(entry) = db.entry(from).filter(|_| replace || !db.exists(to)) else {
        return Ok(false);
    };
    db.may_copy(entry.memory_bytes())?;
    let entry = db.entry(from).expect("found above");
    let (mut effects, mut writer) = (Vec::new(), Writer::default());
    snapshot::describe(entry, |effect| writer.write(&mut effects, &[], effect));
    db.delete(to);
    for effect in Reader::new(&effects) {
        db.write(to, effect.expect("just written").1);
    }
    Ok(true)
}

fn keys(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let pattern = args.bytes();
    let names = db.table().iter().map(Entry::key).filter(|name| scan::matches(pattern, name));
    let mut names: Vec<_> = names.map(<[u8]>::to_vec).collect();
    names.retain(|name| is_live(db, name));
    Ok(out.bulks(Item::Array, &names))
}

fn scan(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let cursor = scan::cursor(args.bytes())?;
    let mut scan = Scan::parse(args, true)?;
    let mut names = Vec::new();
    let next = db.table().scan(cursor, |entry| {
        if scan.wants(entry.key()) && scan.wants_kind(entry.kind()) {
            names.push(entry.key().to_vec());
        }
        scan.goes_on()
    });
    names.retain(|name| is_live(db, name));
    scan::begin_reply(out, next);
    Ok(out.bulks(Item::Array, &names))
}

fn randomkey(db: &mut Db, _: Args, out: &mut Out) -> Outcome {
    // Each turn that finds an expired key deletes it, so this ends.
    while let Some(name) = db.table().sample(|| db.dice.roll()).map(|entry| entry.key().to_vec()) {
        if is_live(db, &name) {
            return Ok(out.bulk(&name));
        }
    }
    Ok(out.nil())
}

fn flush(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    if args.len() > 1 || !args.all(|mode| matches!(Word::new(mode).get(), b"sync" | b"async")) {
        return Err(SYNTAX);
    }
    db.write(db.table().key(&[]), Effect::Clear);
    Ok(out.ok())
}

/// As in Redis, a command that fails does not stop the others.
fn exec(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let done = out.array(args.len());
    args.commands().for_each(|command| super::run(db, command, out.bytes, out.limit));
    Ok(done)
}

fn ping(_: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    match (args.next(), args.next()) {
        (None, _) => Ok(out.item(Item::Status("PONG"))),
        (Some(message), None) => Ok(out.bulk(message)),
        _ => Err(wrong_arity("ping")),
    }
}
