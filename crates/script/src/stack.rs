//! What every script does, on Lua's own stack: compiling, taking arguments, and calling commands.
//!
//! The binding guards each allocation in Lua's heap with a protected call of its own, which doubles
//! the time of a short script (journal/216-scripts-and-streams.md). Here an error jumps straight out
//! of the function, so nothing that needs dropping may be alive while Lua allocates.

#![expect(unsafe_code, reason = "it uses Lua's C interface")]

use std::ffi::{c_char, c_int, c_void};

use mlua::ffi::{self, lua_State};
use mlua::{
    Either, FromLuaMulti, Function, IntoLuaMulti, Lua, LuaString, RegistryKey, Result, Value,
};
use tidemark_command::reply::{Item, Reader};
use tidemark_command::{Args, CommandWriter, format_double};

use crate::context::{self, Context, cost};
use crate::{Host, Refused};

/// Calls `runner` with the code, a table of the first `keys` arguments, and a table of the others.
pub fn run(
    lua: &Lua,
    (runner, code): (&Function, &RegistryKey),
    (keys, mut args): (usize, Args),
) -> Result<(bool, Value)> {
    let lengths = [keys, args.len() - keys];
    // SAFETY: `exec_raw` protects the closure, which owns nothing and needs three slots of the stack.
    unsafe {
        lua.exec_raw((runner, code), |state| {
            for len in lengths {
                ffi::lua_createtable(state, len as c_int, 0);
                for (arg, index) in args.by_ref().take(len).zip(1..) {
                    pay(state, cost::VALUE);
                    push_string(state, arg);
                    ffi::lua_rawseti(state, -2, index);
                }
            }
            ffi::lua_call(state, 3, 2);
        })
    }
}

/// Gives the compiled function, or the compiler's message. The source is fed to it in pieces, and ends
/// early if the script is stopped.
pub fn compile(lua: &Lua, name: &str, mut source: &[u8]) -> Result<Either<Function, LuaString>> {
    // Lua would take it for bytecode, which it does not check.
    if source.starts_with(b"\x1b") {
        return lua.create_string("attempt to load a binary chunk").map(Either::Right);
    }
    // SAFETY: `exec_raw` protects the closure, which owns nothing. The name and `source` outlive the load.
    unsafe {
        lua.exec_raw(name, |state| {
            let (source, name) = ((&raw mut source).cast(), ffi::lua_tostring(state, -1));
            if ffi::lua_load(state, next_piece, source, name) == ffi::LUA_ERRMEM {
                ffi::lua_error(state);
            }
            ffi::lua_remove(state, -2);
        })
    }
}

unsafe extern "C-unwind" fn next_piece(
    _: *mut lua_State,
    rest: *mut c_void,
    len: *mut usize,
) -> *const c_char {
    const PIECE_BYTES: usize = 512;
    // SAFETY: `rest` is what `compile` passed, and Lua passes a place for the length.
    let (rest, len) = unsafe { (&mut *rest.cast::<&[u8]>(), &mut *len) };
    *len = context::charge(0).map_or(0, |()| rest.len().min(PIECE_BYTES));
    rest.split_off(..*len).unwrap_or_default().as_ptr().cast()
}

/// Makes `redis.call` or `redis.pcall`. For any but the simplest replies, and for a script that has
/// been stopped, it returns what `finish` does.
pub fn command_caller(lua: &Lua, finish: Function) -> Result<Function> {
    // SAFETY: `exec_raw` protects the closure, and `finish` is on the stack to become the upvalue.
    unsafe { lua.exec_raw(finish, |state| ffi::lua_pushcclosure(state, call_command, 1)) }
}

unsafe extern "C-unwind" fn call_command(state: *mut lua_State) -> c_int {
    let simple_reply = context::with(|Context { host, run }| {
        let (command, reply) = &mut run.buffers;
        command.clear();
        reply.clear();
        // SAFETY: Lua passes a live state, and nothing changes its stack until they are encoded.
        let args = unsafe { (1..=ffi::lua_gettop(state)).map(|index| argument(state, index)) };
        let answer = encode(host, args, command).and_then(|encoded| match encoded {
            Ok(()) if run.registered.is_none() => host.call(command, reply),
            other => {
                Item::Error(
                    other.err().unwrap_or("ERR a library cannot call commands while it loads"),
                )
                .encode(reply);
                Ok(())
            }
        });
        let reply = std::ptr::from_ref(&reply[..]);
        (run.go_on(answer).is_ok() && !run.is_resp3).then_some(reply)
    });
    // SAFETY: the reply's buffer lasts for the run, and no code of the script's runs while it is read.
    // Lua gives a C function twenty free slots, and nothing here needs dropping.
    unsafe {
        match simple_reply.and_then(|reply| Reader::new(&*reply).next().ok()) {
            Some(Item::Int(n)) => ffi::lua_pushnumber(state, n as f64),
            Some(Item::Bulk(bytes)) => push_string(state, bytes),
            Some(Item::Nil) => ffi::lua_pushboolean(state, 0),
            Some(Item::Status(text)) => {
                ffi::lua_createtable(state, 0, 1);
                push_string(state, text.as_bytes());
                ffi::lua_setfield(state, -2, c"ok".as_ptr());
            }
            _ => {
                ffi::lua_pushvalue(state, ffi::lua_upvalueindex(1));
                ffi::lua_call(state, 0, 1);
            }
        }
    }
    1
}

