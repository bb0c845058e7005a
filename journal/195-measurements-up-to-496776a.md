# 195. The measurements up to 496776a

The page on performance had gained a section for each build, so a reader could not tell which figures were current. This is that page as it stood, with every run and verdict.
[docs/performance.md](../docs/performance.md) now has today's figures, and the older ones that a user still needs.

    cargo build --release && python3 scripts/performance everything    # about an hour; with no argument it lists its parts

The job is [workloads/tidewater.toml](../workloads/tidewater.toml): 12 million players, 128 shards, one copy, 50 ms checkpoints
synced to disk, open loop, every answer checked. No run here had a wrong answer. [bench.md](../docs/bench.md) defines the figures.

The machines were 32-vCPU virtual machines on shared hosts, one *Xeon* and several *EPYC*, and they also ran the load generator: 16
workers, 11 threads and 2 couriers, which are the defaults. The *echo* is a separate C++ program, not in this repository, whose 16 workers
only send back what 11 threads give them. Unless it says otherwise, a figure is from **one run of `10bbbb0` on the Xeon**, on a day when
its host was quiet. The hot path has hardly changed since `d199e7d`, whose limit on the same machine was 12M/s: the difference is the host's. We ran the parts named below, one by one. [Journal 39](39-the-first-measurements.md) has the first build's figures.

## What the bug fixes cost

