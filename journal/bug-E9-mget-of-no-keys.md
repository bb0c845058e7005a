# E9. Python's `mget([])` is an error

**How it showed.** redis-py gives an empty list, and a session raised the gateway's error.

**Cause.** The session ignored the option by which redis-py's method gives that answer.

**Fix.** Such a call is answered at once, and takes no number.

**Test.** `test_no_keys_have_no_values` in `clients/python/tests/test_python.py`.

**Cost.** None.

**An independent attempt to break it.** By reading, the asyncio and deferred forms take the same path.
