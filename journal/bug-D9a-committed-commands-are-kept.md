# D9a. Python and TypeScript keep 255 committed commands of any size

**How it showed.** Ten sessions that saved 250 KB at a time held 500 MB long after all of it was committed.

**Cause.** A session asked what was committed only at every 256th command.

**Fix.** It also asks before a command if it holds 64 KiB or more, and has not asked for 250 ms.

**Test.** The shared scenario `test_a_session_asks_what_it_may_forget_once_it_holds_a_large_command`, and
`test_large_commands_are_forgotten_once_they_are_committed` in `clients/python/tests/test_python.py`.

**Cost.** Up to four more round trips a second for a session that sends large commands. An idle session keeps about its last second of commands until
its next call.

**An independent attempt to break it.** By reading, the count of bytes is put right whenever a gateway answers, and asking never puts a command in doubt.
