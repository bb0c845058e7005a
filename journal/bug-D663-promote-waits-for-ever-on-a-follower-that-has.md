# D663. `promote` waits for ever on a follower that has lost the store

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** `promote` waited for ever on a follower that lived but could not read the archive.

**Cause.** The follower renewed its note even while it only waited.

**Fix.** The note counts work apart from signs of life. After five seconds with none, `promote` becomes the follower.

**Cost.** None.

**Test.** `D663_*.py` in `tests/bugs/cases`.
