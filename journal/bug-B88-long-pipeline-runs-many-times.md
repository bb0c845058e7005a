# B88. With no fault, the head of a 190 MB pipeline runs several times

**Open.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: each operation is applied once (P2), and redis-py is never made to send a pipeline again. The contract calls this a limit (B45).

Trigger: no fault. Default `redis.asyncio` sends one pipeline to the session port: an INCR, and then 190 MB of SETs of 1 kB. The gateway reads only 64 MiB ahead, and the rest as it commits. The client's write times out after 5 s, and it sends everything again.

**Cause.** The bound on reading ahead (crates/gateway/src), with the session port's pace before SESSION BEGIN.

**Test.** `B88_a_long_pipeline_runs_many_times_with_no_fault.py` in `tests/bugs/cases`.
