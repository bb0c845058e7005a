# D257. node-redis stays halted after a failed `WATCH`

**Open.** [An independent check](781-ports-and-chains-checked.md) found it. It is a part of [D215](bug-D215-default-pool-stays-halted.md) that is left.

- **Promise:** P30, a halt before `SESSION BEGIN` ends by itself.
- **Trigger:** on the session port, default node-redis awaits a `WATCH` that fails in a stall.
- **How it shows:** every later call gets `HALTED`.
- **Cause:** the gateway counts that watch as open, since a program [may not have awaited it](711-a-halt-ends-by-itself.md). One that did await it has had its error, and sends neither `EXEC` nor `UNWATCH`.

**Why it is open.** Both programs have sent the same bytes, and a disconnection would leave the careless one's transaction unguarded.

**Test.** `D257_node_redis_stays_halted_after_a_failed_watch.py` in `tests/bugs/cases`.

**What to do.** Send `UNWATCH`.
