# A141. A write to a key that a chain's `SORT ... BY` reads makes it stand in part

An independent check of [A137](bug-A137-chains-sort-expires-a-held-key.md)'s fix found it. It needs no fault. The earlier build has it too.

- **Promise:** P73. "A write that could make one of its steps or pay-backs fail waits for it", and a chain "stands in part only if an operator gives up or restores one of its shards" (contract, Chains).
- **How it shows:** on three sound nodes, chains take a fee and end in `SORT ids BY price* STORE listing`. Another client keeps changing one price between `5` and `sold`. Of 200 chains, 32 to 46 kept the fee and got `ERR One or more scores can't be converted into double`.
- **Repeated:** 3 of 3. If the price stays a number, all 200 are whole.
- **Cause:** a hold covers only the keys that a command names (crates/store/src/holds/access.rs:140). A pattern's keys are in none, yet the step fails on their values (crates/store/src/commands/sort.rs:127).
- **Proposed fix:** refuse a chain whose `SORT` has a `BY` or `GET` pattern with `*`. Or hold each key that the rehearsal reads as unchanged.

**Fix.** A chain whose `SORT` has such a pattern is refused whole.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
