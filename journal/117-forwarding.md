# 117. Forwarding, and a limit on writes

**The problem.** Replies slowed from 3 to 49 ms as the cluster grew, because batches shrink to one request a packet. On 16 servers of one core, 25,000 operations a second for each
left them 86% busy, of which the event loop was 18%. At four times that rate they were 94% busy. So packets take whatever time there is, and every step of a commit queues behind them.

Two remedies were built, in `d264599`: a client's limit on its writes, and forwarders. [Journal 118](118-the-large-run.md) describes the machines. The limits are writes a second.

| Servers | Mix and rate for each | Path | Done by each | Reply p50, p99 | Commit p50, p99 | Servers busy | Clients busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | Even, flat out | Direct | 142,000 | 18, 105 | 258, 381 | 99% | 69% |
| | | Limit of 4,000 | 139,000 | 13, 172 | 254, 496 | 90% | 65% |
| | | Forwarded, 4,000 and 5,000 | 106,000 | 26, 190 | 270, 471 | 98% | 59% |
| | Even, 75,000 | Direct | 75,000 | 6, 48 | 116, 174 | 89% | 70% |
| | | Limit of 1,500 | 75,000 | 11, 35 | 89, 139 | 61% | 51% |
| 128 | Even, flat out | Direct | 134,000 | 23, 87 | 215, 496 | 94% | 80% |
| | | Limit of 3,000 | 94,000 | 41, 58 | 74, 217 | 53% | 31% |
| | | Forwarded, 1,500 and 1,500 | 124,000 | 26, 98 | 203, 352 | 83% | 44% |
| | Main, flat out | Limit of 3,000 | 94,000 | 42, 68 | 92, 233 | 56% | 29% |
| | | Forwarded | 122,000 | 25, 114 | 180, 352 | 80% | 42% |

Flat out means 4,000 operations in flight for each server. So the 94,000 is that number over the limit's round of 43 ms, and not the machines' limit.

**The wrong guess** was that small packets limit the rate. At 128 servers they do not: as the machines fill, batches form again, and the direct path is the fastest. They cost commit time, and the clients' cores.

**The choice.** Both stay, and both are off unless a client asks. The limit is 36 lines and gives most of the gain. But its round grows with the workers, to 270 ms for 800 at this limit, where a
forwarded client's would be 33 ms. That is the case for forwarders, and it is arithmetic, since that size was not run.

**Also tried.** Disk threads do not preempt the event loop, which might starve them on one core. With the ordinary policy, commit p99 was 158 ms against 156 and 168 at 25,000 a second, and 213 against 240 at 100,000.
That is about the spread between runs, so nothing was changed.
