# E156. With many shards, one library of functions takes a worker far past its memory limit

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it shows.** Promise: "a worker ends at most 2 MiB past" its memory limit (P45).

Trigger: no fault. Every shard keeps its own copy of each loaded script and library, but only one copy is checked against the free memory. With 128 shards on two full workers of 32 MiB, a library and a script of 120 KB take each to 48 MiB. With 1,024 shards on two empty workers of 128 MiB, one library of 450 KB takes each to 224 MiB, and every write then gets `OOM`.

**Cause.** `check_room` (crates/store/src/commands/scripts/mod.rs) allows each shard a 256th of its worker's free memory, and at least 128 KiB, however many shards that worker has. `FUNCTION ADOPT` checks nothing.

**Fix.** A worker divides the room for scripts among its shards. Before shard 0 takes a library, the round that looks for the newest catalog asks every shard whether it has room ([471](471-one-count-of-memory.md)). A full worker with many shards now takes only short scripts. `EVAL` stores nothing, and always works.

**Test.** `E156_one_library_takes_a_worker_far_past_its_memory_limit.py` in `tests/bugs/cases`.
