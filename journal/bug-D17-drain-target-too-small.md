# D17. With one copy, a drain never ended if its target had too little room

**How it showed.** The target's disk was not full, but the shard did not fit on it. The refill failed again and again, and `status` said
only `about to move`.

**Cause and fix.** As for [D13b](bug-D13b-drain-waits-on-a-full-disk.md). A copy whose refills keep failing is reported as failed, so it is
condemned in the same way.

**Test.** `with_one_copy_a_drain_passes_over_a_node_that_has_too_little_room`, on real processes and a small disk.

**Cost.** None.

**An independent attempt to break it.** It was reviewed with D13b, and nothing was found. Writes during such a drain could fill the owner's disk: see
[D27](bug-D27-absent-copy-lends-room.md).
