# 46. Sorted sets whose leaves are buckets

**Problem.** The worker with the largest board saturates first, and rebuilding that board took over 2 s.
[Journal 13](13-sorted-sets.md) blamed the waits for memory.

**That was half wrong.** A small C program showed twelve adjacent cold lines arriving in 63 ns and a single one in 19, so what
costs is the number of places touched, not of lines. Prefetching to the second-level cache instead was within a quarter either way.
And under Callgrind even the new `ZINCRBY` was 3,560 instructions, and a `GET` 790: with prefetching, a command's time is mostly
its instructions. The old `ZINCRBY` searched the tree twice, searched each parent's children at every level of its climb, and
searched and shifted two leaves.

**Choice.**

- *A leaf is a bucket of 32 with a bitmap.* Adding or removing compares nothing. A rank counts the leaf's lower items, and a range
  sorts the leaf. The last two orders are kept, which took the top ten from 7,300 instructions to 3,250.
- *A node knows which branch it hangs from.* Journal 13 dropped that because a split wrote to a dozen cold siblings. The links now
  lie together in small arrays, apart from the nodes.
- *The scout leaves a note of the leaf that it found*, by the member's hash. Execution checks the note against the two floors
  around that leaf, so a stale or foreign one only costs a search. Nothing passes through the commands, and replay gains too.
- *Counters and scores look their key up once*, not once to decide and once to apply.
- *A snapshot's rising scores are not scouted.* They all go to the end of the tree.

**Measured** with `cargo run --release -p tidemark-store --example tidewater`, whose boards now start with the main job's scores.
Two copies of each build ran at once on a 32-core Xeon VM **with a load average of about 100**. The old build is the store of
`88003a1` and the new one `00cdcea`, so it includes [journal 47](47-where-the-memory-went.md).

| ns | `GET` | `ZINCRBY`, largest board | Top ten | The mix | Largest shard: snapshot | and 2M moves |
| --- | --- | --- | --- | --- | --- | --- |
| Old | 259, 267 | 1510, 1134 | 237, 443 | 823, 935 | 0.98, 0.97 s | 2.00, 2.56 s |
| New | 208, 226 | 670, 657 | 250, 253 | 683, 609 | 0.79, 0.91 s | 1.39, 1.74 s |

In a profile of such a load, half of the snapshot's time was the kernel supplying fresh pages. At a quieter moment, again side by
side, **two commands were slower**: `ZREVRANK` took 350 to 362 ns against 294 to 298, and `SET` up to 337 against 304.

On a 32-vCPU EPYC VM, in three alternating pairs of `scripts/measure.sh -- workloads/one-board.toml --seconds 8`, reply p99 was
7.3, 4.4 and 2.8 ms at `88003a1`, and 3.8, 1.9 and 0.58 ms at `e6779da`. The host's noise fell through the series, and those commits
differ in much else. So does the one pair of kills that was timed: an idle worker with a board of 1.6M members, after 14 s of that
workload, was back in 2.07 s before and 0.89 s after.

**Tried and dropped.** Ranking over all 32 places of a leaf, to save skipping the vacant ones: 2,310 instructions against 2,070.

**Only argued.** Buffering moves outside the tree makes every rank consult the buffer. Sixteen-byte items would save ten bytes a
member, but send names of 9 to 14 bytes behind a pointer. Building a board in bulk would not help the log, which is the larger
part of a recovery.

**What it costs.** A long range, and so a snapshot, sorts every leaf that it passes: about 120 instructions a member. A rank reads
its whole leaf. In return the smallest set no longer takes a whole leaf.
