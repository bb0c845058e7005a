# D257. node-redis stays halted after a failed `WATCH`

**Fixed.** [An independent check](781-ports-and-chains-checked.md) found it.

- **How it showed:** on the session port, default node-redis awaited a `WATCH` that failed in a stall. Every later call got `HALTED`.
- **Cause:** the gateway counted that watch as open, and would not end the connection under it.
- **Fix:** that `WATCH` now gets `NOSESSION`, which halts nothing, and a halt of such a library [ends on its own connection](1030-node-redis-needs-a-session.md).
- **Test:** `a_library_that_may_not_write_goes_on_reading_on_the_same_connection`. The case went, since its `WATCH` no longer meets the stall.
