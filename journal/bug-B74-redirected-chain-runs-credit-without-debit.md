# B74. A redirected chain runs as loose commands, so its credit can commit without its debit

**Open.** The independent check of ports found it on 3dcb6e1e.

**How it shows.** On a cluster port, a chain that is redirected runs as loose commands. The debit fails, the credit commits, and EXEC says "discarded".

Promise: P73, a chain is whole or absent. P74: nothing runs after a failed condition. P31, for a token's transaction. clients/stock/README.md says to send these as one `pipeline()`, and the contract's limits say that this does not part commands from their MULTI.

Trigger: no fault, and no broken connection.
- redis-py: the pipeline goes to the first key's worker, and that shard has moved since the client last used it.
- ioredis: nothing at all. It does not know DEBIT, so it routes the pipeline by the credit's key, which another worker has.

**Cause.** `in_transaction` (gateway/src/data.rs) answers each queued command with MOVED. Redis does so too, but its clients know which commands their own MULTI and EXEC enclose. They do not know MULTI CHAIN or SESSION DO token EXEC, so they follow each MOVED singly, and the command runs outside any transaction or session.

**Test.** `B74_a_redirected_chain_runs_its_credit_without_its_debit.py` in `tests/bugs/cases`.
