# E148. A failed disk is sent the same blocks for ever

The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** Promise: with two copies, one bad disk delays nothing.

Trigger: of three nodes, one's disk begins to fail every write, and stays so. The other two then send it the same blocks again every two seconds, even when no client writes anything. That grows to 8 MiB for each shard, or 350 MB/s with the default 128 shards. On gigabit links it filled both sound nodes' links, and the cluster took 19 MB/s of writes instead of 50.

**Cause.** A copy that says `unwritable` as its stream opens is still sent a whole window of blocks (log/src/writer/copy.rs, `poll`; writer/stream.rs, `next`). The first fails, the stream closes, and after `MAX_BACKOFF` all starts again. Only a full disk is ever `is_stuck`.

**Fix.** A stream that opens after a failure, to a disk that still takes no writes, is *on hold*. It gets probes, and neither blocks nor a refill, until its trial write works or the other copies are no longer enough. A full disk's useless files are still deleted, so that a refill can fit.

**Test.** `E148_a_failed_disk_is_sent_the_same_blocks_for_ever.py` in `tests/bugs/cases`. `a_spare_disk_that_fails_its_writes_is_sent_no_blocks_until_it_works` in `crates/log/tests/stories.rs`.
