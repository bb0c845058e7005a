# A23. A store that goes back with its only witness replaces the record of a node that joins later

**How it showed.** It was found by reading, during the fix of [A20c](bug-A20c-abandoned-rewind-of-two-nodes.md). With two nodes and one copy, node 1 was down, and a snapshot was taken of the first machine as it ran.
Node 1 came back, and the same leader committed more. The first machine then started from the snapshot, and claimed its store alone. Its term was now the higher, so node 1 was admitted, and its record was replaced.

**Cause.** Histories were compared only by which eras they had. These two had the same era, and one had gone further in it.

**Fix.** The record notes since when its claims have had a single witness. The leader stops if a node that joins has a later record, at a point that the eras do not include.

**What would not do.** Comparing the points in every case. After a store has been written again from the witnesses, one that was away may rightly hold a change that was never announced.

**Test.** `a_store_that_goes_back_with_its_only_witness_does_not_replace_what_its_leader_went_on_to_commit` in `crates/cli/tests/wrong_disks.rs`. It failed before the fix.

**Cost.** An optional entry in the store, `alone-since`. The first machine still serves its own shards from the snapshot until the other joins, as a snapshot of a cluster of one node does.

**An independent attempt.** By reading, and by rerunning its test. Nothing was found. What it leaves is the open bug [A28](bug-A28-old-disk-of-an-only-witness.md).
