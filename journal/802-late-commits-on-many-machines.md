# 802. What makes commits late on many machines

**Questions that 32 cores cannot answer.** Processes on one machine stall together, and their packets are cheap.

1. Among 128 machines the median shard persisted in 23 ms, and the cut came 281 ms later. With held replies and paced clients, which stage has that time now? Is it the same few machines that are last?
2. Does 128 run at 9M/s, flat out and far over its peak with no wrong answer, needless rollback or false verdict?
3. How near does a sound machine come to losing a lease of 600 ms, or of 100?

The leader's line `commits are late` now gives each stage. It replaces two lines that named one late report, or one slow write, twice a second.

## Method

[scripts/machines.py](../scripts/machines.py), as in [300](300-mirrors-on-many-machines.md): 128 servers of two cores in three zones, and 64 load machines with one thread each. The build was 31974f7f without a profile; the first two rows' was a little older, with no followers.
Each row is one run, and no answer was wrong. The cluster took 158 core-hours, of which about 25 went on our own mistakes with the script.

| Servers, clients | Offered | Served, M/s | Reply p50, p99, ms | Commit p50, p99, ms | Sick verdicts |
| --- | --- | --- | --- | --- | --- |
| 128, 64 | 9M | 8.93 | 46, 860 | 406, 692 | 9 in three minutes |
| | Flat out | 11.4 | 48, 532 | 399, 623 | |
| | 9M | 9.00 | 47, 647 | 428, 668 | 3 |
| 32, 1,024 | 1.92M | 1.94 | 381, 3,670 | 410, 750 | 2 |
| 128, 64, with faults | 6M | 6.00 | 42, 1,409 | 473, 1,343 | 7 |

Another run at 9M/s had 11 verdicts, a rollback for a machine that went silent with no fault of ours, and a leader that gave way as sick. Its load was cut off before the audit, so it has no row.

## Where the time goes

| After a version ends, at 9M/s | Median, ms | In the audit, with little load |
| --- | --- | --- |
| Half the shards have reported | 38 to 50 | 14 |
| All have | 215 to 317 | 54 |
| The cut is found | 254 to 437 | 76 |
| It is announced | 330 to 474 | 107 |

- **The rig's part.** The median machine lost 9% of its time to its host, and ten lost 50 to 67%. They are the ones that report last, though no one of them in more than a third of the versions. On a typical server the network's tunnels took 70% of a core, and Tidemark 27%.
- **Ours.** That cost is by the packet. A server took 2,400 to 3,100 batches a second, and made 4,100 to 5,400 writes of replies, since a batch's replies left in two parts. An earlier patch had about 1,500 of each.
- **Also ours.** The last two stages take over 100 ms. A cut waits until the one before it is announced, and each needs most of nine witnesses, which are as loaded as any machine.

**Why committing past late owners failed.** That trial stopped the mirror of whoever was late. Among 128 somebody always is, and a stop makes that owner's sessions wait for a commit. The offer then needs the leader's order, a question to each copy, the blocks, and a report: five crossings of the same queues, against the owner's three. This is argued from the code.

## What it showed

- **A throttle that never ended.** On a crowded host it hovered about its target for 105 s, and a reply took 101 s. [860](860-queues-stay-at-the-client.md) has the fix.
- **Stand-ins were retired at once,** as spares, since the stalled copies held all that was committed. The leader then added another. On six nodes the repeats had hidden that. They are now kept while the disks are stalled.
- **With 1,024 clients, two hops came on everywhere,** but an entry still took 14,000 to 16,000 packets a second from its clients. The throttle came on in 31 servers of 32, though bytes were not the cost.
- **Faults.** A power loss, a machine cut off, and the leader's zone cut off cost one rollback each. The history checker passed 528,778 operations. But 311,918 sessions, a tenth, each lost one operation, against 1.7% in 300. We guess that the zone still reached its clients for a moment.

## Designs not yet tried, in order of worth

1. **Copies report to the leader themselves.** A late machine is late on each crossing: its block goes out, the acknowledgement comes in, and its report goes out. If the block carried the report, only the first would count. It needs a model, since the leader would then judge which streams count.
2. **Offer the next cut while the last is with the witnesses,** and choose witnesses by their promptness. That should save 40 to 80 ms here.
3. **Empty the machines that are most often last,** and not only those whose heartbeats lapse.

## A second run

**Questions.** A paced batch now has one write of replies, the gap may be 64 ms, the throttle goes by the standing delay, clients follow their entry's rounds, and a cut-off zone stops answering. None of that has met many machines. Do commits come sooner, and does a lost zone cost fewer sessions?

The build was 246e9667, with its profile and no followers, on 196 other machines that took 57 core-hours. **They were quieter:** the median lost 7% of its time and the worst 50%. So the gain is not all ours, and no old build ran beside it.

| Servers, clients | Offered | Served, M/s | Reply p50, p99, ms | Commit p50, p99, ms | Sick verdicts |
| --- | --- | --- | --- | --- | --- |
| 128, 64 | 9M | 9.00 | 36, 196 | 210, 352 | 0 |
| | Flat out | 16.7 | 40, 459 | 266, 864 | 1 |
| | 34M | 22.0 | 1,425, 4,227 | 297, 492 | 0 |
| 128, 64, with faults | 6M | 6.00 | 35, 688 | 270, 831 | 3 |
| 32, 1,024 | 1.92M | 1.92 | 76, 214 | 116, 219 | 0 |
| 16, 8 | Flat out | 4.21 | 19, 139 | 131, 229 | Not read |

- No answer was wrong, and no rollback was needless. We did not establish whether the four verdicts were false.
- A power loss and a zone of 42 cost one rollback each, and **175 sessions** an operation. The history checker passed 569,262 operations. That zone did not lead, unlike the first run's.
- **The closed loop is not the peak.** Offered 34M/s, the servers carried a third more than with 16,000 in flight for each client. So the 50% that a machine keeps of its rate among 16 measures the round trip too.
- At 9M/s half the shards had reported after 35 ms, all after 98 to 133, and the cut was announced after 173 to 212.
- **Prompt servers now take more packets, not fewer:** about 7,000 batches a second, and as many writes. Only the slowest took 1,200. A gap follows each server's own delay, so it does not spare the clients, which were 85% busy. Among 1,000 servers they will be the limit. Pacing or two hops should therefore also follow what a client sees.

1,000 machines were not run.
