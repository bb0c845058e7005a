# B144. A refusal over two histories that began without etcd ends when etcd returns

An independent check of [B133](bug-B133-refusal-over-two-histories-ends-without-etcd.md)'s fix found it on 3cd6f0bd. It is older than that fix.

- **Promise:** P54, and recovery.md, Two histories: "Nothing is then served or overwritten, even after restarts."
- **Trigger:** nodes 0 and 1 and etcd have run from snapshots. All three nodes start while etcd is down, and node 2 shows later commits, of a higher term. The cluster refuses, and every node writes `dispute`.
  Node 2 is switched off, and etcd starts.
- **How it shows:** within seconds the cluster gives the old values and confirms writes, with no `accept`.
- **Cause:** the store in memory is empty, so the newest record, node 2's, counts as the store's side (crates/coordinator/src/standby/disputes.rs:103). The note lists nodes 0 and 1 in `of_nodes`.
  The real store has their commits, so `Notes::in_force` (standby/notes.rs:74) concludes that an operator has put it back, and voids the note.
- **Repeated:** in every run. It holds if node 2 stays on. It also held in a run where node 2's history had only one start.

**Fix.** A note also lists the last commit that each node showed, and no store voids that list ([631](631-a-note-speaks-for-nodes-that-are-off.md)). So node 2 objects while it is off, and `status` names it.

**Cost.** To keep a node's history, every node of the other side must start again, on the disk that was put back. If one is gone, it takes `tidemark accept lost-commits`.

**Test.** `B144_a_refusal_that_began_without_etcd_ends_when_it_returns.py` in `tests/bugs/cases`.
