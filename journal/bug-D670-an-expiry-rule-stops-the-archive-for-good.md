# D670. A bucket's expiry rule stops the archive for good

**Fixed.** An independent tester of S3 and etcd found it on dc9f5496.

**How it showed.** A bucket's rule for old objects deleted `cluster`, and the archive stopped for good.

**Cause.** That object was written once.

**Fix.** Each pruning writes it again, and a leader puts it back if the index's end is its own.

**Cost.** One write a minute.

**Test.** `pruning_leaves_what_is_not_the_archives_and_puts_back_its_claim` in `crates/archive/src/writer/tests.rs`.
