# E14b. `max_memory` leaves out the buffers that one write passes through

**Open.** It is what the fix of [E14a](bug-E14a-uncommitted-work-is-not-counted.md) left.

**How it shows.** Two clients that set and delete values of 60 MB take a worker to between 700 and 820 MiB under a limit of 128 MiB. With eight clients and 8 MB it is 304 MiB.

**Cause.** A write is admitted if its data fits. But it is also in the link's buffer, in the log, in the tail and perhaps in a snapshot's chunk, and the allocator keeps what those free.
The committed blocks that are kept for a copy that lags, up to 32 MiB for each shard, are not counted either.

**What was tried.** Making writes wait took it down from 1,167 MiB, but no wait helps a single write: one client alone reaches 575 MiB.

**What would fix it.** Share one copy of a large value among those buffers, or refuse a write unless several times its size is free. The first changes the whole path of a write. The second would refuse values that fit today.

**Test.** `one_large_write_takes_no_more_than_the_memory_limit` in `crates/server/src/worker/tests/memory.rs` is expected to fail. It covers only the copy in the log.
