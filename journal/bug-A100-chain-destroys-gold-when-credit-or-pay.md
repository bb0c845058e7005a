# A100. A chain destroys gold if its credit overflows or meets another type, or if its pay-back fails

The independent check of the documented limits found it on 3dcb6e1e.

**How it showed.** With no fault, a trade destroyed 30 gold if the payee's key was a hash, held `10.5`, or would overflow. If another client made a pay-back fail, the caller heard only `INSUFFICIENT`.

**Cause.** Nothing looked at a later step before the debit ran, and only a failed condition paid anything back.

**Fix.** Every shard checks the chain first, and a write that could fail a step or a pay-back waits. A first credit that still fails pays the debits back, and a failed pay-back is in the reply. [370](370-checking-a-chain-first.md) has the cost.

**Tests.** `worker/src/tests/holds.rs`, `command/src/chain/course/tests.rs`, the scenario of a credit that overflows, and this bug's two cases. The first waited to see a debit while the next shard was paused, which cannot happen now, so it makes its rival write in any event.
