# 322. A long run, and the seconds that missed

**The problem.** Our figures for two copies came from runs of five seconds, which see few snapshots. An earlier build once had a reply p99 of 3.5 s that nobody explained.

## 800 seconds

This is `6bf4d859` on the main job, with the low-level client, four nodes, two copies in memory and no mirrors. The 32-vCPU EPYC VM was new, and its host was quiet.
We wanted 30 minutes, but a run on that machine may last only 15.

It served 6.00M/s, and none of 4.8 billion answers was wrong. **Reply p99 was 1.9 ms, which misses the limit,** where short runs had given 0.7. Commit p99 was 111 ms.

| Seconds | Reply p99 in the median second, ms | In the worst | Worst commit p99, ms |
| --- | --- | --- | --- |
| 0 to 50 | 4.0 | 401 | 991 |
| 50 to 550, in spans of 50 | 0.96 to 1.6 | 63 | 121 |
| 550 to 800 | 0.60 to 0.64 | 69 | 174 |

369 seconds were over 1 ms, and 52 over 5 ms. Sixteen missed the commit limit, all but one in the first twenty. The files stayed at about 20 GB from the first minute on.
Time that the host took away explains little: its correlation with a second's p99 was 0.29.

## What the workers did meanwhile

A patch that is not kept logged each turn of an event loop that took over 0.7 ms. We joined those with six seconds of `perf record -a`, in four runs on another new VM.
We had guessed that snapshots would be the cause. They were not among the thirteen largest causes in any run.

| Run | Reply p99, ms | Cores that copied into the files | Workers' turns of over 2 ms | At the worst worker |
| --- | --- | --- | --- | --- |
| The machine's first | 283 | 2.0 | 8,464 | 1,477 |
| The second | 66 | 0.13 | 1,148 | 844 |
| The third, with snapshots in chunks of 64 KiB | 1.3 | 0.12 | 395 | 281 |
| The fourth | 1.4 | 0.15 | 396 | 319 |

**The first touch of a VM's memory.** In the first run the same copy into `tmpfs` cost fifteen times as much, as it does when the host must first find each page. The disks' threads then overflow the free cores.
That fits the first twenty seconds above, and may be the old 3.5 s. It comes from keeping the files in a new VM's memory, so measurements now fill that memory once beforehand.

**One worker ran among the disks' threads.** In the last two runs a single worker had three quarters of the long turns, and in nearly all of that time a disk thread had its core.
We infer the cause from the code. Four nodes and the generator have a pinner each. A disturbed loop moves to a free core, but the other pinners' threads leave that core only at their next review, up to 100 ms later.
They find the old core as late. So the loop seems disturbed again and its old core quiet, and it moves back, without end.

A loop that has moved now stays for half a second. It also does not move to a core where other programs would delay it more than it is delayed now.

**Not explained:** the single bad seconds, such as the 611th, and why the run improved after 550 s. A worker that stopped moving would account for the second.
The smaller chunks were not kept, since one run does not show a gain.
