# E658. `drain` lets a node go that the archive still needs

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** While the store was away, `drain` let a node go that had the only copy of unarchived blocks.

**Cause.** It gave up waiting in silence.

**Fix.** It waits for as long as the archive gains cuts, and fails after 15 s with none.

**Cost.** No drain succeeds while the archive is broken, though the shards still move.

**Test.** `blocks_that_wait_for_the_archive_outlast_compactions_moves_and_a_crash` in `crates/cli/tests/archive_faults.rs`.
