# B123. A pushed-back element outlives a confirmed FLUSHALL or DEL, loses its deadline, and is reordered

**Open.** The independent check of the fixes to the ports found it.

- **Promise:** P42 (FLUSHALL removes every earlier key for good), P43 (a key lives no longer than its deadline), P19, P138 ("a client that has left takes nothing").
- **Trigger:** the coordinator is paused for 2 s. Consumers at the durable port send BLPOP, and hang up before the commit.
  1. Another client's FLUSHALL or DEL, sent after the pop, is confirmed. The list then exists again, with a cancelled job, though no client has written since.
  2. The pop took the last element of a list with `EXPIRE 100`. The list is back with TTL -1, for ever.
  3. Three consumers that leave in the order in which they came (as with equal timeouts) turn 1 2 3 4 into 3 2 1 4 or 3 1 2 4.
- **Cause:** crates/gateway/src/blocking/put_back.rs:141 (`push_for`) is a bare LPUSH, RPUSH or ZADD NX, sent by each connection on its own. It knows neither the key's deadline, nor whether the key was deleted, flushed or renamed since, nor the other put-backs. By reading, ZREM and LREM are undone too. Chains' pay-backs already carry the deadline (P129).
- **Repeated:** 3 of 3 at c5ff1759. Control (consumers stay) 0 of 1. **New in 0117b712:** the last release holds (it loses the elements instead).

**Test.** `B123_a_pushed_back_element_outlives_flushall_and_its_deadline.py` in `tests/bugs/cases`.
