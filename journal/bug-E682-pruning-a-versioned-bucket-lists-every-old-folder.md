# E682. Pruning a versioned bucket lists every folder that it ever pruned

**Fixed.** An independent tester of S3 and etcd found it on dc9f5496.

**How it showed.** In a bucket with versions, each pruning listed every folder that it had ever emptied.

**Cause.** Such folders stay in listings.

**Fix.** A leader remembers the period up to which it has pruned.

**Cost.** A new leader lists them all once.

**Test.** `E682_*.py` in `tests/bugs/cases`.
