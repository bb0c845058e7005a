# 903. Fifteen minutes on 128 machines

**Questions that 32 cores cannot answer.** [900](900-a-thousand-machines.md)'s three are still open at 1,000 machines. We asked for those again, and again no more than 500 could be rented. It left four more, which 128 servers answer:

1. What has this round gained on the same machines, in turn with 17b4b48b?
2. Is each sick verdict true of its machine, in the seconds before it?
3. What share of its rate among 16 does a machine keep, when both are offered more than they can serve?
4. Does a cluster stay level for 15 minutes while machines fail, or do stand-in copies and verdicts pile up?

## Method

[scripts/machines.py](../scripts/machines.py), with the build of 7e871b64 and the default settings. Servers had two cores, and the coordinators' three had four. There were 64 clients with one thread each.
The median server lost 9% of its time to its host, and the worst over half. The clients lost 20%. The cluster took 274 core-hours. About 20 of those went on two runs for which we forgot to stop the earlier cluster, and the new one rightly refused to be founded beside it.

No run had a wrong answer, or a rollback without a fault. The rows are in the order in which they ran.

| Build, servers | Offered, served, M/s | Reply p50, p99, ms | Commit p50, p99, ms |
| --- | --- | --- | --- |
| New, 128 | 9, 9.02 | 55, 424 | 289, 498 |
| 17b4b48b | 9, 9.01 | 54, 1,016 | 381, 1,114 |
| New | 9, 9.00 | 56, 391 | 281, 516 |
| 17b4b48b | 9, 8.99 | 53, 418 | 295, 639 |
| New, with `ten-worlds` at a fifth of its size | 48, 20.9 | Seconds | 295, 496 |
| New | 9, 8.99 | 58, 819 | 281, 549 |
| That cluster, with the coordinators' nodes drained | 9, 9.00 | 53, 393 | 179, **317** |
| And six more that had often been last | 9, 9.01 | 55, 328 | 226, 524 |
| New, 16 with 8 clients and an eighth of that workload | 6, 3.88 | Seconds | 195, 326 |
| New, 32 with 1,024 clients | 1.92, 1.93 | 147, 1,122 | 165, 369 |

**The gain is small.** Commit p99 is a fifth under the old build's better run, and half its worse one. The medians are about the same.

**A wrong guess.** After the first drained run we thought that the leader's machine should own no shards. The second undid that. What differed was the leader's host, which withheld 3% of its time in the first and 10% in the second.
Even when drained, that machine's tunnel took a third of its four cores. From the last report to the announcement took about 40 ms in the first, and 50 to 160 in the second and in the runs with no drain.
Draining the six machines that had been last gained nothing either, since others were then last: which machines are slow changes within a minute. That argues against [911](911-the-time-of-a-commit.md)'s first idea.

## Verdicts

We ranked each sick machine among its cluster's by the time that its host had withheld in the ten seconds before the verdict.

| Verdicts of the new build | How many | Time withheld | Rank |
| --- | --- | --- | --- |
| At 6 or 9M/s | 31 | 35 to 65% | 1 to 6 |
| Offered 48M/s | 1 | 20% | 6 |
| Among 32 with 1,024 clients | 1 | 55% | 1 |
| | 2 | 16 and 18%, which was the median | 12 and 22 |
| The second silence of a machine that we had cut off and then stopped | 1 | | |

So 33 were true. The one under overload is not clear, and **the two among 32 may be false.** Both machines had begun to throttle as 1,024 clients arrived, a second before two hops came on, and were named eight seconds later. Their shards moved with no rollback. We did not record their processors' speed, which differs by up to half among these machines. 17b4b48b named its own leader's machine, which had lost 23% and ranked eighth. 900 had averaged over whole runs, which hid these spells.

## Fifteen minutes

The main job ran for 900 s. About once a minute came a fault: power losses of four servers and of each coordinator's machine, a server cut off, one paused, and each zone cut off for 20 s. One of those zones led the cluster, and another seems to have led etcd.

| | |
| --- | --- |
| Served | 6.00M/s, with 5.4 billion answers checked and none wrong |
| Reply p50, p99 | 51, 428 ms |
| Commit p50, p99 | 212, 565 ms |
| The median second's commit p99, in the first and last minutes | 343 and 292 ms |
| Rollbacks | 12, for 12 faults |
| Sessions that lost an operation, in all 12 | 71,969 of 4.8 million, one each |
| The longest that a client got no answer | 1.9 s |
| The history checker | Passed 1,038,552 operations and 22,062 chains |

Nothing piled up. The rate was under 5M/s for eight seconds in all, and each backlog was soon made up. The generator does not say which rollback cost a session its operation, so this run does not check the 0.1% for one machine. 900's did.

**What it showed.** When one zone went, nine adopters with sound disks each logged an error that their log was damaged or incomplete. Other copies served those shards.

## The targets

| Target | Figure | What stops it |
| --- | --- | --- |
| 128 machines, 9M/s, commit p99 under 250 ms | The rate is met. 498 to 549 ms, and 352 on [better machines](802-what-makes-commits-late.md) | Half the shards report after 45 to 50 ms, and the last after 140 to 210, from a machine whose host withholds up to half its time. The leader's side adds 40 to 160. The tunnels take nearly three times what Tidemark does |
| Each keeps 80% of its rate among 16 | 163,000 of 242,000 a second, or 67%. The 16's clients were nearly full, so it may be less | A server's tunnel is one thread, and took 90% of a core in both. Among 128 it carried a third fewer operations, in emptier packets |
| 32 servers, 1,000 clients, 60,000 a second each, commit p99 under 250 ms | The rate is met. 369 ms here, and 219 in 802 | The same. These servers lost 14% of their time, and the worst 42% |
| Offered two to ten times its peak, it serves 90%, with no rollback or false verdict | Offered 2.3 times what it served, it had no rollback, one doubtful verdict, and commits no later than at 9M/s. [With processes](860-queues-stay-at-the-client.md) it served its peak at three times, and filled its links at ten | |
| 1,000 machines hold 6M/s through faults | Not run. Met on 500, but for [the leader's zone](900-a-thousand-machines.md#what-it-showed) | No more could be rented |
| Toward 60M/s | 34.7M/s on 500 | The clients' processors |
