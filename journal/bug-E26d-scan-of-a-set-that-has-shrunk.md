# E26d. `ZSCAN` spells a large score differently from Redis in a set that was once large

**Open.** The fix of [E26b](bug-E26b-large-scores-in-a-scan.md) moved the difference to this rarer case. The number is the same.

**Cause.** Redis never packs a sorted set again once it has been large, and prints a score by the set's encoding. We keep no such history.

**What would fix it.** A flag on each sorted set, in its log, undo and snapshots too. It was not built.

**Test.** `a_scan_of_a_sorted_set_that_was_once_large_spells_a_score_as_redis_does` in `crates/store/src/tests/stories.rs` is expected to fail.
