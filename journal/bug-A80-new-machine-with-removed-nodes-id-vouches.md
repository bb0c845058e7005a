# A80. A new machine with a removed node's id can vouch for an old store, and the cluster goes back

**Fixed.** The independent check of old stores and former witnesses found it on 3dcb6e1e.

**How it shows.** A new machine that is given a removed node's id vouches for an old store, and the whole cluster silently goes back. Only one disk ever fails.

Promises: P54, P17, P18, P1. operations.md, "Remove a node", allows an id to be used again.

Trigger: four machines, two copies, no zones and no etcd. They are stopped in turn, machine 0 is snapshotted, and they are started. Node 1 is drained and removed. A new machine is started with its id, and the cluster is healthy. Before `drain 1 --undo`, there is a blackout, and machine 0 comes back from its snapshot. A node that is drained to have its disk changed is the same case.

**Cause.** The snapshot names the witnesses {0, 1}. `Quorum::vouches` (witnesses/quorum.rs) takes the new machine for the one disk that may have failed, and so believes node 0. The leader then admits nodes 2 and 3 with no question (leader/histories.rs `question_for`).

**Fix.** A check strikes out the empty disks and one suspect as well. If too few are left, it waits for a report from every node. `drain` waits until the nodes that stay know the present witnesses ([340](340-former-witnesses.md)).

**Test.** The simulator's `nor_does_a_new_machine_with_a_removed_nodes_id`. Also `A80_a_new_machine_with_a_removed_nodes_id_vouches_for_an_old_store.py` in `tests/bugs/cases`.

**Cost.** A start beside an empty witness may wait for more nodes.
