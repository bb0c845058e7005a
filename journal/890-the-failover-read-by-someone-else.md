# 890. The failover changes, read by someone else

This covers 800, 801, 840, 850 to 852, 881, 882 and D265. **It was by reading only.** Nothing was built or run, not even the cases written for findings 1 to 3.

## 1. The wider limit is a choice (loss; sure)

`coordinator/src/store_access.rs:36,57-88`. A swap is late, the leader makes it in memory, and a write is confirmed. The cluster ends. Its disks go back to snapshots that have all that etcd has. It serves the old value, with no warning.

At the restart, that does look like a power cut. But when it confirms, the leader knows that etcd lacks the write, and 379a4245 waited for seconds. So a server can do better. This is a trade for speed, with no setting to refuse it, and not a limit that no fix can remove.

851 also understates it twice:

- The gap does not end when etcd answers. During a probation of up to 24 s, etcd is written once a second (`fallback.rs:374,394`).
- A stopping leader's second counts from the first late write, and not from the stop (`fallback.rs:137`, `succession.rs:29`). So a clean stop in a probation can leave a working etcd behind.

**Stage:** snapshot, pause etcd, write, stop, and start from the snapshots. **Fix:** a setting that waits for etcd, a last write at each stop, and wording that calls it a trade.

## 2. D265 remains if a coordinator keeps running (wrong answer, as D265 was; fairly sure)

With one copy, etcd pauses and a session writes. Only node 1 stops. Node 0's coordinator keeps its last reports in memory (`messages.rs:126`). Node 1 returns on a snapshot, and etcd returns.
That coordinator leads, and takes those reports before any join (`lib.rs:250`, `leader/commits/mod.rs:137`), so no disk vouches. The token is told that the writes are committed, and node 1's shards stay out of service.

Like D265, it needs an only copy to go back, which the contract assumes away.

**Stage:** D265's case, without stopping node 0. **Fix:** with one copy, a new leader should treat those reports as saved ones.

## 3. An urgent refill queues behind a paced one (outage; sure of the order, not the times)

`worker/src/copies/compaction.rs:115-126,197-202`, `snapshot.rs:106-111`. A worker has one refill to each node, and never interrupts it.

1. Node E returns empty. A large shard's refill begins, and is spare.
2. Another disk stalls. A small shard of that worker now needs its copy on E, and waits its turn.
3. Commits are therefore late, so the large refill falls to 8 MiB/s. It used to run at up to 512.
4. Every dependent shard waits, until the small one is evicted at 4 s, with a rollback.

A stand-in can queue likewise. It does not even precede spare refills that are waiting, since stalled disks still hold what is committed.

**Stage:** five nodes, and a shard of 100 MB. **Fix:** no refill is spare while an urgent one waits. Order them by `can_spare_refills`.

## 4. The follower's check is too loose (other; sure)

`dpr/src/receipts/slots.rs:171` accepts an empty slot in any follower where the load has any receipt. That is the difference that would run a write twice. It ignores extra slots. Nor are `horizon` and `forgotten` compared. I found no such fault in the product.

**Stage:** plant a follower that empties a slot. **Fix:** allow an empty slot only where an undo left one, and compare both stamps.

## Found sound

- The fence, the quick claim's majority, and going back to etcd.
- Renames through snapshots, undos, backups' rollbacks, restores and loads in parts. Compactions, refills and backups begin where their redo does. Old lists keep their opcodes, and the protocol's number was raised.
- Followers apply only a checked chain to a committed position. A partial block that does not lead on causes a plain load.
- Stand-ins retire by the usual rule.
- The listed tests keep their demands. But `the_last_coordinator_does_without…` no longer plays its first scene, in which that coordinator had heard the leader. It should play both.

Tails and relays were only skimmed.

## What followed

Findings 1 and 2 were staged, and are the open bugs [A380](bug-A380-a-write-that-passed-a-late-etcd.md) and [B382](bug-B382-a-running-coordinator-commits-what-an-old-disk-lacks.md). For 3, refills now go at full speed while an urgent one waits; [931](931-a-stricter-check-and-urgent-refills.md) orders and tests them, and mends finding 4.
