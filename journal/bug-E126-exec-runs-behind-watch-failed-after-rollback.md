# E126. `EXEC` runs behind a `WATCH` that failed after a rollback

**Who found it.** The independent check of failing simulator seeds found it on 3dcb6e1e.

**How it shows.** Promise: after a refused WATCH the next transaction is not executed (docs/clients.md, "Behind a refused command" and "Transactions").

Trigger: on the durable port, a WATCH runs just as its shard's disk has filled, so its reply is held. Another node's worker is killed, and the cluster rolls back. The gateway sends the WATCH again, the shard defers it, and the client is told that it failed. Once the disk has room, MULTI and EXEC run all the same.

**Cause.** `crates/gateway/src/watch.rs` marks the connection as watching when the WATCH starts, and takes no note if it later ends as "not run". It relies on "if the shard refuses the command, it has no such watches". But a shard keeps its watches through a rollback, so the first attempt's is still there. The simulator shows it too: sim --mirrors --chains --scripts --queues --cluster-clients --on-crash recover --seed 610059647

**Fix.** Any error from a `WATCH` fails its transaction, on every port. `EXEC` waits until its watches are answered.

**Test.** `E126_exec_runs_behind_a_watch_that_failed_after_a_rollback.py` in `tests/bugs/cases`. Also `a_transaction_names_no_watch_whose_command_failed_after_a_rollback` in the gateway's `refusals.rs`.

**Cost.** On the durable port, an `EXEC` that is pipelined with its own `WATCH` takes a second commit.
