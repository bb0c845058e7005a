# A92. The scrub skips a log's first sector, so a clean restart loses the shard

**Open.** The independent check of disks and memory found it on 3dcb6e1e.

**How it shows.** P58: damaged files are found, in about half an hour for each gigabyte, and are written again from memory. P52: a clean stop loses nothing.

Trigger: with one copy, one sector of a shard's log becomes unreadable while the shard serves. It is the file's first. The scrub reads the file again and again, finds nothing, and `status` stays healthy. After a clean restart the shard cannot be loaded.

**Cause.** The first segment after each load has only its header in its first sector (log/src/replica/loading.rs, `take_over`). The scrub reads only from the first block on (replica/files.rs, `Scrub::advance`; directory.rs, `read_known`). But a load reads the header, and one bad sector makes it give up the whole file (directory.rs, `survey_file`), though every block in it is sound.

**Test.** `A92_a_bad_first_sector_is_never_found_and_a_clean_restart_loses_the_shard.py` in `tests/bugs/cases`.
