# E146. One hung disk makes every durable write take 50 ms

The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** Promise: "With two copies, one slow disk delays nothing."

Trigger: of three nodes, one's disk hangs. It is not the coordinator's. After about a thousand commits of any one shard, every write on the durable port, and every wait, takes 50 ms instead of one or two, on all shards, for minutes.

**Cause.** Once a copy has half a window unacknowledged, its owner reports `is_copy_behind` (log/src/writer/mod.rs), even if that copy has been declared failed. The leader then ends no version early for anyone (coordinator/src/leader/commits/demand.rs, `gap`). That lasts until the copy is left behind, which takes 8,192 versions of the shard, now at 20 a second.

**Fix.** Only a copy that is working asks for fewer versions: not one that has failed, or has been silent for half a second. And it asks only if the *number* of its blocks fills the window, since fewer versions do not help a disk that is short of bandwidth.

**Test.** `E146_one_hung_disk_makes_every_durable_write_take_50_ms.py` in `tests/bugs/cases`. `a_copy_that_hangs_soon_stops_asking_for_fewer_versions` in `crates/log/tests/stories.rs`.
