# 440. A snapshot for each slow copy

## The problem

A worker took one snapshot at a time, at the pace of its slowest copy. So one disk of 4 MB/s stopped compaction on the two sound ones, which were full
in 20 s (D150). Refills, and so drains, waited in the same queue.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Always leave a slow copy out | That was the first design. A copy that stalls at times is then never compacted, and fills its own disk |
| Queue chunks for the slow copy | It needs as much memory as the shard |
| One snapshot for each shard, and compaction may abort a refill | A large, busy shard would never be refilled |
| **Detach the slow copy, and clone the snapshot's cursor for it** | Chosen |

A snapshot is fuzzy: its cursor is only a place in the tables, and the log makes the result exact. So a cursor can be cloned, and the two halves can go at
different paces. Nothing that the slow disk has written is wasted, and its stream stays open. Detaching is thus cheap enough to do after 250 ms of waiting.

A worker gives each disk one compaction and one refill at a time. A disk that is busy with its own misses the shared compactions, and makes up for them
afterwards, longest log first. That replaced the two timeouts, the count of snapshots owed, and the turns between refills and compaction.

## Result and cost

In the bug's case the load stayed at 20 MB/s for all 70 s, no write failed, and the sound disks peaked at 250 of 380 MiB.

The owner reads a shard a second time for a slow copy, and may run three refills at once. A disk that is slower than the writes still fills, but only itself.
