# B73. A machine that wakes from a suspension gives stale values on the durable port

**Open.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: "pausing ... a node may cost time, but never a right answer" (P16), and keys on the durable port are linearizable (P19, P36). The contract calls this a limit (B55).

Trigger: one of three machines is suspended for 4 s with both its clocks still, as a virtual machine is until its time is set again. Its shard fails over, and a new value is confirmed. A client then sends GET to the suspended machine's durable port, and the machine wakes. Its links are back by then.

**Cause.** A durable read of an unchanged key rests on a lease alone, which the worker measures by its own clocks (`Lease::holds`).

**Test.** `B73_a_suspended_machine_gives_stale_durable_reads.py` in `tests/bugs/cases`.
