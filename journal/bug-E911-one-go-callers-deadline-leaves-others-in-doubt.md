# E911. One Go caller's deadline leaves other callers' writes in doubt for good

**Fixed.** An independent tester of A625's fix found it. No release had it.

- **How it showed:** a worker was paused for 1 s. Ten readers had deadlines of 100 ms, and 15 to 18 writes with 20 s to spare ended in a final doubt.
- **Cause:** any `Do` that was given up, even a read, closed the sending side of a shared connection. A gateway cannot tell whose write was abandoned, so it failed them all.
- **Fix:** a `Do` that may write has a connection to itself if its context can end, by a deadline or by hand. A known read never hangs up ([1032](1032-the-go-library-gives-up-safely.md)).
- **Cost:** such writes are not pipelined, and only 256 are under way at a gateway. With 1,024 goroutines on two cores of a loaded machine they ran 32,000 and 36,000 a second, against 168,000 and 184,000 for pipelined ones. Sessions, `ChainOnce`, reads and contexts that cannot end are pipelined as before.
- **Tests:** `late_test.go`.
