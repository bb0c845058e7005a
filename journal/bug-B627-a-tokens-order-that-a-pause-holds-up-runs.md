# B627. One pause of a gateway runs a token's order twice

**Fixed.** Found by an independent tester of the known limits.

**How it showed.** One pause of a busy gateway had up to 9 of 100 orders with tokens paid twice.

**Cause.** The home judged an order's age by its stamp, and only if it had no token and was no retry.

**Fix.** The home checks the last moment of every attempt, after the receipt and the name. The stamps' ages are deleted. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [`a_late_write_is_refused_by_either_clock_unless_it_has_run`](../crates/worker/src/tests/late.rs), the tokens' orders in B520's case, and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
