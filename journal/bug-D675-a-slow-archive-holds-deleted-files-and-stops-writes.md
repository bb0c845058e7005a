# D675. A slow archive holds deleted files open, and the cluster's writes stop

**Fixed.** An independent tester of storage found it on dc9f5496.

**How it showed.** A slow upload of a snapshot kept deleted files open, the disk filled, and all writes stopped.

**Cause.** Unlinking frees nothing that a process has open, and an upload may hang for any time.

**Fix.** An archiver that has deleted files open ends once the disk lacks the room for its largest shard's snapshot. Its successor is asked again.

**Cost.** With a slow store, a small disk and steady writes, a large shard may get no snapshot, and the archive then stays in its gap.

**Test.** `D675_*.py` in `tests/bugs/cases`.
