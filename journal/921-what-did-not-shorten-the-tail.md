# 921. What did not shorten the tail

**The problem.** [The table](920-where-the-main-jobs-time-goes.md) points to the client's I/O threads, the wait for the mirror, and pauses of the workers. But the host moves p99 by a factor of five from one run to the next, which hides any gain.

**The method.** The switches are in shared memory, and the runner draws all of them afresh every 100 or 200 ms, for 20 or 30 s. Each figure is the mean p99 of those ticks in µs, from the best tenth to the seventh.
Differences of under 5% are noise, and of more in a run marked *starved*. 1baf3b9d has the first table's switches in `trial/plan2`, and 8ee656c3 has the second's in `trial/plan3`. No answer was wrong.

## The loops, with no followers

| Switch: as it is, then changed | Native, 3 I/O threads | Native, 4 | Plain, 3 |
| --- | --- | --- | --- |
| Workers never sleep | 2,078, 1,955 | 1,910, 1,839 | 1,111, 1,093 |
| Word of the mirror is written before the next batch runs | 1,901, 2,089 | 1,834, 1,882 | |
| The mirror's links are read again before replies are written | 1,840, 2,100 | 1,843, 1,837 | |
| Large frames are written 48 kB to a turn | 1,894, 2,070 | 1,891, 1,838 | 1,044, 1,174 |
| Snapshots go in chunks of 128 kB, not 512 | 1,989, 1,939 | 1,868, 1,828 | 1,145, 1,093 |
| At most 2 steps of a snapshot in a turn, not 8 | 2,019, 1,965 | 1,875, 1,856 | 1,115, 1,086 |
| A backlog is read 12 kB to a turn | 1,683, 2,413 | 1,714, 2,037 | |
| Two batches in flight, not four | 1,793, 1,985 | 1,862, 1,907 | |
| An I/O thread writes to all its workers before it reads | 1,800, 2,397 | 1,825, 1,851 | |

None gains over 6%. Whatever adds a packet loses, since it slows the clearing of a backlog: reading 12 kB took the peak from 9.7 to 8.3M/s, and writing 48 kB from 9.3 to 8.5.

## Two wrong guesses, with followers

**That a worker loses its core by waking another thread.** It wakes about 1,000 a second: idle gateway threads 440, the witness's 180, the disks' 170. Workers seemed to lose five times as much to the host as the generator, which wakes nobody.
So those threads were made to nap and look for work, and in another arm the free cores were kept from halting. The host took 0.92% of the workers' time without naps and 0.81% with them, and 0.96% with no core halting.
The five times was our threshold: a worker's turn is longer, so a pause more often took it past 500 µs.

**That the tail is the burst of blocks after a seal.** The first 2 ms after a seal had 10% of the requests and 6% of the slowest.

| Switch | Native, 4 I/O threads, starved | Plain, 4, starved | Four workers at 1.2M/s on a busy Xeon |
| --- | --- | --- | --- |
| Those threads nap | 7,248, 5,937 | 1,719, 1,473 | 682, 595 |
| Blocks leave at 60 MB/s, not 300 (100 on the Xeon) | 4,774, 6,762 | 1,849, 1,248 | 793, 608 |
| Chunks of 128 kB | 5,831, 7,550 | 1,611, 1,450 | 617, 616 |

Naps gained 13 to 18% in all three. But they are three timers on the path of a commit, timed only together and never on a quiet host. The one run that was meant for that lost 17% of its time to the host.

## More I/O threads, which is the generator's choice

| I/O threads | p50 with no followers, µs | p50 with them | The other server threads, with followers |
| --- | --- | --- | --- |
| 2 | 487 | 555, 477 | 5.3 and 5.5 cores, of 6 that are free |
| 3 | 353 | 435, 409 | 4.7 and 4.9, of 5 |
| 4 | 295 | 325, 419 | Starved: they run on the workers' cores, and p99 is 9 ms |

**The choice.** Nothing here is kept, and the generator keeps two I/O threads. The best run of all had four, no followers and the quietest host, and its p99 was 1.17 ms.
