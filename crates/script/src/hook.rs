//! Where a running script is charged for its instructions, and stopped.
//!
//! One instruction can take as long as a pass over the whole heap: it may compare or join the longest
//! strings there. So the larger the heap is, the more often a script is looked at, down to every
//! instruction. The binding's own hook costs too much to be called that often, and cannot change
//! its interval for a coroutine (journal/216-scripts-and-streams.md).

#![expect(unsafe_code, reason = "the hook is a C function")]

use std::ffi::c_int;

use mlua::{Lua, Result, ffi};

use crate::context::{self, Context};

/// The heap is measured at least this often, and whenever a function returns.
const MAX_INTERVAL: usize = 10;
/// The clock is read before the instructions since its last reading could have passed over more
/// bytes than this.
const MAX_UNTIMED_BYTES: usize = 32 << 20;
const EVENTS: c_int = ffi::LUA_MASKCOUNT | ffi::LUA_MASKRET;

/// Has the next instruction looked at. Coroutines inherit the hook.
pub fn install(lua: &Lua) -> Result<()> {
    // SAFETY: setting a hook leaves the stack alone, and raises no error.
    unsafe { lua.exec_raw((), |state| _ = ffi::lua_sethook(state, Some(look), EVENTS, 1)) }
}

unsafe extern "C-unwind" fn look(state: *mut ffi::lua_State, event: *mut ffi::lua_Debug) {
    // SAFETY: Lua passes a live state and event, and leaves a hook room on the stack. Nothing here
    // needs dropping when `lua_error` jumps out.
    unsafe {
        let heap_bytes = (ffi::lua_gc(state, ffi::LUA_GCCOUNT, 0) as usize) << 10;
        let interval = ffi::lua_gethookcount(state) as usize;
        let wanted = (MAX_UNTIMED_BYTES / heap_bytes.max(1)).clamp(1, MAX_INTERVAL);
        if wanted != interval {
            ffi::lua_sethook(state, Some(look), EVENTS, wanted as c_int);
        }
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
