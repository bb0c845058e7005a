# D39. A claim from an old disk keeps out the only witness's own disk

**How it showed.** The promise check met it with three nodes, one copy and no etcd. Nodes 1 and 2 went away, so node 0 became the only witness. It then started for 4 s on an old snapshot of its disk and store.
It wrote the store again from the others' older record, and led for a moment. Once its own disk was back, every coordinator exited with `node 2 has the record of another history`.

**Cause.** [A23](bug-A23-store-goes-back-with-its-only-witness.md)'s fix. The brief claim left the other nodes a record in a new era. `has_gone_back_from` (`leader/histories.rs`) asked whether the leader's eras include the point
which that record is at, and they lacked its era. It should ask about the point of its last commit or rollback, since an era with neither holds nothing to lose. [A16](bug-A16-disk-from-an-abandoned-history.md)'s rule already passes over such eras.

**Test.** The story `a_claim_from_an_old_disk_that_came_to_nothing_does_not_keep_out_the_nodes_own_disk`, in `sim/tests/old_store.rs`. Before the fix it was refused with each of 20 seeds. At 70b7443 all 20 end well, so the bug was new.

**Fix.** `Eras::last_progress` gives the earliest of the record's eras' ends that has its present progress, or its present point if none has. With that, all 20 seeds end well, A23's test passes, and the case below is still refused.
It costs nothing. A second reader found nothing, by reading: progress only rises, so an era that ended at the present progress is followed by no commit, and a forgotten era leads to a refusal.

**The old disk can confirm writes of its own, and then the refusal is right.** Nothing that it can read shows that node 0 went on alone. On real processes, with every node restarted, it led for 2 s and the durable port answered writes to the shards of nodes 1 and 2.
Each history then had confirmed writes that the other lacked. 70b7443 took node 0's own disk back, said `ready`, and lost those of nodes 1 and 2 in silence. So A23's fix must stay.
If node 0's shards had no writes between the snapshot and the others' record, the old disk also serves them, without what node 0 confirmed alone. 70b7443 does the same.
That is the open bug [A28](bug-A28-old-disk-of-an-only-witness.md), and it lasts even after the other nodes have joined, since they never saw those writes.

**The ways out of that refusal.** With node 0's own disk and store in place, `tidemark rewind` kept all that was confirmed on them, and lost what had been confirmed on the old disk. Every session and token ends.
Deleting the store and emptying node 0's disk loses that node's shards, and so would emptying another node's, since there is one copy.

**Since then,** the fix of [A28](bug-A28-old-disk-of-an-only-witness.md) has made node 0 of three never the only witness. The story now has two nodes, and deletes the store to reach the same claim.
