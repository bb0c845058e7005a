# A91. With one copy, one failed sync makes a shard unloadable, though all that was synced is there

**Open.** The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** P1: what is committed survives, on a disk that keeps what it has synced. P52: a clean stop loses nothing.

Trigger: with one copy, one write lands on a bad sector. Its sync fails, and that sector cannot be read afterwards. The disk keeps every byte that it ever synced. The worker writes the block again in a new file, and goes on confirming writes. `status` is healthy, and nothing is logged. If the worker restarts before the scrub or a compaction gets there, which takes up to half an hour a gigabyte, the shard cannot be loaded, and `status` says that no copy has it.

**Cause.** `give_up` (log/src/replica/directory.rs) keeps the old file for its earlier blocks, and only this process knows where its good part ends. The next one reads on to the file's end, and for one bad sector `survey_file` gives up the whole file.

**Test.** `A91_one_failed_sync_on_a_bad_sector_loses_the_shard_at_its_next_restart.py` in `tests/bugs/cases`.
