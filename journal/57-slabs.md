# 57. The memory around the data

**Problem.** The target is 481 resident bytes a player, and ten minutes at 6M/s peaked at 568. The stores' own count was about 350.
So the fault was not in the encodings, which is where we first meant to look.

**The account.** A temporary patch counted live bytes by size in the allocator, and asked `mincore` about each of mimalloc's pages.
The runs are single ones on a 32-core Xeon VM, of 2/7 of the main job on workers of the usual size (`scripts/measure.sh --workers 4
--shards 36 -- workloads/tidewater.toml --sessions 857100 --rate 1714200 --threads 4`), beside other work. For a worker of nine shards:

| MiB | Before | After |
| --- | --- | --- |
| Live: entries, tables and trees | 285 | about 300, with a part-used slab for each shard |
| Live: redo, undo and the rest | 5 to 15 | the same |
| Resident in mimalloc, and not in use | about 70 | about 35 |
| Buffers for direct I/O | about 14 | about 10 |
| Left behind once it has taken and given a shard | about 70 | under 10 |

Receipts did not show: native clients share a few slots, however many sessions they carry.

**Shifts were the largest part.** The allocator mixed all shards' pages, so a shard that left freed a ninth of every huge page.
Now each shard cuts its blocks of 1 to 32 KiB from *slabs* of 2 MiB, by best fit, and each slab is a mapping. We feared that outgrown
table segments would leave gaps. They are cut from the bottom of a gap and lasting blocks from the top, and the store's example took
319 bytes a player against 318. We did not try it without that rule. Purging the gaps in place was only argued: it would split every
huge page of the busiest worker, which is the one that gives shards away.

**Huge pages were the second.** Twenty threads each held a 64 KiB page for every size that they had used, and 512 KiB for every larger size,
all resident. With the data in slabs, the rest of the heap needs no huge pages, so a server's first 128 MiB are small ones. A fault there took 2 µs.
That heap still crept from 47 to 64 MiB in a minute, as each disk thread met new sizes, so those threads now retire after 15 s.

**Leaves.** A board of 100,000 members was given 42 moves a member, as in ten minutes of the main job (a temporary example; two runs agreed):

| Spill to a neighbour of at most | Merge at | into at most | Bytes a member, loaded | and after | ns a move |
| --- | --- | --- | --- | --- | --- |
| Never (before) | 10 | 26 | 56 | 62 | 434, 436 |
| Never | 14 | 28 | 56 | 57 | 459, 444 |
| 24 | 10 | 26 | 44 | 57 | 429, 428 |
| **28** | **14** | **28** | 42 | 53 | 430, 444 |
| 28 | 15 | 30 | 42 | 52 | 434, 437 |

| Bytes a player in the 2/7 job | Settled | At the end of the run |
| --- | --- | --- |
| Before | 515 | 601, after several shifts |
| Slabs | 511 | 521, with no shift |
| And small pages | 470 | 474; 481 in a run with shifts |

**The whole job**, alone on that machine with 16 workers (`python3 scripts/performance footprint 100` at `542d801`, built without LTO, one run): **454** bytes a
player at the peak, 429 idle, and 460 to 466 after a restart. Reply p99 was 391 µs. That is 100 s and not ten minutes, in which the boards would thin by a few
bytes more.

**Only argued.** Shared key prefixes would save about 23 bytes a player, and shared field names up to 16. Both put work on every command.

**What it costs.**

- Scattered deletions give less back. A shard of 181 MiB that lost half, three quarters, nine tenths and 99% of its keys counted 95, 46, 19 and 2 MiB, and
  held 188, 116, 67 and 8. Table segments pin slabs, and only that shard can use the gaps. Slabs of their own would cure it, for a megabyte a shard.
- Large values, lists and large hashes' fields stay in the general heap, so the first 128 MiB of those have no huge pages. We did not time that.
- A stalled disk still adds the redo and undo that pile up meanwhile.
- One more `unsafe` file in the store and one in the allocator, and a lock for each shard, which the freeing thread also takes.

**Long steps.** Each of 5.6 million commands that grew, emptied and reshuffled one store was timed in three identical runs, and its least time kept.
No deletion or move took over 121 µs. Of the insertions 23 took over 200 µs, and one 13 ms. We take those for first touches of huge pages, which no thread made
ahead in that program.
