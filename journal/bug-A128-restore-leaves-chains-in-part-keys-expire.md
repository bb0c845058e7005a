# A128. A restore leaves chains in part if their keys have expired since the backup

An independent check of the fix for [A114](bug-A114-drain-leaves-chains-in-part.md) found it on 250b24c4.

- **Promise:** P73, a chain is whole or absent, also in a restored backup. P60, every chain is finished or paid back. The contract: a delayed chain that has run only debits is checked again, and paid back if a key that it needs has expired.
- **How it shows:** with no fault, buyers take offers that have a deadline: `DEBIT buyer; INCRBY seller; RENAME offer owned; PERSIST owned`. Every chain is whole long before that deadline. A backup is taken meanwhile, and restored after it, as any older backup would be.
  In the restored cluster buyers have paid and have nothing. `restore` exits with 0, and only logs the chains for repair.
- **Repeated:** 4 of 4 runs, with 1 to 84 such buyers in 8 or 16 backups. None if the deadlines are a day away. A backup must catch a chain part way, so the case is `by_chance`. The check does not tell chains that had run only their debit from those that had run more.
- **Cause:** `settle` (node/src/backup/chains.rs:28) runs each missing step with no check, and `import_step` (worker/src/shard/steps.rs:247) runs it at the time of the restore. So the credit runs, and the `RENAME` finds its key expired.
- **Proposed fix:** run these steps at the time of the backup's cut, or the chain's `opened_at`, and let no key expire until they have run. Checking first would save only the chains that have run nothing but debits.
- **Last release:** shows it too.

**Fix.** The steps run as at their chain's opening, and no key expires while a whole backup is being restored.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.

**Cost.** A restore needs memory for the backup's expired keys until it ends.
