# 300. Mirrors and zones on many machines

Mirrors, zones and the cluster ports have run only with nodes as processes on one machine. That leaves three questions which its 32 cores cannot answer.

1. **Does the main job hold 6M operations a second while machines fail?** With two copies it takes the whole of one machine, whose disk cannot carry three copies of the log. So it has run only with its files in memory and no fault.
   This takes 16 servers, and separate load machines. Each client is run: native, tokens at the cluster ports, and plain commands there. One machine loses power, and another is destroyed.
2. **Do mirrors mend what size costs?** Without them, commit p99 on 128 to 256 machines was 217 to 836 ms in several runs, since each commit waited for whichever machine was stalling. Processes on one machine stall together, and so cannot show this.
   At 128 servers, is commit p99 under 250 ms at half load, does each machine keep 80% of its rate among 16, and does a lost machine cost at most 1% of sessions anything? 256 are run only if 128 leave that open.
3. **Do the promises hold when the faults are not our own imitations?** The history checker runs through a power loss, a destroyed machine and a lost zone.

The scripts are rehearsed on one machine first.

## Method

[scripts/machines.py](../scripts/machines.py) ran each step. The build was `6bf4d859`, but `f369fdf8` for 512 and 1,024 nodes. So [the later work on mirrors' speed](290-shortening-the-wait-for-a-mirror.md) is not in the rates.
The machines were EPYC virtual machines, whose speeds can differ by a factor of two. There were two copies, three zones, eight shards a node, and an etcd on three machines of one core.
Logs were synced to ext4 on a loop device over a virtual disk, and a power loss dropped what was not synced. The network ran through tunnels on the machines' own cores, with a least round trip of 2 ms.
Each row is one run. No run that finished had a wrong answer or a refusal. The two clusters took 302 core-hours.

## 16 servers

The servers had 8 cores. Twelve load machines had 4 cores and two threads each. These runs measured 15 s at 6M/s and 10 s at 3M/s, with no fault and no rollback.

| Offered | Workers | Mirrors | Client | Served, M/s | Reply p50, p99, ms | Commit p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 6M | 2 | On | Native, twice | 6.00, 6.01 | 17, 124; 19, 186 | 266, 283 |
| | | | Tokens, twice | 5.85, 5.87 | 397, 1,327; 729, 1,966 | 803, 1,081 |
| | | | Plain | 5.81 | 100, 3,342 | |
| | 4 | On | Native | 6.01 | 25, 279 | 385 |
| | | | Tokens | 5.79 | 827, 2,490 | 737 |
| | | | Plain | 5.93 | 229, 3,965 | |
| | | Off | Native | 6.00 | 12, 71 | 219 |
| | | | Tokens | 5.92 | 270, 2,982 | 1,376 |
| | | | Plain | 5.88 | 160, 4,391 | |
| 3M | 2 | On | Native | 3.00 | 11, 53 | 122 |
| | | | Tokens | 3.00 | 145, 336 | 565 |
| | | | Plain | 2.97 | 36, 451 | |
| | | Off | Native | 3.00 | 9, 55 | 118 |
| | | | Tokens | 2.98 | 33, 721 | 463 |

Tokens and plain commands both went to the cluster ports. At 6M/s with the native client, a worker took 37 to 70% of a core and the tunnel 37 to 74%. A server sent about 110 MB/s, and wrote 45 to 80.
With tokens a worker took 71 to 92%. **We guessed that four workers would cure that, and they made it worse,** presumably by doubling the packets.
We infer that the tails of seconds are the busiest sessions, which are due over 100 operations a second and must wait a round trip for each.

### Faults at 6M/s

With two workers a machine. One machine lost power and came back after 12 s, and half a minute later another was destroyed. Each fault cost one rollback. The second in bold holds the fault.

| Run | Fault | Thousands of operations in each second | Sessions that lost anything |
| --- | --- | --- | --- |
| Native, mirrors; 6.00M/s over 65 s | Power | 6,001, 5,994, **5,625**, 6,206, 6,109, 5,972, 6,132 | 10,484 for both, or 0.35% |
| | Destroyed | 6,012, 5,965, **5,577**, 6,380, 6,059, 6,052, 6,002 | |
| Tokens, mirrors; 5.87M/s over 60 s | Power | 6,059, 6,173, **4,314**, 5,213, 5,969, 5,586, 5,414 | 16,240 for both, or 0.54% |
| | Destroyed | 6,502, 5,922, **3,169**, 6,020, 5,742, 5,951, 5,783, 5,585, 3,602, 5,741 | |
| Native, no mirrors; 6.00M/s over 30 s | Power | 5,987, 6,004, **5,680**, 5,727, 6,187, 6,323, 5,963 | 1,838,013, or 61% |

With mirrors each of those sessions lost one operation. Over the native run, reply p99 was 162 ms, the longest reply 1.7 s, and commit p99 260 ms. For tokens they were 3.8 s, 10 s and 868 ms.
**Plain commands were not run under faults.** `--redis` ends at a broken connection, since it cannot know what became of the commands in flight.

The saturated runs raised false alarms, which is [D106](bug-D106-full-links-look-sick.md). So for part of them fewer than 16 machines did the work.

## 128 servers

The servers had 2 cores and one worker, and the coordinators' three had 3 cores. There was a load machine of 2 cores and one thread for every two servers, and 25,000 sessions for each server.
The 16 were the first of the same machines. Runs measured 8 s, with the native client. Flat out is 8,000 operations in flight for each server.

| Servers | Offered | Load machines | Mirrors | Served, M/s | Reply p50, p99, ms | Commit p50, p99, ms | Servers busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | Flat out | 8 | On | 5.23 | 17, 108 | 106, 176 | 77% |
| | | | Off | 6.67 | 11, 74 | 124, 238 | 72% |
| 128 | Flat out | 64 | On | 17.8 | 37, 328 | 283, 426 | 76% |
| | | | Off | 28.1 | 26, 178 | 365, 672 | 77% |
| | The same with no hot key | 64 | On | 18.8 | 38, 303 | 270, 434 | 77% |
| | 9M | 64 | On | 9.00 | 35, 252 | 258, 381 | 75% |
| | | | Off | 9.00 | 22, 79 | 166, 248 | 73% |
| | | 32 | On | 8.90 | 34, 2,523 | 193, 451 | 62% |
| | | | Off | 9.00 | 25, 80 | 137, 250 | 56% |
| | 6.4M | 64 | On | 6.40 | 31, 178 | 203, 352 | 75% |
| | | | Off | 6.40 | 21, 75 | 174, 340 | 71% |
| | | 16 | On | 6.28 | 44, 1,507 | 102, 205 | 50% |

**Both targets are missed.** A machine keeps 42% of its rate with mirrors, and 53% without. At half the peak with mirrors, commit p99 is 381 ms.

**The wrong guess was that commits are late because single machines stall.** Mirrors cure that, and they gained nothing here. The median commit is late too.
The servers are three quarters busy at any rate, and half busy when the same rate comes from a quarter of the clients. The load machines were over 80% busy in every run at 128.
So we infer that packets fill every machine: a client writes to each worker as often as it can, and a server takes about 10,000 packets a second each way through its tunnel. The hot key costs only 6%.
A fixed number in flight also makes the peak follow the round trip, so these peaks are lower bounds. e20c5aa could limit a client's writes, which halved its commit p99. That is the next thing to try.
256 servers would only have missed by more, so they were not run.

### Faults at 6.4M/s

| Mirrors | Faults | Rollbacks | Sessions that lost anything, of 3.2M |
| --- | --- | --- | --- |
| On | 21 in about two minutes. A random machine lost power, was paused for 2 s, or was cut off for 3 | 21 | 8,037 in all, or 0.25% |
| On | The five of the history check below, with a zone of 42 servers | 5 | 53,962 in all, or **1.7%** |
| Off | One machine lost power | 1 | 2,107,266, or 66% |

The first averaged 6.40M/s, with 5.66M in its worst second, and its longest reply took 4.0 s. No draw hit the leader. The generator counts sessions only for a whole run, so we infer that the zone took nearly all of the 1.7%.

## The history checker

It ran with chains. `--all-ports` was added for these runs, so that redis-py, ioredis and GLIDE also used the fast, durable and cluster ports.

| Nodes | Other load | Faults | Rollbacks | Operations | Answered and lost | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 3M/s | Power loss, a zone cut off, then the leader's zone, a pause, a destroyed machine | 5 | 894,221 | 34 | 0 |
| 128 | 6.4M/s | Power loss, a pause, a machine cut off, the leader's zone, a destroyed machine | 5 | 423,738 | 1 | 0 |
| 512 | None | Every server and etcd lost power | 1 | | | **No verdict** |
| 1,024 | None | The same, on the session ports only and without GLIDE | 1 | 146,885 | 397 | 0 |

- At 16, the five faults cost 9,313 of the generator's sessions anything, or 0.31%. Its rate fell to 2.3M and 1.7M in the second after each zone was cut.
  **It fell again five seconds later,** to 1.9M and 2.3M, with replies of 1.5 s. We infer that every shard's lost copy is then refilled at once. At 128 that dip was from 6.4M to 5.3M.
- At 128 the zone also held etcd's leader, and **everything stopped for about 2 s** while both were replaced. The seconds had 2.8M, 0, 5.4M, 14.1M and 9.2M operations.
- The checker at 128 was of `f369fdf8`, which encodes one message about mirrors differently. Its native clients complained of that, so their waits for mirrors were not tested there. That was our mistake.
- At 512 the checker's GLIDE part had not ended after five minutes, and we killed the run. GLIDE alone connected to that cluster in 0.3 s. The checker had 11,290 descriptors open.
  We suspect its proxy, which has a listener for each worker and keeps every connection that it has ever carried.

## 512 and 1,024 nodes

Each of the 128 servers ran four or eight nodes, with mirrors. **This is not the test on one machine** that the target of 60 s was set for.

| Nodes | Shards | Healthy after a first start | After a blackout | Its rollbacks |
| --- | --- | --- | --- | --- |
| 512 | 4,096 | 5.0 s | 5.8 s | 1 |
| 1,024 | 8,192 | 11.7 s | 11.0 s | 1 |

They held little data. Load from 64 clients overwhelmed them. 512 nodes served 2.0M/s, with a reply p50 of 0.8 s and a commit p99 of 1.8 s. 1,024 without mirrors served 1.1M/s in bursts, with 0.7 s and 2.3 s.
With mirrors the run at 1,024 never began, and had nine rollbacks with no fault ([D106](bug-D106-full-links-look-sick.md)). The leader's writes of its record took up to 0.8 s meanwhile.
