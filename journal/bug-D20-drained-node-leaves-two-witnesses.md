# D20. With one of three nodes drained, losing either other stops the cluster

**How it showed.** The promise check found it in the fix for [A1](bug-A1-old-disk-votes.md), before that had shipped. With three nodes and two copies, node 0 was drained and left running. When node 1 was then cut off,
nothing committed or failed over until it came back. 253b789 went on.

**The cause.** A draining node stopped being a witness, which left two. Under the new rule two witnesses need each other.

**The fix.** With two copies, a drained node stays a witness while it runs and fewer than three other nodes are left. Once it stops or falls silent it is dropped, as any other is.

**The test** is `three_nodes_of_which_one_is_drained_can_still_do_without_either_of_the_others`, in `sim/tests/old_store.rs`. It failed before the fix.

**The cost.** Such a node goes on writing the record to its disk.

**An independent attempt to break it** was by reading, and found nothing. A drained witness that stops or is overdue is dropped, and is never kept to make up the number.
