# 193. What a kill does to the other shards

This was entry 112 of e20c5aa, and describes that tree.

**Problem.** After one worker was killed at 6M/s, the other shards' reply p99 rose to between 8 and 21 ms for a moment. The suspects were the kernel unmapping the dead process, and the reload.

**How we knew.** `perf sched record` ran across each kill, and we listed each time that an event loop waited over 0.7 ms for its core, with the thread that had it. Unmapping did not show.
The successor's loading threads did, in two spells, taking 4 ms at a time:

- In the first tenth of a second, before the pinner had seen the new process.
- Again once they had filled the free cores, since the pinner then lets background threads run anywhere. In one such tenth of a second the loops waited 178 ms between them.

The options ran on a busy 32-vCPU machine, with a temporary patch that switched between them, two to four kills each. So the figures show only a direction.

| The loading threads | Others' worst p99, ms | Last shard back, s |
| --- | --- | --- |
| As they were | 6.7, 3.4, 1.3 | 1.13, 0.67, 0.84 |
| `SCHED_IDLE`, on any core | 73, 0.8 | 0.87, 1.21 |
| Nice 15, on any core | 0.7, 0.6 | 0.69, 0.69 |
| Yielding every 512 effects, on any core (one kill) | 1.9 | 1.01 |
| **Kept on the free cores** | 0.4, 3.1, 0.4, 0.8 | 0.77, 0.51, 0.46, 0.69 |

A lower priority did as well, but a process without privileges cannot raise it again, and on a saturated machine the load would starve. So since 32e10da a background thread begins by
leaving the cores that are claimed, and the pinner lets such threads loose only once they have been short of cores for a second.

**The result.** `python3 scripts/performance kill`, on a 32-vCPU EPYC, at 554cbe7 with and without that change, in turn. Each p99 is that of the worst tenth of a second before the first shard was back.

| Killed | Others' p99 without, ms | With | Last shard back without, s | With |
| --- | --- | --- | --- | --- |
| One worker | 1.2, 1.5, 4.2, 5.2, 5.8, 24 | 0.7, 0.8, 1.0, 1.6, 2.1, 2.1 | 0.64 to 1.07 | 0.78 to 0.98 |
| The one with the largest board | 1.9, 3.9, 29 | 0.8, 37, 38 | 0.89 to 1.40 | 0.95 to 1.21 |
| Four at once | 14, 47, 89 | 10, 34, 35 | 1.21 to 1.51 | 1.62 to 1.93 |

**What it costs.** Four workers' shards come back about 0.4 s later, since they load on fewer cores.

**What is left.** One stall of about 35 ms remains when much of the traffic is for the dead workers, and its cause was not found. One guess is the generator's own memory, which grows with
the requests that wait: the first touch of a huge page can take 30 ms in a virtual machine. The script's probes also wait 16 to 80 ms at times, but they and the gateway share the free cores with the load.
