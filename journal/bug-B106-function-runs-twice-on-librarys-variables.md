# B106. A function with a large reply runs twice on its library's variables

**Open.** The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** One FCALL with a reply of over 64 KiB runs two or three times, and its library's variables keep every run.

Promise: P76 and P37, a function is one operation, and takes effect once at most. P49: in Redis the calls below count 1, 2, 3, 4.

Trigger: a library with a variable, and a large reply. No fault. A long function that is stopped and tried again is cut off half-way in the same manner.

**Cause.** A shard undoes a request that passes the limits of that attempt, and runs it again later (worker/src/shard/execute.rs). Only data is undone. `with_engine` (store/src/commands/scripts/host.rs) keeps the library as the undone run left it.

**Test.** `B106_a_function_runs_twice_on_its_librarys_variables.py` in `tests/bugs/cases`.
