# B8d. A token is given out between two attempts

**How it showed.** One asyncio task took a session's token while another paused between two attempts at a command. Both holders used one operation
number, and one confirmed credit was missing.

**Cause.** `token` looked only at `in_doubt`, which is clear after an attempt that was not sent.

**Fix.** `token` is refused while any call runs. TypeScript already counted a command as in doubt from when it was accepted.

**Test.** `test_there_is_no_token_between_two_attempts_at_a_command` in `clients/python/tests/test_python.py`.

**Cost.** Python gives no token during a wait for commit either.

**An independent attempt to break it.** By reading, no token is given during a blocking, asyncio or deferred call, nor during a renewal in either library.
