# A147. One `ZADD` turns a delayed chain's trim from a rebuild into too much work

An independent check of the fixes for A142 and A143 found it. It is a sibling of A146, and needs a sorted set of about a million.

- **Promise:** P73. "A write that could make one of its steps or pay-backs fail waits for it" (contract, Chains).
- **How it shows:** a sorted set has 600,001 old members of 200 bytes, and 300,000 new ones of 100. A chain pays, and removes the old ones with `ZREMRANGEBYSCORE`. While it waits for a paused worker, another client adds one short member outside that range. The step gets `ERR too much work`, and the payment stands.
- **Repeated:** 3 of 3. If the `ZADD` only changes a score, the chain is whole.
- **Cause:** `BOUNDED` (crates/store/src/holds/access.rs:78) assumes that a small change adds little work. But `is_mostly_removed` (crates/store/src/db.rs:508) is a threshold. The check pays for the third that is kept, and the step for the two thirds that go. That uses up the margin of `MAX_STEP_WORK` even for members of one length, so by calculation a few thousand additions then do it. `LTRIM` has the same threshold.
- **Proposed fix:** let a trim need its key unchanged if removing all of the collection one by one would be much work. That covers A146 too, and D189's short lists go on sharing.

**Fix.** That of [A146](bug-A146-push-moves-long-members-into-a-chains-trim.md), which also has the cost.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
