# E16. A full shard times plain commands out with no fault

**Open.**

**How it shows.** In the simulator, with one or two shards, a bound of 1,000 uncommitted bytes and a timeout of 500 ms. Random runs leave the plain ports' players out of
that case (`add_players`), and still do.

**Cause.** A few writes fill the shard, and the rest wait for a commit. The queue is [fair](106-a-fair-queue-at-a-full-shard.md), but several commits long.

**What might fix it.** Seal a version as soon as its shard is full. That would shorten the queue's time, though not bound it. It was not built.

**Test.** `a_full_shard_times_no_command_out_without_a_fault` in `crates/verify/src/sim/tests/full_shard.rs` is expected to fail. The same runs are clean with a bound of 1 MiB.

**It is not only the plain ports.** One of CI's own seeds, 1034012 with `recover`, came to show it for a connection's session, with two shards, once the round's fixes had changed its story. That was found too late to try a fix.
The seed still runs in CI, unchanged, as the expected failure `a_full_shard_times_no_sessions_command_out_in_a_random_run`, and every other seed must be clean.
