# B32. A transaction with no token that had run was told `ERR EXEC without MULTI`

**Who found it.** The independent check of the fix for [B27](bug-B27-repeated-exec-told-not-run.md). The bug is older than that fix.

**How it showed.** Default ioredis sent `multi({pipeline: false})`, `sadd` and `exec()`, and its gateway was killed while the reply to `EXEC` waited for its commit. It sent the `EXEC` again alone, and got an error that means "not executed".
The write was in the data. That happened to nearly every client at every kill, on the durable and session ports.

**Cause.** B27's fix covered only a token's `EXEC`.

**Fix.** On a connection that names its library, an `EXEC` that no `MULTI` or `EXEC` has come before gets `INDOUBT`. Data commands may have come before it, since a repeat can begin among the queued ones.
On the session port it halts the session, as any `INDOUBT` does, or a credit could run behind a debit that was lost. Every other lone `EXEC` cannot be a library's repeat, and gets Redis's error as before.

**Test.** `an_exec_with_no_multi_is_in_doubt_only_where_a_library_may_have_repeated_it` in `crates/server/tests/gateway/plain.rs`, which failed before the fix.
On the durable port, the independent check's script found 64 to 80 such transactions in each of four runs before the fix, and none in ten runs after it. It found none in one run on the session port, changed to read the data on a new connection.

Two of those ten runs still failed, with 3 and 5 of `ERR MULTI calls can not be nested`. In the one that was traced, ioredis had each time dropped an unsent `EXEC` itself, and sent its `MULTI` again.
The next transaction's `MULTI` was then rightly refused, and its `EXEC` ran both. The script counts an error to any of the three commands. A client's own pipeline is not parted in that way.

**Cost.** The reply differs from Redis's for a library that really forgets its first `MULTI`, and the command's row says so. On the session port, that connection must then send `SESSION RESET` or reconnect.

**An independent attempt.** A check ran about 49,000 ioredis transactions through kills of gateways and workers. None that ran got `ERR`, but the halt caused [B34](bug-B34-halted-write-had-run.md).
