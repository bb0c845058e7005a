# A143. Earlier chains' pending additions make a later chain's trim too much work

An independent check of [D189](bug-D189-burst-of-trimming-chains-times-out.md)'s fix found it. It needs millions of additions in chains that are under way.

- **Promise:** P73. "A write that could make one of its steps or pay-backs fail waits for it" (contract, Chains).
- **How it shows:** 400 chains, which add 3 million scores in `ZADD`s of 125, wait for paused workers. A chain that pays and ends in `ZREMRANGEBYSCORE` is then checked on the empty board, and waits for another worker. The additions run first. The trim gets `ERR too much work`, and the payment stands.
- **Repeated:** 2 of 2. With 40 such chains it is whole. The scene could not be set on the build just before that fix.
- **Cause:** `with_drift` (crates/store/src/holds/mod.rs:176) looks at a key's drift only for an access that has an amount. A trim has none, and the holds that took the drift past its range are not counted as breaking `BOUNDED`.
- **Proposed fix:** make an access that needs `BOUNDED` wait while the key's drift is past its range, and keep younger additions behind it.

**Fix.** A trim that finds the count of additions past its bound waits for the key's earlier holds, and later chains wait for it.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
