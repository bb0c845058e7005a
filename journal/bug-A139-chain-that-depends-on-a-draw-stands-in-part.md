# A139. A chain whose later command depends on an `SPOP`'s draw stands in part

An independent check of [A135](bug-A135-grown-key-makes-a-chains-step-too-much-work.md)'s fix found it. It needs no fault and no other client. The earlier build has it too.

- **Promise:** P73. A chain "is refused whole if any command would fail on the data", and "stands in part only if an operator gives up one of its shards" (contract, Chains).
- **How it shows:** a deck holds `ace` and `joker`. The chain is `DEBIT gold 1`, `SPOP deck`, `SREM deck joker`, `RENAME deck hand`. Of 100 such chains, 32 took the fee and then got `ERR no such key`, with nothing paid back. `SPOP`, `SMOVE` of a named member, and `RENAME` of its destination does the same.
- **Repeated:** in every run. With `SREM deck ace` in place of the draw, all 100 are refused whole.
- **Cause:** the check (crates/store/src/rehearsal.rs:69) draws one member, and the step draws again (crates/store/src/commands/sets.rs:145). So the later commands were checked on other data than they meet.
- **Proposed fix:** refuse a chain in which a later command names a key that an `SPOP` has drawn from, unless it is another `SPOP`. Seeding the draw would do only if a reloaded set has the same order.

**Fix.** Such a chain is refused whole. After an `SPOP`, only commands that succeed on any set may name that key.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
