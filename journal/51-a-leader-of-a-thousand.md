# 51. A leader of a thousand workers

**Problem.** The layout grows with the cluster, and so does its audience. We read the code for everything that sends the one to the other.
At 8,192 shards a whole view is about 170 kB.

| What | At 1,000 workers (computed) | Now |
| --- | --- | --- |
| A new leader sent each worker the whole view | 170 MB, within one lease | An outline of under 100 bytes: a digest and the cut |
| A cold start sent the layout three times | Over 400 MB, ahead of every grant | Paced at 80 MB/s. It is slower: 11 s on real machines |
| Every starting node, and every `/health`, asked for the whole status | Hundreds of kB, twice a second for each node | Its own workers and the 16 worst shards, answered in turns |
| Every client that asked a gateway subscribed to the same worker | Thousands of feeds on one thread | The addresses are shuffled |
| Word of a version, reports, beats and states each had a packet | | They ride together, and only stragglers are told of a version |

**Measured** with `tidemark bench-cut --shards 8192`, on a busy 32-core Xeon VM, so only the counts are worth having. Riding together took the
leader from 48,000 packets a second in and 45,000 out to 25,000 and 23,000. Lifelines, which its stand-ins lack, add 7,000 in. On loopback
limited to 1 Gbit/s, both cold starts of the old code ended in broken links. With views and changes paced
at 40 MB/s, one of two did. One run on plain loopback also lost a link in its first seconds. We blamed keepalives, wrongly, and did not find the
cause. It has not recurred in 68 starts of later builds. A stand-in gives up where a real worker would dial again.

**A relay between clients and workers** was only argued. It adds a hop and a process that can fail, and without it the worst case is bounded:
one packet each way for an operation. A process's threads can now share connections, which removes most of the links.

**Then real machines,** 256 of them with four workers each, at `4181160`. Starting worked. Running did not.

| Coordinators | Leader out, MB/s | Its tunnel thread, cores | etcd writes/s | Outcome |
| --- | --- | --- | --- | --- |
| 2 cores | | No idle time on the machine | | 21 takeovers and ten rollbacks in two minutes |
| 8 cores | 31 | 0.8, and 1.0 at times | 9 | Commit p99 5.4 s, two takeovers |
| 8 cores, `checkpoint_ms = 125`, `lease_ms = 3000` | 116 | 0.84 | 26 | Stable. The generator's report was lost |

**A wrong guess.** We took "a cut travels as one number" for settled, because `bench-cut` shows it. Its stand-ins all report within 5 ms. Real
ones were spread over more than 100 ms, far past the 25 ms for which the leader gathers, and at this load a shard depends on few others in one
version. So we infer that nearly every search found a ragged cut: 116 MB/s is 4 kB for each worker at each write. Journal 33 measured the same
figure with gathering switched off. The second wrong guess was that detours ([52](52-a-stalled-path.md)) are rare. A slow leader makes every worker send them.

**Level cuts for a crowd.** With more than 128 workers, the leader now takes no shard above the highest version that all have persisted. It is the same
search with a ceiling, so it is consistent for the same reason. A report that runs past the ceiling on empty numbers is split there. Ragged cuts go out
only once a version has waited 200 ms, at 20 MB/s at most, so realms still commit around a stall, though later. A rollback still takes the greatest cut.
The simulator's clusters are too small to be crowds, so we ran it with the threshold set to zero by hand: 3,000 seeds on the first version of the change
and 10,000 on the second, all clean. Nothing repeats that check.

| `bench-cut --shards 8192`, single runs of 5–8 s on a shared 32-core Xeon VM | Report to cut, p99, ms |
| --- | --- |
| Before (realms) | 19 |
| Cuts at least 51 ms apart, just over a version, and word of the highest version held back to ride with them | 70, 80 |
| 26 ms apart, the word still held back (development build). Workers probably drift apart | 57–139 |
| 26 ms apart, the word sent as before (development build; dense, realms, sparse). **Kept** | 20, 21, 37 |

**On the real machines it was half a cure**. The leader sent 10 MB/s where it had sent 116, and at the
defaults commit p99 fell from 5.4 s to 2.3 s. But the defaults did as badly at a tenth of the load, with four takeovers and a rollback. So our third wrong
guess was that bytes were the limit. It is packets, 75,000 of data a second and their acknowledgements, and only relays or a faster network will remove it.

These are the five runs, of 15 s each, at `2b5cb38`, with 8-core coordinators. The rollback came when a coordinator that had just lost the lead could not be heard,
nor could the four workers on its machine. [Journal 54](54-relays.md) goes on from here.

| | Defaults | Defaults | Slower | Slower | Slowest |
| --- | --- | --- | --- | --- | --- |
| `checkpoint_ms`, `lease_ms` | 50, 600 | 50, 600 | 125, 3000 | 125, 3000 | 250, 3000 |
| Operations/s offered | 1.28M | 128,000 | 640,000 | 128,000 | 1.28M |
| Operations/s done | **1.04M** | **110,000** | 640,000 | 128,000 | 1.28M |
| Commit p50, p99, s | 1.2, **2.3** | 1.2, **2.7** | 0.58, **1.1** | 0.29, **1.0** | 0.45, **1.6** |
| Reply p50, p99, ms | 1,100, 5,500 | 410, 4,300 | 74, 340 | 2.6, 66 | 120, 610 |
| Takeovers, from the start | **5**, all before the load was timed | **4** | 0 | 0 | 0 |
| Rollbacks, with no fault | 0 | **1** | 0 | 0 | 0 |
| Leader, MB/s out | 13 | 13 | 10 | 3.1 | 0.19 |
| Leader, packets of data a second, in and out | 38,000, 35,000 | 39,000, 37,000 | 25,000, 20,000 | 23,000, 18,000 | 13,000, 15,000 |
| The thread that carries its machine's packets, cores | 0.99 | 0.96 | 0.86 | 0.80 | 0.69 |
