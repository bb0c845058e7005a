# 924. Each target of the main job, and what stops it

Three rounds of `scripts/performance main-job 6` on a fresh machine of 32 EPYC vCPUs, with two copies, default settings and files in memory. 17b4b48b ran first in each, and then 7b299fe5. The generator found no wrong answer.
The host withheld under one processor-second from each run, but for the starred ones: 16 from Valkey's, 68 from the tokens', and 1 and 2 from the native ones. Over whole rounds it was 89, 2.2 and 1.0 s for 17b4b48b, and 2.6, 1.2 and 1.1 for ours.
Each round ran `reactor` twice, once with `--threads 8`, which at 6M/s is the default anyway.

| | 17b4b48b | Now | Target | Met |
| --- | --- | --- | --- | --- |
| Native at 6M/s: reply p99, ms | 14*, 55*, 1.9, 1.8, 1.2, 8.3 | 1.44, 1.08, 1.17, 1.00, 0.93, 0.84 | 0.8 | No |
| Its commit p99 | 56*, 84*, 39, 93, 23, 90 | 57, 42, 53, 43, 28, 28 | 100 | Yes |
| Async: reply p99 | | 13, 13, 561 | 0.8 | No |
| Its commit p99 | | 156, 131, 121 | 100 | No |
| Plain: reply p99 | | 0.94, 0.87, 0.92 | 0.8 | No |
| Native peak, M/s | 6.80*, 7.06, 7.67 | 9.44, 8.51, 10.01 | 1.5 times | No: 1.39, 1.21, 1.31 |
| With 8 threads, not 10 | 6.98*, 7.03, 8.99 | 9.91, 10.88, 11.35 | | 1.42, 1.55, 1.26 |
| Plain peak, and Valkey 9.1's | Valkey: 2.67*, 3.08, 3.70 | 8.23, 8.56, 8.46 | 3.5 times | No: 3.1, 2.8, 2.3 |
| Tokens' peak | 2.11*, 2.46, 2.52 | 3.61, 4.12, 4.02 | Twice | No: 1.7, 1.7, 1.6 |
| Tokens at 3M/s: reply p99, ms | 696*, 336, 180 | 2.13, 1.29, 1.58 | 1 | No |
| One request each, 200 and 5,000 connections: thousands a second for each core | Valkey with a log: 73, 57 | 63, 56 | 1.5 times Valkey with a replica | Not timed so |
| `saved-games`: commit p99, ms | | 77 | 150 | Yes, in one run |
| Its reply p99: all, and small requests | | 3.14, 3.15 | Small ones do not wait | No |

`saved-games` was `scripts/measure.sh --nodes 4 --copies 2 -- workloads/saved-games.toml --seconds 12 --warmup 4`. `one-request` has eight servers and plain commands, and its answers are not checked.

**Not timed:** C on the main job, three quarters of the peak, a bare echo, and tokens with one request each. `orders` and tokens through a gateway were cut off by the time limit.

## What stops each

| Target | What stops it | Measured |
| --- | --- | --- |
| Native and plain p99 | Batching: the median is already 0.34 to 0.43 ms, and 0.28 to 0.30 for plain commands. Pauses and the backlog after them do the rest | [920](920-where-the-main-jobs-time-goes.md). With workers that always poll, native ticks had 0.81 ms ([923](923-a-gap-between-blocks.md)) |
| Async | Its generator needs 10 threads and more, which leaves the background too few cores | 923: 1.3 ms when that is kept off the loops' cores, and followers fall behind |
| The native peak | The machine is full | Two fewer generator threads gain 5 to 28%. No followers gain 19% or more ([902](902-what-followers-cost-the-peak.md)) |
| The plain peak | At Valkey's 3.1M/s the target leaves 1.47 µs a command | Running and parsing take 1.34, before any packet ([922](922-the-main-job-with-followers.md)) |
| Tokens | Twice the peak leaves 3.2 µs | They take 2.8, and sockets over 1 (922) |
| One request each | A read and a write for each request, and the mirror's packets | We take 16 to 18 µs, and Valkey 14 to 18. A write and a read are 13 (920) |
| Small requests among large | They share connections and turns with the large ones | Their p50 and p99 equal everybody's. Not traced |

## With an archive, and while machines fail

`archive 6 with` ran twice. At 6M/s reply p99 was 1.18 and 0.94 ms, commit p99 48 and 31, and the lag at most 1.2 s. The peaks were 7.66 and 9.31M/s, with commit p99 of 291 and 144 ms.

`machine-failures 2` killed nodes 0 and 1 in turn, each with its member of etcd, for 20 s. It served 6.00M/s, and no session lost anything. Commit p99 was 79 ms, and the longest 114.
Reply p99 was 166 ms and the longest 1.0 s. The median tick had 2.7 and 2.2 ms, so only 3 ticks of 1,200 were inside both limits. Memory was 13 GB at each minute's end.
Its first form had no etcd, so the only coordinator died with node 0, and replies waited for the whole 20 s.
