//! Libraries of Lua functions, which are kept in the [`Catalog`].

use tidemark_command::catalog::{Catalog, Library};
use tidemark_command::reply::Item;
use tidemark_command::{Args, SHOWN_BYTES, Sha, parse_int, shown};
use tidemark_script::{Failure, Function, library_name};

use super::host::{Caller, with_engine};
use super::{
    MAX_ROOM_BYTES, NOT_BUSY, arguments, change, check_room, kept, may_write, sha_of, text_of,
};
use crate::commands::keys::check_flush_mode;
use crate::commands::subcommand::{self, Subcommand};
use crate::commands::{Fail, Out, Outcome, SYNTAX, fail, scan};
use crate::data::Scalar;
use crate::db::Db;
use crate::effect::Effect;
use crate::limits::{Refusal, cost};

/// In the scripts' database.
pub const CATALOG_KEY: &[u8] = b"functions";
const NOT_FOUND: &str = "ERR Function not found";

fn catalog<'d>(db: &'d Db) -> Catalog<'d> {
    Catalog(kept(db, CATALOG_KEY).map_or(&[], text_of))
}

fn set_catalog(db: &mut Db, encoded: &[u8]) -> Result<(), Refusal> {
    db.interpreter.forget_libraries();
    change(db, CATALOG_KEY, Effect::Put(Scalar::Bytes(encoded), None))
}

/// Which of these libraries has a function.
fn owner<'c>(
    db: &Db,
    libraries: impl IntoIterator<Item = Library<'c>>,
    function: &[u8],
) -> Result<Option<Library<'c>>, Refusal> {
    for library in libraries {
        db.charge(cost::VISIT + library.functions.len())?;
        if library.has_function(function) {
            return Ok(Some(library));
        }
    }
    Ok(None)
}

pub fn fcall(db: &mut Db, mut args: Args, out: &mut Out, is_write: bool) -> Outcome {
    let name = args.bytes();
    let sha = owner(db, catalog(db).libraries(), name)?.ok_or(fail(NOT_FOUND))?.sha;
    parse_int(args.clone().bytes()).ok_or(fail("ERR Bad number of keys provided"))?;
    let args = arguments(args)?;
    db.interpreter.note_call(sha, !std::mem::replace(&mut db.has_called_function, true));
    with_engine(db, |engine, db| {
        if !engine.has_library(sha) {
            let library = owner(db, catalog(db).libraries(), name)?;
            let code = db.copy(library.expect("it has just been found").code)?;
            engine.add_library(sha, &code, &mut Caller::idle(db))?;
        }
        let is_named = |(_, it): &(_, &Function)| name.eq_ignore_ascii_case(it.name.as_bytes());
        let found = engine.functions(sha).enumerate().find(is_named);
        let (index, function) = found.ok_or_else(|| Failure::Error(NOT_FOUND.into()))?;
        db.count(index * cost::MATCH_STEP);
        let may_write = may_write(Some(function.flags), is_write)?;
        let mut caller = Caller::new(db, &args, may_write);
        engine.run_function((sha, index), (args.keys, args.rest), &mut caller, out.bytes)
    })
    .map(|()| out.written())
}

pub fn function(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    const SUBCOMMANDS: &[Subcommand] = &[
        Subcommand("load", -3, "[REPLACE] code", load),
        Subcommand("list", -2, "[LIBRARYNAME pattern] [WITHCODE]", list),
        Subcommand("delete", 3, "library", delete),
        Subcommand("flush", -2, "[ASYNC|SYNC]", flush),
        Subcommand("kill", 2, "", |_, _, _| Err(NOT_BUSY)),
    ];
    // A gateway sends these two, and lets no client do so. Nor does a worker.
    match (args.clone().bytes(), args.clone().nth(1)) {
        (b"EXPORT", None) => Ok(out.bulk(catalog(db).0)),
        (b"EXPORT", Some(known)) => {
            if let Some((header, bytes)) = args.clone().pairs().nth(1) {
                expect_library(db, header, parse_int(bytes).unwrap_or(0) as usize)?;
            }
            let is_newer = parse_int(known) < Some(catalog(db).version() as i64);
            Ok(out.bulk(if is_newer { catalog(db).0 } else { &[] }))
        }
        (b"ADOPT", Some(other)) if other.len() <= MAX_ROOM_BYTES => {
            // It is not refused for memory, or shards would differ.
            if Catalog(other).version() > catalog(db).version() {
                set_catalog(db, other)?;
            }
            Ok(out.ok())
        }
        _ => subcommand::run("function", SUBCOMMANDS, db, args, out),
    }
}

