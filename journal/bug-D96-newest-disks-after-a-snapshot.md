# D96. The newest disks are refused after a start from a snapshot

**Open.** It was found on real processes ([273](273-breaking-the-new-mechanisms.md)). b3ba1c0e has it too, and 496776a does not.

**How it shows.** Every node is started from a snapshot that was taken since it last restarted, and etcd is not. No shard loads, which is right. The operator puts the newest disks back, and now no coordinator leads: each node `has an old disk`.
`status` asks for the disks that the nodes last ran on. Those are the snapshot's, and with them it offers `accept lost-shards` for every busy shard. No answer was wrong.

**Cause.** etcd had the whole record, so a coordinator led beside the old disks, and recorded them as the nodes' own ([201](201-naming-each-disk.md)), though nothing was committed on them.

**Why it is still open.** A disk that was replaced must not vouch for the record again. Telling that its stand-in committed nothing changes that rule, and needs its model searched first.

**What to do.** Keep the newest disks, stop every node, and start etcd empty. The witnesses write it again. In one run the cluster served 2 s later, with every write.

**Test.** `the_newest_disks_serve_again_after_a_start_from_a_snapshot_that_left_out_etcd` in `crates/cli/tests/procedures.rs` is expected to fail.
