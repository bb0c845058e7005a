# D185. A conversion's `IndexError` leaves a Python session in doubt for ever

An independent check found it. It is a sibling of D125 and D172.

**The promise.** P235: a session has redis-py's methods, with the same arguments. P229: `resolve` ends a doubt.

**How it shows.** With no fault, a caller's `score_cast_func` raises `IndexError`. Every `resolve` raises it again, for as long as the data stays the same. Every other call, and `token`, fails as unresolved.
After a `ValueError`, `resolve` gives the unconverted reply.

**The cause.** `_answered` (`clients/python/tidemark/_protocol.py:436`) drops the conversion for only three kinds of error. `Call._advance` in `_blocking.py` has the same list, so by the code any other also ends a whole batch.

**A proposed fix.** Drop the conversion after any `Exception`. It was not tried.

**Fix.** Any exception now drops the conversion, and ends only its own call of a batch.

**Test.** `D185_a_failed_conversion_leaves_a_python_session_in_doubt_for_ever.py` in `tests/bugs/cases`.
