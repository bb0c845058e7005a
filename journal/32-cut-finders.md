# 32. Three cut finders, and how dependencies travel

**Problem.** At 8,192 shards there are 164,000 versions a second. At the target load each depends on about 360 shards.

**Measured** with `cargo run --release -p tidemark-dpr --example cut_finders -- journal/32-cut-finders.svg`, once, on a
32-core Xeon VM that was busy with builds. It counts processor time, and simulates the clock. Each finder has one core and
the same two seconds of reports. A write takes 1 to 5 ms, and one in 2,000 takes 40 ms. Lag is the mean time from a
version's own report to the cut, so it includes waiting for other shards.

![Lag, cores, memory and bytes of the three finders](32-cut-finders.svg)

| Pattern, shards | Lag, ms: graph search | minimum | fixpoint | Cores: graph search | minimum | fixpoint |
| --- | --- | --- | --- | --- | --- | --- |
| Dense, 128 | 3.9 | 3.8 | 3.8 | 0.013 | 0.0001 | 0.001 |
| Dense, 1,024 | 3,177 | 15.1 | 15.2 | 2.1 | 0.0007 | 0.008 |
| Dense, 8,192 | 64,640 | 36.1 | 38.4 | 33 | 0.004 | 0.19 |
| Realms, 128 | 2.0 | 3.8 | 2.0 | 0.002 | 0.0001 | 0.001 |
| Realms, 1,024 | 3.9 | 15.1 | 3.4 | 0.04 | 0.0005 | 0.006 |
| Realms, 8,192 | 3,031 | 36.1 | 11.3 | 2.4 | 0.005 | 0.10 |
| Sparse, 128 | 1.5 | 8.1 | 1.5 | 0.001 | 0.0001 | 0.001 |
| Sparse, 1,024 | 1.8 | 19.5 | 1.8 | 0.011 | 0.0007 | 0.009 |
| Sparse, 8,192 | 4.5 | 36.1 | 5.3 | 0.14 | 0.005 | 0.16 |

Peak memory at 8,192 dense shards was 1,889 MB, 0.07 MB and 2.6 MB. Above one core a finder never catches up, so those lags
only say how long two seconds of reports took. Our graph search is the plain one: it does not remember a search that failed.
One that did would be cheaper, but would still have to read 178 MB of reports a second.

**Choice.** The fixpoint. The minimum is far cheaper and just as good under dense traffic, but elsewhere everyone waits for
the slowest disk, and a rollback could spare nobody. The search is slightly better only when traffic is sparse.
`crates/dpr/tests/properties.rs` checks the fixpoint against brute force.

**A wrong guess.** We expected the search to fall behind already at 128 shards. In memory it needs a hundredth of a core.

## Runs, not bitmaps

Bytes in one report, with its shard, version and log position:

| | No dependencies | Exact list | Bitmap (computed) | At most 32 runs, or one that spans them |
| --- | --- | --- | --- | --- |
| Dense, 128 | 14 | 269 | 30 | 21 |
| Dense, 8,192 | 15 | 1,085 | 1,039 | 21 |
| Realms, 8,192 | 15 | 796 | 1,039 | 22 |
| Sparse, 8,192 | 15 | 19 | 1,039 | 22 |

Bitmaps would be 170 MB/s at 8,192 shards, against 3.4. They would buy little: a version that touches more than 32 scattered
shards depends, one or two steps on, on nearly all of them. A realm is a run of ids, so its span is the realm. And a run is
one query of a range minimum, where a bitmap is 128 words. The cost is a version with 33 or more dependencies inside a small
group of *scattered* shards: it waits for every shard between them. Safety never suffers, since a span only adds dependencies.
