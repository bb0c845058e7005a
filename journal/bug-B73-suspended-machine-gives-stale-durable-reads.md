# B73. A machine that wakes from a suspension gives stale values on the durable port

The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: "pausing ... a node may cost time, but never a right answer" (P16), and keys on the durable port are linearizable (P19, P36). The contract calls this a limit (B55).

Trigger: one of three machines is suspended for 4 s with both its clocks still, as a virtual machine is until its time is set again. Its shard fails over, and a new value is confirmed. A client then sends GET to the suspended machine's durable port, and the machine wakes. Its links are back by then.

**Cause.** A durable read of an unchanged key rests on a lease alone, which the worker measures by its own clocks (`Lease::holds`).

**Fix.** The worker holds the reply until the leader grants a renewal that was asked for after the read ran (`requests/durable_reads.rs`). A rollback arrives ahead of that grant, and the read is then refused and sent again. One grant serves all the reads before it. Making such reads wait for a commit would have been simpler, but they would then stall with any disk.

**Cost.** A durable read takes a round through the leader, its store and the witnesses, and waits while there is no leader.

**Test.** `a_durable_read_waits_for_a_grant_that_was_asked_for_after_it`. On real processes: `B73_a_suspended_machine_gives_stale_durable_reads.py` in `tests/bugs/cases`.
