//! The table `redis`.

use mlua::{BorrowedBytes, Lua, MultiValue, RegistryKey, Result, Table, Value, Variadic};
use tidemark_command::Command;
use tidemark_command::reply::{Item, Reader};

use super::Library;
use crate::arguments::Callee;
use crate::context::{self, Context, charge, cost, fail_with_reply, text_of};
use crate::convert::{tagged, to_lua};
use crate::{Flags, Function, Sha, header, stack};

/// The most that one library may register.
const MAX_FUNCTIONS: usize = 1024;
/// Of their names and descriptions, each of which is a copy. A library's source could not spell out more.
const MAX_REGISTERED_BYTES: usize = 2 * crate::MAX_SOURCE_BYTES;

const CONSTANTS: &[(&str, i32)] = &[
    ("LOG_DEBUG", 0),
    ("LOG_VERBOSE", 1),
    ("LOG_NOTICE", 2),
    ("LOG_WARNING", 3),
    ("REPL_NONE", 0),
    ("REPL_AOF", 1),
    ("REPL_SLAVE", 2),
    ("REPL_REPLICA", 2),
    ("REPL_ALL", 3),
    ("REDIS_VERSION_NUM", 0x07_00_00),
];

pub struct Registration {
    pub function: Function,
    pub code: RegistryKey,
}

impl Registration {
    pub fn bytes(all: &[Registration]) -> usize {
        let texts =
            all.iter().flat_map(|it| it.function.description.iter().chain([&it.function.name]));
        size_of_val(all) + texts.map(String::len).sum::<usize>()
    }
}

pub fn fill(redis: &Library) -> Result<()> {
    CONSTANTS.iter().try_for_each(|&(name, value)| redis.table.raw_set(name, value))?;
    redis.table.raw_set("REDIS_VERSION", "7.0.0")?;
    for (name, raises) in [("call", true), ("pcall", false)] {
        let finish = stack::create_function(redis.lua, move |lua, ()| finish_call(lua, raises))?;
        redis.table.raw_set(name, stack::command_caller(redis.lua, finish)?)?;
    }
    redis.add("error_reply", |Callee(lua, _), text: Value| reply_table(lua, "err", &text))?;
    redis.add("status_reply", |Callee(lua, _), text: Value| reply_table(lua, "ok", &text))?;
    redis.add("sha1hex", |Callee(lua, _), mut args: MultiValue| {
        let text = args.pop_front().filter(|_| args.is_empty());
        let text = text.ok_or_else(|| fail_with_reply("ERR wrong number of arguments"))?;
        let text = lua.coerce_string(text)?.map(|text| text.as_bytes());
        let text = text.as_deref().unwrap_or_default();
        charge(text.len() * Sha::BYTE_WORK)?;
        lua.create_string(Sha::of(text).0)
    })?;
    redis.add("setresp", |_, version: Value| match version {
        Value::Integer(version @ (2 | 3)) => {
            context::with(|context| context.run.is_resp3 = version == 3);
            Ok(())
        }
        Value::Nil => Err(fail_with_reply("ERR redis.setresp() requires one argument.")),
        _ => Err(fail_with_reply("ERR RESP version must be 2 or 3.")),
    })?;
    redis.add("acl_check_cmd", |_, words: Variadic<BorrowedBytes>| {
        let mut encoded = Vec::new();
        let args = words.iter().map(|word| stack::Argument::Text(word));
        context::with(|Context { host, run }| run.go_on(stack::encode(host, args, &mut encoded)))?
            .map_err(fail_with_reply)?;
        let invalid = |_| fail_with_reply("ERR Invalid command passed to redis.acl_check_cmd()");
        let (command, _) = Command::parse(&encoded).map_err(invalid)?;
        Ok(context::with(|context| context.host.allows(command)))
    })?;
    // The log always holds a script's effects, and all of them.
    redis.add("replicate_commands", |_, ()| Ok(true))?;
    for ignored in ["set_repl", "log", "debug", "breakpoint"] {
        redis.add(ignored, |_, ()| Ok(()))?;
    }
    redis.add("register_function", |Callee(lua, _), args| register(lua, args))
}

fn reply_table(lua: &Lua, tag: &str, text: &Value) -> Result<Value> {
    let Value::String(text) = text else {
        return tagged(lua, "err", "ERR wrong number or type of arguments");
    };
    if tag == "ok" {
        return tagged(lua, tag, text);
    }
    // An error's first word is its code, if there is a second.
    let text = text_of(&text.as_bytes());
    let text = text.strip_prefix('-').unwrap_or(&text).trim_end_matches(['\r', '\n']);
    tagged(lua, tag, format!("{}{text}", if text.contains(' ') { "" } else { "ERR " }))
}

/// Gives the reply of the command that has just been called.
fn finish_call(lua: &Lua, raises: bool) -> Result<Value> {
    charge(cost::CALL)?;
    let (reply, is_resp3) =
        context::with(|it| (std::mem::take(&mut it.run.buffers.1), it.run.is_resp3));
    if let (true, Ok(Item::Error(error))) = (raises, Reader::new(&reply).next()) {
        return Err(fail_with_reply(error));
    }
    to_lua(lua, &mut Reader::new(&reply), is_resp3)
}

/// Takes a name and a function, or one table of named arguments.
fn register(lua: &Lua, (first, second): (Value, Value)) -> Result<()> {
    let wrong = |what| fail_with_reply(format!("ERR redis.register_function {what}"));
    let (name, code, description, flags) = match first {
        Value::Table(named) => {
            let get = |name| named.raw_get::<Value>(name);
            (get("function_name")?, get("callback")?, get("description")?, get("flags")?)
        }
        name => (name, second, Value::Nil, Value::Nil),
    };
    let (Value::String(name), Value::Function(code)) = (name, code) else {
        return Err(wrong("must be given a name and a function"));
    };
    header::check_name("Function", &name.as_bytes()).map_err(fail_with_reply)?;
    let function = Function {
        name: text_of(&name.as_bytes()),
        description: description.as_string().map(|text| text_of(&text.as_bytes())),
        flags: flags.as_table().map_or(Ok(Flags::default()), flags_of)?,
    };
    let description_bytes = function.description.as_ref().map_or(0, String::len);
    charge((function.name.len() + 2) * MAX_FUNCTIONS + description_bytes * cost::BYTE)?;
    let code = lua.create_registry_value(code)?;
    context::with(|context| {
        let registered = context.run.registered.as_mut();
        let registered = registered.ok_or_else(|| wrong("can only be called on FUNCTION LOAD"))?;
        if registered.iter().any(|other| other.function.name.eq_ignore_ascii_case(&function.name)) {
            return Err(fail_with_reply("ERR Function already exists in the library"));
        }
        if registered.len() == MAX_FUNCTIONS {
            return Err(wrong("was called too often; split the library"));
        }
        if Registration::bytes(registered) + description_bytes > MAX_REGISTERED_BYTES {
            return Err(wrong("was given over 2 MiB of names and descriptions; shorten them"));
        }
        registered.push(Registration { function, code });
        Ok(())
    })
}

fn flags_of(names: &Table) -> Result<Flags> {
    let mut flags = Flags::default();
    names.for_each(|_: Value, name: Value| {
        let with = name.as_string().and_then(|name| flags.with(&name.as_bytes()));
        flags = with.ok_or_else(|| fail_with_reply("ERR unknown flag given"))?;
        charge(cost::VALUE)
    })?;
    Ok(flags)
}
