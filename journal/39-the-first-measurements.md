# The first full measurements

These are of `4ce7253` and earlier, before shifts and shared connections. [Entry 195](195-measurements-up-to-496776a.md) has the newer ones.

    cargo build --release && python3 scripts/performance everything    # with no argument it lists its parts

The job is [workloads/tidewater.toml](../workloads/tidewater.toml): 12 million players, 128 shards, one copy, 50 ms checkpoints
synced to disk, open loop, every answer checked. No run here had a wrong answer. [bench.md](../docs/bench.md) defines the figures.

Unless it says otherwise, a figure is from **one run** on a 32-vCPU AMD EPYC virtual machine that also ran the load generator
and nothing else. There were four such machines, on shared hosts. *Wait* is the share of vCPU time spent waiting for the
host. The *echo* is a separate C++ program, not in this repository, whose 16 workers only send back what they get.

| Machine | Commit | Echo at 6M/s, p50 / p99 µs | Wait |
| --- | --- | --- | --- |
| A | `6c33044` | 414 / 1,271 | 0.2% to 11% |
| B | `69280cd` | 538 / 3,891 at first, 356 / 697 later | 2% at first, then 0.3% or less |
| C | `69280cd` | 391 / 839 | 0.1% |
| D | `4ce7253` | 429 / 1,793 at first, then 356 / 715 and 322 / 648 | 3% at first, then 0.2% or less |

## The targets

