# E74. Losing the leader's machine costs two waits

**Fixed** in [entry 305](305-one-wait-for-a-lost-leader.md). A standby waits to be sure that the leader has gone, claims, and then waits out a lease before it fences. In 253b789 the two waits ran side by side.
In the simulator the fence comes up to 404 ms after that release's limit. It costs only time.

**Cause.** A lease used to need only a swap, so a store that had stood still showed that none had been granted. Since [A1](bug-A1-old-disk-votes.md) the store may be old, split or not in use, and shows nothing.
So the lease is counted from the claim. Going back to the old rule would be unsafe.

**Test.** `losing_the_leaders_machine_costs_one_wait_and_not_two`.
