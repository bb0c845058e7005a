# A85. Disks that etcd shows to be old confirm writes

**Fixed.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: "A node that comes back with an old disk catches up before it votes or answers" (P17), and confirmed writes are never lost (P18). "Include etcd, or the cluster or its shards wait". This is what is left of D96.

Trigger: three nodes, two copies, etcd. All nodes are started from a snapshot by mistake, and etcd is not. `status` knows that the disks are old. Yet a shard that was idle since the snapshot confirms a write. When the newest disks are put back, they are refused, and whichever set the operator then chooses lacks a confirmed write.

**Cause.** `crates/coordinator/src/leader/disks.rs` keeps such disks on trial, but lets their shards take writes, and counts the start at the first one.

**Fix.** If no disk has heard of a shard's last commit, no shard enters service and no start is counted until that one loads or is given up (`leader/disks.rs`).

**Test.** The simulator's `no_shard_serves_from_disks_that_are_all_behind_the_store`. Also `A85_disks_that_etcd_shows_to_be_old_confirm_writes.py` in `tests/bugs/cases`.

**Cost.** After a blackout that left the last commit only in the store, or a start from copied files, shards wait for each other to load.
