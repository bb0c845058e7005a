# 900. A thousand machines

**Questions that 32 cores cannot answer.**

1. Does a cluster of 1,000 machines start, become healthy and serve the main job at 6M/s, with no false verdict?
2. What do a lost machine and a lost zone cost there, and does the history checker pass?
3. What does it serve flat out, where does the time go, and what stops it?

Above 256 machines the rented network sets up each path only when it is first used, which can take seconds. So about 300 machines come first, to ask whether servers of one core will do, and whether clients that choose two hops for themselves spare enough packets.

## Two rehearsals

Each had 6,000 to 7,000 operations a second for a server, as the main job has among 1,000. They took 82 core-hours.

**243 servers of one core, and 42 clients.** One core will not do. Tidemark took 16% of it, the network's tunnels 55%, and the host withheld 20%. A packet cost about 100 µs.
The leader called 40 machines sick in a minute, and commit p99 was 1.6 s at the one client that we read. We lost the others' reports by giving the cluster back before we had checked the fetch.

- **A wrong guess.** Clients were to choose two hops when writing took a sixth of their time. None did, since the tunnel pays for a packet and the writer does not. They now also choose it when most of their workers ask for gaps.
- For the same reason a worker's rounds would have come every 2.5 ms. They now keep to the bound on packets that its grants have.

**183 servers of two cores, and 32 clients,** at 0115f96c. No machine was called sick. Reply p99 was 53 ms, and commit p99 293.
A power loss and a zone of 61 cost one rollback each, and 729 of 550,000 sessions an operation. The checker passed 549,912 operations.
The one worker that we watched wrote 4,500 packets a second: 1,400 for mirrors, 2,700 in rounds, and 400 for copies. Pacing lets packets use whatever time there is, until the log's delay grows.
