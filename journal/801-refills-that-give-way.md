# 801. Refills that give way to commits

**Problem.** Every refill ran at up to 512 MB/s, three at once for each worker. Others' commits waited up to 420 ms while a lost machine's copies were made again, and when it returned.

Which resource runs short depends on the machines: processors, links or disks, at either end. But each shows as a late commit, which every worker sees. So the pace follows that: it halves every 10 ms while an operation has waited 30 ms longer than a version lasts, and otherwise doubles every 100 ms.
A refill for which commits are waiting still goes at full speed.

**Method.** Six nodes on five cores of a busy machine, with 24 shards of 42 MB. A node is killed, and started again after 16 s. Each cell is the commit p99 of the worst 100 ms, in ms, for each kill.
On loopback the old build had only 96 and 162 at 500,000 operations a second, so we also capped each node's outgoing link at 300 Mbit/s, with 150,000 a second.

| Capped links | While copies are refilled | After the return | Healthy after, s |
| --- | --- | --- | --- |
| 379a4245 | 236, 254 | 186, 182 | 9.0, 9.9 |
| Each refill has its own pace, from 64 MiB/s and at least 16 | 160, 163, 172, 145 | 178, 199, 182, 166 | 10.5 to 11.0 |
| **All of a worker's share one, from 16 and at least 8** | 130, 118 | 118, 129 | 11.2, 10.6 |

The last build also had held replies and links served by class, which were not timed apart here.

**The wrong guess** was that the first design forgot its pace between refills. It was reviewed only while a snapshot ran, so after a pause it doubled for the whole pause, and began at full speed.

**Cost.** A copy is missing for about a second longer here. Where commits are always late, a refill gets 8 MiB/s plus half of what its worker logs.
