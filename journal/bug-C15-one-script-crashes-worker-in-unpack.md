# C15. One read-only script crashes its worker, and then each successor

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** One read-only script of 500 bytes kills its worker with SIGSEGV, again and again, and other clients' writes fail.

Promise: P48 (nothing that a client sends costs a rollback or harms another client), P21.

Trigger: `unpack(t, -1000000000)` on a sparse table of 32 entries whose length `#t` is over a billion. No fault.

**Cause.** `crates/script/src/sandbox.lua` bounds only the positions that are given. The last one defaults to `#t`, so `e - i + 1` overflows in Lua's `luaB_unpack`, which then writes past Lua's stack. The gateway sends the script again to each successor until its timeout.

**Fix.** The sandbox bounds the default last position too, and Lua is compiled with `-fwrapv`, which keeps its own test for the overflow ([363](363-patching-lua.md)). A command that has killed two workers is refused by the third ([364](364-a-command-that-kills-its-worker.md)).

**Test.** `unpacking_up_to_a_huge_length_is_an_error`, `a_command_that_has_killed_two_workers_is_not_run_by_a_third`, and `C15_one_script_crashes_its_worker_in_unpack.py` in `tests/bugs/cases`.
