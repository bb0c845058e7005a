# 900. A thousand machines

**Questions that 32 cores cannot answer.**

1. Does a cluster of 1,000 machines start, become healthy and serve the main job at 6M/s, with no false verdict?
2. What do a lost machine and a lost zone cost there, and does the history checker pass?
3. What does it serve flat out, where does the time go, and what stops it?

Above 256 machines the rented network sets up each path only when it is first used, which can take seconds. So about 300 machines come first, to ask whether servers of one core will do, and whether clients that choose two hops for themselves spare enough packets.
