# B93. GLIDE's scan skips shards that move

The independent check of ports found it on 3dcb6e1e.

**How it shows.** GLIDE's cluster scan ends normally, and has left out every key of some shards, if they moved while it ran.

Promise: a scan covers shards that move, "so a move hides no key". GLIDE works unmodified.

Trigger: a cluster of four is shrunk to two with `tidemark drain`, and a scan of keys that never change overlaps the second drain. Any move does it that gives the worker which is being scanned a shard below its cursor. No fault.

**Cause.** When GLIDE has finished a master, it counts all that master's slots as scanned, unless `cluster_my_epoch` has changed, as it does in Redis whenever a master gains a slot. `info` (gateway/src/cluster/topology.rs) gives the world-line there, and a move leaves that alone. `Sweep::plan` (gateway/src/sweep.rs) visits only later shards, and counts on the old owner being scanned too. But that has no slots left, and is no longer listed.

**Fix.** The [senior master](351-the-senior-master.md) scans the whole cluster, wherever its shards go.

**Test.** `B93_glides_scan_skips_shards_that_move_meanwhile.py` in `tests/bugs/cases`. Also `test_glides_scan_finds_every_key_though_the_master_that_it_scans_is_drained`.
