# E124. Past 170,000 awaited keys, new waiters are not woken

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

- **How it showed:** other clients were blocked on about 170,000 keys of one worker. A new `BLPOP` was then not woken by a push, and a later `LPOP` took its element (P48, P67).
- **Cause:** the worker silently forgot any waiter past 128 MiB, whoever had used up the room.
- **Fix:** commands of up to about 80 keys have a room of their own, which longer ones cannot take. One that finds its room full gets an error, and the limit is in the manual.
- **Not chosen:** evicting the largest waiter, which would fail a command that had been accepted.
- **Cost:** waiters may take 256 MiB, where they took 128.

**Tests.** `a_waiter_that_finds_no_room_is_refused_and_large_ones_keep_out_no_small_one` in the worker, and `E124_others_waits_make_a_pop_two_seconds_late.py` in `tests/bugs/cases`.
