# 287. The cores again

**Problem.** The goals are 9 server cores at 6M/s and 1.5 at 100,000 a second, with default settings and a reply p99 under 1 ms. **Both are still missed.**

These are single runs of 2.5 s on a quiet 32-vCPU EPYC, with one copy, a quarter of the players and the low-level client. The naps are in the commit "Try workers that nap between batches over TCP".

| At 6M/s | Server cores | Reply p50 / p99, µs |
| --- | --- | --- |
| **The pinner decides who polls** | 17.2, and 13.0 in another run | 157 / 383, and 199 / 447 |
| Workers never poll | 12.1 | 279 / 607 |
| And begin a batch at most every 150 µs | 13.1 | 323 / 599 |
| Every 200 µs | 11.6 | 399 / 615 |
| Every 300 µs | 10.7 | 567 / 887 |

| At 100,000 a second | Server cores | Reply p50 / p99, µs |
| --- | --- | --- |
| `6bf4d859` | 4.3 | 95 / 221 |
| **With a standing timer,** and [entry 286](286-timing-small-changes-in-noise.md)'s changes | 3.7 | 102 / 243 |
| And a batch at most every 300 µs | 3.6 | 379 / 727 |
| Every 700 µs | 2.4 | 1,007 / 1,535 |
| No naps, and `--workers 2` | 1.6 | 67 / 411 |

**What was kept.** [Entry 138](138-what-a-wake-up-costs.md) saved 0.6 cores by waiting with no timeout, which is not safe. A worker now keeps one `timerfd` set, and sets it again only when it rings or a deadline comes earlier.
Timed alone, on cores that never fell idle, that took 3.9% off a lightly loaded worker.

**What was not.** Naps reach neither goal inside the limit, and spend the slack that two copies and mirrors need. Never polling held the limit here, but missed it on busy hosts in entry 138.

**What would do it.** At the low rate nearly every request wakes a worker with cold caches, and 60% of its time is the kernel's. Only fewer workers help. Gathering shards onto two workers while the load is low would leave a burst waiting for reloads, so we did not build it.
