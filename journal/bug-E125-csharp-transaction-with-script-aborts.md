# E125. StackExchange.Redis cannot run a script or `DEBIT` in a transaction

**Who found it.** The independent check of real applications found it on 3dcb6e1e.

**How it shows.** With StackExchange.Redis, every transaction that holds a script, or a DEBIT, fails with EXECABORT.

Promise: any Redis client works with default settings on the fast and durable ports.

Trigger: CreateTransaction(), ScriptEvaluateAsync(...) or ExecuteAsync("DEBIT", ...), Execute(). There is no fault. After a script, or a command that it does not know, the library itself queues a SELECT of the database that it is in.

**Cause.** The gateway refuses any SELECT inside MULTI (crates/gateway/src/data.rs), even one that changes nothing.

**Fix.** A `SELECT` of the present database is queued, and only says `OK`.

**Test.** `E125_csharp_transaction_with_a_script_aborts.py` in `tests/bugs/cases`. Also `every_refusal_leaves_the_state_that_the_documents_say` in the gateway's `refusals.rs`.

**Cost.** `INFO COMMANDSTATS` counts it as an `UNWATCH`.
