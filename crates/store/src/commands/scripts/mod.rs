//! Lua scripts. A script is one command: its effects are logged and it is not, so it need not be
//! deterministic, and one that passes a limit is undone like any other command.
//!
//! Every shard keeps what has been loaded as keys of [`Database::SCRIPTS`], so it is logged, rolled
//! back and moved with its data. A script's key is its hash. `EVAL` stores nothing.

mod functions;
mod host;
mod rights;

use tidemark_command::catalog::Catalog;
use tidemark_command::{Args, Database, Keys, Sha};
use tidemark_script::{Engine, Failure, Flags};

pub use self::host::Interpreter;
use self::host::{Caller, with_engine};
use super::keys::{check_flush_mode, clear_if};
use super::subcommand::{self, Subcommand};
use super::{Fail, Family, Out, Outcome, fail, read, write};
use crate::data::{Entry, Scalar, Value};
use crate::db::Db;
use crate::effect::Effect;
use crate::keyspace::Keyspace;
use crate::limits::{Refusal, cost};

pub const FAMILY: Family = Family {
    title: "Scripts",
    commands: &[
        write("eval", -3, |db, args, out| eval(db, args, out, true))
            .keys(Keys::Script)
            .doc("script numkeys key… arg…", "Runs a Lua script as one operation.")
            .differs("See [Lua](#lua)."),
        read("eval_ro", -3, |db, args, out| eval(db, args, out, false))
            .keys(Keys::Script)
            .doc("script numkeys key… arg…", "Runs a script that only reads."),
        write("evalsha", -3, |db, args, out| evalsha(db, args, out, true))
            .keys(Keys::Script)
            .doc("sha1 numkeys key… arg…", "Runs a script that has been loaded or run."),
        read("evalsha_ro", -3, |db, args, out| evalsha(db, args, out, false))
            .keys(Keys::Script)
            .doc("sha1 numkeys key… arg…", "The same, for a script that only reads."),
        write("script", -2, script)
            .keys(Keys::Everything)
            .doc("LOAD script|EXISTS sha1…|FLUSH|KILL", "Manages the scripts that shards keep.")
            .differs("There is never anything to kill: a script that runs too long is undone."),
        write("fcall", -3, |db, args, out| functions::fcall(db, args, out, true))
            .keys(Keys::Script)
            .doc("function numkeys key… arg…", "Runs a function of a library."),
        read("fcall_ro", -3, |db, args, out| functions::fcall(db, args, out, false))
            .keys(Keys::Script)
            .doc("function numkeys key… arg…", "Runs a function that has the flag `no-writes`."),
        write("function", -2, functions::function)
            .keys(Keys::Everything)
            .doc(
                "LOAD [REPLACE] code|LIST [LIBRARYNAME pattern] [WITHCODE]|DELETE library|FLUSH|KILL",
                "Manages libraries of functions.",
            )
            .differs(
"There is no `DUMP`, `RESTORE` or `STATS`.",
            ),
    ],
};

/// Scripts may take this much of a shard, and so may functions. Every shard has them all, and neither a
/// restart nor `FLUSHALL` removes them, so an application that loads one for each call must be stopped.
const MIN_ROOM_BYTES: usize = 128 << 10;
/// Or, if that is more, one part in this many of the memory that is left for the shard.
const ROOM_DIVISOR: usize = 256;
const MAX_ROOM_BYTES: usize = 8 << 20;

const NO_SCRIPT: Fail = fail("NOSCRIPT No matching script. Please use EVAL.");
const NOT_BUSY: Fail = fail("NOTBUSY No scripts in execution right now.");

/// Fails unless `what` may grow from `old_bytes` to `bytes`. There is some room at the memory limit too,
/// since a script may be how an application deletes.
fn check_room(
    db: &Db,
    (old_bytes, bytes): (usize, usize),
    what: &str,
    remedy: &str,
) -> Result<(), Fail> {
    let room = (db.max_memory_bytes() / ROOM_DIVISOR).clamp(MIN_ROOM_BYTES, MAX_ROOM_BYTES);
    // A block may be a quarter larger than what it holds.
    let room = room.min(old_bytes.saturating_add(db.script_room_bytes()) / 5 * 4);
    if bytes > room {
        let kib = room >> 10;
        return Err(format!(
            "ERR loaded {what} may take {kib} KiB with the memory that is free; {remedy}"
        )
        .into());
    }
    Ok(())
}

/// A key of the scripts' database.
fn kept<'d>(db: &'d Db, name: &[u8]) -> Option<&'d Entry> {
    db.count(cost::LOOKUP + cost::reading(name.len()));
    db.scripts().and_then(|table| table.get(table.key(name)))
}

pub fn catalog_in(keyspace: &Keyspace) -> Catalog<'_> {
    let scripts = keyspace.databases().find(|it| it.0 == Database::SCRIPTS);
    let entry = scripts.and_then(|(_, table, _)| table.get(table.key(functions::CATALOG_KEY)));
    Catalog(entry.map_or(&[], text_of))
}

fn loaded<'d>(db: &'d Db) -> Result<impl Iterator<Item = &'d Entry>, Refusal> {
    db.charge(db.scripts().map_or(0, |table| table.len() * cost::step(table.spread())))?;
    Ok(db.scripts().into_iter().flat_map(|table| table.iter()).filter(|it| is_script(it.key())))
}

fn is_script(key: &[u8]) -> bool {
    key != functions::CATALOG_KEY
}

