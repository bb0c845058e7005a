# A124. With one copy, a rewind to before a drain goes ahead, and loses the shards that were moved

An independent check of the operator's tools found it on b27e8722. D168's fix caused it: 0.2.0 refuses, and loses nothing. It shares a line with A118, but needs no `--from`, no old disk and no damage.

**How it shows.** Four machines have one copy. The store is copied, and node 3 is then drained while no client writes. The operator rewinds to that copy, and is told that the nodes will "change nothing" if a log falls short.
Node 3 has no logs, yet the cluster starts. Putting the newer store back no longer helps. `status` says of the two moved shards that `No copy has it`, though nodes 0 and 1 hold them whole.
It advises `accept lost-shards`, which deletes those only copies. Their keys were confirmed before the store was copied.

Promise: P180 and P90. recovery.md: "If one falls short, nothing on the nodes has changed: put a newer store back".

**Cause.** `excuses_damage` (crates/coordinator/src/log_checks.rs:56) and `is_newest` (crates/node/src/admin/rewind.rs:118) compare only `highest` versions. A move raises none, so a store from before it passes for the newest, and a log that has moved away passes for a damaged one.

**Proposed fix.** Excuse a shard only if no witness's record is later than the store, or if the newest one places the shard on the same node. The same goes, by reading, for the older rule that excuses an empty disk.

**Fix.** Before the coordinator passes over a shard, for a damaged log or an empty disk, it asks every other node in the config. If one has any of that shard's files, it refuses the store, and names that node.

**Test.** `A124_rewind_past_a_move_loses_the_moved_shards.py` in `tests/bugs/cases`.

**Cost.** Such a start waits for every node in the config.
