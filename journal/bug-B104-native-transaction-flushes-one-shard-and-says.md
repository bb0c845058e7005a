# B104. A native transaction's `FLUSHALL` empties one shard of every database, and says OK

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** In a numbered database, a native transaction with `FLUSHALL` or `FUNCTION LOAD` said OK, and ran on one shard.

**Cause.** `route_in` routed a transaction by its database without looking inside. Only the gateway checked.

**Fix.** `route_in` refuses it, as it does in database 0.

**Tests.** `B104_native_transaction_flushes_one_shard_and_says_ok.py` in `tests/bugs/cases`. `a_transaction_in_any_database_refuses_a_command_that_spans_the_cluster` in `crates/client/tests/sessions.rs`.

**Cost.** Routing a transaction in a numbered database reads its commands' names.
