# 118. The large run, which we could not get

The plan was 1,000 machines: 800 servers, 196 load machines, three for etcd, and one to watch. The request failed after twenty minutes, for want of machines, and too little time was left to ask again.
**The largest run is of [256 servers](#256-servers),** later in this entry. The rehearsals come first.

All were AMD EPYC virtual machines in three zones, with a least round trip of 2 ms. A server had one core, one worker, eight shards and 10,000 sessions. The three coordinators' servers had more cores, and
at 128 so did the eleven relays' and two gateways'. There was a load machine of two cores for every four servers. `relay_above` was lowered, so that both sizes ran as a large cluster does.
The builds were within a few commits of `2427b06` at 16, and of `2a098da` at 128. So the 16 had the [false alarms](116-slow-machines.md), which disturbed their main mix.

| Servers | Mix | Rate for each | Path | Reply p50, p99 | Commit p50, p99 | The floor's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | Even | 500 | Direct | 2, 7 | 65, 96 | 2 |
| | | 25,000 | Direct | 5, 42 | 104, 156 | 31 |
| | | 50,000 | Direct | 6, 50 | 127, 219 | 34 |
| | | 100,000 | Direct | 10, 62 | 156, 240 | 34 |
| | | 100,000 | Limited | 10, 68 | 121, 295 | 32 |
| | | 121,100 | Direct | 12, 71 | 184, 287 | 36 |
| | Main | 103,000, flat out | Direct | 9, 770 | 223, 393 | 32 |
| | | 87,800 | Direct | 7, 133 | 195, 324 | 39 |
| 128 † | Main | 50,000 | Limited | 39, 55 | 65, 170 | |
| | | 90,000 | Limited | 39, 59 | 85, 270 | |
| | | 90,000 | Forwarded | 22, 75 | 118, 248 | |
| | | 90,000 | Direct | 28, 92 | 197, 524 | |
| | 16 realms | 90,000 | Limited | 38, 60 | 64, 168 | |
| | Main, under faults | 40,000 | Forwarded | 23, 252 | 83, 655 | |

[Journal 117](117-forwarding.md) has the other runs. † These are what one of the 32 load machines printed. Their files were too large to gather, which we noticed only after the machines had gone, so the
floor and the joined audit of gold were lost. No part found a wrong answer. The script now makes those files a third of the size.

**Commit time is not within 100 ms of the floor** under load. With almost no load it is 94 ms above it: 50 for the version's timer, and the rest for the copy, the relays, etcd and the witnesses.
Under load the floor counts one wait at the busiest machine, and a commit has several.

**Faults on 128.** Two workers were killed, a machine's packets were delayed 100 ms, the leader was killed, a machine was destroyed, and a zone of 41 servers was cut off for 12 s. There were two rollbacks,
for the last two. The delayed machine was named after 2.1 s, a coordinator led again after 0.53 s, and the history checker found no violation.

**Still open.** With no fault, the leader emptied a machine for late probes 14 times in eleven runs at 128, thirteen of them flat out or at 90,000 a second. Three machines were named twice, so some may really have been weaker.
It cost no rollback, but each move holds a few shards' replies for some tenths of a second.

## The 128 again, which went worse

To recover the lost figures we ran the same steps on 164 other machines, at `024ee14`. Each server was offered 90,000 a second. These figures join all the parts, and no answer was wrong.

| Mix | Path | Done by each | Reply p50, p99, longest | Commit p50, p99 | The floor's p99 | Servers busy | Clients busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Main | Forwarded | 87,500 | 115, 1,901, 5,251 | 590, 1,180 | 52 | 99% | 64% |
| | Limited | 89,900 | 43, 229, 10,857 | 410, 786 | 52 | 92% | 65% |
| | Direct | 88,100 | 61, 1,442, 2,841 | 393, 1,049 | 52 | 98% | 83% |
| 16 realms | Limited | 90,000 | 45, 172, 1,688 | 213, 459 | 56 | 93% | 67% |

On the first set, 94,000 a second with the limit had left servers 56% busy and clients 29%. Both rose, which suggests slower machines. But the build had changed too, and the two were not compared on one set, so a regression is not ruled out.

- No rollback came without a fault. But `status` called 20 machines slow, of which we had slowed one. So the excuse for a full machine is not enough on one core, and the limit on moves is what prevents a storm. One reply took 10.9 s, which is not explained.
- Under the same faults the history checker found no violation in 625,000 operations. The destroyed machine cost one rollback, and **there were two while the zone was cut off,** about two seconds apart. We did not gather the leader's log.
- The leader was not on the node where we tried to kill it, so that fault was not injected.
- One of the 32 parts had not finished when its time ran out, so that run has no joined audit. The network had lost some links by then, among them that part's to one server.

## What was changed afterwards

| Commit | Problem | Change |
| --- | --- | --- |
| `a311722` | One outage could cost two rollbacks. Shards that it left short of copies were evicted four seconds later, and a zone might go silent in steps | Once a rollback is certain, those shards fail in it, and so do those on the remaining machines of a zone that has mostly gone silent |
| `d99e9fa` | Full machines were called slow, and a shard could wait ten seconds for its next owner | Saturation excuses a probe. A handover from a slow machine is called off after two seconds and ten round trips, so that another copy can be tried |
| `cd9c467` | On 128 servers a machine was still emptied as each load began, since packets queue for up to a second before a worker finds that it is saturated | No probe counts as late while any in its window met saturation |
| `622a35d` | Excusing a prober's own saturation hid its targets' lost packets, which the outside check found | It is no longer excused. The price is that a machine with time to spare may be called slow if all three of its probers are saturated |

With `a311722`, cutting off a zone of 128 servers cost one rollback. That run's other figures were not kept.

A second request for 1,000 machines was refused after twenty minutes, and so was one for 500. A run on about 256 was then attempted, but its results were lost, so we claim nothing from it.

## 256 servers

The build was `3bdf65e`, on 324 machines: 256 servers, 64 load machines of two cores, three for etcd, and one to watch. The coordinators' three servers had four cores, and the 16 relays' and two more gateways' had two.
There were 2,048 shards and 2.56M sessions. Clients that were limited or forwarded made 1,500 writes a second, and so did forwarders. Each run measured 8 s. The figures join all 64 parts, and no answer was wrong.

    python3 scripts/machines … start --tuning forwarder_writes_per_s=1500
    python3 scripts/machines … load NAME --mix MIX --rate RATE --seconds 8 --in-flight N [--forwarded] [--writes-per-s 1500]

| Mix | Offered to each | Path | In flight | Done by each | Reply p50, p99, longest | Commit p50, p99 | The floor's p99 | Servers busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Even | Flat out | Direct | 4,000 | 65,300 | 55, 188, 1,575 | 401, 1,114 | 732 | 99% |
| | Flat out | Forwarded | 12,000 | 118,200 | 74, 442, 2,862 | 524, 1,311 | 48 | 98% |
| Main | Flat out | Forwarded | 4,000 | 59,000 | 43, 590, 9,338 | 410, 786 | 57 | 88% |
| | Flat out § | Forwarded | 12,000 | 102,600 | 66, 721, 4,160 | 557, 1,163 | 436 | 96% |
| | 50,000 | Forwarded | 12,000 | 50,100 | 39, 557, 1,251 | 311, 492 | 45 | 82% |
| | 50,000 § | Limited | 12,000 | 49,800 | 213, 1,049, 2,519 | 287, 983 | 927 | 56% |
| | 25,000 | Forwarded | 4,000 | 25,000 | 35, 82, 924 | 188, 508 | 37 | 73% |
| | 25,000 | Limited | 12,000 | 24,900 | 148, 205, 372 | 106, 328 | 22 | 49% |
| 16 realms | Flat out § | Forwarded | 12,000 | 116,300 | 74, 295, 2,558 | 377, 754 | 46 | 98% |
| | 50,000 | Forwarded | 12,000 | 50,100 | 39, 102, 672 | 147, 344 | 41 | 84% |
| | 50,000 § | Limited | 12,000 | 49,800 | 148, 213, 3,135 | 86, 205 | 31 | 56% |
| | 25,000 | Forwarded | 4,000 | 25,000 | 35, 82, 812 | 139, 295 | 38 | 76% |
| | 25,000 | Limited | 12,000 | 24,900 | 148, 205, 321 | 82, 147 | 46 | 52% |

§ These ran after a machine had been destroyed, so 255 servers did the work. Their rates are still divided by 256.

- **No rollback came without a fault.** The leader's log has three in all: one for the destroyed machine, and one for each cut of a zone.
- The two even runs differ in both path and depth, so they do not say what forwarders alone are worth. For the main mix, depth alone took the rate from 59,000 to 103,000.
- One row has a commit p99 within 100 ms of the floor's, but only because a stall raised the floor to 927 ms. We do not count it. `status` blamed one machine's disk.
- Where 16 realms had a p99 of 205 ms in all, the worst realm had 350. Where they had 147, it had 242.
- The reply of 9.3 s is not explained. Shards were moving off machines that had been called slow.

**Faults** were injected under the main mix at 25,000 a second for each. [scaling.md](../docs/scaling.md#faults) has the table. Clients were forwarded, but limited for the delay of 300 ms and the lost packets.
Each fault's longest reply is the longest in the seconds after it, rounded up by a sixteenth at most. The history checker ran four times, on 2.6M operations in all, and found no violation. It had no stock clients, and did not use the fast or durable ports.

- A zone was cut off twice, each time for 12 s with its member of etcd, after the machine had been destroyed. Each cut cost one rollback, which failed 85 workers about 0.75 s after it began. Neither zone held the leader.
- The first cut had only the checker's load, because the load generator was still setting up, 25 s after it was started. We do not know why. So the second was made, of another zone, and the table has that one.
- In the second, `status` counted 1,844 shards serving after 3 s, 2,034 after 6, 2,046 after 9, and all 2,048 after 12, just before the cut was mended. It waits for the nodes that do not answer, so each count is somewhat older than its time.

**False alarms.** In fifteen minutes the leader decided 65 times to empty a machine, and only three were machines that we had slowed. Thirty came before any fault, most of them in the runs that were flat out.
Once it judged its own machine slow, and handed over the lead in 0.13 s. The 21 servers with more than one core had 26 of the 62.
That fits the price of `622a35d`, since they had time to spare and their probers had none. The next run tested it.

## Fewer false alarms, on 64 servers

With `a12633b`, a saturated prober takes off each target's figures the best that its other targets show. Someone who had not written it compared it with `3bdf65e` on one set of 84 machines.
Of the 64 servers, three had four cores, ten had two and 51 had one. There were 512 shards, two copies, three zones, etcd and 16 load machines. Clients ran the main mix, forwarded, with 12,000 in flight for each server.
The builds took turns, and each run founded a new cluster and measured 60 s. Alarms during its set-up count too. There was no fault, no rollback and no wrong answer.

| Offered to each | Build | False alarms in each run | Done by each, in thousands | Commit p99, ms | Longest reply, s |
| --- | --- | --- | --- | --- | --- |
| Flat out, 93 to 95% busy | Before | 9, 12, 10 | 148, 139, 129 | 786, 721, 819 | 4.0, 5.8, 4.5 |
| | After | 3, 3, 1 | 143, 129, 145 | 655, 623, 524 | **12.9, 13.2,** 3.2 |
| 100,000, 89 to 91% busy | Before | 11, 2 | 100, 100 | 655, 623 | 2.8, 1.4 |
| | After | 0, 1 | 100, 100 | 557, 688 | 2.7, 2.3 |

**False alarms fell from 44 to 8.** Those against servers with more than one core fell from 28 to none, and a leader gave up the lead six times before and never after.

- **The eight that remain** named three one-core machines, which were often among the busiest. Four came as the load began, and one as shards returned to the machine.
  The other three named one machine, at 50 to 73 ms with no answer late. That is how a saturated target's figures look, and the change takes nothing off those. These machines may really have been weaker.
- **The replies of 13 s are not explained.** The longest reply grew steadily for 20 to 30 s, as it would behind a queue at one overfull machine. The old build may have relieved such machines by accident. Three runs of each cannot tell.

**Real faults,** at 65,000 a second for each, which left the usual server 76 to 79% busy. With the new build, a machine delayed 100 ms was named after 2.6 s, its shards had moved within 4.6 s, and no reply took over 1.4 s.
One delayed 300 ms was named after 2.1 s, and the cluster was healthy without it within 10.2 s. Its longest reply took 3.3 s, which misses the target of 3 s. Neither cost a rollback. Nor did lost packets, but **they are found late, or not at all:**

| Seconds until a machine that loses a fifth of its packets is named | One core | Another | Two cores | Another |
| --- | --- | --- | --- | --- |
| Before, with no load | 3.1 | 3.0 | 3.4 | 3.2 |
| Before | 8.7 | 8.5 | 3.9 | 3.6 |
| After, first run | **Not in 15** | | 8.0 | |
| After, second run | **Not in 12** | 6.3 | 5.2 | 7.8 |
| After, at 30,000 a second | 12.2 | | | |

The trials are few, but the review suggests why. What a prober takes off includes the queues at its other targets, and not only its own. It is not limited for the late share, and the best of three reports decides.
The first row was meant to have load, but one part of the load generator failed as it started, with "there is no worker's address to start from", and the others never began.
The three runs with faults and the new build had eight more false alarms, and the loaded one with the old build had five. All named one-core machines.

**Two cuts,** with the new build at 30,000 a second for each.

- etcd's leader was cut off for 8 s. There was no rollback and no new leader of ours. The longest reply took 0.56 s, against 0.49 s just before, while shards were moving.
- Every second server was cut off from the rest for 12 s, with the leader and one member of etcd on one side. Clients could reach both sides. It cost **one rollback,** in which 45% of sessions lost operations. The old leader logged one too, but it had no store to record it in.
  About half of the shards served at first, and 475 of 512 before the cut was mended. All served 7.5 s after that, and the longest reply took 13.6 s. No server's log asked for a disk to be restored.

The history checker found no violation in 1.7M operations with the new build, and 0.6M with the old. It had no stock clients. By our mistake it did not run for the first and fourth rows of the table, though the load generator checked every answer of the fourth.
