# What a gateway may say about a token, and what the helpers hide

Everything here was argued and then tested. None of it was timed.

**A commit point must not go back, though views lag.** Confirming every `INFO` and `WAIT` would cost a round to the
coordinator's store for each purchase. But "all of it is committed" is true from any view, and is how nearly every
`WAIT` ends. So only a partial figure is confirmed. `WAIT` waits first and confirms at its limit; confirming first would
have put the round back on the common path. The price is that a `WAIT` that times out is late by one round, and a
cut-off gateway takes up to a second more to say `TRYAGAIN`.

**Which commands release a receipt.** Any use of a token shows that the previous reply arrived. Only `DO` and `RETRY`
act on that. Someone who asks `WAIT` with the new token and then repeats a `RETRY` with the old one has broken no rule
that is easy to see, and should get the original reply. The cost is one receipt for each session that ends on a write.

**Transactions.** A token has no connection to queue on, so `MULTI` … `SESSION DO token EXEC` queues on the connection
and runs in the token's session. It needs no new syntax, and can be retried like any command.

**Listing lost commands.** The Python and TypeScript sessions must remember each command until it is committed, but
`DO` does not say what is. Forgetting by age would lean on the one-second promise, and so on clocks. Adding a third
element to the reply would change the contract. They ask `INFO` once in 256 commands instead.

**No queue in a session.** A second call while one is in flight is an error. Queueing it would be friendlier, and would
run a credit behind a debit that had just failed.

**No shared connection in TypeScript.** ioredis multiplexes, but a gateway answers a connection strictly in order, so
one player's `WAIT` would hold up the rest. The helper keeps a pool, with a connection for each call in flight.

**What failed.** A test paused a gateway with `SIGSTOP` and was answered by it all the same. On a busy machine the
signal reaches a process's other threads late. Tests now wait until every thread shows as stopped.
