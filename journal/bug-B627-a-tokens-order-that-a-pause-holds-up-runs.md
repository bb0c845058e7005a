# B627. One pause of a gateway runs a token's order twice

**Fixed.** Found by an independent tester of the known limits.

**How it showed.** One pause of a busy gateway had up to 9 of 100 orders with tokens paid twice.

**Cause.** The home judged an order's age by its stamp, and only if it had no token and was no retry.

**Fix.** The home checks the last moment of every attempt, after the receipt and the name. The stamps' ages are deleted. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [Its case](../tests/bugs/cases/B627_a_tokens_order_that_a_pause_holds_up_runs_twice.py), and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
