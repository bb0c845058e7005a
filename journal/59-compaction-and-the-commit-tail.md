# 59. Compaction and the commit tail

**Problem.** One run of `big-values` had a commit p99 of 803 ms, and we suspected the spool ([44](44-a-log-per-shard-or-per-worker.md)).
The main job's was 103 ms over ten minutes. The machines below are 32-vCPU VMs with a virtio disk, and ext4 mounted with `discard`.

**That figure did not come back.** The same code gave 114 and 123 ms on the Xeon, and 100 to 178 in eight runs on EPYCs. Blocks of 236 KB do
not go through the spool, so it was a wrong guess. The job writes about 870 MB/s, of which 600 are log. Offered 400,000 a second and not
240,000, one EPYC's disk took between 540 and 1,270 MB/s from one run to the next, and commits took seconds. So the job is near what such
a disk can do, and we think that the 803 ms was a bad minute on the host. We cannot show it.

**The floor.** A C program, not in this repository, had 128 threads each write and sync one block every 50 ms, with direct I/O. A *round*
lasts until the last is done. A commit takes up to 50 ms more, so a p99 much under 70 ms is out of reach.

| Round, p50 / worst ms | Appending | And deleting as much | Over old files | After `fallocate` |
| --- | --- | --- | --- | --- |
| Xeon, 3 s, blocks of 236 KB and 250 MB/s unsynced | 15 / 17 | 17 / 30 | 12 / 14 | 14 / 15 |
| EPYC, 30 s, blocks of 336 KB | | 27 / 48 | 19 / 40 | |

Tidemark's rounds on the Xeon took 22 ms at the median, but up to 92. With `perf record -e block:*`, and a build that timed every seal,
errand and call on a file, the slow ones had four causes. No request to the disk took over 26 ms.

1. *Workers compacted in step.* Under one load all fourteen reached the trigger together, wrote a gigabyte of snapshots a second, deleted
   together, and rested. Now each has its own trigger, between 2.2 and 2.5 times the live data, so they drift apart.
2. *A snapshot went five to seven times as fast as it had to.* Its pace was 32 MiB/s plus the logs' growth. It is now 8 MiB/s plus as much of the growth as
   lets it free one and a half times what is logged meanwhile, which with many shards is about half.
3. *A block waited for what was queued behind it.* A snapshot ends just after a seal, so its last write, its sync and its directory's
   sync shared an errand with a block, and took 55 ms. An errand now stops at its last block.
4. *Each step of a scrub mapped a fresh huge page,* ahead of its shard's next block. 61 reads in 22 s took from 12 to 41 ms, though the disk
   answered reads within 13. The buffer is now kept, and one read took that long.

**What failed.** We also freed a removed file in steps of 2 MiB, by `ftruncate`, to spread the discards (`e593ef5`). With 2 to 4, that gave the
best run on the Xeon, 78 ms. On two EPYCs it gave **614 to 1,425 ms in five runs of five**, mostly after ten good seconds, and
the time spent in discards rose about tenfold. We suspect that small unaligned holes fragment the host's file. It was taken out (`5743798`).

**Measured.** One binary with a switch for each change, in turn, 20 s a run. Commit p99 in ms:

| `big-values`, on one EPYC | First | Second | Third | Files, GB |
| --- | --- | --- | --- | --- |
| Before | 118 | 115 | 137 | 10.3 to 10.5 |
| All four | 79 | 122 | 125 | 9.9 |
| Without 1 | 109 | 150 | 190 | 10.8 to 11.0 |
| Without 2 | 93 | 100 | 182 | 9.7 to 9.8 |

The disk grew slower through those seven minutes, so here the gain is small and not certain. Slower snapshots alone do not help. Reply p99 was
1.2 to 1.7 ms throughout. The main job gains more:

| `tidewater` at 6M/s, on the Xeon | Commit p99 ms | Commit p99.9 ms | Reply p99 µs | Disk threads, cores |
| --- | --- | --- | --- | --- |
| Before | 97, 119, 84 | 128, 266, 152 | 2,207, 245, 4,543 | 0.37, 0.46, 0.53 |
| All four | 62, 66, 65 | 72, 73, 71 | 207, 221, 319 | 0.37, 0.40, 0.44 |

The commands are `python3 scripts/performance workloads big-values` and `scripts/measure.sh -- workloads/tidewater.toml --seconds 20 --warmup 6`,
around which we read `/proc`. The build without the switches is `c235c77`, and these had no link-time optimisation.

**What it costs.** Lower triggers write more snapshots: on `big-values`, 2 to 7% more bytes in all. A worker keeps 2 MiB for reading. Peak memory
on `big-values` was 8.2, 9.9 and 10.0 GB against 7.1, 8.5 and 8.9, which we have not explained. Changes 3 and 4 were seen in the traces, and
not timed apart.

**Not built.** Writing over old files saves the discards and a third of a round. But a spare file counts against the bound on disk, a
restart would search its stale end, and each check of a file's size would need rethinking.

## Two gaps in the proof

**A copy that is merely slow** had only unit tests. A story in the simulator now makes one disk answer every errand 400 ms late, under load. In
eight seeds its copies fail for their pace and for no other reason, and are replaced with no rollback. At 30 ms they stay.

**Memory behind a frozen disk** ([38](38-a-stalled-disk.md)) was measured again, with one copy and no eviction: four nodes on the Xeon, one
frozen for 30 s, one run each. Nothing was lost, and no answer was wrong.

| `python3 scripts/performance` | Most uncommitted on a shard, MB: before, and after 3, 10, 30 s | All processes, GB |
| --- | --- | --- |
| `stall`, with `SCALE=0.1` | 0.1, 1.4, 1.4, 1.4 | 1.29, 1.30, 1.14, 1.09 |
| `stall big-values 8`, with `SCALE=0.25` | 2.9, 33.6, 33.6, 33.6 | 2.74, 2.82, 2.47, 2.14 |

The first stops at the bound on age, as before. The second reaches the bound on bytes, 32 MiB, which entry 38 never did.
