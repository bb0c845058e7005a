# D26. A copy that had filled its disk stayed failed after the data was deleted

**How it showed.** An attempt to break the fix of D2 grew the data on three nodes with two copies, one of whose disks was smaller. Writes need only two disks, so that one
filled to its end. After `FLUSHALL` the others were nearly empty, and it was still full, so every shard stayed a copy short.

**Cause.** The copy had no room for the blocks that it lacked, and a snapshot comes after those. Only a refill deletes a copy's files first. But the owner kept up
to 32 MiB of blocks for it, so it never needed one.

**Fix.** Once a copy has had no room for 5 s, the owner keeps no committed blocks for it. It is then refilled, and emptied first on the terms of
[D1b](bug-D1b-stalling-copy-never-compacted.md): enough others hold what is committed, and no later report counted on it.

**Test.** `a_copy_that_has_filled_its_disk_is_refilled_once_the_data_has_shrunk` in `crates/log/tests/stories.rs`. The case on real processes was healthy two seconds after `FLUSHALL`.

**Cost.** A disk that something else fills for over 5 s needs a refill afterwards, where it might have caught up from the log.

**An independent attempt to break it** was by reading, and found nothing. Only committed blocks are let go, and a copy is still emptied only when enough others hold what is committed.
