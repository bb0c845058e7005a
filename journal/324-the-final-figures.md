# 324. The final figures of 0.2.0

**The problem.** The figures of [258](258-the-figures-of-0-2-0.md) predate mirrors as the default, and the last work on speed. Valkey had not run in turn with them.

Two new 32-vCPU EPYC VMs each ran three rounds of true release builds, the old build's turn first. 60 GB was written to `/dev/shm` and removed beforehand ([322](322-a-long-run.md)).
Each build used its own generator, through `scripts/performance/rig.py`, and Valkey used the new one. Each shape had a fresh cluster, which its rows shared in the order below.
A peak is 5 s and a fixed rate 10 s, after 3 s of warm-up. Two copies' low-level runs at 6M/s are 20 s after 5. We had planned peaks of 10 s, and lacked the time.
These are all the runs. None had a wrong answer, an error or a rollback.

## Two copies on four nodes, in memory: `3bcbda47`

The vCPUs waited for the host 106 and 41 s in the first round's turns, 3 and 2 s in the second's, and 26 and 30 s in the third's. **That fell mostly on the rows with mirrors and on the rivals,** so the second round is the fair comparison.
Plain commands went to the fast cluster port from 12 threads, and tokens from ten, each with three couriers. Valkey is 9.1.0, as 48 masters with no log. The first round ran out of time before its last row.

| Run | Served, M/s | Reply p50, µs | p99 | p99.9 | Commit p99, ms | Server cores | GB | Stolen ticks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mirrors, low-level, 6M/s | 6.00, 6.00, 6.00 | 387, 299, 339 | 10879, 1199, 3775 | 110591, 12415, 10495 | 86, 78, 79 | 18.1, 18.5, 18.2 | 8.4, 8.6, 8.8 | 1883, 54, 1877 |
| Mirrors, async, 6M/s | 5.55, 6.00, 6.00 | 237567, 499, 511 | 2129919, 2111, 2175 | 2195455, 10879, 4479 | 95, 78, 79 | 17.8, 18.4, 18.2 | 8.9, 9.1, 9.3 | 714, 29, 454 |
| Mirrors, low-level peak | 6.75, 7.73, 8.21 | 647, 483, 639 | 33791, 29439, 24575 | 48127, 31743, 29695 | 87, 80, 83 | 18.2, 18.0, 18.2 | 8.9, 9.1, 9.3 | 245, 11, 121 |
| Mirrors, plain, 6M/s | 5.98, 6.01, 5.99 | 983, 343, 431 | 270335, 64511, 120831 | 290815, 176127, 178175 |  | 17.1, 17.3, 17.4 | 9.0, 9.1, 9.3 | 227, 12, 92 |
| Mirrors, plain peak | 6.02, 8.01, 7.02 | 671, 727, 831 | 53759, 30207, 33279 | 57855, 36863, 48127 |  | 18.1, 18.7, 18.6 | 8.9, 9.2, 9.3 | 302, 10, 176 |
| Mirrors, tokens' peak | 2.46, 2.48, 2.66 | 3231, 2399, 3263 | 30463, 77823, 31487 | 37887, 80895, 36351 | 77, 87, 79 | 18.5, 18.4, 18.6 | 9.3, 9.4, 9.5 | 19, 10, 57 |
| No mirrors, low-level, 6M/s | 6.00, 6.00, 6.00 | 211, 197, 207 | 1775, 623, 591 | 59903, 3263, 1935 | 79, 58, 66 | 17.6, 16.9, 16.9 | 8.6, 8.3, 8.2 | 282, 17, 36 |
| No mirrors, async, 6M/s | 6.00, 6.00, 6.00 | 407, 303, 339 | 1855, 951, 1295 | 15359, 5567, 6143 | 88, 79, 73 | 16.3, 17.3, 16.8 | 9.1, 8.8, 8.8 | 196, 22, 43 |
| No mirrors, low-level peak | 8.75, 11.90, 11.21 | 527, 467, 647 | 41983, 22271, 20223 | 82943, 49151, 31743 | 217, 87, 190 | 18.1, 18.5, 18.5 | 9.3, 9.1, 9.1 | 113, 5, 16 |
| No mirrors, plain, 6M/s | 6.00, 5.99, 6.00 | 279, 231, 291 | 540671, 266239, 10111 | 786431, 397311, 20479 |  | 17.2, 16.9, 17.8 | 9.1, 9.0, 9.0 | 56, 8, 27 |
| No mirrors, plain peak | 9.13, 9.00, 8.81 | 983, 543, 663 | 19199, 35839, 30463 | 52735, 52223, 48127 |  | 19.0, 18.9, 19.1 | 9.2, 9.0, 9.0 | 44, 8, 29 |
| No mirrors, tokens' peak | -, 4.51, 3.99 | -, 479, 519 | -, 52223, 69631 | -, 71679, 103423 | -, 95, 92 | -, 18.4, 18.3 | -, 9.0, 9.2 | -, 12, 29 |
| `496776a`, low-level, 6M/s | 6.01, 6.00, 6.00 | 339, 263, 255 | 32767, 2111, 1743 | 121855, 4415, 2719 | 168, 93, 101 | 17.5, 17.8, 17.8 | 7.0, 7.6, 7.4 | 4762, 66, 13 |
| Valkey's peak, six threads, no couriers | 2.81, 3.14, 3.55 | 3423, 2591, 2783 | 25343, 31999, 18431 | 70655, 42495, 31743 |  | 18.0, 18.9, 19.6 | 6.5, 6.5, 6.5 | 4014, 164, 77 |
| Valkey's peak, eight threads, two couriers | 3.26, 3.62, 3.46 | 2943, 2687, 3423 | 68607, 56319, 35839 | 78847, 89087, 64511 |  | 18.1, 17.6, 17.4 | 6.5, 6.5, 6.5 | 1866, 45, 2481 |

