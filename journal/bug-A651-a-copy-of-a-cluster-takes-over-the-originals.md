# A651. A copy of a cluster takes over the original's archive

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** A copy of a stopped cluster started first, and went on with the original's archive. The standby took the copy's `FLUSHALL`.

**Cause.** A copy has its original's id and history, and kept its claims.

**Fix.** A cluster that learns that it is a copy forgets its claims, and takes only a URL whose index is empty.

**Cost.** A copy's archive cannot be moved to another URL.

**Test.** `A651_*.py` in `tests/bugs/cases`, and a story in `crates/archive/src/writer/tests.rs`.
