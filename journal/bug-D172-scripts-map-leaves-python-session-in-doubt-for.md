# D172. A script's map with a table as key leaves a Python session in doubt for ever

**Open.** The independent check of the fixes to the libraries found it.

- Promise: P235, P236. Sibling of D125; a rare reply, but no fault is needed.
- Trigger: a script returns {map={[{3,4}]='sword'}} in RESP3, redis-py 8's default. The call and every resolve raise TypeError, and it escapes client.run, ending the batch.
- Cause: clients/python/tidemark/_replies.py:91 makes a dict with a list as key; Replies.read catches only ValueError. By reading, in asyncio it fails the shared connection.
- Repeated 3 of 3 on c5ff1759; the control holds. The last release has it too.

**Test.** `D172_a_scripts_map_leaves_a_python_session_in_doubt_for_ever.py` in `tests/bugs/cases`.
