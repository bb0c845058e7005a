# 266c. The figures that the manual gave at b3ba1c0e

This was `docs/performance.md` at b3ba1c0e, and is kept as it was written. [Journal 266](266-the-manual.md) says why it moved.

The *main job* is [workloads/tidewater.toml](../workloads/tidewater.toml): 3 million sessions of 12 million players, on 128 shards. Its *limits* are a reply p99 of 1 ms and a commit p99 of 150 ms.
The load generator checks every answer, and no run on this page had a wrong one. [bench.md](../docs/bench.md) defines the figures, and [scaling.md](266b-runs-on-many-machines.md) has those for many machines.

Unless a row says otherwise, there is one copy, synced to disk, and 16 workers share a 32-vCPU virtual machine with the generator, over loopback.
Such machines differ by up to a factor of two with their hosts' other tenants, so compare only builds that ran in turn.

    cargo build --release
    python3 scripts/performance PART    # a part that is named below; with none, it lists them

## Current figures

`73c3a6d` ran in turn with the last release, `496776a`, on one EPYC. Each cell has the three rounds in order, and the host was busy in the first.
The client is the low-level Rust API unless the row names another. A *peak* is a closed loop, whose reply p99 was 5.6 to 23 ms, so it is outside the limits.

    python3 scripts/performance peaks 5
    TMPDIR=/dev/shm scripts/measure.sh --nodes 4 --copies 2 -- workloads/tidewater.toml --seconds 5    # for tokens, add --client resp --rate 0
    scripts/measure.sh --shards 128 -- workloads/marketplace.toml --seconds 8 --warmup 2

