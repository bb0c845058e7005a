# A98. A wait that is cut short with `TRYAGAIN` is confirmed by another worker

**Who found it.** The independent check of ports found it on 3dcb6e1e.

**How it shows.** On the fast cluster port, one network cut makes a pipeline of SET and WAITAOF return OK and [1, 1] for a write that is lost.

Promise: P1 and P39, which P85 extends to the cluster ports. docs/clients.md says to "send it in the same pipeline() as its writes".

Trigger: the key's machine is cut off from the others, so the write cannot commit. That is just the case that the wait is for. Both commands go on one connection to the right worker, with default settings.

**Cause.** After 4.5 s the gateway ends the wait with `Refusal::WaitCutShort`, "TRYAGAIN ... wait again on this connection" (gateway/src/plain/pipeline.rs, `answer_front`). In Redis Cluster's protocol, TRYAGAIN asks the library to resend the command by itself. WAITAOF has no key, so it goes to any worker, whose connection has nothing to wait for.

**Fix.** On a cluster port, a wait gets `ERR` wherever it got `TRYAGAIN`: when it is cut short, shed, or has no view.

**Test.** `A98_a_wait_that_is_cut_short_is_answered_by_another_worker.py` in `tests/bugs/cases`. Also `a_cluster_client_is_never_told_to_try_a_wait_again` in the gateway's `parted.rs`.

**Cost.** None.
