# 283. `valkey-benchmark --cluster`, and large values

**The problem.** No stock client had been timed at the cluster ports. On a crowded machine, the worst gap was in pipelined values of 20 KB: a `GET` took 14.7 µs of server time against Valkey's 3.5, and a `SET` 102 against 53.
A command over 8 KiB went the usual way. A reply over 16 KiB was first tried the short way, refused, and asked for again.

**The change.** Both limits are now 64 KiB, which is the most that a request may have without reserving room. A round ends at 64 KiB of requests, or at as many calls as would fill that with replies like the last round's.
It was not timed alone.

**Measured** after it, once each, on the machine of [280](280-sharing-redis-connections.md): four workers, or four Valkey masters that sync each second, with files in memory, under
`valkey-benchmark --cluster -r 2 --threads 12 -c 96`. That tool's clock ticks four times a second, and a run took one to four, so the rates are coarse.

| Value, and pipeline | Command | Thousands a second: Tidemark, Valkey | p99, ms | Server µs for each |
| --- | --- | --- | --- | --- |
| 32 bytes, 1 | `SET` | 266, 246 | 0.61, 0.73 | 14.6, 15.5 |
| | `GET` | 319, 290 | 0.54, 0.62 | 12.6, 13.6 |
| 32 bytes, 32 | `SET` | 2,902, 1,997 | 1.3, 2.4 | 1.5, 1.9 |
| | `GET` | 2,903, 3,187 | 1.0, 1.4 | 1.3, 1.1 |
| 4 KiB, 1 | `SET` | 199, 177 | 1.3, 1.0 | 25.5, 29.8 |
| | `GET` | 228, 228 | 0.70, 0.74 | 17.4, 17.2 |
| 4 KiB, 32 | `SET` | 398, 398 | 6.1, 2.8 | 14.5, 13.6 |
| | `GET` | 1,433, 1,431 | 3.6, 2.6 | 2.7, 2.8 |
| 20 KB, 8 | `SET` | 99, 99 | 6.6, 2.3 | 63, 46 |
| | `GET` | 357, 447 | 2.8, 2.6 | 9.7, 13.8 |

With so few keys nothing misses the cache, so prefetching gains nothing and the two are about level. **The worst gap left is the p99 of large pipelined writes, at two to three times.** Their time goes to copies for the log, the
tail and the undo record, to hashes, and to fresh pages.
