# E26b. `ZSCAN` printed large whole scores differently from Redis

**How it showed.** In the comparison of [E26a](bug-E26a-two-error-texts.md), a score of 1e17 in a small sorted set came as `1e+17`, where Redis gives `100000000000000000`.

**Cause.** Redis packs a small set, keeps its whole scores up to 2^62 as integers, and gives those in a scan as they are stored.

**Fix.** A set of up to 128 members of up to 64 bytes is printed the same way. Redis never packs a set again once it has been large, and there the spelling of such a score depends on history that we did not keep until [E26d](bug-E26d-scan-of-a-set-that-has-shrunk.md).

**Test.** `a_scan_of_a_small_sorted_set_prints_large_whole_scores_as_redis_does` in `crates/store/tests/redis.rs` failed before the fix.

**An independent attempt to break it.** By running against Redis 7.0.15, with scores around 2^53, 2^62 and 2^63, sets of 128 and 129 members, members of 64 and 65 bytes, and a pattern that leaves the long member out. It found nothing.
