# E26c. A negative weight on a score of zero gives `0`, where Redis gives `-0`

**Open.**

**How it shows.** In the comparison of [E26a](bug-E26a-two-error-texts.md), with `ZUNION`, `ZINTER` and their `STORE` forms. Only the row of `ZADD` says that a score has one zero.

**Cause.** A score is kept as an integer that sorts as its double does. The two zeros are equal, so they must be one integer, or members would be ordered by the sign of their zero.

**What would fix it.** Keep the sign beside the score, in memory and in the log. That changes every comparison and the log's format for a difference that no client's arithmetic can see, and was not built.

**Test.** `a_zero_score_with_a_negative_weight_keeps_its_sign_as_in_redis` in `crates/store/src/tests/stories.rs` is expected to fail.
