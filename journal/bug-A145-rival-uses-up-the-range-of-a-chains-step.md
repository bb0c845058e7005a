# A145. A rival uses up the range that a chain's step needs

An independent check found it on 17b4b48b. It needs an amount of 2^62 or more, or a stream at the end of its ids.

- **Promise:** P73. "A write that could make one of its steps or pay-backs fail waits for it" (contract, Chains).
- **How it shows:** a key holds -4e18, and a chain that adds 8e18 has passed its check. A rival's `SET` to 2e18 does not wait. The chain pays, and gets `ERR increment or decrement would overflow`.
  Likewise a rival's `XADD *` takes a stream's last id, and the chain's gets `ERR The stream has exhausted the last possible ID`.
- **Cause:** a step needs its key unchanged only if its reply is a number that is no counter (crates/store/src/rehearsal.rs:86). An assignment has no amount, so `with_drift` (crates/store/src/holds/mod.rs:175) lets it pass although the holds' own amounts are past the range. Nothing checks that a stream "has ids left".
- **Proposed fix:** also treat a step as delicate if its amount is 2^62 or more, or if it is an `XADD` whose id has the last millisecond. A chain's amounts on one key must be added up for that.
- **Repeated:** in every run. It holds if the rival sets 0, and the stream has two ids left.

**Fix.** Such a step needs its key unchanged, as proposed.

**Test.** `A145_a_rival_uses_up_the_range_of_a_chains_step.py` in `tests/bugs/cases`. The worker has `nobody_uses_up_the_range_that_a_step_needs`.

**Cost.** Only chains with such amounts or ids make others wait.
