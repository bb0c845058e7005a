# E132. `time()` is always refused in Python and TypeScript

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** `time()` was always refused in Python and TypeScript.

**Cause.** The gateway let `PING` and `ECHO` take a token, and left out `TIME`.

**Fix.** `TIME` takes one too.

**Tests.** `E132_python_and_typescript_time_is_always_refused.py` in `tests/bugs/cases`. The scenario `test_a_session_can_ask_the_time`.

**Cost.** None.
