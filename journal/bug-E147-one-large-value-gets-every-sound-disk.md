# E147. One large value gets every sound disk condemned

The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** Promise: `a copy keeps failing` appears for a disk that has been full, frozen or too slow for ten seconds. P44: large values are as small ones.

Trigger: no fault. Five nodes have sound disks of 125 MB/s. One client overwrites one 17 MB value on the durable port, and each write commits within a second. In half a minute the leader has condemned a copy on every node. It moves the copies to and fro, shuns every node, and tells the operator to "mend the disk or add a node".

**Cause.** `coordinator/src/leader/placement/ailing.rs`, `is_failing`, counts any copy that is 16 MiB behind the owner's tip, and one block in flight is enough. That time adds up, though the copy catches up after every write.

**Fix.** The owner also reports how much a copy lacks of what has been committed for over a second. The leader judges copies by that, and so does `status`. Measuring from the committed position alone was rejected, since the third copy is a whole block behind it after every commit.

**Cost.** A slow disk is noticed one to two seconds later.

**Test.** `E147_one_large_value_gets_every_sound_disk_condemned.py` in `tests/bugs/cases`. `a_copy_is_late_with_a_block_only_a_second_after_it_was_committed` in `crates/log/tests/stories.rs`.
