# 254. The roofline again, and what is still missed

These are runs of 3 or 4 s on 32-vCPU EPYC VMs, with every answer checked. Their hosts' other tenants moved the low-level peak between 11.4 and 17.2M/s, which is more than any change here.
The builds had timing patches and switches that are not kept. **The final build was not timed, and nothing was run in turn with 496776a.**

## Where the cores go

| Cores of the 16 workers' loops, with one copy | At 6M/s | At a peak of 11.6M/s |
| --- | --- | --- |
| Running requests | 7.5 | 11.4 |
| Writing replies, and reading requests | 3.5 | 2.7 |
| Snapshots, seals and reports | 0.5 | 0.5 |
| The busiest worker's share of its core, for requests alone | 0.56 | 0.79 |

So a request takes a worker about 1.25 µs at the peak, and 16 of them can serve 12.8M/s on such a host. Ten generator threads take about 0.8 µs for each, which is 12.5M/s. **The peak is on both roofs.**
18M/s would need a third off both. A fifth of a worker's time is waiting for prefetches, and by source line nothing else reaches 3%.

The one loop that we could remove finds a key's slot, and was 2.8% of a worker. Short keys now take no loop. The gain was not timed.

## The balancer's threshold

[Entry 210](210-the-clients-speed.md) thought that it cost 6% of the peak. One run with the old threshold made 17.2M/s, just after 13.7 and 14.4 with the new. That was the host: in turn, the difference vanished.

| `--balance-above` | Peak, M/s |
| --- | --- |
| 1,000,000 | 12.8, 12.6, 12.7 |
| 2,000,000 | 12.1 |
| 3,500,000, which stays | 11.4 on a busy host, and 13.2 |

## The targets

| Target | Measured | |
| --- | --- | --- |
| Two copies at 6M/s inside 1 ms, low-level | 0.51 and 0.47 ms ([entry 250](250-spreading-the-copies.md)) | Met on a quiet host, and missed on a busy one |
| The same through the async client | It holds the rate, with 1.07 to 1.49 ms in its better runs and up to 23 on a busy host ([251](251-threads-that-wake-on-a-workers-core.md), [252](252-the-async-client-and-the-cache.md)) | **Missed.** Its threads are three quarters full, and no core is left for another |
| The C library at 6M/s | A closed loop of counters made 6.0M/s | **Not shown** inside the limits |
| A low-level peak of 18M/s | 11.4 to 14.4, and once 17.2 | **Missed** |
| Nine server cores at 6M/s | 14.7 by default. With `--workers 8`, 8.6 and a p99 of 0.87 ms | **Missed** by default, since workers that sleep miss the reply limit ([entry 138](138-what-a-wake-up-costs.md)) |
| 1.5 cores at 100,000 a second | Not tried again | **Missed** |
| 45 bytes to disk at the peak | Not measured at the peak. One starved worker, at a sixth of its peak rate, wrote 54 over 8 s and 81 over 60 s | **Not shown** |
| 75% of Valkey's memory for a player | 382 bytes just after load and 362 when idle, against 503: 76% and 72% | Met only when idle |

Our memory is the sum of `Pss` for 12 million players, in a development build. Valkey 9.1.0's is the growth of two masters' resident memory for 1.2 million, with no log.
Under load, the resident sizes add up to 440 bytes a player with one copy, and 560 to 750 with two. We did not find out what holds the difference.
