# 570. Why one copy cannot hide a stalled disk

We were asked again that a stalled shard hold nobody back ([E3](bug-E3-one-stalled-disk.md)). With two copies it does not. This entry argues that with one copy no design can promise that. Nothing new was built.

## The assumptions

| | Assumption | From |
| --- | --- | --- |
| 1 | An operation is answered, and others can see it, before any disk has it | P9: no shard waits for a disk before it answers |
| 2 | An operation that is reported as committed survives every crash | P1 |
| 3 | It survives only with its session's earlier operations, and with those whose effects it saw | The second and third |
| 4 | A shard's operations are stored on its own disk, and on no other | What one copy means |
| 5 | A stall of 3 s undoes nothing | Otherwise every pause of a disk loses answered writes |

**Claim.** For any shards S and A on different disks, a stall of S's disk can keep a session that uses only A from committing until the stall ends.

## The argument

1. Session X debits a key on S, and then credits `k` on A. By assumption 1, both are answered while no disk has the debit.
2. S's disk now stalls. Until this moment the run is the same as one with no stall, so no detector or threshold could have refused either operation.
3. Session Y increments `k`. If it is made to wait, it is held back. Otherwise it sees the credit, which was answered before it began and, by assumption 5, still stands.
4. Suppose that Y's increment is reported as committed during the stall. Cut every machine's power just then.
5. By assumption 2 the increment survives. By 3 so does the credit, and so the debit. By 4 only S's disk could hold the debit, and it has written nothing. So step 4 cannot happen.

X may credit a key on every shard before step 2, so this holds for all shards at once. The argument uses no versions, cuts or logs, and so covers any protocol.
`a_write_that_builds_on_a_stalled_shard_waits_for_a_disk_or_a_rollback` in `crates/dpr/tests/rules.rs` plays it on ours.

## What it takes to escape

| Give up | How | What came of it |
| --- | --- | --- |
| 1 | Hold a session until its last operation is on disk | Built earlier. An operation took 35 ms, where it took one |
| 4 | `--copies 2` | It works, and is what the guide advises |
| 4, only in a stall | Copy the stalled shards to another node | Built earlier. It cannot end within the stall unless the shards are small |
| 4, only in a stall | Send only their unwritten blocks to another node | Not built. It would be quick at any size. But a commit would then need two disks to survive, and the store, loads, moves and rewinds would have to know where each piece is |
| 5 | A short `--evict-stalled-ms` | It exists, and turns the stall into a rollback |

## What it does not show

A write that saw nothing of S need not wait, in principle. Ours does if its shard has run any that did, since a shard commits a prefix of its log. To free it needs dependencies by key, and that would still hold back Y.
