# 33. The coordinator at 8,192 shards

**Problem.** From the last report that a cut needs to its announcement, p99 must be at most 10 ms at 128 shards on a tenth of a
core, and 50 ms at 8,192 on two cores.

**Method.** `tidemark bench-cut --shards N --seconds S --deps PATTERN`: the real coordinator process and embedded store, and a
stand-in worker with its own socket for every eight shards. Lag ends when the last worker in the broadcast hears. The run works
out each version's closure for itself, and fails if a cut ever came early.

**Measured** on a quiet 32-core EPYC VM, over loopback. Two runs each, of 7 s at 128 shards and 10 s at 8,192.

| Shards, pattern | p50, ms | p99, ms | Cores | In, MB/s | Out, MB/s | Cuts/s |
| --- | --- | --- | --- | --- | --- | --- |
| 128, dense | 1.9, 1.5 | 2.5, 2.5 | 0.03 | 0.10 | 0.01 | 20 |
| 128, sparse | 1.8, 1.5 | 2.8, 2.3 | 0.04 | 0.10 | 0.03 | 35 |
| 128, realms | 1.5, 1.6 | 2.4, 2.5 | 0.03 | 0.10 | 0.02 | 38 |
| 8,192, dense | 21, 15 | 28, 21 | 0.84, 0.69 | 6.8 | 0.66 | 20 |
| 8,192, sparse | 17, 18 | 30, 29 | 0.70, 0.73 | 7.0 | 0.66 | 20 |
| 8,192, realms | 18, 17 | 26, 26 | 0.69, 0.68 | 6.9 | 0.66 | 20 |
| 8,192, dense, no gathering (one run of 8 s) | 16 | 28 | 0.78 | 6.7 | 0.66 | 20 |
| 8,192, sparse, no gathering | 29 | 57 | 0.97 | 6.8 | 113 | 50 |
| 8,192, realms, no gathering | 25 | 35 | 0.92 | 6.8 | 1.4 | 48 |

**What changed.**

- *Gathering.* A cut found while a round of reports is still arriving is ragged: 2 kB instead of a few bytes, for each of 1,024
  workers, and overtaken at once. Now a search runs at once only if every shard has reported the same version, and otherwise
  waits 20 µs for each worker. Changes of layout are gathered as long. "No gathering" above sets that constant to zero.
- *Joining.* The whole view is encoded once for everyone who joins at one revision.
- *Memory.* Those views left a large buffer on every link: 402 MB resident. Trimming them each second leaves 58 MB.
- *Patience.* On an overloaded machine, telling everyone what to load took longer than a load is allowed, and shards began to
  move. The allowance now grows with the number of workers.

**A 60 s stall** of one shard of 8,192 (`--stall 60`, on a busy Xeon VM), from 2 s in to its end: resident memory went
from 74.8 to 74.6 MB (dense), 82.7 to 82.3 (sparse) and 60.3 to 58.5 (realms), against about 60 before it.
Shards that wait for the stalled one stop at the bound on loss, and their empty versions fold into one report.

**A wrong guess.** We expected the periodic review to need work. It was 2% of a profile, and the kernel's sockets were 55%.

**What is left.** The event loop is one thread, 70% busy at 1,024 workers, so we project a limit near 1,400; past that, nodes must merge
their workers' reports. A cold start still sends every worker the whole layout three times, about 400 MB in all. That took 0.6 s on
loopback (once 2.6 s), and would take seconds on a real network. A slow disk under sparse traffic still makes ragged cuts. The
coordinator is given a long lease here, so that a late stand-in is not taken for dead; the stand-ins count lapses of the real
600 ms lease, and saw none on the quiet machine. None of this was run with etcd.
