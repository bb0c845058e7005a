# A stream is one ordered map, and the other new types are not types

**The problem.** A snapshot is taken while commands run, so every change must be an assignment to a cell that makes sense on any state ([16](16-snapshots-and-refills.md)). A stream has five kinds of
state: entries, its own counters, groups, consumers and pending entries, the last found both by id and by consumer.

**Options.** Argued, not measured.

| Option | Trouble |
| --- | --- |
| Nested structures, with an effect for each kind of change | Ten effects. Each needs an inverse, a walk for snapshots, and a meaning when its group is not there yet |
| Entries packed a hundred to a block, as in Redis | Less memory, but an append logs or rewrites a block |
| One ordered map from names to bytes, with counts and the index as cells too | Chosen |

The store gained one effect and a structure of 60 lines, and the existing tests of undo and fuzzy snapshots covered it once they had templates for its commands. It costs about 100 bytes for each entry, and four effects
to deliver one to a consumer. So one command can append or trim about 500,000 entries, but deliver or claim only about 100,000.

`XTRIM … ~` removes entries in runs of a hundred, counted from the first ever added, because applications' tests expect Redis's lengths.

Bitmaps are strings, and log only the bytes that change. A HyperLogLog is a string in Redis's format with Redis's hash function, so an import is a copy and both give the same estimate. Places are sorted sets. A search
covers its shape's bounding box with at most four by four squares of the grid, so its unsorted order is not Redis's.

**What the comparison with `redis-server` found.** We wrote the commands from memory of their rules, and it showed three mistakes: a check in `XSETID` that 7.0 does not make, `BLMPOP` and `BZMPOP` being allowed in scripts when the other blocking
commands are not, and line breaks in a script's status. It also found two things that we do not follow. Redis's `SORT` stops reading an element at a zero byte, and one `BITFIELD` write differed, which we take to be its overflow
on the least 64-bit integer. The generator now avoids both.

**The main job.** `cargo run --release -p tidemark-store --example tidewater mix` took 393 to 408 ns for each command before 8ebaa71, and 402 to 418 with it. In each of six pairs of runs
it was about 2% slower. Under cachegrind the two execute the same number of instructions, 57.78 billion, to within 0.01%. So we suspect where code or data now lies, but did not find it, and did not measure a whole cluster.

**Faults.** With `--scripts`, `tidemark sim` and `tidemark chaos` send a third of their keys through Lua, and hold some as streams or bitmaps. Each script gives the reply that the plain command would, so the checker is unchanged.
It catches two planted bugs: a stream that is not undone, and a script that reads uncommitted data on the durable port. HyperLogLogs, places and `SORT` make only the effects of strings, sorted sets and lists, and are not in those workloads.
