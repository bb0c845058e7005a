# E94. A restore of other shards ends an unfinished one

**Fixed.** `restore --shards 0,1` was interrupted, so the cluster stayed closed. `restore --shards 0` then succeeded and opened it, and shard 1 served with no keys and no error.

**Cause.** The record said that a restore of some shards was unfinished, and not of which.

| Option | Verdict |
| --- | --- |
| A hash of the list in the restore's id | An operator who had forgotten the list could never open the cluster |
| The list in `status` | Each shard's problem would repeat it, which is quadratic |
| **The list in the record, and in the refusal** | Chosen. The leader lets a restore take over only if it has every shard of the unfinished one |

The command checks first, to name the shards. The leader's own check is for two commands that race. An earlier release's entry has no list, and is read as a whole restore.

**Test.** `a_restore_of_other_shards_does_not_open_the_cluster_on_an_unfinished_one` in `crates/cli/tests/lost_shards.rs`, which also crashes the cluster in between.
