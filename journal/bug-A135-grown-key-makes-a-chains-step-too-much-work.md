# A135. Others' plain writes make a delayed chain's step too much work

An independent check of [logged holds](480-logged-holds.md) found it on real processes. It takes a key that grows by millions of elements during an outage, so it is rare.

- **Promise:** P73, and the contract (Chains): "a write that could make one of its steps or pay-backs fail waits for it". The only exception that it gives is an expiry.
- **How it shows:** with one copy, chains take a fee, count a game on several shards, and end in `ZREMRANGEBYSCORE board 0 1500000`. A machine dies under them. Until it is back, others add three million scores with `ZADD`, and none waits.
  The chains then go on. Their last step gets `ERR too much work`, and the fee is not paid back.
- **Repeated:** 5 of 6, and 3 of 3 once the case made sure that a chain was caught part way. With 100,000 scores, 0 of 3.
- **Cause:** `ZREMRANGEBY…`, `LTRIM`, `LREM` and a trimming `XADD` hold only their key's type (store/src/holds/access.rs), though their work grows with the key. A step has just twice the usual bound (`MAX_STEP_WORK`, worker/src/shard/steps.rs:22), and past that its refusal is its result.
- **Proposed fix:** count the elements that are added to a key which such a step holds, as a counter's drift is counted, and have writes wait once they could use up the step's margin. Or let these steps need their keys unchanged.

**Fix.** A step whose work grows with its key now limits what others may add to that key. A sibling went with it: an `SPOP` could draw a short member in its check, and one over the limit on replies in its step. The check now allows for the longest draw.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.

**Cost.** Others' writes wait once they have added that much. A first version let nobody add anything, which caused [D189](bug-D189-burst-of-trimming-chains-times-out.md).
