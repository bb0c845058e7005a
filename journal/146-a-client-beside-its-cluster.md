# 146. A client beside its cluster

**Problem.** The main job stopped at about 11M a second inside its limits on the EPYCs, and [entry 134](134-half-as-fast-again.md) blamed the slowest worker.

**That was a wrong guess.** A build that is not kept timed each part of every worker's loop, in half-seconds, at the peak. No worker stood out: all 16 were 93 to 99% busy in their worst half-second.

| Share of a worker's time, at the peak | Over TCP, 11.9M/s | Through shared memory, 13.6M/s |
| --- | --- | --- |
| Running requests, at 0.7 to 1.3 µs each | 62 to 77% | 71 to 82% |
| Writing replies | 9 to 14% | 5 to 10% |
| Reading requests | 4 to 7% | 3 to 6% |
| Seals, snapshots and reports | 4 to 6% | 5 to 7% |

So the balance is good, and the whole machine is full. The profile of a request is [flat](130-a-workers-instructions.md). The one large cost left was loopback TCP: a twentieth of each worker, and three I/O threads.
It also took most of the time of a reply. The gateway [already avoids it](136-shared-memory-and-naps.md), so we gave a native client the same rings.

**Measured** on 32-vCPU EPYC VMs, with every answer checked, in single runs of 4 or 5 s on one host for each row. Times are reply p50 / p99 in µs. e20c5aa's `docs/performance.md` has repeats.

| | Over TCP | Shared memory | The same, coalescing its wake-ups |
| --- | --- | --- | --- |
| 0.1M/s | 107 / 293 | 127 / 273 | |
| 1M/s | 91 / 285 | 39 / 397 | |
| 3M/s | 133 / 671 | 16 / 181 | 351 / 1,455, on 9.7 server cores and not 16.6 |
| 6M/s | | 15 / 164 | 397 / 747, on 10.7 and not 16.9 |
| 11M/s | 230 / 819 | 34 / 249 | |
| 12.5M/s | 467 / 35,071 | 97 / 1,287 | |
| The async client at 6M/s | 277 / 683 | 39 / 271 | |
| Its lone call | 65 / 292 | 34 / 230 | |
| `launch-day` | 206 / 743 | 18 / 138 | |
| `big-values` | 226 / 647 | 123 / 345 | |
| **128 workers** at 6M/s | 1,063 / 3,007 | **Fell 2 s behind** | 11,199 / 117,247 |

**The choice.** A client shares memory when the cluster is one node on its own machine, and the workers have a core each with some to spare.

- It does not coalesce. That would come near the target of nine cores, but it missed the limit of 1 ms at 3M a second.
- With 128 workers, each thread wakes each worker for a request or two. An I/O thread gathers everyone's requests first, so such a cluster keeps TCP.
- Several nodes on one machine stand for several machines, and a firewall must be able to cut them off. They keep TCP too. In a real cluster only one node's share of the traffic could have gained.
- 18 workers and 12 threads did a little better than 16 and 12: a p99 of 487 µs at 12.5M/s, and 1.5 ms at 14M/s. The default stays at 16, since clients over TCP and gateways need those cores.

**In turn with `13c9553`,** the highest rates inside the limits were as follows, in M/s. "None" is a round on a busy host in which every rate tried missed them.

| | `13c9553` | Over TCP | Shared memory |
| --- | --- | --- | --- |
| `c3e6c7d` | None, 10.5, 9.3 | 9.6, 10.3, none | 9.2, 10.1, 12.7 |
| `3bdf65e`, on another host | None, 10.2, 9.8 | None, 9.8, 10.2 | 13.6, 13.2, 13.4 |

So shared memory gave 1.3 to 1.4 times in three of the four rounds that can be compared, and nothing in the other. The gain over TCP that entry 134 reports **was not reproduced**, except at the peak.

**What it is worth.** It helps a game server that runs beside its data, and nobody else. We nearly left it out for that reason, since it makes the benchmark less like a deployment. It stays because
it is a hundred lines over an existing transport, and is better at everything else that we measured. Every report says which path it took, `bench --tcp` takes the other, and the comparison with Redis uses TCP.

**What it costs.** A worker looks at every ring in every turn, so it takes only 64 such links. Each takes 132 KiB. A firewall rule no longer separates a one-node cluster from native clients on its own
machine, unless it runs with `--no-shared-memory`. The simulator and the fault runner do not use this path; `crates/cli/tests/bench.rs` kills workers, the coordinator and the whole node under it.
