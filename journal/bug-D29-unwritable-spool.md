# D29. An unwritable spool fails one small block after another

**Open.**

**How it shows.** Only `spool/` cannot be written. In a test of a worker's disk jobs, each of five small blocks failed, and was persisted only after its copy had been
opened again. Nothing was lost. It was not tried on real processes.

**Cause.** After a failure a copy writes to its own directory. That works, so it takes the disk for mended, and sends the next block to the spool again.

**What would fix it.** Leave the spool unused after it has failed, until a trial write of its own succeeds. It was not built.

**Test.** `an_unwritable_spool_does_not_fail_one_small_block_after_another` in `crates/server/src/worker/disk/errands/tests.rs` is expected to fail.
