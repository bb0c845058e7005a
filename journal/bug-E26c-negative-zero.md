# E26c. A negative weight on a score of zero gave `0`, where Redis gives `-0`

**How it showed.** The promise check met it in the comparison of [E26a](bug-E26a-two-error-texts.md), with `ZUNION`, `ZINTER` and their `STORE` forms.

**What Redis does.** This is from the source of 7.0.15, and was checked by running it. The two zeros are equal wherever scores are compared, so `ZADD` never replaces one by the other, and `MIN` and `MAX` keep the first.
A reply that is computed keeps its sign. What is stored depends on the set's encoding: a *packed* set, of up to 128 members of up to 64 bytes, stores `-0` as `0`, and any other keeps it.
The `STORE` forms pack their result if it is small enough. `ZRANGESTORE` adds a member at a time, so those that come before the set outgrows its packing lose their sign, unless it is a range of over 128 ranks.

**Cause.** A score was kept as an integer that sorts as its double does, and the two zeros were one integer.

**Fix.** They are now two, and only the order treats them as one. [`zset_packing.rs`](../crates/store/src/commands/zset_packing.rs) has Redis's rules, and uses the record of [E26d](bug-E26d-scan-of-a-set-that-has-shrunk.md).
The log could already hold any double. The row of `ZADD` no longer has an exception, and the comparison with Redis no longer reads `-0` as `0`.

**Tests.** In `crates/store/tests/redis.rs`, `a_zero_score_keeps_its_sign_where_it_does_in_redis`, `replies_are_those_of_redis_for_zeros_and_sets_that_grow_and_shrink` and the three older random comparisons all failed before the fix.
`signed_zeros_and_a_sets_history_are_the_same_after_undo_recovery_and_restore` is in `crates/store/src/tests/stories.rs`.

A draft of the new random comparison met a range by name in a set with unequal scores, which has no defined answer. Its own commands are therefore never given stray arguments.

The test that was expected to fail was itself wrong. It wanted `-0` from `ZSCORE` after a `ZUNIONSTORE` of one short member, where Redis gives `0`. It now wants that `0`, and `-0` from `ZUNION` and from a stored set that is not packed.

**Cost.** A comparison and an addition for most uses of a score's order. The loop that finds a rank does without them, and counts again if the score is a zero.
Under cachegrind, a smaller run of the example `tidewater` took about 27 more instructions for each `ZINCRBY`, one more for each command of its mix, and none more for `ZREVRANK`.
By the clock the new build was slower in about three quarters of nine pairs of runs, usually by 10% to 30%. But the machine's load was near 200, and one build's times varied by more than that. It was not timed on a quiet machine.
Storing a `-0` in a small set reads all of its members. An earlier release reads a logged `-0` as `0`.

**An independent attempt.** A check compared about 409,000 replies with those of Redis 7.0.15, for signed zeros, large scores and sets that cross the packing limits, through kills, restarts, restores and an upgrade from 253b789.
All matched, and so did 63,224 transactions through 132 mixed faults. The independent check found the changed tests at least as strict, and the old test of E26c wrong, since Redis gives `0` there.