| Target | Measured | |
| --- | --- | --- |
| 6M/s with reply p50 ≤ 300 µs, p99 ≤ 1 ms, p99.9 ≤ 3 ms | 551 µs, 1.44 ms, 2.0 ms, for 15 s. The echo alone has a p50 over 300 µs | **Missed** by 250 and 440 µs |
| The same, held for 10 minutes | The rate held. p50 259 µs, p99 49 ms, p99.9 1.3 s, commit p99 88 ms ([below](#ten-minutes)) | **Missed** |
| On a noisy machine, p99 within three times the echo's | 2.0 and 2.2 times; 4.0 in the noisiest run | Met in two runs of three |
| Commit p99 ≤ 100 ms | 68 to 83 ms | Met |
| 12M/s inside 1 ms and 150 ms | 4M/s is inside. The most served is 10.5M/s | **Missed** |
| Three times Redis Cluster inside 1 ms | 4M/s, against at most about 1M/s | Met |
| Memory at most 70% of Redis's | 73% to 79% at the peak of a short run | **Missed** |
| Disk at most three times a snapshot | 2.4 times | Met |
| Whole restart within 10 s | 7.1 to 7.6 s | Met |
| After a kill, other shards within 100 ms | 55 to 70 ms | Met |
| The killed shards within 2 s | 1.1 s, but 2.5 s with the largest board | **Missed** for that worker |
| p99 back under 1 ms within 5 s | It was not under 1 ms before the kill | **Not shown** |
| The gateway at 70% of Redis Cluster | 65% for `SET`, 69% for `GET`, in the quietest of three rounds ([journal 49](49-the-gateways-rate.md)) | **Missed** |
| No cliff | Every workload holds its rate, but two have long tails | Partly |

## Reply time against rate

| Offered, on D | Reply p50 / p99 / p99.9 µs | Commit p99 ms | Server cores | Echo p50 / p99 µs |
| --- | --- | --- | --- | --- |
| 1M | 181 / 1,015 / 3,007 | 60 | 12.9 | 81 / 308 |
| 2M | 271 / 687 / 2,463 | 62 | 15.0 | 201 / 526 |
| 4M | 319 / 823 / 1,231 | 66 | 16.5 | 307 / 631 |
| 6M | 551 / 1,439 / 2,015 | 68 | 16.6 | 322 / 648 |
| 8M | 655 / 8,831 / 31,231 | 71 | 16.6 | 318 / 644 |

Each is 15 s. At 6M/s nearly half of the p99 is the machine's own TCP. Workers spin while requests come close together, so
the cores used at low rates are not the cost of the work. [Journal 07](07-where-the-time-went.md) has the profiles.

## Ten minutes

One run of `4ce7253` on a fifth machine, a 32-vCPU Xeon VM, with no echo beside it and its wait not recorded:
`scripts/measure.sh -- workloads/tidewater.toml --seconds 600 --json`.

It served 6,000,171 operations a second and checked 3.6 billion answers, with none wrong and no rollback. After the first
minute the files stayed between 7.2 and 7.8 GB. But only 286 of the 600 seconds had a reply p99 under 1 ms. The median second's
p99 was 0.5 to 0.8 ms in ten of the twenty half-minutes, and 19 ms to 1.4 s from the third minute to the middle of the fifth.

The cause of that spell was not traced. In shorter runs on this machine, spells like it came when the host slowed and the worker
with the largest board saturated. That worker has too little slack, and [journal 07](07-where-the-time-went.md) says what
would give it more.

## Against the baseline

On D, in this order (`sweep 6 0` with each build). *Peak* is the closed loop.

| Build | Wait | Served of 6M/s | Reply p50 | Reply p99 | Commit p99 | Peak |
| --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 2.8% | 5.79M | 319 ms | 1,901 ms | 231 ms | 4.25M |
| `4ce7253` | 1.5% | 6.00M | 0.84 ms | 7.2 ms | 83 ms | 8.66M |
| `baseline` | 0.8% | 5.94M | 70 ms | 909 ms | 227 ms | 4.81M |
| `4ce7253` | 0.1% | 6.00M | 0.58 ms | 1.44 ms | 68 ms | 10.29M |
| `baseline` | 0.1% | 5.99M | 1.04 ms | 75 ms | 193 ms | 5.07M |
| `4ce7253` | 0.2% | 6.00M | 0.55 ms | 1.44 ms | 68 ms | 9.81M |

The closed loop understates the baseline, which serves nearly 6M/s when it may queue. So capacity grew by about 1.7 times.

## Against Redis Cluster

Debian's Redis 7.0.15 with AOF, under the same generator and workload (`redis MASTERS THREADS everysec RATE…`).

| Masters + generator threads | Machine | Offered | Served | Reply p50 µs | Reply p99 ms | Server cores |
| --- | --- | --- | --- | --- | --- | --- |
| 20 + 8 | C | 0.1M | 0.10M | 187 | 0.43 | 5.3 |
| 20 + 8 | C | 0.25M | 0.25M | 171 | 0.40 | 9.5 |
| 20 + 8 | D | 0.5M | 0.50M | 199 | 279 | 12.7 |
| 20 + 8 | D | 1M | 1.00M | 367 | 1.15 | 16.2 |
| 20 + 12 | B | 2M | 2.01M | 1,935 | 2,556 | 21.6 |
| 16 + 12 | B, noisy | 0.5M | 0.50M | 395 | 4.4 | 15.0 |
| 16 + 12 | B, noisy | 1M | 1.00M | 347 | 78 | 16.3 |
| 24 + 8 | B, noisy | 0.5M | 0.50M | 427 | 2.9 | 12.7 |
| 16 + 12 | B, noisy | closed loop | 1.14M | 847 | 283 | 14.1 |
| 24 + 8 | B, noisy | closed loop | 1.36M | 943 | 195 | 16.5 |
| 16 + 12, `appendfsync always` | B | closed loop | 1.34M | 3,775 | 197 | 11.9 |

Redis was inside 1 ms only at 0.25M/s and below, but came close at 1M/s, so we grant it that. The cause of the stall at 0.5M/s
was not found. Three numbers of masters were tried, under unequal noise, so 20 is not shown to be the best.

| | Tidemark | Redis |
| --- | --- | --- |
| Most served | 10.5M/s (B) | 2.0M/s (B; nothing higher was offered) |
| Operations for each server CPU-second, at that rate | 630,000 | 93,000 |

## Memory, disk and restarts

Tidemark on A (`footprint 90`; the host was at its noisiest, and 5.2M/s were served). Redis on B (`redis-footprint 20`).

| Resident bytes a player | Tidemark | Redis |
| --- | --- | --- |
| Under load | 737 | 691 |
| Idle | 628 | 687 |
| Just after a restart | 746 to 754 | |

The target is 481. The store alone takes 463 (`cargo run --release -p tidemark-store --example tidewater`), so the miss is
outside it. Each worker costs something whatever it holds: 128 of them take 8.5 GB more than 16. And a busy worker keeps
freed memory, to keep page faults off its event loop. The later `4ce7253` took 678 to 737 bytes under load, on D.

Since then the store has come down to 367, and the cluster's peak at `e6779da` was 505 to 547 in three short runs
([journal 47](47-where-the-memory-went.md)).

The files reached 8.1 GB in 90 s, beside 3.4 GB of snapshots. After `kill -9` of every process, all shards served again in
7.1, 7.6 and 7.5 s.

## Killing a worker at 6M/s

Shards are probed through the gateway every 5 ms (`kill`): three others, and all eight of the victim's.

| Victim | Machine | Longest wait at other shards | First and last killed shard back | Reply p99 before |
| --- | --- | --- | --- | --- |
| Ordinary | A, noisy | 70 ms | 0.61 s, 1.11 s | 860 ms |
| With the largest board | A, noisy | 55 ms | 0.50 s, 2.90 s | 34 ms |
| With the largest board | D | 56 ms | 0.53 s, 2.46 s | 1.5 ms |
| Ordinary, with realms | B | 58 ms | 0.46 s, 0.95 s | 1.3 ms |

One thread rebuilds a board of 1.6M members, which took over 2 s by itself ([journal 41](41-loading-a-large-board.md)).
It is quicker now ([journal 46](46-leaves-as-buckets.md)), and these kills have not been repeated.

With 16 realms, on B, the killed worker's realm lost 19,616 operations and **the other fifteen lost none** (`realm-kill`). With
four nodes and one disk frozen for 3 s, commit p99 in the twelve realms on other disks was 81 to 88 ms, against 72 to 74
normally. In the four on that disk it was 3.1 s (`realm-freeze`).

## The gateway, and TLS

On B: 16 `redis-benchmark` processes of 32 connections, 64-byte values, and 16 Redis masters (`gateway`, `redis-benchmark`).
These were taken before the gateway's threads shared their links. That raised the first two rows by about a fifth, and lowered the
last by a quarter ([journal 49](49-the-gateways-rate.md)).

| A second (p99) | Gateway | With TLS | Redis Cluster |
| --- | --- | --- | --- |
| `SET` | 0.44M (4.4 ms) | 0.35M (4.8 ms) | 0.84M (1.2 ms) |
| `GET` | 0.47M (4.4 ms) | 0.37M (4.8 ms) | 0.79M (1.0 ms) |
| `SET`, 16 deep, on one slot | 6.14M (4.2 ms) | 4.58M (5.0 ms) | 3.01M (7.8 ms) |
| `SET`, 16 deep, on any slots | 0.95M (6.3 ms) | 0.74M (7.1 ms) | |

A command through the gateway crosses TCP twice, where Redis's crosses once, and takes 41 µs of server CPU against 17. Under
a loop of our own, token sessions did 0.47M `SET` a second, and connections' sessions 0.51M.

With TLS the native client peaks at 6.9M/s against 9.8M, and at 6M/s has p50 0.88 ms and p99 11.5 ms (`tls`, on D).

## Other traffic

On A, for 20 s each (`workloads`). That is an earlier commit on a noisy host, where the main job did worse than most of these.

| Workload | Offered and served | Reply p50 / p99 ms | Commit p99 ms | Resident GB |
| --- | --- | --- | --- | --- |
| `big-values` | 0.24M | 0.23 / 2.6 | **385** | 12.0 |
| `one-board` | 1.0M | 0.62 / **54** | 116 | 3.9 |
| `hot-keys` | 3.0M | 1.02 / 9.5 | 84 | 8.3 |
| `short-expiries` | 4.0M | 0.85 / 9.3 | 110 | 8.5 |
| `login-waves` | 2.8M | 0.54 / 10.9 | 72 | 8.2 |
| `commit-waits` | 3.0M | 0.51 / 4.7 | 70 | 8.3 |

Neither long tail was profiled. `big-values` logs 600 MB a second before snapshots, and holds 4.1 GB of values in 12 GB.
`one-board` puts about 290,000 operations a second on one sorted set, and so on one thread.

**Overload**, on B (`overload`). Offered 30M/s for 30 s, it served 9.3, 10.6, 10.9, 11.1 and 10.7M/s in successive fifths, with
commit p99 126 ms. Memory went from 8.5 to 8.8 GB, and was level over the last two.

**A process for each shard**, on B (`layout 128`), peaks at 3.0M/s in 18 GB. At 1M/s its p50 is 2.2 ms and its p99 12.8 ms.
