# E76. A chain that its shard doubts is given up before its timeout

**Fixed.**

**How it shows.** In 2 of 3,200 seeds of `tidemark sim --chains` (883 with `rollback`, 929 with `recover`), a chain on a plain port gets `INDOUBT` early.

**Cause,** from the trace of 929 and from reading. A chain with no token keeps its receipt under a name made for it, as a token's write does. A shard that has dropped
tombstones for room answers such a request `Doubted`, and only a retry runs it. A token's caller sends that retry. For this chain nobody does, so it fails as in doubt.

**Fix.** The client sends such a chain again as a retry, which the shard runs. Only that client could have released the receipt, and it has not, so a shard with none has not run the chain.
A retry's receipt is pinned and never becomes a tombstone, so a late copy of the retry cannot run it again.

**Tests.** Seed 929 stopped showing it once commits were quicker. `a_chain_that_a_forgetful_shard_doubts_is_tried_until_its_timeout` is now a story of the client, and another tests the shard.
The simulator no longer excuses an early `INDOUBT` for a chain, in any seed.
