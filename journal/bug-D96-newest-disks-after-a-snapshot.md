# D96. The newest disks are refused after a start from a snapshot

**Open.** It was found on real processes ([273](273-breaking-the-new-mechanisms.md)). b3ba1c0e has it too, and 496776a does not.

**How it shows.** Every node is started from a snapshot that was taken since it last restarted, and etcd is not. No shard loads, which is right. The operator puts the newest disks back, and now no coordinator leads: each node `has an old disk`.
No answer was wrong.

**The advice is mended.** `status` asked only for the disks that the nodes last ran on. Those are the snapshot's, and with them it offered `accept lost-shards` for every busy shard.
On the snapshot it now asks first for the newest disks, and on those it gives the step below. The stamps do not tell these disks from old ones, beside which an empty etcd would lose writes. So the step is for an operator who knows that they are newer, and etcd's data is kept.

**Cause.** etcd had the whole record, so a coordinator led beside the old disks, and recorded them as the nodes' own ([201](201-naming-each-disk.md)), though nothing was committed on them.

**Why it is still open.** A disk that was replaced must not vouch for the record again. Telling that its stand-in committed nothing changes that rule, and needs its model searched first.

**What to do.** Keep the newest disks, stop every node, and start etcd empty. The witnesses write it again. In one run the cluster served 2 s later, with every write.

**Test.** `the_newest_disks_serve_again_after_a_start_from_a_snapshot_that_left_out_etcd` in `crates/cli/tests/procedures.rs` is expected to fail. `the_steps_in_the_status_lose_nothing_…`, beside it, follows the advice.
