# Commit on demand

**The problem.** Only a timer sealed a version, so a wait on an idle cluster took 41 to 51 ms. The aim was a p99 of 5 ms when quiet, and of 25 ms for the main job's purchases
at 6M/s, with no fall in the highest rate. **The first is nearly met, and the second is missed.**

**Who decides.** These were argued. The plan was that a worker with a waiter seals. But every shard follows the highest version, so the idlest worker would set the pace of the
busiest. A fixed short interval doubles the bytes, since small blocks go through the spool and are written twice. So the leader decides, from the highest load that any worker reports and
from how long the disks took. That costs two more hops. [The design](../crates/coordinator/src/leader/commits/demand.rs) has the rule.

**A trial.** One binary on a quiet 32-vCPU EPYC, one run of 6 s each, with `python3 scripts/performance busy-wait`. A *round* is the time that the disks take over a version.
In this build the gap grew with the cube of the load above 500,000 requests a second for a worker, or 600,000 in the rows with one round.

| Offered | Gap | Purchase p50 / p99, ms | Reply p99, µs | Versions/s | MB/s | Flushes/s |
| --- | --- | --- | --- | --- | --- | --- |
| 3M | 10 ms, or two rounds | 12.5 / 27.9 | 751 | 90 | 298 | 1,315 |
| 6M | timers only | 41.5 / 67.6 | 443 | 20 | 309 | 787 |
| 6M | 10 ms, or two rounds (two runs) | 29.4 / 60.4, 26.9 / 45.6 | 663, 443 | 36, 40 | 343, 356 | 1,537, 1,461 |
| 6M | 10 ms, or one round | 14.6 / 42.5 | 475 | 94 | 567 | 1,882 |
| 6M | 7 ms, or one round | 13.7 / 38.9 | 479 | 113 | 565 | 2,077 |
| 9M | timers only; two rounds | 44.5 / 72.7; 33.3 / 58.9 | 623; 711 | 20; 33 | 483; 501 | 631; 1,260 |
| 10.5M | timers only; two rounds | 46.1 / 75.8; 36.4 / 58.9 | 791; 839 | 20; 29 | 567; 582 | 603; 1,022 |
| peak | timers only (12.37M); two rounds (13.03M) | 47.6 / 73.7; 46.6 / 74.8 | | 20; 20 | 699; 730 | 692; 676 |

The quiet wait (`quiet-wait 300`) had a p50 of 2.7 ms back to back and 3.1 ms with pauses, a p99 of 5.6 and 4.2, and a worst of 22.

My wrong guess was two rounds. I think that it holds itself there: versions of 25 ms have blocks that each get their own sync, which makes a round take 12 ms. So the gap is now the square of
the round over 15 ms. Shorter versions also cost some reply time at 9M/s, so the gap now reaches the timer's at 620,000 requests a second. The p99 stays near 40 ms whatever the gap.
A waiter sits out the rest of one round and all of the next, and even with timers a purchase takes 17 ms over the interval at p99. Letting rounds overlap might help, and was not tried.

**The final rule, against `de0c78d`, in turn.** The host was short of processors: the machine's waited for 41 to 69 s in each run of a minute, and for 155 s in the last.
So this shows the quiet wait, and that versions stretch to the timer's when the machine struggles. **It does not show what the final rule does at 6M/s or at the peak on a sound machine.**

| | Old | New |
| --- | --- | --- |
| Quiet, back to back: p50 / p99, ms | 51.1 / 53.4, 51.1 / 54.0, 51.1 / 55.4 | 3.7 / 5.9, 3.6 / 5.7, 3.6 / 6.1 |
| Quiet, 10 ms apart | 41.4 / 43.3, 41.4 / 43.0, 41.4 / 44.1 | 4.2 / 5.5, 4.4 / 5.7, 4.4 / 6.2 |
| 6M/s: purchase p99, ms | 83, 195, 87 | 124, 143, 373 (at only 5.33M/s) |
| 6M/s: reply p99, ms | 1.8, 26, 36 | 13, 37, 1,016 |
| 6M/s: versions; MB; flushes, a second | 20, 20, 20; 339, 316, 319; 671, 784, 742 | 23, 20, 20; 318, 333, 313; 893, 836, 621 |
| Peak, M/s | 8.90, 8.05, 7.16 | 7.96, 9.42, 4.69 |
| Peak: versions; MB; flushes, a second | 20, 20, 20; 482, 438, 418; 621, 561, 508 | 22, 20, 20; 440, 517, 236; 722, 601, 727 |

**What the simulator found.** A round waits for two copies of three, so short versions outran a third copy that keeps up with the timers. A copy that has used half its window now stops the hastening.
In virtual time, a quiet waiter takes at most 3.9 ms with one sync of a log for each version. Beside 300,000 writes a second there are 100 versions a second, and 20 beside 700,000 or with a disk that takes 30 ms.

**Not built.** A cluster of over 128 workers keeps to its timers, since even the word of a waiter would be one more packet from every worker. The loads in the rule are those of one kind of machine.
On a slower one, a worker that is full below 500,000 requests a second still seals every 10 ms.
