# D155. Mirrors fill the memory of a node whose disk hangs

The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** P45: memory does not keep growing while one disk is stalled.

Trigger: of three nodes with 5 MB of data and `max_memory` of 128 MiB, one's disk hangs. The cluster goes on with the other two disks. Now and then a worker is a little late: here one pauses for 0.2 s every second. The memory of the node with the hung disk then grows by most of what the whole cluster writes, with no bound.

**Cause.** Whenever an owner is late, its mirror sends every copy a `Keep` with up to 4 MiB for each shard (worker/src/mirrors/offers.rs, `ask_copies`). The host queues each for its disk (worker/src/copies/host.rs, `handle_keep`). No window covers them, and `ShardQueue::push` (worker/src/disk/disk_jobs/queue.rs) drops only an owner's replaced jobs, never the `Keep`s of streams that have ended.

**Fix.** A copy is sent blocks only after its disk has answered a question, which a hung one never does. And a replica host refuses a `Keep` while its disk has another for that shard. See [450](450-what-is-kept-for-a-copy-that-lags.md).

**Cost.** A mirror that is refused asks again after 100 ms.

**Test.** `a_disk_that_hangs_is_given_one_mirrors_blocks_for_a_shard_however_many_streams_end` in `crates/worker/src/tests/mirrors.rs`. On real processes: `D155_mirrors_fill_the_memory_of_a_node_whose_disk_hangs.py` in `tests/bugs/cases`.
