# 993. The new mechanisms, staged by someone who did not write them

Each was read for weak points, and those were then staged on real processes with the rig of `tests/bugs`. The machine was overloaded throughout, so times here are rough. The scripts were not kept, but each loss has a test.

## What broke

| Scene | Result | Now |
| --- | --- | --- |
| A cluster gets a new archive URL, and its standby still follows the former one | `switchover` closed the old cluster for good, and hung. `promote` then opened the standby **without confirmed writes** | [Fixed](971-the-archive-goes-on-the-record.md) |
| The archive's directory goes back to a snapshot under a running standby | The same hang. In one timing of three the mark took the follower's next number, so `switchover` succeeded **without a confirmed write** | Fixed, and four timings held |
| `SESSION DO token CHAIN ONCE` waits out its name at a paused or cut-off gateway, and is repeated without the token | It ran twice, even after a hang-up | [B520](bug-B520-held-up-order-runs-twice.md) has the fix, which held after a pause |
| An owner is cut off from its shard's other copies | Its sound disk was called damaged | Open as [E570](bug-E570-sound-copy-called-damaged.md) |

The first two have one cause: a cut was known by its number alone, which another index uses too.

**A cost that the manual lacked.** While [commits wait for etcd](910-commits-wait-for-etcd.md), writes stop on the fast port too, since a shard runs only a second ahead. With etcd paused they waited 9.3 s, and 11.4 s if the leader's machine was lost meanwhile.

## What held

| Mechanism | Scene |
| --- | --- |
| Followers | Five runs of every kind of data, with renames, flushes and deadlines, under nine faults each: kills, pauses, cuts and drains. Dumps were equal before and after a fault, and after a restart. The first run had a follower for only one shard |
| | 510,000 named chains, each sent until it was answered, and tokens' retries, under 36 faults. Each ran once, gold was conserved, and a restart changed nothing |
| Two hops | The main job, exact counters and blocking pops, while forwarders paused for less and for more than a lease, died, were cut off or had connections reset. No answer was wrong |
| Streams in the record | Sixteen times, workers changed mirrors, and the leader's process and another machine then died within 50 ms. No operation was lost, with or without etcd |
| A late etcd | A machine, the leader, a worker or a coordinator failed or restarted meanwhile. No confirmed counter went back |
| B520's fix | Cluster ports, 3,000 pipelined orders, an order that the gap split, and one behind a chain. On the build before, all 3,055 ran twice |
| A flood's smaller window | 10,000 connections named redis-py, with pipelines of 100. While one worker hung, none was silent for over 3 s. While the whole cluster did, **6,743 heard nothing for over 5 s,** against 5,837 before the change, and the longest was 6.1 s in both. One run each |
| Switchover | 22 races with an undo, among kills, pauses and crashes. One cluster was open after each, with every confirmed write. The undo came first in only a few |
| Restarts in turn | Six rounds of two or three commands at once. No two nodes were stopped together |

At the defaults, two hops came on in one run of three, on four workers of eight. In the others the machine was too slow, and **no client chose them for itself**.
So four more runs used a build with lower thresholds, in which clients did choose, and in one changed their way about every second.

## Why the leader's zone costs more

On [128 slow machines](900-a-thousand-machines.md), it cost 2.8% of sessions an operation, though every offer came.

An owner that changes mirrors begins a stream, which is recorded only once the version before it commits. Until then it answers unmirrored, and each such session waits, so it can lose just one operation.
The offer is of the old stream. A leader that survives still commits most of the rest, by the owner's reports. A new leader has none of those.

Nine nodes in three zones served 100,000 a second. Two disks stalled, so that commits were about 0.3 s late, and a zone was then cut off from the other nodes. These are the operations lost:

| The zone | Its mirrors had just paused for 80 ms | They had not |
| --- | --- | --- |
| Led | 2,670, 4,003, 5,785, 3,300 | 792, 561, 356 |
| Did not lead | 424, 1,117, 1,300, 1,725 | 726, 429, 733 |

There, each machine served 47,000 a second and commits took 0.6 s, so three machines between mirrors would explain all 83,426. That run's logs were not checked for them. No promise is broken, since no marked reply is lost.
A fix would let a new leader take the new stream's offer too, or have copies keep the reports.

**Wrong guesses.** We first suspected that a leader which is cut off reassures its own zone with leases, but each of those needs the witnesses. And pausing etcd does not stage it, since witnesses record a stream without etcd.
