# D151. Shards that are whole in memory cannot be drained off a hung disk

The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** Promise: the action that the guide gives for `TidemarkDiskStalled`, "drain its node", mends it. P53: `drain` returns once the node holds nothing.

Trigger: with one copy, one node's disk hangs under writes. Its shards are evicted after four seconds, and stay whole in the worker's memory. But `drain` never moves them, and they cannot be read or backed up. If the disk never answers again, there is no way to save them. A disk that fails every call with an error is drained in under a second.

**Cause.** A shard that is out of service is given a copy elsewhere only if its own is `Failed` (coordinator/src/leader/placement/copies.rs, `is_stranded`). After the eviction, a hung disk's copy is `Opening` for ever (log/src/writer/copy.rs, `status`), and only a shard that serves can be moved.

**Fix.** A copy is `Failed` once its host has answered an `Open` and its disk has made no progress with it for three seconds. The leader then gives the shard a copy elsewhere, as for a disk that gives errors, and the owner fills that from memory. A host that is out of reach is still `Opening`.

**Cost.** With one copy, a disk that stalls for over seven seconds now has its shards copied away.

**Test.** `D151_shards_in_memory_cannot_be_drained_off_a_hung_disk.py` in `tests/bugs/cases`. `a_copy_whose_host_answers_but_whose_disk_hangs_in_opening_has_failed` in `crates/log/tests/stories.rs`.
