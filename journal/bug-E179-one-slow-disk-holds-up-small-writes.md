# E179. One slow disk of three holds up small writes

An independent check found it on real processes. It came with [441](441-copies-that-are-outrun.md): the earlier release passes the same case.

**How it shows.** P147 (design, The parts): with two copies, "one slow disk delays nothing". P9: "No shard can wait for disk before answering", whose exception is for writes of 1 KiB or more.

Three machines, default settings. Two disks write 32 MB/s, and one shard takes 20 MB/s. The third disk stalls for a few seconds, and then writes 14 MB/s, which is under half as fast. An `INCR` on the fast port is then held for up to 0.6 s, about once a second, while reads of its key are answered. The shard's writes fall to 13 MB/s. That goes on for as long as the load does. Nothing is lost.

**Cause.** Every write, of any size, was deferred while a copy that had been left behind had a full window.

- That it had been left behind was never forgotten, and nothing bounded the wait. So the slower disk set the pace for the rest of the epoch.
- Speed is bytes over the time with jobs pending. For a copy that keeps up, that time includes each block's latency. So it seems slower than it is, and a disk of under half its speed passed for half as fast.

**Fix.** Only writes of 1 KiB or more wait, and only for a copy with three quarters of the speed at which the others commit. They wait until that has left the other disks idle for ten seconds in all, however often the copy is left behind again.
All that is forgotten once it has kept up by itself for 30 s (`log/src/writer/catch_up.rs`). In the case no `INCR` is held, and the shard takes all 20 MB/s.

**What failed.** Each version was run from seed 610000000, forced to the slowest disks and the smallest window, as in [441](441-copies-that-are-outrun.md).

| Version | Seed that did not heal |
| --- | --- |
| Compare with the fastest copy, which is often the local one | 610000574 |
| Fix the size at 1 KiB | 610000438 |

So the size follows the window, which the simulator shrinks a thousandfold and no setting changes. In those runs even the shortest writes wait, and their healing says nothing about short writes on a real cluster.
Forced so, 610000468 leaves two requests unserved, with the old rule as with the new. Of the first 1,000 seeds, 610000729 also fails: it does not heal in ten seconds. It was not run with the old rule.

**Cost.** If writes of under 1 KiB alone saturate the two fastest disks, a third that was left behind may not catch up until the load eases, as in 0.2.0.

By reading, this does not explain the slower commits of [520](520-what-the-later-fixes-cost.md). It needs a copy that has fallen tens of megabytes behind, and it delays a write's reply, not its commit.

**Tests.** `E179_one_slow_disk_of_three_holds_up_small_writes.py` in `tests/bugs/cases`, the log's `catch_up.rs`, and `only_large_writes_wait_for_a_copy_that_is_outrun` in the worker.
