# D156. While one node is stopped, the others outgrow `max_memory` tenfold

The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** P45, and the guide's sizing: with three nodes, a machine needs room for 50% more data when another is lost.

Trigger: three nodes with the default 128 shards hold 25 MB, under a `max_memory` of 128 MiB. One is stopped cleanly, as for a restart. The other two then keep all that is written in memory, up to 32 MiB a shard, which is 2 GiB each. Mirrors are off, to leave out their part.

**Cause.** `Writer::trim` (log/src/writer/mod.rs) keeps committed blocks for a copy that is away, and `retained_bytes` is a bound for each shard. Nothing bounds a worker's sum, or counts it against `max_memory`, though a refill would cost far less than these blocks.

**Fix.** All of a worker's shards share one budget (worker/src/copies/retention.rs): a quarter of their data, or 64 MiB if that is more. Under `max_memory` it is at most an eighth of the limit, and at least 8 MiB. See [450](450-what-is-kept-for-a-copy-that-lags.md).

**Cost.** A node that was away under heavy writes needs a refill sooner.

**Test.** `all_shards_together_keep_an_eighth_of_the_memory_limit_for_a_copy_that_is_away` in `crates/worker/src/tests/mirrors.rs`. On real processes: `D156_while_a_node_is_stopped_the_others_outgrow_max_memory.py` in `tests/bugs/cases`.
