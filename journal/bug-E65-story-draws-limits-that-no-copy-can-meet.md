# E65. A story of the simulator can draw limits with which no copy keeps up

**The fault is the test's, and the test has not been changed.**

**Found by** the author of the fix for [B41](bug-B41-one-wall-clock-decides.md), whose first version, e000844, failed this story.

**How it shows.** `shards_leave_a_node_that_no_other_can_call_with_no_rollback` ends with a cluster that is not healthy after 10 s, because a copy is "slower than the shard's writes".
Its own three seeds pass. Of seeds 0 to 99 at 539d363, seed 7 fails. Of seeds 100 to 199 with B41's fix, two do. With e000844, seed 2 does.

**Cause.** In all four runs, the troubled shards' owner had drawn a window of two blocks and a retention of five, over disks that take up to 30 ms a turn. That is [a corner that was known](31-bugs-found-by-simulation.md#a-failure-that-was-the-simulators).
The simulator recognises it by the owner's checkpoint interval, which must be under 17 ms (`may_outrun` in `crates/verify/src/sim/shape.rs`). These owners had drawn 63 to 124 ms.
But versions come faster than that interval, since waiting clients hasten them. These runs made 110 to 170 a second.

A worker draws its limits from the same dice as the network's delays, so any change to the packets can give a seed other limits.
With the real window and retention, which are 2,048 and 8,192 blocks and cannot be set, seeds 0 to 99 all pass. So does seed 2 with e000844.

**Why it was left.** To recognise the corner in more runs, or to stop drawing it, would ease a test. If this story fails with that message, look first at what the owner drew.
