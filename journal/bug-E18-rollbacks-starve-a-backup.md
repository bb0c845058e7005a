# E18. Every rollback restarts a backup

**Open.** [D1c](bug-D1c-rollback-abandons-snapshot.md) fixed the same for repairs.

**How it shows.** A backup begins again from nothing at each rollback, even one that undoes no write, and fails at the fifth.

**Cause.** `Shard::roll_back` ends the shard's tap, and `backup/take.rs` ends an attempt when the world-line changes.

**What would fix it.** Read again only the shards that undid something. A backup would then span world-lines, which its cut must allow for. It was not built.

**Test.** `a_backup_outlasts_a_rollback_that_undoes_nothing` in `crates/server/src/worker/tests.rs` is expected to fail. It shows the worker's half.
