# D215. After one stall, a default pool on the session port is halted for ever

- **Promise:** soon after faults end, the cluster serves again with no operator.
- **Trigger:** a write of default redis-py on the session port meets a stall of 4 s.
- **How it shows:** every later command gets `HALTED`, since the pool keeps the connection and never sends `SESSION RESET`.

**Fix.** [The halt ends by itself.](711-a-halt-ends-by-itself.md)

**Test.** `D215_a_default_pool_stays_halted_after_a_stall.py` in `tests/bugs/cases`.
