# D820. A drain, or an added node, fills disks until a healthy cluster takes no writes

**Open.** An independent tester of the operator's tools found it. No fix has been tried yet, for lack of time.

- **How it shows.** Four nodes have disks that are two thirds full. `drain 3` succeeds, and then no shard takes a write. With one copy, a new node with a small disk is given a shard that fills it. No data is lost.
- **Cause.** Placement knows no disk's room. `Moves::plan` and `CopyPlacer::review` choose by counts, a refill may take a disk's reserve, and a shard never leaves a full disk.
- **The fix to try.** Have workers report each disk's room beyond its reserve. Begin a voluntary move or copy only if the shard and its snapshot fit beside what is on its way there, and have `drain` fail at once if no node has room. By reading, `max_memory` has the same gap.
- **Work-round.** Size the remaining disks by the manual before a drain. `drain --undo` ends it, so keep the node until `status` is healthy.
- **Test.** The case `D820_a_drain_fills_the_other_disks_and_stops_all_writes.py`, which is expected to fail, and its `--add`.
