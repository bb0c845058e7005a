# 285. The gateway's peak

**Problem.** Tokens through a gateway peaked at 2.7 to 3.3M/s in [entry 258](258-the-figures-of-0-2-0.md), and at 3.5 to 4.3M/s in [entry 213](213-the-speed-of-the-merged-tree.md). The goal is 1.7 times `496776a`.

**The wrong guess** was that named users, command counts or pacing had made a command dearer. Three builds ran side by side, once, on a busy machine, each with two workers, one gateway thread and one generator thread.

| User time for an operation, ns | Gateway | Workers | Generator |
| --- | --- | --- | --- |
| `496776a` | 1,346 | 2,746 | 721 |
| `b3ba1c0e` | 1,246 | 1,711 | 624 |
| 0.2.0 | 1,231 | 1,334 | 589 |

So nothing had become dearer, and the two entries' hosts probably differed. That run pins nothing, so it does not clear the pinner's changes.

**What limits it.** A gateway serves a connection on one thread. The generator had seven busy connections, so seven of the gateway's 14 threads were full and seven were idle. The workers' gains could not show.
On that busy machine 7, 11 and 14 generator threads made 3.0, 4.0 and 4.4M/s. The default is now 14 on 32 cores. **That gain is the generator's,** and an application with many connections always had it.

**The gateway's own cost.** Its profile is flat. Each change was timed alone, as in [entry 286](286-timing-small-changes-in-noise.md), to within about 1%.

| Change | The gateway's time | |
| --- | --- | --- |
| Read 64 KiB of a pipeline in a turn, and not 32 | -5.3%, -4.0% | Kept, but not on a worker's thread |
| A second, short path for a token's command | -3.1% | The one path now leaves the token in place instead. That was not timed |
| Prefetch four lines of a call's buffer, and not one | -2.1% | Kept |
| Parse a short command in one pass, as the cluster ports do | -1.7% | Kept, for plain commands too |
| Let buffers keep 256 KiB | -1.6%, +0.3%, -0.8% | Not worth the memory |
| Prefetch a reply's bytes | -3.1%, +0.9% | Not kept |
| Five other prefetches, a cheaper check of the command, and tables that never shrink | Under 1% each | Not kept |

| In turn on a quiet 32-vCPU EPYC, M/s | `496776a` | `6bf4d859` | New | Ratio |
| --- | --- | --- | --- | --- |
| The main job, each with its default threads, 4 s | 2.62 | | 4.06 | **1.55, a miss** |
| A quarter of the players, all with 14 threads, 2.5 s | 2.63, 2.56 | 4.30, 4.34 | 4.61, 4.60 | 1.75, 1.80 |

The servers then take 25 cores and the generator the rest, so only cheaper commands can raise the peak. Twice as many calls are in flight, so the closed loop's p99 is 12 ms, where it was 8.
