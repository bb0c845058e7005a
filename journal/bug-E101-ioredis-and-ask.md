# E101. ioredis ends its program behind an `ASK`

**Fixed,** before any release: [no worker sends `ASK` any more](310-order-without-ask.md). The four lines are gone from the drivers and the documents. `test_asking.py` tested ioredis against a stand-in,
and two tests in `clients/stock/test_cluster.py` replace it, which bring about the same scene on a real cluster. What follows is how it stood while it was open.

**How it showed.** The first line of `.ci/chaos` failed on c5ecac14. ioredis's process died of an unhandled rejection, "Connection is closed", just after a drain.

**Cause.** ioredis 6.2's `Cluster` calls `redis.asking()` and drops the promise. [Our workers send `ASK`](230-one-hop.md) to keep a pipeline's order when a shard arrives, which is just when connections close.
We ran that line 42 times with a hook that logged every rejection that nobody handles. Of 491 `ASKING` commands, 76 were rejected, and nothing else was. With those caught, all 42 runs kept every promise.
So under faults this is common, and not a corner. Redis Cluster has the same hazard, but only while an operator moves a slot.

| Option | Verdict |
| --- | --- |
| Never send `ASK` | Trades a crash for commands that run out of order |
| Remember a `MOVED` for 1 s and not 10 | Rarer, but not gone, and order would rest on a shorter bound |
| `MOVED` to a second address of the same worker | Needs no `ASKING`. But ioredis drops that connection at its next refresh, and sends its writes again. Argued, not built |
| Four lines in the application that catch that one promise | Chosen for now |

**The miss.** The aim was that ioredis's `Cluster` works unchanged, and it does not. The fault runner's driver and `cluster_counts.mjs` now have the four lines, so they test the documented settings and not the defaults.
Any other unhandled rejection still ends them. `clients/stock/test_asking.py` shows the crash with the defaults, and the cure.
