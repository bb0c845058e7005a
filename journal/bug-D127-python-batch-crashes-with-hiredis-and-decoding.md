# D127. Python's batches crash on redis-py 7 with hiredis

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** With redis-py 6 or 7, hiredis and `decode_responses=True`, `client.run` raises AttributeError after its writes have run.

Promises: each deferred call "returns or raises as the plain call would". The library declares `redis>=6`.

Trigger: plain use, with no fault. Two calls of a batch go to one server.

**Cause.** `_blocking.py` calls `connection.can_read()` before each `read_response(disable_decoding=True)`. Before redis-py 8, hiredis's `can_read` parses a reply that is already buffered, and decodes it. The token is then text, and `token.decode()` fails at _protocol.py. The batch is abandoned with its sessions in doubt. A value that is not UTF-8 raises too.

**Test.** `D127_python_batch_crashes_with_hiredis_and_decoding.py` in `tests/bugs/cases`.
