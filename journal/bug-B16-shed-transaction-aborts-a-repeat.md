# B16. A token's transaction that lost a command to shedding was said not to have run

**How it showed.** It came with the fix for [B5c](bug-B5c-long-pipeline-deadlocks.md), and a review found it. If a command after `MULTI` was shed and the closing `SESSION RETRY token EXEC` was not,
that got `EXECABORT`. So did a repeated `DO`. The caller would take the transaction for discarded, though an earlier attempt at it might have run.

**Cause.** The shed command spoiled the transaction as a syntax error does. But a syntax error refuses every attempt alike, and shedding refuses only this one.

**Fix.** The whole transaction is then shed. It ends with `INDOUBT` if it has a token, and otherwise with `TRYAGAIN`.

**Test.** `a_tokens_transaction_that_loses_a_command_is_in_doubt` in `crates/server/tests/gateway/intake.rs`.

**Cost.** None.

**An independent attempt to break it** was by reading, and found nothing. A shed data command marks the open transaction, and a shed `EXEC` ends it, in doubt if it has a token.
