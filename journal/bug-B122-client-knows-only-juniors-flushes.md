# B122. A cluster client that knows only juniors sees no keys, and its FLUSHALL removes nothing

**Open.** The independent check of the fixes to the ports found it.

- **Promise:** P42 (a confirmed FLUSHALL has removed every key), P115, and CONTRACT.md: handing the senior's role over "must hide no key".
- **Trigger:** no fault. Default redis-py `RedisCluster` lists three nodes. A fourth joins, and the first three are restarted cleanly in turn while the client is idle. Its pool reconnects without listing the slots, and it never gets MOVED. GET finds all 100 keys, DBSIZE and KEYS at all its primaries find 0, and FLUSHALL gives OK three times and leaves all 100. (SCAN was right, presumably through `Rank::Successor`, which lasts ten minutes.)
- **Cause:** crates/proto/src/masters.rs:18: a restart sends a master to the back, so the newest worker becomes the senior. The juniors then answer as if empty (crates/gateway/src/cluster/senior.rs:43, sweep.rs:101), whether or not the client knows the senior. By reading, PUBSUB and expiry events go the same way.
- **Idea:** a junior cannot see what the client knows. It could refuse these, in a way that makes clients list the slots, if the senior first joined after the junior's address was first listed, and this host has not listed the slots since.
- **Repeated:** 3 of 3 at c5ff1759. Control (no restarts) 0 of 1. **New in 4f617765:** the last release holds (1 run).

**Test.** `B122_a_client_that_knows_only_juniors_flushes_nothing.py` in `tests/bugs/cases`.