| Job | Figure | `73c3a6d` | `496776a` | Baseline |
| --- | --- | --- | --- | --- |
| The main job, with one copy | Reply p99 at 6M/s, in ms | 1.06, 0.49, 0.42 | 3.74, 0.50, 0.53 | 1,245 |
| | Reply p50 there, in ms | 0.18, 0.18, 0.17 | 0.33, 0.26, 0.25 | 21.5 |
| | Commit p99 there, in ms | 76, 61, 30 | 89, 59, 52 | 283 |
| | Server cores there | 16.2, 16.0, 16.7 | 17.0, 17.1, 17.2 | |
| | Memory there, in GB | 5.5, 5.4, 5.3 | 5.4, 5.7, 5.7 | |
| | Peak, in M/s | 12.3, 12.0, 12.9 | 9.7, 10.6, 10.7 | |
| | Peak of the async Rust API | 5.9, 7.1, 7.5 | 3.3, 3.9, 4.1 | |
| | Peak of tokens over the Redis protocol | 3.5, 4.3, 3.7 | 2.3, 2.4, 2.4 | |
| With two copies on four nodes, and their files in memory | Reply p99 at 6M/s, in ms | 1.12, 1.14, 0.94 | 541, 2.37, 2.34 | |
| | Commit p99 there, in ms | 36, 70, 33 | 385, 115, 141 | |
| | Peak of tokens, in M/s | 3.0, 2.9, 2.7 | | |
| 500,000 [chains](../docs/contract.md#chains) a second, of five writes each | p99 until the committed reply, in ms | 92, 57, 81 | | |
| | p50, in ms | 31, 28, 33 | | |

The [baseline](00-baseline.md) is `270fa7d`, the first build that did the main job. Its figures are from one earlier run of 60 s on another EPYC.

**The goal of 6M/s inside the limits, through stock clients and with two copies, is not met.** The Redis protocol peaks at about half that rate. The low-level API serves it, but missed 1 ms in two rounds of three.
Chains hold their rate, and miss their target of a 50 ms p99. [The journal](213-the-speed-of-the-merged-tree.md) has these runs in full.

## What limits it

- **Processor time,** in the workers and the generator alike. A request takes up to twice as long when the host runs something else on the same physical core. Just above the limit, a queue grows
  ([traces](61-the-tail.md)).
- **The gateway,** for the Redis protocol. Each command is parsed and queued there as well as in its worker. One thread serves each connection, so spread a heavy load over several.
  Replies keep their order, so a pause of any one worker delays everything on a pipelined connection.
- **The disk,** for large values, and when several copies share one. `--copies 2` writes each log three times.

## Figures from earlier builds

These have not been measured again, so each names its build. They are single runs unless several are given. [The journal](195-measurements-up-to-496776a.md) has every run, and each build's targets.

### Reply time against rate

`10bbbb0` on a quiet Xeon, for 15 s a rate (`sweep`, `redis` and `echo`). The *echo* is a separate C++ program, not in this repository, whose workers only send back what they get.

![Reply time against rate](latency.svg)

That build stayed inside the limits up to 14M/s there, three times in three, and peaked at 16.3M/s. On an EPYC it did so up to 11M/s, twice in three.

### Against Redis

Debian's Redis 7.0.15, as a cluster unless the row says otherwise. Only three shapes of cluster were tried, so its best is not proved.

| Measure | Tidemark | Redis | Part | Build, and machine |
| --- | --- | --- | --- | --- |
| The main job, the most inside 1 ms | As above | 1M/s | `redis 20 8 everysec` | `10bbbb0`, Xeon |
| Its peak | As above | 2.06M/s | The same | The same |
| There, operations for each second of a server's core | 970,000 | 134,000 | The same | The same |
| The main job with `appendfsync always` | | Reply p99 14 ms at 0.25M/s. Peak 1.15M/s | `redis 16 11 always` | EPYC |
| Bytes for each stored player | 469, or 438 when idle | 692 | `footprint 600`, `redis-footprint` | `10bbbb0`, Xeon |
| A lone call from the Rust client | 61 µs | 103 µs, one server | `programs` | `577d340`, EPYC |
| Durable port, pipelined `SET`s | 5.8M/s | 3.5M/s, with `appendfsync always` | `durable-port` | The same |
| Fast port, unpipelined | 0.60M, 0.66M/s | 0.81M/s | `fast-port` | `38e054f` or just before, EPYC |
| Fast port, `redis-benchmark -c 50 -P 16` | 0.66M, 0.72M/s | 0.57M/s, one server | The same | The same |
| Fast port, `-c 1 -P 100` | 0.24M/s | 0.39M/s, one server | The same | The same |

One pipelined connection is much slower across real machines. Against four nodes of `577d340`, with two cores each, two copies and a round trip of about 1.5 ms, three runs of `redis-benchmark -c 1 -P 100 -r 1000000 -t set`
got 13,000 to 19,000 a second on the fast port, 4,300 to 6,500 on the durable port, and 240 to 560 on the session port. One Redis server got 48,000 to 59,000.

### Faults

| Fault | Measured | Part | Build, and machine |
| --- | --- | --- | --- |
| A worker is killed at 6M/s | Nothing is lost. Its shards are back in 0.54 to 0.84 s, and the others wait 47 ms at most | `kill ordinary` | `577d340`, EPYC |
| The whole cluster restarts | 2.6 to 3.0 s | `footprint 600` | `10bbbb0`, Xeon |
| A rollback, with 16 realms | Only the four with a shard on the lost worker lose anything | `realm-kill` | `d199e7d`, Xeon |
| One of four nodes' disks freezes for 3 s | Commit p99 is 3.1 s in the four realms on that disk, and 88 to 91 ms in the other twelve, against 68 normally | `realm-freeze` | The same |

### Other traffic

`10bbbb0` on the Xeon, for 20 s each (`workloads`). Each was served in full.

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

### Other settings and clients

| Case | Measured | Part | Build, and machine |
| --- | --- | --- | --- |
| Ten minutes at 6M/s | Every second's reply p99 is under 1 ms. The files reach 7.4 GB, beside 3.15 GB of snapshots | `footprint 600` | `10bbbb0`, Xeon |
| Offered 30M/s for 30 s | A steady 13.6 to 14.2M/s, in 5.4 to 5.6 GB, with commit p99 98 ms | `overload` | `d199e7d`, Xeon |
| A process for each shard | Reply p99 1.8 ms at 1M/s. Peak 7.0M/s, in 9.1 GB | `layout 128 1 0` | The same |
| TLS on every link | Reply p99 551 µs at 6M/s. Peak 12.5M/s | `tls` | The same |
| `up --on-crash rollback` | Peaks of 10.0, 10.7 and 11.0M/s, against 10.3, 10.5 and 10.6 | None: `bench --rate 0 --seconds 6` | `577d340` or just before, EPYC |
| Tokens, with `up --workers 10`, `--threads 9` and half the sessions | Peak 3.9M/s, against 2.2M/s at the defaults | `tokens` | `38e054f` or just before, EPYC |
| Plain tokio tasks | 2.5M/s with 4,000 tasks, and 1.4M/s with 16,000 | `programs` | `577d340`, EPYC |
| The C library | 0.58M/s on one thread, and 2.7M/s on eight | The same | The same |
| A read of an unwritten key on the durable port | 167 µs, against 175 on the fast port | `durable-port` | The same |
| A wait for commit, on a busy host | p99 7.5 and 8.0 ms on an idle cluster, and 80 ms at 6M/s | `quiet-wait`, `busy-wait 6` | The same |
