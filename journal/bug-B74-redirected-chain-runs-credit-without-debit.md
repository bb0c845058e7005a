# B74. A redirected chain runs as loose commands, so its credit can commit without its debit

The independent check of ports found it on 3dcb6e1e.

**How it shows.** On a cluster port, a chain that is redirected runs as loose commands. The debit fails, the credit commits, and EXEC says "discarded".

Promise: P73, a chain is whole or absent. P74: nothing runs after a failed condition. P31, for a token's transaction. clients/stock/README.md says to send these as one `pipeline()`, and the contract's limits say that this does not part commands from their MULTI.

Trigger: no fault, and no broken connection.
- redis-py: the pipeline goes to the first key's worker, and that shard has moved since the client last used it.
- ioredis: nothing at all. It does not know DEBIT, so it routes the pipeline by the credit's key, which another worker has.

**Cause.** `in_transaction` (gateway/src/data.rs) answers each queued command with MOVED. Redis does so too, but its clients know which commands their own MULTI and EXEC enclose. They do not know MULTI CHAIN or SESSION DO token EXEC, so they follow each MOVED singly, and the command runs outside any transaction or session.

**Fix.** A worker [forwards](350-forwarding.md), and redirects only a client that asks. A queued command is never redirected.

That was not enough. When redis-py cannot connect, as after a drain, it tries the pipeline again without its `target_nodes`, and sends each command to its own key's worker. So `COMMAND GETKEYS` now gives `MULTI CHAIN` and a token's `EXEC` keys in two slots, and redis-py raises before it sends anything. That also stops a pipeline that never had `target_nodes`.

**Test.** `B74_a_redirected_chain_runs_its_credit_without_its_debit.py` in `tests/bugs/cases`. Also `a_worker_forwards_every_kind_of_command_for_a_client_that_has_not_asked` and `test_redis_py_refuses_to_scatter_a_chain_or_a_tokens_transaction`.

**Cost.** A release of redis-py that does not read key specifications asks `COMMAND GETKEYS` before each token's command. 8.2 does read them.
