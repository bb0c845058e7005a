# B148. An empty etcd ends the refusal if the node that is off last ran on an empty or old disk

An independent check of [B146](bug-B146-commits-shown-while-etcd-is-down.md)'s fix found it on a0f29d44. It is older than that fix if etcd is up while the node runs on that disk. That fix made it show with etcd down too.

- **Promise:** P54, and recovery.md, Two histories: the refusal "also holds while a node is off, or etcd is down or empty".
- **Trigger:** nodes 0 and 1 run from snapshots, after `accept no-etcd`. etcd and node 2 return with later commits, and the cluster refuses.
  Node 2 runs for a while on an empty disk, or on its snapshot. Everything stops, and etcd starts empty, with nodes 0 and 1.
- **How it shows:** with no `accept lost-commits`, a read gives the old value and writes are answered with `OK`. The cluster refuses again once node 2 starts on its real disk.
- **Cause:** `Judge::last_shown` (crates/coordinator/src/standby/disputes.rs:209) drops the noted commit of any node that has reported, whatever its disk. `Notes::spread` (standby/notes.rs:96) then replaces every note's list with that.
- **Repeated:** with etcd down, 5 of 5 on a0f29d44 and 0 of 5 before it. With etcd up, 2 of 2 on both. It holds if node 2 keeps its disk. Both also serve if node 2 stays on with the wrong disk.

**Fix.** A new note keeps what the old ones show of the store's side (`Notes::with_stores_side`), with or without etcd. It has one commit for each node and era, since progress does not order two histories.
As before, an entry objects only while its node has not reported ([631](631-a-note-speaks-for-nodes-that-are-off.md)).
Keeping the other side's entries too failed on paper: a node that had been given the store's disk, as the manual says, would object again whenever it was off.

After this trigger and B147's, each of `accept lost-commits`, putting the disks and the store back, and starting node 2 on an empty disk kept the chosen history, on real processes.

**Left as it was.** The refusal still ends if node 2 is running on an empty or old disk while etcd lacks its commits too. Several refusals tell an operator to choose in just that way, so changing it would break the manual's steps.

**Cost.** An operator who chooses in that way must also start the emptied node once etcd is empty, or run `accept lost-commits`.

**Test.** `B148_a_start_on_an_empty_disk_erases_noted_commits.py` in `tests/bugs/cases`. It and its variants `etcd-up` and `old-disk` each fail without the fix.
It now also waits until the notes have node 2's commits, since a slow machine may not have written them in three seconds.
