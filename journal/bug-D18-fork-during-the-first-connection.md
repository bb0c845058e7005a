# D18. A child that is forked during Python's first connection hangs on an import lock

**How it showed.** It was suspected. A first connection does import five modules, and a child inherits the lock of a module that another thread is
importing.

**Cause.** redis-py reads its own version with `email.parser`, and a socket encodes a host's name with `encodings.idna`. Both are imported on first
use.

**Fix.** The package imports them itself.

**Test.** `test_the_first_connection_takes_no_import_lock_for_a_forked_child_to_inherit` in `clients/python/tests/test_python.py` checks that nothing
is imported. It does not race a fork.

**Cost.** None.

**An independent attempt to break it.** It made a first connection by name, with RESP3 and with TLS, both blocking and in asyncio. None imported a module.
