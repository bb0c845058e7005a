# A102. A second call during `run` makes gold, or confirms a lost write, in Python, TypeScript and C++

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** A second call on a session is not refused while `run` is under way. After a rollback, work that was lost is confirmed.

Promises: "A second call on a session is refused", "`run` returns once all is committed", P1, P4 and P8.

Trigger: an action awaits something between two commands, such as a price from another service. Meanwhile another handler uses the same player's session, just as the library's README shows: a command, `wait_committed`, and `acknowledge` if that raises RollbackError. Then one rollback. Two orders are tried, each in Python (asyncio and threads), TypeScript and C++. gold:   the other handler hears of the rollback first, and acknowledges it. The action goes on with its credit, and `run` returns as if all were committed. Its debit is lost, so gold is made. hidden: the other handler's write is lost. `run` acknowledges that rollback, and tells nobody. The handler's `wait_committed()` then returns True, and the write is gone.

**Cause.** `run` holds the session only during each command (asyncio.py, _blocking.py, session.ts, tidemark.hpp). `finish` (_action.py, action.ts, api/action.rs) checks only that the kept operations are its own. It does not check that the lost ones are, nor that those in its log still stand when the wait succeeds.

**Test.** `A102_second_call_during_run_makes_gold_or_hides_a_loss.py` in `tests/bugs/cases`.
