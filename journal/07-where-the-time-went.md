# From a queue of a second to under a millisecond

**Problem.** The baseline answered 6M operations a second only just, with a p99 of 1.2 s.

**How these were measured.** `scripts/measure.sh -- workloads/tidewater.toml --seconds 8` (or 10) on a 32-vCPU Xeon VM,
with `perf record -a`, and with a temporary patch that timed each phase of the worker's loop. They are single runs, made to
choose the next step. The VM's neighbours moved the same binary's cost per operation by half from one minute to the next, so
only large differences mean anything. [Entry 195](195-measurements-up-to-496776a.md) has the alternating runs.

**The machine.** A dependent cache miss in 4 GiB costs 380 ns here, and independent ones 35 ns each. We had assumed a
quarter of that. Nearly everything below follows from it.

## 1. Falling behind made each operation dearer (`3fe2773`, `7987cc0`)

The top of the profile was the receipts table, at 19% of the workers' time. We had argued that it would hold a few hundred
entries. It does, until a queue forms. Then every client fills its 1,024 slots, the table leaves the cache, and the worker
slows, so the queue stays. The client's table of requests had the same shape. Both are now prefetched, and slots are plain
arrays with no undo copy.

The lesson: a cost that grows with the backlog turns a hiccup into an outage.

## 2. Page faults (`566123f`)

With that mended, workers still stopped for 20 to 30 ms at a time. We suspected a table resize. It was the first touch of
memory: the allocator gave freed pages back after a second, and each fresh huge page had to be found by the host as well.

| At 6M a second | Reply p50 | p99 | p99.9 | Commit p99 |
| --- | --- | --- | --- | --- |
| As it was, two runs | 647, 431 µs | 68, 5.9 ms | 348, 44 ms | 139, 112 ms |
| The allocator keeps what is freed | 347 µs | 3.1 ms | 37 ms | 85 ms |
| And a thread touches memory ahead of it, the best of three runs | 283 µs | 0.94 ms | 3.1 ms | 68 ms |
| The other two, while the host was slow | 719, 791 µs | 67, 186 ms | 197, 410 ms | 193, 227 ms |

It costs up to 32 MiB of resident memory for each busy process, and freed memory goes back only when the process is idle.

## 3. Waiting for sorted sets, and waking the disks (`5ed2931`)

At these rates a batch is about 15 requests, and its three or four sorted-set commands each need a chain of prefetches. Plain
requests now run between the links of that chain. And at each checkpoint the event loop woke eight disk threads, which took
up to 0.7 ms, every 50 ms: more than 1% of the time, and so all of the p99. It now wakes one.

That commit also tried whole-program optimisation. At 7.5M a second, in two alternating pairs, the share of the workers' time
spent executing fell from 54% to 46% and from 36% to 30%, and p99 from 250 to 41 ms and from 1.3 to 0.8 ms. We did not separate
the three changes. Whole-program optimisation took the build from one minute to three, so `ef11d19` dropped it for one
code-generation unit in each hot crate.

## 4. Sleeping, spinning, pinning and pacing (`ef11d19`)

| Reply p50 and p99 | 7.5M a second | 9M | 10M |
| --- | --- | --- | --- |
| Sleep in `epoll` | 223 µs, 0.78 ms | | 491 µs, 4.1 ms |
| Spin for 200 µs first | 191 µs, 0.60 ms | 197 µs, 1.1 ms | 403 µs, 2.4 ms |
| Pinned to cores (and spinning, at 10M) | 245 µs, 0.64 ms | | 375 µs, 270 ms |
| 32 workers, one turn each 150 µs | | 503 µs, 1.7 ms | |

Spinning helped a little both times. It is kept, but only while a worker's requests come less than 6 µs apart, so it takes no
core from a gateway or an idle machine. Pinning showed nothing that the noise could not explain, and is out. Four more runs at
9M were spoilt by other work on the machine.

## What limited it then

One worker. The largest leaderboard takes 2.3% of all operations, each several times dearer than a `GET`, on top of that
worker's sixteenth of the rest. At 10M a second it made 726 turns of its loop a second while the others made 7,000 to 20,000.
When the host is slow it saturates near 6M, and that is the whole of the bad runs above.

The cure is to move its other shards to quieter workers, which [the fixed rule for workers](06-placement-and-copies.md)
forbids. Lifting the rule needs a barrier on the old worker's disk thread, and a move that does not pause the shard for a
reload. [Journal 08](08-shifting-shards.md) builds it. We expected the load generator's twelve threads to be the limit soon after.

## Not built

These trade-offs were only argued then, and have since been run both ways (journals 48, 44 and 53): `io_uring` against `epoll`; one log for each worker against one for each
shard; folding the log against snapshots from memory. The kernel is about 40% of the workers' time at 6M a second, but that
share shrinks by itself as batches grow, and the busiest worker spends most of its time executing.
