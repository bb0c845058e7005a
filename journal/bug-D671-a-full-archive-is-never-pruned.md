# D671. A full archive is never pruned

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** Once its store was full, nothing was ever deleted from it, even with a shorter `archive_keep`.

**Cause.** Only an append began a period, and only a new period was pruned.

**Fix.** Pruning runs at a leader's start and then by a timer, and counts the time for which nothing was appended. An order that fails deletes what it had stored.

**Cost.** None.

**Test.** `a_store_that_takes_no_more_is_still_pruned` in `crates/archive/src/writer/tests.rs`.
