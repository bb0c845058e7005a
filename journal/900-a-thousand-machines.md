# 900. A thousand machines

**Questions that 32 cores cannot answer.**

1. Does a cluster of 1,000 machines start, become healthy and serve the main job at 6M/s, with no false verdict?
2. What do a lost machine and a lost zone cost there, and does the history checker pass?
3. What does it serve flat out, where does the time go, and what stops it?

Above 256 machines the rented network sets up each path only when it is first used, which can take seconds. So about 300 machines come first, to ask whether servers of one core will do, and whether clients that choose two hops for themselves spare enough packets.

## Two rehearsals

Each had 6,000 to 7,000 operations a second for a server, as the main job has among 1,000. They took 82 core-hours.

**243 servers of one core, and 42 clients.** One core will not do. Tidemark took 16% of it, the network's tunnels 55%, and the host withheld 20%. A packet cost about 100 µs.
The leader called 40 machines sick in a minute, and commit p99 was 1.6 s at the one client that we read. We lost the others' reports by giving the cluster back before we had checked the fetch.

- **A wrong guess.** Clients were to choose two hops when writing took a sixth of their time. None did, since the tunnel pays for a packet and the writer does not. They now also choose it when most of their workers ask for gaps.
- For the same reason a worker's rounds would have come every 2.5 ms. They now keep to the bound on packets that its grants have.

**183 servers of two cores, and 32 clients,** at 0115f96c. No machine was called sick. Reply p99 was 53 ms, and commit p99 293.
A power loss and a zone of 61 cost one rollback each, and 729 of 550,000 sessions an operation. The checker passed 549,912 operations.
The one worker that we watched wrote 4,500 packets a second: 1,400 for mirrors, 2,700 in rounds, and 400 for copies. Pacing lets packets use whatever time there is, until the log's delay grows.

## 500 machines

**1,000 were refused:** no more than 500 could be rented that day. So 426 were servers of two cores, but for the coordinators' three of eight. 70 of three cores made the load, three ran etcd, and one the checker.
The build was 2e788896, with the default settings and an outdated compiler profile. Each row is one run, and no answer was wrong. They took 306 core-hours.

| Job | Offered, served, M/s | Reply p50, p99, ms | Commit p50, p99, ms | Rollbacks, sessions that lost anything |
| --- | --- | --- | --- | --- |
| The main job | 6, 6.00 | 25, 145 | 146, 346 | 0 |
| A machine loses power, and another is cut off | 6, 6.01 | 32, 297 | 193, 498 | 2, **none** |
| The leader's zone of 142 is cut off for 20 s | 6, all of it | 35, 3,932 | 340, 1,090 | 1, **869,196** |
| `ten-worlds`, with half its sessions | 15, 15.0 | 99, 397 | 190, 416 | 0 |
| The same, with two threads in each client | 45, **34.7** | 1,835, 7,602 | 272, 762 | 0 |
| The main job on 852 nodes, two to a server | 6, 6.00 | 46, 414 | 346, 606 | 0 |

The history checker ran beside both runs with faults, and passed 644,678 and 604,044 operations. 426 nodes were healthy 6.5 s after a first start, and 852 after 24.5 s.
Four machines were called sick. The one in the main job had lost 45% of its time to its host, so that verdict was right. We did not look into the other three.

### Where the time goes

This is the first row.

| | Least that these machines need | Typical | Slowest 1% |
| --- | --- | --- | --- |
| A reply | 4 ms: two round trips of 2 ms, to the owner and on to its mirror | 25 | 145 |
| A commit | 32 ms typically, and 57 at worst: up to 50 until the version ends, a round trip and a sync for the copies, one each for the report with its announcement and for the witnesses | 146 | 346 |

| After a version ends, ms | Half the shards have reported | Nine in ten | All | The cut is found | It is announced |
| --- | --- | --- | --- | --- | --- |
| Median of 90 versions | 32 | 48 | 102 | 104 | 129 |
| The worst | 45 | 68 | 286 | 297 | 324 |
| With no load | 17 | 21 | 37 | 40 | 52 |

