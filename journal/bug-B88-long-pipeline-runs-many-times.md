# B88. With no fault, the head of a 190 MB pipeline runs several times

The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: each operation is applied once (P2), and redis-py is never made to send a pipeline again. The contract calls this a limit (B45).

Trigger: no fault. Default `redis.asyncio` sends one pipeline to the session port: an INCR, and then 190 MB of SETs of 1 kB. The gateway reads only 64 MiB ahead, and the rest as it commits. The client's write times out after 5 s, and it sends everything again.

**Cause.** The bound on reading ahead (crates/gateway/src), with the session port's pace before SESSION BEGIN.

**Fix.** A thread reads 112 MiB early. If redis-py, valkey-py or go-redis has filled that room and been slowed for 2.5 s, the session and durable ports read on and refuse the excess.
This reverses [B45](bug-B45-pipeline-too-long-to-read-ahead.md)'s choice, since a refusal is a true answer and a repeat is not. Other loaders, such as `redis-cli --pipe`, are still only slowed.

**Cost.** The blocking redis-py gives the same name, so its pipelines of that length are refused too. It can use the fast port, which waits for no commit and is only slowed.
A pipeline that the link or the fast port cannot take within the client's timeout is still sent again.

**Tests.** `a_library_that_would_send_a_pipeline_again_has_its_excess_refused` and the restored `a_library_can_soon_write_a_pipeline_that_is_too_long_to_read_ahead` in the gateway's tests, and `B88_a_long_pipeline_runs_many_times_with_no_fault.py` in `tests/bugs/cases`.
