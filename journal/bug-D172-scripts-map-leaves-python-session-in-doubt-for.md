# D172. A script's map with a table as key leaves a Python session in doubt for ever

The independent check of the fixes to the libraries found it.

- **How it showed:** a script returned `{map={[{3,4}]='sword'}}` in RESP3. The call and every `resolve` raised `TypeError`, which also ended the whole batch of `client.run` (P235, P236).
- **Cause:** the parser made a dict with a list as its key. hiredis does so too.
- **Fix:** such a key becomes a tuple. Once hiredis has failed on one, the process reads replies without it, so the retry is answered.
- **The other libraries** get a map as a flat list. TypeScript now also drops a connection on which a command's reply has no token, and resolves that command.

**Tests.** `test_a_table_that_is_a_key_becomes_a_tuple` in `clients/python/tests`, and `D172_a_scripts_map_leaves_a_python_session_in_doubt_for_ever.py` in `tests/bugs/cases`.
