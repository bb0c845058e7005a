# 147. Measurements of earlier builds

These were the performance page until [shared memory](146-a-client-beside-its-cluster.md) changed the clients. Every native client here used TCP. Each name in backquotes is a part of `scripts/performance`.
[The page](../docs/performance.md) now has only the present build.

The machines were 32-vCPU virtual machines on shared hosts, one *Xeon* and several *EPYC*, and they also ran the load generator: 16
workers, 11 threads and 2 I/O threads, which were the defaults until `1b8472b`. The *echo* is a separate C++ program, not in this repository, whose 16 workers
only send back what 11 threads give them. Unless it says otherwise, a figure is from **one run of `10bbbb0` on the Xeon**, on a day when
its host was quiet. The hot path has hardly changed since `d199e7d`, whose limit on the same machine was 12M/s: the difference is the host's. We ran the parts named below, one by one. [Journal 39](39-the-first-measurements.md) has the first build's figures.

## At f240d92

`f240d92` ran in turn with `13c9553` on one EPYC, three times, for 4 s a run. Its generator has 10 threads and 3 I/O threads.
**It is 1.1 to 1.3 times as fast, and the target of 1.5 times is missed.** [Journal 134](134-half-as-fast-again.md) says what limits it.

| Low-level API | `13c9553` | Now |
| --- | --- | --- |
| The highest rate inside reply p99 1 ms and commit p99 150 ms, M/s (`limit`) | 7.8, 9.4, 10.5 | **10.3, 10.2, 12.0** |
| Reply p99 there, in µs | 567, 591, 919 | 631, 583, 927 |
| Commit p99 there, in ms | 73, 73, 73 | 70, 72, 76 |
| `actions_taken_over` there | 11,824; 28,496; 480,432 | 42,016; 159,632; 420,784 |
| Peak, M/s | 10.4, 12.5, 11.0 | 14.8, 13.5, 14.1 |
| Peak with four workers, which shows the server's speed (`SCALE=0.2`, `shares`) | 5.8, 4.8, 5.6 | 5.4, 6.4, 6.3 |
| Peak with two generator threads (the same) | 2.9, 2.5, 2.7 | 2.6, 2.6, 2.9 |

These are single runs of builds shortly before it.

| Target | Measured | |
| --- | --- | --- |
| Inside the limits at 6M/s beside two busy programs ([journal 135](135-cores-follow-the-load.md)) | Reply p99 743 µs, commit p99 71 ms | Met |
| Bursts of log-ins (`workloads launch-day`): p99.9 under 3 ms ([journal 140](140-a-migration-is-a-stall.md)) | 2.7 ms, from 9.3 | Met, narrowly |
| Hot keys that move (`workloads hot-keys`): the same | 0.82 ms, from 14 | Met |
| A stored player in 390 bytes, which is two thirds of Valkey's ([journal 141](141-bytes-for-each-player.md)) | 415, and 410 with `--max-memory` | **Missed** |

The rest are single runs of `577d340`.

