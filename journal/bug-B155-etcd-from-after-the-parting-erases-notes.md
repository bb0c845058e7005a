# B155. An old etcd from after the histories parted erases the commits of a node that is off

An independent check of [B148](bug-B148-empty-disk-erases-noted-commits.md)'s fix found it on 5e0ed76e. It is older than that fix.

- **Promise:** P54, and recovery.md, Two histories: the refusal "also holds while a node is off, or etcd is down, empty or old".
- **Trigger:** during the refusal, the only node on the store's side is off. etcd goes back to an earlier start of its own history, whose term is above the other side's, and later starts empty. No node's disk changes.
- **How it shows:** with no operator's choice, a read gives the other history's value.
- **Cause:** that snapshot is the newest record, and no note lists its term. So `Notes::about` (crates/coordinator/src/standby/notes.rs) finds none, and `spread` replaces them with one that lacks the absent node.
- **Repeated:** 3 of 3 on 5e0ed76e, and 2 of 2 before it.

**Fix.** A note only grows, and each of its commits counts until a record has it or an operator gives it up ([730](730-only-a-choice-ends-a-dispute.md)). The code named above is gone.

**Test.** `B155_an_etcd_from_after_the_parting_erases_noted_commits.py` in `tests/bugs/cases`.
