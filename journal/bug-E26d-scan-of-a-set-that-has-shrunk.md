# E26d. `ZSCAN` spelled a large score differently from Redis in a set that was once large

**How it showed.** The fix of [E26b](bug-E26b-large-scores-in-a-scan.md) moved the difference to this rarer case: `100000000000000000`, where Redis gives `1e+17`.

**Cause.** Redis never packs a sorted set again once it has been large, and prints a score by the set's encoding. We kept no such history.

**Fix.** A sorted set has a flag, which a new effect assigns, so it is in the log, the undo, snapshots, backups and copies of the key. A set that is large shows that by its members, so the flag is only written by a removal that
could hide it. Additions pay nothing, and a large set from an earlier release needs no conversion. One that had already shrunk under an earlier release counts as packed, as it does in a Redis that has been restarted.

**Tests.** `a_sorted_set_that_was_once_large_is_scanned_as_in_redis` in `crates/store/tests/redis.rs` failed before the fix, and so did `a_scan_of_a_sorted_set_that_was_once_large_spells_a_score_as_redis_does`.
The flag is part of a store's digest, so the random tests of undo, replay and fuzzy snapshots check it too. See also [E26c](bug-E26c-negative-zero.md).

**Cost.** The log's format has two more opcodes, of which one is only in an undo. An earlier release refuses a log, snapshot or backup that has the other, as *from a newer release*.
Each collection that is not packed into its key's entry takes 8 bytes more.

**An independent attempt.** That of [E26c](bug-E26c-negative-zero.md) covered this too, and found nothing.
