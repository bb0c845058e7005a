# Fewer bytes for each operation

This was written for e20c5aa. [Journal 207](207-merging-the-worker.md) says which parts of it are in the product.

**The problem.** At its peak 13c9553 wrote 68 bytes an operation, and filled a disk of 900 MB/s.

**Keys by pattern** (305a82d). Most of a small effect was its key. A block now spells out each pattern of key once, and after that an effect has one byte for its opcode and pattern, and the
key's digits as a binary number. A numeric member is a number too. Snapshots use the same form. The figures from when this was written were lost, so we cannot say what other
encodings were tried. Those below were taken afterwards.

**Merging overwrites was measured, and not built.** A build that is not kept decoded one block in 37 as it was sealed, and counted the effects that a later one in the same block
replaced. Under the main job, in blocks of 37 KB on average (2.9M/s and 50 ms), that was **1.9% of the bytes**. Effects of over 60 bytes, which are the players' states, were **85%**.
The hot keys are counters, whose effects now take a few bytes. The states are many, and are seldom written twice in 50 ms. A higher rate would merge somewhat more, but never more than the
other 15%. It would cost a hash lookup for each effect, and the [tail](100-a-worker-that-dies.md) relies on a version's effects only growing. By the same count, no better
encoding of keys can save more than a seventh of the log.

**What is left is snapshots, and blocks that are written twice.** Snapshots begin when the files are 2.2 to 2.5 times the data, so they add up to about half as much as the log.
Fewer would break the bound on disk space, so they are put off only while the disk is busy ([journal 127](127-the-log-comes-first.md)).
Small blocks are written to the shared log and again when filed. That is the price of [commit on demand](126-commit-on-demand-and-the-disk.md), and is paid only while the disk has time to spare.

**Measured,** as the disk's own count over a few seconds, with `python3 scripts/performance busy-wait` on quiet EPYCs. So short a run has fewer snapshots than a long one, which is why 13c9553 shows less than 68.

| Bytes an operation | 13c9553, one run each | Now |
| --- | --- | --- |
| At the peak | 58 (12.1M/s) | 45 (13.6M/s, one run) |
| At 6M/s, by timers | 52 | 43, 42, 41 (on another machine) |
| At 6M/s, on demand | | 80, 81, 79 |
