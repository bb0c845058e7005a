# 830. Relieving a worker by its turns

**The problem.** At 6M/s with two copies, reply p99 was anywhere from 1 to 100 ms. [Journal 790](790-the-main-job-while-machines-are-killed.md) suspected that a fix between 6650b2e1 and b3ec717f had brought in a stall.

All runs are of the main job on 32-vCPU EPYC machines, with two copies on four nodes and files in memory. Each figure is one run of 4 to 8 s, and no answer was wrong.
The runner is `trial/run.py`, in commits 6b23baa1 (with a tracer of turns) and 30ab2904. *Stolen* is the processor time that the host took during the window.

## Did a fix bring in a stall?

**None was found.** What that range adds to a worker's loop is small: sums of its shards' memory and keys in each report of states, a look at a channel for the trial write, a note of commits for the witness's thread, and a few checks for each write. None blocks, and the moves off full workers need `max_memory`.

The tracer timed every turn of 379a4245. In two quiet runs with level workers, no turn took over 4 ms unless the host had stopped the core, and p99.9 was 2.4 and 3.5 ms.
At the defaults, ordinary batches of requests were 80 to 90% of all the time in long turns. The fullest worker spent 48 to 85% of its time in turns of over 0.5 ms, the median worker 14 to 51%, and **nothing migrated,** since no worker could reach the threshold of 3,500,000.

So the tail is a queue at the fullest worker. Which worker that is, and how full, depends on the seed, and journal 790's rounds each drew their own. With the same seeds the older builds queue too:

| Seed | Older build: p99, p99.9 in ms | Stolen, s | 379a4245 | Stolen, s |
| --- | --- | --- | --- | --- |
| 1 | 6650b2e1: 1,032, 1,737 | 18 | 26, 46 | 7 |
| 2 | 6650b2e1: 17, 96 | 5 | 85, 141 | 9 |
| 3 | 6650b2e1: 6, 13 | 6 | 295, 451 | 28 |
| 1 | 3dcb6e1e: 15, 29 | 6 | 59, 73 | 6 |
| 2 | 3dcb6e1e: 143, 299 | 11 | 340, 819 | 17 |

The host was busy in all of these, and the worse run of each pair is the one that lost more time. But that is 379a4245 in four pairs of five. So they do not rule out that the fixes made each operation a few percent dearer, which a nearly full worker would magnify.

## The options

| Balancer | Host | Migrations | Reply p99, p99.9 at 6M/s, ms |
| --- | --- | --- | --- |
| Above a load of 3,500,000, as it was | 7 s stolen | 0 | 26, 46 |
| Above 1,000,000, with 8 generator threads | Quiet | 9, all in the warm-up | 1.6, 3.5 |
| **By long turns, with counted loads** | 38 and 59 s stolen | 18, 26 | Overloaded |
| By long turns, with timed loads (6684dc0c) | 10 to 56 s stolen | 14 to 79 | Overloaded |
| The same, at the peak | Quiet | 37, of which 11 in the window | |
| The same, with plain commands | 2 s stolen | 11, all in the warm-up | 2.7, 7.0 |

- **A lower threshold** suits one machine. [Journal 140](140-a-migration-is-a-stall.md) raised it because a faster one then migrated for nothing.
- **Timed loads lost.** One worker took 990 ns for a request and another 1,540, so levelling by time promised a fifth more at the peak. But a time also measures the host, so the shards never settled, and each migration pauses a shard and takes a core. The old comment in `load_meter.rs` said just that, and was right.
- **The choice.** A worker is relieved once a quarter of its time goes in turns of 200 µs or more. The shard to move is chosen by counted load, as before, so the moves end when the counts are level, however noisy the host.

**The choice has no quiet run of its own.** It makes the same moves as the lower threshold whenever turns are long, and in that quiet run the workers averaged 31% in such turns even once level.

**What it costs.** A cluster on a busy host now makes migrations that it did not. `hot-keys` made 26 with timed loads and 16 s stolen, with a p99.9 of 29 ms; with counted loads, or on a quiet host, it was not run.

**Tests changed.** `a_worker_is_saturated_by_a_queue…` is renamed, and has one more case.

## Left, in order of worth

1. A migration still stops its shard for a commit and two writes of the store. It could be hidden only if the old owner served until the new one had its last block.
2. Nodes are not levelled against each other. The one with the busiest board sets the peak.
3. A worker whose turns are long can still be given a shard, if its counted load is the lowest. Only a saturated one is spared.
4. A shard's units understate sorted sets. Weights that each worker fitted over minutes would not follow the host.
