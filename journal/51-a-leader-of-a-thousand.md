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

**Then real machines,** 256 of them with four workers each ([docs/scaling.md](../docs/scaling.md)). Starting worked. Running did not.

| Coordinators | Leader out, MB/s | Its tunnel thread, cores | etcd writes/s | Outcome |
| --- | --- | --- | --- | --- |
| 2 cores | | No idle time on the machine | | 21 takeovers and ten rollbacks in two minutes |
| 8 cores | 31 | 0.8, and 1.0 at times | 9 | Commit p99 5.4 s, two takeovers |
| 8 cores, `checkpoint_ms = 125`, `lease_ms = 3000` | 116 | 0.84 | 26 | Stable. The generator's report was lost |

**A wrong guess.** We took "a cut travels as one number" for settled, because `bench-cut` shows it. Its stand-ins all report within 5 ms. Real
ones were spread over more than 100 ms, far past the 25 ms for which the leader gathers, and at this load a shard depends on few others in one
version. So we infer that nearly every search found a ragged cut: 116 MB/s is 4 kB for each worker at each write. Journal 33 measured the same
figure with gathering switched off. The second wrong guess was that detours ([52](52-a-stalled-path.md)) are rare. A slow leader makes every worker send them.

**Not fixed.** The list at the end of docs/scaling.md says what we would do. `bench-cut` should first be given a spread, so that it shows this.