fn text_of(entry: &Entry) -> &[u8] {
    match entry.value() {
        Value::String(Scalar::Bytes(text)) => text,
        _ => &[],
    }
}

fn change(db: &mut Db, name: &[u8], effect: Effect) -> Result<(), Refusal> {
    db.in_database(Database::SCRIPTS, |db| db.write(db.table().key(name), effect))
}

fn sha_of(db: &Db, source: &[u8]) -> Result<Sha, Refusal> {
    db.charge(source.len() * Sha::BYTE_WORK).map(|()| Sha::of(source))
}

/// What follows a script's name.
struct Arguments<'a> {
    /// How many of the rest are keys.
    keys: usize,
    rest: Args<'a>,
}

fn arguments(mut rest: Args) -> Result<Arguments, Fail> {
    match usize::try_from(rest.int()?) {
        Ok(keys) if keys <= rest.len() => Ok(Arguments { keys, rest }),
        Ok(_) => Err(fail("ERR Number of keys can't be greater than number of args")),
        Err(_) => Err(fail("ERR Number of keys can't be negative")),
    }
}

/// Whether a script that declares this, if anything, may write when run by such a command.
fn may_write(flags: Option<Flags>, is_write: bool) -> Result<bool, Failure> {
    match flags.map(Flags::is_read_only) {
        Some(false) if !is_write => Err(Failure::Error(
            "ERR Can not execute a script with write flag using *_ro command.".into(),
        )),
        is_read_only => Ok(is_write && is_read_only != Some(true)),
    }
}

fn eval(db: &mut Db, mut args: Args, out: &mut Out, is_write: bool) -> Outcome {
    let (source, args) = (args.bytes(), arguments(args)?);
    let sha = sha_of(db, source)?;
    with_engine(db, |engine, db| {
        engine.add_script(sha, source, &mut Caller::idle(db))?;
        run(engine, db, sha, args, out, is_write)
    })
    .map(|()| out.written())
}

fn evalsha(db: &mut Db, mut args: Args, out: &mut Out, is_write: bool) -> Outcome {
    let (sha, args) = (Sha::parse(args.bytes()).ok_or(NO_SCRIPT)?, arguments(args)?);
    with_engine(db, |engine, db| {
        if !engine.has_script(sha) {
            let source = source_of(db, sha)?.ok_or_else(|| Failure::Error(NO_SCRIPT.into()))?;
            engine.add_script(sha, &source, &mut Caller::idle(db))?;
        }
        run(engine, db, sha, args, out, is_write)
    })
    .map(|()| out.written())
}

/// The source of a script that has come with the request, or has been loaded.
fn source_of(db: &Db, sha: Sha) -> Result<Option<Vec<u8>>, Refusal> {
    for (name, source) in db.annex.sources() {
        db.charge(cost::VISIT)?;
        if name == sha.0 && sha_of(db, source)? == sha {
            return db.copy(source).map(Some);
        }
    }
    kept(db, &sha.0).map(|entry| db.copy(text_of(entry))).transpose()
}

fn run(
    engine: &Engine,
    db: &mut Db,
    sha: Sha,
    args: Arguments,
    out: &mut Out,
    is_write: bool,
) -> Result<(), Failure> {
    let may_write = may_write(engine.flags(sha), is_write)?;
    let mut caller = Caller::new(db, &args, may_write);
    engine.run_script(sha, (args.keys, args.rest), &mut caller, out.bytes)
}

fn script(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    const SUBCOMMANDS: &[Subcommand] = &[
        Subcommand("load", 3, "script", load),
        Subcommand("exists", -3, "sha1...", exists),
        Subcommand("flush", -2, "[ASYNC|SYNC]", flush),
        Subcommand("kill", 2, "", |_, _, _| Err(NOT_BUSY)),
    ];
    // Only a restore sends these two.
    match (args.clone().bytes(), args.clone().nth(1)) {
        (b"EXPORT", None) => {
            let done = out.array(loaded(db)?.count());
            loaded(db)?.for_each(|script| _ = out.bulk(text_of(script)));
            Ok(done)
        }
        (b"ADOPT", Some(source)) => {
            change(db, &sha_of(db, source)?.0, Effect::Put(Scalar::Bytes(source), None))?;
            Ok(out.ok())
        }
        _ => subcommand::run("script", SUBCOMMANDS, db, args, out),
    }
}

fn load(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let source = args.bytes();
    let sha = sha_of(db, source)?;
    if kept(db, &sha.0).is_none() {
        with_engine(db, |engine, db| engine.add_script(sha, source, &mut Caller::idle(db)))?;
        let bytes: usize = loaded(db)?.map(Entry::memory_bytes).sum();
        let remedy = "pass values in ARGV and not in a script's text, and run SCRIPT FLUSH";
        check_room(db, (bytes, bytes + source.len()), "scripts", remedy)?;
        change(db, &sha.0, Effect::Put(Scalar::Bytes(source), None))?;
    }
    Ok(out.bulk(&sha.0))
}

fn exists(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let done = out.array(args.len());
    for sha in args.map(Sha::parse) {
        out.int(sha.is_some_and(|sha| kept(db, &sha.0).is_some()));
    }
    Ok(done)
}

fn flush(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    check_flush_mode(args).map_err(|_| fail("ERR SCRIPT FLUSH only support SYNC|ASYNC option"))?;
    db.in_database(Database::SCRIPTS, |db| clear_if(db, is_script))?;
    db.interpreter.forget();
    Ok(out.ok())
}
