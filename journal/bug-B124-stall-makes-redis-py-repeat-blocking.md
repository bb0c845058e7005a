# B124. In a commit stall, default redis-py silently repeats BLMOVE or XREADGROUP, so one call takes two jobs

**Open.** The independent check of the fixes to the ports found it.

- **Promise:** P98 (never silent for so long that redis-py sends a write again), P79, P80. Journal 390 says that these commands fail "so that the client does not repeat them unseen".
- **Trigger:** the queue has jobs, so nothing needs to wait. Default redis-py calls `blmove(src, dst, 0)` or `xreadgroup(block=0, count=1, noack=True)` at the durable port, and the coordinator is paused for 7 s. It hangs up at 5 s and resends. Each call returns job 2 with no error. Job 1 is stranded in the destination, or with NOACK is never delivered to the group.
- **Cause:** crates/gateway/src/blocking/mod.rs:135: `client_limit` is the command's own timeout + 750 ms, and none for 0, even once a look has taken for good (line 128). So any timeout over about 4.25 s does it. Counting `op_timeout` from the look that took would restore the old behaviour. NOACK also leaves nothing "where the application looks for abandoned jobs".
- **Caveat:** docs/clients.md asks for a client timeout that is longer than the wait, which default redis-py with 0 does not have. But on a busy queue that use works, and was safe before.
- **Repeated:** 2 of 2 at c5ff1759. Control 0 of 1. **New in 0117b712:** the last release takes one job and says INDOUBT.

**Test.** `B124_a_stall_makes_redis_py_repeat_a_blocking_move.py` in `tests/bugs/cases`.
