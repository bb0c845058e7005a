//! Where a running script is charged for its instructions, and stopped.
//!
//! One instruction can take as long as a pass over the whole heap: it may compare or join the longest
//! strings there. So the larger the heap is, the more often a script is looked at, down to every
//! instruction. The binding's own hook costs too much to be called that often, and cannot change
//! its interval for a coroutine (journal/216-scripts-and-streams.md).

#![expect(unsafe_code, reason = "the hook is a C function")]

use std::ffi::{CStr, c_int};

use mlua::{Lua, Result, ffi};

use crate::context::{self, Context};

/// The heap is measured at least this often, whenever a function returns, and once it has doubled.
const MAX_INTERVAL: usize = 10;
/// The clock is read before the instructions since its last reading could have passed over more
/// bytes than this.
const MAX_UNTIMED_BYTES: usize = 32 << 20;
const EVENTS: c_int = ffi::LUA_MASKCOUNT | ffi::LUA_MASKRET;
/// Where the registry has the address of the newest object that awaits a collection.
const NEWEST: &CStr = c"awaits collection";

unsafe extern "C" {
    /// In `c/bounds.c`.
    safe fn tidemark_take_lack() -> c_int;
}

/// Whether Lua has been refused memory on this thread since the last call.
pub fn has_lacked_memory() -> bool {
    tidemark_take_lack() != 0
}

/// Has the next instruction looked at. Coroutines inherit the hook.
pub fn install(lua: &Lua) -> Result<()> {
    // SAFETY: setting a hook leaves the stack alone, and raises no error.
    unsafe { lua.exec_raw((), |state| _ = ffi::lua_sethook(state, Some(look), EVENTS, 1)) }
}

/// One `..` can multiply the heap. Lua begins a collection in the instruction that doubles it, so this
/// has each collection run to its end at once, and find an object whose finalizer measures the heap.
///
/// Call it again after any error, since that may have kept the finalizer from leaving the next object.
pub fn watch_growth(lua: &Lua) -> Result<()> {
    const UNLIMITED: c_int = 0;
    // SAFETY: `exec_raw` protects the closure, which owns nothing and needs three slots of the stack.
    unsafe {
        lua.exec_raw((), |state| {
            ffi::lua_gc(state, ffi::LUA_GCSETSTEPMUL, UNLIMITED);
            await_collection(state);
        })
    }
}

/// # Safety
/// The stack must have three free slots. It raises an error if there is no memory.
unsafe fn await_collection(state: *mut ffi::lua_State) {
    // SAFETY: it pops what it pushes.
    unsafe {
        ffi::lua_pushlightuserdata(state, ffi::lua_newuserdata(state, 0));
        ffi::lua_setfield(state, ffi::LUA_REGISTRYINDEX, NEWEST.as_ptr());
        ffi::lua_createtable(state, 0, 1);
        ffi::lua_pushcfunction(state, after_collection);
        ffi::lua_setfield(state, -2, c"__gc".as_ptr());
        ffi::lua_setmetatable(state, -2);
        ffi::lua_pop(state, 1);
    }
}

unsafe extern "C-unwind" fn after_collection(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: Lua passes the running state with twenty free slots, and nothing here needs dropping.
    unsafe {
        fit_interval(state);
        ffi::lua_getfield(state, ffi::LUA_REGISTRYINDEX, NEWEST.as_ptr());
        if ffi::lua_touserdata(state, -1) == ffi::lua_touserdata(state, 1) {
            await_collection(state);
        }
    }
    0
}

/// Returns the interval so far, and the heap's bytes.
///
/// # Safety
/// The state must be live.
unsafe fn fit_interval(state: *mut ffi::lua_State) -> (usize, usize) {
    // SAFETY: these leave the stack alone, and raise no error.
    unsafe {
        let heap_bytes = (ffi::lua_gc(state, ffi::LUA_GCCOUNT, 0) as usize) << 10;
        let interval = ffi::lua_gethookcount(state) as usize;
        let wanted = (MAX_UNTIMED_BYTES / heap_bytes.max(1)).clamp(1, MAX_INTERVAL);
        if wanted != interval {
            ffi::lua_sethook(state, Some(look), EVENTS, wanted as c_int);
        }
        (interval, heap_bytes)
    }
}

unsafe extern "C-unwind" fn look(state: *mut ffi::lua_State, event: *mut ffi::lua_Debug) {
    // SAFETY: Lua passes a live state and event, and leaves a hook room on the stack. Nothing here
    // needs dropping when `lua_error` jumps out.
    unsafe {
        let (interval, heap_bytes) = fit_interval(state);
        // The binding's own functions return too, even while no script runs.
        if (*event).event == ffi::LUA_HOOKCOUNT
            && !context::with(|context| may_go_on(context, interval, heap_bytes))
        {
            ffi::lua_pushnil(state);
            ffi::lua_error(state);
        }
    }
}

fn may_go_on(Context { host, run }: Context, instructions: usize, heap_bytes: usize) -> bool {
    let mut answer = host.charge(run.work_of(instructions, heap_bytes));
    run.untimed_bytes += instructions * heap_bytes;
    if run.untimed_bytes >= MAX_UNTIMED_BYTES / 2 {
        run.untimed_bytes = 0;
        answer = answer.and_then(|()| host.charge_for_time());
    }
    run.go_on(answer).is_ok()
}
