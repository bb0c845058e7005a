# A618. A busy gateway pauses within a turn

**Fixed.** Found by an independent tester of the gateway.

**How it showed.** One pause of a busy gateway, at a random moment, had up to 63 of 100 abandoned writes overwrite confirmed ones, in 8 tries of 19.

**Cause.** The gateway read its clock once in a turn, and judged by that whether it had been paused. All that the turn had submitted left after the pause with no further check.

**Fix.** A request says when it is too late, by when its client was last seen, and the worker refuses it. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [Its case](../tests/bugs/cases/A618_a_busy_gateway_that_pauses_within_a_turn_sends_abandoned_writes.py), and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
