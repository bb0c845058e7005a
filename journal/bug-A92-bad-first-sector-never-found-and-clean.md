# A92. The scrub skips a log's first sector, so a clean restart loses the shard

The independent check of disks and memory found it on 3dcb6e1e.

**How it showed.** A segment's first sector, which held only its header, became unreadable. `status` stayed healthy, and after a clean restart 0 of 500 committed keys could be read.

**Cause.** The scrub visited only the indexed blocks. A load read the header too, and dropped the file as in A91.

**Fix.** The scrub walks a file as a load does, and checks headers, parity and padding too. It tolerates only a torn write that the survey has already seen. A load no longer needs the header.

**Tests.** `a_bad_first_sector_is_found_by_a_scrub_and_costs_none_of_the_blocks_after_it` and `a_flipped_bit_anywhere_is_found_by_a_scrub_and_mended_by_a_load` in `crates/log/tests/damage.rs`, and the case in `tests/bugs`.

**Cost.** Rot in padding now starts a repair, during which an only copy takes no writes.
