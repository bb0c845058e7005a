# E61. A `FLUSHALL` that got `ROLLBACK` had emptied some shards

**Found by** a lead from reading, which a test of the gateway confirmed. The guide to the gateway admitted it, against the contract and P29.

**How it showed.** On the session port, a flush had visited two of three shards. A rollback kept the first visit and lost the second. The reply was `ROLLBACK … kept=1 issued=2`, which says that the command has no effect.

**Cause.** Each visit is an operation of the session. Only a timeout after the first visit was turned into `INDOUBT`, and every other failure was passed on.

**Fix.** Once a flush has visited a shard, any failure is `INDOUBT`, except a rollback that kept none of its visits. The session is halted, and its next command gets the `ROLLBACK`.
`DEL` and `MSET` are not affected: on the session port their keys must share a slot.

**Test.** `a_flush_gets_rollback_only_if_no_shard_stays_emptied` in `crates/server/tests/gateway/order.rs`. It fails without the fix.

**Cost.** After such a flush the session needs `SESSION RESET`, where `SESSION ACK` was enough.

**An independent attempt to break it.** In 50 runs of `FLUSHALL` on real processes with a worker killed, `ROLLBACK` never left a shard emptied. But those runs may not have reached the new branch.
