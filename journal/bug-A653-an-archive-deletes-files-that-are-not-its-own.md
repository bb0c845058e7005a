# A653. Pruning deletes files that are not the archive's, such as a backup

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** Pruning deleted a finished backup in `data/20270110` under the archive's URL.

**Cause.** It emptied every folder whose name was a lower number than its period.

**Fix.** It deletes only names that are exactly what an archiver would give.

**Cost.** None.

**Test.** `A653_*.py` in `tests/bugs/cases`, and a story in `crates/archive/src/writer/tests.rs`.
