# D127. Python's batches crash on redis-py 7 with hiredis

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** With redis-py 7, hiredis and `decode_responses`, a batch raised `AttributeError` after its writes had run.

**Cause.** There `can_read()` parses and decodes the next reply.

**Fix.** The client waits on the socket itself. An error's code no longer depends on redis-py's version either. See [381](381-pythons-own-io.md).

**Tests.** `D127_python_batch_crashes_with_hiredis_and_decoding.py` in `tests/bugs/cases`.

**Cost.** None.
