# A620. A node starts while it is cut off

**Fixed.** Found by an independent tester of recorded runs.

**How it showed.** A node that started while it was cut off queued writes, and ran them after their clients had left.

**Cause.** The wait for a first view did not count as a gap.

**Fix.** Clients are seen, and their hang-ups dated, with or without a view. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [Its case](../tests/bugs/cases/A620_a_node_that_starts_cut_off_sends_abandoned_writes.py), and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
