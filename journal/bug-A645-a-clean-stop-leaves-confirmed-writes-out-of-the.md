# A645. A clean stop leaves confirmed writes out of the archive, in silence

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** Seven nodes stopped together and exited with 0. The promoted standby lacked 80 to 420 confirmed writes.

**Cause.** Each supervisor killed its archiver without waiting for the leader, and the leader gave up in silence after two seconds.

**Fix.** An archiver stops last, and stays until a cut that was taken after its workers ended is in the index. Cuts come every 100 ms meanwhile. The last leader goes on until the index has its last commit, and tells the archivers whether it has. If not, the nodes exit with 1.

**Cost.** A node's stop takes about 0.3 s more, and up to ten seconds with a slow store.

**Test.** `A645_*.py` in `tests/bugs/cases`, `drivers/archive/stopping.rs` and `crates/cli/tests/archive_faults.rs`.
