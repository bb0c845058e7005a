# 315. A lone committed write

**The problem.** A stock client's write waits for its commit. With two copies on four nodes that took 2.7 ms on a disk and 1.8 ms in memory ([231](231-the-short-way.md)). The goal is 2 ms, **and on a disk it is still missed.**

## One write, hop by hop

We recorded every system call of every process with `perf`, and followed single writes.

1. The gateway waited for the reply before it said that a session was waiting. That word went to the worker that feeds it, and on to the leader.
2. The leader told 16 workers to seal, at 20 to 40 µs each. The owner was the thirteenth, so it sealed about 1 ms after the write was sent.
3. A version had to last 100 µs for each worker, or 1.6 ms. That was most of the figure in memory.
4. The commit went out to the workers, and from each to its gateway's threads, in a fixed order.

No step waited for a tick.

## What was built

| Change | Where |
| --- | --- |
| A *permit* goes with each announcement. A worker that hears of a waiter then seals at once, and the leader brings the idle shards along while the disks sync. The client tells the owner too | `leader/commits/demand.rs` |
| The word of a waiter goes with the write, if nothing is pipelined behind it | `Core::expect_wait` |
| Workers and gateway threads with waiters hear of a commit first | `roster.rs`, `subscribers.rs` |
| A quiet version lasts 50 µs for each worker | `demand.rs` |

None of this touches what counts as committed, since a worker's timer could always seal at any moment. The leader still sets the pace, because a permit is for one version and names the end of its gap.
Messages and chains wait by the same word.

## Measured

One release build on a quiet 32-vCPU EPYC, with switches that changed while it ran. Each row is three turns of 130 writes back to back and 45 that were 3 ms apart, from a plain socket to the session port, as in `scripts/performance lone-write`.
**This host was slower than that of entry 231,** so compare only within the table. Differences under about 0.15 ms are noise.

| p50 / p99, ms | On the disk | 3 ms apart | In memory | 3 ms apart |
| --- | --- | --- | --- | --- |
| All switched off | 4.09 / 6.1 | 4.37 / 6.2 | 2.14 / 3.3 | 2.33 / 3.4 |
| **All on** | 3.25 / 5.0 | 3.60 / 5.6 | 1.85 / 3.1 | 2.17 / 3.1 |
| Without the permit | 3.67 / 5.1 | 3.92 / 5.9 | 2.16 / 3.0 | 2.27 / 3.2 |
| Without the early word | 3.23 / 4.9 | 3.55 / 6.2 | | |
| Without the order | 3.22 / 4.5 | 3.44 / 4.9 | | |
| With 100 µs for each worker | 3.14 / 4.6 | 3.41 / 4.9 | 1.96 / 3.1 | 2.09 / 2.9 |
| Without handing a lone block straight to a disk thread | 3.19 / 4.8 | 3.43 / 5.2 | | |

Only the permit shows by itself. Without it, the other four together gain 0.4 ms. The order could not show, since this client's gateway was first already. The last was taken out again, as it needed a count of batches to keep a shard's tasks in order.

Default redis-py was timed only on a crowded machine, with debug builds in turn and the files in memory. A `SET`'s median went from 3.4 and 2.2 ms to 2.3 and 1.8, and a message's from 2.7 and 2.3 to 2.2 and 1.8.

## What is left

A small C program gave that disk's floor. Three appends with their syncs, side by side, took 0.54 ms, and five overwrites 0.48 ms. Four nodes share the one disk here. Alone, they took 0.27 and 0.23.

In memory, under `perf`, the second copy had the block at 0.46 ms and the leader had the last idle shard's report at 0.92. The third witness answered at 1.67, and the client at 2.28.
So the rest is some fourteen wake-ups in a row, and two broadcasts. On a disk the idle shards' reports should come while the log syncs, but that trace was empty.

These were switched on only to bound what each could gain, and are not in the product.

| Trial | Disk | Memory | Verdict |
| --- | --- | --- | --- |
| Allocate the log's blocks ahead | 3.25 | | No gain. Overwriting would save 0.2 ms, but readers rely on a file's size |
| Do not wait for the store | 3.33 | | No gain, and unsafe |
| A witness skips its checks of the directory, and opens files by a plain path | 3.10 | 1.64 | About 0.2 ms, for giving up the guard against a swapped disk |

Two more were only argued. Polling at every hop would cost cores whenever anybody waits. Leaving idle shards out of the round would make every cut ragged, and should gain only in memory.

## Tests that changed

The new messages shifted the simulator's draws, and five stories failed. One had found [E116](bug-E116-new-leader-blames-the-first.md). The other four had rested on luck, and keep their assertions.

| Story | What was wrong | Now |
| --- | --- | --- |
| `the_stores_machine_becomes_a_witness_again_…` | It booted a machine whose coordinator still ran, which started a second at that address | It starts only the worker |
| `a_zone_that_is_lost_while_a_shard_moves_…` | It opened the firewall as the zone died, and the planted bug lost nothing | The firewall stays until the shards serve |
| `a_long_repair_of_the_only_copy_…` | The repair must take over 8 s, and took exactly that | Its disk is half as slow again |
| `a_disk_that_stays_full_or_frozen_…` | A run whose tiny limits outrun sound copies is repeated with larger ones, but still had to heal under load itself | That run heals with the writes paused. Its repeat still heals under load |
