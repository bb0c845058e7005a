# B626. With no fault, an order that waits inside a gateway is paid twice

**Fixed.** Found by an independent tester of the known limits.

**How it showed.** With no fault, an order that had waited behind a `BLPOP` or unread replies was paid again after its name had expired.

**Cause.** A command had an age only after a gap.

**Fix.** Input is dated by when its socket was last empty, and no attempt at an order begins after half its seconds from then. `seconds` under 8 are refused, so that an ordinary wait refuses none. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [`an_order_is_as_old_as_its_bytes_whatever_it_has_waited_for`](../crates/gateway/tests/gateway/late.rs), and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
