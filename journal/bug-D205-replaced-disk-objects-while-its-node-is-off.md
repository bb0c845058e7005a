# D205. A disk that has been replaced still objects while its node is off

An independent check of [B148](bug-B148-empty-disk-erases-noted-commits.md)'s fix found it on 5e0ed76e. That fix caused it.

- **Promise:** recovery.md, Two histories: to keep a node's history, "put back the disks and the store that belong with it".
- **Trigger:** of five nodes, four and etcd are of one history. The operator gives them the fifth's history's disks, and starts them before putting etcd back. Then etcd is put back too, and one of the four stays off.
- **How it shows:** nothing is served, and `status` blames that node for commits that no disk has. It ends when the node starts.
- **Cause:** `Notes::with_stores_side` (crates/coordinator/src/standby/notes.rs) keeps the replaced disk's commit beside the new one's.
- **Repeated:** 6 of 6 on 5e0ed76e, and 0 of 3 before it.

**Settled by a change of the rule.** Putting disks back is no longer a choice ([730](730-only-a-choice-ends-a-dispute.md)), so the refusal is now right, and is the same whether or not that node runs.
`status` says that no disk in use has those commits, and names `accept lost-commits`. The case requires that this one command ends it while the node is off, with the chosen data.

**Test.** `D205_a_replaced_disk_objects_while_its_node_is_off.py` in `tests/bugs/cases`.
