# D661. A switchover that cannot write the archive closes both clusters, and cannot be undone

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** With a read-only mount, a switchover closed the old cluster and failed, and so did both forms of `--undo`.

**Cause.** It tried no write before it closed, and an undo had to write its fence.

**Fix.** It tries a write first. An undo that cannot write waits for the leader to take the next number, which is as good a fence. `--archive-is-lost` does without.

**Cost.** None.

**Test.** `D661_*.py` in `tests/bugs/cases`.
