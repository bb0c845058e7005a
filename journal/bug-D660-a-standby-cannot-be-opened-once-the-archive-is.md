# D660. A complete standby cannot be opened once the archive is gone

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** A region took the old cluster and its bucket. The standby had every key, and nothing could open it.

**Cause.** `promote` needed the index, and open chains and code were only in the follower's memory.

**Fix.** `promote --archive-is-lost`. [Journal 1041](1041-a-standby-without-its-archive.md) has the design.

**Cost.** One more commit on the standby for each cut, and the follower holds a whole cut in memory.

**Test.** `a_standby_opens_without_its_archive_or_its_follower_with_what_a_restore_gives` in `crates/cli/tests/moments.rs`, and `D660_*.py` in `tests/bugs/cases`.
