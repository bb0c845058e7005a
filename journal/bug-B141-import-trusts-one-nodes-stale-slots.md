# B141. `import` says that all is verified, but misses a master that the named node has not heard of

An independent check of the operator's tools found it on 17b4b48b. It is a sibling of [B134](bug-B134-import-misses-master-with-no-slot.md).

- **Promise:** P181, it copies every master of a cluster. P183. The help says to name "any node of a Redis Cluster".
- **Trigger:** the named node is a replica whose cluster bus is cut. Since then a master was added, and took a slot. Nothing moves during the import, and every master is sound.
- **How it shows:** of 103 keys, `imported 3 keys; all are committed, and verified against the source`, and status 0.
  It also says that for 201 keys of 300 if the named master has been told to `CLUSTER FORGET` another, with `cluster-require-full-coverage no`. At a node that knows no slot, as one that is new or was removed, it aborts with a panic (lib.rs:116).
- **Cause:** `Sources::connect` (crates/import/src/lib.rs:153) takes the masters from one node's `CLUSTER SLOTS`, and never checks that they have every slot between them.
- **Repeated:** 2 of 2. It holds if the replica is not cut off.

**Fix.** Before and after each pass, every master is asked who has each of the 16,384 slots, and each must agree with the list that the named node gave (import/src/sources.rs). A node that lists no slot is refused.
Adding up each master's own slots would have missed a slot that moved between two listed masters, and a master that has not heard that it was replaced.

**Cost.** A cluster that leaves some slots unassigned on purpose is refused until they are assigned. It cannot be told from one that has forgotten a master.

**Test.** `B141_import_trusts_one_nodes_stale_slots.py` in `tests/bugs/cases`.
