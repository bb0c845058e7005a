# E94. A restore of other shards ends an unfinished one

**Open.**

**How it shows.** `restore --shards 0,1` is interrupted, so the cluster stays closed. `restore --shards 0` then succeeds and opens it, and shard 1 serves with no keys and no error.
The backup still has them. `status` and the manual ask for the same shards, but nothing checks that.

**Cause.** The record says that a restore of some shards is unfinished, and not of which.

**Why it is still open.** A hash of the list would fit in the restore's id. But an operator who had forgotten the list could then never open the cluster, so the list itself must be stored and shown by `status`. That was not built.

**Test.** `a_restore_of_other_shards_does_not_open_the_cluster_on_an_unfinished_one` in `crates/cli/tests/lost_shards.rs` is expected to fail.