Two builds with [the fixes](README.md#bugs) ran in turn with `253b789`, three times each, on 32-vCPU EPYCs (`sweep 6 0`, and `kill ordinary`). `5445e10` has the fixes of classes A to C as they first
landed, and `a4da6d5` has nearly all of the fixes for the first list of bugs. No run had a wrong answer, an error or a rollback. The second host was overloaded by other tenants in every run but the last, which was `a4da6d5`'s.

| | `253b789` | `5445e10` | `253b789` | `a4da6d5` |
| --- | --- | --- | --- | --- |
| Reply p99 at 6M/s, in ms | 1.28, 0.92, 0.50 | 3.71, 0.65, 0.50 | 5.76, 1.31, 9.98 | 4.93, 2.18, 0.60 |
| Commit p99 there, in ms | 62, 65, 58 | 109, 70, 57 | 110, 81, 125 | 118, 98, 68 |
| Memory there, in GB | 5.98, 6.02, 5.95 | 5.77, 6.04, 6.11 | 5.95, 6.06, 5.84 | 5.70, 5.93, 6.09 |
| Peak, in M/s | 9.93, 10.51, 11.45 | 9.72, 10.61, 12.18 | 8.92, 7.48, 9.13 | 7.62, 8.03, 11.53 |
| Reply p99 at the peak, in ms | 5.3, 6.3, 8.7 | 6.7, 19.7, 16.1 | 14.5, 10.9, 13.6 | 12.4, 12.2, 19.5 |
| Commit p99 at the peak, in ms | 90, 93, 88 | 111, 105, 96 | 137, 137, 126 | 135, 139, 150 |
| A killed worker's last shard is back, in s | | | 1.59, 0.89, 0.78 | 1.06, 1.25, 0.94 |

Every run served 6 million operations a second. The peak rate and the memory are within the noise. **At the peak, reply and commit times are worse:** on the quieter host, reply p99 by 1.3 to 3.1 times and commit p99 by 8 to 21 ms.
We did not look for the cause. Two copies, the Redis protocol and the loss of a machine were not measured on real processes. In the simulator, fencing after the loss of the leader's machine takes up to 1.4 s, where it took 0.9.

`7d9f33a`, which has many later fixes, ran in turn with `253b789` on an idle 32-vCPU machine (`sweep 6 0`). Both served 6 million operations a second in every run, with about 6.1 GB.

| | `253b789` | `7d9f33a` |
| --- | --- | --- |
| Reply p99 at 6M/s, in ms | 1.1, 2.1, 1.6 | 1.2, 1.5, 1.7 |
| Peak, in M/s | 12.9, 12.3, 13.2 | 12.3, 12.0, 12.9 |
| Commit p99 at the peak, in ms | 115, 90, 86 | 105, 150, 145 |

`acc411f` was measured in the same way, and both builds again served 6 million in every run. **One run of `acc411f` had a reply p99 of 3.5 s,** and its cause was not found. More runs were then made at that rate alone.

| | `253b789` | `acc411f` |
| --- | --- | --- |
| Reply p99 at 6M/s, in ms | 39.9, 0.84, 0.58, 0.66 | 0.65, **3,539**, 0.62, 0.69, 0.66, 0.82 |
| Commit p99 there, in ms | 120, 65, 63, 72 | 75, **729**, 71, 76, 82, 83 |
| Memory there, in GB | 5.9 to 6.2 | 6.0 to 6.8 |
| Peak, in M/s | 12.3, 12.8, 12.3 | 12.1, 12.8, 10.9 |
| Reply p99 at the peak, in ms | 13, 13, 7 | 21, 17, 14 |

`539d363` ran in turn with `253b789` on an idle machine too, and both served 6 million in every run. **Its peak was 5 to 16% lower, and its reply p99 there was about twice as high.** We did not look for the cause.

| | `253b789` | `539d363` |
| --- | --- | --- |
| Reply p99 at 6M/s, in ms | 0.80, 1.34, 0.58 | 1.95, 0.55, 0.98 |
| Commit p99 there, in ms | 82, 79, 63 | 141, 64, 79 |
| Memory there, in GB | 6.06, 6.02, 5.96 | 6.19, 6.09, 6.11 |
| Peak, in M/s | 10.79, 10.84, 10.98 | 9.02, 10.17, 10.40 |
| Reply p99 at the peak, in ms | 16, 13, 9 | 27, 25, 23 |
| Commit p99 at the peak, in ms | 170, 164, 130 | 162, 154, 172 |

## `577d340`, and each client

This section and those after it describe builds from before the fixes, and "this build" in them is `577d340`. Here, `577d340` and the builds just before it ran in turn with `13c9553`, on several EPYCs.
**This build is no faster, and its peak may be a tenth lower.** On the slow host, 6M/s was near the limit of both. Why its tail was so much worse there was not found.

| Low-level API | `13c9553` | `577d340` |
| --- | --- | --- |
| Reply p99 at 9M/s, in µs (`bench --rate 9000000 --seconds 6`) | 2,015, 799, 879 | 2,559, 783, 847 |
| Commit p99 there, in ms | 81, 73, 75 | 74, 70, 69 |
| Reply p99 at 7M/s, in µs (`bench --rate 7000000 --seconds 6`) | 1,167, 455, 499 | 711, 575, 615 |
| Commit p99 there, in ms | 74, 70, 68 | 58, 55, 57 |
| Peak, M/s, against `8181486` (`bench --rate 0 --seconds 6`) | 10.9, 12.4, 12.2 | 10.3, 10.5, 10.6; with `--on-crash rollback`, 10.0, 10.7, 11.0 |
| The same on another host, against `30d4f52` | 9.6, 11.1, 12.0 | 10.1, 11.1, 11.1 |
| On a slow host, served of 9M/s (`sweep 6 9 10`) | 7.3, 7.4, 8.4 | 6.7, 7.3, 7.5 |
| There, reply p99 at 6M/s | 16.6, 1.7, 0.62 ms | **31.7, 3.7, 85 ms** |

The rest are single runs of `577d340`.

| Part, and target | Measured | |
| --- | --- | --- |
| `client async`: 6M/s inside 1 ms | Reply p99 1.7, 1.2 and 1.8 ms at 1, 2 and 3M/s, on a busy host. Peaks of 3.1 to 3.9M/s on slightly older builds | **Missed** |
| `client resp`: 6M/s inside 1 ms | 0.82, 1.8 and 5.7 ms at 0.1, 0.25 and 2M/s | **Missed** |
| `programs`: plain tokio at 3M/s | 2.5M/s with 4,000 tasks, and 1.4M/s with 16,000 | **Missed** |
| A lone call within 1.5 times Redis's | 61 µs, against 103 | Met |
| The C library | 0.58M/s on one thread, and 2.7M/s on eight | |
| `durable-port`: 2M `SET`s a second, and more than Redis Cluster with `appendfsync always` | 5.8M/s, against 3.5M/s | Met |
| There, a read of an unwritten key as quick as on the fast port | 167 µs, against 175 | Met |
| `kill ordinary` at 6M/s: nothing lost, and the shards back in 1 s | No rollback; 0.54 to 0.84 s. Other shards waited 47 ms at most | Met |
| `quiet-wait`: p99 5 ms | 7.5 and 8.0 ms, on a busy host | **Missed** |
| `busy-wait 6`: purchases' p99 25 ms | 80 ms, on that host | **Missed** |

Across real machines, `redis-benchmark -c 1 -P 100 -r 1000000 -t set` ran three times against four nodes of two cores with two copies, where a round trip took about 1.5 ms.
It got 13,000 to 19,000 a second on the fast port, 4,300 to 6,500 on the durable port, and 240 to 560 on the session port. One Redis server got 48,000 to 59,000.

## The targets

| Target | Measured | |
| --- | --- | --- |
| The most inside reply p99 1 ms and commit p99 150 ms | **14M/s** on the Xeon, three times in three. 11M/s on an EPYC, twice in three | |
| 6M/s for 10 minutes, p50 ≤ 300 µs, p99 ≤ 1 ms, p99.9 ≤ 3 ms, commit p99 ≤ 100 ms | 161 µs, 279 µs, 351 µs, 60 ms | Met |
| 12M/s inside 1 ms and 150 ms | 263, 439 and 299 µs; 65, 67 and 70 ms | Met on the Xeon. **Missed** on the EPYCs in five runs of six |
| Three times Redis Cluster inside 1 ms | 14M/s against 1M/s. Redis's peak is 2.1M/s | Met |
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

Debian's Redis 7.0.15 under the same generator and workload (`redis MASTERS THREADS everysec|always MILLIONS…`). Reply p99, by offered rate.

| Machine | Masters + threads | AOF | 0.25M | 0.5M | 1M | 1.5M | Closed loop |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Xeon | 20 + 8 | everysec | | | **507 µs** | | 2.06M/s |
| EPYC, beside `10bbbb0` | 20 + 8 | everysec | | | 1.5 s, 12 ms | 397 ms | 1.70M/s |
| EPYC, beside `6cccd42` | 20 + 8 | everysec | | 499 µs | **871 µs** | | 2.37M/s |
| The same | 24 + 6 | everysec | | 270 ms | 4.2 ms | | |
| EPYC, an earlier day | 16 + 11 | everysec | | 1.9 ms | 6.6 ms | | |
| The same | 16 + 11 | always | 14 ms | | | | 1.15M/s |

Only these three shapes were tried, so its best is not proved. On the Xeon its peak is 134,000 operations for each server CPU-second, and Tidemark's is 970,000.

## Through the gateway

The parts `tokens`, `fast-port` and `durable-port` take these measurements. The figures are **single runs of 1 to 5 s** on two EPYCs, of builds at or just before `38e054f`, when a
worker did not yet keep what it needs for `--on-crash recover`. Journals [104](104-dividing-the-cores.md) and [105](105-pipelines-on-the-plain-ports.md) have every run.

| Client and target | Tidemark | Redis | |
| --- | --- | --- | --- |
| `bench --client resp`: the main job at 6M/s, with reply p99 1 ms | A peak of 2.2M/s, or 3.9M/s with `up --workers 10`, `--threads 9` and half the sessions | | **Missed.** No run held 1 ms. Those under 2M/s were on a busy host |
| Fast port, `redis-benchmark -c 1 -P 100`: as one server | 0.24M/s | 0.39M/s | **Missed** |
| Fast port, `-c 50 -P 16`: as one server | 0.66M, 0.72M/s | 0.57M/s | Met |
| Fast port, unpipelined: as Redis Cluster | 0.60M, 0.66M/s | 0.81M/s | **Missed** |
| Durable port, `-P 1000` on 512 connections: 2M `SET`s a second | 5.5M/s | not run | Met |
| Durable port, a lone `GET` of an unwritten key on a busy shard: as the fast port | 127 µs, against 119 | | Nearly |

A token's command takes a gateway thread about 2.5 µs there, and one connection is served by one thread, so spread a heavy load over several. Replies keep their order, so a pause of any
one worker delays everything on a pipelined connection.

`gateway` runs sixteen redis-benchmark processes with 32 connections each, and a Python loop for the sessions. These figures are for the session port, answered from memory.
redis-benchmark cannot send `SESSION BEGIN`, so the script gives it the fast port, whose figures are above.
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

`kill ordinary board`. Shards are probed through the gateway every 5 ms.

| Victim | Longest wait at other shards | First and last killed shard back | p99 under 1 ms again after |
| --- | --- | --- | --- |
| Ordinary | 27 ms | 0.43 s, 0.66 s | 0.8 s |
| With the largest board | 20 ms | 0.20 s, 0.69 s | 0.9 s |

At `d199e7d`, with 16 realms (`realm-kill`), only the four that had a shard on the killed worker lost anything. It was four and not one because shards had shifted.
With four nodes and one disk frozen for 3 s (`realm-freeze`), commit p99 in the twelve realms on other disks was 88 to 91 ms, against 68 normally.
In the four on that disk it was 3.1 s.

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
