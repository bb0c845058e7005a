# 231. The speed of a token at a worker's port

## The problem

The [first hosted gateway](230-one-hop.md) took about 6 µs of server time for each token operation, where a native one takes 1.4 to 1.7. Six million a second on 16 workers needs 2.7 with no time to spare.

## The roofline

These are from `perf` on a crowded machine, in ns for each operation, with four workers. Only their proportions mean much. The floors are estimates.

| Part | At first | Now | Floor |
| --- | --- | --- | --- |
| The store and the shard, as for a native request | 1,700 | 1,000 | The same. It fell only because batches grew and the machine was quieter |
| Parsing, tokens, the gateway's and client's queues, copies | 1,750 | 600 | About 250: two MACs, base64 both ways, one parse |
| Receipts and their releases | 950 | 480 | About 200: four cache misses for a write, prefetched |
| The kernel | 1,300 | 850 | A read and a write for each connection in each turn |

## What was done

**The short way** (`gateway/cluster/direct.rs`). A request that the worker answers at once needs no slot, deadline, place in the outbox, or copy in the client's table. So the gateway gathers up to 128 commands
from its idle connections, and the worker runs them in order and stops at the first that it refuses. A command leaves its input only once it has run, so whatever else happens, it goes the usual way next, and no
error is handled twice. Running in order also lets each plain command be a request of its own, and be prefetched; a lane's batch was not. Plain writes share one receipt slot.
The gateway's and client's own functions fell from 1,260 ns to 450.

**Tombstones that can be prefetched.** A generation was a `hashbrown` table, whose buckets cannot be. It is now a list behind an index, at 22 bytes for each where it was 19.
Looking for one and adding one fell from about 295 ns to 35, and prefetching took about as long as before.

**Short entries in the log.** A receipt takes about 20 bytes where it took 37, and a release 12 where it took 23, by counting their fields. A token's id now has 80 bits, which is all that a tombstone ever kept.
The first version built an entry on the stack and copied it, which waited for every earlier store and cost 85 ns. Writing it in place removed that.

**Releases in batches of 256,** each worker's at its own time. They had all gone at once every 50 ms, since a hosted gateway has no requests for them to travel with. This was argued, and not measured.

**A token counts as two requests** in the load by which the leader spaces early commits. Before, a full worker looked half empty, so versions were short and their blocks were written twice.

## Measured

On a quiet 32-vCPU EPYC, with 16 workers, ten generator threads and five seconds each, by `scripts/performance cluster-tokens` and `cluster-port`. Old is `d1bdf2cc`, and the two ran in turn.
The new build also has other work of the same day. Server time includes the polling of workers that have nothing to do.

| | Old | New |
| --- | --- | --- |
| Tokens, peak in M/s | 2.76, 2.88, 3.11 | 4.55, 4.71, 4.10 |
| Server time for each, µs | 6.2, 6.0, 5.6 | 3.7, 3.6, 4.1 |
| Bytes to disk for each | 97, 103, 105 | 72, 75, 73 |
| The same, if a token counts as one request | | 98, at 4.51M/s |
| Plain commands by `bench --redis`, peak in M/s | 4.72 | 8.19, 10.12 |

| Tokens offered | Served | Reply p50 and p99 | Bytes to disk for each |
| --- | --- | --- | --- |
| 2M/s | All | 0.40 and 1.07 ms | 181 |
| 4M/s | All | 0.92 and 2.9 ms | 80 |
| 6M/s | 5.35M/s | It fell behind | 79 |
| 6M/s, with 20 workers and eight threads | 5.69M/s | 2.3 ms and 1.4 s | 84 |

**So 6M/s inside the limits is missed, and so narrowly is 70 bytes.** Such short runs see few snapshots, so a long one would write more.

## What limits it now

- **The busiest worker.** At the peak the median reply took 1 ms and the p99 50 ms, so nearly everything in flight waited at one worker, which served about 400,000 a second. The balancer never moved a shard,
  because it rated a token as a native request, and that load is below its threshold. It now counts the gateway's work too. If the workers were level, the peak would be about 6.4M/s.
  That change came after the runs above, and its gain has not been measured.
- **System calls, for the reply time.** Ten threads and 16 workers make 160 connections, and each costs both ends a read and a write in every round. That is why the median is 0.4 ms at only 2M/s,
  where the native client, which shares connections, has 0.18 ms at 6M/s. Fewer connections would help, and only a client can choose that.
- **Small pages.** Receipts lie in the first 128 MB of the heap, which has no huge pages. With them, prefetching receipts took 103 ns where it took 228. But the peak was 4.24M and 5.02M/s, which is inside the noise,
  and memory grew by 0.7 GB, so nothing was changed. Cutting these tables from a shard's slabs might gain that for no memory.

## Considered, and not built

- Keeping a session's receipt on its home shard unreleased would halve the releases. But a session that has ended would hold more than twice as much for a day.
- Leaving released receipts in place as their own tombstones needs three times the memory.
- A Bloom filter in place of the tombstones' index fails because a session often has an older tombstone on the same shard.

## A lone committed write

With two copies on four nodes of that machine, one connection's `SET` took 2.6 to 2.7 ms at the median on every port that waits for the commit, and 1.8 ms with the files in memory (`scripts/performance lone-write`, one run each).
A worker's own port was no quicker, so the hop is not the cost. The syncs of the log and then of the witnesses are about 0.9 ms, and the rest, which was not profiled, is probably a commit's messages among 16 workers. The target of 2 ms is missed on disk.
