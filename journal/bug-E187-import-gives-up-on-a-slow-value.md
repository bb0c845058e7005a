# E187. `import` gives up on a value that takes a minute to arrive

An independent check found it on real processes. [E182](bug-E182-import-fails-if-suspended.md)'s fix brought it in.

- **Promise:** P181. The guide allows strings of up to 64 MiB.
- **How it shows:** a value arrives steadily, and needs 64 s, as 60 MB do at 7 Mbit/s. After 60 s `import` drops it and asks again on a new connection, where the same limit applies. The earlier build copies it.
  From reading, a page of 1,000 elements of 1 MB is one reply too, and would fail at 100 Mbit/s.
- **Cause:** the minute used to be the socket's timeout, and so counted silence. `next_reply` (import/src/connection.rs:43) counts the whole reply. The abandoned thread also reads on, and shares the link with the second attempt.
- **Proposed fix:** count only seconds in which no byte arrived. Or drop this timer, and find a dead peer by TCP's keepalive.

**Fix.** After each minute it asks whether the server still answers a new connection, and if so waits on. So it waits without end if only its own connection is silently cut. That was [D191](bug-D191-import-hangs-after-a-power-cut.md), whose fix replaced this one.

**Test.** `E187_import_gives_up_on_a_value_that_arrives_slowly.py` in `tests/bugs/cases`.
