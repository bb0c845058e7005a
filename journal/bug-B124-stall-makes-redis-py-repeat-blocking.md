# B124. In a commit stall, default redis-py silently repeats BLMOVE or XREADGROUP, so one call takes two jobs

The independent check of the fixes to the ports found it.

- **How it showed:** with jobs queued and the coordinator paused for 7 s, default redis-py hung up on `blmove(src, dst, 0)` after 5 s and sent it again. One call took two jobs (P98, P79, P80).
- **Cause:** a command that had taken something for good was limited only by its own timeout, which may be long or absent.
- **Fix:** if its first look takes something, it is due when any write would be, and gets `INDOUBT` then.
- **Cost:** a patient client gets that error too, instead of a late reply.
- **Not covered:** a command that has had to wait keeps its own timeout, so its client needs a longer one, as `docs/clients.md` asks.

**Tests.** `a_move_that_need_not_wait_ends_in_a_stall_as_any_write_does` in the gateway, and `B124_a_stall_makes_redis_py_repeat_a_blocking_move.py` in `tests/bugs/cases`.
