# E22. Stopping one of two nodes cost a rollback if a shard of the other had not loaded

**How it showed.** It came with the fix for [A18](bug-A18-wrong-disk-accepts-alone.md), and an attempt to break that found it. With two nodes and one copy, one of node 0's shards could not be read, and its other one served.
Node 1 was stopped cleanly, and then node 0. The next start rolled back.

**Cause.** Node 1 was let go because either of a pair may accept alone. Since A18 that holds only for a node whose shards have all loaded, so node 0's shard stayed in service and could not commit.

**Fix.** One of a pair is enough only if it may accept alone. Otherwise every shard is released first, as when too few witnesses stay.

**Test.** `one_of_two_nodes_stays_for_the_shards_of_the_other_if_that_may_not_accept_alone` in `sim/tests/stops.rs`. It also plants the old rule, and requires that to fail.

**Cost.** None. Those shards could not commit anyway.

**An independent attempt to break it** was by reading, and found nothing.
