# A649. On a store that ignores conditional writes, it overwrites the mark

**Fixed.** An independent tester of S3 and etcd found it on dc9f5496.

**How it showed.** On a server that ignores `If-None-Match`, the old leader wrote its next cut over the mark, and both clusters served.

**Cause.** Any 200 was taken to mean that the name had been free.

**Fix.** Before its first append, each process writes an object that exists again, with the condition and the same bytes, and refuses a store that takes it. That covers leaders, `promote`, `switchover` and its undo.

**Cost.** Two requests for each process. Such a store can no longer hold an archive.

**Test.** `A649_*.py` in `tests/bugs/cases`.
