# E76. A chain that its shard doubts is given up before its timeout

**Open.** The test is `a_chain_that_a_forgetful_shard_doubts_is_tried_until_its_timeout`.

**How it shows.** In 2 of 3,200 seeds of `tidemark sim --chains` (883 with `rollback`, 929 with `recover`), a chain on a plain port gets `INDOUBT` early.

**Cause,** from the trace of 929 and from reading. A chain with no token keeps its receipt under a name made for it, as a token's write does. A shard that has dropped
tombstones for room answers such a request `Doubted`, and only a retry runs it. A token's caller sends that retry. For this chain nobody does, so it fails as in doubt.

**A fix** would have the client turn such a chain into a retry by itself.
