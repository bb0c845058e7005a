# 58. Loading a leaderboard as a pile

**Problem.** After `kill -9` of the worker with the largest board, its last shard took 2.28 s to answer. The target is 2 s.
[Journal 41](41-loading-a-large-board.md) held scores back and then put them in the tree one by one, and gained too little.

**Choice.** Nobody reads a shard while it loads, so a sorted set needs no order until the end. Its items lie in a *pile*, a new score
overwrites the old one, and the tree is built from one sort.

**That alone was not enough**, though we had expected it to be. On a 32-core Xeon VM under the main job at 6M/s, the board's worker was
killed every 12 s and its shards probed as in `scripts/performance kill board`:

| | The shard's files, MiB | Seconds until it answered |
| --- | --- | --- |
| The pile (`8d246e2`) | 118, 62, 96 | 2.18, 1.22, 1.86 |
| And all below (`6cb8c4e`) | 65, 57, 50, 86, 72 | 0.75, 0.63, 0.59, 0.81, 1.04 |

The second build also had 16 workers for 14, and other changes to where threads run. In most of these kills the board's shard had its worker to itself.

**The rest was instructions.** A temporary example loaded a snapshot of 39 MiB with 1.6M members, and then 62 MiB of log with 2.5M moves.
These are the best of three, on a busy machine.

| ms | Snapshot | Log | Sort |
| --- | --- | --- | --- |
| The pile, with the prefetch stages of commands | 509 | 475 | 184 |
| A run of scores looks its key up once, and the pile prefetches for itself | 422 | 334 | 210 |
| A table makes room with one move of memory, and short names are copied without a call | 299 | 331 | 206 |

**And the log is shorter.** Compaction weighed a log by its bytes, so this shard's could reach several million effects. Now a log of over two million is
cut, unless that would cost more than 32 bytes of snapshot an effect. The number is the log's size times the density of what the shard has
logged in this tenure, so nothing is stored. By our arithmetic an ordinary shard of the main job stays below it, and the board's is
cut about every 15 s.

**Only argued.** A second thread for the pile, or for the sort, would need an idle core at the moment when the machine has fewest.

**What it costs.** The sort takes 36 bytes a member for a moment, 58 MB here. The busiest worker takes snapshots somewhat more often. And there are now two
ways to apply a score; the property tests of recovery run both on every history.
