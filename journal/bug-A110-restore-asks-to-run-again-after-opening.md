# A110. A restore asks to be run again after it has opened the cluster

The independent check of the operator's tools suspected it from reading. A proxy that drops the coordinator's answers then showed it.

**How it showed.** `restore --shards` said "stopped part way. Run it again" while the cluster was open. A second run would have wiped what clients had written since.

**Cause.** The order to open was obeyed, its answer was lost, and any error counted as an unfinished restore.

**Fix.** The restore repeats that order for a minute, and succeeds once the view shows it. Otherwise it says that the cluster may be open, and to run it again only if `status` asks.

**Test.** `crates/cli/tests/restore_in_doubt.rs`.
