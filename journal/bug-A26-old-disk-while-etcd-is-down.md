# A26. An old disk is served while etcd is down

**How it showed.** In an independent attempt on [D33](bug-D33-old-member-breaks-etcd.md)'s fix, which caused it. A node with one copy came back with an old disk, while its etcd was intact but out of reach.
After ten seconds it led without etcd, and the durable port gave a value that had been overwritten. When etcd answered again, the newer record there was replaced. `up --etcd --copies 2` gave the old value too.

**Cause.** Doing without etcd turns a store that is away into one that is old. The witnesses allow for that beside one old disk only with two copies. With one, a change may be on a single witness. And the witnesses of `up` all share a disk.

**Fix.** Those clusters wait for etcd, as they did before D33. Neither is promised to survive an old disk with no operator, which is what D33 was about.

**Tests.** `with_one_copy_an_old_disk_is_not_served_while_the_store_is_out_of_reach` (`sim/tests/broken_store.rs`) plants the old behaviour, and requires that to fail. `up_does_not_do_without_an_etcd_that_is_out_of_reach` (`machines.rs`) failed before the fix.
On real processes, neither cluster now gives an answer from the old disk.

**Cost.** With one copy, or under `up`, a broken etcd needs an operator again.

**What no fix can do.** If every machine that answers is started from one snapshot while etcd is broken, that snapshot is served, as it always is without etcd. To the nodes that is the same as a power cut during D33.
It is listed as the open bug [A29](bug-A29-snapshot-while-etcd-is-down.md).

**An independent attempt,** by reading and by running the simulator's test again, found nothing. It looked for a single witness in a cluster with two copies. A leader keeps two, so only a rewind beside one node leaves one, and that is the limit above.
