# A622. A woken gateway sends queued writes while it looks for the hang-up

**Fixed.** Found by an independent tester of the gateway.

**How it showed.** After a pause, a pipeline's queued writes were sent while the hang-up still lay behind 400 kB of input.

**Cause.** Only the starting of commands waited for the read-out. The lanes did not.

**Fix.** Every write with no token names its client, and is held in one place until that client has been seen again. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [Its case](../tests/bugs/cases/A622_a_woken_gateway_sends_the_queued_writes_of_a_client_that_left.py), and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
