# B153. A node that is off still counts as running on its empty disk

An independent check of [B148](bug-B148-empty-disk-erases-noted-commits.md)'s fix found it on 5e0ed76e. It is older than that fix.

- **Promise:** P54, and recovery.md, Two histories: the refusal "also holds while a node is off, or etcd is down, empty or old".
- **Trigger:** during the refusal, the only node on the store's side runs on an empty or old disk, and is switched off. etcd then restarts empty or old, while the other nodes keep running.
- **How it shows:** with no operator's choice, a read gives the other history's value.
- **Cause:** `Judge::last_shown` (crates/coordinator/src/standby/disputes.rs) ignores the noted commits of every node in `disks`, which never forgets one that has gone. The notes themselves are right.
- **Repeated:** 3 of 3 on 5e0ed76e, and 2 of 2 before it. It can hold if the coordinators have run since that node had its own disk.

**Fix.** A note only grows, and each of its commits counts until a record has it or an operator gives it up ([730](730-only-a-choice-ends-a-dispute.md)). The code named above is gone.

**Test.** `B153_a_node_that_has_gone_still_counts_as_on_its_empty_disk.py` in `tests/bugs/cases`.
