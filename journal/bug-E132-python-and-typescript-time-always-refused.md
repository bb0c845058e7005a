# E132. `time()` is always refused in Python and TypeScript

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** `session.time()` exists in Python and TypeScript, and is always refused.

Promises: a method for each command that a session can run, with redis-py's replies. TIME works in the native libraries.

Trigger: plain use, with no fault.

**Cause.** `crates/gateway/src/session.rs` lets PING and ECHO take a token, and leaves out TIME.

**Test.** `E132_python_and_typescript_time_is_always_refused.py` in `tests/bugs/cases`.
