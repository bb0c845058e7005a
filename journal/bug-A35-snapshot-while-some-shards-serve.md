# A35. A31 remained if only some shards were out of service at the snapshot

**Found by** the independent check of the fix for [A31](bug-A31-snapshot-while-no-shard-serves.md), on real processes, in ten runs of eleven.

**How it showed.** Two nodes of four were stopped for a snapshot. They came back, and tokens debited players on their shards. The cluster was later started from the snapshot, with one node 2 s late. Those debits were called committed, and were missing.

**Cause.** A31's fix counts on the rollback that follows such a start. But the leader first waits for the late node, and meanwhile it put the stopped shards into service in the snapshot's world-line.
They used the lost versions again, and the rollback's cut included those.

**Fix.** While shards are in service and none of their recorded processes has joined the leader, no other shard enters service (`leader/stops.rs`). So the rollback comes first. One such process shows that the record is no copy.

**Test.** `no_shard_enters_service_before_the_rollback_of_a_record_that_may_be_a_copy` in `sim/tests/stops.rs` plants the old behaviour, and requires that to fail. In the independent check's case, every token now gets `ROLLBACK` or `BADTOKEN`.

**Cost.** After a blackout, a shard that had been stopped cleanly waits for the others' rollback.

**What would not do.** An era for every shard that enters service, since each shift and each recovery would then add to the record.

**An independent attempt.** A check reran the first case nine times, and made 150 random starts from a snapshot, with nodes that were late, killed, paused or stopped, with etcd and with relays. No token was misled.
With 8,192 shards the check stalled the leader, which is [D43](bug-D43-check-for-a-copy-stalls-the-leader.md).
