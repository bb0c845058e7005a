# 207. Merging the worker, the log and the receipts

**The problem.** `Worker` had 38 fields and an `impl` in a dozen files, and `shard.rs` had 1,000 lines. e20c5aa had divided both, and its worker took about two thirds of the
time for an operation. But it lacked the later fixes, many of which are on the request's path or depend on the size of the log.

## The division

It follows [journal 129](129-the-workers-components.md). The uplink moved to the `membership` crate, and tells the worker by events when to join, forget a link or exit.
`tidemark sim --seed 77 --seeds 300` printed the same in every line before and after, in both modes: 9,654 faults and 500,780 operations with `--on-crash rollback`.
The log's clean-ups passed the same comparison. So the timers for scrubs and tidying stay where they were, although e20c5aa moved them.

**A clean merge was wrong once.** It took e20c5aa's assertion about an error's text, where we kept ours, and that test failed on main for three minutes.

## Speed

**How it was timed.** The machine had a load of 30 to 280 on 32 vCPUs, and no counter of instructions. One build's rate varied by 1.8 times within a second. So the builds ran
*at once*, each with one worker and eight shards, and with all their event loops held on one core. Each ran `tidewater.toml` with 200,000 sessions at `--rate 0`. A figure is the loop's
processor time over 9 s, for each operation. They share a cache, so the figures are two or three times a quiet machine's, and only those in one column can be compared.

| ns for each operation | Low-level client, three runs | Tokens, one run |
| --- | --- | --- |
| 496776a | 2,362; 2,475; 2,404 | 4,572 |
| With the merged store and its batched prefetching | 1,815 | 3,957 |
| And the receipts' index, the hot path, the window and the trimming | 1,620; 1,616; 1,732 | 3,524 |
| And keys by pattern | 1,528; 1,704; 1,709 | |
| e20c5aa | 1,430; 1,534; 1,655 | 3,496 |

The store's prefetching was the largest gain, which we had not expected. The hot path of [journal 130](130-a-workers-instructions.md) gives a tenth more. The receipts' index was not timed alone. In the profiles
of the tokens' run, removing a receipt fell from 189 ns to 86, and writing it from about 250 to 90.

The worker is still 3 to 11% slower than e20c5aa's. It also checks that a key belongs to its shard, which takes 26 ns, and counts each write against the disk's room.
Of its time, 28% is spent waiting for a key's memory. With tokens, the largest item that could go is the tombstone of each release, at 180 ns.

## Keys by pattern

A worker keeps room for a snapshot as large as the files that it replaces. Patterns break that bound. A block needs few, but a snapshot meets them all mixed, and falls back to full keys.

| Option | Verdict |
| --- | --- |
| Patterns in both, as in [journal 125](125-fewer-bytes.md) | A test showed a snapshot outgrowing its log. A full disk could then never compact |
| Keep room for the shard's memory instead | Argued. That overstates a snapshot of small values several times over |
| **Patterns only in the log, which counts the bytes that it omits** | Chosen. A load counts them again. Every limit on a request also goes by the full length, so none depends on which patterns are known |

The log grows by 39.5 bytes an operation, against 48.1 without patterns and e20c5aa's 40.5. Those are medians over 70 shard-seconds of `disk_bytes`, at 300,000 a second. It costs 31 ns, or 2% of a worker.
Snapshots are no smaller. Numbered members were left out, since their bit in the opcode is now in use.

## The window for large writes

It is [journal 183](183-a-window-for-large-writes.md)'s, with two rules added so that earlier fixes hold. A shard whose disks have stalled is left out, or it would close the window for its whole worker.
And one large write runs in each span of the window, or small writes could keep them out for ever. Snapshots give way only while no disk is short of room, and only up to 2.75 times the data.
The eighth of a shard's bound that e20c5aa kept from large writes was not taken, because the bound has since gained its own rules for fairness.

With `big-values.toml` at `--rate 0`, four workers and files in memory, in turn: 73,000 and 91,000 a second before the speed work, with a commit p99 of 315 and 274 ms, and 138,000 and 134,000 after it,
with 184 and 176 ms. That shows no harm on a fast disk. **It was not measured again on a slow one.** In the simulator's storms, a third of the workers have a window of a few hundred bytes.

## Idle memory

[Journals 141](141-bytes-for-each-player.md) and [184](184-what-an-idle-worker-keeps.md) came in whole. With 1.2 million players on four workers, 16 s after the load ended, the processes held 524 and 527 MiB, against 621 and 616.

## What was left out

| Of e20c5aa | Why |
| --- | --- |
| An only copy takes a dead worker's tail without reading its older files | It would confirm commits on a log that may be damaged, which the fix of A8 is against. A killed worker's commits therefore still wait for that read |
| A failed load keeps its index for the next stream | The fixes for misread files rely on reading again |
| Larger shared log files, smaller segments and paced discards ([journal 126](126-commit-on-demand-and-the-disk.md)) | The first would enlarge every disk's reserve, and was not weighed against its 10 ms of commit p99. The others showed no gain |
| Cramped disks, and buffers sized by the memory limit ([journal 180](180-a-hunt-in-storage.md)) | The reserve and the throttle now do most of that. Blocks kept for a lagging copy are still bounded only for each shard. A frozen disk's queue does drop the streams that were given up |
| One memory limit for a node, and the slow log | They are features, and each worker's limit now has reserves of its own |

## A bug that new draws found

Grouping a batch by command changed the simulator's draws, and seed 485 then never became healthy. With one copy, node 1 was drained while it was the only witness. The store's machine may not be
the only one, so the leader made no change at all. It now adds that machine beside the drained one.

## An independent check

It ran real processes, on a machine with a load of 200 to 500, so its clusters had longer leases and mostly longer timeouts.

| Tried | Found |
| --- | --- |
| 14,000 keys of 427 shapes in three databases, against a model: leading zeros, runs of 19 digits and more, bytes that resemble digits, renames. Through killed workers in both modes, snapshots, a killed cluster, two refills, and a backup under load that was restored into other shards | Every key was right |
| 481,000 keys of 60 bytes filled a disk of 64 MiB. Then the cluster was killed, and three quarters were deleted | None was lost, and writes resumed |
| Idle spells of 12 and 14 s after values of 5 to 70 KB, with reads, writes and a restart after them | Every value was right |
| Eight sessions writing 8 bytes to 1 MiB, while one disk was frozen for 0.4 s in every 0.5, and then for seconds. With one copy and with two | No error, reordering or loss |
| A burst of 60 MB to a disk of 12 MB/s | [E75](bug-E75-window-times-out-a-burst.md), which the window brought |

**Reading the scripts' `unsafe` code found two bugs,** both now fixed. Lua calls a finalizer on top of whatever is running, so at the last level of its stack a collection raises an error.
The binding collects outside its protected calls, so that error skipped its guards and left it on a dead coroutine. After one such script, every `EVAL` on the shard got `C stack overflow`.
Each function in Rust now first makes an empty call, to see that there is room for one. Its cost was not measured. The same error also ended the chain of finalizers that watches the heap's growth, which is now begun again after every error.
Our first tests passed without the fixes, because they left the moment of the collection to chance.
