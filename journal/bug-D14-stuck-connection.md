# D14. The simulator finds a stuck connection

**How it showed.** At 253b789, `sim --seed 770007534 --on-crash rollback` and `sim --seed 771005768 --on-crash recover` found a connection that was unanswered long after its timeout. A release build then aborted, and tried no more seeds.

**The cause.** In both seeds the gateway had just started, while no coordinator led. A token's `SESSION WAIT` spent most of its timeout waiting for the first view, then waited for its own limit,
and then was given a whole new timeout in which to confirm its figure.

**The fix.** A wait remembers when it is due, which is its arrival plus its limit and the timeout. Confirming gets what is left of that, or a quarter of the timeout, as any command does that was held up.
This replaces the special case that 08cc2c0 added for a paused gateway.

A release build aborts once its panic hook returns. So the simulator's hook now reports the seed and parks its thread, and the campaign starts another thread.

**The tests** are `the_time_that_a_wait_spends_without_a_view_comes_out_of_its_timeout` in `crates/server/tests/gateway/tokens.rs`, which failed before the fix, and
`a_campaign_goes_on_past_seeds_whose_panics_would_abort_it`. With only this fix on 253b789's simulator, both seeds are clean. Later changes to the simulator give those seeds other stories.

**The cost.** Such a wait gets `TRYAGAIN` sooner.

**An independent attempt to break it.** By reading, it tried a wait behind others in a pipeline, and one that begins after its time. Each gets a quarter of the timeout at least.
