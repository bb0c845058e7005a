# A619. A gateway is cut from one node, but hears the leader

**Fixed.** Found by a review of the design.

**How it showed.** A gateway that was cut from one node ran a `SET` when the cut ended, a second after its client had hung up and a later write had been confirmed.

**Cause.** Writes were dropped only after a gap, and a gateway that heard the leader had none.

**Fix.** A hang-up now ends a client's sightings whether or not there was a gap, and no attempt starts over a lease after the last. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [Its case](../tests/bugs/cases/A619_a_gateway_cut_from_one_node_sends_abandoned_writes.py), and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
