# A115. A rival's `DEL` fails the step after a chain's `SET NX`, despite its hold

**Fixed.** The independent check of the chains' fixes gave the lead, and a test of the worker confirmed it. It was not shown on real processes.

**How it shows.** With `k` at 5, a chain that ends in `SET k text NX; INCR k` passes its check. A rival deletes `k`, so the `SET` takes effect and the `INCR` fails. The chain stands in part (P73).
`SET XX`, `SETNX` and `HSETNX` share the cause.

**Cause.** A hold joined the needs of its steps as if none affected another. An absent key is a fine counter, so the `DEL` did not wait.

**Fix.** If one step may break what another needs of a key or field, the chain needs that key unchanged. Every other write to it then waits for the chain.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
