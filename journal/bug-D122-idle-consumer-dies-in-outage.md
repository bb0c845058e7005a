# D122. An outage ends an idle `BLPOP jobs 0`, and rq's worker exits

**Who found it.** The independent check of real applications found it on 3dcb6e1e.

**How it shows.** A fault of over 3 s ends an idle `BLPOP jobs 0` with INDOUBT, upon which rq's and Celery's workers exit for good.

Promise: no timeout of the gateway's ends a blocked command's wait, waiters queue again, rq works unmodified.

Trigger: the gateway cannot use the queue's shard for longer than op_timeout_ms. Here its machine is cut off for 8 s. The queue is empty all the while.

**Cause.** A blocked command looks again every 2 s, and each look has a deadline of op_timeout_ms (crates/gateway/src/blocking.rs). A look that times out fails the command, where it could go on waiting.

**Fix.** A look that cannot reach its shard is followed by another, and one in doubt is pursued until its receipt settles it ([390](390-a-blocking-command-has-no-deadline.md)).

**Test.** `D122_idle_consumer_dies_in_an_outage.py` in `tests/bugs/cases`. Also `a_waiting_command_outlasts_an_outage_even_past_its_own_time` and `a_fetch_that_gets_no_answer_is_pursued_until_it_has_one` in the gateway's `blocking.rs`. The second replaces a test that demanded `INDOUBT`.

**Cost.** A consumer at a gateway that is cut off hears nothing until the cut heals. On a cluster port it gets `CLUSTERDOWN`, as from Valkey, and goes elsewhere.
