# 76. Memory is a copy: repairs, evictions and stops

**Problem.** At 13c9553, with one copy, the scrub found a flipped bit in a shard of 2.6 GiB and began to write it again from memory. Commits
waited for that snapshot. After 4 s the coordinator evicted the shard as stalled, its worker dropped it, and the load that followed met the
damaged file. All 2,662,400 keys were lost. Our tests missed it because their shards are repaired in milliseconds.

There are two faults here: commits stopped, and memory was dropped on the assumption that a disk held it. The second is on every path by which
a tenure ends: eviction, a lapsed lease, a move, a shift and a stop. Options with no figure were only argued.

## What to do with a shard that is taken away

| Option | Verdict |
| --- | --- |
| Do not evict a shard that is being repaired | Cures one path of five, and only for damage that is already known |
| Drop it only if a copy is believed to hold it | The scrub takes half an hour for each gigabyte, so that belief is often old |
| Keep it until the shard is in service again | **Chosen.** A shard goes into service only when a new owner has it and enough copies have answered for it |

The worker undoes what is not committed and keeps the rest as the result of a load (`worker/loads.rs`). A position names one state, whichever
tenure wrote it, so the same table also keeps a load that was overtaken. An evicted shard now comes back with no reading at all. In 4,000 random
runs, 2,283 kept a shard in this way. The cost is that a moved shard takes memory on two machines until its load ends.

We expected that to be all, but a shift has no way back: the layout names the new worker for that node, and the coordinator tries only other
nodes. So a worker lists what it keeps beside what it has rehearsed. If the new worker cannot load the shard, it closes the files, and the
shard shifts back.

## Stopping

A worker that has begun to stop takes no part in a drain, so it cannot be saved from a dead disk. Instead it *puts off* the whole stop, and serves
as usual, while no copy holds one of its shards. The supervisor waits, and spares it even if it hangs or is paused; a second signal overrides that.

"No copy holds it" cannot mean "no open stream holds it": with two copies, nodes that stop together would wait for each other. It means that no
copy had it *when it last spoke*. Our first version took any request to reopen for doubt. But a keeper that is closing its files says that too, so
only a copy that finds its files changed or unreadable now counts as doubtful.

## Commits during a repair

With one copy and a damaged file, no position can be recovered, old or new. A crash before the repair ends loses the shard whether or not more
has been committed, so waiting protects nothing, and it stops every session that touches the shard. But the file may only have been misread.
So the copy goes on taking blocks from where it was (`Work::Resume`), and a refill that fails no longer deletes them. A story cuts the power in
mid-repair, mends the sector, and finds every commit.

Commits still wait for the first 250 ms, so that a small shard never confirms what no disk could recover. With two copies a damaged one never
counts, since promise 1 there covers the loss of another disk.

**A wrong turn.** The first version resumed any copy that had once finished a refill. 4,000 random runs were clean, but their table of paths
showed eight in which a "damaged" copy was resumed, and those runs damage no disk that is an only copy. It was the target of a move, whose
refill a rollback had cut through. Had the sound copy then been full for 250 ms, versions would have committed on a disk with no base. Now a copy is
resumed only if it held a committed position, and counts only while no other is believed to. The path is reached in none of those runs.

**Result.** On real processes, the shard of 2.6 GiB with one flipped bit was repaired with no rollback, and had all its keys after `kill -9`.
`sim/tests/long_jobs.rs` has a story for each path, which fails with the old behaviour planted.

**Not done.** A rollback still restarts a repair, since the snapshot may have read what was undone.