/// Fails if this shard would have no room for a library that shard 0 is about to be given.
fn expect_library(db: &Db, header: &[u8], bytes: usize) -> Result<(), Fail> {
    let Ok(name) = library_name(header) else { return Ok(()) };
    let replaced = catalog(db).libraries().find(|it| it.name == name);
    check_growth(db, bytes.saturating_sub(replaced.map_or(0, |it| it.code.len())))
}

fn check_growth(db: &Db, added_bytes: usize) -> Result<(), Fail> {
    if added_bytes == 0 {
        return Ok(());
    }
    let (bytes, remedy) = (catalog(db).0.len(), "delete a library, or raise max-memory");
    check_room(db, (bytes, bytes.saturating_add(added_bytes)), "functions", remedy)
}

fn compile(db: &mut Db, sha: Sha, code: &[u8]) -> Result<Vec<Function>, Fail> {
    with_engine(db, |engine, db| {
        engine.add_library(sha, code, &mut Caller::idle(db))?;
        Ok(engine.functions(sha).cloned().collect())
    })
}

fn load(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (mut may_replace, mut may_repeat) = (false, false);
    while args.len() > 1 {
        let option = args.bytes();
        if option.eq_ignore_ascii_case(b"replace") {
            may_replace = true;
        } else if option == b"\0again" {
            // From a worker's gateway, since a cluster client sends one load to every worker.
            may_repeat = true;
        } else {
            return Err(format!("ERR Unknown option given: {}", shown(option, SHOWN_BYTES)).into());
        }
    }
    let code = args.bytes();
    let (name, old) = (library_name(code)?, db.copy(catalog(db).0)?);
    let mut libraries = Catalog(&old).without(name);
    may_replace |= may_repeat && Catalog(&old).libraries().any(|it| it.code == code);
    if libraries.len() < Catalog(&old).libraries().count() && !may_replace {
        return Err(format!("ERR Library '{}' already exists", shown(name, SHOWN_BYTES)).into());
    }
    let sha = sha_of(db, code)?;
    let functions: Vec<_> = compile(db, sha, code)?.into_iter().map(|it| it.name).collect();
    for function in &functions {
        if owner(db, libraries.iter().copied(), function.as_bytes())?.is_some() {
            return Err(format!("ERR Function {function} already exists").into());
        }
    }
    let functions = functions.join(" ");
    libraries.push(Library { name, functions: functions.as_bytes(), sha, code });
    let new = Catalog(&old).next(libraries);
    check_growth(db, new.len().saturating_sub(old.len()))?;
    set_catalog(db, &new)?;
    Ok(out.bulk(name))
}

fn delete(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let old = catalog(db);
    db.charge(old.0.len())?;
    let others = old.without(args.bytes());
    if others.len() == old.libraries().count() {
        return Err(fail("ERR Library not found"));
    }
    set_catalog(db, &old.next(others))?;
    Ok(out.ok())
}

fn flush(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    check_flush_mode(args)
        .map_err(|_| fail("ERR FUNCTION FLUSH only supports SYNC|ASYNC option"))?;
    set_catalog(db, &catalog(db).next(Vec::new()))?;
    Ok(out.ok())
}

fn list(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (mut pattern, mut with_code) = (&b"*"[..], false);
    while let Some(word) = args.word() {
        match word.get() {
            b"withcode" => with_code = true,
            b"libraryname" => pattern = args.operand()?,
            _ => return Err(SYNTAX),
        }
    }
    let (all, mut libraries) = (db.copy(catalog(db).0)?, Vec::new());
    for library in Catalog(&all).libraries() {
        libraries.extend(scan::matches(db, pattern, library.name)?.then_some(library));
    }
    let done = out.array(libraries.len());
    for Library { name, sha, code, .. } in libraries {
        let functions = compile(db, sha, code)?;
        out.item(Item::Map(3 + usize::from(with_code)));
        out.field("library_name").bulk(name);
        out.field("engine").bulk(b"LUA");
        out.field("functions").array(functions.len());
        for Function { name, description, flags } in functions {
            out.item(Item::Map(3));
            out.field("name").bulk(name.as_bytes());
            let description = description.as_ref().map(|text| Scalar::Bytes(text.as_bytes()));
            out.field("description").string(description);
            out.field("flags").item(Item::Set(flags.names().count()));
            flags.names().for_each(|flag| _ = out.item(Item::Status(flag)));
        }
        with_code.then(|| out.field("library_code").bulk(code));
    }
    Ok(done)
}
