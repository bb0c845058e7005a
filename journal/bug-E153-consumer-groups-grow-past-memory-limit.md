# E153. `XREADGROUP` takes a worker past its memory limit

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e, and so did that of data types.

**How it shows.** Promise: "At the memory limit writes get `OOM`, a worker ends at most 2 MiB past it" (P45).

Trigger: no fault. A stream's backlog fills a worker. Two groups then read it, and their consumers do not acknowledge, as when what they write to is down. Every `XREADGROUP` is let in, and the worker ends at about eight times its limit. Each further group adds as much again as the first.

**Cause.** `XREADGROUP` and `XCLAIM ... FORCE` count as writes that cannot grow, and `set_pending` (crates/store/src/commands/streams/layout.rs) adds two cells for each entry with no check of the limit.

**Fix.** `XREADGROUP`, `XCLAIM` and `XAUTOCLAIM` are held to the slack. A read gives as many entries as can be kept pending, and `OOM` only if that is none. A group with 128 pending leaves the last MiB to the others ([471](471-one-count-of-memory.md)).

**Test.** `E153_consumer_groups_grow_past_the_memory_limit.py`, `E153_xreadgroup_takes_a_worker_far_past_max_memory.py` in `tests/bugs/cases`. Also `a_group_that_never_acknowledges_is_stopped_and_one_that_does_reads_everything`.