| Part, and target | Measured | |
| --- | --- | --- |
| The C library | 0.58M/s on one thread, and 2.7M/s on eight | |
| `durable-port`: 2M `SET`s a second, and more than Redis Cluster with `appendfsync always` | 5.8M/s, against 3.5M/s | Met |
| There, a read of an unwritten key as quick as on the fast port | 167 µs, against 175 | Met |
| `kill ordinary` at 6M/s: nothing lost, and the shards back in 1 s | No rollback; 0.78 to 0.98 s at `554cbe7`. [Other faults](#killing-a-worker-at-6ms) take longer | Met |

Across real machines, `redis-benchmark -c 1 -P 100 -r 1000000 -t set` ran three times against four nodes of two cores with two copies, where a round trip took about 1.5 ms.
It got 13,000 to 19,000 a second on the fast port, 4,300 to 6,500 on the durable port, and 240 to 560 on the session port. One Redis server got 48,000 to 59,000.

## Waiting for a commit, bytes written, and large values

These are of `54f2435`, on quiet EPYCs unless a row says otherwise. Journals [125](125-fewer-bytes.md) to [128](128-a-process-for-each-shard.md) have every run.

| Part, and target | Measured | |
| --- | --- | --- |
| `quiet-wait`: p99 5 ms | 4.6, 5.1 and 4.4 ms with pauses; 5.7, 7.8 and 5.6 back to back. `13c9553` took over 40 | **Missed**, narrowly |
| `busy-wait 6`: purchases' p99 25 ms | 30.6, 27.8 and 26.9 ms, against 69 at `13c9553` | **Missed**, narrowly |
| What that costs at 6M/s | 80 bytes an operation and 1,400 flushes a second, against 42 and 390 with `--min-checkpoint-ms 50` | |
| `busy-wait 0`: bytes an operation at the peak | 45, against 58 at `13c9553`, in one run each | |
| `layout 128 6`: reply p99 within twice the echo's | 3.2 and 4.9 ms. On a shared machine 2.1 ms, against the echo's 6.2 | Met |
| `bursts`: large values at half the disk's speed | Not measured. Offered about three times its speed, commit p99 was 1.3 to 1.7 s and small writes waited 1 s, against 3 to 4 s and 8 to 10 s at `13c9553`. With `big-spikes` they waited 5 s | Unproved |

## The targets

| Target | Measured | |
| --- | --- | --- |
| The most inside reply p99 1 ms and commit p99 150 ms | **14M/s** on the Xeon, three times in three. 11M/s on an EPYC, twice in three | |
| 6M/s for 10 minutes, p50 ≤ 300 µs, p99 ≤ 1 ms, p99.9 ≤ 3 ms, commit p99 ≤ 100 ms | 161 µs, 279 µs, 351 µs, 60 ms | Met |
| 12M/s inside 1 ms and 150 ms | 263, 439 and 299 µs; 65, 67 and 70 ms | Met on the Xeon. **Missed** on the EPYCs in five runs of six |
| Three times Redis Cluster inside 1 ms | 14M/s against 1M/s. Their peak is [2.5 to 3.75M/s](#against-redis-cluster) | Met |
| Memory at most 70% of Redis's | 68% at the peak of ten minutes, and 63% idle | Met |
| Disk at most three times a snapshot | 2.4 times | Met |
| Whole restart within 10 s | 2.6 to 3.0 s | Met |
| After a kill, other shards within 100 ms | 27 and 20 ms | Met |
| The killed shards within 2 s | 0.7 s, the largest board's too | Met |
| p99 back under 1 ms within 5 s | 0.8 and 0.9 s | Met |
| The gateway at 70% of Redis Cluster | 79% for `SET`, 77% for `GET` | Met on 32 cores |
| No cliff on other traffic | Each holds its rate. One has reply p99 1.1 ms | No cliff |

## Reply time against rate

![Reply time against rate](latency.svg)

For 15 s each: `sweep 6 8 10 12 12 12 0` on one cluster, `sweep 14 14 14 15 15 15` on another, and `echo 6 12`. The plot has each rate's first run.

| Offered | Reply p50 µs | Reply p99 µs | Reply p99.9 µs | Commit p99 ms | Echo p50 / p99 µs |
| --- | --- | --- | --- | --- | --- |
| 6M | 131 | 219 | 323 | 61 | 248 / 519 |
| 8M | 167 | 395 | 535 | 62 | |
| 10M | 143 | 233 | 411 | 65 | |
| 12M | 161, 203, 169 | 263, 439, 299 | 359, 591, 519 | 65, 67, 70 | 228 / 465 |
| 14M | 221, 213, 165 | **499, 559, 319** | 631, 2,207, 695 | 74, 74, 67 | |
| 15M | 193, 201, 161 | 355, 363, **12,415** | 607, 639, 35,839 | 70, 83, 98 | |
| Closed loop: **16.3M** | 895 | 1,871 | 3,359 | 84 | |

On a busier day, `d199e7d` had p99s of 815 to 959 µs at 12M/s on this machine, and could not serve 14M/s. Expect that of this build too.

Tidemark beats the echo at 6M because its threads [share connections](09-sharing-connections.md), and the echo's do not. Its
servers use about 16.5 cores at all these rates, since busy workers spin.

**What limits it** is processor time, in the workers and the generator alike. A request takes a worker about 550 ns, or up to twice that when
the host is running something else on the same physical core. So the limit moves with the neighbours, between about 11M and 15M, and just above it
a queue grows. [Journal 61](61-the-tail.md) has the traces. A generator thread that falls behind has its overdue actions taken
over by the others, with their due times, so the generator's own stalls count for less than they did before that entry.

## Ten minutes

`footprint 600`, at 6M/s. Reply p50 / p99 / p99.9 were 161 / 279 / 351 µs, and commit p99 was 60 ms. All 600 seconds had a p99 under 1 ms.

Memory was 469 bytes a player at its peak, 438 when idle, and 465 after a restart. Redis took 692 under the same job, on an earlier day. What a slow disk piles up
is kept until a worker is idle, so a bad day would use the slack. The files reached 7.4 GB, beside 3.15 GB of snapshots.

## Against the baseline

In turn on one EPYC, three times, for 15 s a rate (`sweep` with each build). Its host was busy during the first round: the echo's p99 at 6M/s was
4.0 ms then, and 0.69 ms in the other two.

| Build | Offered | Reply p50 µs | Reply p99 | Commit p99 ms |
| --- | --- | --- | --- | --- |
| `baseline` | 6M | (served 5.05M), 1,167, 1,039 | 3,801, 126, 100 ms | 225, 201, 209 |
| `10bbbb0` | 6M | 249, 225, 235 | 6,271, **439, 431 µs** | 133, 70, 69 |
| | 10M | 459, 319, 311 | 4,351, 663, 727 µs | 100, 83, 90 |
| | 11M | (served 10.8M), 379, 327 | 1.1 s, **887, 991 µs** | 99, 94, 90 |
| | 12M | (served 10.0M), 559, 371 | 4.2 s, 71 ms, 1.1 ms | 129, 102, 110 |

On another EPYC, `6cccd42`, which lacks two small fixes to the coordination, had p99s of 415, 439 and 415 µs at 6M/s against the baseline's 207, 307 and 73 ms. At 10M/s it had 959,
599 and 527 µs, and at 12M/s 23 ms, 1.3 ms and 743 µs.

On a third, earlier, against the build before journals 57 to 61. The host was busy during the first run of the older build.

| Build | At 8M: p50 µs | p99 | p99.9 | At 11M: served | p99 |
| --- | --- | --- | --- | --- | --- |
| `bba3b29` | (served 5.6M), 219, 181 | 5.8 s, 975, 615 µs | 5.9 s, 7.1, 8.8 ms | 10.6, 10.3, 11.0M | 1,671, 1,884, 451 ms |
| `136fe72` | 287, 315, 267 | 615, 799, 511 µs | 1.8, 2.4, 0.8 ms | 11.0M each time | 205, 40, 15 ms |

So that work bought the tail, and cost about 90 µs at the median.

## Against Redis Cluster

Redis 7.0.15 and Valkey 9.1.2 under the same generator and workload, in single runs of 6 s on one EPYC (`BENCH_FLAGS="--io-threads 0"`, `redis MASTERS THREADS AOF MILLIONS…`). Masters and threads are pinned,
and each of the three largest leaderboards has a master of its own. Each cell has the reply p99, and then `actions_taken_over`, which is always 0 in a closed loop.

| Server | Masters + threads | AOF | 1M/s | 2M/s | Closed loop |
| --- | --- | --- | --- | --- | --- |
| Redis | 22 + 8 | `everysec` | **815 µs**; 40,532 | | 2.49M/s |
| Valkey | 22 + 8 | `everysec` | **807 µs**; 45,528 | 53 ms; 775 | |
| Valkey | 22 + 8 | `rewriting` | 307 ms; 34,653 | | 1.62M/s |
| Valkey, with `SERVER_THREADS=3 HOT_BOARDS=1` | 7 + 8 | `everysec` | 2.8 s; 161,139 | | |

On the Xeon, Valkey 8.0.1 with no AOF had a p99 of 4.9 ms at 2M/s and a peak of **3.75M/s**. With a twentieth of the players, and an AOF, its peak was 7.5M/s. What limits both is the master with the largest
leaderboard. No rate between 1M/s and 2M/s was tried, and only a few shapes, so their best is not proved. [Journal 109](109-redis-and-valkey-again.md) has every run.

## The clients that applications use

The parts `client async`, `client resp`, `programs`, `fast-port` and `durable-port` take these measurements. The figures are **runs of 1 to 3 s**, and each run is shown. Those on an EPYC are of `01b88b9`.
Those on the Xeon are of `0ea3598`, and that machine was running other things. Journals [136](136-shared-memory-and-naps.md), [137](137-where-token-sessions-stop.md) and
[145](145-the-async-client-at-six-million.md) have the rest.

| Client and target | Tidemark | Redis | |
| --- | --- | --- | --- |
| Async Rust: the main job at 6M/s, with reply p99 1 ms | EPYC: p99 895 µs, commit p99 51 ms, and a peak of 6.6M/s. Xeon: p99 30 ms, when the low-level client had 76 ms | | Met once, on an idle machine |
| A plain tokio program at 3M/s, with 4,000 tasks | EPYC: 3.4M and 3.8M/s. Xeon: 6.3M/s | | Met. With 16,000 tasks, EPYC: 2.0M and 2.4M/s |
| Its lone call, within 1.5 times Redis's | Xeon: 45 µs | 63 µs | Met |
| Tokens: the main job at 6M/s, with reply p99 1 ms | With a million sessions, a peak of 3.3M/s on an EPYC and 3.6M/s on the Xeon. 4.4M/s with `up --workers 10` and `--threads 9`. At 1M/s, p99 2.8 and 8.5 ms | | **Missed** |
| Fast port, `redis-benchmark -c 1 -P 100`: as one server | Xeon: 0.54M, 0.55M/s | 0.41M to 0.45M/s | Met |
| Fast port, `-c 50 -P 16`: as one server | Xeon: 1.63M, 1.45M/s | 0.52M, 0.53M/s | Met, on 16 cores against one |
| Fast port, unpipelined: as Redis Cluster | Xeon: 1.34M, 1.29M/s, and 0.89M/s just before `0ea3598` | 1.29M/s, beside the 0.89M | Not shown: the runs in turn were behind |
| Durable port, `-P 1000` on 512 connections: 2M `SET`s a second | Xeon: 10.5M/s | | Met |

A token's command takes a gateway thread about 1.5 µs, and one connection is served by one thread, so spread a heavy load over several. Replies keep their order, so a pause of any
one worker delays everything on a pipelined connection.

## Server cores

On EPYCs, with 16 workers, for about a second each. [Journal 138](138-what-a-wake-up-costs.md) has what was tried. A cluster with little to do should run fewer workers.

| Target | Measured | |
| --- | --- | --- |
| 6M/s inside the limits on 9 cores | 17 cores while the workers poll. While they sleep, 10 cores, with a p99 of 2 to 3 ms. On a quiet Xeon, once, 8.6 cores and 407 µs | **Missed** |
| 100,000 a second on one | 4.1 | **Missed** |
| Plain `redis-benchmark` on two | 3.2, or 1.5 with `--gateway-threads 1` | **Missed** |
| Within a container's CPU quota | Never throttled under quotas of 4, 8 and 16, at loads that took up to 85% of them | Met |

## The session port, on an older build

On the session port, `gateway` runs sixteen redis-benchmark processes with 32 connections each, and a Python loop for the sessions.
[Journal 60](60-the-gateway-waits-less.md) has three alternating rounds.

| | Tidemark | Redis Cluster |
| --- | --- | --- |
| `SET`, `GET`, unpipelined | 1.25M, 1.30M/s | 1.59M, 1.70M/s |
| `SET`, 16 deep, to one slot | 9.5M/s | 4.3M/s |
| The same, to any slot | 1.9M/s | |
| Token sessions, and connection sessions | 1.19M, 1.29M/s | |
| A lone client's median | 71 µs | 63 µs |
| Under one process: operations a second, and server cores | 129,000, **16.7** | 83,000, 1.3 |

On 8 and 16 cores it reached only 65 to 70% of Redis, in single runs of an earlier build.

## Killing a worker at 6M/s

`kill`, in three runs of `554cbe7` on an EPYC, with one copy. **None of the 21 faults cost a rollback or an operation.** Shards are probed through the gateway every 5 ms.
Each p99 is that of the worst tenth of a second. In the second before a fault, reply p99 was 0.5 to 2.4 ms on that host.

| Fault | Last shard back (target 1 s) | Commit p99 (150 ms; 900 for a hang) | Other shards' reply p99 |
| --- | --- | --- | --- |
| `kill -9` of one worker, six times | 0.78 to 0.98 s | 82 to 97 ms | 0.7 to 2.1 ms |
| Of the one with the largest board | **1.07**, 0.95, **1.21 s** | 123, 94, 105 ms | **37**, 0.8, **38 ms** |
| Of four at once | **1.93, 1.62, 1.62 s** | 133, 114, **156 ms** | **10, 34, 35 ms** |
| Killed by the kernel, for memory | **1.15**, 0.90, **1.33 s** | 116, 86, 135 ms | 3.8, 2.6, 6.6 ms |
| Paused, and killed half a second later | 1.74, 1.33, 1.79 s | 688, 602, 651 ms | 387, 5.9, 12 ms |
| Its event loop hangs, likewise | 1.78, 1.33, 1.88 s | 709, 651, 692 ms | 477, 9.3, 459 ms |

In the last two rows the worst moment is when commits resume, probably because a session that has waited for a purchase then sends what fell due meanwhile.
[Journal 112](112-what-a-kill-does-to-the-others.md) has the causes that were found.

With two copies (`kill-with-copies`), **6M/s was not measured**. Three nodes then share one disk. No answer was wrong in three tries, but the recoveries overran the script's three seconds
for each fault, and their times were not kept. At 1.5M/s (`SCALE=0.25`), in a debug build on an overloaded machine, six faults of five kinds cost no rollback and no operation.

What being ready for a kill costs (`recovery-cost`, 8 s a run, in turn):

| `--on-crash` | Highest rate, M/s (target: within 5%) | Bytes a player (within 2%) |
| --- | --- | --- |
| `recover` | 11.7, 14.3, 14.0 | 445, 448, 448 |
| `rollback` | 13.4, 13.9, 13.6 | 440, 439, 441 |

The host was busy during the first pair. The median rates differ by less than the noise, and the median memory by 1.9%.

At `d199e7d`, with 16 realms (`realm-kill`), only the four that had a shard on the killed worker lost anything. It was four and not one because shards had migrated.
With four nodes and one disk frozen for 3 s (`realm-freeze`), commit p99 in the twelve realms on other disks was 88 to 91 ms, against 68 normally.
In the four on that disk it was 3.1 s.

## Chains

[`marketplace.toml`](../workloads/marketplace.toml) offers 500,000 sales a second, each a chain of five writes. In three runs on an EPYC all were served, with a p99 to the
committed answer of 46, 38 and **53** ms, against a target of 50. On a quiet cluster it was 7 ms. [Journal 154](154-half-a-million-chains.md) has the commands.

## Other traffic

For 20 s each (`workloads`). Each was served in full.

| Workload | Rate | Reply p50 / p99 / p99.9 µs | Commit p99 ms | Resident GB |
| --- | --- | --- | --- | --- |
| `big-values` | 0.24M | 233 / 559 / 3,071 | 117 | 8.3 |
| `commit-waits` | 3.0M | 133 / 1,087 / 3,135 | 60 | 5.4 |
| `hot-keys` | 3.0M | 129 / 315 / 3,455 | 63 | 5.6 |
| `login-waves` | 2.8M | 169 / 343 / 911 | 73 | 5.6 |
| `one-board` | 1.0M | 129 / 237 / 403 | 56 | 2.3 |
| `realms` | 6.0M | 131 / 217 / 299 | 62 | 5.6 |
| `short-expiries` | 4.0M | 109 / 279 / 387 | 62 | 5.4 |

`big-values` logs 600 MB a second before snapshots, which is [near the limit of these disks](59-compaction-and-the-commit-tail.md).
At 400,000 a second they fall behind, and commits take seconds.

| The main job, otherwise, at `d199e7d` | Measured |
| --- | --- |
| Offered 30M/s for 30 s (`overload`) | 13.6 to 14.2M/s in each fifth of the run, in 5.4 to 5.6 GB, with commit p99 98 ms |
| A process for each shard (`layout 128 1 0`) | Reply p99 1.8 ms at 1M/s. Peak 7.0M/s, in 9.1 GB |
| TLS on every link (`tls`) | At 6M/s, reply p50 279 µs and p99 551 µs. Peak 12.5M/s |
