# B133. The refusal over two histories ends if etcd is down and a node restarts

An independent check of the operator's tools found it on 15991d7d. It is a sibling of A84 and A86.

- **Promise:** recovery.md, Two histories: "Nothing is then served or overwritten, even after restarts."
- **Trigger:** the cluster has stopped, since node 2 showed later commits, and etcd has the note. Node 2 is switched off. etcd goes down, and node 0 restarts.
- **How it shows:** about ten seconds later the cluster gives the old values and confirms writes, with no `accept`.
  In a longer run, etcd then returned. The cluster stopped again, and `status` listed node 1 with node 2 as "another history", though node 1 had only gone on from the store's.
  `accept lost-commits` gave up both, and failed after a minute: `node 0 has lost its record, node 1 has lost its record`. Only a rewind was left.
- **Cause:** the note was only in the store. `Fallback::enter` (crates/coordinator/src/fallback.rs:215) begins with what this process last read, which is nothing. Node 1 has not restarted, so it counts as a sound witness, and its coordinator does not pass on the note that it has read.
  Later, `Disputes::give_up` (disputes.rs:49) gives up every commit that the store lacks, also those that continue its own history.
- **Repeated:** 3 of 3. It holds if etcd stays up.

**Fix.**

- Every node keeps the note too, and gives it with its reports ([630](630-a-dispute-is-noted-on-every-node.md)). So the refusal outlasts a store that is down, empty or old, and `accept no-etcd`.
- `accept lost-commits` gives up one side, and spares the commits that continue the store's history. `status` names only that side.
- A node's commit that was made after the store's rewind, and without it, is now a dispute too. That refusal had lasted only while the node ran ([A133](bug-A133-snapshots-at-new-addresses-overwrite-newest-disk.md)).

**Tests.** `B133_the_refusal_over_two_histories_ends_without_etcd.py` in `tests/bugs/cases`, also with the variants `emptied`, `empty-etcd` and `went-on`.
Three stories in `sim/tests/disputes.rs` fail with the planted bug "a dispute is kept only in the store", and the unit test in `standby/disputes.rs` with "both sides are given up".
For the rewind, `a_node_that_went_on_without_the_stores_rewind_…` in `crates/cli/tests/wrong_disks/histories.rs`.
In that file, one test expected the coordinator to exit over such a node. It now requires the dispute, and that the cluster never becomes ready.

**Cost.** Deleting the store no longer gives up a node's commits. Nor does emptying the disk of a node that outlived a rewind, or whose record only seems to because a clock was ahead. Both take `tidemark accept lost-commits`.
