# E2a. Killing a worker of over 32 shards costs a rollback

**How it showed.** A worker with 128 shards and 1 GB was killed. Its successor gave up the tail after 3 s.

**Cause.** An `Open` is repeated until it is answered. Any `Open` put its shard in the lane for reading, so a repeat that came just too late took the shard's few bytes of tail behind all the idle shards' loads.

**Fix.** The replica says whether a job may make it read. A repeat for the stream that is open does not. With [D5](bug-D5-busy-disk-taken-for-stalled.md), a wait behind loads would cost only time anyway.

**Test.** `a_block_does_not_wait_behind_other_shards_loads_because_its_open_was_repeated`.

**Cost.** None.

**An independent attempt.** A review found nothing. A repeat that follows an error in its batch can read files in the lane for writing, which only takes one of its 32 places.