## One copy on disk: `45eabb9c`

This host was quiet: the vCPUs waited under 3 s in each turn.

| Run | Served, M/s | Reply p50, µs | p99 | p99.9 | Commit p99, ms | Server cores | GB | Stolen ticks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Low-level, 6M/s | 6.00, 6.00, 6.00 | 217, 211, 225 | 527, 483, 1167 | 2303, 783, 2655 | 58, 32, 49 | 14.3, 14.0, 13.9 | 5.6, 5.4, 5.6 | 37, 18, 19 |
| The same, `496776a` | 6.00, 6.00, 6.00 | 275, 253, 243 | 703, 543, 479 | 1567, 1279, 815 | 65, 60, 52 | 17.3, 17.2, 17.2 | 5.9, 5.8, 5.8 | 115, 22, 13 |
| Low-level peak | 13.19, 14.34, 12.40 | 655, 855, 391 | 19967, 9727, 27903 | 23807, 14335, 38399 | 114, 114, 109 | 17.1, 17.1, 17.0 | 6.0, 5.9, 6.3 | 23, 14, 19 |
| The same, `496776a` | 10.43, 11.09, 10.26 | 1487, 1295, 599 | 8703, 14207, 25087 | 24575, 28671, 27647 | 75, 88, 88 | 16.9, 16.8, 16.8 | 6.3, 6.3, 6.2 | 43, 15, 14 |
| Async peak | 8.01, 9.50, 8.08 | 483, 427, 507 | 975, 1151, 1407 | 2335, 5823, 10111 | 67, 71, 67 | 16.1, 16.7, 15.8 | 5.9, 5.9, 6.1 | 21, 7, 16 |
| The same, `496776a` | 3.73, 4.25, 4.32 | 4287, 3711, 3551 | 9087, 8575, 9599 | 13055, 12415, 13823 | 44, 49, 54 | 17.0, 17.0, 17.1 | 6.3, 6.3, 6.2 | 54, 19, 5 |
| Gateway tokens' peak, 14 threads | 3.68, 3.84, 3.55 | 7167, 6847, 7359 | 16127, 15487, 16639 | 20479, 19455, 21503 | 54, 59, 68 | 23.0, 23.4, 23.4 | 6.7, 6.7, 6.8 | 29, 11, 20 |
| The same, `496776a` | 2.24, 2.29, 2.30 | 12415, 12159, 12159 | 20479, 19967, 19455 | 23807, 22527, 22271 | 40, 53, 70 | 21.1, 21.3, 21.3 | 6.7, 6.8, 6.7 | 53, 20, 10 |
| `marketplace`, on a fresh cluster | 0.50, 0.50, 0.50 | 20223, 19711, 22271 | 34815, 34303, 74751 | 40447, 40447, 145407 |  | 17.2, 17.3, 17.3 | 2.8, 2.9, 3.1 | 12, 9, 17 |

| Also in those rounds | p50, ms | p99, ms |
| --- | --- | --- |
| The echo at 6M/s, for 3 s | 0.378, 0.382, 0.376 | 0.739, 0.729, 0.743 |
| A lone write with two copies on disk, at the session port | 2.40, 2.46, 2.41 | 3.34, 3.52, 3.66 |
| At the durable port | 2.34, 2.31, 2.33 | 3.86, 3.64, 4.14 |
| At a worker's port | 2.46, 2.21, 2.35 | 4.10, 3.87, 3.58 |

## What we learnt

