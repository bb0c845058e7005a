# A621. A paused worker has had no cluster client yet

**Fixed.** Found by an independent tester of recorded runs.

**How it showed.** Writes that had waited out a pause at a worker's ports all ran, though their clients had hung up.

**Cause.** A worker makes its gateway for its first client, so that gateway knew of no pause.

**Fix.** The thread that accepts connections dates each by when its listener was last empty. Its client counts as last seen then, and a new gateway as absent since. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [Its case](../tests/bugs/cases/A621_a_paused_worker_runs_the_abandoned_writes_of_its_first_clients.py), and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
