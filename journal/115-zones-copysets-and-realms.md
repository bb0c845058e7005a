# 115. Zones, copysets and realms

**The problem.** At `13c9553`, cutting 16 machines in half stopped both halves, cost two rollbacks, and made 41 shards ask for their disks to be restored. Nothing knew which
machines fail together. And with more than 128 workers every shard waited for the slowest of the whole cluster, for up to 200 ms, even in a realm that never touched it.

## Where copies go

A shard stops when two of its three copies are gone. The pairs are counted by a test in `domains.rs`, for 1,000 nodes and 8,192 shards. There are 499,500 in all.

| Placement | Pairs that share a shard | Two failures stop a shard | |
| --- | --- | --- | --- |
| At random | about 24,000, calculated | 4.8% | Argued |
| Fixed triples | 1,000, calculated | 0.2% | Argued. Two machines would load all of a lost one's shards, and each would have half as much work again |
| Groups of nine, with three zones | 3,003 | **0.6%** | Built (`e5e88a5`). Six machines share a lost one's shards |
| The same, with no zones | 4,005 | 0.8% | |

Groups follow from ids and zones, so nothing is stored or agreed. The price of copysets is that the rare double failure stops two or three shards and not one.

## Measured

16 servers of 4 cores in three zones, at 3M operations a second from 3M sessions, with the history checker beside them. [Journal 116](116-slow-machines.md) has the commands.

| Fault | Rollbacks | |
| --- | --- | --- |
| A zone of five servers and etcd's member is cut off for 12 s | 1 | No reply took over 1.43 s, and 15% of sessions lost operations. It was healthy 5 s after the cut was mended |
| Eight servers, from all three zones, are cut off for 7 s | 2 | 85 shards served after the first, and 72 after the second, which evicted those that had lost both their other copies. All served 3 s after it was mended |

No promise was broken. The second is outside what zones promise. `status` then said `the coordinator on node 0 hears from only 8 of 16 nodes, so the others are down or the network is split`, and asked for no disk.

## Realms

A large cluster sends *level* cuts, since a ragged one of 8,192 shards is kilobytes for each of 1,000 workers.

| Option | |
| --- | --- |
| Always send the greatest cut | Argued. Up to 16 kB, forty times a second, to everyone |
| Declare realms in the config | Argued. It is one more thing to get wrong, and is fixed while the game changes |
| Find them in the uncommitted reports | Built. Each report ties together the run of shards from its first dependency to its last. What no report crosses is a border, and each realm has its own level |

The finder still checks every dependency, so a wrong border costs time and never a wrong cut. In the leader's test of 1,024 workers, one that is 140 ms late holds back only its own
sixteenth of the shards, and no cut has more than 16 runs. A realm must be a run of shard numbers, as the workload's are. A machine that has shards of two realms delays both.

Balancing uses the same evidence: among the moves that would do, it takes one to a worker or node that has a shard that this one depends on. A move off a slow or lost
machine ignores that, since it must go to a copy.
