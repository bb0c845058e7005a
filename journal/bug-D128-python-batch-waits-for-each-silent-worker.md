# D128. A Python batch waits for each silent worker in turn, 15 s in all

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** When one machine loses power, Python's `client.run` stalls all its players for 1.25 s for each of that machine's workers.

Promise: the library leaves a silent server in about 1.25 s, and goes on by retries. The README: a batch "returns when the slowest has ended".

Trigger: one machine of three goes silent. It has 12 workers, the default for 24 cores. The cluster has moved its shards before the batch begins, and the client's first gateway is sound.

**Cause.** `_blocking.py` steps the conversations one after another, and each blocks in `can_read` and `_await_suspect` (lines 154 and 173) with a clock of its own. So the waits add up, although all the requests were sent at once.

**Test.** `D128_python_batch_waits_for_each_silent_worker_in_turn.py` in `tests/bugs/cases`.
