//! Keys of any type, and the keyspace as a whole.

use tidemark_command::args::Word;
use tidemark_command::reply::Item;
use tidemark_command::{Args, Database, Keys};

use super::scan::{self, Scan};
use super::{
    Fail, Family, NO_SUCH_KEY, Out, Outcome, SYNTAX, fail, grow, pick, read, write, wrong_arity,
    zsets,
};
use crate::data::{Collection, Entry, Key};
use crate::db::Db;
use crate::effect::{Effect, Reader, Writer};
use crate::limits::{Refusal, cost};
use crate::snapshot;

const COPIES: &str = "It refuses a value of more than about a million elements or 100 MiB.";
const EACH_SHARD: &str = "In database 0 it is one operation on each shard, so it is not atomic.";
const BY_THE_GATEWAY: &str = "Sent by itself, it is no operation: the gateway answers.";

pub const FAMILY: Family = Family {
    title: "Keys",
    commands: &[
        write("del", -2, del).keys(Keys::Every(1)).doc("key…", "Deletes keys."),
        write("unlink", -2, del).keys(Keys::Every(1)).doc("key…", "The same as `DEL`."),
        read("exists", -2, exists).keys(Keys::Every(1)).doc("key…", "Counts the keys that exist."),
        read("touch", -2, exists).keys(Keys::Every(1)).doc("key…", "The same as `EXISTS`."),
        read("type", 2, kind).doc("key", "Returns a key's type."),
        write("rename", 3, |db, args, out| rename(db, args, true).map(|_| out.ok()))
            .keys(Keys::First(2))
            .doc("key newkey", "Renames a key."),
        write("renamenx", 3, |db, args, out| rename(db, args, false).map(|moved| out.int(moved)))
            .keys(Keys::First(2))
            .doc("key newkey", "Renames a key if the new name is free."),
        grow("copy", -3, copy)
            .keys(Keys::First(2))
            .doc("key newkey [REPLACE]", "Copies a key.")
            .differs(COPIES),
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
            .doc("cursor [MATCH pattern] [COUNT n] [TYPE type]", "Lists keys a few at a time."),
        read("randomkey", 1, randomkey).keys(Keys::Shard).doc("", "Returns some key."),
        write("flushall", -1, flushall)
            .keys(Keys::Everything)
            .doc("[ASYNC|SYNC]", "Deletes every key of every database.")
            .differs(
                "Runs on each shard in turn, so it is not atomic, and cannot be in a transaction.",
            ),
        write("flushdb", -1, flushdb)
            .keys(Keys::Shard)
            .doc("[ASYNC|SYNC]", "Deletes every key of this database.")
            .differs(EACH_SHARD),
        read("ping", -1, ping).keys(Keys::None).doc("[message]", "Answers.").differs(BY_THE_GATEWAY),
        read("echo", 2, ping).keys(Keys::None).doc("message", "Returns the message.").differs(BY_THE_GATEWAY),
        read("time", 1, time)
            .keys(Keys::None)
            .doc("", "Returns the time, in seconds and microseconds.")
            .differs(
                "It is in whole milliseconds, and stands still during a script or transaction. Sent by itself, it is no operation.",
            ),
    ],
};

fn del(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let mut deleted = 0;
    for name in args {
        let key = db.key(name);
        deleted += usize::from(db.delete(key)?);
    }
    Ok(out.count(deleted))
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
    db.entry(from).ok_or(NO_SUCH_KEY)?;
    if from.name == to.name || (!replace && db.exists(to)) {
        return Ok(false);
    }
    Ok(db.within_memory(|db| db.rename(from, to)).map(|()| true)?)
}

fn copy(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (from, to) = (db.key(args.bytes()), db.key(args.bytes()));
    let mut replace = false;
    while let Some(word) = args.word() {
        match word.get() {
            b"replace" => replace = true,
            b"db" => {
                let number = i32::try_from(args.int()?).map_err(|_| {
                    fail("ERR value is out of range, value must between -2147483648 and 2147483647")
                })?;
                match u8::try_from(number).ok().and_then(Database::new) {
                    None => return Err(fail("ERR DB index is out of range")),
                    Some(database) if database == db.database() => {}
                    Some(_) => return Err(fail("ERR a command cannot span two databases")),
                }
            }
            _ => return Err(SYNTAX),
        }
    }
    if from.name == to.name {
        return Err(fail("ERR source and destination objects are the same"));
    }
    Ok(out.int(duplicate(db, from, to, replace)?))
}

/// Copies cell by cell. A snapshot can allow for a rename, since that leaves one value with one name, but not for a copy.
fn duplicate(db: &mut Db, from: Key, to: Key, replace: bool) -> Result<bool, Fail> {
    let Some(entry) = db.entry(from).filter(|_| replace || !db.exists(to)) else {
        return Ok(false);
    };
    let (kind, deadline) = (entry.kind(), entry.deadline());
    match entry.collection() {
        Some(Collection::Zset(zset)) => {
            let items = zsets::copy(db, zset, 0..zset.len(), cost::FILL)?;
            let was_large = zset.was_large;
            db.delete(to)?;
            db.fill_zset(to, items)?;
            if was_large {
                db.write(to, Effect::WasLarge(true))?;
            }
        }
        collection => {
            let cells = collection.map_or(0, Collection::len);
            db.expect_work(cells * cost::WRITE + entry.memory_bytes())?;
            // Reading it out takes a buffer, and passes every slot of a table.
            db.charge(entry.memory_bytes() / 2)?;
            let (is_whole, mut effects, mut writer) =
                (collection.is_none(), Vec::new(), Writer::default());
            snapshot::describe(entry, |effect| writer.write(&mut effects, &[], effect));
            db.delete(to)?;
            let mut effects = Reader::new(&effects).map(|it| it.expect("just written").1);
            if is_whole {
                return Ok(effects.try_for_each(|whole| db.write(to, whole)).map(|()| true)?);
            }
            db.fill(to, kind, effects)?;
        }
    }
    if deadline.is_some() {
        db.write(to, Effect::Expire(deadline))?;
    }
    Ok(true)
}

