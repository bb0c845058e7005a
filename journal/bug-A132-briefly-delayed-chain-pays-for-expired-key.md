# A132. A chain that is delayed for under three seconds pays for a key that has expired

An independent check found it on real processes. It is a sibling of [A128](bug-A128-restore-leaves-chains-in-part-keys-expire.md).

- **Promise:** P73, and the contract (Chains): a chain "that is delayed, and has run only debits, is checked again. If a key that it needs has expired meanwhile, the debits are paid back."
- **How it shows:** an offer has 2 s left, and `DEBIT; DEBIT; INCRBY seller; RENAME offer owned` passes its check. The second debit waits 2 s for a paused worker. Others see the offer gone and the seller unpaid.
  The chain then pays the seller, and its `RENAME` gets `ERR no such key`. After a delay of 4 s it is paid back.
- **At the defaults:** with three nodes and two copies, pause the only coordinator for 2.4 s while chains with one debit arrive. The leases lapse, and there is no rollback. Some chains run their first credit half a second after their offer's deadline.
- **Repeated:** 4 of 4 with the paused worker, and 3 of 3 with the coordinator. With a delay of 4 s or more, 0 of 3. A rollback also saves the chain. The last release shows it too.
- **Cause:** a check is relied on for 3 s (`CHECK_LIFE`, worker/src/chains/checks.rs:15), but it vouches for deadlines only for 1 s (`EXPIRY_MARGIN_MS`, store/src/rehearsal.rs:14). The life is also counted from the answer's arrival, and not from the check.
- **Proposed fix:** have a check return the earliest deadline among the keys that its steps need unchanged, and check again before that. Or make the life shorter than the margin, counted from the request, and see that a slow shard cannot then keep a chain checking for ever.
- **Siblings, from reading:** the first step that is no debit may itself lie in a paused worker's socket, and then runs however late it is. It could carry the time until which the checks stand, and get `Later` after that.
  `settle` (node/src/backup/chains.rs) checks nothing again, so it runs the credit of a delayed chain whose key had gone before the backup's cut.

**Fix.** Both timers are deleted. A hold now stops the clock of each key that it needs unchanged: the steps on that key run as of the check, the sweep passes it over, and any other command that finds it due waits for the chain. The check's time is logged with the hold. That also closes both siblings, and the contract's exception for a key that expires after a credit has run.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.

**Cost.** While a chain's shard is down, even a read of such a key waits once it is due, and so does a `KEYS` or `SCAN` that would name it. `DBSIZE` counts it. Each turn of its worker looks past every such key's alarm.