/// Wraps one of Lua's own functions, which must have no upvalues, so that it first pays for the bytes
/// of its arguments. A wrapper in Lua would put its own name and line in the function's errors.
pub fn paying_for_arguments(lua: &Lua, function: Function) -> Result<Function> {
    // SAFETY: `exec_raw` protects the closure, and `function` is on the stack to become the upvalue.
    unsafe { lua.exec_raw(function, |state| ffi::lua_pushcclosure(state, pay_and_call, 1)) }
}

unsafe extern "C-unwind" fn pay_and_call(state: *mut lua_State) -> c_int {
    // SAFETY: Lua passes a live state, whose stack is left as it came. Nothing here needs dropping.
    unsafe {
        let lengths = (1..=ffi::lua_gettop(state)).map(|index| match argument(state, index) {
            Argument::Text(text) => text.len(),
            _ => 0,
        });
        pay(state, lengths.sum());
        ffi::lua_tocfunction(state, ffi::lua_upvalueindex(1)).expect("it is Lua's own")(state)
    }
}

/// Makes a function for scripts to call. It runs only where the stack has room for one more call.
///
/// The binding lets Lua collect garbage outside its protected calls. If a finalizer then overflowed the
/// stack, the error would jump past the binding's guards, and leave it pointing at a dead coroutine.
pub fn create_function<A: FromLuaMulti, R: IntoLuaMulti>(
    lua: &Lua,
    body: impl Fn(&Lua, A) -> Result<R> + Send + 'static,
) -> Result<Function> {
    // SAFETY: `exec_raw` protects the closure, which owns nothing and needs three slots of the stack.
    unsafe {
        lua.exec_raw(lua.create_function(body)?, |state| {
            let has_upvalue = |index| !ffi::lua_getupvalue(state, 1, index).is_null();
            assert!(has_upvalue(1) && !has_upvalue(2), "the binding's functions have one upvalue");
            ffi::lua_insert(state, 1);
            ffi::lua_pushcfunction(state, do_nothing);
            ffi::lua_pushcclosure(state, check_room_and_call, 3);
        })
    }
}

/// Its upvalues are that of the binding's function, that function, and [`do_nothing`].
unsafe extern "C-unwind" fn check_room_and_call(state: *mut lua_State) -> c_int {
    // SAFETY: the binding's function finds the stack as it came, and its upvalue in the first place.
    // Nothing here needs dropping.
    unsafe {
        ffi::lua_pushvalue(state, ffi::lua_upvalueindex(3));
        ffi::lua_call(state, 0, 0);
        ffi::lua_tocfunction(state, ffi::lua_upvalueindex(2)).expect("it is the binding's")(state)
    }
}

extern "C-unwind" fn do_nothing(_: *mut lua_State) -> c_int {
    0
}

/// # Safety
/// The stack must have a free slot. It raises an error if the script has been stopped.
unsafe fn pay(state: *mut lua_State, work: usize) {
    if context::charge(work).is_err() {
        // SAFETY: the charge's own error has been dropped.
        unsafe {
            ffi::lua_pushnil(state);
            ffi::lua_error(state);
        }
    }
}

pub enum Argument<'a> {
    Text(&'a [u8]),
    Number(f64),
    Other,
}

/// # Safety
/// `index` must be on the stack, and stay there while the result is used. It raises no error.
unsafe fn argument<'a>(state: *mut lua_State, index: c_int) -> Argument<'a> {
    let mut len = 0;
    // SAFETY: reading a string as a string allocates nothing.
    unsafe {
        match ffi::lua_type(state, index) {
            ffi::LUA_TSTRING => {
                let start = ffi::lua_tolstring(state, index, &mut len);
                Argument::Text(std::slice::from_raw_parts(start.cast(), len))
            }
            ffi::LUA_TNUMBER => Argument::Number(ffi::lua_tonumber(state, index)),
            _ => Argument::Other,
        }
    }
}

/// # Safety
/// The stack must have a free slot. It raises an error if there is no memory.
unsafe fn push_string(state: *mut lua_State, bytes: &[u8]) {
    // SAFETY: Lua copies the bytes.
    unsafe { ffi::lua_pushlstring(state, bytes.as_ptr().cast(), bytes.len()) };
}

/// The inner error is the command's reply.
pub fn encode<'a>(
    host: &mut dyn Host,
    args: impl Iterator<Item = Argument<'a>>,
    out: &mut Vec<u8>,
) -> std::result::Result<std::result::Result<(), &'static str>, Refused> {
    let (mut writer, mut digits, mut args) = (CommandWriter::new(out), Vec::new(), args.peekable());
    if args.peek().is_none() {
        return Ok(Err("ERR Please specify at least one argument for this redis lib call"));
    }
    for arg in args {
        let bytes = match arg {
            Argument::Text(text) => text,
            Argument::Number(x) => {
                digits.clear();
                format_double(&mut digits, x);
                &digits
            }
            Argument::Other => {
                return Ok(Err("ERR Lua redis lib command arguments must be strings or integers"));
            }
        };
        // One long string may be passed thousands of times.
        host.charge(cost::VALUE + bytes.len() * cost::BYTE)?;
        writer.push(bytes);
    }
    writer.finish();
    host.charge(cost::CALL).map(Ok)
}
