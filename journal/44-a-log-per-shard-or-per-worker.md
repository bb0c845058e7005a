# 44. A log for each shard, or for each worker

**Problem.** `tidemark chaos --seed 8 --copies 2 --etcd --nodes 4 --workers 4 --shards 1024 --rate 10000 --seconds 150` twice missed its
one-second deadline while shards moved home ([entry 28](28-bugs-found-on-real-processes.md)). Each copy had its own thread and its own sync.

**The cause needs no fault.** The same cluster under `tidemark bench workloads/tidewater.toml --rate 10000 --sessions 5000 --threads 1`,
with `perf stat` on the four workers for 8 s. Three alternating runs on a 32-core Xeon VM. **Other work kept its processors and its disk
busy**, which is the condition of the failure, so the counts are firmer than the times.

| | Syncs a second | Threads | Workers' cores | Resident GB | On disk, MB | Commit p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| A sync and a thread for each copy (`fab54e7`) | 15,000, 15,200, 10,600 | 3,096 | 3.9, 4.0, 7.8 | 7.8 to 8.1 | 825 to 1,073 | 737, 696, 967 |
| The spool | 187, 137, 182 | 38 to 48 | 0.5, 0.6, 0.7 | 0.5 to 0.7 | 167 to 169 | 79, 315, 219 |

So the disk was saturated by 10,000 operations a second, and commits already took most of the second. A move waits for a commit and then
loads. We did not trace the failed runs themselves.

**Options.**

1. *One log for each worker and none for shards.* Argued only. Moving, copying and compacting one shard would each mean picking through it.
2. *A redo log that is replayed into the shards' files at start-up.* Argued only. Shards change workers when `--workers` changes and when
   they are shifted, so one process would write in another's directory, where a half-written file is swept as rubbish.
3. *Write every file, then one `syncfs`.* Argued only. The writes stay, and it also waits for everyone else's dirty pages.
4. *A spool that readers pull from.* Built. A block in a hash chain is valid wherever it is found, so a spool is just one more segment. An
   empty marker in the shard's directory says which spool to look in, and a dead worker's spool goes when no marker names it. It does not
   matter who has the shard next, or whether the last worker is dead, paused, or could not file its blocks on a full disk.

Errands are handed to threads that start on demand, in three lanes, so that no block waits behind a load. The event loop is woken only if
it sleeps. The simulator runs the same scheduler, and catches three bugs planted in the spool.

**Which blocks go through it?** `16a0d1c` sends every block through the spool, which makes it a log for each worker in all but
name. On an eighth of the main job (2 workers, 16 shards, 750,000 a second; two pairs on the busy machine) it made 62 and 67 syncs a second
against 322 and 297, and held 42 and 86 MB more. It writes every block twice. The times of those runs were spoilt by other work.

Later the two were compared at full size, with the changes of [entry 59](59-compaction-and-the-commit-tail.md): one binary with a switch for
the limits of `16a0d1c`, in turn on the quiet Xeon, as `scripts/measure.sh -- workloads/tidewater.toml --seconds 20 --warmup 6` at 6M/s.

| Three runs each | A log for each shard | Every block through the spool |
| --- | --- | --- |
| Commit p50, ms | 37, 39, 39 | 40, 44, 43 |
| Commit p99, ms | 62, 66, 65 | 71, 75, 73 |
| Reply p99, µs | 207, 221, 319 | 185, 235, 209 |
| Reply p99.9, ms | 3.3, 2.0, 13 | 0.4, 0.8, 0.6 |
| Written, MB/s | 322, 322, 320 | 507, 518, 514 |
| Requests to write, a second | 8,760, 8,840, 8,700 | 1,860, 1,890, 1,860 |
| Disk threads, cores | 0.37, 0.40, 0.44 | 0.13, 0.24, 0.24 |
| Resident, GB | 6.14, 6.03, 6.06 | 6.86, 6.65, 6.66 |

Neither wins on all counts. The spool takes half the processor time and a fifth of the requests, and had the better p99.9 each time, though it
also ran second each time, on a machine that the first had warmed. It commits 8 ms later, holds a tenth more memory, and writes 60% more, where
`big-values` already nears the disk's limit. So the choice stands. On a disk that is short of operations and not of bandwidth it might not.

**Choice.** Batches under 32 KiB go through the spool, and larger ones straight to the shard's segment. It costs up to 256 KiB of memory a
copy, and on disk 4 MiB a worker plus 64 KiB a copy, or twice that at worst. A shard's directory is no longer whole by itself after a crash;
it is after a clean stop.

**Large values.** Under `strace -T`, an eighth of `big-values` spent 6 to 13 ms at the median, and up to 57, on each `unlink` of a pruned
file, in the shard's own queue, where every commit waits for it. Now another thread closes the file, which is what frees it, and an `unlink`
takes 0.1 ms. Commit p99 was 82 ms against 93 and 94, on the busy machine.

**A wrong guess.** To save memory the first version wrote 256 KiB at a time, from ordinary pages. On a quiet 32-vCPU EPYC VM, three
alternating runs of 10 s against `e4ab9fa`, that took `big-values`' commit p99 from 135, 188, 184 ms to 279, 672, 713, and the main job's from
72, 75, 81 to 82, 88, 85. Two of its runs also waited longer for the host's processors. Workers' memory was the same, 6.9 to 7.0 GB.
Writes are again a megabyte, from huge pages that a worker's files share (`e0cabce`). With that, `big-values` gave 100 to 178 ms on
other EPYCs; [entry 59](59-compaction-and-the-commit-tail.md) traces what was left.

**Afterwards** the command at the top passed, at a load average of 117 to 480. The runner had gained kinds of fault, so seed 8 drew other
faults; it also passed with `--faults` set to the kinds that it had before. Each was run once.
