# E67. After a library's lone `EXEC`, its writes were never told how to end the halt

**Found by** a reviewer of the documents, on real processes.

**How it showed.** On the session port, a library's first `EXEC` with no `MULTI` halts the session ([B32](bug-B32-repeated-plain-exec-told-not-run.md)). Every later write got a bare `INDOUBT`, so a client that only wrote never learned to send `SESSION RESET`. Nothing ran.

**Cause.** The fix of [E62](bug-E62-long-writes-never-hear-halted.md) added that advice to the other `INDOUBT` that stands for `HALTED`, and missed this one.

**Fix.** Both now have the same words (`gateway/data.rs`).

**Test.** `a_write_behind_a_lone_exec_is_told_how_to_end_the_halt` in `crates/server/tests/gateway/repeat.rs`, which failed before the fix.

**Cost.** None.
