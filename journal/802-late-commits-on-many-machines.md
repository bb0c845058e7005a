# 802. What makes commits late on many machines

**Questions that 32 cores cannot answer.** Processes on one machine stall together, and their packets are cheap.

1. Among 128 machines the median shard persisted in 23 ms, and the cut came 281 ms later. With held replies and paced clients, which stage has that time now? Is it the same few machines that are last?
2. Does 128 run at 9M/s, flat out and far over its peak with no wrong answer, needless rollback or false verdict?
3. How near does a sound machine come to losing a lease of 600 ms, or of 100?

The leader's line `commits are late` now gives each stage. It replaces two lines that named one late report, or one slow write, twice a second.
