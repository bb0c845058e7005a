# B84. A chain in redis-py's default pipeline leaves a pooled connection answering `QUEUED` to everything

**Who found it.** The independent check of ports found it on 3dcb6e1e, and so did that of chains, scripts, queues and messages.

**How it shows.** After a nested MULTI CHAIN, EXEC says "Transaction discarded" but leaves it open. Every later GET then returns "QUEUED", and no write runs.

Promise: P36, a command that got a result on the durable port is committed. P49: EXEC ends a transaction. docs/clients.md, Behind a refused command: a refused MULTI matters "unless nested".

Trigger: one mistake that is easy to make: a chain in redis-py's default `pipeline()`, which puts its own MULTI first. That call fails, as it should. But its connection goes back to the pool, and serves other callers, who get no error. No fault, and any port.

**Cause.** `in_transaction` (gateway/src/data.rs) spares only a bare nested MULTI. MULTI CHAIN is refused through `refuse_command`, and `note_refused` (gateway/src/setup.rs) records Setup::Multi although a transaction is open. `check_setups` then answers the EXEC itself, and never ends that transaction. An EXEC that is refused for its arity leaves it open too, where Redis discards it.

**Fix.** One function, `refuse_as`, decides what a refusal leaves. Every refused `EXEC` ends its transaction, whatever the reason. A `MULTI` that is refused inside a transaction affects only that one.

**Test.** `B84_a_nested_chain_leaves_a_pool_answering_queued.py`, `B84_aborted_transaction_stays_open_after_a_nested_chain.py` in `tests/bugs/cases`. Also `every_refusal_leaves_the_state_that_the_documents_say` in the gateway's `refusals.rs`.

**Cost.** None.
