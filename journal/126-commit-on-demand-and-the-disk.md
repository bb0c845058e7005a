# Commit on demand, and what the disk does meanwhile

This was written for e20c5aa. [Journal 207](207-merging-the-worker.md) says which parts of it are in the product.

**The problem.** [Journal 107](107-commit-on-demand.md) left the main job's purchases at a p99 of about 40 ms, against a target of 25, and could not say why.
At 6M/s a version lasts 10 ms, so the other 30 were spent between the seal and the commit.

**How we looked.** A build that is not kept wrote a line for every write, sync, freed file, round and commit. The disks are virtio, under ext4 with no journal and with `discard`.
A shard's block is then about 14 KB, so all go through the shared logs. Each second there were 1,600 syncs of those, **1,200 filings**, and **100 shared log files** made and freed.
Slow rounds coincided with the freeing of files. The device answers little else during a discard: 3 ms for 2 MiB, and 12 to 20 ms for a segment.

**Options, on one 32-vCPU EPYC,** in turn, with `python3 scripts/performance busy-wait 6 7`. The host was short of processors during the first run of each row.

| Shared log file / filed at / direct from | Purchase p50, ms | p99 | MB/s | Flushes/s |
| --- | --- | --- | --- | --- |
| Timers only (`--min-checkpoint-ms=50`) | 41, 40, 39 | 68, 65, 65 | 244 to 258 | 390 |
| 2 MiB / 256 KiB / 32 KiB, as it was | 22, 15, 15 | 47, 31, 38 | 468 to 484 | 1,750 to 1,910 |
| 8 MiB / 512 KiB / 64 KiB | 13, 13, 13 | 26, 27, 31 | 461 to 482 | 1,360 to 1,420 |
| 8 MiB / 1 MiB / 64 KiB | 17, 13, 13 | 72, 28, 28 | 464 to 469 | 1,180 to 1,240 |
| The same, with versions of 7 ms | 12, 11, 11 | 28, 25, 27 | 487 to 493 | 1,480 to 1,580 |
| The same at 10 ms, and no file ever freed | 13, 12, 12 | 35, 34, 46 | 461 to 473 | 1,080 to 1,230 |

The last row was meant to show the cost of discards, and its p90 from seal to commit did fall from 11 or 13 ms to 8. Its p99 is worse. We think that this is the trial's own fault: it
held every file open, and a growing table of descriptors stalls the threads that open files.

**The choice** (b9a8ad5).
- Filing at 512 KiB. Twice that gained nothing, and is memory. Blocks under 64 KiB share a sync, so that one late round does not turn into 128 syncs in the next.
- A shared log file grows to 8 MiB only if it would otherwise end within 64 writes. A fixed 8 MiB would have given every small cluster up to 17 MB of files for each worker.
- A segment ends at a sixteenth of its copy, between 8 and 64 MiB, and files are freed one at a time, up to 20 ms apart. Small files alone would not do: a commit has three
  syncs in a row, and each could wait for another discard. This is not the freeing by `ftruncate` that failed in [journal 59](59-compaction-and-the-commit-tail.md); each file still goes whole.
- Versions stay at 10 ms. With 7 ms the p99 was 2 ms better, for 38% more seals and syncs of the shared logs.

**Not built.** Writing over old shared log files would remove two thirds of the discards. But readers tell that such a file has changed by its size and time, and an overwrite within
one tick of the clock changes neither. That is a risk to committed data for a few milliseconds.

**The result,** at 54f2435 on another quiet EPYC, in three runs. **Both targets are still missed, narrowly.**

| | p50, ms | p99 | Each second |
| --- | --- | --- | --- |
| Purchases at 6M/s | 13.1, 13.4, 12.9 | **30.6, 27.8, 26.9** | 96 versions, 474 to 485 MB, 1,340 to 1,420 flushes, 15 cores |
| The same at 13c9553, one run | 41.5 | 68.6 | 20 versions, 312 MB, 722 flushes, 16.6 cores |
| At the peak of 13.6M/s, one run | 50.4 | 79.4 | 20 versions, 607 MB, 343 flushes |
| Quiet, back to back (`quiet-wait 300`) | 3.1, 3.0, 2.7 | **5.7, 7.8, 5.6** | |
| Quiet, 10 ms apart | 3.7, 3.8, 3.0 | 4.6, 5.1, 4.4 | |

These are no better than the third row of the trial, so smaller segments and paced discards show no gain here. On a machine whose syncs took half as long, single runs gave a p99 of 21.8 ms for
purchases with them, and 2.8 ms when quiet. There the longest discards fell from about 16 ms to 8.

**What it costs.** At 6M/s, 1.9 times the bytes and 3.5 times the flushes of timers alone. In the trial the servers took 11 to 17 cores, against 9.5 to 9.8; we suspect that the disk threads'
wake-ups set workers polling. At the peak the cluster seals by its timers, so it costs nothing there.
