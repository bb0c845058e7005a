# A142. Another client's `LPOP` makes a delayed chain's `LREM` too much work

An independent check found it. [A135](bug-A135-grown-key-makes-a-chains-step-too-much-work.md)'s fix had closed it, and [D189](bug-D189-burst-of-trimming-chains-times-out.md)'s opened it again. It needs a list of millions.

- **Promise:** P73. "A write that could make one of its steps or pay-backs fail waits for it" (contract, Chains).
- **How it shows:** a list of 8 million has `ann` first, and again in the middle. A chain pays, and ends in `LREM tickets 1 ann`. While it waits for a paused worker, another client runs one `LPOP`. The step gets `ERR too much work`, and the payment stands.
- **Repeated:** 2 of 2. With `RPOP` the chain is whole, and so it is on the build just before D189's fix.
- **Cause:** `BOUNDED` counts only additions, and a removal does not break it (crates/store/src/holds/access.rs:78 and 86). But the work of `LREM` with a count depends on where its matches lie (crates/store/src/commands/lists.rs:287 and 295). So the check costs almost nothing, and the step must walk and move half of the list.
- **Proposed fix:** let `LREM` need its key unchanged, at least if the check finds the list long. `LTRIM`, which D189 needs, can go on sharing.

**Fix.** `LREM` needs its list unchanged again, so chains that remove from one list run in turn.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
