# 250. Spreading the copies' blocks over time

**Problem.** At 6M/s, reply p99 was about 0.45 ms with one copy and 1.1 ms with two ([entry 213](213-the-speed-of-the-merged-tree.md)). With two, nearly every tenth of a second was that slow, so the cause came often.

**How we looked.** A patch that is not kept timed each part of every worker's loop. All runs are of the main job on four nodes, with the files in memory, for 3 or 4 s on a 32-vCPU EPYC VM.
Two copies added 0.8 to 1.5 cores of encoding, writing and reading to the 16 loops, which is 5 to 9% of their time. It comes just after a seal, when every worker writes each block to two sockets and reads as much.

**The change.** Jobs for other nodes wait in one queue, and leave at 300 MB/s, with requests in between. The pace grows with the wait, so it limits nothing. A quiet worker's jobs still go at once.

| Low-level client, one run each, on a quiet host | Reply p50 / p99 / p99.9, µs | Commit p99, ms |
| --- | --- | --- |
| All at once, as it was | 155 / 687 / 3,743 | 31 |
| **At 300 MB/s** | 157 / 507 / 1,119 | 27 |
| At 150 MB/s, and snapshots in chunks of 128 KiB | 153 / 467 / 1,263 | 57 |

Six other runs fell in minutes when the host took up to 2.5 of the 32 cores away. They had a p99 of 2 to 24 ms with or without the queue, and show nothing. One of them sealed only every 50 ms.

**Argued, and not built.** A thread that carries the copies' links would take the work off the loop altogether. But the free cores are the scarce ones here ([entry 251](251-threads-that-wake-on-a-workers-core.md)), and a loop is idle half the time.
Smaller pieces would bound the pause for one large block, at the price of another copy on the disk's threads.

**What it costs.** A busy worker's last block of a version leaves up to about 5 ms later. The simulator's blocks are mostly too small to wait in the queue, so its unit tests are what check it.
