# E66. A story of the simulator holds a disk to a fixed size while its data grows

**The fault is the test's, and the test has not been changed.**

**Found by** the author of the fix for [B41](bug-B41-one-wall-clock-decides.md), whose first version, e000844, failed this story.

**How it shows.** `a_slow_disk_with_no_node_to_spare_fills_neither_itself_nor_the_sound_ones` finds 2% more than its bound of 5 MiB on a sound disk, in the last seconds of its minute.
Its own four seeds pass, though seed 2 reaches 99% of the bound. Of seeds 0 to 79 with B41's fix, seed 73 fails, and it fails with the same count of bytes at 539d363. With e000844, seed 2 does.

**Cause.** The story's clients add data all the time, and some seeds add more than others. The disk follows the data. This is seed 2 with e000844, and seed 73 is much the same:

| After | The shards' memory | A sound disk | Ratio |
| --- | --- | --- | --- |
| 10 s | 0.82 MB | 1.67 MB | 2.0 |
| 30 s | 1.69 MB | 2.94 MB | 1.7 |
| 50 s | 2.35 MB | 4.32 MB | 1.8 |
| 57 s | 2.58 MB | 5.37 MB | 2.1 |

Compaction is due only when the files are 2.5 times the live data, so it is keeping up. The bug that the story guards against [filled those disks to 29 to 40 MB](45-repairs.md).
When the story was written they stayed under 3 MB. Why they now hold more was not looked into.

**Why it was left.** A bound that followed the data would be looser at the end of the run, and so would ease a test. If this story fails by a few percent near its end, compare the disk with the shards' memory first.
