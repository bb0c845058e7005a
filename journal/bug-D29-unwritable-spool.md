# D29. An unwritable spool fails one small block after another

**How it showed.** Only `spool/` could not be written. In a test of a worker's disk jobs, each of five small blocks failed, and was persisted only after its copy had been
opened again. Nothing was lost.

**Cause.** After a failure a copy writes to its own directory. That worked, so it took the disk for mended, and sent the next block to the spool again.

**Fix.** Once a write to the spool has failed, every block goes to its shard's own segment. Once a second the spool tries to begin a file that holds no block, and it is used again when that succeeds.

**Test.** `an_unwritable_spool_does_not_fail_one_small_block_after_another` in `crates/server/src/worker/disk/errands/tests.rs`. It also checks that a mended spool is used again.

**Cost.** After any failure of the spool, such as on a full disk, each shard pays for its own sync for up to a second longer.

**An independent attempt to break it.** By reading, no block can be waiting for the spool when a trial takes its place, and a trial that fails leaves no more behind than a failed block did. By running, a disk was filled and freed three times, and the cluster lost nothing and was healthy again each time. It found nothing.
