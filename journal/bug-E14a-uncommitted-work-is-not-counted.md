# E14a. `max_memory` leaves out uncommitted work

**How it showed.** A worker [reached 569 MiB](94-a-second-hunt.md) under a limit of 128 MiB, as large values were written and deleted on 128 shards.

**Cause.** The limit was weighed against data and receipts. Uncommitted log and undo had only a bound for each shard, which did not follow from it. And a shard that fell idle
kept buffers as large as its last version, up to 8 MiB.

**Fix.** Uncommitted work may take an eighth of the free memory, or a sixteenth of `max_uncommitted_bytes` (2 MiB) if that is more. Past that the worker seals, and writes wait for the commit. They do not get `OOM`, since that
memory is about to be freed. Reads go on. Each shard keeps a small share for deletions and short writes, which only its own commits renew. Long writes that add data wait for the whole worker,
but the largest shard that has stalled for `max_loss_ms` is not counted. An idle shard gives its buffers back.

These are a worker's peak resident sizes in MiB, with its tail, as clients set and deleted values on 128 shards under that limit. Each is one run of 8 s on a busy machine. An idle worker takes 36.

| Values | Clients | Before | After |
| --- | --- | --- | --- |
| 100 KB | 16 | 437 | 117 |
| 1 MB | 8 | 435 | 140 |
| 1 MB, three nodes and two copies | 8 | 224 | 136 |
| 8 MB | 8 | 683 | 304 |
| 60 MB | 2 | 1,167 | 698, and 821 in a second run |

A quarter of the free memory gave 222 for values of 1 MB. What the largest values still take is [E14b](bug-E14b-one-large-write-is-held-many-times.md).

**Tests.** `uncommitted_work_counts_toward_the_memory_limit`, `writes_of_any_size_on_many_shards_wait_for_a_commit_that_needs_no_timer` and
`a_shard_that_cannot_commit_keeps_no_write_from_the_others`, in `crates/server/src/worker/tests/memory.rs`.

**Cost.** Side by side on a loaded machine, that workload ran at half the rate with values of 1 MB (1,213 against 2,540), and at three quarters with 60 MB.
With no limit, a few comparisons for each request. With one, each turn also adds up the shards' uncommitted bytes. A worker that is nearly full takes only about 2 to 3 MiB of log and undo for each commit,
and large writes may wait for as long as several of its shards are stalled.

**An independent attempt to break it.** On real processes it found [E33](bug-E33-throttle-starves-long-writes.md). With that fixed, pipelines of short and long pushes on all three ports ran once and in order
on a throttled cluster, through killed workers, a backup and a drain, with no error. The main job's mix on one worker that was 80% full ran at 616,000 operations a second, against 629,000 with ample memory,
and had no timeout. Writes flowed again after one of two nodes' disks had been frozen for 5 s.
But the cost grows as commits slow down. On that slow disk, with the machine loaded, long writes ran at between a seventh and a fifth of 70b7443's rate, and in one run three writes got `TRYAGAIN` seconds after the thaw.
