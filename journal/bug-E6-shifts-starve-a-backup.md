# E6. Shifts between its attempts starve a backup

**How it showed.** The outside check of the work that is [set aside](109-work-that-is-set-aside.md) had a backup give up after five attempts, on a cluster whose shards were shifting between workers.

**The cause.** No shard shifts while a backup reads. But shifts began in the pause between two attempts, and interrupted the next.

**The fix.** The leader begins no shift for 5 s after it last heard of a backup.

**The test** is `no_shard_shifts_between_the_attempts_of_a_backup`, in `crates/cli/tests/backup.rs`. It failed before the fix. It asks only that something does not happen early, so a busy machine cannot fail it.

**The cost.** Uneven traffic is evened out 5 s later after a backup.

**An independent attempt to break it.** A review found only that a new leader forgets the 5 s, which can cost a backup one more attempt.
