# 266b. The runs on many machines, up to 13c9553

This was `docs/scaling.md` at b3ba1c0e, and is kept as it was written. [Journal 266](266-the-manual.md) says why it moved.

Tidemark has met its targets on 128 machines and 1,024 shards, and has carried a lighter load on 256 machines and 2,048 shards.
With 1,024 workers and 8,192 shards it is stable at the default settings, under a light load, and keeps its promises while machines fail.
**Commit p99 there met its target of 250 ms in one run of four:** every commit waits for whichever machine's network is stalling.
1,000 machines have not been run.
The first half of this page is what was measured, and the second is arithmetic.
Every figure is from the first release (`13c9553`) or earlier. None was measured again after [the bug fixes](README.md#bugs), and each commit now also waits for the [witnesses](../crates/coordinator/src/witnesses/mod.rs) to sync the cut and every shard's position.

## Measured

The machines were AMD EPYC virtual machines, whose speeds can differ by a factor of two. Each ran `tidemark node`, with two
copies, and a three-member etcd had machines of its own. Load came from `tidemark bench workloads/tidewater.toml --part I/N`
on further machines, joined by `bench-merge`. No kernel setting was changed. Every answer was checked, and none was wrong.
Each figure is from one run, and every run that put load on a cluster is here or in journals 51 and 55.

The network was slow. It ran through tunnels on the machines' own cores, one thread to a machine, and now and then the whole path
between two machines stalled for some tenths of a second. The load machines were 80–95% busy. Reply times say more about those
two things than about Tidemark.

The builds were within a few commits of these. **A** is `925bb51`. **B** is `b5043d8`, which adds [detours](52-a-stalled-path.md).
**C** is `4181160`, which changes only the load generator. **E** is `4589de7`, which gives more than 128 workers [relays](54-relays.md),
and **F** is `6c5cbd9`, which [lets them rejoin quickly](55-relays-on-real-machines.md).

### The main job on 16 machines

128 shards, 3M sessions, 12M players, 6.0M operations a second in every run. The servers had 4 cores, and were about 60% busy.
Six load machines had three threads each. The target for commits is a p99 of 150 ms.

| | Build | Seconds | Reply p50, ms | Reply p99, ms | Commit p99, ms | Rollbacks |
| --- | --- | --- | --- | --- | --- | --- |
| The floor: 32 processes that only echo, by load machine | | 8 | 3.7–5.2 | 20–24 | | |
| **Two workers a machine** | B | 60 | 8.0 | 32 | **88** | 0 |
| The same, before detours | A | 60 | 10 | 77 | 93 | **2** |
| The floor: 128 processes | | 8 | 6.3–8.1 | 32–36 | | |
| **A process for each shard**, two threads a load machine | B | 30 | 11 | 274 | **90** | 0 |
| The same, three threads | A | 30 | 23 | 328 | 100 | 0 |

The two rollbacks came together, with no fault injected, and are why detours were built. The slow replies with a process for
each shard are probably the limit in the generator that is described under Growth. They were not measured again on C.

### Failures at that load

All on B.

| Fault | Target | Measured |
| --- | --- | --- |
| A machine is destroyed | Other shards answer in 1 s, its own in 3 s | 0.90 s, and 0.9–1.2 s |
| The leading coordinator's machine is destroyed | The same | 0.94–0.97 s, and 1.0–1.8 s |
| The leading coordinator is killed; later the next is paused | Committing in 1 s, no rollback | A standby led after 0.50 s and 0.55 s. No commit took over 0.64 s. No rollback |
| A disk is frozen for 3 s | No rollback, commit p99 < 250 ms | No rollback. 89 ms over the run, and 137 ms at most |

Shards were timed by a session for each, reading through a gateway every 40 ms, from the lost machine's last answer. The survivors
go on answering until the leader gives up on it, so their own pause was only about 0.25 s. The first two targets are met with
little to spare.

![Rate, reply time and commit time while a machine is lost](lost-machine.svg)

That one loss rolled back 3.9M operations, in 1.8M of the 3M sessions.
[Journal 38](38-a-stalled-disk.md) has more on disks.

#### The same again, for the first release

At `27cbf64`, two small fixes before that release, on two new sets of 16 machines whose least round trips were 3 and 2 ms. The load and the shape were as above.

| Machines | Run | Reply p50, p99, ms | Commit p99, ms | Rollbacks |
| --- | --- | --- | --- | --- |
| First | 60 s | 11, 38 | **119** | 0 |
| | The leader is killed, and later two in a row are paused. Standbys led after 0.52, 0.58 and 0.65 s | 10, 45 | 890 at most | 0 |
| | A machine is destroyed. Other shards answered after **0.99 s**, and its own after 1.1–1.75 s | 11, 283 | 170 | 1 |
| Second | 15 s of build B | 10, 37 | 99 | 0 |
| | 15 s | 10, 36 | **97** | 0 |
| | 25 s, with a disk frozen for 3 | 10, 34 | 94 | 0 |

The 119 ms made us suspect that commits had got slower since B, and the second set was hired to find out. They had not: the machines differ. The target of a second
for the other shards has no slack left.

### Growth

Each machine had 2 cores, one worker, 8 shards, 25,000 sessions, and 50,000 operations a second offered, for 30 s. There was a
2-core load machine, with one thread, for every four. So this shows what growth costs at a fixed load, and not the most that a
machine can do. The last column is not comparable: half its machines had one core, each was offered 20,000 for 25 s, and there
were 32 load machines.

| Machines | 8 | 32 | 128 | 256 |
| --- | --- | --- | --- | --- |
| Build | B | B | C | C |
| Shards | 64 | 256 | 1,024 | 2,048 |
| Operations/s for each machine | 50,000 | 50,000 | 50,000 | 20,000 |
| Commit p50, p99, ms | 45, **75** | 55, **95** | 67, **103** | 120, **217** |
| Reply p50, p99, ms | 2.8, 23 | 6.8, 33 | 25, 72 | 49, 100 |
| Rollbacks | 0 | 0 | 0 | 0 |
| Event loop, median and busiest, cores | 0.18, 0.20 | 0.18, 0.34 | 0.18, 0.66 | 0.11, 0.31 |
| Leader, cores | 0.03 | 0.06 | 0.10 | 0.20 |
| Leader, kB/s in and out | 81, 6 | 257, 27 | 1,070, 107 | 5,860, 208 |
| Leader, packets of data a second, in and out | 313, 297 | 1,410, 1,360 | 5,230, 5,750 | 10,300, 11,700 |
| etcd, writes/s and kB/s | 20, 26 | 24, 73 | 26, 257 | 30, 489 |
| Versions a second | 20 | 20 | 20 | 20 |

The rate holds, commit p99 is under its target of 250 ms, and versions no longer multiply with the machines. On 256, which had no relays yet, the standbys
took 2 MB/s each: busy workers were sending detours with no path stalled.

**The first run on 128 machines missed the rate,** with 31,000 for each machine, replies seconds late, and a commit p99 of 113 ms.
It had 16 load machines, and build B. A load thread began at most 512 actions between two looks at the network, and a look costs
a packet for each worker, so it could not catch up. C lets it begin more. The load machines were doubled in the same step, so the
table does not show which change was needed.

On the 128 machines, under that load, the history checker ran for 66 s while three machines lost power (two within a second), one was
paused, the leader's was cut off, and one was destroyed. There were six rollbacks, one for each. The rate averaged 6.40M a second,
commit p99 was 205 ms, and **no promise was broken** in the checker's 1.5M operations. The path between the leader and one other
machine was also cut for about a second, which cost no rollback, and commit p99 stayed within 150 ms.
[Journal 36](36-faults-on-real-machines.md) has earlier runs.

### The coordinator alone

`tidemark bench-cut --shards N --seconds 8`, at `d199e7d` on a 32-vCPU Xeon, with dense dependencies and no relays. From the last report that a cut needs to its
announcement, p99 was 1.9 ms on 0.03 of a core at 128 shards, and 23 ms on 0.42 at 8,192. [Journal 33](33-coordinator-at-8192-shards.md) has the other patterns.

### Many clients

At `5c9cd03` or shortly before, eight 2-core servers took 30,000 operations a second each from 4,000 threads on 80 machines, with reply p99 61 ms and commit p99
211 ms. Each process's threads shared their connections, so a worker had 80 for requests and about 500 subscribers to its feed. Its
machine was 85% busy, mostly with packets, and its event loop took 0.26 of a core. 4,000 connections for requests were not tried.

### 1,024 workers and 8,192 shards

Many workers shared each machine, to show the coordinators what 1,000 machines would. The settings were the defaults. Coordinators and
the 32 relays ran on ordinary servers, beside their workers. The load was light: 180 to 1,250 operations a second for each worker.
The first column is the last build [without relays](51-a-leader-of-a-thousand.md), whose coordinators had 8-core machines.

| Build | Before | E | E | E | F |
| --- | --- | --- | --- | --- | --- |
| Machines × cores | 256 × 1–2 | 128 × 3 | 128 × 3 | 128 × 3 | 64 × 4 |
| Seconds | 15 | 30 | 60 | 30 | 60 |
| Operations/s offered | 128,000 | 360,000 | 360,000 | 1.28M | 180,000 |
| Operations/s done | **110,000** | 360,000 | 360,000 | 1.28M | 180,000 |
| Commit p50, p99, ms | 1,200, **2,700** | 78, **836** | 72, **274** | 85, **565** | 79, **147** |
| Seconds in which commit p99 passed 250 ms | | 6 | 7 | 7 | 3 |
| Reply p50, p99, ms | 410, 4,300 | 4.0, 62 | 3.7, 57 | 59, 219 | 3.1, 36 |
| Takeovers, and rollbacks | **4, 1** | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Leader, packets of data a second, in and out | 39,000, 37,000 | 4,100, 1,800 | 3,900, 1,700 | 3,700, 1,400 | 4,700, 1,900 |
| Leader, MB/s in and out | –, 13 | 6.7, 0.5 | 6.6, 0.5 | 6.8, 0.3 | 6.4, 0.5 |
| Leader's thread, and a relay's, cores | | 0.28, 0.03 | 0.28, 0.03 | 0.30, 0.03 | 0.24, 0.03 |

The leader is no longer the limit. In most seconds commit p99 was 100–130 ms, or about 190 at the highest load, when the load machines were 93% busy.
The rest are stalls of 0.2 to 1.2 s. In the second run on E, plain datagrams sent between the servers were held up for 150–540 ms at the same
moments as four of the five bursts of late commits. The longest stall of the third run is not explained. **F's better figure is not shown to be F's doing,**
for it also had half the machines to stall, and less load.

The history checker ran under faults three times, twice on E and once on F, and **no promise was broken** in its 1.6M operations. No worker was ever
given up on but those of the machine that failed. This is the run on F, at 120,000 operations a second. Each time is the worst p99 of any 100 ms.

| Fault | Rollbacks | Commit, s | Reply, s |
| --- | --- | --- | --- |
| The path between a relay and the leader is cut for 3 s | 0 | 0.32 | 0.57, and 0.78 in the second before |
| A relay's machine is cut off, and the leader is paused for 0.35 s as it moves the shards | 1 | 0.94 | 1.1 |
| The leader's machine loses power | 1 | 0.93 | 0.65 |
| The leading coordinator is killed | 0 | 0.71 | 0.06 |
| A relay's machine is destroyed | 1 | 0.29 | 0.84 |

On E one power loss cost two rollbacks, 20 ms apart, since the machine's eight workers were not all given up on in the same review. They now are, and the simulator and the outside check have a rule for it.

## Projected: 1,000 machines

Take 8,192 shards, one worker a machine, 30M sessions, 120M players and 60M operations a second. That is 60,000 for each machine,
close to the load above. What one machine stores, logs and copies stays the same. These things do not.

**The coordinator.** Its work follows the workers and shards, and not the load, so the runs above stand for it: a third of a core, 7 MB/s, and
under 7,000 packets a second. A relay's thread takes 0.03 of a core, and its machine about 9,000 more segments a second. Neither has been run
on a one-core machine at this size, so give the three coordinators' machines a second core.

**Commit time.** Every commit waits for every machine. On 128 machines something stalled commits about every ten seconds. With eight times the machines
on the same network a stall would seldom be absent, so we would expect a p99 of **0.5 to 1 s there, which misses the target.** It takes a network
whose machines do not stall, or realms that do not wait for each other.

**Connections.** A worker has five links to relays and about 32 for copies, at any size. A coordinator has 32, and a relay 160. A client process whose threads share
connections has one to every worker, so 1,000 game servers make 1,000 at each. Each thread also subscribes to one worker, chosen at random.

**Batches.** A game server that sends 60,000 operations a second sends 60 to each worker, so nothing is batched, and each machine takes
60,000 packets a second each way. That cost is the same at any larger size. The run with many clients came close to it, and
half that rate nearly filled a 2-core machine on this network. A client that cannot afford the packets falls behind until batches form: that is
why our replies slowed from 3 to 49 ms as the cluster grew. A proxy for each group of machines would make batches, at the price of a hop. It is not built.

**etcd.** There is about one write for each version. Each cut is written with every shard's log position, so the bytes grow to about 2 MB/s, as
they did above.

**Hot keys.** A key lives on one thread. By the workload's skew, the top leaderboard takes 2.3% of all operations: 1.4M a second, on
a sorted set of 15M members. At 6.4M a second the busiest loop was already 0.66 of a core, against a median of 0.18. No placement can fix that.

**Rollbacks.** Every shard soon depends on every other, so a failure anywhere rolls back most sessions everywhere: about 60% of them in
our runs, for two operations each. If a machine dies unplanned twice a year, that is five or six times a day. Since detours we have seen no
false alarm in about nine machine-hours under load, apart from the overload that relays ended. That is too little to say how often 1,000 machines would have one.

### What would have to change

1. **The game must split its hottest keys,** such as by keeping a leaderboard in parts.
2. **The world should be divided.** Realms that never interact are spared each other's rollbacks, but still share a coordinator.
   Eight clusters of 128 machines are what the measurements support today, and are what we would run.
