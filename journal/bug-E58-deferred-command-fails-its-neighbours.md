# E58. On a full disk, one expired key failed the reads that were pipelined with it

**Found by** the independent check of the promises, on real processes. 253b789 does the same.

**How it showed.** A shard served only reads, and `lock` was past its deadline. On the fast and durable ports, `GET gold; GET lock; GET name` gave three `TRYAGAIN`s. That breaks P57.
A write in the pipeline did the like on the fast port, by reading.

**Cause.** A read that finds an expired key must log its deletion, so the shard defers it until the disk has room. The gateway sends a shard's commands in batches, and a deferred batch timed out whole. The commands behind it were then due too.

**Fix.** The client core now tells the gateway that a batch timed out while it was deferred, which shows that the shard is serving. Each read that is due by then gets one last try, alone, and fails at once if it is deferred again.
Writes get none. Nothing changes before the timeout, since long requests are deferred in plain use, and splitting those batches would only slow them. The wire protocol is as it was.

**Test.** `on_a_full_disk_a_command_that_must_wait_fails_no_read_that_is_pipelined_with_it` in `crates/cli/tests/gateway/ports.rs`, which failed before the fix.

**Cost.** The live reads are answered only after the timeout, even those ahead of the expired key. If the shard stops answering just then, their `TRYAGAIN` comes up to a quarter of the timeout later than before.
So can that of a command which falls due just after the batch. A batch that is in flight at its deadline still fails whole. That takes a reply slower than 20 ms.

**The attack.** An independent check of the fix sent 2,083 writes as space returned. None ran twice, or after its `TRYAGAIN`. But the fix made some pipelines crawl: [D61](bug-D61-held-back-writes-each-wait.md).

**What is left.** The reads that meet the expired key themselves, and the session port: [E59](bug-E59-expired-key-on-a-full-disk.md).
