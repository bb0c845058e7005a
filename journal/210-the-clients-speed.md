# 210. Bringing back the clients' speed

**The problem.** e20c5aa peaked at 1.4, 2.0 and 1.85 times 496776a with the low-level client, the async client and tokens. The targets were 1.3, 1.8 and 1.7.
**The async client meets its target. Tokens meet theirs at the median only, and the low-level client is on the line.** [Later runs](213-the-speed-of-the-merged-tree.md) gave lower ratios.

All rates are millions a second on the main job, with every answer checked, in turn on 32-vCPU EPYC VMs. Each run measures 4 s after 2 s of warm-up.
`python3 scripts/performance peaks 4` takes the same runs. They include [the worker's hot path](130-a-workers-instructions.md). Only the second host's include keys by pattern and the window for large writes.

| Peak, in three rounds | 496776a | Now | Ratio in each round |
| --- | --- | --- | --- |
| Low-level | 10.07, 10.43, 10.18 | 12.70, 13.70, 13.03 | 1.26, 1.31, 1.28 |
| The same, on a second and busier host | 8.49, 9.46, 10.01 | 11.37, 12.50, 12.35 | 1.34, 1.32, 1.23 |
| Async | 3.79, 3.81, 4.05 | 7.38, 7.32, 7.17 | 1.95, 1.92, 1.77 |
| Tokens | 2.35, 2.49, 2.50 | 3.84, 4.28, 4.71 | 1.63, 1.72, 1.88 |

At 6M a second, reply p99 was 323, 419 and 535 µs, and commit p99 48, 51 and 50 ms. An earlier trial, on a host that began busy, had 2,783, 855 and 451 µs, beside 496776a's 5,887, 1,775 and 551.
Its peaks were 12.3, 13.0, 12.5 against 10.0, 9.3, 10.9; then 5.4, 6.5, 7.8 against 3.3, 3.8, 3.8; and for tokens, with six threads, 2.7, 3.2, 3.4 against 2.2, 2.4, 2.4.

## Each change by itself

These are **single runs** unless a range is given, and runs of one build differ by a tenth or more.

| Change | Client | Without | With |
| --- | --- | --- | --- |
| [The generator](131-the-generators-instructions.md), with 10 + 3 threads for 11 + 2 | Low-level | 11.97 | 12.65 |
| Those threads alone, on the last build | Low-level | 12.56 | 13.03 |
| The generator, with its own executor | Async | 4.46 | 4.88 |
| The client's path for a request | Low-level | 12.65 | 13.60 |
| That path, and [a log for each driver](145-the-async-client-at-six-million.md) | Async | 4.88 | 7.79 |
| [Shared memory and naps](136-shared-memory-and-naps.md) | Tokens | 3.11 | 3.84 to 4.71 |
| A seventh generator thread. An eighth gave 3.89 | Tokens | 3.27 | 3.84 to 4.71 |
| Tokens by hand, keywords and prefetching, with six threads on different hosts | Tokens | 2.73 to 3.41 | 3.27 |
| [The balancer's threshold](140-a-migration-is-a-stall.md) | Low-level | 13.96, 13.95, 13.61, and 8.76 while the host was busy | 13.70, 13.03, 12.50, 12.35 |

The tree had gained a sixth before any of these. [The pinner and the polling policy](135-cores-follow-the-load.md) were not timed alone.

## Wrong guesses

- **That token encoding was a large part.** Profiles of both old gateways are flat, and tokens take about an eighth of each. The rewrite shows no gain that these runs can see. It keeps the layout, and a test holds it to postcard's.
- **That e20c5aa's six threads would do.** They gave 1.35 times. Each has one busy connection, and so loads one gateway thread. Shared memory frees the I/O threads' cores, so the default is now seven.
  With seven, 496776a served 2.34, which is no more than with six. We did not find why e20c5aa was faster with six.
- **That the threshold was free.** It seems to cost about 6% of these short peaks, which is the low-level client's whole margin. We kept it for the tail in entry 140. Longer runs may have time to balance; that was not checked.
- **That rings of 64 KiB were enough.** On a busy machine, a test with a value of 63 MiB timed out. We take the cause to be that it filled a ring a thousand times, and each time waited for the scheduler.
  A ring is now 2 MiB. Its writer goes back to the start when it is empty, and its reader gives back the pages beyond 128 KiB.

Reading e20c5aa's log of uncommitted commands showed that it drops only its front, so one stalled shard would keep all that the others commit. It is now compacted.

## What it costs

An idle node used 0.13 cores against 0.11, and 263 MB against 342, in one sample of 4 s that includes the worker's trimming. Under load, memory is about as before.
At 6M a second the servers still use 15 to 17 cores on these machines, so the pinner saves little there. A gateway holds three descriptors and maps 4 MiB for each pair of a thread and a local worker.
A firewall no longer cuts those links, unless the node runs with `--no-shared-memory`.

Left out: [shared memory for native clients](146-a-client-beside-its-cluster.md), the [histogram library](139-one-polling-policy.md), and [the window that shrinks in a flood](137-where-token-sessions-stop.md).
