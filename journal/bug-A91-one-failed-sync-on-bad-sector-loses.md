# A91. With one copy, one failed sync makes a shard unloadable, though all that was synced is there

The independent check of disks and memory found it on 3dcb6e1e.

**How it showed.** One sync failed, and its sector stayed unreadable. The block was written again elsewhere. After a clean restart, 0 of 3,000 committed keys could be read.

**Cause.** A survey dropped a whole file at its first read error, and so did the reader of shared logs. Reads are 1 MiB long, so a bad sector also hid its sound neighbours.

**Fix.** A read that fails is repeated sector by sector, and a bad sector costs only the records in it (`log/src/salvage.rs`). `ENODATA`, `EILSEQ` and `EUCLEAN` now count as bad sectors too.

**Tests.** `a_bad_sector_under_a_failed_sync_costs_none_of_the_blocks_before_it` and `a_bad_sector_in_a_shared_log_costs_no_other_block_and_a_flipped_bit_costs_none` in `crates/log/tests`, and the case in `tests/bugs`.

**Cost.** A load waits for each bad sector to fail. After 256 in one file it takes the rest of that file as bad.