fn keys(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (pattern, table, mut names) = (args.bytes(), db.table(), Vec::new());
    db.charge(table.len().max(1) * cost::step(table.spread()))?;
    let mut result = Ok(());
    table.scan(
        0,
        || (),
        |entry| {
            result = scan::matches(db, pattern, entry.key()).and_then(|is_match| {
                names.extend(is_match.then(|| db.copy(entry.key())).transpose()?);
                Ok(())
            });
            result.is_ok()
        },
    );
    result?;
    keep_live(db, &mut names)?;
    Ok(out.bulks(Item::Array, &names))
}

fn keep_live(db: &mut Db, names: &mut Vec<Vec<u8>>) -> Result<(), Fail> {
    if db.alarm_is_due() {
        db.charge(names.len() * cost::LOOKUP)?;
        names.retain(|name| !db.is_refused() && is_live(db, name));
    }
    Ok(())
}

fn scan(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let cursor = scan::cursor(args.bytes())?;
    let mut scan = Scan::parse(args, None)?;
    let (mut names, spread) = (Vec::new(), db.table().spread());
    let next = db.table().scan(
        cursor,
        || db.count(cost::EMPTY_SEGMENT),
        |entry| {
            if scan.wants(db, spread, entry.key()) && scan.wants_kind(entry.kind()) {
                names.extend(db.copy(entry.key()));
            }
            scan.goes_on(db)
        },
    );
    keep_live(db, &mut names)?;
    scan::begin_reply(out, next);
    Ok(out.bulks(Item::Array, &names))
}

/// It passes over expired keys, since there may be too many to delete. Naming a live key says nothing
/// about them. A nil does say that they are gone, so then they go all at once.
fn randomkey(db: &mut Db, _: Args, out: &mut Out) -> Outcome {
    if db.table().len() == 0 {
        db.charge(pick::SAMPLE_WORK)?;
        return Ok(out.nil());
    }
    match random_live_entry(db)? {
        Some(entry) => Ok(out.bulk(&db.copy(entry.key())?)),
        None => {
            db.note_expiry_of_all()?;
            clear(db).map(|()| out.nil())
        }
    }
}

fn random_live_entry<'d>(db: &'d Db) -> Result<Option<&'d Entry>, Refusal> {
    /// So many keys can be walked past in a few times what one draw takes.
    const KEYS_PER_DRAW: usize = 32;
    let is_live = |entry: &&Entry| {
        entry.deadline().is_none_or(|deadline| deadline > db.now_ms) || db.reprieve(entry).is_some()
    };
    let table = db.table();
    for _ in 0..=table.len() / KEYS_PER_DRAW {
        db.charge(pick::SAMPLE_WORK)?;
        if let Some(entry) = table.sample(|| pick::roll(db)).filter(is_live) {
            return Ok(Some(entry));
        }
    }
    db.charge(table.len() * cost::step(table.spread()))?;
    let live: Vec<_> = table.iter().filter(is_live).collect();
    Ok((db.dice.roll() as usize).checked_rem(live.len()).map(|at| live[at]))
}

fn flushdb(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    check_flush_mode(args)?;
    db.flush_loans(Some(db.database()))?;
    clear(db).map(|()| out.ok())
}

fn flushall(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    check_flush_mode(args)?;
    db.flush_loans(None)?;
    for database in db.used_databases() {
        db.in_database(database, clear)?;
    }
    Ok(out.ok())
}

pub fn check_flush_mode(mut args: Args) -> Result<(), Fail> {
    let is_known = |mode| matches!(Word::new(mode).get(), b"sync" | b"async");
    if args.len() <= 1 && args.all(is_known) { Ok(()) } else { Err(SYNTAX) }
}

/// Deletes the keys whose names are chosen.
pub fn clear_if(db: &mut Db, is_chosen: fn(&[u8]) -> bool) -> Result<(), Fail> {
    db.charge(db.table().len() * cost::step(db.table().spread()))?;
    let names = db.table().iter().map(|entry| entry.key()).filter(|name| is_chosen(name));
    let names = names.map(|name| db.copy(name)).collect::<Result<Vec<_>, _>>()?;
    Ok(names.iter().try_for_each(|name| db.write(db.table().key(name), Effect::Delete))?)
}

fn clear(db: &mut Db) -> Result<(), Fail> {
    // An empty keyspace takes about this many bytes.
    db.charge(8 << 10)?;
    Ok(db.write(db.table().key(&[]), Effect::Clear)?)
}

fn ping(_: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    match (args.next(), args.next()) {
        (None, _) => Ok(out.item(Item::Status("PONG"))),
        (Some(message), None) => Ok(out.bulk(message)),
        _ => Err(wrong_arity("ping")),
    }
}

fn time(db: &mut Db, _: Args, out: &mut Out) -> Outcome {
    let parts = [db.now_ms / 1000, db.now_ms % 1000 * 1000];
    Ok(out.bulks(Item::Array, &parts.map(|part| part.to_string())))
}
