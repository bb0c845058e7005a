# 13. Sorted sets that climb

**Problem.** The largest leaderboard has 1.6M members and takes 13% of all `ZINCRBY` and `ZREVRANK`, on one thread. In the
first version those cost over ten and seven times a `GET`.

All figures are from `cargo run --release -p tidemark-store --example tidewater` on a 32-core Xeon VM, with scores that
start tied. **The machine was heavily loaded**, so versions were run side by side, and `GET` is there as a yardstick.

1. *A counted B+tree of sorted vectors, and a table from member to score* (`5582d62`). A move is two descents by binary
   search, and a rank is one. Prefetching the old leaf gained almost nothing.
2. *The same, prefetched level by level on both paths.* We guessed that the time went in waiting for the bottom two
   levels. Wrong: `ZREVRANK` went from 1237 to 1232 ns on a shared core, and small sets got slower. The profile showed
   chains of some twenty dependent comparisons, and prefetching ran each chain twice. Dropped.
3. *Search less* (`ae10e33`). The table holds a member's place in the tree, and nodes know their parents, so rank and
   removal climb and compare nothing. A leaf keeps its order in a permutation, so items move only when it splits. The one
   descent left compares 128-bit digests in two independent rounds. Now staged prefetching does pay.

| ns, on the largest board | `GET` | `ZINCRBY` | not prefetched | `ZREVRANK` | not prefetched | Bytes a member |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 234 | 2596 | 2677 | 1536 | 1575 | 103 to 108 |
| 3 | 166 | 1597 | 2800 | 692 | 1203 | 73 to 81 |

That was at a load average of 250, and the yardstick shows that the two did not suffer equally. At the quietest moment (28),
over all boards and with `GET` at 120 ns for both, `ZINCRBY` took 1602 to 1952 ns in the first and 1099 to 1133 in a draft
of the third. **The aim of well under a microsecond has not been shown.** The profile is now spread out: the largest part,
about a quarter, is the prefetch stages, much of it stalled on the prefetch instructions themselves, which we take for TLB
misses. The VM has no performance counters to confirm that.

A child at first stored its index in its parent. Every split then wrote to a dozen cold siblings, so the parent's list of
children is searched instead. The noise was larger than the difference.

**What it costs.** Without all its prefetch stages `ZINCRBY` is no faster than before, so a caller must loop on
`Store::prefetch`. A set keeps its freed nodes until it is deleted, and even the smallest takes a 512-byte leaf. Members longer
than 14 bytes are allocated apart, and ties between those that share their first seven follow a pointer.

**Next, if it is needed.** Carry the scouted leaf into execution, to save the second descent.
[Journal 46](46-leaves-as-buckets.md) did that, and changed the leaves.
