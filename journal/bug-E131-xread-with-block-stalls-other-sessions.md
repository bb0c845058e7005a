# E131. The libraries' `xread(block=…)` stalls other sessions, and ends in doubt

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** With no fault, one session's `xread(block=...)` stalls other players for 10 s, and then ends in doubt itself.

Promises: P70 (an option that cannot be honoured is refused), redis-py's arguments, blocking commands work with tokens. clients/README.md advises a stock client for blocking commands, but also says that these libraries send them to the gateways. The native libraries refuse them. Refusing this one would satisfy this script too.

Trigger: plain use of Python's asyncio client: `session.xread({"events": "$"}, block=12000)` on a quiet stream.

**Cause.** `_protocol.py` keeps only a chain off the connection that quick requests share, and so does session.ts. And every attempt, first or retry, is given up after the socket's 10 s, however long it asked to wait.

**Test.** `E131_xread_with_block_stalls_other_sessions_and_ends_in_doubt.py` in `tests/bugs/cases`.
