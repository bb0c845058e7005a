# D122. An outage ends an idle `BLPOP jobs 0`, and rq's worker exits

**Open.** The independent check of real applications found it on 3dcb6e1e.

**How it shows.** A fault of over 3 s ends an idle `BLPOP jobs 0` with INDOUBT, upon which rq's and Celery's workers exit for good.

Promise: no timeout of the gateway's ends a blocked command's wait, waiters queue again, rq works unmodified.

Trigger: the gateway cannot use the queue's shard for longer than op_timeout_ms. Here its machine is cut off for 8 s. The queue is empty all the while.

**Cause.** A blocked command looks again every 2 s, and each look has a deadline of op_timeout_ms (crates/gateway/src/blocking.rs). A look that times out fails the command, where it could go on waiting.

**Test.** `D122_idle_consumer_dies_in_an_outage.py` in `tests/bugs/cases`.
