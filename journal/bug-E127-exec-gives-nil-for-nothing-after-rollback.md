# E127. A rollback elsewhere makes a guarded `EXEC` give nil

**Who found it.** The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it shows.** Promise: `EXEC` gives nil only if a watched key changed, or for the reasons listed in docs/clients.md, Transactions (P78). "If a rollback takes a command before its reply, the gateway runs it again, and it takes effect once" (docs/contract.md; P37).

Trigger: on the durable port, a transaction that watches one key and writes another waits for its commit, and another worker's death rolls it back. Nobody has touched the watched key, and its shard has neither restarted nor moved. `EXEC` gives nil.

**Cause.** `exec` (crates/store/src/commands/transactions.rs) ends its watches, and a rollback does not bring them back for the second run.

**Fix.** A transaction leaves its watches standing, so they guard its second attempt too. Such a watch is the first to go when the shard has too many.

**Test.** `E127_exec_gives_nil_for_nothing_after_a_rollback.py` in `tests/bugs/cases`. Also `a_used_watch_serves_a_second_attempt_and_crowds_out_no_other` in the store's tests.

**Cost.** A used watch on a key that nobody writes is kept for ten minutes, as one that was given up already is.
