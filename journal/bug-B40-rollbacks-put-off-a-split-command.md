# B40. Rollbacks put off a command for several shards without end

**Found by** the author of the fix for [B36](bug-B36-sweep-at-the-front.md), with a test. [B28](bug-B28-silence-past-the-timeout.md)'s entry had admitted it from reading. It was not tried on real processes.

**How it showed.** On the durable port, with a rollback every 0.4 s, an `MSET` for two shards got no reply in 12 s. A stock client would have sent its pipeline again.

**Cause.** Each answer from a shard gave its part another quarter of the timeout. B28's limit left out commands of several parts, for fear of failing a large one.

**Fix.** The limit holds for them too (`Bounds::earliest_due` in `gateway/plain/lanes.rs`). Such a command has only one part for each shard, and the parts run at the same time, so its size never earned it more quarters.

**Test.** `a_series_of_rollbacks_does_not_put_off_a_command_for_several_shards_without_end` in `crates/server/tests/gateway/silence.rs` failed before the fix. It also tries `DEL`, `MGET`, `FLUSHALL` and `RANDOMKEY`.

**Cost.** Such a command now fails by 3.75 s, as any other does, where it might have outlasted the rollbacks.

**An independent attempt.** A check could not reproduce it on real processes, and saw no difference between the builds.
