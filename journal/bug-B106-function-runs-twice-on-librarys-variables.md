# B106. A function with a large reply runs twice on its library's variables

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** One FCALL with a reply of over 64 KiB runs two or three times, and its library's variables keep every run.

Promise: P76 and P37, a function is one operation, and takes effect once at most. P49: in Redis the calls below count 1, 2, 3, 4.

Trigger: a library with a variable, and a large reply. No fault. A long function that is stopped and tried again is cut off half-way in the same manner.

**Cause.** A shard undoes a request that passes the limits of that attempt, and runs it again later (worker/src/shard/execute.rs). Only data is undone. `with_engine` (store/src/commands/scripts/host.rs) keeps the library as the undone run left it.

**Fix.** The libraries that an undone request called are loaded again, and all of them are after a rollback. So no variable shows a run that was undone. The cost is that variables start afresh then: the case's four calls count 1, 1, 1, 1, where Redis counts to 4. They were already each worker's own, and lost with its engine. To restore them would take a copy of all that a library can reach before each call.

**Test.** `a_call_that_is_undone_leaves_nothing_in_its_librarys_variables`, and `B106_a_function_runs_twice_on_its_librarys_variables.py` in `tests/bugs/cases`.
