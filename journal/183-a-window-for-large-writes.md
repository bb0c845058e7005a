# 183. A window for large writes

This was written for e20c5aa. [Journal 207](207-merging-the-worker.md) says which parts of it are in the product.

**The problem.** [Journal 127](127-the-log-comes-first.md) never measured its target: values of several KB at half the disk's speed, in bursts near all of it. And under overload it
saw small writes held for 1 to 5 s, and files of 12 to 19 GB for 1 GB of data, and could not say why.

**How we looked.** Every run had a disk of known speed, on a 32-vCPU VM that was busy with other work. So **reply times of tens of milliseconds mean nothing here**, and each figure is one run.
Most runs used a model that is not kept: the files were in memory, and a preloaded library put every write and sync through one first-in, first-out queue of 225 MB/s. The cluster was a quarter of the usual, with
4 workers, 32 shards and a quarter of the players. The last table uses the kernel's throttle on a real disk.

**What we found** (at 2a5c600).

1. *Snapshots filled the gaps of a burst.* They paused only while a version had waited 25 ms, and resumed as soon as it was written. So in a burst at 95% the disk was never idle, and never caught up.
2. *A commit's own syncs queued behind the log.* The limit of 16 MiB under way is 70 ms of such a disk, and a commit has two syncs in a row. One disk job could also take all that a shard had waiting, however much.
3. *Large writes had no limit until the disk was late,* by when it could have been given a second of work. Each time that it caught up, the limit was lifted again. At nine times the disk's speed, commits reached 1.3 s in one run of five.
4. *A snapshot's window was 2 MiB, however long the logs' queue.* So the greater the overload, the smaller its share of the disk, and the files grew.
5. *Large writes could fill a shard's bound on uncommitted bytes,* at which every request is held. And a deferred request never said that it had waited, so the room kept for such requests went unused.
6. *The measurement overstated the rest.* Its bystander had one write in flight, due every 2 ms. Once replies took over 2 ms each, their delays added up. It reported 8 s in a run where the slowest of 46 single
   writes took 89 ms. It now opens more connections. So we do not know how much of journal 127's 1 to 5 s was real.

**Options,** on `big-bursts` with bursts at 95% of the disk. The machine was busier during the second and fourth.

| Snapshots | Under way | Commit p99, ms |
| --- | --- | --- |
| Pause while a version has waited 25 ms | 16 MiB | 261 |
| Pause from 40 ms, and for 60 ms more | 16 MiB | 232 |
| The same | 6 MiB | 146 |
| The same | 4 MiB | 194. With the processors busy, an overload then left the disk idle for a seventh of the time |

**Wrong turns.**
- With the new window alone, overload was *worse*: 1,049 ms at p99. A snapshot's wider window went to the disk as one job, and the commits' syncs waited behind it. Jobs are now bounded, and the oldest go first.
- Bounding a job by the room left in the queue starved the shard whose snapshot was being taken. With two copies, commit p99 was 885 ms against 561.
- A fixed 32 MiB for starting a burst was a whole second of a slow disk that takes three nodes' logs, and small writes were held 0.8 s. It is now shared among the copies, and shrinks after a long wait.
- We thought of estimating the disk's speed from its busy periods. Workers that share a disk would each find all of it, so the window follows only what was written.

**The choice** (e986cc1) is in [mechanisms.md](../docs/architecture.md#everything-else). The limit on writes under way falls to 6 MiB only while they take over 20 ms, so a fast disk keeps 16.

| Commit p99, ms | 13c9553 | 2a5c600 | Now |
| --- | --- | --- | --- |
| `big-bursts`, at half the disk and 95% in bursts | 639 | 322 | 165 |
| `big-saves`, the same | 442 | 256 | 162 |
| `big-bursts` with two copies, on three disks of 100 MB/s | 852 | | 188 |
| `big-spikes`, at half and 150% in bursts | 803 | 528 | 383 |
| `big-spikes`, at three times the disk and nine in bursts | 1,819 | 602 | 594 |
| In that run, a bystander's slowest small write | 1,832 | 55 | 40 |
| And the most files, in GB, for 0.7 GB of data | 4.0 | 3.2 | 3.1 |

In 30 s of that overload, a build close to this one held its files between 2.3 and 3.1 GB. With `redis-benchmark` writing 2 KB to 1 MB as fast as it could, to one key or to new ones,
the slowest small write took 29 to 176 ms, which is much as before. The worst are behind values of 256 KB and more, which share the gateway's connection to the worker and are sent again when deferred.

**With the kernel's throttle** (`blkio.throttle.write_bps_device` at 200 MB/s, and `SCALE=0.2 python3 scripts/performance bursts 0.5 12 big-bursts 0 --workers 4 --shards 32`):

| | Commit p99 / worst, ms | A small write's p99 / worst |
| --- | --- | --- |
| 13c9553 | 860 / 937 | 20 / 53 |
| Now | 162 / 215 | 6 / 27 |

**So commit p99 still misses 150 ms, narrowly,** on these slow disks. At 95%, a version is open for 50 ms and written for 47, before its commit's syncs begin.

**What it costs.** A burst from rest on a very fast disk can have large writes deferred for some milliseconds, until the window has grown. One shard takes large writes up to only seven eighths of its bound.
Under overload a session whose own large write is deferred still waits, and so do its later small ones. A full-sized cluster on a fast disk was not measured here.
