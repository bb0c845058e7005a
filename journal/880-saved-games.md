# 880. Saved games with two copies

**Problem.** `saved-games` missed both limits. Its target is a commit p99 under 150 ms, with small requests not waiting behind large ones. The bench now reports the small requests' replies apart.

**Roofline.** By its mix it logs about 330 MB/s, and 520 in its bursts. Three copies and their snapshots make that 1.4 to 2.3 GB/s. The test machine's disk took 1.4 GB/s for 1.5 s, and takes about 600 MB/s for longer.
So with four nodes on one such disk the rate cannot be met. With the files in memory, the disks' threads need 2.5 to 4 cores. The loops and the generator are pinned to 29 of the 32.

All runs are `scripts/measure.sh --nodes 4 --copies 2 -- workloads/saved-games.toml --seconds 12 --warmup 4` at 1e4efdbe, on a 32-vCPU EPYC VM. A star means that the host withheld 37 to 114 s from that round.

| | Files | Served, M/s | Reply p99, ms | Commit p99, ms |
| --- | --- | --- | --- | --- |
| As it was | Memory | 1.25 | 15*, 6.5, 3.4 | 770*, 500, 332 |
| Growth is not compacted | Memory | 1.25 | 5.0 | 303 |
| A shorter window | Memory | 1.25 | 123* | 459* |
| Both | Memory | 1.25 | 12*, 6.1, 5.4, 5.6 | 647*, 373, 270, 385 |
| As it was | Disk | 0.58* | Fell behind | 803* |
| Both | Disk | 0.85* | Fell behind | 762* |
| One copy: as it was; a shorter window; both | Disk | 1.25 | 0.52; 197; 0.89 | 65; 504; 320 |

**Growth is not compacted.** The size of the live data was taken from the last snapshot. So a shard that had only grown looked like garbage, was written again, and its snapshot would not give way to the log.
The estimate now grows with the shard's memory. A disk that is short of space keeps the old one: with the new one, `overwrites_never_fill_a_disk_that_holds_the_data_and_a_snapshot` failed.

**A wrong guess: the window.** Large writes may queue 300 ms of the disk's time, which matched the 590 ms of an earlier run. We built a window of 80 ms, which allowed for idle time, slow syncs and small writes (`backpressure/throughput.rs` in 1e4efdbe).
In a model of one disk it kept versions waiting for at most 115 ms in a fourfold burst. On real processes it halved the median commit on the overloaded disk, with the other change, and did nothing for the p99.
It also defers writes after a pause of 150 ms, which a test forbids. It was not kept. On a shared disk, snapshots and the commits' own syncs also queue, and no window of large writes bounds those.

**Too many threads on too few cores.** In memory, hardly a write was deferred, even under the short window. So the logs were persisted on time, and the commits came late after that.
Each seal woke a thread for each shard and copy, about 380 in all, on three free cores. The coordinator and the witnesses share those cores, and a commit passes through them several times.
Now one disk thread is woken at a time, and wakes the next once it runs. On a real disk they still all start within a few wake-ups, since each soon blocks.

**Afterwards,** at 75ad02d4, with the files in memory, `--seconds 8` and no link-time optimization. Every run served 1.25M/s with no wrong answer. The host withheld 7 to 59 s from each round of two runs.

| Blocks' pace, snapshots' chunk | Generator's threads | Reply p99, ms | Commit p99, ms |
| --- | --- | --- | --- |
| As shipped: 300 MB/s, 512 KiB | 8 | 692, 7.7, 1.7 | 639, 96, 56 |
| As shipped | 4 | 29, 5.3 | 48, 49 |
| 120 MB/s growing every 20 ms, 128 KiB (not kept) | 8 | 7.8, 4.7, 1.5 | 111, 106, 85 |
| The same | 4 | 3.4, 3.5 | 52, 49 |
| Only the pace; only the chunk | 8 | 2.4; 4.4 | 73; 88 |

So **in memory, four of five runs as shipped met the commit target.** The miss was the first run after the build, in a round with 58 s withheld; its cause is not known. It was not timed on a disk again.
The gain is not the waking's alone: the generator has since been given fewer threads, which leaves six cores free, and there was no run without the change.

**Small requests.** Their reply p99 is that of all requests in every run, so they are not shown to be spared. At 1e4efdbe it was 3.4 to 6.2 ms with two copies in memory, and 0.52 with one copy. They do not wait for a deferred write of another session.
By a profile, a loop spends an estimated 3 to 5 ms of each version on sending and receiving blocks, and [their queue](250-spreading-the-copies.md) puts that within 7 ms.

**Left,** in order of worth.

1. The slower pace with smaller chunks had the lower reply p99 in all five pairs, but always ran second. Time it in both orders, and on the main job. `x.sh` in 75ad02d4 has the switches.
2. Send and receive a block without copying it, which is 3% of a loop's work. Hashing is 7%, with no wider instructions than SSE2.
3. On a saturated disk, bound what snapshots and the copies have queued in front of a commit's syncs. Then try the short window again.
