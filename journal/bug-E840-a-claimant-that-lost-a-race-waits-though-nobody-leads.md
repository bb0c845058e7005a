# E840. A claimant that lost a race for the store waits, though nobody leads

**Fixed.** Found by the simulator's story of a lost leader's zone, when a change to the clients moved its seeds.

**How it showed.** With a lease of 100 ms, a sound worker went 107 ms without a renewal, in one seed of 24.

**Cause.** Two standbys claimed 8 ms apart. The first wrote to the store, and was then deposed by the promises that the second had gathered. The second's swap met that write, and it waited its usual 50 ms before it read the store again.

**Fix.** A claimant whose swap conflicts reads again at once, if it still suspects the leader and knows of no higher term. In that seed it leads after 7 ms, where it took 60.
A first guess was that it had believed the deposed leader's one heartbeat. Ignoring that changed nothing.

**Test.** [`a_standby_leads_before_any_lease_lapses`](../crates/verify/src/sim/tests/takeovers.rs), unchanged.
