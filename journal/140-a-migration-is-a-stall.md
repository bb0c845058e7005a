# 140. A migration is a stall

**Problem.** Under bursts of log-ins, and under hot keys that move, reply p99 was about 1 ms but p99.9 was 7 to 45 ms, and the worst reply took 100 to 200 ms.
The target is a p99.9 under 3 ms. `workloads/launch-day.toml` was written to show the first, and `hot-keys.toml` shows the second.

**The wrong guess** was that something stops a worker for that long. The timeline did not fit: the slow replies came in a few
separate tenths of a second, just after a burst began or a hot key moved, and they were too few to be a whole worker's. One shard was
stopped. The balancer ([journal 08](08-shifting-shards.md)) saw a worker above the average and migrated a shard, which waits for a commit, two writes
of the coordinator's store and the replay of a second of log. By then the hot key was often somewhere else.

**Measured** on 32-vCPU EPYC VMs, in one run of 8 or 10 s each (`scripts/performance workloads launch-day hot-keys` runs them for 20 s). Each row is from a different host.

| `--balance-above` | `launch-day`: p99, p99.9, worst | `hot-keys`: p99, p99.9, worst |
| --- | --- | --- |
| 1,000,000, as it was | 0.69, 9.3, 151 ms | 0.90, 14.1, 122 ms |
| 0, for never | 0.62, 0.86, 13 ms | 0.57, 0.92, 4.0 ms |
| **3,500,000** | 0.68, **2.7**, 10 ms | 0.60, **0.82**, 4.9 ms |

**The choice** (`c3d957e`). The old threshold was about 220,000 requests a second, a fifth of what a worker can do, so it bought a pause to relieve a worker
that needed no relief. The new one is about 750,000, which is near what fills a core of the slower of our machines. The main job still balances itself,
while it loads and while it warms up.

**Argued, and not built.**

- *Decide by the share of its core that a worker uses.* That says little. A worker that sleeps between batches used half a core at 6M a second, and its batches grow
  as it gets busier. One that polls always uses all of it.
- *Shorten the pause,* by sealing the shard's version as it leaves and by preloading twice. That might halve it, which would still be ten times the target.

**What it costs.** On a machine whose workers fill their cores sooner, nothing migrates until the operator lowers the setting. A worker that
really is nearly full still pays about 100 ms on one shard for each migration. `launch-day`'s margin is thin, and its remaining 10 ms was not explained.
