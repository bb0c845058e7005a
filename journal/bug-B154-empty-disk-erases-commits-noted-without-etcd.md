# B154. An empty disk still erases noted commits, if the refusal began without etcd

An independent check of [B148](bug-B148-empty-disk-erases-noted-commits.md)'s fix found it on 5e0ed76e. It is older than that fix.

- **Promise:** P54, and recovery.md, Two histories: the refusal "also holds while a node is off, or etcd is down, empty or old".
- **Trigger:** the refusal begins while etcd is down, and the history that etcd lacks has the higher term. The only node on etcd's side runs on an empty disk, and is switched off. etcd returns, and later starts empty.
- **How it shows:** with no operator's choice, a read gives the other history's value.
- **Cause:** the store in memory puts that node in `of_nodes`, so `Notes::with_stores_side` (crates/coordinator/src/standby/notes.rs) drops it from `shown`. The real store then voids `of_nodes`, and no note has the commit.
- **Repeated:** 3 of 3 on 5e0ed76e, and 2 of 2 before it.

**Fix.** A note only grows, and each of its commits counts until a record has it or an operator gives it up ([730](730-only-a-choice-ends-a-dispute.md)). The code named above is gone.

**Test.** `B154_an_empty_disk_erases_commits_noted_without_etcd.py` in `tests/bugs/cases`.
