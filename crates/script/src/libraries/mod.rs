//! The functions that scripts can call and that are written in Rust, a file for each library.

mod bit;
mod json;
mod msgpack;
mod pattern;
mod redis;
mod strings;
mod structs;

use mlua::{FromLuaMulti, IntoLuaMulti, Lua, Result, Table, Value};

pub use self::json::JsonSettings;
pub use self::redis::Registration;
use crate::arguments::Callee;
use crate::context::{self, Raised, charge, cost};
use crate::{convert, engine, hook, stack};

/// A table of functions that is being filled.
struct Library<'a> {
    lua: &'a Lua,
    table: Table,
}

impl<'a> Library<'a> {
    fn new(lua: &'a Lua) -> Result<Self> {
        Ok(Library { lua, table: lua.create_table()? })
    }

    fn add<A: FromLuaMulti, R: IntoLuaMulti>(
        &self,
        name: &'static str,
        body: impl Fn(Callee, A) -> Result<R> + Send + 'static,
    ) -> Result<()> {
        let function = stack::create_function(self.lua, move |lua, args| {
            charge(cost::CALL)?;
            body(Callee(lua, name), args)
        });
        self.table.raw_set(name, function?)
    }
}

/// The argument of `sandbox.lua`: its helpers, and under `libraries` what scripts get as it is.
pub fn open(lua: &Lua) -> Result<Table> {
    type Fill = fn(&Library) -> Result<()>;
    let fills: [(&str, Fill); 7] = [
        ("redis", redis::fill),
        ("cjson", json::fill),
        ("cmsgpack", msgpack::fill),
        ("struct", structs::fill),
        ("bit", bit::fill),
        ("string", strings::fill),
        ("math", fill_math),
    ];
    let (native, libraries) = (Library::new(lua)?, lua.create_table()?);
    for (name, fill) in fills {
        let library = Library::new(lua)?;
        fill(&library)?;
        libraries.raw_set(name, library.table)?;
    }
    native.table.raw_set("cjson_instance", json::for_instances(lua)?)?;
    native.table.raw_set("libraries", libraries)?;
    let paying_for_arguments = lua.create_function(stack::paying_for_arguments)?;
    native.table.raw_set("paying_for_arguments", paying_for_arguments)?;
    native.add("charge", |_, work: f64| charge(work as usize))?;
    native.add("heap_bytes", |Callee(lua, _), ()| Ok(lua.used_memory()))?;
    native.add("caught", caught)?;
    // It handles errors. If it were charged for, a stopped script would call it until the stack was full.
    let note_line = stack::create_function(lua, |lua, error: Value| {
        let line = context::position(lua).map(|(_, line)| line);
        context::with(|context| context.run.error_line = line);
        Ok(error)
    })?;
    native.table.raw_set("note_line", note_line)?;
    native.add("loadstring", |callee, code: Value| {
        Ok(match engine::compile(callee.0, engine::LOADED, &callee.string(1, code)?.as_bytes())? {
            Ok(function) => (Some(function), None),
            Err(message) => (None, Some(message)),
        })
    })?;
    native.add("next_match", strings::next_match)?;
    native.add("replace", strings::replace)?;
    Ok(native.table)
}

/// What a script sees of an error that it has caught. As in Redis, `pcall` gives an error reply as
/// its text, and `xpcall` as a table.
fn caught(Callee(lua, _): Callee, (error, keeps_table): (Value, bool)) -> Result<Value> {
    /// The binding records a traceback for each error.
    const ERROR_WORK: usize = 5000;
    context::with(|context| context.run.review_memory());
    let raised = context::examine(&error);
    charge(ERROR_WORK)?;
    hook::watch_growth(lua)?;
    match (raised, &error) {
        (Some(Raised::Reply(text)), Value::Error(_)) if keeps_table => {
            convert::tagged(lua, "err", text)
        }
        (Some(raised), Value::Error(_)) => lua.pack(raised.to_string()),
        (Some(raised), Value::Table(_)) if !keeps_table => lua.pack(raised.to_string()),
        _ => Ok(error),
    }
}

/// C's generator is shared by the whole process. This is POSIX's `lrand48`, as Redis uses, so that
/// a script that seeds it gets the same numbers.
fn fill_math(math: &Library) -> Result<()> {
    math.add("randomseed", |callee, seed: Value| {
        let state = u64::from(callee.number(1, seed)? as i64 as u32) << 16 | 0x330e;
        context::with(|context| context.run.random = Some(state));
        Ok(())
    })?;
    math.add("random", |callee, (first, second): (Value, Value)| {
        const RANGE: u64 = i32::MAX as u64;
        let state = context::with(|context| {
            let state = context.run.random.get_or_insert_with(|| context.host.seed());
            *state = state.wrapping_mul(0x5_deec_e66d).wrapping_add(0xb) % (1 << 48);
            *state
        });
        let fraction = ((state >> 17) % RANGE) as f64 / RANGE as f64;
        let (position, least, most) = match (first, second) {
            (Value::Nil, _) => return Ok(fraction),
            (most, Value::Nil) => (1, 1.0, callee.number(1, most)?.trunc()),
            (least, most) => (2, callee.number(1, least)?.trunc(), callee.number(2, most)?.trunc()),
        };
        if least > most {
            return Err(callee.bad(position, "interval is empty"));
        }
        Ok((fraction * (most - least + 1.0)).floor() + least)
    })
}
