# E154. Short streams take 2.5 times the memory that is counted

The independent check of data types found it on 3dcb6e1e.

**How it shows.** A worker that is filled with short streams holds two and a half times max_memory before any write gets OOM.

Promise: P45. docs/promises.md: "At the memory limit writes get OOM, a worker ends at most 2 MiB past it". It is E20 again (journal/bug-E20-small-collections-are-undercounted.md), for a newer type.

Trigger: many streams of a few entries, such as one for each player. No fault is needed.

The worker's own memory is judged with a margin of a half, for its buffers and its allocator.

**Cause.** `Cells::memory_bytes` (crates/store/src/data/cells.rs) counts 160 bytes for a block's share of a tree node. A stream's first block allocates a whole node of the BTreeMap, with room for eleven names and blocks, which is about a kilobyte.

**Fix.** A stream counts its first node whole, and its root. A restore excuses the difference, so a full cluster of an earlier release still fits a like one.

**Test.** `E154_small_streams_take_far_more_memory_than_is_counted.py` in `tests/bugs/cases`. The test over the whole command table, `crates/store/tests/charges`, guards the other commands.
