# E131. The libraries' `xread(block=…)` stalls other sessions, and ends in doubt

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** `xread(block=12000)` held up other sessions for 10 s, and ended in doubt.

**Cause.** It shared the quick connection, and each attempt ended at the socket's timeout.

**Fix.** In Python and TypeScript a blocking command has a connection to itself, and its own time is added to the timeout. Refusing such commands would have broken programs whose short waits worked.

**Tests.** `E131_xread_with_block_stalls_other_sessions_and_ends_in_doubt.py` in `tests/bugs/cases`. The scenario `test_a_blocking_command_may_wait_for_longer_than_any_timeout`.

**Cost.** A connection for each blocked command, and pings while it waits.