[The manual](../docs/performance.md#goals) lists the goals met and missed.

- **Mirrors are dear.** In the quiet round they doubled both Rust APIs' reply p99, and took 35% off the low-level peak and 45% off the tokens'. The plain peak was lower too, by 11% there and more in the other rounds, which we have not explained.
- **Plain commands at 6M/s are far worse than in [280](280-sharing-redis-connections.md),** whose short runs had a p99 of 1.8 to 5.8 ms. Stolen time does not account for it.
  Here they followed a native peak on the same cluster, so shards may have been moving ([281](281-a-saturated-worker-looks-quiet.md)). We did not record the moves, so that is a guess.
- **One copy's third round missed** the reply limit and the chains' limit on a quiet host, where `496776a` met the first. That is not explained either.
- **Valkey works with couriers,** and gains little from them. A row took about 65 s, half of it to start and stop 48 masters, which would explain 280's timeout.
- **Some gains are the generator's.** The gateway's peak rose from 258's mostly by having 14 threads ([285](285-the-gateways-peak.md)), and the cluster ports' median fell by sharing connections (280).

**Not measured:** the cluster ports with one copy, the baseline `270fa7d`, the other workloads, two copies under load on disks, Valkey at a fixed rate or in other shapes, and a long run of the final build.

## Older figures, moved from the manual

Only the first two have been measured again, and most are single runs. `python3 scripts/performance PART` takes each, and [266c](266c-figures-of-earlier-builds.md) has many more. Redis is 7.0.15, as a cluster unless noted.
[235](235-beside-valkey-cluster.md) compares scripts, streams and messages with Valkey's.

| Measure | Tidemark | Redis | Part | Build |
| --- | --- | --- | --- | --- |
| 500,000 chains a second, of five writes each | p99 57 to 92 ms until committed | | None | [`73c3a6d`](213-the-speed-of-the-merged-tree.md) |
| A lone committed write, with two copies | 2.7 ms, or 1.8 ms with the files in memory | | `lone-write` | [Several](231-the-short-way.md) |
| Bytes for each stored player | 382, or 362 when idle | Valkey 9.1, 503 | None | [`51ddecf9`](254-the-roofline-again.md) |
| Bursts, churn, hot keys, wide hashes and values of up to 10 KB | Reply p99 0.34 to 0.56 ms | | `workloads` | [Several](253-traffic-that-we-did-not-plan-for.md) |
| A lone call from Rust | 61 µs | 103 µs, one server | `programs` | `577d340` |
| Durable port, pipelined `SET`s | 5.8M/s | 3.5M/s, with `appendfsync always` | `durable-port` | `577d340` |
| Fast port, unpipelined | 0.60M to 0.66M/s | 0.81M/s | `fast-port` | `38e054f` |
| Fast port, one connection with `-P 100` | 0.24M/s | 0.39M/s, one server | `fast-port` | `38e054f` |
| The same, to four machines 1.5 ms away | 13,000 to 19,000/s | 48,000 to 59,000/s, one server | None | `577d340` |
| TLS on every link, at 6M/s | Reply p99 0.55 ms | | `tls` | `d199e7d` |
| A wait for commit, on an idle cluster | p99 8 ms | | `quiet-wait` | `577d340` |
| A worker is killed at 6M/s | Nothing is lost. Its shards are back in 0.54 to 0.84 s | | `kill ordinary` | `577d340` |
| The whole cluster restarts | 2.6 to 3.0 s | | `footprint` | `10bbbb0` |

## A third machine: the plain port's stalls, and other workloads

This is `45eabb9c`. Plain commands ran at 6M/s for 8 s, on a fresh cluster with two copies each time (`cluster-port 2 10 6`). The host was busy in the first round.

| Reply p99, ms | Round 1 | 2 | 3 |
| --- | --- | --- | --- |
| The defaults | 373 | 143 | 61 |
| Without mirrors | 254 | 112 | 3.0 |
| And with `--balance-above 0` | 19 | 33 | 1.7 |

So the peak that went before was not the cause. The balancer's migrations seem to be much of it, and the rest is unexplained. A migration reloads its shard, and handing one over in memory is the thing to try next.

These ran once each for 10 s, with one copy on disk and the low-level client. No answer was wrong.

| Workload | M/s | Reply p99, ms | Commit p99, ms |
| --- | --- | --- | --- |
| `hot-keys` | 3.0 | 0.44 | 60 |
| `login-waves` | 2.8 | 0.52 | 39 |
| `wide-inventories` | 1.5 | 0.45 | 17 |
| `launch-day` | 2.9 | 0.46 | 69 |
| `short-visits` | 3.0 | 0.63 | **178** |
| `saved-games` | 1.3 | **10.5** | **590** |
