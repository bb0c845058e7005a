# 273. Trying to break the record, zones, lost shards and users

Someone who wrote none of these attacked them on real processes, following the manual. Nodes ran `tidemark node` on one overloaded machine, with a debug build and an etcd of one member.
Clients counted on every shard, and each answer and final value was checked against what had been confirmed. No run lost a confirmed write that an operator had not given up.

| What | Faults | Found |
| --- | --- | --- |
| The leader's record, with 768 to 2,048 shards | Blackouts; etcd old, empty or down; coordinators killed in a loop; an emptied disk; three random faults at once, with cut links; a rewind while etcd had only a note | Nothing |
| Every disk from a snapshot, beside a newer etcd | Then the newest disks again | [D96](bug-D96-newest-disks-after-a-snapshot.md) |
| A stop without etcd, with one copy and two | Seven ways each, at gaps of up to 12 s | Nothing. No rollback |
| Data, backups and tokens of 496776a and b3ba1c0e | After a crash and a clean stop respectively | Nothing |
| Zones | 3/1/1; a zone emptied during a drain, with mirrors; added node by node | [E93](bug-E93-status-loses-the-leader.md), fixed |
| Two of five nodes killed while a third is paused | Five times | Nothing. Twice it waited for the dead witnesses |
| A node that pauses for 0.9 s in every 3 | The leader's, and another | Two rollbacks each. A second such node of five cost seven, since only a third may be kept out |
| Lost shards | Chains in flight, mirrors, numbered databases, blackouts during the restore, old files put back | [E94](bug-E94-restore-of-other-shards.md) |
| Disks of 44 to 62 MB with 29 MB of data | Filled, emptied, paused and killed, with two copies | Nothing |
| Users | 58 forbidden commands in 19 forms on four ports | B72, which another check had just found. Nothing after its fix |

**Wrong guess.** Many shards do not by themselves make etcd lag. With 1,024 shards and some 10,000 writes a second, it had a note in one look of sixteen, since each commit moved few shards.
With 2,048 and `redis-benchmark` beside the checked clients it had one about half the time, so the faults were run again that way.

**Not tried.** Disks were in memory, so no unsynced write was lost. Nor were lost packets, an etcd of three, or token sessions under these faults.
