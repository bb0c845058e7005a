# A652. A follower that is run again refills a promoted cluster

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** `restore --follow`, run again after the promotion, loaded the old cut into the live cluster while that had no keys.

**Cause.** It let its own mark pass, and took any empty cluster.

**Fix.** It reports that the standby is open, and exits with 0. A standby's restore id names its source, and the leader refuses to close an open cluster for the source that it was promoted from. That covers a race, and an archive with no mark.

**Cost.** None.

**Test.** `A652_*.py` in `tests/bugs/cases`, and `crates/cli/tests/moments.rs`.
