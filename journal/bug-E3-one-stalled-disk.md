# E3. With one copy, a stalled disk holds back every shard's commits

**This bug is open.** With one copy, a write on a sound disk waited 2.5 s for another node's frozen disk, although its session had never touched that node.

**Cause.** Call the stalled shard S. A session runs on S, in a version that will not be persisted, and then on shard A. A's version now depends on S's, and every later version of A depends on that one,
since it may have read what that one wrote. Sessions that move between shards do this to every shard within a few milliseconds of the stall.

**Why only a rollback or a second disk can cure it.** Take a later write on A to a key that such a session wrote there. To call it committed is to promise that it survives a loss of power, and with it all that it depends on,
which includes an operation on S. So one of three things must happen first:

1. That operation reaches S's disk. This is the wait.
2. It reaches another disk. This is a second copy, and with two copies the commit takes 20 ms.
3. It is undone with all that depends on it, and the write runs again. This is the rollback, which `--evict-stalled-ms` times.

**What was considered.** None of these was built, since each fails on that argument.

- *Stop S from answering once its disk is late.* The first dependencies are made before the disk is late by any measure, and one is enough.
- *Hold back sessions that come from S until their version is persisted.* It is too late for the same reason, unless it is always done. Every move between shards then waits for a sync, which the system exists to avoid.
- *Track dependencies by key.* It would free only writes to keys that no such session has touched. A shard's committed state would no longer be a prefix of its log, on which the log, undo, tokens and the cut all rest.
- *Send S's blocks to another node during a stall.* That is the second way. From then on S can be loaded only with both disks, so losing either loses it. `--copies 2` gives the same relief, and survives a lost disk.
- *Evict sooner.* That turns every pause of a disk into lost writes. An operator who prefers this can set `--evict-stalled-ms`.

**Test.** `with_one_copy_a_stalled_disk_holds_back_no_other_disks_commits`, which is expected to fail. Its first half shows that two copies commit through the same stall.

**An independent review.** The argument holds for a write that truly depends on S, and for any design in which a shard commits a prefix of its log. It does not show that writes to unrelated keys must wait:
freeing those needs dependencies by key, which is another design and was not tried.
