# E183. A blocking command's wait counts toward the library's patience

An independent check found it.

**The promise.** `clients/README.md`: in Python and TypeScript, a blocking command's "wait counts toward no timeout". P234: they leave a dead server, and go on by retries.

**How it shows.** A session waits in `BLPOP jobs 0`. Its gateway is restarted, so it waits at the next. That one is restarted more than the patience (30 s by default) later, as in any rolling restart.
The call fails at once with `InDoubtError`, and does not try the two sound gateways. It does so every time, in both libraries. Nothing is lost, but the caller must resolve.

**The cause.** `_attempts` (`clients/python/tidemark/_protocol.py:392`) and `#attempts` (`clients/typescript/src/session.ts:417`) fix their deadline before the first retry, and the time that it blocks uses that up.

**A proposed fix.** Move the deadline on by the time for which an attempt blocked. It was not tried.

**Fix.** Both libraries move the deadline on by the time for which an attempt that was sent may have blocked.

**Test.** `E183_a_rolling_restart_ends_a_librarys_blocking_pop.py` in `tests/bugs/cases`.
