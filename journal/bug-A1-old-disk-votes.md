# A1. A node with an old disk votes, and commits are silently lost

**How it showed.** Node 1 lagged, and node 0 came back from a snapshot with its store while node 2 was paused. The two were a majority, so the
durable port gave old values and `status` said healthy. With one or two nodes, damaged marks and an old store did the same.

**Cause.** A claim took a bare majority of the witnesses, and an empty one once all had answered. Nothing allowed for a witness that had forgotten.

**Fix.** The rules at the top of `coordinator/witnesses/mod.rs`, which were first searched in a model. Witnesses promise terms. A worker that has
started is suspect until a check clears it, and a check strikes out one suspect. Four things go beyond the model:

- A node has several workers. Each writes its own files and then reads the others', so none needs a lock.
- A worker that finds its slots gone becomes suspect, and writes back what it remembers. That is no worse than an old disk.
- A witness that has noted an edition, and cannot give a record that new, counts as empty. So damage does not pass for a torn write.
- A coordinator asks for reports before it asks for promises, so one that cannot succeed deposes nobody.

**Tests.** In `sim/tests/old_store.rs`, `a_node_with_an_old_disk_and_one_that_lagged_do_not_outvote_the_third` and
`an_old_store_is_not_taken_while_the_only_witness_or_one_of_two_is_empty`. Each also plants the old rule, and sees it claim. Other stories there plant the
model's other flaws. Random runs now put the store back together with a node's disk, and the story of long jobs has its bad sectors back.

**Cost.** Availability.

- After a blackout three nodes need all three, unless one had been dropped. An empty machine can stand in, and `status` says so. If a machine is lost for
  good in a storm, the simulator's operator follows that advice.
- Four witnesses need three, and six need four.
- With one copy, an only witness or one of two that has lost its files stops every shard, until its disk is back or `tidemark rewind` is run.
- A new leader waits out a lease from its claim, and not from the old leader's last write. In the simulator, losing the leader's machine is fenced
  after at most 1.4 s, where it was 0.9 s.

**What failed.** A stop of the whole cluster dropped the witnesses one by one, so that the next start depended on whichever was last. None is dropped now while all are stopping.

**An independent attempt.** The code was compared with each of the model's rules and flaws, and no departure was unsafe. On real processes, with three to five nodes, with and
without etcd, one machine's files came back old, empty, cut short or garbled over 200 times, while others lagged, were paused or restarted. No confirmed write was lost, and
it always healed. Clusters of 253b789 with one, two, three and five nodes were upgraded after stops and crashes. All served, except three nodes with one long down: 253b789 never
dropped that witness, so the first start waits for it, and the guide now says so. Rival claims finish with syncs of three seconds, and took 85 s with six. It found
[D22](bug-D22-lost-disk-strands-the-other-node.md). The simulator had excused any refusal by a coordinator that had met an old store, and now excuses only that of an emptied store.
