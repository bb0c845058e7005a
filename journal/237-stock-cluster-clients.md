# 237. Stock cluster clients under faults

**Problem.** The fault runner judges a stock client by a proxy's record of each connection. A cluster client learns the workers' addresses from replies, and would go round the proxy.

**Choice.** The proxy swaps each address in `CLUSTER SLOTS`, `MOVED` and `ASK` for a port of its own. A command that follows a redirection is recorded as the same operation,
so if the redirected attempt had run, the checker would see it twice. Other repeats are replaced by new operations, as before. Having each library remap addresses would have been less code, but they would no longer have been at their defaults, and GLIDE would have needed another way.

The runner's own token sessions now send about half of their requests to the cluster ports, with their late and racing attempts.

**Two rules had to differ on those ports.**

- A connection may be lost only in an outage of a gateway. A worker's connections end with the worker, so the first run had 37 such objections. Now any fault excuses the loss of one. With no fault it is still a violation.
- A client may not close a connection and repeat its commands without cause. A cluster client may close several when one breaks, so that rule is not checked for them.

**A mistake of the runner's.** A queued command of `MULTI CHAIN` gets `MOVED`, and then `EXEC` gets `EXECABORT`, as in Redis. The runner read only the last reply, and objected 689 times.

**Result.** After those changes, five runs of the lines of `.ci/chaos` had 68 faults, and about 88,000 answers from cluster ports to redis-py 8.2.1, ioredis 6.2.0 and GLIDE 2.7.0, with no violation.
No bug was planted to test this path. A later run found that ioredis dies of an unhandled rejection if a connection closes behind its `ASKING`.

**By hand, once.** Through four drains, 224,000 calls from ioredis and 9,700 from go-redis 5.2.9 had no error. Through a drain and a killed worker, go-redis gave up on one call of 17,000.

**Not covered.** Waits and tokens through a stock cluster client, TLS, and a current go-redis, since Debian has only version 5. `redis-benchmark` is tested before and after a move, and not during one.
