# B133. The refusal over two histories ends if etcd is down and a node restarts

**Open.** An independent check of the operator's tools found it on 15991d7d. It is a sibling of A84 and A86.

- **Promise:** recovery.md, Two histories: "Nothing is then served or overwritten, even after restarts."
- **Trigger:** the cluster has stopped, since node 2 showed later commits, and etcd has the note. Node 2 is switched off. etcd goes down, and node 0 restarts.
- **How it shows:** about ten seconds later the cluster gives the old values and confirms writes, with no `accept`.
  In a longer run, etcd then returned. The cluster stopped again, and `status` listed node 1 with node 2 as "another history", though node 1 had only gone on from the store's.
  `accept lost-commits` gave up both, and failed after a minute: `node 0 has lost its record, node 1 has lost its record`. Only a rewind was left.
- **Cause:** the note is only in the store. `Fallback::enter` (crates/coordinator/src/fallback.rs:215) begins with what this process last read, which is nothing. Node 1 has not restarted, so it counts as a sound witness, and its coordinator does not pass on the note that it has read.
  Later, `Disputes::give_up` (disputes.rs:49) gives up every commit that the store lacks, also those that continue its own history.
- **Proposed fix:** a coordinator that knows of an open dispute tells its colleagues and the workers that join it, and none of them then agrees to do without the store. `accept lost-commits` should spare a record that descends from the store's.
- **Repeated:** 3 of 3. It holds if etcd stays up.

**Test.** `B133_the_refusal_over_two_histories_ends_without_etcd.py` in `tests/bugs/cases`.
