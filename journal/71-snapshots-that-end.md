# 71. Snapshots that end, whatever is written

**Problem.** An outside check of 13c9553 ran `ZADD online <now> <id>` 300,000 times a second over 200,000 members, and 9 MB of data
filled a 400 MiB disk. A sorted set was walked in order of score ([11](11-fuzzy-snapshots.md)). Each write moved a member ahead of the
cursor, so the snapshot never ended, and no log of that worker was cut again. The proof in `snapshot.rs` showed that a snapshot is
exact if it ends. Nothing showed that it ends.

**Options.**

- *Stop at the highest score that the set had at first.* Only argued. One member with the score `inf` defeats it.
- *Stop after as many members as it had at first.* Only argued. It is wrong: members that moved use up the count, and one that
  never moved is missed.
- *Mark what has been written since the snapshot began, and skip it.* Only argued. It is the tightest bound, but every write pays.
- *Read at least twice as fast as the log grows.* Only argued. Each write puts at most its own size ahead of the cursor, so the
  snapshot would be at most twice the data. But a slow disk or a distant copy breaks the premise, just when it matters.
- *Walk in an order that no write can change*, chosen. Members go by the hash of their name, as keys and fields already did.

I expected that order to cost a cache miss for each member and a slower sort when loading, which is why the first design avoided it.
The walk prefetches 16 slots ahead, and the loader has sorted every set anyway since [58](58-loading-in-a-pile.md). Two runs each of
the `tidewater` example (`recover recover-big`), in a debug build on a shared machine, so good only for seeing that nothing doubled:

| | Snapshot of 209 MB | Loading it | Sorting the largest board |
| --- | --- | --- | --- |
| By score, 13c9553 | 201, 201 ms | 1.65, 1.65 s | 343, 233 ms |
| By name, 675578b | 208, 183 ms | 1.80, 1.74 s | 262, 324 ms |

The outside check's load now peaks at 38 MiB of disk in 120 s, with snapshots of 8 MiB and no rollback.

**The rest of the class.**

- *A table's scan repeats items when the segment under its cursor splits.* That is harmless for `SCAN`, but a key may hold gigabytes.
  A snapshot now has its own walk, which remembers where it paused in each enclosing segment, and writes no name twice. My first
  version still did, and the property test caught it on its second run: renaming a set away and back builds a new, coarser table,
  in which the cursor lies in the middle of a segment. The walk now ends there, since the log has the whole key.
- *Data that grows.* If it grows r times as fast as it is read, the walk ends when it has grown e^r-fold. A worker reads at least half
  as fast as it logs, so r is at most 2. But it took at most 8 steps between two batches of requests, however long a batch was.
  The limit now grows with the batch. A backup had a fixed rate; see [72](72-backups-of-any-size.md).
- *A step wrote 256 members whatever their size.* It now overruns its budget by one cell, or the few that share a hash tag.
- *Each step named its key again.* A list of 7 MB with a 20 KB name made a backup of 1.3 GiB, since the name alone used up a step's
  16 KiB. A run of cells is now at least eight times as long as its name, and that backup is 7.9 MiB. Letting a chunk refer to the
  previous chunk's key would save the last eighth, but chunks could then no longer be read alone. Loading hashed and compared the
  name for each cell, and now does so once for each run. Redo and undo never had the fault, and a test now says so for every command.

**Tests.** `store/src/tests/snapshots.rs` runs 24 kinds of writer against a snapshot, and checks its size, that it repeats nothing,
and that it and the log give the live state. With the old walk put back, four of its six tests fail.

**What is left.** The bound on size is an expectation over the secret seed of the hash. A client that learnt the order from `SCAN`,
and guessed where the cursor was, could keep adding names just ahead of it. Even then the snapshot is no larger than the data plus
what that client writes.
