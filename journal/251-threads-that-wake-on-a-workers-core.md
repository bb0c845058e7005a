# 251. Threads that wake on a worker's core

**Problem.** With two copies on one machine, 29 loops are pinned and three cores are free. The disks' threads need 1.5 to 2.5 of those, in a burst after each seal.

**How we looked.** `perf record -a -e sched:sched_switch` for 1.5 s, adding up how long a pinned loop was off its core, by the thread that took it. The pinner confined only background threads.
Any other thread that woke during such a burst found no idle core, and Linux put it beside a worker.

| Took a worker's core, with the async client at 6M/s | Before: times, and ms in all | After |
| --- | --- | --- |
| The coordinators | 2,294 and 306 | Not among the eight largest, so under 5 ms |
| The witnesses' two threads | 2,954 and 278 | The same |
| The client's own thread | 48 and 72, and 406 ms from the generator's threads | 1,051 and 56, until it was confined too |

That was 2.7% of the workers' time, which is enough to decide a p99. Both traces were taken on a busy host, and in the first the generator had fallen behind.

**The change.** Those threads ask for a short time slice, so that they go ahead of the disks' threads, and the pinner keeps any thread that has one on the free cores. It keeps itself there too.
Heartbeats may still run anywhere: they took a tenth as much, and a late one starts a suspicion. A kernel before 6.12 has no short slices, and there nothing changes but the pinner's own thread.

| Async client at 6M/s, one run of 3 s each | Reply p99, µs | In the median tenth of a second | Commit p99, ms | Stolen by the host, in ticks |
| --- | --- | --- | --- | --- |
| Not confined | 2,239; 5,631 | 1,887; 2,527 | 44; 59 | 11; 77 |
| The servers' threads confined | 1,487; 22,783 | 1,015; 8,063 | 86; 87 | 26; 322, and traced |
| **And the client's** | 1,071 | 999 | 83 | 29 |
| The servers', with a third I/O thread, so that two cores are free | 16,383 | 2,655 | 250 | 28 |

**What it costs.** Commits are about 30 ms later while the free cores are that full, since their threads now wait there. The last row missed both limits, so they are confined only while more than the least number of cores are free, which is two of 32. That rule was not timed.

**What failed.** We guessed that polling workers slow their hardware siblings, and had them pause for 200 instructions between looks. Peaks were 14.4 against 13.7M/s, and 12.7 against 12.8. It was not kept.
