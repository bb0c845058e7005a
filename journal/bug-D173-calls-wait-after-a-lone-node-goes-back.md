# D173. A native call with no timeout waits for ever after a lone node's disk and store both go back

**Open.** The simulator found it, with `--on-crash rollback`: seed 4289 on 7100b278, and seed 3132 just before 6e2106ed. It has not been shown on real processes.

**How it shows.** A cluster of one node runs for a while on an old disk. It serves nothing, but announces a rollback, which native clients follow. Then its store is put back, and its own disk returns.
Nothing records what was announced meanwhile, so those clients refuse the cluster as one that has gone back. Calls with a timeout fail, and those with none never end. No committed write is lost.

**Cause.** By reading: a leader announces changes while its only witness's disk is in doubt, and a client that refuses every worker goes on waiting for another. Either could change.

**This eased a check.** The random faults no longer put a lone node's store back while it has the wrong disk. Before, they only did not empty it. That scene is now the story below, so that it does not fail the sweep.
Nobody else has checked this. Draw it again, in `sim/nemesis/storage.rs`, with the fix.

**Test.** `sessions_settle_after_a_lone_nodes_disk_and_store_have_both_been_changed_back`.
