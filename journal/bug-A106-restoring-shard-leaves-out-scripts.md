# A106. Restoring a shard leaves out its scripts

**Open.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `restore --shards` does not give a lost shard its loaded scripts, though the backup and every other shard have them. If that was shard 0, every later backup then restores with no scripts at all.

Promise: P77, "A loaded script or library outlives restarts, rollbacks and FLUSHALL, and is in backups". The manual tells clients with tokens, and native clients, to rely on `SCRIPT LOAD` and `EVALSHA`.

Trigger: the steps under "A shard that is lost for good", in a cluster that has a loaded script. No race is needed.

**Cause.** `restore_shards` (crates/node/src/backup/shards.rs) skips all of the backup's `Database::SCRIPTS` once `share_functions` has succeeded, but that copies only the catalog of functions. `start_empty` has the same gap. A whole `restore` then takes scripts from the backup's first shard alone (restore.rs, `Target::write`), and drops those of the others.

**Test.** `A106_restoring_a_shard_leaves_out_its_scripts.py` in `tests/bugs/cases`.
