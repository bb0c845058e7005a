# B656. One wrong clock freezes every later cut's time, so `--at` gives old data

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** After a leader had run a year ahead for a few seconds, every later cut bore that one time, and `restore --at` gave old data.

**Cause.** A cut's time was never less than the last one's.

**Fix.** Times may go back at a noted *setback*, and searches take each stretch by itself. [Journal 1043](1043-numbers-and-times-of-cuts.md) has the design.

**Cost.** One more listing for each search by time.

**Test.** `a_clock_that_was_a_year_off_spoils_only_its_own_cuts_times` in `crates/archive/src/writer/tests.rs`.
