# C17. Refused `FUNCTION LOAD`s take memory without bound

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** Each refused FUNCTION LOAD of 150 bytes takes 64 MiB of a worker, outside `max_memory` and Lua's own limits, and keeps it.

Promise: P45: Lua keeps 8 MiB outside the memory limit between scripts. P48: nothing that a client sends harms another client. A few hundred such commands use up a machine.

Trigger: a library that registers 1,024 functions with one description of 64 KiB. One of the names is taken, so it is refused.

**Cause.** `register` (script/src/libraries/redis.rs) copies each description into a Rust string, for no charge. `Engine::add_library` keeps the library before `load` (store/src/commands/scripts/functions.rs) refuses it, and only a change of the catalog forgets it. `is_bloated` looks only at Lua's heap, where the description is one string.

**Fix.** Names and descriptions are charged for, may take 2 MiB in a library, and count toward the 8 MiB at which the engine is dropped.

**Test.** `descriptions_are_bounded_and_count_as_the_engines_memory`, and `C17_refused_libraries_take_a_workers_memory_without_bound.py` in `tests/bugs/cases`.
