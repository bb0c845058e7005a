# B628. The native libraries resend an order after its key has expired

**Fixed.** Found by an independent tester of the libraries.

**How it showed.** A native library sent an order again 14 s after its caller had given up, when its name had lived for 10.

**Cause.** Only gateways limited an order.

**Fix.** The client's core reads the limit from the order itself, so no caller can leave it out. Past it, an order in doubt is cancelled, which its home records. A dropped session's command of any kind starts within a lease or never. That is part of [the rule that each attempt carries its last moment](1020-every-attempt-has-a-last-moment.md), whose entry has the costs.

**Test.** [The core's tests](../crates/client-core/tests/core/late.rs), a scenario that every library takes, and the simulator's [check of late starts](../crates/verify/src/sim/late_starts.rs).
