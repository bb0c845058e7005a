# D36. Emptying the two ends of a cut can fill the other machines

**How it showed.** In an attempt to break the fix of [D12e](bug-D12e-cut-between-two-nodes.md). The leader planned to put 9 GiB on a node whose limit was 8, and 12 on one whose limit was 10. Writes through every gateway would then get `OOM`, where the cut had failed only two.

**Cause.** It looked for room only once, went by the mean, and counted dead nodes as room. With no limit it also assumed that each node has room for its part of a lost machine, which is not so with one copy.

**Fix.** Only the nodes that can take shards are counted, and each move must leave its worker within three quarters of its share of `max_memory`. The check is repeated for as long as a node is avoided.
The shards go back at seven eighths, and the gap between the two keeps them from moving to and fro. With one copy and no limit, a node may get 256 MiB more than an even share.

**Tests.** The five in `coordinator/leader/tests/reach.rs`.

**Cost.** Fewer cuts are mended, and a cut that was mended comes back if the data outgrows the rest. While a node is avoided, no move is planned for evenness until every shard's size is known.

**An independent attempt to break it.** By reading, it found nothing. It tried sizes at both margins, a drain while a node is avoided, and a shard of unknown size. The checks only choose among ordinary moves, so they cannot lose data.
Only the node with the fewest shards is tried, so a shard that would fit on another may stay where it is.
