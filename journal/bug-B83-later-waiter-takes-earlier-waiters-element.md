# B83. A later waiter takes an earlier one's element

**Who found it.** The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it shows.** Promise: "Waiters are served in the order in which they reached the shard" (docs/clients.md, Blocking commands), as in Redis (P49).

Trigger: no fault. One client waits in `BLPOP high 0`. Later another waits in `BLPOP high low 0`. One transaction pushes a job to each list. Redis gives the first client the job in `high`, and the second the one in `low`. Here, about half the time, the later client takes `high`. The earlier one stays blocked, and the job in `low` stays in its list.

**Cause.** A wake-up does not say which key it is for. `run_blocking` (crates/worker/src/requests/blocking.rs) gives any woken waiter its turn at all of its keys, and `run_commands` (crates/worker/src/shard/execute.rs) lets a woken one take elements that are promised to others.

**Fix.** A wake-up no longer gives any right. Each look is judged by its place at the keys that it would take from, and a waiter is not woken while it is behind at one of those.

**Test.** `B83_later_waiter_takes_an_earlier_waiters_element.py` in `tests/bugs/cases`. Also `a_waiter_that_is_first_at_one_key_passes_nobody_at_another` in the worker's tests.

**Cost.** The later waiter is served one round trip after the earlier.