| Share of a machine's processors, % | Tidemark computing | Its system calls | The network's tunnels, and all else | Waiting for disk | Withheld by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| The median server | 6 | 7 | 47 | 2 | 6 | 32 |
| The highest | 13 | 9 | 56 | 5 | 55 | 59 |
| The median client | 12 | 7 | 23 | 0 | 2 | 55 |
| At 34.7M/s: server | 10 | 8 | 43 | 2 | 5 | 29 |
| At 34.7M/s: client | 28 | 5 | 41 | 0 | 21 | 5 |

- **The long tail is 54 ms of a commit's 129, and is slower machines.** Four were last for 48 of those 90 versions. They were first, second, fifth and sixth of 426 by time withheld, with 40 to 55%.
- **Up to nine in ten, machines were sending.** The tunnels took nearly four times what Tidemark did, and are one thread. That is why half the shards need 32 ms for 4 ms of network and disk.
- **A reply mostly waits for rounds,** which two hops take four times. That is our choice, and the price of fewer packets. At 15M/s packets were too full for two hops, so clients went directly, and their own tunnels filled.
- **The peak is the clients'.** At 34.7M/s they had 5% of their time left, while Tidemark took 18% of a server. So it is a lower bound.

**What stands in the way.** Commits are 4.6 times their limit, and replies 6 times. Taking the slowest 1% of machines out of service would save up to 50 ms of the tail. The sick verdict does not, since their heartbeats do not lapse.
The rest is the cost of a packet here, which is twenty times loopback's. Nothing here says what real machines would give.

### What it showed

**A new leader gave up on mirrors.** A rollback waits two seconds for offers while every shard can still be spared, and otherwise 250 ms. It judged a shard's copies by its owner's last report, and a new leader has none from owners that failed with the last one.
So the leader's machine never got the two seconds. Here 82 of 1,136 offers were late, and 29% of sessions lost about two operations each. All were told. [802](802-late-commits-on-many-machines.md)'s tenth of the sessions was also the leader's zone, and our guess there was probably wrong.
The story `so_it_is_when_the_lost_machine_led` fails without the fix.

**Not mended.**

- While the zone's copies were refilled, 77 stand-in copies were added, and some went back and forth between two nodes. Commit p99 was up to 1.2 s for 25 s.
- Clients stood still for about 3.5 s when the zone went, though the rollback came after 2.2. New entries need new tunnels, which may be the rest.
- The old leader, once it could again reach the others, warned that a node had a later record than the store. That was true only of its own stale reading.

## 128 servers again

**Question.** Does the leader's zone now cost as few sessions as any other, and what have [the shorter commits](911-the-time-of-a-commit.md) gained at 9M/s? 802's cluster answers both.

The build was 05b3e6a1, and the cluster took 66 core-hours. **These machines were far worse than 802's:** the median lost 14% of its time, and 26 of 128 over 30%. No old build ran beside it, so the second question has no answer.

| Run | Offered, served, M/s | Reply p50, p99, ms | Commit p50, p99, ms | Sessions that lost an operation |
| --- | --- | --- | --- | --- |
| First | 9, 8.99 | 64, 2,245 | 395, 655 | 0 |
| Second | 9, **7.62** | 512, 6,586 | 954, 1,868 | 0 |
| A zone that did not lead | 6, 6.00 | 63, 1,270 | 508, 1,036 | 64 |
| The leader's zone | 6, 6.01 | 88, 2,490 | 627, 2,212 | 83,426, or 2.8% |

- No answer was wrong, no rollback was needless, and the checker passed 321,818 and 267,046 operations.
- With the leader's zone every offer now came, and no session lost more than its last operation. We did not establish why that many were answered and not mirrored.
- **There were 29 sick verdicts on 19 machines, and the second run fell behind while their shards moved.** Ten of the 19 had lost over a quarter of their time in the first run. Nine had lost under a fifth then, so some verdicts may be false.
  Where a fifth of the machines are slow, emptying them in turn seems to cost more than it saves. That is the next thing to measure, with and without followers.
