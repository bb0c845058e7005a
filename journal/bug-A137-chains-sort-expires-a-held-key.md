# A137. Another chain's `SORT ... GET` expires a key that a delayed chain holds

An independent check of [A132](bug-A132-briefly-delayed-chain-pays-for-expired-key.md)'s fix found it on real processes. Before that fix, the same scene was paid back.

- **Promise:** P73, and the contract (Chains): "every command that meets that key waits for the chain".
- **How it shows:** `DEBIT; DEBIT; INCRBY seller; RENAME offer:1 owned` waits for a paused worker until the offer is due. Another chain runs `SORT ids GET offer:* STORE listing`, which deletes the offer.
  The first chain then pays the seller, and its `RENAME` gets `ERR no such key`.
- **Repeated:** every time. With that `SORT` in no chain, it waits and the chain is whole.
- **Cause:** a step runs with `keeps_holds: false` (store/src/chain.rs:58), which also turns off `may_expire` (db/budget.rs:113). That is safe for the keys in its own hold, but a pattern's keys are in none.
- **Proposed fix:** let `may_expire` heed stopped clocks in steps too. A step on its own stopped key runs at `stopped_at`, so it passes. But two chains that have begun could then wait for each other's keys.
  So it is simpler to have a step's pattern read such a key as absent without deleting it, or to refuse patterns in a chain.
- **Sibling:** a check also sees such a key as gone. `COPY offer a; RENAME a b` is refused at once with `no such key`, since only the failing step's own keys are tested (rehearsal.rs:48). The holder may yet make the offer persist.

**Fix.** Nothing removes a key whose clock is stopped. To another chain's check it is still there, as nobody has yet seen it gone. A chain's `SORT` may no longer have a pattern at all.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
