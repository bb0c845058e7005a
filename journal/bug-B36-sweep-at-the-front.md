# B36. A cluster-wide command at the front of a pipeline can make a stock client write twice

**Open.** The tester of the fix for [B35](bug-B35-sweep-holds-earlier-replies.md) found it, on real processes, in three staged runs of three. It is older than that fix.

**How it shows.** Default redis-py sends `DBSIZE` and then `INCR` as one pipeline on the session port, while several workers are paused in turn. No byte comes for 5 s, so it sends both again, and the `INCR` runs on both connections.

**Cause.** Each shard's visit gets a new quarter of the timeout, so the command has no limit while its shards keep answering. B35's limit applies only if an earlier reply is waiting.

**What would fix it.** The same limit for every such command of a library, which would also fail a sound `KEYS` or `FLUSHALL` that takes over 3.75 s. Or halt the session after one that ends so late, so that no write runs behind it. Neither has been built yet.

**Test.** `a_cluster_wide_command_at_the_front_lets_no_write_run_unanswered_for_five_seconds` in `crates/server/tests/gateway/silence.rs` is expected to fail.
