# 43. No rollback without a fault

**Problem.** Healthy workers were rolled back: once on 32 machines ([36](36-faults-on-real-machines.md)), and now and then on a
crowded one. One event loop's word on one connection decided both whether a worker might answer and whether it was dead.

**Reproducing it.** `tidemark up` on a 32-core Xeon VM, in a network namespace, one worker a node, under a light `tidemark bench`.
The VM was busy with other work, so the counts mean more than the times. Before is `fab54e7`.

| Rollbacks when | Before | After |
| --- | --- | --- |
| A worker's link to the leader drops everything for 1 s, 12 times | 0 | not run |
| It drops only the data that the worker sends (`tcp sport P tcp flags & psh != 0 drop`), 12 times | **12** | 0 |
| The cluster shares one core with 150 busy loops, 30 s | 0 | not run |
| With 400, for 30 s and for 60 s | 2 and 1 | 0 and 0 |
| With 400, etcd and three coordinators, 60 s | 3 | 0 |
| One `ZUNIONSTORE` of a million members, which takes 1.8 s (no other load) | **16**, and no answer in 60 s | 0 |

The second row was a bug. A worker replaced a silent link, but took *any* message for an answer. TCP backs off in one direction at a
time, and the leader's broadcasts kept coming. Now only the answer to a lease request counts. We cannot prove that this is what
happened on the 32 machines, but it fits. The last row was worse than we knew: the client sent the command again after each rollback.

**Options for a second witness** (argued; only the last was built).

1. *A longer lease.* Every real failure pays for it.
2. *Ask the keepers of the worker's copies.* They hear from the same event loop, and with one copy there are none.
3. *The supervisor vouches.* One link a machine, but it must poll `/proc` to tell a stopped child from a busy one, and can itself be paused.
4. *Datagrams.* They never back off, but need authentication and firewall rules of their own.
5. *A thread in the worker, with its own links.* It stops exactly when the process does. It mostly sleeps, so the scheduler favours it.

**Choice.** The fifth, the *lifeline*. It earns no lease, so safety is as it was. While it is heard, the leader waits 15 leases for the
event loop. A dead or stopped process is given up on as fast as before. A loop that has been held up does not count that time against
its disk either, or it would wake only to be evicted for a stall.

**The leader's machine.** A new leader used to start two clocks from its takeover: the workers' silence, and the old leader's leases.
Both had really been running for half a second. Standbys now hear lifelines. And since no lease is granted without a write that moves
the store's revision, all were asked for before the standby first saw the revision that it claims.

Five nodes and three etcd members on that VM. The leader's node was cut off and killed, eight times, while a session for each shard read
every 10 ms. Times are from the cut until the last pause of over 80 ms ended.

| | Surviving shards | Its own |
| --- | --- | --- |
| Before | 1.16–1.29 s | 1.16–1.42 s |
| The waits overlap | Mostly no pause, but in six runs one shard until 1.11–1.20 s | 0.65–0.89 s |
| And the fix below, 16 times | No pause of 80 ms | 0.68–0.80 s |

We blamed that one shard on the client's search for a live feed. In fact the new leader took the dead worker's old join for a fresh one,
saw an empty machine, and stopped a shard in order to move it there. An earlier series of the middle row, with the VM overloaded four times
over, had takeovers of 2 and 3.5 s. None of this has been repeated on separate machines, and no etcd member was lost with the node: if
etcd's leader is, its election comes first.

**etcd's sockets** now resend after 20 ms like our own (`ss -ti` shows `rto:24`). That covers requests. Answers and etcd's own traffic
are sent by its kernel, so its machines still want the setting of [37](37-a-real-network.md). The gain was not measured.

**Tests.** The simulator and `tidemark chaos` both stall single links and hold event loops, and allow no rollback for either. Four of the
simulator's new stories at first passed with their fixes taken out, and were sharpened until they failed.

**Cost, and what is left.** A wedged event loop now holds up commits for 10 s and not 0.7. A command that runs longer than that is still
rolled back; a `ZUNIONSTORE` of three million members was, on the overloaded VM. A machine that is frozen whole for a lease cannot be told
from a dead one. Each coordinator has twice the links, and seven more small messages a second from each worker, which `bench-cut` does not imitate.

**One machine, one rollback.** A machine's workers last speak at slightly different moments, so on real machines one power cut cost two rollbacks, 20 ms
apart. Waiting for the last of them would add up to a quarter of a lease to every loss, so instead the rest go with the first. Our first version went too far: a worker
that had been lost long before made its neighbours go after only half a lease. Review caught that. Now only a worker that is costing a rollback takes others along.
