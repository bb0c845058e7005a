# 145. The async client at six million

**Problem.** At 577d340 `bench --client async` peaked under 4M/s, and a plain tokio program made 2.5M calls a second ([entry 88](88-futures-that-do-their-own-io.md)). The targets are 6M and 3M.

**What changed.** These were not timed one by one, so we cannot say how the gain divides.

| Commit | |
| --- | --- |
| 6cfa813 | A session kept its own uncommitted commands, to hand back after a rollback, and so touched several cold cache lines for each call. They now go in one log for each driver, which is written in order and trimmed by the cut |
| 6cfa813 | The generator ran its futures with `futures-util`. It now has a small executor on each of its threads, which reuses their memory. An application can do the same, but **this part of the gain is the generator's** |
| a866c26 | The path of a request through the client is inlined |
| d9f12d1 | Workers sleep between batches, which leaves cores for a runtime with 32 threads |

**Measured** on 32-vCPU EPYCs that also ran the cluster, at 01b88b9, one run each.

| | |
| --- | --- |
| `client async 6`, for 3 s | 6.00M/s, with reply p50 255 µs, p99 895 µs and commit p99 51 ms. The low-level client had a p99 of 511 µs just before |
| Its closed loop | 6.6M/s, with all 11 of the generator's threads full |
| Plain tokio, 4,000 tasks | 3.4M/s, and 3.8M/s on another host |
| The same, 16,000 tasks | 2.0M and 2.4M/s |
| A lone call | 68 µs. Redis took 127 µs on another host |

At 0ea3598, on a Xeon, the plain program made 6.3M calls a second, and a lone call took 45 µs against Redis's 63.

So on the EPYCs 6M/s is within a tenth of what the machine can offer through that client, and a slower host misses it.

## Many tasks

With 16,000 tasks the plain program stayed under 2.5M/s, whether the workers polled, slept or napped. A third of its profile was the kernel's locks and switches. A leader woke every task that had a result, and tokio's
queue for a thread holds 256. The rest spill into a queue that all threads share. So we bounded what a leader hands out in one poll. These are single runs of 2 s on one EPYC, in millions of calls a second
for 1,000, 4,000 and 16,000 tasks.

| Results in a poll | Over TCP, up to 16 drivers | [Shared memory](146-a-client-beside-its-cluster.md), up to 16 | Up to 32 |
| --- | --- | --- | --- |
| All | 1.8, 3.3, 1.6 | 2.1, 4.1, 1.6 | 2.0, 5.1, 1.5 |
| **192** | **1.7, 3.0, 3.1** | 2.1, 3.7, 2.9 | **2.0, 4.6, 6.3** |
| 96 | 1.3, 2.8, 2.6 | 1.8, 3.3, 2.3 | 1.8, 3.7, 6.0 |
| 32 | 0.1, 0.2, 2.7 | 0.3, 0.7, 2.4 | 0.4, 1.5, 4.3 |

The bound costs about a tenth with 4,000 tasks, and removes the cliff. With 1,000 tasks the program stays under 3M/s, since each waits for its reply.

**A wrong turn.** A fixed bound (dcb5004) broke `bench --client async`, whose threads start thousands of calls in a poll. Once it had fallen behind, it started calls faster than it was handed results,
and served 3.2 to 5.0M of the 6M offered, in two runs of six. A leader now hands out no fewer results than it starts calls (3bdf65e). On a quiet host that held 6M/s in six runs of six, with a p99 of 221 to 691 µs,
and peaked at 8.6 and 7.7M/s. On an overloaded host it fell behind in three of three, when the low-level client missed the limits too. The plain tokio program was not timed again.
