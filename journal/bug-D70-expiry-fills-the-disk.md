# D70. Keys that expired together filled a small disk

**Found by** an independent check of the operator's guide, on real processes. 253b789 does the same.

**How it showed.** Keys with one deadline took most of a disk of 64 MiB, and the clients stopped. At the deadline the disk filled and there was a rollback, in 7 runs of 7.
With one copy, every shard then usually served only reads for good, and refused `FLUSHALL`.

**Cause.** Expiry logged each name at full speed in every shard. Snapshots give room back one shard at a time, and the reserve is only a shard and a quarter.

**Fix.** Expiry, and every write that adds no data, is now a *removal* (`Removals` in `worker/copies/space.rs`). Removals go at full speed while they leave room for a snapshot of the largest shard and for the filing of spools.
Past that they are throttled, and never stopped, since only a smaller shard may make a snapshot fit.

- A disk's workers together may log 256 KiB of removals a second, or more where the disk has room: a third of what is left of the spools' room, or a 32nd of all its room while the worker has no snapshot under way.
- Meanwhile a shard is due for a snapshot once that would free a 64th of it, and at least 4 KB. The snapshots free room, and the throttle lifts.
- Expiry is sure of half of the throttle ([D74](bug-D74-removals-starve-expiry.md)). Past that it yields to clients, and it does not use the last 1.25 MiB.
- A read deletes the expired keys that it meets. If that passes the throttle, the read is undone and deferred. With only the rest of the fix, one `KEYS *` just after the deadline still caused a rollback.

**Tests.** `keys_that_expire_together_do_not_outrun_compaction` and `reads_that_meet_expired_keys_do_not_outrun_compaction` in `crates/server/src/worker/tests/logs.rs`. Each fails without its part of the fix.
The independent check's script had no rollback afterwards, on an outgrown disk, on a healthy one, and with ordinary sizes on 256 MiB.

**Cost.** On such a disk expired keys keep their memory, and count in `DBSIZE`, for some seconds longer. The sweep of receipts waits with them. A read that meets many of them can get `TRYAGAIN` meanwhile, as `KEYS *` did.
Each request pays a few comparisons, which were not measured. No format changes.

**What failed.** At 256 KiB a second alone, eight clients that read the expired keys with `MGET` got `TRYAGAIN`. With the share of the spools' room they did not.
A worker also counted blocks as unwritten if they were committed before it had reported them. Only the tests' coordinator does that, and it stalled compaction in one test. Committed blocks no longer count.

**Review.** An independent check attacked this fix, with those for D71 and D72. It had caused [D74](bug-D74-removals-starve-expiry.md), which is fixed. The independent check found nothing else.
