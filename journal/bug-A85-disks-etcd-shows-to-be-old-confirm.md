# A85. Disks that etcd shows to be old confirm writes

**Open.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: "A node that comes back with an old disk catches up before it votes or answers" (P17), and confirmed writes are never lost (P18). "Include etcd, or the cluster or its shards wait". This is what is left of D96.

Trigger: three nodes, two copies, etcd. All nodes are started from a snapshot by mistake, and etcd is not. `status` knows that the disks are old. Yet a shard that was idle since the snapshot confirms a write. When the newest disks are put back, they are refused, and whichever set the operator then chooses lacks a confirmed write.

**Cause.** `crates/coordinator/src/leader/disks.rs` keeps such disks on trial, but lets their shards take writes, and counts the start at the first one.

**Test.** `A85_disks_that_etcd_shows_to_be_old_confirm_writes.py` in `tests/bugs/cases`.
