# 281. A saturated worker looks quiet

**The problem.** Tokens offered at 6M/s served *less* than their peak, on 22 cores where the peak took 18 ([258](258-the-figures-of-0-2-0.md)). Nobody had looked at where the shards were.
On a crowded machine, 6 s into a run that fell behind, one node's workers had 6, 6, 14 and 6 shards. The one with 14 had read half as many bytes as each of the others. Preloads were taking four cores.

A load counts what a worker *served*. A slow worker with a queue serves little, so it was the quietest, and was given a shard. It then served no more than before, and was given another.

| Option | Verdict |
| --- | --- |
| Balance by time spent | A worker that polls is always busy. With time to spare it only runs smaller batches |
| Count what is offered | Most of the queue is in the clients, and names no shard yet |
| Move nothing while any worker is behind | The hot shard's worker is often behind from the start, and would never be relieved |
| **Workers say whether they are saturated** | Chosen |

A worker is saturated if it spent 60% of the last quarter second in turns that took 0.5 ms or left input unread. It is then given nothing. While a node has such a worker, only those are relieved, and they need not be 12% above
the average, since their count cannot get there. A move must still take 5% off the larger count, so a worker that is merely on a slow core keeps its shards, as in [08](08-shifting-shards.md).

**Measured,** once each, with tokens offered at 6M/s on the machine of [280](280-sharing-redis-connections.md). Workers ended with 5 to 13 shards without the rule and 5 to 11 with it. They served 4.11M/s without and 3.73 with, but the
host stole five times as much in the second run. **So the runaway is stopped by construction, and no gain in rate has been shown.**

**Still wrong.** A worker that is working off a queue counts more than it is asked for, and may lose a shard for nothing. And a shard's pause of some tens of milliseconds holds up all that a cluster client has pipelined behind it.
With no queue, the workers' bytes were within 13% of their mean after two moves, and 24% before any in another run. So level workers would not have given the 6.4M/s that [231](231-the-short-way.md) hoped for.
