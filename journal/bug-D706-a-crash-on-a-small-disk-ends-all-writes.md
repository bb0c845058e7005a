# D706. One crash on a small disk ends all writes for good

**Fixed.** An independent tester of the limits found it.

**How it showed.** A healthy node with 20 MiB of data on a disk of 40 was killed under writes. After its start the disk filled to the last byte, and `SET`, `DEL` and `FLUSHALL` all timed out.

**Cause.** A shared log keeps a block until every older one is filed, so long after that block's own segment has been pruned. After a crash, each copy filed again every block that was in no segment. The reserve counts only the log since each snapshot.

**Fix.** A copy that is loaded or opened drops the staged blocks that its committed snapshot has replaced (`Index::drop_replaced`). So it files no more than the reserve counts. [1070](1070-what-a-small-disk-reserves.md) has the other designs.

**Cost.** One more plan when a copy opens after a crash. **Test.** `blocks_that_a_snapshot_has_replaced_are_not_filed_again_after_a_crash`. On real processes, the case of D706.
