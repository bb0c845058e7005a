# B145. An empty etcd ends the refusal if the node that is off was on the store's side

An independent check of [B133](bug-B133-refusal-over-two-histories-ends-without-etcd.md)'s fix found it on 3cd6f0bd. It is older than that fix.

- **Promise:** P54, and recovery.md, Two histories: "Deleting the store gives up only the commits that no node has shown."
- **Trigger:** nodes 0 and 1 run from snapshots, after `accept no-etcd`. etcd and node 2 return, and both show later commits. The cluster refuses, and every node writes `dispute`.
  Everything stops. etcd starts empty, with nodes 0 and 1.
- **How it shows:** the cluster at once gives the old values and confirms writes, with no `accept lost-commits`. When node 2 returns it stops again, and the sides have changed places.
- **Cause:** a note has the commits of the store's side only as `of_store`, though a node has shown them too (crates/coordinator/src/standby/notes.rs:80).
  Against an empty store that answers, `of_store` counts only while some node shows a commit that the newest record lacks (standby/disputes.rs:92 and 128).
- **Repeated:** in every run. It holds if etcd keeps its data.

**Fix.** That of [B144](bug-B144-refusal-that-began-without-etcd-ends.md), at the same cost: the note speaks for node 2 until that node reports ([631](631-a-note-speaks-for-nodes-that-are-off.md)).
  `a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_that_went_on` empties that node, so it would still pass. Or else correct the manual.

**Test.** `B145_an_empty_etcd_ends_the_refusal_for_the_stores_side.py` in `tests/bugs/cases`.
The story `a_node_on_the_stores_side_keeps_the_dispute_while_it_is_off_and_the_store_is_empty` also keeps each side in turn.
