# D62. Joins that dead runs had left behind got a restarted node turned away

**Found by** the simulator, at seed 5508 in the whole suite. The fix for [D51](bug-D51-second-machine-at-one-address.md) had caused it.

**How it showed.** A node lost power again and again while no coordinator led. The next leader told its newest run `is already running`, though no other was alive.

**Cause.** A loss of power closes no link, so the coordinator still had joins of earlier runs. It admitted them in turn, and each admission counted as a word from a machine that was still running.

**Fix.** Only a run that has sent a heartbeat since it was admitted can get another turned away (`leader/admission.rs`).

**Test.** `a_join_that_a_dead_run_left_behind_does_not_turn_a_restarted_node_away` in `leader/tests.rs`, which failed before the fix. The seed is unchanged, and passes.

**Cost.** Each such join may still hold the newest run back for half a lease. No check has attacked this fix.
