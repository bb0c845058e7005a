# E146. One hung disk makes every durable write take 50 ms

**Open.** The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** Promise: "With two copies, one slow disk delays nothing."

Trigger: of three nodes, one's disk hangs. It is not the coordinator's. After about a thousand commits of any one shard, every write on the durable port, and every wait, takes 50 ms instead of one or two, on all shards, for minutes.

**Cause.** Once a copy has half a window unacknowledged, its owner reports `is_copy_behind` (log/src/writer/mod.rs), even if that copy has been declared failed. The leader then ends no version early for anyone (coordinator/src/leader/commits/demand.rs, `gap`). That lasts until the copy is left behind, which takes 8,192 versions of the shard, now at 20 a second.

**Test.** `E146_one_hung_disk_makes_every_durable_write_take_50_ms.py` in `tests/bugs/cases`.
