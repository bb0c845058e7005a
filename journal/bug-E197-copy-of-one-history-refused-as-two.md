# E197. A copy of one history is refused as two, if the node with a note starts first

An independent check of [B145](bug-B145-empty-etcd-ends-refusal-for-stores-side.md)'s fix found it on 546e54c6. The build before that fix does not have it.

- **Promise:** recovery.md, Two histories: to keep a node's history, "put back the disks and the store that belong with it, and start them". And Move or copy disks: give a copy "other ports or addresses".
- **Trigger:** after a refusal, copies of the three disks of node 2's history start at other addresses, with their labels and an embedded store. They start in the order 2, 0, 1, five seconds apart.
- **How it shows:** nothing is served. `status` says that node 1 has the record of another history, though it runs on the right disk. `tidemark accept lost-commits` ends that, and node 2's history is served.
- **Cause:** node 2's note speaks for node 1 until `Judge::disks` has that node (crates/coordinator/src/standby/disputes.rs:209).
  A copied disk gets there only while there is a draft (standby/mod.rs:341), and the note's objection prevents one.
- **Repeated:** in every run. It holds at the same addresses, if `label` is deleted, or if the nodes start together.

**Settled by a change of the rule.** Putting disks back is no longer a choice ([730](730-only-a-choice-ends-a-dispute.md)), so the refusal is now right, in any order of starts and at any address.
The case requires that one `accept lost-commits` ends it, with the chosen data.

**Test.** `E197_a_copy_of_one_history_is_refused_as_two.py` in `tests/bugs/cases`.
