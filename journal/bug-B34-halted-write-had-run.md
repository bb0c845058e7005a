# B34. A write behind a repeated `EXEC` was told `HALTED`, though it had run

**Found by** the independent check of the fix for [B32](bug-B32-repeated-plain-exec-told-not-run.md), which caused it, on real processes.

**How it showed.** Default ioredis sent a transaction and a write as separate calls on the session port, and its gateway was killed. It sent the `EXEC` and the write again. The write got `HALTED not executed`, and was in the data, in 149 cases of 151.

**Cause.** The lone `EXEC` halts the session. What followed was refused as new work, although the gateway had just taken the connection for a repeat.

**Fix.** After that halt, a write or a transaction gets `INDOUBT`. It still does not run.

**Test.** `an_exec_with_no_multi_is_in_doubt_only_where_a_library_may_have_repeated_it` in `crates/server/tests/gateway/plain.rs` now requires that, and failed before the fix. The independent check's script then found none among 155,535 writes.

**Cost.** A write that really is new is called doubtful too, until `SESSION RESET`.

**An independent attempt.** A check ran 24,013 transactions through kills of gateways and workers, with no wrong error and no credit without its debit.
