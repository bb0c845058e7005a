# 930. Followers by default

**Problem.** At the defaults a lost worker or machine still cost 1.5 to 7 s, since [followers](840-followers.md) were off. They had seemed to take 4.6 cores of the main job, and 17 to 44% of its peak.

**Choice.** They are always on, at the usual priority, and the `followers` key is gone. `follow_above` stays, for whoever would rather have the memory.

## What they cost

8597557f counts each step's processor time by its kind. At 6M/s, **applying blocks takes 1.7 cores**, or 0.28 µs an operation. First reads took another 0.6 to 1.2 cores, and migrations up to 0.3.
First reads go one to a node, and were still under way four seconds after the players had been loaded. They were over by the next measurement, so 840 probably counted them as a lasting cost. It did not time the kinds apart, so the rest of its 4.6 is not explained.

The command is `scripts/followers-cost.py BINARY off on NICE PAUSE` at that commit, three times in turn on a 32-core EPYC. That build lacked 18b800bd, which takes work off the same cores. The host withheld 224, 97 and 242 s of processor time, so the reply times say little. No answer was wrong.

| Followers | Served of 6M/s | Reply p99, ms | Commit p99, ms | Peak, M/s | Resident, GB |
| --- | --- | --- | --- | --- | --- |
| None | 6.11, 6.00, 6.00 | 487, 4.9, 18 | 379, 76, 114 | 6.72, 8.85, 6.45 | 6.8, 6.2, 5.8 |
| **At the usual priority** | 5.99, 6.00, 6.00 | 9.0, 11, 8.8 | 81, 82, 79 | 6.46, 7.31, 6.41 | 9.9, 10.2, 10.1 |
| At niceness 10 | 6.02, 6.00, 6.00 | 70, 5.2, 11 | 139, 73, 82 | 6.47, 7.46, 6.89 | 10.4, 10.3, 10.4 |
| Paused while their worker is saturated (the time limit cut off the rest) | 6.00, 5.99 | 4.3, 30 | 75, 105 | | 7.6, 7.9 |

| Option | Verdict |
| --- | --- |
| Replay by the places that prefetching has found | Kept, and in every row above. Searching again for keys and leaves was up to a sixth of a follower's samples. Its gain was not timed apart |
| A lower priority | No clear gain. A load would also wait for a step that had lost its core, and a process cannot take a priority back |
| Pausing | It saves a core by leaving most shards with no warm follower, which is to say in just the case that they are for. 344d4f57 removes both trials |
| Longer steps | At 1.5M/s, steps of 50, 250 and 1,000 ms took 0.42, 0.36 and 0.32 cores. A move needs short ones, so a second timer would save 0.25 cores of 32 |
| Only each key's last write | Argued. A shard's 94,000 players make about 2,300 operations in a step, so few keys repeat |
| Serving while loading | Its core is at bb66945e, and **it was not built whole or run on the main job**. No key could be served for 0.15 to 0.23 s at 42 MB, or 1.8 s at 440 MB, which misses the targets before anything else is counted |
| An index into the log in place of a store | Argued. It saves memory, but still decodes and hashes every effect and keeps the receipts, and adds a second way for every command to read |

The leader goes over every shard to choose followers. With 4,096 idle shards that function alone was 5% of its samples, so above 125 workers it now does so less often: every 0.8 s among 1,000. That gain was not measured.

## Failover

The study's `failover.py`: six nodes, etcd and the generator on five cores of a busy Xeon, where they had priority over other work. The peak was 932,000 a second, and the runs had 560,000 or 650,000. The cores were 91 to 98% busy. No answer was wrong, and no line was an error.

| Longest wait on the failed shards, ms | 42 MB | 440 MB | Target |
| --- | --- | --- | --- |
| A worker is killed | 191, 140, 153; with more logging 187, 180, 179 | 115, 83 | 150 |
| The same on ten cores | 69, 85, 74, 75, 76 | | |
| A machine is killed | 846, 803, 721 | 713 | 800 |
| It is cut off | 752, 726 | 710 | 800 |
| Only its clients reach it (0.11% of sessions were told of a loss) | 731 | | 800 |
| The leader's is killed; cut off | 752; 701 | | 800 |
| A zone is cut off | 775 | 801 | 800 |
| The zone that leads the cluster and etcd | 1,254 | | 800 |

[The manual](../docs/scaling.md#a-short-lease) has the run with a short lease. While copies were refilled, commit p99 was at most 145 ms. After a machine's return it was under 150 in 14 faults of 18, and 162 to 350 in the rest, three of which were zones.

**What stops the misses is the wait for a core.** A traced handover has about 6 ms of work on disk threads: 1.2 to finish the load, 4 to read the last 4 MiB for lagging copies, and 0.3 to open each copy.
But those 4 ms took 6 to 30, and one request to open waited 35 ms before it ran. A killed worker's shards pass through about ten such turns, and with 42 MB the slowest of four shards counts. On ten cores the same load meets the target twice over.
A lost machine's rollback begins after 0.66 to 0.71 s, which is the lease and its margin, so the same turns have only 0.1 s. The leader's zone waits for etcd's election, by [910](910-commits-wait-for-etcd.md).

Two faults showed in the traces.

- Loads began up to 148 ms after their shards were assigned, and each waits for a follower's step that is under way. A warm follower now takes none once the view says that its shard is coming. Four kills then took 253, 128, 139 and 156 ms, where two had taken 293 and 139 with no priority over other work.
- While a killed worker's shards were on their way, its node looked emptier than it would be, so other nodes' shards were moved to it and then among the rest. Their reads waited up to 196 ms. Evening out now waits, and they waited 54 ms at most.

## Tests changed

The fault runner's `--followers` is gone. It asks for them in three seeds of four, and the fourth loads from the files. Simulated stories now have followers from the default 16 MiB, where they had none.

## Left, in order of worth

1. The successor starts only once the kernel has freed the dead worker, which grows with its memory. Workers of over 1 GB were not measured.
2. Nothing in `status` says that a shard has no follower. Only `worker_followed_bytes` shows it.
3. Read the last 4 MiB only if a copy turns out to lag.
4. Followers' cost with tokens, whose receipts are applied with no prefetch, and on many machines.
5. [D340](bug-D340-full-link-under-a-short-lease.md) and [E37](bug-E37-spin-after-long-work.md) stay open. In each, what can be seen of a slow process is the same as of a dead one, so we found no rule that is safe.
