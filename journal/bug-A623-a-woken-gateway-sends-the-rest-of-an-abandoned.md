# A623. It sends the rest of a long write

**Fixed.** Found by an independent tester of the leads that others had left.

**How it showed.** A gateway woke, and sent the rest of a 3 MB `SET` whose client had since confirmed a newer value.

**Cause.** Half a frame cannot be taken back, and nothing checked it again.

**Fix.** The worker judges a request when all of it has come. It keeps a large one that was late, so that a client which is still there need not have it sent twice. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [Its case](../tests/bugs/cases/A623_a_woken_gateway_sends_the_rest_of_an_abandoned_long_write.py), and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs). [Another case](../tests/bugs/cases/A623_a_write_that_takes_longer_than_a_lease_to_arrive_still_runs.py) shows that a slow write still runs.
