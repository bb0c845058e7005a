# B146. An empty etcd ends the refusal if the node that is off showed its commits while etcd was down

An independent check of [B145](bug-B145-empty-etcd-ends-refusal-for-stores-side.md)'s fix found it on 546e54c6. It is older than that fix.

- **Promise:** P54, and recovery.md, Two histories: the refusal "also holds while a node is off, or etcd is down or empty".
- **Trigger:** nodes 0 and 1 run from snapshots, after `accept no-etcd`. etcd returns with later commits, and the cluster refuses.
  etcd goes down. Node 2 starts, shows those commits too, and writes `dispute`. Everything stops, and etcd starts empty, with nodes 0 and 1.
- **How it shows:** with no operator's choice, a read gives the old value and writes are confirmed.
- **Cause:** with the store in memory, `Notes::spread` (crates/coordinator/src/standby/notes.rs:96) copies the old note whole, and drops its argument `shown`. So no note ever lists node 2.
- **Repeated:** in every run. It holds if etcd is up when node 2 starts.
- **Proposed fix:** `DisputeNote { shown, ..old.clone() }`, since that list has no sides.

**Fix.** As proposed.

**Test.** `B146_commits_shown_while_etcd_is_down_are_not_noted.py` in `tests/bugs/cases`.

**Cost.** [B148](bug-B148-empty-disk-erases-noted-commits.md) now also shows while etcd is down. The fix stays, since this bug takes one fault fewer.
