# D707. Many small shards stop writing for good, on a disk with room

**Fixed.** An independent tester of the limits found it.

**How it showed.** 2,048 shards overwrote the same 20 MiB on a disk of 164. After about 60 MiB they served only reads and deletions, with 47 MiB free, and rest did not end it.

**Cause.** No snapshot was taken to free less than 64 kB. Thousands of shorter logs, and the room kept to file them, brought the disk to its reserve, where no log grows.

**Fix.** Near the reserve, if no shard is due, the one that gains most is compacted (`small_gain`). See [1070](1070-what-a-small-disk-reserves.md).

**Cost.** Such a disk takes many small snapshots, and its writes go at their pace. **Test.** `many_short_logs_are_cut_once_together_they_bring_a_disk_to_its_reserve`.
