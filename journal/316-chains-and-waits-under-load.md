# 316. Chains and waits under load

**The problem.** The goals are a p99 of 50 ms for 500,000 chains a second, and of 25 ms for the main job's waits at 6M/s. **Both are missed.**

## The commit's settings

One release build ran on a 32-vCPU EPYC, with one copy on its disk. The settings changed every 2.5 s, and each figure is the last 2 s of one such turn. The vCPUs waited about 15 s for the host in each run of a minute, and the host was slow ([315](315-a-lone-write.md)).
The three sizes are the shared log's, as in [entry 126](126-commit-on-demand-and-the-disk.md).

| Direct from / filed at / file | Main job's waits, p99 in ms | Chains, p99 | Chains with two copies |
| --- | --- | --- | --- |
| 32 KiB / 256 KiB / 2 MiB, as it is | 52, 64 | 418, 295 | 664, 369 |
| The same, with no longer gap for a full worker | 43, 44 | | |
| 64 KiB / 256 KiB / 2 MiB | 51, 35 | 188, 150 | |
| 128 KiB / 512 KiB / 2 MiB | | 234, 438 | 258, 291 |
| 64 KiB / 512 KiB / 8 MiB | 29, 38 | 287, 320 | 166, 197 |
| The same, with versions of 6 ms | 26, 33 | | |
| No shared log | 46, 48 | 115, 207 | 201, 430 |

The main job's rows from the second on all lack that longer gap. No setting met either goal, and two turns of one setting differ by up to twice, so none was changed.
Larger files look best for the main job, as in entry 126. They would enlarge every disk's reserve unless they grew only under load.

With two copies in memory, the waits' p99 was 73 to 786 ms in the first 25 s, whatever the settings. The files were still growing then.

## Chains are short of processor

A round took 21 to 50 ms at only 280 MB/s, where the main job's took 7 ms at 480. So we suspected the processors. On a crowded machine a worker's peak was 31,000 to 39,000 chains a second, and the goal needs 31,250 from each of 16.
The profile is flat: finding keys took a tenth, ordered maps a tenth, and parsing 7%.

- A batch of steps is now prefetched, as requests are.
- A driver parses each step twice less, and is boxed, so that its map moves less.
- `ZINCRBY` by a whole number needs no trial run.

The two builds ran at once, twice, each with four workers at its peak, as optimised debug builds. User time for a chain fell from 22.1 and 21.3 µs to 17.2 and 18.6.
The changes were not timed one by one, **and the p99 at 500,000 a second was not measured after them.** The main job runs none of this code.

**Not tried.** Below the peak, 58% of a worker's time was in the kernel, since batches of steps shrink until the worker is full. Fewer, larger batches might leave the disk threads more room. A chain's first step and its receipt are still not prefetched.
