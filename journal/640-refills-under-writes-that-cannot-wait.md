# 640. Refills under writes that cannot wait

## The problem

In [E188](bug-E188-copy-left-behind-twice-stays-failed.md) a sound copy's refill began again and again. A print of the writer's state at each tick showed why.
Writes were being deferred for the copy, yet the log grew by over a hundred blocks a second. Those seeds keep four committed blocks, so a slow moment of one disk ended the refill.

## Options

Random seeds show it too seldom to compare fixes, so we staged it: three nodes, one shard, chains, the slowest disks and links, timeouts of 150 ms and a checkpoint every 5 ms.
The windows are 8 KiB for blocks and 4 KiB for snapshots, chunks have 512 bytes, and 16 KiB are retained. One disk stalls for a second. Half of the seeds also have cluster clients.

| Option | Not healthy in ten seconds |
| --- | --- |
| None | 30 of 32 |
| A: keep eight times the blocks for a copy that writes would wait for | 6 of 32, and 11 of 64 |
| A, and fewer commits on demand for a copy that is called slow | 6 of 32 |
| A, whatever the copy's speed | 3 of 32. But a disk that is really slow might never be called so |
| B: a refill's window grows with the logs' queue, up to four times | 22 of 32 |
| **A and B** | 0 of 64. The slowest took 8.7 s |
| A and B, with a window of up to eight times | 0 of 64 |
| A and B, with no bound on the window | 0 of 32. But one large value would put as many bytes ahead of that copy's blocks |
| Hold back the commits, or every write | Argued. That is [E179](bug-E179-one-slow-disk-holds-up-small-writes.md) again |

That scene is not a test, since its slowest seeds come near the limit. The tests stage each cause by itself.

For the factor in A we ran random seeds with every feature from 640000000, forced to one shard, the slowest disks, short checkpoints and the smallest log window. B was not in these runs.

| Factor | Not healthy, of the first 100 | The slowest of the others | Not healthy, of the next 300 |
| --- | --- | --- | --- |
| 1 | 0 | 9.0 s | 3 |
| 2 | 0 | 8.0 s | |
| 4 | 1 | 5.7 s | |
| 8, 16 or 1,000 | 0 | 4.7 s | 1 |

The one that was left, 640000126, led to B. Forced so, 640000387 also leaves requests unserved for two seconds, with A or without it. We did not find out why.

## Wrong guesses

- The fix of E179 was the first suspect. But the seed failed with each of its conditions on waiting taken out.
- A copy that is called slow no longer slows commits on demand. Changing that healed no seed.
- We took the copy in 640000126 for a slow one, since it measured two thirds of the others' speed. The simulator's disks and links are all alike. Only its window was smaller.

## Cost

A shard may keep 256 MiB for such a copy, and not 32 MiB. The worker's budget for all its shards is unchanged, and is often the lower bound.
A refill may have 8 MiB in flight, and not 2 MiB, but only while as much log is queued and the files are at their limit or a disk is short.

A disk that has three quarters of the others' speed, and is still too slow for the writes, is left behind later. So it is also called slow later.
A copy that stays slower than the writes that cannot wait still falls behind in the end.
