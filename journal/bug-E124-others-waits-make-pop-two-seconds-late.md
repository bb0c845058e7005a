# E124. Past 170,000 awaited keys, new waiters are not woken

**Open.** The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it shows.** Promise: waiters are served in their order, and `LPOP` waits for a woken one. A blocking command may name 30,000 keys, and nothing that a client sends harms another (P48, P67).

Trigger: no fault. Other clients are blocked on about 170,000 keys of one worker, all within the stated limits. A new `BLPOP` is then not woken by a push. It takes its element up to two seconds later, unless a later `LPOP` has taken it first.

**Cause.** `Waiters::add` (crates/worker/src/requests/waiters.rs) silently forgets any waiter past 128 MiB, counted at 768 bytes a key, whoever has used up the room. No document names that limit.

**Test.** `E124_others_waits_make_a_pop_two_seconds_late.py` in `tests/bugs/cases`.
