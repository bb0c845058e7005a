# B137. A chain's `SORT ... GET` copies a held key past its deadline

An independent check found it. [A137](bug-A137-chains-sort-expires-a-held-key.md)'s fix brought it in.

- **Promise:** "A key lives until its deadline and no longer" (P43). Once a held key's deadline passes, "every command that meets that key waits for the chain" (contract, Chains).
- **How it shows:** a chain with `COPY offer:1 seen` waits for a paused worker. After the offer's deadline, another chain is sent with `SORT ids GET offer:* STORE listing`. It does not wait, and stores the expired value, with no deadline. Nothing ever extends the offer. A hash's expired field is copied in the same way.
- **Repeated:** 3 of 3. The same `SORT` in no chain stores an empty string, and so does the chain on the builds before that fix.
- **Cause:** in a step, `may_expire` (crates/store/src/db/budget.rs:128) neither deletes a stopped key nor makes the request wait, so the read finds it.
- **Proposed fix:** refuse a chain whose `SORT` has a `BY` or `GET` pattern with `*`. Or have a pattern read a key or field that is due as absent, without deleting it.

**Fix.** A chain whose `SORT` has such a pattern is refused whole.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
