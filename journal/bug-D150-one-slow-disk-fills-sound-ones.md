# D150. With two copies, one slow disk fills the sound ones and stops all writes

The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** Promise: "With two copies, one slow disk delays nothing." Three times the data plus 32 MiB a worker is enough disk. P57: with a spare node, a slow disk is replaced after ten seconds.

Trigger: three nodes hold 100 MB on disks of the size that the guide asks for, and take 20 MB/s of overwrites. One disk, not the coordinator's, slows to 4 MB/s, as a cloud volume does when its burst credit ends. Within half a minute the two sound disks are full of log, and every write of the cluster times out. `status` says "delete some keys", and does not name the slow node.

**Cause.** A worker takes one snapshot at a time (worker/src/copies/compaction.rs, `plan`), and it goes at the pace of its slowest copy (log/src/writer/mod.rs, `snapshot_phase`). `Writer::tick` never leaves out a copy that has missed a snapshot, or is being refilled, while its disk makes any progress at all, even for other shards. So no log on the sound disks is cut meanwhile.

**Fix.** A copy that holds up a snapshot is detached, and takes the rest at its own pace. Refills run beside compaction. [Journal 440](440-a-snapshot-for-each-slow-copy.md) has the options and costs.

**Test.** `D150_one_slow_disk_fills_the_sound_ones_and_stops_all_writes.py` in `tests/bugs/cases`. `a_detached_copy_ends_its_snapshot_while_the_others_are_compacted_again` in `crates/log/tests/stories.rs`.
