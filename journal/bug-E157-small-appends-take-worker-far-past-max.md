# E157. Four appends of one byte can pass the memory limit by 31 MiB

The independent check of data types found it on 3dcb6e1e.

**How it shows.** Four APPENDs of one byte take a worker from just under max_memory to 31 MiB past it, by its own count.

Promise: P45. docs/commands.md: "A command marked grows is refused with OOM at the memory limit, and also if it would end more than 2 MiB past that limit."

Trigger: a large string grows by a few bytes across one of its block's sizes, near the limit. No fault is needed.

**Cause.** `Header::capacity` (crates/store/src/data/entry/mod.rs) grows a block by up to a quarter at once. `splice` (crates/store/src/commands/strings.rs) asks for room only for 64 KiB of padding or more, and the limit is otherwise looked at only after 64 KiB of work. SETRANGE, SETBIT and BITFIELD take the same way.

**Fix.** Memory is checked after every command of a request that may grow. Growth also counts as work, so the worker is weighed again before the next request ([471](471-one-count-of-memory.md)).

**Test.** `E157_small_appends_take_a_worker_far_past_max_memory.py` in `tests/bugs/cases`. The test over the whole command table, `crates/store/tests/charges`, guards the other commands. It found that a field's deadline could grow a large block in the same way.
