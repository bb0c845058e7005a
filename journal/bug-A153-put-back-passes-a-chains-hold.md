# A153. An element that is put back into a renamed list passes a chain's hold

An independent check found it on 17b4b48b.

- **Promise:** P73. "A write that could make one of its steps or pay-backs fail waits for it" (contract, Chains).
- **How it shows:** while commits stall, a consumer's `BLPOP` takes a job of 2 MB, and the queue is renamed. A chain that pays and ends in `LPOP` passes its check on the short job that is left. The consumer hangs up, and its job goes back at once. The payment stands, and the `LPOP` gets `ERR the reply is too long`.
- **Cause:** `respect_holds` (crates/store/src/db/budget.rs:114) judges the put-back by the key that it names, which is the old one. `restore` (crates/store/src/commands/put_back.rs:154) then follows the rename, and writes to the held key. A sorted set takes the same way.
- **Proposed fix:** have `restore` ask the holds again, for the name that it has found.
- **Repeated:** in every run. Without the rename the put-back waits, and the chain is whole.

**Fix.** As proposed.

**Test.** `A153_a_put_back_passes_a_chains_hold.py` in `tests/bugs/cases`.

**Cost.** The put-back waits for the chain, as it does with no rename.
