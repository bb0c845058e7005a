# 104. Dividing 32 cores among workers, gateway and generator

**Problem.** By default `up` starts 16 workers and 14 gateway threads, and `bench` started 11 threads. Under `--client resp` each of those keeps a gateway thread busy, so with a courier 39 loops
could spin on 32 cores. A loop that loses its core waits for milliseconds, and the whole budget is one.

**How these were measured.** Two sittings on 32-vCPU EPYC VMs, with switches in a temporary patch, for 4 or 5 s a run. **Every figure is one run.** The first sitting had 3 million sessions, and the changes of
[entry 103](103-what-a-token-costs.md) except the seal, the snapshot, base64 and the writer. The second had 1.5 million, and all of `38e054f`. Its host was very busy: the vCPUs waited over 200 s in each of the first two rounds,
against 17 s in the first sitting, and `--client reactor` peaked at 6.8M/s. A star marks those rounds.

| Workers + generator threads + couriers | Sitting | Offered | Served | Reply p50, p99 |
| --- | --- | --- | --- | --- |
| 16 + 6 + 2 | 1 | closed loop | 2.19M | 5.1, 10 ms |
| | 1 | 4M, 6M | 2.26M, 2.24M | seconds |
| | 2\* | 1M | 1.00M | 3.4, 13 ms |
| | 2\* | 2M | 1.95M | 18, 201 ms |
| | 2\* | 3M, closed loop | 2.35M, 1.58M | 705 ms, 7.1 ms at the median |
| The same, with workers spinning from 50,000 a second each | 2\* | 1M, 2M | 1.00M, 1.48M | 7.0 ms, 926 ms at the median |
| 16 + 6 + 1 | 1 | 4M | 2.47M | seconds |
| 16 + 4 + 1, two connections a thread | 2\* | 3M | 2.40M | 496 ms, 1.5 s |
| 16 + 11 + 1 | 2\* | 2M | 2.00M | 22, 68 ms |
| | 2\* | closed loop | 2.44M | 8.7, 15 ms |
| 16 + 5 + 2, two connections a thread, workers that yield and are not pinned | 2 | 3M | 3.00M | 12, 52 ms |
| 10 + 9 + 2 | 2 | 3M | 2.91M | 475, 647 ms |
| | 2 | closed loop | **3.89M** | 4.5, 7.5 ms |

Commit p99 was between 70 and 135 ms throughout, and no answer was wrong. **No run held a reply p99 of 1 ms.** The only runs under 2M/s were on the busy host, so we do not know the highest rate that does.

**Wrong guesses.** We expected an operation to take under a microsecond in each of the three places, and so began by offering 6M. Two more runs of the first sitting, with 8 and 9 threads, served under 1.9M for
another reason: once behind, the generator moved its whole backlog down after each write. That is now mended, but it is in all of the first sitting's open-loop figures.

## Where the time is

Cores in use in the first sitting's closed loop, at 2.19M/s, from `perf record -a`. Nine cores were idle, and the six busy gateway threads were the limit.

| | User | Kernel | µs an operation |
| --- | --- | --- | --- |
| Workers, with some polling | 7.6 | 2.7 | 4.7 |
| Their disk threads | 0.5 | 0.4 | 0.4 |
| Gateway threads | 4.9 | 0.6 | 2.5 |
| Couriers, with their polling | 0.4 | 1.4 | 0.8 |
| Generator | 2.8 | 0.3 | 1.4 |

That is nearly 10 µs, where 6M/s allows 5. Fuller batches would lower the workers' and couriers' figures, but not the others'. No division of this machine's cores reaches the target.

| A design that removes a cost | The most that it could save | |
| --- | --- | --- |
| Shared memory between the gateway and its own machine's workers | The couriers and the workers' kernel time: 4.5 of 21.6 cores, or 21%. Part of that is polling, which would remain | Not built. It takes almost nothing off the gateway threads, and nothing off a cluster of several machines |
| Workers speak the Redis protocol themselves | The same, and the gateway's own client, for a client that routes by slot | Argued. It is a different contract, since stock clients connect as to one server |
| Fewer workers when the gateway is busy | 2.2M to 3.9M, between two sittings | Not the default, since the main job needs its 16. `up --workers 10` with `bench --threads 9` does it |
| Move busy connections between gateway threads | Nothing here. It would help a client whose busy connections meet on one thread | Argued |

## What was chosen

These rest on argument, and not on the runs above, which cannot tell them apart.

- `bench --client resp` has a thread for every five cores. That is the most at which every loop has a core once the workers spin: 16 + 6 + 6 + 2, and two for the disks. More threads give a higher peak.
- A gateway has a courier for every 8 threads, as native clients nearly do. Journal 60 preferred one for 14, but unpipelined `SET` was no slower with two here: 0.60M against 0.58M.
- A gateway thread that serves over 200,000 requests a second is pinned, with the couriers, as busy workers are (`cores/pinning.rs`).
- A thread whose commands only wait for a commit no longer stays awake for them. Otherwise each connection for waits would keep one more thread polling.
- The generator opens its busy connections one after another, so that the gateway deals them to different threads, and asks for its next batch of tokens before it needs them. An application can do both.
