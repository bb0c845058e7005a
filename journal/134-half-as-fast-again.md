# 134. Half as fast again: missed

**The target** was 1.5 times `13c9553`'s highest rate inside a reply p99 of 1 ms and a commit p99 of 150 ms. The work was a cheaper worker ([journal 130](130-a-workers-instructions.md)),
a cheaper generator and client ([131](131-the-generators-instructions.md)), and fewer bytes in the log ([125](125-fewer-bytes.md)). **It gave 1.1 to 1.3 times.**

**Measured** in turn on 32-vCPU EPYC VMs that ran nothing else, each build with its own generator at its defaults, and with every answer checked.
`SECONDS_EACH=4 scripts/performance limit 3` takes the peak and then three steps of a bisection, so one bad run of 4 s can cost a build a tenth.

| M/s, in three rounds | `13c9553` | `f240d92` | Ratio in each round |
| --- | --- | --- | --- |
| Inside the limits | 7.8, 9.4, 10.5 | 10.3, 10.2, 12.0 | 1.32, 1.09, 1.14 |
| Peak | 10.4, 12.5, 11.0 | 14.8, 13.5, 14.1 | 1.42, 1.08, 1.28 |
| Peak with only four workers (`SCALE=0.2 SECONDS_EACH=2.5 … shares`) | 5.8, 4.8, 5.6 | 5.4, 6.4, 6.3 | 0.93, 1.34, 1.13 |
| Peak with only two generator threads (the same part) | 2.9, 2.5, 2.7 | 2.6, 2.6, 2.9 | 0.90, 1.05, 1.06 |

The host was busy during the older build's first round. Only the peaks' ranges do not overlap. On another host, `37f7492` had peaks of 13.2, 14.7 and 14.1 against 11.8, 12.7 and 11.0, and
held 8.6, 11.8 and less than 9.2 against 8.2, 10.1 and 8.2. So the features that were added between those two commits have no cost that these runs can show.

At those highest rates the p99.9 was 2.4, 1.3 and 5.6 ms, against the older build's 1.1, 1.0 and 3.8. Whether later migrations ([journal 140](140-a-migration-is-a-stall.md)) add to that was not checked.

**Whose gain it is.** The server's is about 1.1 times, by the third row. The fourth row shows none for the generator, but it is a poor gauge: at that rate the new workers sleep, so the
two threads also pay for waking them. The rest of the peak's 1.3 times is therefore the generator's and its third I/O thread's only by subtraction.

**On a Xeon it may be more.** One run of the code of `37f7492` there peaked at 24.8M a second, where `10bbbb0` had reached 16.3M on another day. A later run, beside other work, gave 17.8M. Those were not in
turn with anything, and prove nothing.

**What limits it on the EPYCs.** We took `perf record -a` at the peak and at 12M a second, and counted each thread's samples outside its polling.

- The workers averaged 55 to 64% of their cores, and the busiest had 85%. It was not the one with the most work: four workers of eight shards each had 42, 43, 62 and 85%.
- Fifteen seconds later the slow ones were different workers. So a vCPU's speed changes by a factor of two within seconds, as [journal 61](61-the-tail.md) found, and a migration is too slow to follow it.
- A worker has a sixteenth of the requests, so the slowest one alone decides the p99. The generator's threads help each other, and run out at about the same rate.

**Wrong guesses.** We expected the largest leaderboard to be the limit, but the worker that had only two shards used 51% and 78% in those profiles, and was the busiest in neither. We expected fewer workers and more generator threads to help:
14 workers with 12 + 3 threads had a median of 191 µs at 12M, but a p99 of 1.3 ms and a peak of 13.6M.

**What would go further** is a way for a worker that is behind to give work to another within a millisecond. Workers are processes with their own memory, so that is a different design, and was not tried.
Neither was a profile-guided build, since `cargo build --release` would not make it.

**Later.** Six more rounds on two hosts showed the higher peak again, but no gain inside the limits over TCP. [Entry 146](146-a-client-beside-its-cluster.md) has them.
