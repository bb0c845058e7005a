//! Libraries of Lua functions. In the scripts' database, `library:NAME` holds a library's code,
//! and `function:name` the hash of that code and then the library's name.

use tidemark_command::reply::Item;
use tidemark_command::{Args, Database, SHOWN_BYTES, parse_int, shown};
use tidemark_script::{Engine, Failure, Function, Sha, library_name};

use super::host::{Caller, with_engine};
use super::{NOT_BUSY, arguments, change, kept, may_write, sha_of, text_of};
use crate::commands::keys::{check_flush_mode, clear_if};
use crate::commands::subcommand::{self, Subcommand};
use crate::commands::{Fail, Out, Outcome, SYNTAX, fail, scan};
use crate::data::Scalar;
use crate::db::Db;
use crate::effect::Effect;
use crate::limits::{Refusal, cost};

const LIBRARY: &[u8] = b"library:";
const FUNCTION: &[u8] = b"function:";
const NOT_FOUND: &str = "ERR Function not found";

fn function_key(name: &[u8]) -> Vec<u8> {
    [FUNCTION, name].concat().to_ascii_lowercase()
}

/// The library that has a function: the hash of its code, and its name.
fn owner<'d>(db: &'d Db, function: &[u8]) -> Option<(Sha, &'d [u8])> {
    let (sha, name) = text_of(kept(db, &function_key(function))?).split_first_chunk()?;
    Some((Sha(*sha), name))
}

fn code_of(db: &Db, library: &[u8]) -> Result<Option<Vec<u8>>, Refusal> {
    kept(db, &[LIBRARY, library].concat()).map(|entry| db.copy(text_of(entry))).transpose()
}

pub fn fcall(db: &mut Db, mut args: Args, out: &mut Out, is_write: bool) -> Outcome {
    let name = args.bytes();
    let (sha, library) = owner(db, name).ok_or(fail(NOT_FOUND))?;
    let library = db.copy(library)?;
    parse_int(args.clone().bytes()).ok_or(fail("ERR Bad number of keys provided"))?;
    let args = arguments(args)?;
    with_engine(db, |engine, db| {
        if !engine.has_library(sha) {
            let code = code_of(db, &library)?.unwrap_or_default();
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
    subcommand::run("function", SUBCOMMANDS, db, args, out)
}

fn compile(db: &mut Db, code: &[u8]) -> Result<(Sha, Vec<Function>), Fail> {
    let sha = sha_of(db, code)?;
    with_engine(db, |engine: &mut Engine, db| {
        engine.add_library(sha, code, &mut Caller::idle(db))?;
        Ok((sha, engine.functions(sha).cloned().collect()))
    })
}

fn load(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let may_replace = args.len() > 1;
    while args.len() > 1 {
        let option = args.bytes();
        if !option.eq_ignore_ascii_case(b"replace") {
            return Err(format!("ERR Unknown option given: {}", shown(option, SHOWN_BYTES)).into());
        }
    }
    let code = args.bytes();
    let (library, key) = library_name(code).map(|name| (name, [LIBRARY, name].concat()))?;
    if kept(db, &key).is_some() && !may_replace {
        return Err(format!("ERR Library '{}' already exists", shown(library, SHOWN_BYTES)).into());
    }
    let (sha, functions) = compile(db, code)?;
    let is_taken = |it: &&Function| owner(db, it.name.as_bytes()).is_some_and(|it| it.1 != library);
    if let Some(taken) = functions.iter().find(is_taken) {
        return Err(format!("ERR Function {} already exists", taken.name).into());
    }
    db.expect_growth(code.len())?;
    remove_functions(db, library)?;
    change(db, &key, Effect::Put(Scalar::Bytes(code), None))?;
    let owner = [&sha.0, library].concat();
    for function in functions {
        let key = function_key(function.name.as_bytes());
        change(db, &key, Effect::Put(Scalar::Bytes(&owner), None))?;
    }
    Ok(out.bulk(library))
}

/// What follows this prefix in the names that have it, in order.
fn names(db: &Db, prefix: &[u8]) -> Result<Vec<Vec<u8>>, Refusal> {
    let Some(table) = db.scripts() else { return Ok(Vec::new()) };
    db.charge(table.len() * (cost::step(table.spread()) + cost::SORT))?;
    let names = table.iter().filter_map(|entry| entry.key().strip_prefix(prefix));
    let mut names = names.map(|name| db.copy(name)).collect::<Result<Vec<_>, _>>()?;
    names.sort();
    Ok(names)
}

fn remove_functions(db: &mut Db, library: &[u8]) -> Result<(), Refusal> {
    for function in names(db, FUNCTION)? {
        if owner(db, &function).is_some_and(|(_, owner)| owner == library) {
            change(db, &function_key(&function), Effect::Delete)?;
        }
    }
    Ok(())
}

fn delete(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let library = args.bytes();
    let key = [LIBRARY, library].concat();
    kept(db, &key).ok_or(fail("ERR Library not found"))?;
    remove_functions(db, library)?;
    change(db, &key, Effect::Delete)?;
    Ok(out.ok())
}

fn flush(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    check_flush_mode(args)
        .map_err(|_| fail("ERR FUNCTION FLUSH only supports SYNC|ASYNC option"))?;
    db.in_database(Database::SCRIPTS, |db| clear_if(db, |name| Sha::parse(name).is_none()))?;
    *db.engine = None;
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
    let mut libraries = Vec::new();
    for name in names(db, LIBRARY)? {
        libraries.extend(scan::matches(db, pattern, &name)?.then_some(name));
    }
    let done = out.array(libraries.len());
    for name in libraries {
        let code = code_of(db, &name)?.unwrap_or_default();
        let (_, functions) = compile(db, &code)?;
        out.item(Item::Map(3 + usize::from(with_code)));
        out.field("library_name").bulk(&name);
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
        with_code.then(|| out.field("library_code").bulk(&code));
    }
    Ok(done)
}
