# The gateway waits less

**Problem.** [Journal 49](49-the-gateways-rate.md) ended at 65% of Redis Cluster for `SET`, against a target of 70%. Its couriers had
also made a lone client and pipelines across shards slower.

**What the profile said** (`perf record -a -g`, and a trace of the scheduler, on a 32-vCPU Xeon VM). The gateway's real work was
about 8.5 µs a command, no more than Redis's 9. Yet its threads spent nearly half their time polling, and 15 to 20% of the machine was
idle. So commands were waiting, in two places.

- *Behind a courier's writes.* Two thirds of a write went on waking the worker. A courier wrote to all its workers before it read any
  reply, so replies waited longer for it than for the workers.
- *Behind the scheduler.* In half a second, woken workers waited over 300 µs for a core some 900 times. Keys are random, so soon every
  connection is waiting for that one worker.

**Options,** as switches in a temporary patch, with 16 `redis-benchmark` processes of 32 connections, for about a second each. The
host's speed drifted by a fifth, so compare only within a column. Each figure is one run, in millions a second.

| | `SET` | `SET`, a later series | 16 deep, on any slots |
| --- | --- | --- | --- |
| 12 threads and two couriers | 0.88, 0.96 | | 1.4 |
| A courier looks for replies between writes | 1.00, 1.02 | 1.03, 1.15, 1.21 | 2.7 |
| And a thread reads again after every four writes | 0.98, 1.08 | | |
| One courier, and 13 threads | 1.14 | 1.11, 1.21, 1.26 | 2.2, with 12 threads |
| One courier, and 15 threads | | 1.14, 1.15, 1.28 | |
| One courier, and 14 threads held to their cores | | 1.05, 1.17, 1.17 | |
| **One courier, 13 threads, and workers with a 100 µs time slice** | | 1.17, 1.31, 1.30 | |

One courier is better than two because its rounds are slower: batches double, and a worker's time for a command falls from 3.2 µs
to 1.9. In single runs, three or four couriers gave unpipelined traffic nothing, nor did napping workers, or a worker and a thread
taking turns on one core. Workers that poll without a core of their own lost a quarter. Reading between writes was left out, since
among thousands of streaming connections it would starve the writes. Shared memory to the workers was only argued: it would save the
packets, but not the wake-ups.

**Wrong guesses.** We expected more couriers to help, since both were always busy. And we first tried the short slice while the
couriers were the limit, saw nothing, and nearly dropped it.

**A lone client.** Keeping the couriers awake gave it a median of 87 to 95 µs, on three cores. Links of the thread's own gave 79 µs, on
one. So a thread has both kinds, and uses the courier only when it has lately had several commands at once. It stays awake while a reply
is owed, and between commands only for a client that has been quick (`gateway/tempo.rs`). A session has one request in flight, so the
choice of link cannot reorder anything.

**The result,** in three alternating rounds on a quiet 32-vCPU EPYC VM, with the runs of `python3 scripts/performance gateway` cut to
2 or 3 s. Redis ran just before each. The script now takes the steady rate from redis-benchmark's progress reports, for both servers.
It used to divide a count by the slowest process's time.

| Millions a second | Before, `8d246e2` | After |
| --- | --- | --- |
| `SET` | 0.57, 0.56, 0.60 | 0.69, 0.67, 0.64 |
| of Redis Cluster's | 70%, 65%, 68% | **81%, 84%, 80%** |
| `GET` | 0.58, 0.56, 0.56 | 0.76, 0.74, 0.73 |
| of Redis Cluster's | 74%, 70%, 67% | **94%, 91%, 94%** |
| `SET`, 16 deep, on any slots | 0.87, 0.83, 0.87 | 1.16, 1.13, 1.15 |
| A lone client's median, µs | 175, 191, 175 | 127, 119, 119 |

The whole part, once on the Xeon, in 86 s:

| Millions a second | Tidemark | Redis Cluster |
| --- | --- | --- |
| `SET` | 0.92 (79%) | 1.16 |
| `GET` | 1.19 (96%) | 1.24 |
| `SET`, 16 deep, on one slot | 9.1 | 3.5 |
| `SET`, 16 deep, on any slots | 1.9 | |
| `SET` from one process | 0.089 | 0.074 |
| A lone client's median, µs | 95 | 71 |
| From Python: connections' sessions, and token sessions | 1.34 and 1.00 | |

The native client shares the courier's code. On the main job at 8M a second, with a fifth of the players, in four alternating rounds
on an EPYC, its median fell from 245–291 µs to 183–201. Its p99 (0.47–1.5 ms against 0.43–1.0) and its peak (11.5–13.3M against
12.0–13.1M) stayed inside the spread. Commit p99 passed 100 ms in three of eleven runs after the change and one of eleven before. We did
not trace that.

**What it costs.** Staying awake is dear at middling loads: one process's 0.089M a second kept 13.8 cores busy, and Redis used 2.2. The
threads offer those cores to others between polls, and sleep 300 µs after their last command. Moving connections onto fewer threads
would mend it. Each thread may now hold a connection to each worker again. The short slice needs Linux 6.12. A gateway of under
six threads has no courier, and on eight cores it served 65% of Redis's rate, as before (one run, without the short slice).
An idle gateway, just after load, used under 1% of a core.
