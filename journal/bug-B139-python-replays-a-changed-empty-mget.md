# B139. Python's `run` replays `mget([])` as the list that the action has since changed

An independent check found it. It needs one rollback, and the action keeps every rule.

- **Promise:** P226. "The commands that were kept give their earlier replies" (clients/README.md).
- **How it shows:** an action reads an empty party's scores with `mget([])`, appends the player's own 50 to the reply, and pays out the sum. A rollback takes only the payment. In the replay `mget([])` gives `[50]`, so 100 is paid and committed, and `run` returns as usual.
- **Repeated:** 3 of 3. With one key in the `mget`, 50 is paid. asyncio has the same code, and was not run.
- **Cause:** `mget([])` takes no number (clients/python/tidemark/_protocol.py:147). For such a call the log keeps the very object that the action was given, and gives it again with no copy (`_action.py:80` and `75`).
- **Proposed fix:** copy a result that is no exception, both when it is logged and when it is replayed. Or leave such a call out of the log.

**Fix.** Such a result is copied both ways.

**Test.** `B139_python_replays_a_changed_empty_mget.py` in `tests/bugs/cases`.

**Cost.** None.
