# B122. A cluster client that knows only juniors sees no keys, and its FLUSHALL removes nothing

**Fixed** for flushes, redis-py and GLIDE. [What is left](1033-glide-with-an-old-list.md#what-is-left) is a limit. The independent check of the fixes to the ports found it.

**How it shows.** Default redis-py lists three nodes. A fourth joins, and the first three restart in turn while the client is idle. Its pool reconnects without listing the slots.
`GET` finds all 100 keys, but `DBSIZE` and `KEYS` find none (P115). `FLUSHALL` gave `OK`, and left them all (P42). By reading, `PUBSUB` and expiry events go the same way, and so does `SCAN` after ten minutes.

**Cause.** A restart sends a master to the back, so the newest becomes the [senior](351-the-senior-master.md). The others answer as if empty, whether or not the client knows it.

**Fixed.** Every master now flushes the whole cluster. A client that sends it to n masters so costs n flushes of each shard.

**No choice of who answers fixes the reads.** After masters A, B and C have restarted in turn, clients may know AB, BC or AC. For each to count a key once, a + b = b + c = a + c = 1, which no whole numbers solve.
So a junior must learn what its client knows, or make it list the slots. These ways were argued first.

| Way | Trouble |
| --- | --- |
| Give the role to the master that has been listed longest in all | This case passes, and a client that listed the slots during that master's restart fails instead |
| Refuse a connection's first such command with `CLUSTERDOWN` | Every junior does so once, which is more than redis-py retries. ioredis passes the error on. Sound clients would fail after every rolling restart |
| Refuse unless that host has listed the slots since | Every gateway must share that, and a second process on the host hides the stale one |
| Redirect to the senior | The client may ask the senior anyway, and count twice |

**Built, for redis-py and valkey-py.** The second and third ways together: [542](542-a-list-that-may-lack-the-senior.md). The three reads now find all 100 keys.

**Built, for GLIDE.** It gets an error from a junior, unless it asks the senior at the same time, or its host has listed the slots in that senior's time: [1033](1033-glide-with-an-old-list.md).

**Tests.** `crates/cli/tests/gateway/cluster.rs` flushes at a junior, and `a_master_that_predates_the_oldest_has_redis_py_list_the_slots` has the refusal. Of the two cases in `tests/bugs/cases`,
`B122_a_client_that_knows_only_juniors_counts_no_keys.py` has GLIDE, and shows the bug on Valkey with `--valkey`.
