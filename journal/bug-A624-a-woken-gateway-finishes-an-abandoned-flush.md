# A624. It finishes a `FLUSHALL`

**Fixed.** Found by an independent tester of the gateway.

**How it showed.** After a pause, a `FLUSHALL` whose client had left went on to the remaining shards, and removed keys that had been confirmed since.

**Cause.** A sweep's next visit asked nothing about a hang-up.

**Fix.** Each visit is a request that names its client, as every write with no token does. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [Its case](../tests/bugs/cases/A624_a_woken_gateway_finishes_an_abandoned_flush.py), and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
