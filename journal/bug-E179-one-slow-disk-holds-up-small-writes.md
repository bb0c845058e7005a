# E179. One slow disk of three holds up small writes

**Open.** An independent check found it on real processes. It came with [441](441-copies-that-are-outrun.md): the earlier release passes the same case.

**How it shows.** P147 (design, The parts): with two copies, "one slow disk delays nothing". P9: "No shard can wait for disk before answering", whose exception is for writes of 1 KiB or more.

Three machines, default settings. Two disks write 32 MB/s, and one shard takes 20 MB/s. The third disk stalls for a few seconds, and then writes 14 MB/s, which is under half as fast. An `INCR` on the fast port is then held for up to 0.6 s, about once a second, while reads of its key are answered. The shard's writes fall to 13 MB/s. That goes on for as long as the load does. Nothing is lost.

**Cause.** `outruns_sound_copy` (log/src/writer/mod.rs:422) defers every write, of any size (worker/src/shard/files.rs:34), while a copy that was left behind has a full window.

- `left_behind_at` (log/src/writer/copy.rs:189) is never cleared, and nothing bounds the wait. So it is no passing cost of catching up: the slower disk sets the pace for the rest of the epoch.
- Speed is bytes over the time with jobs pending. By reading, for a copy that keeps up that time includes each block's latency, so it seems slower than it is, and a disk of under half its speed passes the test.

**Proposed fix.** Defer only writes of 1 KiB or more, as `budget.disks.defers` does. Defer only for a bounded time after the copy was first left behind, and then call the copy too slow, as before.

**Test.** `E179_one_slow_disk_of_three_holds_up_small_writes.py` in `tests/bugs/cases`.
