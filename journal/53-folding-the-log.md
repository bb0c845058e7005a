# 53. Snapshots from memory against folding the log

**Problem.** A snapshot is read from the live store by the event loop, a few microseconds at a time ([11](11-fuzzy-snapshots.md)).
Folding would take that work off the loop. It had only been argued against.

**The trial** is commit a9ef23a, with `TIDEMARK_FOLD=1` set, and the next commit removes it. A snapshot begins at the tip as usual.
Once that is committed, a thread loads the last snapshot and the log into a scratch store, reading each file once, then walks it and
hashes the chunks. The loop only passes them to the writer. The trigger is the same. Refills still come from memory, since
the files may be what was lost.

**Measured** on a 32-core Xeon VM, one binary, taking turns, before the trial was rebased:

    tidemark up --workers 4 --shards 32 --balance-above 0
    tidemark bench workloads/tidewater.toml --sessions 750000 --rate 1000000 --seconds 40 --threads 3 --seed 1

Figures are from `/proc`, summed over the four workers, and include filling the store and the audit. Every run kept the rate, and
no answer was wrong. **The machine was busy with other work** (load 26 to 75).

| Three runs each | From memory | Folding |
| --- | --- | --- |
| Event loops, CPU seconds | 150, 225, 218 | 222, 214, 215 |
| Other threads, CPU seconds | 12, 18, 14 | 37, 31, 42 |
| All threads, CPU seconds | 162, 243, 232 | 260, 245, 257 |
| Peak resident memory, MB | 1,493, 1,474, 1,481 | 1,697, 1,731, 1,736 |
| Read, MB | 241, 234, 231 | 2,506, 2,383, 2,435 |
| Written, MB | 4,244, 4,052, 4,066 | 3,975, 3,925, 3,987 |

The loops' time cannot settle it. A loop with a core to itself takes smaller batches and spends more, which is the likely reason
why the first run, on the busiest machine, spent least. The other runs differ by 2 to 11 s in folding's favour. That fits the walk's
own cost of about 2 s a gigabyte. Latencies followed the other work (reply p99 from 0.2 to 365 ms), and are not compared.

**What failed.** The first pair ran with shifting between workers left on, and read 1.7 GB even from memory. A shift loads a
shard from its files, so it was turned off and that pair set aside.

**Choice.** Snapshots stay in memory. Folding saves the loops a few percent at best. For that it spends about 22 s more on other
threads, since it applies every write a second time, and takes 16% more memory and ten times the reading. It also needs room for a
second copy of the largest shard, and the walk would have to stay for refills. It could pay where cores and disk are idle and one
loop is the limit; on the main job's machine the load generator wants those cores.
