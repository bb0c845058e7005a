# D1c. Every rollback abandoned a snapshot

**How it showed.** In a test with ten rollbacks a second, a shard that undid nothing was never compacted. A repair would have starved in the same way.

**Cause.** A snapshot may have read what a rollback undoes, so every rollback ended it.

**Fix.** It ends only if its own shard undid a write. A shard under repair is read-only, so a repair starts again at most once.

**Test.** `a_snapshot_outlasts_rollbacks_that_undo_nothing_in_its_shard` in `crates/server/src/worker/tests/logs.rs`.

**Cost.** None. A shard that loses writes in each rollback must still begin again, since its snapshot may show them. If that goes on until its disk is at
the reserve, it stops taking such writes, and the snapshot ends.

**An independent attempt to break it.** A review looked for a change that a rollback undoes, that a snapshot may have read, and that leaves the log's tip where
it was. There is none, since the open version is sealed first.
