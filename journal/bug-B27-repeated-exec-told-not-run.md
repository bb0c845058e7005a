# B27. A token's transaction that a stock client repeats is told that it did not run

**Who found it.** An independent check of the clients.

**How it showed.** Default ioredis sent `MULTI`, two `HINCRBY`s and `SESSION DO token EXEC` as four calls, and its gateway was killed after `OK` and the `QUEUED`s had left.
It sent only the unanswered command again, and got `ERR a session runs only data commands`, which means "not executed". In three runs, 9, 15 and 5 of 20 players so had a purchase that they were told had not run.

**Cause.** The gateway took a token's `EXEC` with no open transaction for a command that can never run. It may be the end of a repeat.

**Fix.** It gets `INDOUBT`, and the caller retries the whole transaction. The Python and TypeScript libraries refuse `EXEC` themselves, or they would retry it for ever.

The same client can also be cut off among the queued commands, which it then sends again with no `MULTI`. So a connection that names its library is not answered for `MULTI` until
the transaction ends, or for 2 ms. The replies then leave in one write.

**Tests.** `the_end_of_a_transaction_that_comes_alone_is_in_doubt` and the one after it, in `crates/server/tests/gateway/tokens.rs`, and the scenario
`test_the_end_of_a_transaction_is_refused_and_not_sent`. All failed before the fix. The independent check's script then found no such player in three runs, of 238,109 purchases in all.

**Cost.** A library that waits for the reply to `MULTI` before it sends the rest waits 2 ms longer. With an older Python or TypeScript library, `execute("EXEC")` stays in doubt instead of being refused.

**Limit.** A client that pauses for over 2 ms inside a transaction, and loses its connection in that pause, still sends the rest as commands of their own. No gateway can tell those from new commands,
and one that never answered `MULTI` first would hang every client that waits for it. A client's own pipeline is safe, and the documents now say to use one.

**Considered.** Holding every `QUEUED` until the reply to `EXEC` would be worse once `OK` has left: the queued commands would then be sent again after any break during the transaction's run.

**An independent attempt.** A check found the same wrong answer for a transaction with no token: [B32](bug-B32-repeated-plain-exec-told-not-run.md).
